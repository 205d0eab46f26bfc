"""A gateway whose connections to the servers are the bottleneck."""

import asyncio

import pytest

from bodega.protocol.blobs import BlobLocation
from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.health_messages import Ping
from bodega.protocol.identity import Role
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.shard_messages import RegisterTags
from bodega.protocol.stores.bulk_messages import BulkTarget
from bodega.protocol.stores.store_messages import BlobChunk, ReadChunk, ReadChunks
from bodega.protocol.topology import ProcessRole
from bodega.simulation.deterministic.network import Endpoint
from bodega.store.reads import _join_parts
from bodega.transport.blobs import BlobReader, ByteRange
from tests.simulation.scripting import ScriptedMember, create_texts
from tests.simulation.test_consensus_scenarios import check_scenario
from tests.simulation.test_gateway_scenarios import measure_longest_claim
from tests.transport.slow_links import ReceiveThrottle


def throttle_gateways(monkeypatch, bytes_per_second):
    throttle_connections(monkeypatch, bytes_per_second, lambda role, _: role == Role.GATEWAY)


def throttle_connections(monkeypatch, bytes_per_second, is_throttled):
    connect = Endpoint.connect

    async def connect_slowly(endpoint, process, protocol_factory):
        channel = protocol_factory()
        await connect(endpoint, process, lambda: channel)
        if is_throttled(endpoint.peer.role, process.name):
            ReceiveThrottle(channel.transport, bytes_per_second)
            ReceiveThrottle(channel.transport.remote, bytes_per_second)
        if isinstance(process, BulkTarget) and process.role == ProcessRole.GATEWAY:
            upstream = channel.transport.remote.protocol.other_side.transport
            if is_throttled(Role.GATEWAY, channel.process.name):  # The relay passes each piece on at once.
                ReceiveThrottle(channel.transport, bytes_per_second)
                ReceiveThrottle(upstream.remote, bytes_per_second)

    monkeypatch.setattr(Endpoint, "connect", connect_slowly)


def serve_zeros(cluster, read_offsets, store_index=0):
    """Return a store that has a blob "zeros", and never answers a read of the blob "hung"."""

    async def read_chunk(peer, request):
        if request.blob_name == "hung":
            await asyncio.Event().wait()
        if request.blob_name != "zeros":
            return await read_stored_chunk(peer, request)
        read_offsets.append(request.offset)
        return BlobChunk(2**30, bytes(MAX_BLOB_CHUNK_BYTES))

    async def read_chunks(peer, request):
        return _join_parts([await read_chunk(peer, read) for read in request.reads])

    store = cluster.router.topology.active_stores[store_index]
    handlers = cluster.servers[store].server.rpc_server.handlers
    read_stored_chunk, handlers[ReadChunk] = handlers[ReadChunk], read_chunk
    handlers[ReadChunks] = read_chunks
    return store


def start_reads(member, store, chunk_count):
    requests = (ReadChunk("zeros", bytes(32), index * MAX_BLOB_CHUNK_BYTES) for index in range(chunk_count))
    return asyncio.gather(*(member.router.call_process(store, request) for request in requests))


@pytest.mark.parametrize("seconds_per_chunk", [1, 7])
def test_queued_reads_are_sent_once_and_delay_no_other_call(monkeypatch, seconds_per_chunk):
    async def run_faults(cluster):
        member, read_offsets = ScriptedMember(cluster), []
        store = serve_zeros(cluster, read_offsets)
        reads = start_reads(member, store, 12)
        await asyncio.sleep(2)
        await asyncio.gather(reads, asyncio.wait_for(member.router.call_process(store, Ping()), 1))
        assert len(read_offsets) == 12
        await member.router.close()

    throttle_gateways(monkeypatch, MAX_BLOB_CHUNK_BYTES / seconds_per_chunk)
    check_scenario(run_faults)


def test_hung_read_times_out_although_later_ones_are_answered(monkeypatch):
    async def run_faults(cluster):
        member, store = ScriptedMember(cluster), serve_zeros(cluster, [])
        hung_read = asyncio.create_task(member.router.call_process(store, ReadChunk("hung", bytes(32), 0)))
        await asyncio.sleep(1)
        reads = start_reads(member, store, 20)
        with pytest.raises(OutcomeUnknownError, match="did not answer"):
            await asyncio.wait_for(hung_read, 66)
        reads.cancel()
        await asyncio.gather(reads, return_exceptions=True)
        await member.router.close()

    throttle_gateways(monkeypatch, MAX_BLOB_CHUNK_BYTES / 4)
    check_scenario(run_faults)


def test_queued_registrations_are_sent_once_and_delay_no_claim(monkeypatch):
    async def run_faults(cluster):
        await asyncio.sleep(10)  # The preferred leaders take over.
        member = await ScriptedMember(cluster).open_session()
        async with member.keep_renewing(), asyncio.TaskGroup() as tasks:
            for _ in range(20):
                tasks.create_task(member.register_texts(create_texts("record", 5000)))
            assert await measure_longest_claim(cluster, member, 10) < 0.5
        assert sum(isinstance(call.request, RegisterTags) for call in cluster.recording.history) == 20
        await member.router.close()

    throttle_gateways(monkeypatch, 2**16)
    check_scenario(run_faults)


@pytest.mark.parametrize(
    ("slow_link", "max_seconds", "max_read_count"),
    [("store", 7, 21), ("gateway", 160, 21), ("member", 150, 20)],
)
def test_download_leaves_a_slow_store_and_duplicates_few_reads(
    monkeypatch, slow_link, max_seconds, max_read_count
):
    stores, read_offsets = [], []

    def is_throttled(role, process_name):
        if slow_link == "member":
            return role == Role.MEMBER
        return role == Role.GATEWAY and (slow_link == "gateway" or process_name in stores[:1])

    async def run_faults(cluster):
        member = ScriptedMember(cluster)
        store_count = len(cluster.router.topology.active_stores)
        stores.extend(serve_zeros(cluster, read_offsets, index) for index in range(store_count))
        location, range_bytes = BlobLocation("zeros", bytes(32), (stores[0],)), 5 * MAX_BLOB_CHUNK_BYTES
        ranges = [ByteRange(location, index * range_bytes, (index + 1) * range_bytes) for index in range(4)]
        async with asyncio.timeout(max_seconds):
            assert len([chunk async for chunk in BlobReader(member.router).iter_chunks(ranges)]) == 20
        assert len(read_offsets) <= max_read_count
        await member.router.close()

    throttle_connections(monkeypatch, MAX_BLOB_CHUNK_BYTES / 7, is_throttled)
    check_scenario(run_faults)


def test_download_leaves_a_slow_store_after_one_relayed_chunk(monkeypatch):
    stores = []

    async def run_faults(cluster):
        member = ScriptedMember(cluster)
        stores.extend(serve_zeros(cluster, [], index) for index in range(3))
        await start_reads(member, stores[1], 1)  # Later reads use bulk connections.
        byte_range = ByteRange(BlobLocation("zeros", bytes(32), (stores[0],)), 0, 20 * MAX_BLOB_CHUNK_BYTES)
        async with asyncio.timeout(14):  # One slow chunk, and the hedge delay.
            assert len([chunk async for chunk in BlobReader(member.router).iter_chunks([byte_range])]) == 20
        await member.router.close()

    throttle_connections(
        monkeypatch, MAX_BLOB_CHUNK_BYTES / 7, lambda role, name: role == Role.GATEWAY and name in stores[:1]
    )
    check_scenario(run_faults)
