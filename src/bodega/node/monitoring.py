"""Each process's HTTP endpoints: /healthz, /readyz and Prometheus /metrics."""

import contextlib
import itertools
from collections.abc import Iterator

import psutil
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector
from prometheus_client.utils import floatToGoString

from bodega.node.http import serve_application
from bodega.node.server import ServerProcess
from bodega.protocol.latency import BUCKET_BOUNDS_SECONDS
from bodega.protocol.process_messages import ProcessStatus

_RAFT_GAUGES = ("term", "commit_index", "applied_index", "last_index")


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
        body = generate_latest(_StatusCollector(server.get_status()))
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    application = web.Application()
    application.router.add_get("/healthz", report_health)
    application.router.add_get("/readyz", report_readiness)
    application.router.add_get("/metrics", report_metrics)
    return serve_application(application, server.info.http_address)


class _StatusCollector(Collector):
    def __init__(self, status: ProcessStatus) -> None:
        self._status = status

    def collect(self) -> Iterator[Metric]:
        status, process = self._status, psutil.Process()
        process_metrics = {
            "cpu_seconds_total": status.cpu_seconds,
            "resident_memory_bytes": process.memory_info().rss,
            "open_file_count": process.num_fds(),
            "free_disk_bytes": status.free_disk_bytes,
            "topology_version": status.topology_version,
            **status.metrics,
        }
        for name, value in process_metrics.items():
            family = _create_family(name, [])
            family.add_metric([], value)
            yield family

        families: dict[str, CounterMetricFamily | GaugeMetricFamily] = {}
        for group, group_status in status.groups.items():
            raft_metrics = {f"raft_{name}": group_status.replica[name] for name in _RAFT_GAUGES}
            raft_metrics["raft_is_leader"] = group_status.replica["role"] == "leader"
            for name, value in (group_status.metrics | raft_metrics).items():
                families.setdefault(name, _create_family(f"group_{name}", ["group"])).add_metric(
                    [group], value
                )
        yield from families.values()

        if (latency := status.claim_latency) is not None:
            buckets = zip(
                map(floatToGoString, BUCKET_BOUNDS_SECONDS), itertools.accumulate(latency.counts), strict=True
            )
            yield HistogramMetricFamily(
                "bodega_claim_seconds",
                "From a claim's arrival to its reply.",
                list(buckets),
                latency.total_seconds,
            )


def _create_family(name: str, labels: list[str]) -> CounterMetricFamily | GaugeMetricFamily:
    family_type = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    return family_type(f"bodega_{name}", name.replace("_", " "), labels=labels)
