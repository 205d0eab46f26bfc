import asyncio
import socket
from types import SimpleNamespace

import pytest

from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.limits import IDLE_TIMEOUT_SECONDS
from bodega.protocol.shard_messages import LookupResult, LookUpTags
from bodega.protocol.topology import Topology
from bodega.transport import router as router_module
from tests.transport.loopback import MEMBER, create_peer_runtime, describe_process, serve_handlers


def test_call_timeout_does_not_restart_a_handshake(monkeypatch):
    monkeypatch.setattr(router_module, "CALL_TIMEOUT_SECONDS", 0.01)

    async def echo_tags(peer, request):
        return LookupResult(request.tags)

    async def run_scenario():
        process, runtime = describe_process("p"), create_peer_runtime(MEMBER)
        connect, may_connect, attempts = runtime.network.connect, asyncio.Event(), []

        async def connect_slowly(*arguments):
            attempts.append(arguments)
            await may_connect.wait()
            await connect(*arguments)

        runtime.network.connect = connect_slowly
        router = router_module.Router(runtime, Topology(1, {"p": process}, {"shard-0": ["p"]}))
        async with serve_handlers(process, {LookUpTags: echo_tags}):
            with pytest.raises(OutcomeUnknownError):
                await router.call_process("p", LookUpTags(0, b""), 0.01)
            may_connect.set()
            assert (await router.call_process("p", LookUpTags(0, b"x"), 60)).states == b"x"
            await router.close()
        assert len(attempts) == 1

    asyncio.run(run_scenario())


def test_connection_is_closed_only_after_a_long_silence(monkeypatch):
    monkeypatch.setattr(router_module, "CALL_TIMEOUT_SECONDS", 0.01)

    async def answer_empty_lookups(peer, request):
        return await asyncio.Future() if request.tags else LookupResult(b"")

    async def run_scenario():
        process, runtime = describe_process("p"), create_peer_runtime(MEMBER)
        connect, attempts = runtime.network.connect, []
        runtime.network.connect = lambda *arguments: attempts.append(arguments) or connect(*arguments)
        router = router_module.Router(runtime, Topology(1, {"p": process}, {"shard-0": ["p"]}))
        async with serve_handlers(process, {LookUpTags: answer_empty_lookups}):
            await router.call_process("p", LookUpTags(0, b""), 60)
            for max_silence_seconds, expected_count in ((1000.0, 1), (0.0, 2)):
                monkeypatch.setattr(router_module, "MAX_SILENCE_SECONDS", max_silence_seconds)
                with pytest.raises(OutcomeUnknownError):
                    await router.call_process("p", LookUpTags(0, b"x"), 0.01)
                await router.call_process("p", LookUpTags(0, b""), 60)
                assert len(attempts) == expected_count
            await router.close()

    asyncio.run(run_scenario())


@pytest.mark.parametrize("platform", ["linux", "darwin"])
def test_keepalive_probes_are_frequent_only_during_the_handshake(monkeypatch, platform):
    """A machine that is reset during a handshake answers only a probe, with a reset."""

    def get_keepalive_seconds(tcp_socket):
        assert tcp_socket.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        options = (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL)
        return [tcp_socket.getsockopt(socket.IPPROTO_TCP, option) for option in options]

    async def run_scenario():
        process, runtime = describe_process("p"), create_peer_runtime(MEMBER)
        open_socket, sockets, handshake_seconds = runtime.network._open_socket, [], []

        async def record_socket(*arguments):
            sockets.append(await open_socket(*arguments))
            return sockets[0]

        class RecordingProtocol(asyncio.Protocol):
            def __init__(self):
                handshake_seconds.extend(get_keepalive_seconds(sockets[0]))

            def connection_made(self, transport):
                transports.append(transport)

        transports = []
        monkeypatch.setattr(runtime.network, "_open_socket", record_socket)
        async with serve_handlers(process, {}):
            await runtime.network.connect(process, RecordingProtocol)
            idle_seconds, interval_seconds = get_keepalive_seconds(sockets[0])
            transports[0].abort()
        assert max(handshake_seconds) <= 2 < interval_seconds
        assert idle_seconds == IDLE_TIMEOUT_SECONDS

    monkeypatch.setattr("bodega.transport.tls.sys", SimpleNamespace(platform=platform))
    if platform == "darwin":  # Its name for the option.
        monkeypatch.setattr(socket, "TCP_KEEPALIVE", socket.TCP_KEEPIDLE, raising=False)
    asyncio.run(run_scenario())
