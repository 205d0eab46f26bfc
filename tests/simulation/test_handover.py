"""Concurrent handovers, releases, exclusions and revocations under random faults.

No confirmed change may be missing from a successor, unless the operator has abandoned that successor.
"""

import asyncio
import contextlib
import itertools
import os

import pytest

from bodega.cluster.handover import old_runs, seal
from bodega.cluster.handover.old_runs import Handover, OldRun, RunState
from bodega.protocol.errors import ConflictError, InputError, RetryableError
from bodega.protocol.ledger_messages import RevokeMember
from bodega.protocol.records.tags import decode_tags
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.exclusions import start_excluder
from bodega.simulation.deterministic.faults import RandomFaults
from bodega.simulation.deterministic.processes import compute_simulated_tags
from bodega.simulation.deterministic.runner import run_scenario

SEED_COUNT = int(os.environ.get("BODEGA_HANDOVER_SEED_COUNT", 4))
ROUND_COUNT = 6


class HandoverScenario:
    def __init__(self, has_faults=True):
        self._has_faults = has_faults
        self._numbers = itertools.count(1000)
        self._revoked_numbers = set()  # Those whose command has reported success.
        self._successors = {}  # The inherited state, by run id.

    async def run_rounds(self, cluster):
        self._cluster, self._router = cluster, cluster.router
        faults = RandomFaults(cluster)
        kinds = [faults.crash_process, faults.partition_nodes, faults.degrade_network, faults.cut_all_power]
        cluster.clear_faults()
        for _ in range(ROUND_COUNT):
            await self._router.call_leader(seal.GetExclusionPolicies())
            steps = [self._exclude_records, self._revoke_member, self._replace_run] * 3
            steps += [self._abandon_successors] + [cluster.random.choice(kinds)] * self._has_faults
            await asyncio.gather(*map(self._run_step, steps))
            cluster.clear_faults()
            await cluster.wait_until(lambda: all(excluder.has_settled for excluder in cluster.excluders))
            self._check_successors()
            if cluster.random.random() < 0.7:
                await self._run_step(self._abandon_successors)

    async def _run_step(self, step):
        await asyncio.sleep(self._cluster.random.expovariate(self._cluster.random.choice((20, 500))))
        with contextlib.suppress(ConflictError, InputError, RetryableError):
            await step()

    async def _exclude_records(self):
        await start_excluder(self._cluster, [f"record {next(self._numbers)}" for _ in range(3)])

    async def _revoke_member(self):
        await self._router.call_leader(RevokeMember(number := next(self._numbers)), 5.0)
        if not (await seal.fetch_seal(self._router)).is_sealed:
            self._revoked_numbers.add(number)

    async def _replace_run(self):
        old_run = OldRun(RunState("old"), lambda: contextlib.nullcontext(self._router))
        handover = Handover(f"new{next(self._numbers)}", [old_run])
        if (await handover.read_runs())[0].seal.successor_ids:
            return
        try:
            (state,) = await handover.seal_runs(["old"])
            if state.has_all_exclusions and self._cluster.random.random() < 0.8:  # Otherwise a write fails.
                self._successors[handover.successor_id] = state
                self._cluster.counters["run replaced"] += 1
        finally:
            if handover.successor_id not in self._successors:
                await handover.release_runs()

    async def _abandon_successors(self):
        self._check_successors()
        run_ids, self._successors = list(self._successors), {}
        await seal.release_seal(self._router, (await seal.fetch_seal(self._router)).create_releases(run_ids))

    def _check_successors(self):
        assert len(self._successors) <= 1, "two runs have replaced one without a confirmation"
        texts = [text for item in self._cluster.excluders if item.report for text in item.profile.texts]
        expected_tags = {tag.tobytes() for tag in compute_simulated_tags(texts)}
        for state in self._successors.values():
            tags = {tag.tobytes() for member in state.exclusions for tag in decode_tags(member.tags)}
            assert expected_tags <= tags, "a confirmed exclusion is lost"
            assert self._revoked_numbers <= set(state.roster.list_revocation_ids()), "a revocation is lost"


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_no_confirmed_change_is_lost(seed):
    assert run_scenario(HandoverScenario().run_rounds, seed, ClusterShape()).failures == []


async def send_nothing(*_):
    pass


async def claim_without_comparison(router, claim, _):
    return await seal.set_seal(router, claim, [f"new{number}" for number in range(1000, 2000)])


async def report_sealed(router):
    return (await seal.fetch_seal(router))._replace(is_suspended=True)


@pytest.mark.parametrize(
    ("defects", "expected_failure"),
    [
        ([(seal, "send_change", send_nothing), (old_runs, "fetch_seal", report_sealed)], "exclusion is lost"),
        ([(old_runs, "set_seal", claim_without_comparison)], "two runs"),
    ],
)
def test_scenario_finds_a_broken_seal(monkeypatch, defects, expected_failure):
    for defect in defects:
        monkeypatch.setattr(*defect)
    results = (run_scenario(HandoverScenario(False).run_rounds, seed, ClusterShape()) for seed in range(5))
    assert any(expected_failure in failure for result in results for failure in result.failures)
