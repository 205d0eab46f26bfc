"""What one member's requests may cost a gateway and its other members, in the deterministic simulator."""

import asyncio
import math
import random

import msgspec
import numpy as np
import pytest

from bodega.gateway import forwarding, notices
from bodega.protocol import limits
from bodega.protocol.errors import InputError, OutcomeUnknownError, RequestRefusedError
from bodega.protocol.gateway_messages import WatchRecords
from bodega.protocol.health_messages import Ping
from bodega.protocol.shard_messages import ClaimTags, LookUpTags
from bodega.protocol.stores.store_messages import ReadChunk
from bodega.protocol.topology import ProcessRole
from bodega.simulation.deterministic.network import Endpoint
from bodega.transport import server as server_module
from bodega.transport.call_times import encode_times
from bodega.transport.channel import Channel, FutureCall
from bodega.transport.framing import FrameKind, encode_frame, encode_prefix, encode_request_frame
from tests.simulation.scripting import SHARD_GROUP, ScriptedMember, create_texts
from tests.simulation.test_consensus_scenarios import check_scenario

LARGEST_CLAIM = ClaimTags(0, 0, bytes(16 * limits.MAX_CLAIM_TAGS))


def get_gateway(cluster, member):
    return cluster.servers[member.router.gateways.current.process.name].server


def open_channel(cluster, gateway, peer=None):
    """Its calls are not part of the checked history."""
    return Channel(Endpoint(cluster.network, cluster.loop, peer or cluster.create_member()), gateway.info)


def start_raw_call(channel, request, kind, prefix, body):
    call = FutureCall(channel.loop, request)
    channel.start_encoded_call(call, kind, prefix, body)
    return call.future


async def close_channel(channel, calls):
    channel.close(OutcomeUnknownError("closed"))
    return await asyncio.gather(*calls, return_exceptions=True)


def drop_lookups_after_the_gateway(cluster):
    cluster.network.filter_frame = lambda source, destination, frame: (
        source not in cluster.nodes or b"LookUpTags" not in frame
    )


def hide_shard_leader(gateway):
    """The gateway holds the shard's requests as in an election, until the returned function is called."""
    leaders = gateway.service._leaders
    get_leader = leaders.get_leader
    leaders.get_leader = lambda group: None if group == SHARD_GROUP else get_leader(group)

    def reveal_leader():
        del leaders.get_leader
        gateway.service.forwarder.handle_leader_change(SHARD_GROUP)

    return lambda: leaders._loop.call_soon(reveal_leader)


def list_calls(gateway):
    return [call for calls in gateway.service.forwarder._calls.values() for call in calls]


def test_full_gateway_admits_the_claim_of_a_member_with_a_long_poll(monkeypatch):
    monkeypatch.setattr(forwarding, "_MAX_HELD_BYTES", 2**20)

    async def run_faults(cluster):
        await asyncio.sleep(5)
        bystander = await ScriptedMember(cluster).open_session()
        poll = asyncio.create_task(bystander.router.call_gateway(WatchRecords(1, [], False, b"", 20.0)))
        gateway = get_gateway(cluster, bystander)
        reveal_leader = hide_shard_leader(gateway)
        channel = open_channel(cluster, gateway)
        calls = [channel.start_call(LARGEST_CLAIM) for _ in range(10)]
        await asyncio.sleep(1)
        assert isinstance(calls[-1].exception(), RequestRefusedError)
        cluster.loop.call_later(0.1, reveal_leader)
        await asyncio.wait_for(bystander.claim_texts(create_texts("record", 100)), 0.5)
        await asyncio.gather(poll, close_channel(channel, calls))

    check_scenario(run_faults, lease_seconds=30.0)


def test_queued_calls_of_closed_connections_are_bounded_and_return_their_capacity(monkeypatch):
    monkeypatch.setattr(server_module, "_MAX_REQUEST_BYTES_PER_MEMBER", 2**20)

    async def run_faults(cluster):
        await asyncio.sleep(5)
        gateway, peer = get_gateway(cluster, ScriptedMember(cluster)), cluster.create_member()
        drop_lookups_after_the_gateway(cluster)
        channels = [open_channel(cluster, gateway, peer) for _ in range(8)]
        calls = [[channel.start_call(LookUpTags(0, bytes(16))) for _ in range(200)] for channel in channels]
        await asyncio.sleep(0.5)
        assert 200 < len(list_calls(gateway)) <= 512
        await asyncio.gather(*map(close_channel, channels, calls))
        await asyncio.sleep(1)
        assert not list_calls(gateway)
        assert gateway.service.get_metrics()["held_request_bytes"] == 0
        assert gateway.rpc_server.member_usage[peer.member_number].request_byte_count == 0

    check_scenario(run_faults)


def test_cancelled_downloads_leave_no_step_in_the_scheduler():
    async def run_faults(cluster):
        await asyncio.sleep(5)
        gateway = get_gateway(cluster, ScriptedMember(cluster))
        channel, scheduler = open_channel(cluster, gateway), gateway.context.scheduler
        await asyncio.sleep(1)
        claim = channel.start_call(ClaimTags(0, 0, bytes(16)))  # The rate of steps is limited from then on.
        await asyncio.sleep(0.1)
        prefix = encode_times(0.0, 5.0) + encode_prefix(gateway.context.router.topology.active_stores[0])
        read = encode_frame(FrameKind.ADDRESSED_REQUEST, 1, ReadChunk("model", bytes(32), 0), prefix)
        channel.transport.write(bytes(1000 * (read + encode_frame(FrameKind.CANCEL, 1, None))))
        await asyncio.sleep(0.5)
        assert gateway.service.get_metrics()["forwarded_requests_total"] == 2  # The claim and the first read.
        assert scheduler.get_metrics()["bulk_queued_bytes"] == 0
        await close_channel(channel, [claim])

    check_scenario(run_faults)


