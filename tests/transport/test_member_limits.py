"""Who may speak for a member, and how many unread replies a member can cause, over TLS on loopback."""

import asyncio

import msgspec
import pytest

from bodega.protocol.errors import AccessDeniedError, OutcomeUnknownError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.key_messages import EvaluateElements
from bodega.protocol.topology import ProcessRole
from bodega.transport import server as server_module
from bodega.transport.channel import Channel, FutureCall
from bodega.transport.framing import FrameKind, encode_prefix
from tests.transport.loopback import MEMBER, create_peer_runtime, describe_process, serve_handlers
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
