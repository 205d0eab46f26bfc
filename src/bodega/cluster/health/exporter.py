"""Serves every process's metrics on loopback, for a Prometheus on the same machine.

Each scrape is one GetProcessStatus call with an operator's certificate, so the servers need no further port
or kind of authentication. Prometheus learns the processes from /targets (journal/central-monitoring.md).
"""

import asyncio
import contextlib
import itertools
import json
from collections.abc import Callable

from aiohttp import typedefs, web

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.status import poll_cluster
from bodega.cluster.planning.machines import LOOPBACK_HOST
from bodega.node.http import serve_application
from bodega.node.metrics import create_metrics_response
from bodega.protocol.errors import BodegaError
from bodega.protocol.process_messages import GetProcessStatus
from bodega.protocol.topology import Topology, is_loopback_host
from bodega.transport.certificates import read_expiry_time
from bodega.transport.tls import bind_to_run

DEFAULT_EXPORTER_PORT = 9199  # Below the ports of the dashboard and those that `bodega init` picks.
_TOPOLOGY_POLL_SECONDS = 5.0
_POLLS_PER_CONNECTION = 720  # About an hour. Connecting renews an operator's certificate when that is due.
_SCRAPE_TIMEOUT_SECONDS = 8.0  # Below Prometheus's default of 10 s.


def format_scrape_config(job_name: str, port: int) -> str:
    return f"""\
scrape_configs:
  - job_name: {json.dumps(job_name, ensure_ascii=False)}
    scrape_interval: 15s
    http_sd_configs:
      - url: http://{LOOPBACK_HOST}:{port}/targets
        refresh_interval: 15s
"""


async def serve_exporter(cluster: ClusterDirectory, port: int, announce_url: Callable[[str], None]) -> None:
    """Serve until cancelled."""

    async def send_targets(request: web.Request) -> web.Response:
        labels = _list_target_labels(router.topology)
        return web.json_response([{"targets": [request.host], "labels": item} for item in labels])

    async def send_own_metrics(request: web.Request) -> web.Response:
        expiry_time = read_expiry_time(credentials.tls)
        return web.Response(text=f"bodega_certificate_expiry_unix_time {expiry_time.timestamp()}\n")

    async def send_process_metrics(request: web.Request) -> web.Response:
        if (name := request.match_info["process_name"]) not in router.topology.processes:
            raise web.HTTPNotFound(text=f"the cluster has no process {name!r}\n")
        try:
            status_request = GetProcessStatus(includes_resource_usage=True)
            status = await router.call_process(name, status_request, _SCRAPE_TIMEOUT_SECONDS)
        except BodegaError as error:
            raise web.HTTPBadGateway(text=f"{error}\n") from error
        return create_metrics_response(status)

    application = web.Application(middlewares=[_check_host])
    application.router.add_get("/targets", send_targets)
    application.router.add_get("/metrics", send_own_metrics)
    application.router.add_get("/metrics/{process_name}", send_process_metrics)
    async with contextlib.AsyncExitStack() as connection:
        credentials = cluster.read_operator_credentials()
        router = await connection.enter_async_context(cluster.connect_as_operator())
        async with serve_application(application, f"{LOOPBACK_HOST}:{port}") as bound_port:
            announce_url(f"http://{LOOPBACK_HOST}:{bound_port}/targets")
            for poll_count in itertools.count(1):
                previous_version = router.topology.version
                await poll_cluster(router)
                if router.topology.version > previous_version:
                    cluster.cache_topology(router.topology, credentials.manifest.run_id)
                previous_identity = bind_to_run(credentials)
                credentials = cluster.read_operator_credentials()
                if bind_to_run(credentials) != previous_identity or poll_count % _POLLS_PER_CONNECTION == 0:
                    async with connection.pop_all():
                        router = await connection.enter_async_context(cluster.connect_as_operator())
                router.update_topology(credentials.topology)
                await asyncio.sleep(_TOPOLOGY_POLL_SECONDS)


def _list_target_labels(topology: Topology) -> list[dict[str, str]]:
    return [{"instance": "bodega-exporter", "role": "exporter"}] + [
        {
            "__metrics_path__": f"/metrics/{process.name}",
            "instance": process.name,
            "node": process.node,
            "role": process.role,
            "zone": process.zone,
        }
        for process in topology.processes.values()
    ]


@web.middleware
async def _check_host(request: web.Request, handler: typedefs.Handler) -> web.StreamResponse:
    """Otherwise a web site could read the metrics by pointing its DNS name at loopback."""
    if not is_loopback_host(request.url.host or ""):
        raise web.HTTPForbidden(text="the exporter answers only to localhost\n")
    return await handler(request)
