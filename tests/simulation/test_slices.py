"""A model of several slices, folded by several aggregators in the deterministic simulator."""

import asyncio
import collections
from unittest import mock

import msgspec
import pytest

from bodega.aggregation import slice_worker
from bodega.aggregation.fold_metrics import FoldMetrics
from bodega.aggregation.slice_worker import SliceWorker
from bodega.protocol.ledger_messages import GetLedgerSummary, GetModelVersion
from bodega.protocol.model import slices
from bodega.protocol.run.manifest import Aggregation
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.faults import choose_shape, run_random_scenario
from bodega.simulation.deterministic.processes import ClientProfile
from bodega.simulation.deterministic.runner import run_scenario

SHAPE = ClusterShape(shard_count=1, aggregator_count=3)


@pytest.fixture(autouse=True)
def use_small_slices(monkeypatch):
    monkeypatch.setattr(slices, "MIN_SLICE_BYTES", 128)  # Eight slices of the fake trainer's model.


@pytest.mark.parametrize(
    ("aggregation", "action", "victim"),
    [
        (Aggregation.MEAN, "kill", "aggregator-1"),  # The active one.
        (Aggregation.SUM, "pause", "aggregator-2"),
        (Aggregation.MEAN, "kill", "server-1-store"),
    ],
)
def test_fault_in_the_middle_of_a_version(monkeypatch, aggregation, action, victim):
    slice_counts = collections.Counter()
    fold_slice = SliceWorker.fold_slice

    async def run_training(cluster):
        server = next(server for name, server in cluster.servers.items() if name.startswith(victim))
        inject_fault = server.kill if action == "kill" else lambda: server.set_paused(True)

        async def fold_and_count(worker, request):
            result = await fold_slice(worker, request)
            if request.base is not None:
                slice_counts[worker] += 1
                if slice_counts.total() == 12:
                    cluster.loop.call_soon(inject_fault)
            return result

        monkeypatch.setattr(SliceWorker, "fold_slice", fold_and_count)
        cluster.clear_faults()
        clients = [cluster.add_client(ClientProfile([f"{n}-{i}" for i in range(60)])) for n in range(2)]
        for client in clients:
            client.start()
        await cluster.wait_until(lambda: all(client.has_settled for client in clients))
        update_count = (await cluster.router.call_leader(GetLedgerSummary())).accepted_update_count
        model = await cluster.router.call_leader(GetModelVersion(update_count, 20.0))
        assert (model.last_update_number, len(model.slices)) == (update_count, 8)  # Without the victim.

    assert (
        run_scenario(run_training, 0, msgspec.structs.replace(SHAPE, aggregation=aggregation)).failures == []
    )
    assert len(slice_counts) >= 3
    assert slice_counts.total() > 12


def test_waiting_for_an_update_publishes_it_at_once():
    async def run_training(cluster):
        cluster.clear_faults()
        client = cluster.add_client(ClientProfile([f"{index}" for index in range(60)]))
        client.start()
        await cluster.wait_until(lambda: client.has_settled)
        await asyncio.sleep(5)
        assert (await cluster.router.call_leader(GetModelVersion())).last_update_number == 1
        assert (await cluster.router.call_leader(GetModelVersion(3, 1.0))).last_update_number == 3

    settings = SHAPE.settings | {"aggregator": {"min_publication_interval_seconds": 30.0}}
    assert run_scenario(run_training, 0, msgspec.structs.replace(SHAPE, settings=settings)).failures == []


def test_an_aggregator_keeps_no_headers_of_earlier_versions(monkeypatch):
    surplus_counts = {}
    fold_slice = SliceWorker.fold_slice

    async def fold_and_count(worker, request):
        result = await fold_slice(worker, request)
        if request.base is not None:
            surplus_counts[request.base.version] = len(worker._reader._headers) - len(request.updates)
        return result

    async def run_training(cluster):
        cluster.clear_faults()
        client = cluster.add_client(ClientProfile([f"{index}" for index in range(60)]))
        client.start()
        await cluster.wait_until(lambda: client.has_settled)

    monkeypatch.setattr(SliceWorker, "fold_slice", fold_and_count)
    shape = msgspec.structs.replace(SHAPE, aggregation=Aggregation.MEAN, aggregator_count=1)
    assert run_scenario(run_training, 0, shape).failures == []
    assert len(surplus_counts) > 1
    assert set(surplus_counts.values()) == {0}


@pytest.mark.parametrize("victim", ["aggregator-1", "aggregator-2"])  # The active one, and one of its peers.
def test_one_aggregator_replaces_a_silent_one_before_a_long_fold_ends(monkeypatch, victim):
    monkeypatch.setattr("bodega.aggregation.aggregator._MIN_BYTES_PER_SECOND", 10)  # No fold counts as stuck.
    fold_seconds, start_times = 10, []
    fold_slice = SliceWorker.fold_slice

    async def run_training(cluster):
        async def fold_slowly(worker, request):
            if request.base.version == 0:
                start_times.append(cluster.loop.time())
                await asyncio.sleep(fold_seconds)
            return await fold_slice(worker, request)

        cluster.clear_faults()
        await cluster.router.call_leader(GetModelVersion(0, 20.0))
        monkeypatch.setattr(SliceWorker, "fold_slice", fold_slowly)
        next(server for name, server in cluster.servers.items() if name.startswith(victim)).set_paused(True)
        client = cluster.add_client(ClientProfile(["record"]))
        client.start()
        await cluster.wait_until(lambda: client.has_settled)
        await asyncio.sleep(4 * fold_seconds)
        cluster.clear_faults()
        assert len(start_times) == 8  # Each slice is computed once.
        assert start_times[-1] - start_times[0] < fold_seconds / 2

    assert run_scenario(run_training, 0, msgspec.structs.replace(SHAPE, aggregator_count=5)).failures == []


@pytest.mark.parametrize("seed", [1, 5])
def test_random_faults_during_early_folds(monkeypatch, seed):
    monkeypatch.setattr("bodega.ledger.version_schedule.count_updates_per_version", lambda _: 4)
    monkeypatch.setattr("bodega.aggregation.slice_worker.FoldMetrics", mock.Mock(return_value=FoldMetrics()))
    shape = msgspec.structs.replace(choose_shape(seed), aggregation=Aggregation.MEAN, aggregator_count=3)
    assert run_scenario(run_random_scenario, seed, shape).failures == []
    assert slice_worker.FoldMetrics.return_value.early_addition_count > 0
