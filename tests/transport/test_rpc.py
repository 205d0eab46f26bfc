import asyncio
import contextlib
import itertools
import socket

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from bodega.protocol import errors, limits
from bodega.protocol.ledger_messages import ListUpdates
from bodega.protocol.shard_messages import LookupResult, LookUpTags
from bodega.protocol.topology import Topology
from bodega.transport.certificates import create_authority
from bodega.transport.framing import FramedConnection, FrameKind, encode_frame
from bodega.transport.router import Router
from bodega.transport.tls import split_address
from tests.transport.loopback import MEMBER, create_peer_runtime, describe_process, serve_handlers


async def echo_tags(peer, request):
    return LookupResult(request.tags)


@contextlib.asynccontextmanager
async def serve_group(*handlers, runtime=None):
    """Serve one shard with a replica per handler; None is a replica that is down."""
    processes = {f"p{number}": describe_process(f"p{number}") for number in range(len(handlers))}
    async with contextlib.AsyncExitStack() as stack:
        servers = [
            await stack.enter_async_context(
                serve_handlers(process, {LookUpTags: handler, ListUpdates: handler})
            )
            for process, handler in zip(processes.values(), handlers, strict=True)
            if handler is not None
        ]
        router = Router(
            runtime or create_peer_runtime(MEMBER), Topology(1, processes, {"shard-0": [*processes]})
        )
        stack.push_async_callback(router.close)
        yield router, servers


def test_call_passes_a_dead_replica_and_follows_a_redirect():
    async def redirect_call(peer, request):
        raise errors.NotLeaderError("follower", leader="p3")

    async def run_scenario():
        async with serve_group(None, redirect_call, None, echo_tags) as (router, _):
            tags = bytes(range(256)) * 4096
            assert (await router.call_leader(LookUpTags(0, tags), 60)).states == tags

    asyncio.run(run_scenario())


def test_call_is_hedged_past_a_leader_that_never_answers():
    async def run_scenario():
        async with serve_group(lambda peer, request: asyncio.Future(), echo_tags) as (router, _):
            assert (
                await router.call_leader(LookUpTags(0, b"x"), 60, hedge_delay_seconds=0.01)
            ).states == b"x"

    asyncio.run(run_scenario())


def test_busy_leader_gets_a_request_once():
    leader_requests, redirect_count = [], asyncio.Semaphore(0)

    async def answer_after_redirects(peer, request):
        leader_requests.append(request)
        for _ in range(3):
            await redirect_count.acquire()
        return LookupResult(b"")

    async def redirect_call(peer, request):
        redirect_count.release()
        raise errors.NotLeaderError("follower", leader="p0")

    async def run_scenario():
        async with serve_group(answer_after_redirects, redirect_call) as (router, _):
            await router.call_leader(LookUpTags(0, b""), 60, hedge_delay_seconds=0.01)

    asyncio.run(run_scenario())
    assert len(leader_requests) == 1


def test_timeout_is_an_unknown_outcome_that_names_the_cause():
    async def run_scenario():
        async with serve_group(None) as (router, _):
            with pytest.raises(errors.OutcomeUnknownError, match="cannot reach p0"):
                await router.call_leader(LookUpTags(0, b""), 2)

    asyncio.run(run_scenario())


def test_member_may_not_send_a_nodes_request_and_loses_access_when_revoked():
    async def run_scenario():
        async with serve_group(echo_tags) as (router, [server]):
            with pytest.raises(errors.AccessDeniedError, match="may not send ListUpdates"):
                await router.call_process("p0", ListUpdates(0))
            server.revoke_members([MEMBER.member_number])
            with pytest.raises(errors.AccessDeniedError, match="revoked"):
                await router.call_leader(LookUpTags(0, b""), 60)

    asyncio.run(run_scenario())


def test_credentials_of_another_cluster_are_refused():
    async def run_scenario():
        runtime = create_peer_runtime(MEMBER, create_authority("another"))
        async with serve_group(echo_tags, runtime=runtime) as (router, _):
            with pytest.raises(errors.AccessDeniedError, match="credentials"):
                await router.call_leader(LookUpTags(0, b""), 60)

    asyncio.run(run_scenario())


def test_oversized_and_malformed_requests_are_refused_and_service_continues():
    async def run_scenario():
        async with serve_group(echo_tags) as (router, _):
            with pytest.raises(errors.InputError, match="malformed"):
                await router.call_process("p0", LookUpTags(-1, b""))
            with pytest.raises(errors.InputError, match="malformed"):
                await router.call_process("p0", LookUpTags(0, msgspec.Raw(b"\x91" * 100_000 + b"\x00")))
            with pytest.raises(errors.InputError, match="exceeds the limit"):
                await router.call_leader(LookUpTags(0, bytes(limits.MAX_FRAME_BYTES)), 60)
            assert (await router.call_leader(LookUpTags(0, b"x"), 60)).states == b"x"

    asyncio.run(run_scenario())


def test_busy_port_is_named():
    process = describe_process("p0")
    network = create_peer_runtime(MEMBER).network
    with (
        socket.create_server(split_address(process.address)),
        pytest.raises(errors.InputError, match="in use"),
    ):
        asyncio.run(network.listen(process.address, asyncio.Protocol))


@settings(derandomize=True, deadline=None)
@given(st.lists(st.binary(max_size=40), max_size=5), st.sets(st.integers(1, 250)))
def test_frames_survive_any_segmentation(bodies, cut_points):
    received = []

    class Collector(FramedConnection):
        def receive_frame(self, kind, call_id, body):
            received.append(msgspec.msgpack.decode(body))

    async def receive_stream():
        collector = Collector(100)
        collector.connection_made(asyncio.Transport())
        stream = b"".join(encode_frame(FrameKind.REQUEST, 1, body) for body in bodies)
        bounds = [0, *sorted(cut_points), len(stream) + 251]
        for start, stop in itertools.pairwise(bounds):
            collector.data_received(stream[start:stop])

    asyncio.run(receive_stream())
    assert received == bodies
