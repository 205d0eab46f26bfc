"""Converts a process's status to Prometheus's text format."""

import itertools
from collections.abc import Iterator

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector
from prometheus_client.utils import floatToGoString

from bodega.protocol.latency import BUCKET_BOUNDS_SECONDS
from bodega.protocol.process_messages import ProcessStatus

_RAFT_GAUGES = ("term", "commit_index", "applied_index", "last_index")


def create_metrics_response(status: ProcessStatus) -> web.Response:
    body = generate_latest(_StatusCollector(status))
    return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})


class _StatusCollector(Collector):
    def __init__(self, status: ProcessStatus) -> None:
        self._status = status

    def collect(self) -> Iterator[Metric]:
        status = self._status
        process_metrics = {
            "cpu_seconds_total": status.cpu_seconds,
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
