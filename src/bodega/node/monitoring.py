"""Each process's HTTP endpoints: /healthz, /readyz and Prometheus /metrics."""

import contextlib

from aiohttp import web

from bodega.node.http import serve_application
from bodega.node.metrics import create_metrics_response
from bodega.node.server import ServerProcess


def serve_monitoring(server: ServerProcess) -> contextlib.AbstractAsyncContextManager[int]:
    async def report_health(request: web.Request) -> web.Response:
        return web.Response(text="ok\n")

    async def report_readiness(request: web.Request) -> web.Response:
        problems = [] if server.rpc_server.listening.is_set() else ["the process is starting"]
        process_status = server.get_status()
        if process_status.metrics.get("is_disk_failing") and server.has_persistent_state:
            problems.append("syncs to the disk fail or hang")
        # A shard does not count: a load balancer would drop every gateway, and all leases would expire.
        if process_status.metrics.get("lacks_ledger_leader"):
            problems.append("this gateway reaches no leader of the ledger")
        for group, status in process_status.groups.items():
            if status.replica["role"] not in ("leader", "follower") or status.replica["leader"] is None:
                problems.append(f"{group}: role {status.replica['role']}, leader {status.replica['leader']}")
            elif status.replica["error"]:
                problems.append(f"{group}: {status.replica['error']}")
            elif status.replica["is_catching_up"]:
                problems.append(f"{group}: catching up")
        return web.Response(text="\n".join(problems or ["ok"]) + "\n", status=503 if problems else 200)

    async def report_metrics(request: web.Request) -> web.Response:
        return create_metrics_response(server.get_status(includes_resource_usage=True))

    application = web.Application()
    application.router.add_get("/healthz", report_health)
    application.router.add_get("/readyz", report_readiness)
    application.router.add_get("/metrics", report_metrics)
    return serve_application(application, server.info.http_address)
