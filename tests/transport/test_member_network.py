"""What a member's network may do to its connections: proxies, load balancers, dead addresses, time."""

import asyncio
import concurrent.futures
import contextlib
import datetime
import socket
import threading
from unittest import mock

import msgspec
import pytest

from bodega.protocol.access.key_messages import EvaluateElements
from bodega.protocol.errors import AccessDeniedError, InputError
from bodega.protocol.health_messages import Ping
from bodega.protocol.identity import Peer, Role
from bodega.protocol.topology import ProcessRole, Topology
from bodega.transport import certificates
from bodega.transport.framing import HEADER, FrameKind
from bodega.transport.member_router import MemberRouter
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime, split_address
from tests.transport.loopback import AUTHORITY, MEMBER, create_peer_runtime, describe_process, serve_handlers


async def echo_elements(peer, request):
    return request.elements


async def encode_peer(peer, request):
    return msgspec.msgpack.encode(peer)


@contextlib.asynccontextmanager
async def serve_gateway():
    gateway = describe_process("server-1", ProcessRole.GATEWAY)
    async with serve_handlers(gateway, {EvaluateElements: encode_peer}, Role.GATEWAY):
        yield gateway


async def fetch_identity(gateway, runtime=None):
    """Return the `Peer` as which the gateway has authenticated the member."""
    router = MemberRouter(runtime or create_peer_runtime(MEMBER), Topology(1, {gateway.name: gateway}, {}))
    try:
        reply = await asyncio.wait_for(router.call_gateway(EvaluateElements(b"")), 60)
        return msgspec.msgpack.decode(reply, type=Peer)
    finally:
        await router.close()


