"""Replication of blobs under faults, in the deterministic simulator."""

import asyncio
import contextlib
import shutil
import sys

import msgspec
import pytest

from bodega.client.connection.submission import request_verdict
from bodega.client.fake_trainer import compute_fake_delta
from bodega.cluster.operations.lost_updates import discard_updates, find_lost_updates
from bodega.node.blob_copies import count_version_copies
from bodega.protocol.errors import ConflictError, InputError
from bodega.protocol.ledger_messages import DiscardUpdate, ForgetModelVersion, GetModelVersion, ListUpdates
from bodega.protocol.model import slices
from bodega.protocol.stores.upload_messages import UploadChunk
from bodega.protocol.tensors import decode_tensors, encode_update
from bodega.protocol.topology import LEDGER_GROUP
from bodega.runtime.tasks import cancel_tasks
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.runner import run_scenario, run_seed
from bodega.transport.tensors import download_model
from bodega.transport.uploads import upload_blob
from tests.simulation.scripting import ScriptedMember, create_texts, start_servers

ZONED_SHAPE = ClusterShape(node_count=5, shard_count=1, zone_count=3, lease_seconds=30.0)
SHAPE = ClusterShape(shard_count=1, lease_seconds=30.0)


def use_small_chunks(monkeypatch, chunk_bytes):
    """The fake trainer's model of 1 KB then takes the paths of a large one."""
    monkeypatch.setattr(slices, "MIN_SLICE_BYTES", 512)
    sizes = {
        "MAX_BLOB_CHUNK_BYTES": chunk_bytes,
        "MAX_BLOB_RANGE_BYTES": 4 * chunk_bytes,
        "RANGE_BLOCK_BYTES": chunk_bytes // 4,
    }
    for name, module in list(sys.modules.items()):
        for constant, byte_count in sizes.items():
            if name.startswith("bodega.") and hasattr(module, constant):
                monkeypatch.setattr(module, constant, byte_count)


@pytest.fixture(autouse=True, scope="module")
def import_servers():
    """A module that is first imported during a test would keep the patched chunk size."""
    assert run_scenario(start_servers, 0, SHAPE).failures == []


def check_scenario(scenario, shape, seed=0):
    async def run_with_member(cluster):
        await start_servers(cluster)
        await asyncio.sleep(5)  # The preferred leaders take over.
        await scenario(cluster, await ScriptedMember(cluster).open_session())

    failures = run_scenario(run_with_member, seed, shape).failures
    assert not failures, failures[0]


def create_update(cluster, texts):
    return encode_update(compute_fake_delta(cluster.credentials.fake_trainer_seed, texts), b"salt")


def list_zone_nodes(cluster, zone):
    return sorted(
        {process.node for process in cluster.router.topology.processes.values() if process.zone == zone}
    )


@pytest.mark.parametrize("chunk_bytes", [2**20, 256])
@pytest.mark.parametrize("zone", ["zone-1", "zone-2", "zone-3"])
def test_uploads_and_publication_go_on_after_a_zone_is_lost(monkeypatch, zone, chunk_bytes):
    use_small_chunks(monkeypatch, chunk_bytes)

    async def scenario(cluster, member):
        requests = [await member.prepare_update(create_texts(f"update {index}", 2)) for index in range(6)]
        await member.router.call_leader(requests.pop())
        await cluster.router.call_leader(GetModelVersion(1, 10.0))
        for request in requests:  # Accepted, and not yet aggregated when the zone is lost.
            await member.router.call_leader(request)
        for node in list_zone_nodes(cluster, zone):
            for server in cluster.get_node_servers(node):
                server.set_paused(True)  # Silence takes longest to detect.
        start_time = cluster.scheduler.now
        data = create_update(cluster, ["later"])
        names = [f"update.{member.session_id}.later{index}" for index in range(6)]
        await asyncio.gather(*(upload_blob(member.router, name, data) for name in names))
        upload_seconds = cluster.scheduler.now - start_time
        aggregator = cluster.get_node_servers("aggregator-1")[0].server.service
        await cluster.wait_until(lambda: aggregator.get_metrics()["aggregated_update_count"] == 6)
        assert upload_seconds < 3
        assert cluster.scheduler.now - start_time < 3
        await member.train_texts(["later"])

    check_scenario(scenario, ZONED_SHAPE)


