"""Combines the machines' results into the figures of each phase."""

import itertools
from typing import Any

import numpy as np

from benchmarks.rehearsal.checks import find_violations
from benchmarks.rehearsal.results import MachineResult
from bodega.protocol.topology import ProcessRole

_WAIT_KINDS = ("claim", "records", "download", "submission", "start", "event_loop")


def create_report(results: list[MachineResult]) -> dict[str, Any]:
    plan, loads = results[0].plan, [load for result in results for load in result.loads]
    phase_times: dict[str, float] = {}
    for start_time, name in sorted(
        (time, name) for result in results for name, time in result.phase_times.items()
    ):
        phase_times.setdefault(name, start_time)
    missing_hosts = {*plan.server_hosts, *plan.load_hosts} - {result.name for result in results}
    return {
        "phases": {
            name: _describe_phase(results, start_time, end_time)
            for (name, start_time), (_, end_time) in itertools.pairwise(phase_times.items())
        },
        "scale": (
            f"{len(plan.server_hosts)} servers and {plan.member_count:,} members, for which "
            f"{plan.trainer_count:,} train; {plan.parameter_count:,} parameters; tasks of "
            f"{plan.model_options.records_per_task:,} records and "
            f"{plan.compute_task_seconds(plan.load_fraction):.0f} s; {plan.load_fraction:.1%} of the "
            f"target's load, {plan.previous_load_fraction:.1%} before the features; the index starts empty"
        ),
        "accepted_record_count": sum(task.record_count for load in loads for task in load.tasks),
        "finished_member_count": sum(len(log.finished_numbers) for load in loads for log in load.members),
        "killed_member_count": sum(load.killed_count for load in loads),
        "joiner_count": sum(load.joiner_count for load in loads),
        "violations": find_violations(results),
        "errors": [error for part in (*results, *loads) for error in part.errors]
        + [f"no result of host {host}" for host in sorted(missing_hosts)],
    }


def format_report(report: dict[str, Any]) -> str:
    phases = report["phases"]
    lines = [" " * 42 + "".join(f"{name:>11}" for name in phases)]
    for figure in next(iter(phases.values()), ()):
        lines.append(f"{figure:42}" + "".join(f"{phase[figure]:11.2f}" for phase in phases.values()))
    return "\n".join(lines + [f"{name}: {value}" for name, value in report.items() if name != "phases"])


def _describe_phase(results: list[MachineResult], start_time: float, end_time: float) -> dict[str, float]:
    """A task counts in the phase in which it ends, and a wait in each phase that it overlaps."""

    def list_increases(name: str, hosts: list[str]) -> list[float]:
        increases = []
        for usage in (result.usage for result in results if result.name in hosts):
            totals = [sample.totals.get(name, 0.0) for sample in usage]
            first, last = np.interp([start_time, end_time], [sample.time for sample in usage], totals)
            increases.append(float(last - first))
        return increases or [np.nan]

    plan, seconds = results[0].plan, end_time - start_time
    loads = [load for result in results for load in result.loads]
    tasks = [task for load in loads for task in load.tasks if start_time <= task.end_time < end_time]
    waits = [
        wait
        for load in loads
        for wait in load.waits
        if start_time - wait.seconds <= wait.start_time < end_time
    ]
    record_count, parameter_count = (
        sum(task.record_count for task in tasks),
        len(tasks) * plan.parameter_count,
    )
    cpu_seconds = {
        role: sum(list_increases(role, plan.server_hosts + plan.load_hosts)) for role in ProcessRole
    }
    idle_seconds = float(
        np.mean([task.idle_seconds for task in tasks if task.idle_seconds is not None] or np.nan)
    )
    first_index = sum(task.end_time < start_time for load in loads for task in load.tasks)
    stale_counts = [  # The updates that each base version lacks. They grow if the aggregators fall behind.
        update.update_number - ledger.versions[update.base_version].last_update_number
        for ledger in filter(None, (result.ledger for result in results))
        for update in ledger.updates[first_index : first_index + len(tasks)]
    ]
    return {
        "seconds": seconds,
        "records_per_second": record_count / seconds,
        "million_parameters_per_second": parameter_count / seconds / 1e6,
        "server_cpu_seconds_per_million_records": sum(cpu_seconds.values()) / (record_count or np.nan) * 1e6,
        **{f"{role.name.lower()}_cores": total / seconds for role, total in cpu_seconds.items()},
        **{
            f"longest_{kind}_wait_seconds": max(
                (wait.seconds for wait in waits if wait.kind == kind), default=0.0
            )
            for kind in _WAIT_KINDS
        },
        "trainer_idle_seconds_per_task": idle_seconds,
        # Of the task duration at which all members would make this phase's updates.
        "trainer_idle_percent": 100 * idle_seconds * len(tasks) / seconds / plan.member_count,
        "highest_staleness_in_rounds": max(stale_counts, default=np.nan) / plan.member_count,
        "upload_bytes_per_parameter": sum(task.sent_byte_count for task in tasks)
        / (parameter_count or np.nan),
        "download_bytes_per_parameter": sum(task.received_byte_count for task in tasks)
        / (parameter_count or np.nan),
        "busiest_server_host_cores": max(list_increases("host_cpu_seconds", plan.server_hosts)) / seconds,
        "busiest_server_host_sent_mb_per_second": max(list_increases("host_sent_bytes", plan.server_hosts))
        / seconds
        / 1e6,
        "busiest_load_host_cores": max(list_increases("host_cpu_seconds", plan.load_hosts)) / seconds,
    }
