"""Samples the cluster with the operator's credentials, and serves the page on loopback."""

import asyncio
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
from aiohttp import typedefs, web

from bodega.cluster.dashboard.timeline import Timeline
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.machines import LOOPBACK_HOST, is_loopback_host
from bodega.cluster.status import observe_cluster
from bodega.node.http import serve_application

_STATIC_DIRECTORY = Path(__file__).with_name("static")
_SAMPLE_INTERVAL_SECONDS = 2.0


async def serve_dashboard(cluster: ClusterDirectory, port: int, announce_url: Callable[[str], None]) -> None:
    """Serve until cancelled. Port 0 picks a free one."""
    timeline = Timeline()

    async def take_snapshot() -> bytes:
        observation = await observe_cluster(cluster)
        return msgspec.json.encode(timeline.add_observation(time.time(), observation))

    async def send_page(request: web.Request) -> web.FileResponse:
        return web.FileResponse(_STATIC_DIRECTORY / "index.html")

    async def send_snapshot(request: web.Request) -> web.Response:
        return web.Response(body=snapshot, content_type="application/json")

    snapshot = await take_snapshot()
    application = web.Application(middlewares=[_restrict_to_local_pages])
    application.router.add_get("/", send_page)
    application.router.add_get("/snapshot.json", send_snapshot)
    application.router.add_static("/static", _STATIC_DIRECTORY)
    async with serve_application(application, f"{LOOPBACK_HOST}:{port}") as bound_port:
        announce_url(f"http://{LOOPBACK_HOST}:{bound_port}/")
        while True:
            await asyncio.sleep(_SAMPLE_INTERVAL_SECONDS)
            snapshot = await take_snapshot()


@web.middleware
async def _restrict_to_local_pages(request: web.Request, handler: typedefs.Handler) -> web.StreamResponse:
    """Without the Host check, a web site could read member names by pointing its DNS name at loopback."""
    if not is_loopback_host(request.url.host or ""):
        raise web.HTTPForbidden(text="the dashboard answers only to localhost\n")
    response = await handler(request)
    response.headers["Content-Security-Policy"] = "default-src 'self'; img-src data:"
    return response
