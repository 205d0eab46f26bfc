"""Slices leave a slow owner and return to it, and no version waits for a load."""

import asyncio
import collections

import pytest

from bodega.aggregation import aggregator
from bodega.aggregation.slice_worker import SliceWorker
from bodega.protocol.health_messages import Defect
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.model import slices
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.runner import run_scenario
from tests.simulation.scripting import ScriptedMember, start_servers

SHAPE = ClusterShape(shard_count=1, aggregator_count=3, lease_seconds=600.0)
NAMES = [f"aggregator-{number}-aggregator" for number in (1, 2, 3)]  # The first is active.
SLICE_COUNT = 8


class Folds:
    """Delays each slice. An aggregator that did not compute the previous version of it must load it first."""

    def __init__(self, cluster, monkeypatch):
        self.slice_seconds = dict.fromkeys(NAMES, 0.1)
        self.load_seconds = 0.0
        self.counts = collections.Counter()  # Of the last version, by aggregator.
        self._cluster = cluster
        self._update_count = 0
        computed, fold_slice = set(), SliceWorker.fold_slice

        async def fold_slowly(worker, request):
            name, version = asyncio.get_running_loop().name, request.base.version
            self.counts[name] += 1
            is_loaded = version == 0 or (name, request.slice_index, version - 1) in computed
            for _ in range(10):
                await asyncio.sleep((self.slice_seconds[name] + self.load_seconds * (not is_loaded)) / 10)
                worker._progress and worker._progress.record_position(
                    -1, name, cluster.scheduler.callback_count
                )
            computed.add((name, request.slice_index, version))
            return await fold_slice(worker, request)

        monkeypatch.setattr(SliceWorker, "fold_slice", fold_slowly)

    async def publish_version(self):
        """Return the seconds from an update's acceptance to its version."""
        member = await ScriptedMember(self._cluster).open_session()
        self.counts.clear()
        self._update_count += 1
        await member.train_texts([f"record {self._update_count}"])
        start_time = self._cluster.scheduler.now
        await self._cluster.router.call_leader(GetModelVersion(self._update_count, 30.0))
        return self._cluster.scheduler.now - start_time

    def list_active_names(self):
        return [
            name for name in NAMES if self._cluster.servers[name].server.service.get_metrics()["is_active"]
        ]


def check_scenario(monkeypatch, scenario):
    async def run_in_cluster(cluster):
        await start_servers(cluster)
        await scenario(cluster, Folds(cluster, monkeypatch))

    monkeypatch.setattr(slices, "MIN_SLICE_BYTES", 128)
    failures = run_scenario(run_in_cluster, 0, SHAPE).failures
    assert not failures, failures[0]


@pytest.mark.parametrize("victim", NAMES[:2])
def test_slices_leave_a_slow_owner_and_return_while_their_holders_serve(monkeypatch, victim):
    async def scenario(cluster, folds):
        await folds.publish_version()
        folds.slice_seconds[victim] = 12.0
        assert await folds.publish_version() < 4
        for _ in range(2):
            assert await folds.publish_version() < 1.5
            assert folds.counts[victim] == 0
        assert folds.counts.total() == SLICE_COUNT

        await asyncio.sleep(30)  # It gets its slices again, but is still slow.
        for is_tried in (True, True, False, False):
            assert await folds.publish_version() < 1.5
            assert (folds.counts[victim] > 0) == is_tried
            await asyncio.sleep(40)

        await asyncio.sleep(20)
        folds.slice_seconds[victim], folds.load_seconds = 0.1, 5.0
        for _ in range(4):
            assert await folds.publish_version() < 1.5
            await asyncio.sleep(6)
        assert folds.counts[victim] > 0
        assert folds.counts.total() == SLICE_COUNT

    check_scenario(monkeypatch, scenario)


def test_equally_slow_owners_get_no_second_fold(monkeypatch):
    async def scenario(cluster, folds):
        folds.slice_seconds = dict.fromkeys(NAMES, 9.0)
        assert await folds.publish_version() > 9
        assert folds.counts.total() == SLICE_COUNT
        assert folds.list_active_names() == NAMES[:1]

    check_scenario(monkeypatch, scenario)


def test_the_later_of_two_active_aggregators_stands_by_during_a_long_version(monkeypatch):
    async def scenario(cluster, folds):
        folds.slice_seconds = dict.fromkeys(NAMES, 9.0)
        cluster.servers[NAMES[2]].server.service._set_active(True)
        publication = asyncio.create_task(folds.publish_version())
        assert folds.list_active_names() == [NAMES[0], NAMES[2]]
        await asyncio.sleep(1.5)
        assert folds.list_active_names() == NAMES[:1]
        assert await publication < 12

    check_scenario(monkeypatch, scenario)


def test_active_aggregator_on_a_slow_node_hands_over_without_delaying_a_version(monkeypatch):
    async def scenario(cluster, folds):
        await folds.publish_version()
        health = cluster.servers[NAMES[0]].server.context.router.health
        report_defect = health.report_defect
        report_defect(Defect.SLOW_DISK, True)
        monkeypatch.setattr(health, "report_defect", lambda *_: None)
        await asyncio.sleep(5)
        assert folds.list_active_names() == NAMES[1:2]
        for _ in range(3):
            assert await folds.publish_version() < 1.5
        assert folds.counts[NAMES[0]] == 0

    check_scenario(monkeypatch, scenario)


def report_slow_disk(cluster, monkeypatch, name):
    """Return a function that sets the defect, which the node's own checks no longer change."""
    health = cluster.servers[name].server.context.router.health
    report_defect = health.report_defect
    monkeypatch.setattr(health, "report_defect", lambda *_: None)
    return lambda has_defect: report_defect(Defect.SLOW_DISK, has_defect)


def test_a_report_that_comes_and_goes_moves_the_slices_once(monkeypatch):
    async def scenario(cluster, folds):
        await folds.publish_version()
        set_defect, counts = report_slow_disk(cluster, monkeypatch, NAMES[1]), []
        for has_defect in 4 * (True, False):
            set_defect(has_defect)
            await asyncio.sleep(10)
            await folds.publish_version()
            counts.append(folds.counts[NAMES[1]])
        assert counts[2:] == 6 * [0]

    check_scenario(monkeypatch, scenario)


def test_large_slices_move_only_once_the_delays_have_cost_as_much_as_their_load(monkeypatch):
    async def scenario(cluster, folds):
        await folds.publish_version()
        report_slow_disk(cluster, monkeypatch, NAMES[1])(True)
        await asyncio.sleep(10)
        for seconds in (0.1, 9.0, 0.1, 9.0):  # A version that is in time forgives the delays.
            folds.slice_seconds[NAMES[1]] = seconds
            await folds.publish_version()
            assert folds.counts[NAMES[1]] > 0
            assert folds.counts.total() == SLICE_COUNT
        assert await folds.publish_version() < 7
        assert await folds.publish_version() < 1.5
        await asyncio.sleep(400)
        await folds.publish_version()
        assert folds.counts[NAMES[1]] == 0

    # Each other aggregator would load two slices in 10 s.
    monkeypatch.setattr(aggregator, "estimate_version_bytes", lambda *_: SLICE_COUNT * 500 * 10**6)
    check_scenario(monkeypatch, scenario)