@contextlib.asynccontextmanager
async def serve_relay(target_address, negotiate):
    """Yield its port. It connects every client to `target_address`, once `negotiate` has returned."""

    async def copy_stream(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(2**16):
                writer.write(data)

    async def serve_client(reader, writer):
        target_reader, target_writer = await asyncio.open_connection(*split_address(target_address))
        await negotiate(reader, writer, target_writer)
        await asyncio.gather(copy_stream(reader, target_writer), copy_stream(target_reader, writer))

    with contextlib.closing(await asyncio.start_server(serve_client, "127.0.0.1", 0)) as server:
        yield server.sockets[0].getsockname()[1]


@pytest.mark.parametrize("status", [200, 401, 407])
def test_proxy_resolves_the_name_and_gets_the_password(monkeypatch, status):
    requests = []

    async def negotiate_http(reader, writer, _):
        requests.append((await reader.readuntil(b"\r\n\r\n")).decode())
        writer.write(f"HTTP/1.1 {status} Status\r\n\r\n".encode())

    async def run_scenario():
        async with serve_gateway() as gateway, serve_relay(gateway.address, negotiate_http) as port:
            monkeypatch.setenv("https_proxy", f"http://user:secret%E2%82%AC@127.0.0.1:{port}")
            published = msgspec.structs.replace(gateway, member_address="registry.test:443")
            if status == 200:
                assert await fetch_identity(published) == MEMBER
            else:
                with pytest.raises(AccessDeniedError, match=f"HTTPS_PROXY.*{status}") as refusal:
                    await fetch_identity(published)
                assert "secret" not in str(refusal.value)
            assert requests[0].startswith("CONNECT registry.test:443 ")
            assert "Basic dXNlcjpzZWNyZXTigqw=" in requests[0]

    asyncio.run(run_scenario())


def test_gateway_that_the_proxy_forbids_is_passed_over(monkeypatch):
    forbidden_targets = []

    async def forbid_first_target(reader, writer, _):
        target = (await reader.readuntil(b"\r\n\r\n")).split()[1]
        forbidden_targets[:] = forbidden_targets or [target]
        writer.write(f"HTTP/1.1 {403 if target in forbidden_targets else 200} Status\r\n\r\n".encode())

    async def run_scenario():
        async with serve_gateway() as gateway, serve_relay(gateway.address, forbid_first_target) as port:
            monkeypatch.setenv("https_proxy", f"http://127.0.0.1:{port}")
            gateways = {
                name: msgspec.structs.replace(gateway, name=name, member_address=f"{name}.test:443")
                for name in "ab"
            }
            router = MemberRouter(create_peer_runtime(MEMBER), Topology(1, gateways, {}))
            try:
                return await asyncio.wait_for(router.call_gateway(EvaluateElements(b"")), 60)
            finally:
                await router.close()

    assert msgspec.msgpack.decode(asyncio.run(run_scenario()), type=Peer) == MEMBER


def test_proxy_is_reached_while_the_default_executor_is_full(monkeypatch):
    async def negotiate_http(reader, writer, _):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")

    async def run_scenario():
        loop, step_end = asyncio.get_running_loop(), threading.Event()
        loop.set_default_executor(concurrent.futures.ThreadPoolExecutor(1))
        async with serve_gateway() as gateway, serve_relay(gateway.address, negotiate_http) as port:
            monkeypatch.setenv("https_proxy", f"http://localhost:{port}")
            published = msgspec.structs.replace(gateway, member_address="registry.test:443")
            loop.run_in_executor(None, step_end.wait)
            try:
                assert await asyncio.wait_for(fetch_identity(published), 20) == MEMBER
            finally:
                step_end.set()

    asyncio.run(run_scenario())


@pytest.mark.parametrize("scheme", ["http", "socks4"])
def test_second_address_of_a_proxy_is_used_while_the_first_refuses(monkeypatch, scheme):
    async def negotiate(reader, writer, _):
        await reader.readexactly(8)
        await reader.readuntil(b"\r\n\r\n" if scheme == "http" else b"\0")
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n" if scheme == "http" else bytes([0, 90]) + bytes(6))

    def resolve_name(host, *arguments, **options):
        addresses = ["127.0.0.2", "127.0.0.1"] if host == "proxy.test" else [host]
        return [info for address in addresses for info in getaddrinfo(address, *arguments, **options)]

    async def run_scenario():
        async with serve_gateway() as gateway, serve_relay(gateway.address, negotiate) as port:
            monkeypatch.setenv("no_proxy", "")
            monkeypatch.setenv("https_proxy", f"{scheme}://proxy.test:{port}")
            return await fetch_identity(gateway)

    getaddrinfo = socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    assert asyncio.run(run_scenario()) == MEMBER


def test_malformed_proxy_is_named_unless_no_proxy_covers_the_host(monkeypatch):
    async def run_scenario():
        async with serve_gateway() as gateway:
            monkeypatch.setenv("https_proxy", "gopher://127.0.0.1:1")
            monkeypatch.setenv("no_proxy", "other.test,127.1.0.0/16,127.0.0.1:1")
            with pytest.raises(InputError, match="HTTPS_PROXY must be"):
                await fetch_identity(gateway)
            for no_proxy in ["127.0.0.1", gateway.address, "::1/128, 127.0.0.0/30"]:
                monkeypatch.setenv("no_proxy", no_proxy)
                assert await fetch_identity(gateway) == MEMBER

    asyncio.run(run_scenario())


@pytest.mark.parametrize("password", ["right", "wrong"])
def test_socks5h_proxy_resolves_the_name_or_refuses_the_password(monkeypatch, password):
    async def negotiate_socks(reader, writer, _):
        await reader.readexactly((await reader.readexactly(2))[1])
        writer.write(b"\5\2")
        is_authorized = await reader.readexactly(12) == b"\1\4user\5right"
        writer.write(bytes([1, not is_authorized]))
        if is_authorized:
            await reader.readuntil(b"registry.test\1\xbb")
            writer.write(b"\5\0\0\1" + bytes(6))

    async def run_scenario():
        async with serve_gateway() as gateway, serve_relay(gateway.address, negotiate_socks) as port:
            monkeypatch.setenv("https_proxy", "")
            monkeypatch.setenv("all_proxy", f"socks5h://user:{password}@127.0.0.1:{port}")
            return await fetch_identity(msgspec.structs.replace(gateway, member_address="registry.test:443"))

    if password == "right":
        assert asyncio.run(run_scenario()) == MEMBER
    else:
        with pytest.raises(AccessDeniedError, match="authentication failure"):
            asyncio.run(run_scenario())


@pytest.mark.parametrize("first_reply_code", [91, 92, 93])
def test_socks4_failure_is_retried_unless_the_user_id_is_refused(monkeypatch, first_reply_code):
    reply_codes = iter([first_reply_code])

    async def negotiate_socks(reader, writer, _):
        await reader.readexactly(8)
        await reader.readuntil(b"\0")
        writer.write(bytes([0, next(reply_codes, 90)]) + bytes(6))

    async def run_scenario():
        async with serve_gateway() as gateway, serve_relay(gateway.address, negotiate_socks) as port:
            monkeypatch.setenv("no_proxy", "")
            monkeypatch.setenv("https_proxy", f"socks4://user@127.0.0.1:{port}")
            return await fetch_identity(gateway)

    if first_reply_code != 93:
        assert asyncio.run(run_scenario()) == MEMBER
    else:
        with pytest.raises(AccessDeniedError, match="identd"):
            asyncio.run(run_scenario())
    assert not list(reply_codes)


def test_failed_handshake_names_the_proxy_protocol():
    async def send_header(reader, writer, target_writer):
        target_writer.write(b"PROXY UNKNOWN\r\n")

    async def run_scenario():
        async with serve_gateway() as gateway, serve_relay(gateway.address, send_header) as port:
            balanced = msgspec.structs.replace(gateway, address=f"127.0.0.1:{port}")
            with pytest.raises(ConnectionError, match="PROXY protocol"):
                await create_peer_runtime(MEMBER).network.connect(balanced, asyncio.Protocol)

    asyncio.run(run_scenario())


def test_load_balancer_may_lead_to_another_nodes_key_service():
    async def run_scenario():
        serving = describe_process("key-2", ProcessRole.KEY_SERVICE)
        listed = msgspec.structs.replace(serving, name="key-1", node="key-1", member_address=serving.address)
        router = MemberRouter(create_peer_runtime(MEMBER), Topology(1, {"key-1": listed}, {}))
        async with serve_handlers(serving, {EvaluateElements: echo_elements}, Role.KEY_SERVICE):
            assert await router.call_process("key-1", EvaluateElements(b"x"), 60) == b"x"
        await router.close()

    asyncio.run(run_scenario())


def test_gateway_cannot_pass_for_its_node():
    async def run_scenario():
        async with serve_gateway() as gateway:
            registry = msgspec.structs.replace(gateway, role=ProcessRole.REGISTRY)
            router = Router(create_peer_runtime(Peer(Role.NODE, "other")), Topology(1, {"r": registry}, {}))
            with pytest.raises(AccessDeniedError, match="is not server-1"):
                await router.call_process("r", Ping(), 60)
            await router.close()

    asyncio.run(run_scenario())


def test_second_address_is_used_if_the_first_drops_packets():
    async def run_scenario():
        async with serve_gateway() as gateway:
            _, port = split_address(gateway.address)
            hosts = ("127.0.0.2", "127.0.0.1")
            addresses = [(socket.AF_INET, socket.SOCK_STREAM, 6, "", (host, port)) for host in hosts]
            with (
                socket.create_server((hosts[0], port), backlog=0),
                socket.create_connection((hosts[0], port)),  # Fills the queue, so later SYNs are dropped.
                mock.patch("socket.getaddrinfo", return_value=addresses),
            ):
                named = msgspec.structs.replace(gateway, address=f"server.test:{port}")
                assert await fetch_identity(named) == MEMBER

    asyncio.run(run_scenario())


def test_expired_certificate_ends_the_retries():
    async def run_scenario():
        with mock.patch.object(certificates, "_CERTIFICATE_VALIDITY", datetime.timedelta(seconds=-5)):
            identity = certificates.issue_identity(AUTHORITY, MEMBER)
        async with serve_gateway() as gateway:
            with pytest.raises(AccessDeniedError, match="certificate expired"):
                await fetch_identity(gateway, create_runtime(identity))

    asyncio.run(run_scenario())


def test_client_of_protocol_version_1_gets_a_refusal_that_it_can_read():
    async def run_scenario():
        async with serve_gateway() as gateway:
            reader = asyncio.StreamReader()
            stream = asyncio.StreamReaderProtocol(reader)
            await create_peer_runtime(MEMBER).network.connect(gateway, lambda: stream)
            stream._transport.write(HEADER.pack(1, 1, FrameKind.REQUEST, 1) + b"\xc0")
            length, *header = HEADER.unpack(await reader.readexactly(HEADER.size))
            assert header == [1, FrameKind.ERROR, 0]
            assert "upgrade bodega" in msgspec.msgpack.decode(await reader.readexactly(length))["message"]

    asyncio.run(run_scenario())
