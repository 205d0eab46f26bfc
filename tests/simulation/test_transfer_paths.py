"""Which servers the bytes of updates and downloads pass, on nine nodes in three zones."""

import asyncio
import collections

import msgspec
import pytest

from bodega.protocol.blobs import format_model_blob_name
from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import AccessDeniedError, InputError, NotFoundError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS
from bodega.protocol.stores.store_messages import ReadChunk, ReadChunks
from bodega.protocol.stores.upload_messages import ReplicateChunks, UploadChunk
from bodega.protocol.tensors import UpdateValidator, decode_tensors, encode_update
from bodega.runtime.disk import Disk
from bodega.runtime.environment import Runtime
from bodega.simulation.deterministic.network import Endpoint
from bodega.store import reads
from bodega.transport.blobs import BlobReader, ByteRange, download_blob
from bodega.transport.bulk import channels
from bodega.transport.router import Router
from bodega.transport.tensors import download_model
from bodega.transport.uploads import upload_blob
from tests.simulation.scripting import ScriptedMember
from tests.simulation.test_store_scenarios import (
    ZONED_SHAPE,
    check_scenario,
    create_update,
    import_servers,  # noqa: F401 - An autouse fixture that `use_small_chunks` needs.
    use_small_chunks,
)

SHAPE = msgspec.structs.replace(ZONED_SHAPE, node_count=9)
CHUNK_BYTES = 256


def create_server_router(cluster, node):
    endpoint = Endpoint(cluster.network, cluster.loop, Peer(Role.NODE, node))
    return Router(Runtime(endpoint, Disk(), cluster.random), cluster.router.topology)


def list_zones(cluster, stores):
    return sorted(cluster.router.topology.processes[store].zone for store in stores)


@pytest.mark.parametrize("chunk_bytes", [2**20, CHUNK_BYTES])
@pytest.mark.parametrize(("cluster_version", "validation_count"), [(5, 3), (6, 1)])
def test_an_update_has_one_copy_per_zone_and_is_validated_once(
    monkeypatch, chunk_bytes, cluster_version, validation_count
):
    check_bytes, validated_sizes = UpdateValidator.check_bytes, []

    def record_validation(validator, piece):
        validated_sizes.append(len(piece))
        check_bytes(validator, piece)

    async def scenario(cluster, member):
        for index in range(12):
            data = create_update(cluster, [f"text {index}"])
            validated_sizes.clear()
            blob = await upload_blob(member.router, f"update.{member.session_id}.{index}", data)
            assert list_zones(cluster, blob.receipt_stores) == ["zone-1", "zone-2", "zone-3"]
            assert sum(validated_sizes) == validation_count * len(data)
            (norms,) = {(receipt.norm, receipt.integer_norm) for receipt in blob.receipts}
            assert any(norms)

    use_small_chunks(monkeypatch, chunk_bytes)
    monkeypatch.setattr(UpdateValidator, "check_bytes", record_validation)
    check_scenario(scenario, msgspec.structs.replace(SHAPE, cluster_version=cluster_version))


@pytest.mark.parametrize("is_valid", [True, False])
def test_a_replica_validates_the_whole_update_if_its_member_continues_there(monkeypatch, is_valid):
    async def scenario(cluster, member):
        data = create_update(cluster, ["text"])
        expected_norm = (await upload_blob(member.router, f"update.{member.session_id}.a", data)).receipts[0]
        if not is_valid:
            data = encode_update({f"{name}x": values for name, values in decode_tensors(data).items()}, b"")

        def create_chunk(offset):
            name = f"update.{member.session_id}.b"
            return UploadChunk(name, hash_blob(data), len(data), offset, data[offset : offset + CHUNK_BYTES])

        *offsets, last_offset = range(0, len(data), CHUNK_BYTES)
        sender = create_server_router(cluster, "server-2")
        for offset in offsets:
            request = ReplicateChunks([(1, create_chunk(offset))], [(0.0, 0.0, 0.0)])
            assert (await sender.call_process("server-1-store", request))[0].next_offset > offset
        call = member.router.call_process("server-1-store", create_chunk(last_offset))
        if is_valid:
            assert {r.integer_norm for r in (await call).receipts} == {expected_norm.integer_norm} != {0.0}
        else:
            with pytest.raises(InputError, match="tensor names differ"):
                await call

    use_small_chunks(monkeypatch, CHUNK_BYTES)
    check_scenario(scenario, SHAPE)


def sum_transfer_bytes(cluster):
    totals = collections.Counter()
    for server in cluster.servers.values():
        if server.server is not None:
            totals.update(server.server.context.router.transfer_meter.get_metrics())
    return totals


