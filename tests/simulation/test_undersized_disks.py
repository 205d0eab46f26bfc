"""A run on disks that have room for two versions, but not for four and a reserve for an outage."""

import asyncio
import hashlib
import re

import numpy as np
import pytest

from bodega.aggregation import aggregator
from bodega.client.models.model_export import export_model, list_retained_versions
from bodega.protocol.blobs import format_model_blob_name
from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.ledger_messages import EnableFeature, GetModelVersion, ListModelVersions
from bodega.protocol.model import slices
from bodega.protocol.run.features import LOGGED_VERSIONS
from bodega.protocol.run.manifest import Aggregation, Encoding
from bodega.protocol.tensors import encode_tensors
from bodega.protocol.topology import ProcessInfo
from bodega.simulation.deterministic import cluster
from bodega.store.blob_format import BlobInfo
from bodega.store.blob_storage import BlobStorage
from tests.client.simulated import create_texts, simulate
from tests.client.test_difference_downloads import list_services

SERVER_COUNT, SLICE_COUNT, SLICE_BYTES = 9, 9, 2**16
PARAMETER_COUNT = SLICE_COUNT * SLICE_BYTES // 4
INITIAL = {"weight": np.random.default_rng(0).normal(0, 1, PARAMETER_COUNT).astype(np.float32)}
# 51 disks of 22.8 GB have 145 bytes for each of 8 billion parameters. Here they have less.
DISK_BYTES = 118 * PARAMETER_COUNT // SERVER_COUNT
TASK_COUNT = 10  # Of each member.


@pytest.fixture
def disk_bytes():
    return DISK_BYTES


@pytest.fixture(autouse=True)
def limit_store_disks(monkeypatch, disk_bytes):
    def measure_free_space(storage):
        infos = [part.info for part in (*storage.index.blobs.values(), *storage.partial_uploads.values())]
        storage.free_byte_count = disk_bytes - sum(info.byte_count for info in infos)

    create_options = cluster.ClusterOptions
    encodings = {"download_encoding": "differences", "upload_encoding": Encoding.ROTATED2}
    monkeypatch.setattr(BlobStorage, "_measure_free_space", measure_free_space)
    monkeypatch.setattr(ProcessInfo, "machine_host", property(lambda process: process.node))
    monkeypatch.setattr(slices, "MIN_SLICE_BYTES", SLICE_BYTES)
    monkeypatch.setattr(cluster, "encode_tensors", lambda _: encode_tensors(INITIAL))
    monkeypatch.setattr(cluster, "ClusterOptions", lambda **options: create_options(**options | encodings))


async def train_member(harness, name, task_count=TASK_COUNT, pause_seconds=0.0):
    async with harness.create_client(create_texts(task_count, name)) as client:
        async for task in client.iter_tasks(1):
            await task.load_model()
            await harness.train_task(task)
            task.add_trained_tokens(128)
            delta = np.random.default_rng(len(harness.requests)).normal(0, 0.01, PARAMETER_COUNT)
            assert (await task.submit({"weight": delta.astype(np.float32)})).accepted
            await asyncio.sleep(pause_seconds)


def simulate_zones(**settings):
    return simulate(
        aggregation=Aggregation.MEAN,
        node_count=SERVER_COUNT,
        zone_count=3,
        shard_count=1,
        settings={"store": {"min_free_bytes": 0}, **settings},
    )


simulate_small_disks = simulate_zones()


def kill_last_zone(simulated):
    for node in simulated.nodes[2::3]:
        for server in simulated.get_node_servers(node):
            server.kill()


@simulate_small_disks
async def test_the_run_logs_versions_and_retains_two_checkpoints(harness, tmp_path):
    router = harness.cluster.router
    assert router.topology.blob_quorum_size == 3
    assert all(store.get_metrics()["is_undersized"] for store in list_services(harness, "store"))
    await router.call_leader(EnableFeature(LOGGED_VERSIONS))
    await asyncio.gather(train_member(harness, "first"), train_member(harness, "second"))
    await router.call_leader(GetModelVersion(2 * TASK_COUNT, 30.0, is_checkpoint=True))
    versions = await router.call_leader(ListModelVersions(0))
    checkpoints = [model.version for model in versions if not model.is_logged]
    assert 3 <= len(checkpoints) <= len(versions) / 2
    assert [model.version for model in await list_retained_versions(router)] == checkpoints[-2:]
    for version in checkpoints[-2:]:
        await export_model(router, tmp_path / "model.safetensors", {}, version)  # It verifies the digests.
    assert harness.cluster.log_checker.check_count > 10


@simulate_small_disks
async def test_the_run_ends_with_every_update_after_a_zone_has_returned(harness, tmp_path, monkeypatch):
    monkeypatch.setattr(aggregator, "MAX_LOGGED_VERSION_COUNT", 3)
    simulated, router = harness.cluster, harness.cluster.router
    await router.call_leader(EnableFeature(LOGGED_VERSIONS))
    members = asyncio.gather(*(train_member(harness, f"member {index}") for index in range(5)))
    await router.call_leader(GetModelVersion(20, 30.0))
    kill_last_zone(simulated)
    await asyncio.sleep(30)
    assert not members.done()  # Six disks cannot hold three copies of two checkpoints.
    simulated.clear_faults()
    await members
    assert (await export_model(router, tmp_path / "model.safetensors", {})).update_count == 5 * TASK_COUNT


# The number of nodes and zones, the nodes that fail, and the bytes per parameter that each disk needs.
SHAPES = {"three": (3, 1, [2], 34.8), "five": (5, 1, [3, 4], 34.8), "nine": (9, 3, [2, 5, 8], 12.9)}