@pytest.mark.parametrize(("node_count", "zone_size", "quorum_size"), [(4, 2, 2), (5, 2, 3), (7, 3, 3)])
def test_receipts_from_one_zone_are_refused(node_count, zone_size, quorum_size):
    async def scenario(cluster, member):
        request = await member.prepare_update(["text"])
        data = create_update(cluster, ["text"])
        chunk = UploadChunk(
            f"update.{member.session_id}.{request.update_id}", request.digest, len(data), 0, data
        )
        receipts = [
            (await member.router.call_process(f"{node}-store", chunk)).receipts[0]
            for node in list_zone_nodes(cluster, "zone-1")
        ]
        assert (len(receipts), len(request.blob_receipts)) == (zone_size, quorum_size)
        with pytest.raises(ConflictError, match="no quorum"):
            await member.router.call_leader(msgspec.structs.replace(request, blob_receipts=receipts))
        assert (await member.router.call_leader(request)).accepted
        [update] = await cluster.router.call_leader(ListUpdates(0))
        assert len({cluster.router.topology.processes[store].zone for store in update.receipt_stores}) >= 2

    check_scenario(scenario, msgspec.structs.replace(ZONED_SHAPE, node_count=node_count))


def test_store_that_is_cut_off_from_the_ledger_leader_delays_no_update():
    async def scenario(cluster, member):
        leader_node = cluster.find_leader(LEDGER_GROUP).peer.name
        request_names = (b"GetBlobRetention", b"GetSessionOwner", b"AcceptMemberUpdate", b"CheckBlob")
        for node in cluster.nodes:
            if node == leader_node:
                continue
            cluster.network.filter_frame = lambda source, destination, frame, node=node: (
                {source, destination} != {node, leader_node}
                or not any(name in frame for name in request_names)
            )
            store = cluster.servers[f"{node}-store"]
            await asyncio.sleep(6)
            for is_restarted in (False, True):
                if is_restarted:  # The leader can no longer confirm its receipts.
                    store.kill()
                    store.start()
                new_member = await ScriptedMember(cluster).open_session()
                for index in range(4):
                    name, data = f"update.{new_member.session_id}.{index}", create_update(cluster, [node])
                    start_time = cluster.scheduler.now
                    blob = await upload_blob(new_member.router, name, data)
                    assert store.name not in blob.receipt_stores
                    assert cluster.scheduler.now - start_time < 0.2

    check_scenario(scenario, msgspec.structs.replace(SHAPE, node_count=5))


@pytest.mark.parametrize("fault", ["none", "member offline", "store killed"])
def test_interrupted_transfers_resume(monkeypatch, fault):
    use_small_chunks(monkeypatch, 8)

    async def scenario(cluster, member):
        data = create_update(cluster, ["text"])
        request_counts = dict.fromkeys((b"UploadChunk", b"ReadChunk"), 0)

        async def inject_fault():
            if fault == "member offline":
                cluster.network.blocked_links |= {(member.name, node) for node in cluster.nodes}
                await asyncio.sleep(20)
                cluster.network.blocked_links.clear()
            elif fault == "store killed":
                store = cluster.servers[last_store]
                store.kill()
                await asyncio.sleep(5)
                store.start()

        def count_frame(source, destination, frame):
            nonlocal last_store
            for name in request_counts:
                if source == member.name and name in frame:
                    request_counts[name] += 1
                    if request_counts[name] == 100:
                        last_store = next(f"{node}-store" for node in cluster.nodes if node.encode() in frame)
                        faults.append(cluster.loop.create_task(inject_fault()))
            return True

        last_store, faults = None, []
        cluster.network.filter_frame = count_frame
        await upload_blob(member.router, f"update.{member.session_id}.a", data)
        await faults.pop()
        model = await download_model(member.router, await member.router.call_leader(GetModelVersion()))
        await faults.pop()
        assert decode_tensors(model).keys() == decode_tensors(data).keys()
        # Beyond the chunks: queries for the progress, and after a fault the two windows that were in flight.
        extra_count = 3 if fault == "none" else 24
        assert request_counts[b"UploadChunk"] <= len(data) / 8 + extra_count
        assert request_counts[b"ReadChunk"] <= len(model) / 8 + extra_count

    check_scenario(scenario, msgspec.structs.replace(SHAPE, lease_seconds=60.0))


@contextlib.asynccontextmanager
async def open_submitter(cluster, member):
    """Yield a function that claims, trains and submits one text, as the production client does."""

    async def submit_text(text):
        request, data = await member.prepare_submission([text])
        return await request_verdict(member.router, request, data)

    async with member.keep_renewing():
        yield submit_text


@pytest.mark.parametrize("chunk_bytes", [2**20, 256])
def test_store_without_peers_keeps_no_work_for_uploaders_that_have_left(monkeypatch, chunk_bytes):
    use_small_chunks(monkeypatch, chunk_bytes)

    async def scenario(cluster, member):
        survivor, *peers = (cluster.servers[f"{node}-store"] for node in cluster.nodes)
        for peer in peers:
            peer.set_paused(True)
        async with open_submitter(cluster, member) as submit_text:
            submissions = [asyncio.create_task(submit_text(f"text {index}")) for index in range(6)]
            counts = []
            for _ in range(40):
                await asyncio.sleep(1)
                counts.append(survivor.server.service.get_metrics()["replication_count"])
            assert 0 < max(counts) <= len(submissions)
            await cancel_tasks(submissions[1:])
            await asyncio.sleep(16)
            assert survivor.server.service.get_metrics()["replication_count"] <= 1
            cluster.clear_faults()
            assert (await submissions[0]).accepted

    check_scenario(scenario, SHAPE)


