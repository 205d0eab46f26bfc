"""The rows of the table of where the time goes, for one window. A row has one or more numbers."""

from collections.abc import Iterable, Sequence

import numpy as np

from benchmarks.full_size.results import WaitKind
from benchmarks.full_size.windows import WindowSamples
from bodega.aggregation.fold_metrics import Stage
from bodega.protocol.topology import ProcessRole
from bodega.transport.transfer_meter import METRIC_NAMES, TransferPurpose

Figures = dict[str, Sequence[float]]

_SERVER_ROLES = (ProcessRole.STORE, ProcessRole.REGISTRY, ProcessRole.GATEWAY, ProcessRole.AGGREGATOR)
_ROLE_NAMES = ", ".join(_SERVER_ROLES)


def describe_window(samples: WindowSamples) -> Figures:
    parts = _describe_load, _describe_waits, _describe_folds, _describe_bytes, _describe_machines
    return {name: row for describe in parts for name, row in describe(samples).items()}


def describe_servers(samples: WindowSamples) -> dict[str, Figures]:
    """Return the rows of each server's host."""
    fold_seconds, figures = samples.list_fold_seconds(), {}
    for index, server in enumerate(samples.servers):
        nodes = {machine.name for machine in samples.plan.list_machines() if machine.host == server.name}

        def list_rates(*names: str, server=server) -> list[float]:
            return [samples.compute_rate(server, f"host/{name}") for name in names]

        def list_means(*names: str, server=server) -> list[float]:
            return [samples.select_values(server.usage, name).mean() for name in names]

        def describe_transfers(kind: WaitKind, nodes=nodes) -> list[float]:
            seconds = [wait.milliseconds / 1000 for wait in samples.waits[kind] if wait.gateway_node in nodes]
            return [len(seconds), *_compute_percentiles(seconds, (50, 99))]

        figures[server.name] = {
            "cores: busy, stolen": list_rates("cpu_seconds", "stolen_cpu_seconds"),
            "MB/s: out, in": list_rates("sent_mb", "received_mb"),
            "disk: busy, IOPS, MB/s written": list_rates(
                "disk_busy_seconds", "disk_operation_count", "disk_written_mb"
            ),
            "downloads: n, p50, p99": describe_transfers(WaitKind.DOWNLOAD),
            "uploads: n, p50, p99": describe_transfers(WaitKind.UPLOAD),
            "fold: p50, max": _compute_percentiles(fold_seconds[:, index], (50, 100)),
            "stores: defects, trials, repeated MB": [
                *list_means("store/defect_count"),
                samples.compute_rate(server, "store/trials_total") * samples.seconds,
                samples.compute_rate(server, "store/repeated_bytes_total") * samples.seconds / 1e6,
            ],
            "leads: ledger, folds, groups": list_means(
                "registry/is_ledger_leader", "aggregator/is_active", "registry/led_group_count"
            ),
        }
    return figures


def _describe_load(samples: WindowSamples) -> Figures:
    update_rate = len(samples.tasks) / samples.seconds or np.nan
    record_rate = sum(task.record_count for task in samples.tasks) / samples.seconds or np.nan
    cores = np.array([samples.sum_rates(f"{role}/cpu_seconds") for role in (*_SERVER_ROLES, "supervisor")])
    key_cores = samples.sum_rates(f"{ProcessRole.KEY_SERVICE}/cpu_seconds")
    end_times = sorted([samples.start_time, *(task.end_time for task in samples.tasks), samples.end_time])
    idle_seconds = np.mean([task.idle_seconds for task in samples.tasks if task.idle_seconds] or np.nan)
    return {
        "Seconds": [samples.seconds],
        "Updates/s; records/s": [update_rate, record_rate],
        "A round, s; longest gap between updates": [
            samples.plan.member_count / update_rate,
            np.diff(end_times).max(),
        ],
        "Server CPU-s per million records; tagging": [
            cores.sum() / record_rate * 1e6,
            key_cores / record_rate * 1e6,
        ],
        f"  {_ROLE_NAMES}, supervisor": cores / record_rate * 1e6,
        "  the same in cores": cores,
        "  of those in the kernel": [
            samples.sum_rates(f"{role}/system_cpu_seconds") for role in _SERVER_ROLES
        ],
        # The percentage is of the task duration at which all members would make this window's updates.
        "A trainer's idle time per task: s, %": [
            idle_seconds,
            100 * idle_seconds * update_rate / samples.plan.member_count,
        ],
    }


