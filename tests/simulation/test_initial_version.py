"""Version 0 from the aggregators' shares of a large model, and the check of the stores' disks before it."""

import tempfile
from pathlib import Path

import pytest

from bodega.aggregation.initial_model import SHARE_DIRECTORY_NAME, list_share_indexes
from bodega.cluster.model import download_newest_model
from bodega.cluster.planning import initial_copies
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.tensors import encode_tensors
from bodega.simulation.deterministic.cluster import ClusterShape, SimulatedCluster
from bodega.store.admission import Admission
from bodega.transport.service import INITIAL_MODEL_FILE_NAME
from tests.client.test_difference_downloads import INITIAL, SLICE_COUNT, download_option  # noqa: F401

SHAPE = ClusterShape(aggregation=Aggregation.MEAN, node_count=1, aggregator_count=4, settings={})


@pytest.fixture(autouse=True)
def divide_every_model(monkeypatch):
    monkeypatch.setattr(initial_copies, "_MAX_COPIED_MODEL_BYTES", 0)


def run_unstarted_cluster(scenario):
    """`scenario` gets the cluster and its aggregators."""

    async def run_scenario():
        names = cluster.router.topology.get_process_names("aggregator")
        try:
            await scenario(cluster, [cluster.servers[name] for name in names])
        finally:
            await cluster.shut_down()

    with tempfile.TemporaryDirectory() as directory:
        cluster = SimulatedCluster(1, SHAPE, Path(directory))
        cluster.scheduler.run_until_done(task := cluster.loop.create_task(run_scenario()))
    task.result()
    assert cluster.scheduler.failures == []


def list_share_paths(server):
    return sorted((server.directory / SHARE_DIRECTORY_NAME).glob("*"))


async def check_initial_version(cluster):
    assert await cluster.router.call_leader(GetModelVersion(wait_seconds=30.0))
    assert bytes((await download_newest_model(cluster.router, 30.0))[1]) == bytes(encode_tensors(INITIAL))


@pytest.mark.parametrize("node_count", [3, 50])
def test_each_slice_is_in_two_shares(node_count):
    nodes = [f"node-{number}" for number in range(node_count)]
    indexes = [index for node in nodes for index in list_share_indexes(477, nodes, node)]
    assert sorted(indexes) == sorted(2 * [*range(477)])


@pytest.mark.parametrize("victim_index", range(SHAPE.aggregator_count))
@pytest.mark.parametrize("fault", ["down", "damaged"])
def test_the_shares_become_version_0_without_one_of_them(fault, victim_index):
    async def scenario(cluster, aggregators):
        assert sum(len(list_share_paths(server)) for server in aggregators) == 2 * SLICE_COUNT
        assert not any((server.directory / INITIAL_MODEL_FILE_NAME).exists() for server in aggregators)
        victim = aggregators.pop(victim_index)
        for path in list_share_paths(victim) if fault == "damaged" else ():
            path.write_bytes(path.read_bytes()[:-1] + b"\x55")
        for server in cluster.servers.values():
            if server is not victim or fault == "damaged":
                server.start()
        await check_initial_version(cluster)
        await cluster.wait_until(lambda: not any(map(list_share_paths, aggregators)), 10)

    run_unstarted_cluster(scenario)


def test_version_0_waits_for_a_slice_whose_aggregators_are_down():
    async def scenario(cluster, aggregators):
        for server in cluster.servers.values():
            if server not in aggregators[2:]:
                server.start()
        assert await cluster.router.call_leader(GetModelVersion(wait_seconds=20.0)) is None
        aggregators[3].start()
        await check_initial_version(cluster)

    run_unstarted_cluster(scenario)


def test_a_run_starts_only_once_its_versions_fit_on_the_stores(monkeypatch, caplog):
    weight_byte_count = sum(values.nbytes for values in INITIAL.values())

    async def scenario(cluster, aggregators):
        monkeypatch.setattr(Admission, "spare_byte_count", 3 * weight_byte_count)
        cluster.clear_faults()
        assert await cluster.router.call_leader(GetModelVersion(wait_seconds=20.0)) is None
        assert 0 < aggregators[0].server.service.get_metrics()["missing_disk_bytes"] < weight_byte_count
        assert caplog.text.count("add disk space or nodes") == 1
        monkeypatch.setattr(Admission, "spare_byte_count", -(10**9))
        await cluster.wait_until(
            lambda: aggregators[0].server.service.get_metrics()["missing_disk_bytes"] > 10**9, 5
        )
        monkeypatch.setattr(Admission, "spare_byte_count", 4 * weight_byte_count)
        await check_initial_version(cluster)
        assert aggregators[0].server.service.get_metrics()["missing_disk_bytes"] == 0

    run_unstarted_cluster(scenario)
