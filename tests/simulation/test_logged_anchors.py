"""A short round stores only its step, and whoever lacks the anchor applies the steps to an earlier one."""

import asyncio

import pytest

from bodega.aggregation import aggregator
from bodega.client.models import anchor_cache
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.model.anchors import MAX_STEP_COUNT
from tests.client.simulated import create_texts
from tests.client.test_difference_downloads import (
    SLICE_COUNT,
    check_download,
    download_option,  # noqa: F401
    list_stored_keys,
)
from tests.simulation.test_checkpoints import list_aggregators, simulate_two_aggregators, train_tasks


@pytest.fixture(autouse=True)
def allow_long_segments(monkeypatch):
    monkeypatch.setattr(aggregator, "estimate_version_bytes", lambda *_: 2**22)


@simulate_two_aggregators
async def test_a_member_alone_stores_every_fifth_anchor(harness):
    async with harness.create_client(create_texts(20)) as client:
        tasks = client.iter_tasks(1)
        anchors = [(await train_tasks(harness, tasks, 1)).anchor for _ in range(7)]
        assert [anchor.stored.version for anchor in anchors] == [0, 0, 0, 0, 5, 5, 5]
        await asyncio.sleep(60)
        names = [name for name, _ in list_stored_keys(harness) if name.startswith("anchor.")]
        assert [name.split(".")[1] for name in names] == SLICE_COUNT * ["5"]


@simulate_two_aggregators
async def test_a_long_round_stores_its_anchor(harness, monkeypatch):
    monkeypatch.setattr(aggregator, "_MAX_SHORT_ROUND_UPDATE_COUNT", 0)
    async with harness.create_client(create_texts(20)) as client:
        newest = await train_tasks(harness, client.iter_tasks(1), 2)
    assert (newest.is_logged, newest.anchor.stored.version) == (True, 2)


@pytest.mark.parametrize("min_direct_bytes", [0, 2**30])
@simulate_two_aggregators
async def test_a_new_member_gets_the_anchor_of_one_that_followed_the_steps(
    harness, tmp_path, monkeypatch, min_direct_bytes
):
    monkeypatch.setattr(anchor_cache, "_MIN_DIRECT_BYTES", min_direct_bytes)
    async with harness.create_client(create_texts(20)) as client:
        tasks = client.iter_tasks(1)
        await train_tasks(harness, tasks, 2)
        await check_download(harness, tmp_path, anchor=SLICE_COUNT, step=2 * SLICE_COUNT)
        assert (await train_tasks(harness, tasks, 1)).anchor.stored.version == 0
        await check_download(harness, tmp_path, step=SLICE_COUNT)


@simulate_two_aggregators
async def test_the_successor_of_a_killed_owner_continues_the_chain(harness):
    async with harness.create_client(create_texts(20)) as client:
        await train_tasks(harness, tasks := client.iter_tasks(1), 3)
        list_aggregators(harness)[1].kill()
        await train_tasks(harness, tasks, 1)
        newest = await harness.cluster.router.call_leader(GetModelVersion())
    assert [step.version for step in newest.anchor.steps] == [*range(1, MAX_STEP_COUNT + 1)]