def run_shape(shape, scenario):
    node_count, zone_count, _, _ = SHAPES[shape]
    options = {"node_count": node_count, "zone_count": zone_count, "shard_count": 1}
    simulate(aggregation=Aggregation.MEAN, settings={"store": {"min_free_bytes": 0}}, **options)(scenario)()


def list_shape_cases(extra_bytes_per_parameter):
    return [
        (shape, round((values[-1] + extra_bytes_per_parameter) * PARAMETER_COUNT))
        for shape, values in SHAPES.items()
    ]


@pytest.mark.parametrize(("shape", "disk_bytes"), list_shape_cases(-0.4))
def test_a_run_does_not_start_on_disks_that_an_outage_could_block(shape, disk_bytes, caplog):
    async def scenario(harness):
        assert await harness.cluster.router.call_leader(GetModelVersion()) is None
        aggregators = list_services(harness, "aggregator")
        assert max(service.get_metrics()["missing_disk_bytes"] for service in aggregators) > 0
        assert re.search(r"; [1-9] stores lack up to", caplog.text)

    run_shape(shape, scenario)


@pytest.mark.parametrize(("shape", "disk_bytes"), list_shape_cases(0))
def test_the_smallest_disks_continue_after_an_outage(shape, disk_bytes, monkeypatch, tmp_path):
    monkeypatch.setattr(aggregator, "MAX_LOGGED_VERSION_COUNT", 3)

    async def scenario(harness):
        simulated, router = harness.cluster, harness.cluster.router
        await router.call_leader(EnableFeature(LOGGED_VERSIONS))
        members = asyncio.gather(*(train_member(harness, f"member {index}", 7, 4.0) for index in range(3)))
        await router.call_leader(GetModelVersion(6, 30.0))
        for index in SHAPES[shape][2]:
            for server in simulated.get_node_servers(simulated.nodes[index]):
                server.kill()
        await asyncio.sleep(20)
        simulated.clear_faults()
        await members
        assert (await export_model(router, tmp_path / "model.safetensors", {})).update_count == 21
        for model in await list_retained_versions(router):  # An export verifies the digests.
            await export_model(router, tmp_path / "model.safetensors", {}, model.version)

    run_shape(shape, scenario)


def create_next_slice(index):
    data = bytes([index]) * SLICE_BYTES
    digest = hashlib.sha256(data).digest()
    return BlobInfo(format_model_blob_name(1, digest), digest, len(data), None, 0, 0), data


@simulate_small_disks
async def test_a_store_refuses_more_of_a_version_than_it_could_retain(harness):
    store = list_services(harness, "store")[0]
    for index in range(13):  # These are 39% of a version, and the disk has room for more than half.
        info, data = create_next_slice(index)
        store._admission.admit_blob(info, is_replica=False)
        await store._storage.write_chunk(info, 0, data, 0, None)
    with pytest.raises(RequestRefusedError, match="would leave no reserve"):
        store._admission.admit_blob(create_next_slice(13)[0], is_replica=False)


@pytest.mark.parametrize("is_outage", [False, True])
@simulate_small_disks
async def test_all_stores_withdraw_an_attempt_that_found_no_room(harness, is_outage):
    if is_outage:
        kill_last_zone(harness.cluster)
    nodes = [node for index, node in enumerate(harness.cluster.nodes) if not is_outage or index % 3 != 2]
    stores = [harness.cluster.servers[f"{node}-store"].server.service for node in nodes]
    info, data = create_next_slice(0)
    for store in stores:
        await store._storage.write_chunk(info, 0, data, 0, None)
    await asyncio.sleep(10)
    assert all(info.key in store._storage.index.blobs for store in stores)
    now = asyncio.get_running_loop().time()
    stores[0]._admission.slice_refusal_times[create_next_slice(1)[0].key] = now - 10, now
    await harness.cluster.wait_until(lambda: all(info.key not in s._storage.index.blobs for s in stores), 5)
    assert all(store._collector.is_version_limit_lifted != is_outage for store in stores)


# Only the larger disks can hold a checkpoint without a zone.
@pytest.mark.parametrize("disk_bytes", [DISK_BYTES, DISK_BYTES * 7 // 5])
@simulate_zones(healing={"failure_timeout_seconds": 10.0})
async def test_versions_continue_while_a_lost_zone_is_healed(harness, tmp_path, monkeypatch, disk_bytes):
    monkeypatch.setattr(aggregator, "MAX_LOGGED_VERSION_COUNT", 3)
    simulated, router = harness.cluster, harness.cluster.router
    await router.call_leader(EnableFeature(LOGGED_VERSIONS))
    members = asyncio.gather(*(train_member(harness, name, TASK_COUNT, 6.0) for name in ("first", "second")))
    await router.call_leader(GetModelVersion(10, 30.0))
    kill_last_zone(simulated)
    logged_counts = []
    for update_number in range(11, 2 * TASK_COUNT):
        version = await router.call_leader(GetModelVersion(update_number, 30.0))
        assert version.last_update_number >= update_number
        logged_counts.append(version.version - version.checkpoint.version)
    await router.refresh_topology()
    assert len(router.topology.lost_stores) == SERVER_COUNT // 3
    assert (max(logged_counts) > 3) == (disk_bytes == DISK_BYTES)
    simulated.clear_faults()
    await members
    assert (await export_model(router, tmp_path / "model.safetensors", {})).update_count == 2 * TASK_COUNT