def _describe_waits(samples: WindowSamples) -> Figures:
    return {
        f"{kind}, s: p50, p90, p99, max": _compute_percentiles(
            [wait.milliseconds / 1000 for wait in samples.waits[kind]], (50, 90, 99, 100)
        )
        for kind in WaitKind
    }


def _describe_folds(samples: WindowSamples) -> Figures:
    fold_seconds = samples.list_fold_seconds()
    if not fold_seconds.size:
        fold_seconds = np.array([[np.nan]])
    tails = np.percentile(fold_seconds, (50, 90, 100), axis=1)
    stage_rates = np.array([samples.sum_rates(f"aggregator/slice_{stage}_seconds_total") for stage in Stage])
    version_rate = samples.sum_rates("aggregator/published_versions_total")
    pending_counts = samples.select_values(samples.operator.progress, "pending_update_count")
    return {
        "Versions; mean s to publish": [
            version_rate * samples.seconds,
            samples.sum_rates("aggregator/version_seconds_total") / (version_rate or np.nan),
        ],
        "Median fold, s: 50%, 90%, all of the servers": np.median(tails, axis=1),
        "  the slowest": tails.max(axis=1),
        f"Slices, %: {', '.join(Stage)}": 100 * stage_rates / (stage_rates.sum() or np.nan),
        "Unfolded updates: max, last": [pending_counts.max(), pending_counts[-1]],
    }


def _describe_bytes(samples: WindowSamples) -> Figures:
    parameter_count = len(samples.tasks) * samples.plan.parameter_count or np.nan
    byte_counts = np.array(
        [
            sum(task.sent_byte_count for task in samples.tasks),
            sum(task.received_byte_count for task in samples.tasks),
        ]
    )
    figures = {
        "Members' bytes per parameter: up, down": byte_counts / parameter_count,
        "Members' MB/s: up, down": byte_counts / samples.seconds / 1e6,
    }
    for purpose in TransferPurpose:
        figures[f"{purpose}, MB/s: within, between zones"] = [
            sum(samples.sum_rates(f"{role}/{METRIC_NAMES[purpose, leaves_zone]}") for role in _SERVER_ROLES)
            / 1e6
            for leaves_zone in (False, True)
        ]
    figures[f"Written MB/s: {_ROLE_NAMES}"] = [
        samples.sum_rates(f"{role}/written_mb") for role in _SERVER_ROLES
    ]
    return figures


def _describe_machines(samples: WindowSamples) -> Figures:
    def describe_rates(name: str, results: Iterable = samples.servers, factor: float = 1.0) -> list[float]:
        rates = [factor * samples.compute_rate(result, f"host/{name}") for result in results] or [np.nan]
        return [np.mean(rates), max(rates)]

    def join_values(name: str) -> np.ndarray:
        parts = [samples.select_values(server.usage, name) for server in samples.servers]
        return np.concatenate(parts or [[np.nan]])

    states = "cpu_seconds", "io_wait_cpu_seconds", "stolen_cpu_seconds", "idle_cpu_seconds"
    cores = np.array([describe_rates(name)[0] for name in states])
    return {
        "Servers' cores, %: busy, I/O wait, stolen, idle": 100 * cores / (cores.sum() or np.nan),
        "A server's sent MB/s: mean, max": describe_rates("sent_mb"),
        "A server's disk, % busy: mean, max": describe_rates("disk_busy_seconds", factor=100),
        "A server's disk, MB/s read: mean, max": describe_rates("disk_read_mb"),
        f"Most MB on a server: {_ROLE_NAMES}": [
            join_values(f"{role}/resident_mb").max() for role in _SERVER_ROLES
        ],
        "Least free GB on a server: disk, memory": [
            join_values(f"host/{name}_mb").min() / 1000 for name in ("free_disk", "available_memory")
        ],
        "A load machine's cores: mean, max": describe_rates("cpu_seconds", samples.load_machines),
        "A load machine's received MB/s: mean, max": describe_rates("received_mb", samples.load_machines),
    }


def _compute_percentiles(values: Sequence[float], percents: Sequence[int]) -> list[float]:
    return list(np.percentile(values, percents)) if len(values) else [np.nan]