async def publish_version(cluster, member):
    """The initial version is written while stores are starting, so it may lack a copy in one zone."""
    await member.train_texts(["text"])
    return await cluster.router.call_leader(GetModelVersion(1, 10.0))


def create_member_at(cluster, node):
    member = ScriptedMember(cluster)
    gateways = member.router.gateways
    gateways.select_link(next(link for link in gateways.links if link.process.node == node))
    return member


async def download_at_each_node(cluster, version):
    """Return the bytes that two members per gateway move between servers, over the size of `version`."""
    expected_model, start_totals = await download_model(cluster.router, version), sum_transfer_bytes(cluster)
    for _ in range(2):
        members = [create_member_at(cluster, f"server-{number}") for number in range(1, 10)]
        for model in await asyncio.gather(*(download_model(member.router, version) for member in members)):
            assert model == expected_model
        await asyncio.gather(*(member.router.close() for member in members))
    totals = sum_transfer_bytes(cluster) - start_totals
    return {name: count / len(expected_model) for name, count in totals.items() if "replica" not in name}


def test_a_version_reaches_each_server_once_from_its_own_zone(monkeypatch):
    async def scenario(cluster, member):
        version = await publish_version(cluster, member)
        assert await download_at_each_node(cluster, version) == {"cache_fill_bytes_within_zone_total": 6}

    # A read that the simulator delays by up to 0.2 s lags, and is correctly repeated in another zone.
    monkeypatch.setattr("bodega.simulation.deterministic.scheduler._SLOW_THREAD_PROBABILITY", 0.0)
    use_small_chunks(monkeypatch, CHUNK_BYTES)
    check_scenario(scenario, SHAPE)


def test_a_version_enters_a_zone_without_a_copy_once(monkeypatch):
    async def scenario(cluster, member):
        version = await publish_version(cluster, member)
        parts = []
        for part, location in zip(version.slices, version.weight_locations, strict=True):
            *stores, dropped_store = part.receipt_stores
            service = cluster.servers[dropped_store].server.service
            service._repairer._is_missing = lambda _: False
            service._index.remove_blob(location.key)
            parts.append(msgspec.structs.replace(part, receipt_stores=tuple(stores)))
        version = msgspec.structs.replace(version, slices=tuple(parts))
        assert await download_at_each_node(cluster, version) == {
            "cache_fill_bytes_within_zone_total": 6,
            "cache_fill_bytes_between_zones_total": 1,
        }

    use_small_chunks(monkeypatch, CHUNK_BYTES)
    check_scenario(scenario, SHAPE)


def test_stores_fetch_nothing_for_members_before_cluster_version_6():
    async def scenario(cluster, member):
        ratios = await download_at_each_node(cluster, await publish_version(cluster, member))
        assert ratios.keys() == {"relayed_download_bytes_within_zone_total"}

    check_scenario(scenario, msgspec.structs.replace(SHAPE, cluster_version=5))


@pytest.mark.parametrize(
    ("fault", "max_seconds"), [("dead holder", 1), ("paused holder", 3), ("hung holder", 3), ("no route", 1)]
)
def test_a_download_outlasts_the_failure_of_a_fill(monkeypatch, fault, max_seconds):
    async def scenario(cluster, member):
        version = await publish_version(cluster, member)
        expected_model = await download_model(cluster.router, version)
        processes, receipt_stores = cluster.router.topology.processes, version.slices[0].receipt_stores
        holder = cluster.servers[receipt_stores[0]]
        store = next(
            processes[name]
            for name in cluster.router.topology.active_stores
            if name not in receipt_stores and processes[name].zone == processes[receipt_stores[0]].zone
        )
        if fault == "dead holder":
            holder.kill()
        elif fault == "paused holder":
            holder.set_paused(True)
        elif fault == "hung holder":  # It answers pings.
            holder.server.rpc_server.handlers[ReadChunk] = lambda *_: asyncio.Event().wait()
        else:
            router = cluster.servers[store.name].server.context.router
            monkeypatch.setattr(router, "start_call", lambda name, *_, **__: router._refuse_call(name))
        member = create_member_at(cluster, store.node)
        async with asyncio.timeout(max_seconds):
            assert await download_model(member.router, version) == expected_model
        await member.router.close()
        monkeypatch.undo()

    check_scenario(scenario, SHAPE)


def use_batches(monkeypatch):
    """Return the list of the batches that stores receive."""
    use_small_chunks(monkeypatch, CHUNK_BYTES)
    monkeypatch.setattr(channels, "MIN_PAYLOAD_BYTES", 1)
    check_batch_size, batches = reads._check_batch_size, []
    monkeypatch.setattr(
        reads, "_check_batch_size", lambda batch: batches.append(batch) or check_batch_size(batch)
    )
    return batches


