"""Who may speak for a member, and how many unread replies a member can cause, over TLS on loopback."""

import asyncio

import msgspec
import pytest

from bodega.protocol.access.key_messages import EvaluateElements
from bodega.protocol.errors import (
    AccessDeniedError,
    OutcomeUnknownError,
    RequestRefusedError,
    RetryableError,
)
from bodega.protocol.health_messages import Ping
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.topology import ProcessRole
from bodega.transport import server as server_module
from bodega.transport.channel import Channel, FutureCall
from bodega.transport.framing import FrameKind, encode_prefix, encode_request_frame
from tests.transport.loopback import MEMBER, create_peer_runtime, describe_process, serve_handlers
from tests.transport.test_gateway_links import check_deployment
from tests.waiting import wait_until

REQUEST = EvaluateElements(b"")
REPLY = bytes(2**20)


def test_gateway_cannot_use_a_members_quota_at_a_key_service():
    async def run_scenario():
        process = describe_process("key-1", ProcessRole.KEY_SERVICE)
        async with serve_handlers(process, {EvaluateElements: lambda peer, request: asyncio.sleep(0, b"")}):
            channel = Channel(create_peer_runtime(Peer(Role.GATEWAY, "server-1")).network, process)
            call, body = FutureCall(channel.loop, REQUEST), msgspec.msgpack.encode(REQUEST)
            channel.start_encoded_call(call, FrameKind.FORWARDED_REQUEST, encode_prefix(MEMBER), body)
            with pytest.raises(AccessDeniedError, match="only directly"):
                await call.future
            channel.close(OutcomeUnknownError("closed"))

    asyncio.run(run_scenario())


def test_unread_replies_of_a_member_are_bounded(monkeypatch):
    monkeypatch.setattr(server_module, "_MAX_UNREAD_BYTES_PER_MEMBER", 4 * len(REPLY))
    requests, turns = [], asyncio.Semaphore(0)

    async def answer_in_turn(peer, request):
        requests.append(request)
        await turns.acquire()
        return REPLY

    async def run_scenario():
        process, network = describe_process("p"), create_peer_runtime(MEMBER).network
        async with serve_handlers(process, {EvaluateElements: answer_in_turn}):
            stalled, reading = Channel(network, process), Channel(network, process)
            calls = [stalled.start_call(REQUEST) for _ in range(100)]
            await wait_until(lambda: len(requests) == len(calls))
            stalled.transport.pause_reading()
            for _ in calls:
                turns.release()
                await asyncio.sleep(0.001)
            turns.release()
            assert await reading.start_call(REQUEST) == REPLY
            stalled.transport.resume_reading()
            outcomes = await asyncio.gather(*calls, return_exceptions=True)
            assert {type(outcome) for outcome in outcomes} == {bytes, OutcomeUnknownError}
            assert outcomes.count(REPLY) < 50  # The sockets' buffers hold some too.
            turns.release()
            assert await stalled.start_call(REQUEST) == REPLY
            for channel in (stalled, reading):
                channel.close(OutcomeUnknownError("closed"))

    asyncio.run(run_scenario())


def test_incomplete_frames_of_a_member_are_bounded(monkeypatch):
    monkeypatch.setattr(server_module, "_MAX_INCOMPLETE_BYTES_PER_MEMBER", 3 * len(REPLY), False)

    async def run_scenario():
        process, network = describe_process("p"), create_peer_runtime(MEMBER).network
        async with serve_handlers(process, {EvaluateElements: lambda *_: asyncio.sleep(0, b"")}) as server:
            channels = [Channel(network, process) for _ in range(5)]
            for channel in channels:
                await channel.start_call(EvaluateElements(bytes(2**19)))
            for channel in channels:
                channel.write_frame(encode_request_frame(99, REPLY)[:-1])
            await wait_until(lambda: sum(channel.is_closed for channel in channels) == 3, 10)
            for channel in channels:
                channel.close(OutcomeUnknownError("closed"))
            await wait_until(lambda: not server.connections)
            assert server.member_usage[MEMBER.member_number].incomplete_byte_count == 0

    asyncio.run(run_scenario())


def test_forwarded_requests_are_bounded_per_member(monkeypatch):
    monkeypatch.setattr(server_module, "_MAX_REQUEST_BYTES_PER_MEMBER", 2**16)
    peers, is_released = [], asyncio.Event()

    async def wait_for_release(peer, request):
        peers.append(peer)
        await is_released.wait()

    async def run_scenario():
        process, other_member = describe_process("p"), Peer(Role.MEMBER, "archive", 2)
        async with serve_handlers(process, {GetModelVersion: wait_for_release}) as server:
            server.accepts_members = False
            channel = Channel(create_peer_runtime(Peer(Role.GATEWAY, "server-1")).network, process)

            def forward_poll(member):
                request = GetModelVersion()
                call, body = FutureCall(channel.loop, request), msgspec.msgpack.encode(request)
                channel.start_encoded_call(call, FrameKind.FORWARDED_REQUEST, encode_prefix(member), body)
                return call.future

            calls = [forward_poll(member) for member in [MEMBER] * 100 + [other_member]]
            await wait_until(lambda: other_member in peers)
            assert len(peers) < 20
            is_released.set()
            outcomes = await asyncio.gather(*calls, return_exceptions=True)
            assert isinstance(outcomes[99], RequestRefusedError)
            await forward_poll(MEMBER)
            channel.close(OutcomeUnknownError("closed"))

    asyncio.run(run_scenario())


def test_a_tokens_connections_do_not_count_against_its_member(monkeypatch):
    monkeypatch.setattr(server_module, "_MAX_CONNECTIONS_PER_MEMBER", 1)

    async def run_scenario():
        process, applicant = describe_process("p"), msgspec.structs.replace(MEMBER, role=Role.APPLICANT)
        async with serve_handlers(process, {EvaluateElements: lambda peer, request: asyncio.sleep(0, b"")}):
            channels = [Channel(create_peer_runtime(applicant).network, process)]
            with pytest.raises(AccessDeniedError, match="may not send"):
                await channels[0].start_call(REQUEST)
            channels.append(Channel(create_peer_runtime(MEMBER).network, process))
            assert await channels[1].start_call(REQUEST) == b""
            for channel in channels:
                channel.close(OutcomeUnknownError("closed"))

    asyncio.run(run_scenario())


def test_idle_standbys_do_not_lock_their_member_out(monkeypatch):
    """A proxy answers keepalive probes, so it can keep the standby of a dead client open."""
    monkeypatch.setattr(server_module, "_MAX_CONNECTIONS_PER_MEMBER", 2)

    async def run_scenario(deployment):
        async def open_standby():
            await (channel := Channel(deployment, deployment.gateways[0])).start_call(Ping())
            return channel

        used, idle = await open_standby(), await open_standby()
        for _ in range(5):
            await asyncio.sleep(60)
            await used.start_call(Ping())
        assert not idle.is_closed
        await open_standby()
        with pytest.raises(RetryableError):
            await open_standby()
        assert idle.is_closed
        assert not used.is_closed

    check_deployment(run_scenario)
