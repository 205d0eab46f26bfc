"""A peer of another protocol version is that peer's failure, unless every peer of its role has one."""

import asyncio
import contextlib

import msgspec
import pytest

from bodega.protocol.access.key_messages import EvaluateElements
from bodega.protocol.errors import FormatVersionError, RequestRefusedError, encode_error
from bodega.protocol.identity import Role
from bodega.protocol.topology import ProcessRole, Topology
from bodega.transport.framing import HEADER, PROTOCOL_VERSION, FrameKind
from bodega.transport.member_router import MemberRouter
from bodega.transport.router import Router
from tests.transport.loopback import MEMBER, create_peer_runtime, describe_process, serve_handlers
from tests.transport.test_member_network import echo_elements

REQUEST = EvaluateElements(b"element")


@contextlib.asynccontextmanager
async def serve_old_gateway(gateway, frame_version):
    """It refuses in a frame of `frame_version`: the caller's own, or another as in its pushed frames."""

    async def refuse_version(peer, request):
        body = msgspec.msgpack.encode(encode_error(FormatVersionError("upgrade bodega")))
        for connection in server.connections:
            connection.write_frame(HEADER.pack(len(body), frame_version, FrameKind.ERROR, 0) + body)

    async with serve_handlers(gateway, {EvaluateElements: refuse_version}, Role.GATEWAY) as server:
        yield


@contextlib.asynccontextmanager
async def serve_gateways(old_count, frame_version):
    gateways = [describe_process(f"server-{index}", ProcessRole.GATEWAY) for index in range(3)]
    async with contextlib.AsyncExitStack() as stack:
        for gateway in gateways[:old_count]:
            await stack.enter_async_context(serve_old_gateway(gateway, frame_version))
        for gateway in gateways[old_count:]:
            await stack.enter_async_context(
                serve_handlers(gateway, {EvaluateElements: echo_elements}, Role.GATEWAY)
            )
        yield Topology(1, {gateway.name: gateway for gateway in gateways}, {})


@pytest.mark.parametrize("frame_version", [PROTOCOL_VERSION, PROTOCOL_VERSION - 1])
@pytest.mark.parametrize("old_count", [2, 3])
def test_member_stops_only_if_every_gateway_has_another_version(old_count, frame_version):
    async def run_scenario():
        async with serve_gateways(old_count, frame_version) as topology:
            for seed in range(4):
                (runtime := create_peer_runtime(MEMBER)).random.seed(seed)
                async with contextlib.AsyncExitStack() as stack:
                    stack.push_async_callback((router := MemberRouter(runtime, topology)).close)
                    if old_count == 3:
                        stack.enter_context(pytest.raises(FormatVersionError, match="upgrade bodega"))
                    assert await asyncio.wait_for(router.call_gateway(REQUEST), 60) == REQUEST.elements

    asyncio.run(run_scenario())


def test_server_is_only_refused_although_every_peer_has_another_version():
    async def run_scenario():
        async with serve_gateways(3, PROTOCOL_VERSION) as topology:
            router = Router(create_peer_runtime(MEMBER), topology, is_server=True)
            for name in topology.processes:
                with pytest.raises(RequestRefusedError, match=f"{name}: upgrade bodega"):
                    await router.call_process(name, REQUEST, 60)
            await router.close()

    asyncio.run(run_scenario())
