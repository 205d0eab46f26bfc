"""Server CPU per 16 KB call over TLS: Bodega's framing against HTTP on aiohttp. See journal/transport.md."""

import asyncio
import contextlib
import multiprocessing
import time

import aiohttp
import psutil
import uvloop
from aiohttp import web

from bodega.cluster.planning.ports import reserve_port_range
from bodega.protocol.identity import Peer, Role
from bodega.protocol.shard_messages import LookupResult, LookUpTags
from bodega.protocol.topology import ProcessInfo, ProcessRole, Topology
from bodega.transport.certificates import create_authority, issue_identity
from bodega.transport.router import Router
from bodega.transport.server import RpcServer
from bodega.transport.tls import create_runtime

REQUEST, RESPONSE = bytes(16_000), bytes(4_000)
CALLER_COUNT, CALLS_PER_CALLER = 8, 2500


async def serve_both(identity, port):
    async def answer_frame(peer, request):
        return LookupResult(RESPONSE)

    async def answer_post(request):
        await request.read()
        return web.Response(body=RESPONSE)

    network = create_runtime(identity).network
    application = web.Application()
    application.router.add_post("/", answer_post)
    runner = web.AppRunner(application, access_log=None)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", port + 1, ssl_context=network._server_context).start()
    await RpcServer(network, {LookUpTags: answer_frame}).run(f"127.0.0.1:{port}")


async def measure_both(identity, port, server):
    runtime = create_runtime(identity)
    process = ProcessInfo("server", "server", ProcessRole.REGISTRY, f"127.0.0.1:{port}")
    async with contextlib.AsyncExitStack() as stack:
        session = await stack.enter_async_context(aiohttp.ClientSession())

        async def call_framed():
            router = Router(runtime, Topology(1, {"server": process}, {"shard-0": ["server"]}))
            stack.push_async_callback(router.close)
            for _ in range(CALLS_PER_CALLER):
                await router.call_leader(LookUpTags(0, REQUEST))

        async def call_http():
            options = {"data": REQUEST, "ssl": runtime.network._client_context, "server_hostname": "server"}
            for _ in range(CALLS_PER_CALLER):
                async with session.post(f"https://127.0.0.1:{port + 1}/", **options) as response:
                    await response.read()

        for call in (call_framed, call_http) * 3:
            start_seconds = sum(server.cpu_times()[:2])
            await asyncio.gather(*(call() for _ in range(CALLER_COUNT)))
            cpu_seconds = sum(server.cpu_times()[:2]) - start_seconds
            print(f"{call.__name__}: {cpu_seconds / CALLER_COUNT / CALLS_PER_CALLER * 1e6:.0f} us per call")


def main():
    authority, port = create_authority("experiment"), reserve_port_range(2)
    node, member = (
        issue_identity(authority, peer) for peer in (Peer(Role.NODE, "server"), Peer(Role.MEMBER, "m", 1))
    )
    server = multiprocessing.get_context("fork").Process(
        target=lambda: uvloop.run(serve_both(node, port)), daemon=True
    )
    server.start()
    time.sleep(1)
    uvloop.run(measure_both(member, port, psutil.Process(server.pid)))


if __name__ == "__main__":
    main()