def test_update_whose_verdict_was_lost_is_not_sent_again_after_its_aggregation(monkeypatch):
    use_small_chunks(monkeypatch, 256)

    async def scenario(cluster, member):
        def filter_frame(source, destination, frame):
            nonlocal first_chunk_count
            first_chunk_count += source == member.name and b"__metadata__" in frame
            return destination != member.name or b"update_number" not in frame or b"verdict" not in frame

        first_chunk_count = 0
        cluster.network.filter_frame = filter_frame
        async with open_submitter(cluster, member) as submit_text:
            assert (await submit_text("text")).accepted
        assert first_chunk_count == 1

    check_scenario(scenario, SHAPE)


def test_operator_lets_aggregation_pass_an_update_with_no_copy():
    async def scenario(cluster, member):
        aggregator = cluster.get_node_servers("aggregator-1")[0]
        aggregator.kill()
        await member.train_texts(["lost"])
        assert await find_lost_updates(cluster.router) == ([], [])
        stores = [cluster.servers[f"{node}-store"] for node in cluster.nodes]
        [update] = await cluster.router.call_leader(ListUpdates(0))
        kept_store = next(store for store in stores if store.name not in update.receipt_stores)
        await asyncio.sleep(15)  # The third copies are made.
        for store in stores:
            store.kill()
        assert await find_lost_updates(cluster.router) == ([update], [store.name for store in stores])
        kept_store.start()
        await asyncio.sleep(1)
        assert (await find_lost_updates(cluster.router)).updates == []
        assert kept_store.server.service._index.remove_blob(update.blob_key)
        for store in stores:
            if store is not kept_store:
                shutil.rmtree(store.data_directory)
                store.start()
        aggregator.start()
        await member.train_texts(["kept"])
        await cluster.wait_until(lambda: aggregator.server.service.get_metrics()["is_blocked"])
        assert await find_lost_updates(cluster.router) == ([update], [])
        await discard_updates(cluster.router, [update])
        version = await cluster.router.call_leader(GetModelVersion(2, 10.0))
        model = decode_tensors(await download_model(cluster.router, version))
        expected_model = decode_tensors(create_update(cluster, ["kept"]))
        assert all((model[name] == values).all() for name, values in expected_model.items())
        assert await find_lost_updates(cluster.router) == ([], [])
        with pytest.raises(InputError, match="update 2 is not waiting"):
            await cluster.router.call_leader(DiscardUpdate(2))
        outcomes.append("passed")

    async def run_with_member(cluster):
        await start_servers(cluster)
        await scenario(cluster, await ScriptedMember(cluster).open_session())

    outcomes = []
    result = run_scenario(run_with_member, 0, SHAPE)
    assert outcomes == ["passed"], result.failures
    assert result.report.promises["P1"].violation_count  # The checker still sees the loss.


def test_lost_retained_version_is_reported_until_the_operator_forgets_it():
    async def scenario(cluster, member):
        async def count_copies():
            counts = await count_version_copies(cluster.router, cluster.router.topology)
            return {model.version: copy_count for model, copy_count, _ in counts}

        await member.train_texts(["text"])
        await asyncio.sleep(15)
        copy_counts = await count_copies()
        assert copy_counts.keys() == {0, 1}
        assert min(copy_counts.values()) >= 2
        services = [cluster.servers[f"{node}-store"].server.service for node in cluster.nodes]
        for service in services:
            service._index.remove_blob(service._collector.retained_models[0].weight_locations[0].key)
        await cluster.wait_until(lambda: any(s.get_metrics()["lost_version_count"] for s in services))
        assert await count_copies() == {0: 0, 1: 3}
        with pytest.raises(InputError, match="version=1 is not older"):
            await cluster.router.call_leader(ForgetModelVersion(1))
        await cluster.router.call_leader(ForgetModelVersion(0))
        assert await count_copies() == {1: 3}
        await cluster.wait_until(lambda: not any(s.get_metrics()["lost_version_count"] for s in services))

    check_scenario(scenario, SHAPE)


@pytest.mark.parametrize("seed", [100, 101])
def test_random_faults_with_blobs_of_several_chunks(monkeypatch, seed):
    use_small_chunks(monkeypatch, 256)
    assert run_seed(seed).failures == []