def test_queued_request_does_not_retain_the_frames_that_arrived_with_it():
    async def run_faults(cluster):
        await asyncio.sleep(5)
        gateway = get_gateway(cluster, ScriptedMember(cluster))
        reveal_leader = hide_shard_leader(gateway)
        channel = open_channel(cluster, gateway)
        await asyncio.sleep(1)
        bodies = (bytes(2**20), LookUpTags(0, bytes(16)))
        channel.transport.write(b"".join(encode_request_frame(99, body) for body in bodies))
        await asyncio.sleep(1)
        assert len(list_calls(gateway)[-1].body.obj) < 100
        reveal_leader()
        await close_channel(channel, [])

    check_scenario(run_faults)


def test_claim_ids_that_never_end_do_not_cut_the_gateway_off_from_the_shard(monkeypatch):
    """The limits are scaled down by 64."""
    monkeypatch.setattr(limits, "MAX_SERVER_FRAME_BYTES", limits.MAX_SERVER_FRAME_BYTES // 64)
    claim_count = limits.MAX_WATCHED_CLAIMS // 64
    scaled_limit = notices._MAX_CLAIMS_PER_MEMBER // 64
    monkeypatch.setattr(notices, "_MAX_CLAIMS_PER_MEMBER", scaled_limit)

    def create_poll(watcher_id, wait_seconds):
        claim_ids = np.arange(claim_count, dtype="<u8") + np.uint64(2**40 * (watcher_id + 1))
        return WatchRecords(watcher_id, [(0, claim_ids.tobytes())], False, b"", wait_seconds)

    async def run_faults(cluster):
        await asyncio.sleep(5)
        gateway = get_gateway(cluster, ScriptedMember(cluster))
        channel = open_channel(cluster, gateway)
        calls = [channel.start_call(create_poll(watcher_id, 2.0)) for watcher_id in range(40)]
        for _ in range(20):
            await asyncio.sleep(0.1)
            assert gateway.service.get_metrics()["reachable_group_count"] == 2
        unwatched = await asyncio.wait_for(channel.start_call(create_poll(39, 25.0)), 9)
        assert len(unwatched.ended_claim_ids[0]) == claim_count
        assert not (await channel.start_call(create_poll(0, 0.0))).ended_claim_ids
        await asyncio.sleep(25)  # The idle watchers are removed.
        assert not (await channel.start_call(create_poll(39, 0.0))).ended_claim_ids
        await close_channel(channel, calls)

    check_scenario(run_faults)


@pytest.mark.parametrize(
    ("claims", "freed_positions"),
    [([(0, b"abc")], b""), ([(1, b"")], b""), ([], b"abc"), ([(0, b"")] * 5000, b"")],
    ids=["ids", "shard", "positions", "shard count"],
)
def test_malformed_poll_is_refused(claims, freed_positions):
    async def run_faults(cluster):
        with pytest.raises(InputError):
            await ScriptedMember(cluster).router.call_gateway(
                WatchRecords(1, claims, False, freed_positions, 0.0)
            )

    check_scenario(run_faults)


def test_damaged_frames_are_answered_and_stop_no_process():
    async def run_faults(cluster):
        await asyncio.sleep(5)
        gateway, generator = get_gateway(cluster, ScriptedMember(cluster)), random.Random(0)
        store = cluster.router.topology.get_process_names(ProcessRole.STORE)[0]
        channel, request = open_channel(cluster, gateway), Ping()
        body = msgspec.msgpack.encode(request)
        for addressee in (math.nan, [store]):
            prefix = encode_prefix(addressee)
            with pytest.raises(InputError, match="malformed request"):
                await start_raw_call(channel, request, FrameKind.ADDRESSED_REQUEST, prefix, body)
        frames = [
            (FrameKind.ADDRESSED_REQUEST, encode_prefix(store) + body),
            (FrameKind.REQUEST, msgspec.msgpack.encode(LookUpTags(0, bytes(16)))),
            (FrameKind.REQUEST, msgspec.msgpack.encode(WatchRecords(1, [(0, bytes(8))], True, b"", 0.0))),
        ]
        for _ in range(300):
            kind, data = generator.choice(frames)
            data = bytearray(data)
            data[generator.randrange(len(data))] = generator.randrange(256)
            call = start_raw_call(channel, Ping(), generator.choice([kind, *range(7), 8]), b"", data)
            # A valid reply is of another type than this call's, so only its arrival is recorded.
            channel._calls[channel._last_call_id] = ReplyRecorder(call)
            assert "server error" not in repr(await asyncio.wait_for(call, 40))
        assert not channel.is_closed
        assert gateway.service.get_metrics()["reachable_group_count"] == 2
        await close_channel(channel, [])

    check_scenario(run_faults)


class ReplyRecorder:
    def __init__(self, future):
        self.receive_reply = lambda kind, body: future.set_result(bytes(body))
        self.fail = future.set_exception
