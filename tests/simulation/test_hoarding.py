"""The checker's rule against hoarding, on a slow member that has taken a fast mirror's claims over."""

import asyncio
import itertools

import pytest

from bodega.client.pipeline.surplus import Surplus
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.runner import run_scenario, run_seed
from tests.simulation.scripting import create_texts, start_client, start_servers


async def restart_fast_mirror_after_takeover(cluster):
    await start_servers(cluster)
    texts = create_texts("shared", 600)
    fast = start_client(cluster, texts, records_per_update=600, batch_size=10, delay_seconds_per_record=0.02)
    await asyncio.sleep(3)
    start_client(cluster, texts, records_per_update=20, delay_seconds_per_record=0.25)
    await asyncio.sleep(3)
    fast.kill()
    await asyncio.sleep(20)
    fast.start()


@pytest.mark.parametrize("seed", [1, 2])
def test_slow_member_gives_its_surplus_back(seed):
    assert run_scenario(restart_fast_mirror_after_takeover, seed, ClusterShape()).failures == []


def test_checker_rejects_a_member_that_keeps_its_surplus(monkeypatch):
    monkeypatch.setattr(Surplus, "is_release_due", lambda *_: False)
    failures = run_scenario(restart_fast_mirror_after_takeover, 1, ClusterShape()).failures
    assert failures
    assert all("client-2 hoarded" in failure for failure in failures)


def test_random_seed_with_unequal_mirrors_finds_a_member_that_keeps_its_surplus(monkeypatch):
    """Most seeds with such mirrors find it, but any change of the timing decides anew which of them do."""
    with monkeypatch.context() as patches:
        patches.setattr(Surplus, "is_release_due", lambda *_: False)
        seeds = (s for s in (17, 16, 34, 35, 54) if any("hoarded" in text for text in run_seed(s).failures))
        detecting_seeds = list(itertools.islice(seeds, 2))
    assert len(detecting_seeds) == 2
    assert run_seed(detecting_seeds[0]).failures == []