@pytest.mark.parametrize("cluster_version", [5, 6])
@pytest.mark.parametrize("is_member", [True, False])
def test_short_reads_share_requests_from_cluster_version_6(monkeypatch, cluster_version, is_member):
    async def scenario(cluster, member):
        location = (await publish_version(cluster, member)).weight_locations[0]
        data = await download_blob(cluster.router, *location)
        server_router = create_server_router(cluster, "server-1")
        reader = BlobReader(member.router) if is_member else BlobReader(server_router, node="server-1")
        ranges = [ByteRange(location, start, start + 8) for start in range(0, 400, 2)]
        batches.clear()
        chunks = [bytes(chunk.data) async for chunk in reader.iter_chunks(ranges)]
        assert b"".join(chunks) == b"".join(data[start:stop] for _, start, stop in ranges)
        batched_count = sum(len(batch.reads) for batch in batches)
        assert batched_count > max(150, 4 * len(batches)) if cluster_version == 6 else not batches

    batches = use_batches(monkeypatch)
    check_scenario(scenario, msgspec.structs.replace(SHAPE, cluster_version=cluster_version))


def test_each_read_of_a_batch_has_its_own_outcome(monkeypatch):
    async def scenario(cluster, member):
        location = (await publish_version(cluster, member)).weight_locations[0]
        data = await download_blob(member.router, *location)
        store = location.receipt_stores[0]
        for _ in range(3):  # These open the bulk connection.
            await member.router.call_process(store, ReadChunk(*location.key, 0))
        requests = [
            ReadChunk(*location.key, 1, 2),
            ReadChunk(format_model_blob_name(7, location.digest), location.digest, 0, 2),
            ReadChunk("update.1.a", location.digest, 0, 2),
            ReadChunk(*location.key, len(data), 2),
            ReadChunk(*location.key, 3, 2),
            ReadChunk(*location.key, 300, 2),
        ]
        batches.clear()
        calls = [member.router.start_call(store, request, CALL_TIMEOUT_SECONDS) for request in requests]
        asyncio.get_running_loop().call_soon(calls[4].cancel)
        first, *errors, _, last = await asyncio.gather(*calls, return_exceptions=True)
        assert [batch.reads for batch in batches] == [requests]
        assert (first.data, last.data) == (data[1:3], data[300:302])
        assert list(map(type, errors)) == [NotFoundError, AccessDeniedError, InputError]

        with pytest.raises(InputError, match="needs a bulk connection"):
            await member.router.call_process(store, ReadChunks(requests))
        server_router = create_server_router(cluster, "server-1")
        with pytest.raises(InputError, match="bytes in all"):
            await server_router.call_process(store, ReadChunks([ReadChunk(*location.key, 0, 2**20)] * 5))

    batches = use_batches(monkeypatch)
    check_scenario(scenario, SHAPE)


@pytest.mark.parametrize(
    ("fault", "max_seconds"), [("none", 1), ("firewall", 1), ("cut", 7), ("dead gateway", 2)]
)
def test_a_joiner_reads_from_the_receipt_store_if_it_reaches_that_gateway(monkeypatch, fault, max_seconds):
    async def scenario(cluster, member):
        location = (await publish_version(cluster, member)).weight_locations[0]
        data, processes = await download_blob(cluster.router, *location), cluster.router.topology.processes
        holder = processes[location.receipt_stores[0]]
        node = next(
            process.node
            for process in map(processes.get, cluster.router.topology.active_stores)
            if process.zone == holder.zone and process is not holder
        )
        member = create_member_at(cluster, node)
        reader, chunks = BlobReader(member.router), []
        reader.direct_keys = {location.key}
        if fault == "firewall":
            cluster.network.blocked_links |= {
                (member.name, other) for other in cluster.nodes if other != node
            }
        async with asyncio.timeout(max_seconds):
            async for chunk in reader.iter_chunks([ByteRange(location, 0, len(data))]):
                chunks.append(bytes(chunk.data))
                if len(chunks) == 20 and fault == "cut":
                    cluster.network.blocked_links |= {(member.name, holder.node), (holder.node, member.name)}
                elif len(chunks) == 20 and fault == "dead gateway":
                    cluster.servers[f"{holder.node}-gateway"].kill()
        assert b"".join(chunks) == data
        filled_fraction = sum_transfer_bytes(cluster)["cache_fill_bytes_within_zone_total"] / len(data)
        # The reads in flight at a fault may be filled. Later ones go to another receipt store.
        max_fraction = 0.1 if fault == "none" else 0.2
        assert filled_fraction > 0.4 if fault == "firewall" else filled_fraction < max_fraction
        await member.router.close()

    use_small_chunks(monkeypatch, 8)
    monkeypatch.setattr(channels, "MIN_PAYLOAD_BYTES", 1)
    check_scenario(scenario, SHAPE)
