"""Samples the CPU time of this machine's server processes, through their restarts."""

import asyncio
import collections
import contextlib
import time

import psutil

from benchmarks.rehearsal.context import POLL_SECONDS, Context
from benchmarks.rehearsal.results import UsageSample


async def sample_usage(context: Context, nodes: list[str]) -> None:
    processes = [process for process in context.router.topology.processes.values() if process.node in nodes]
    cpu_seconds: dict[str, dict[int, float]] = collections.defaultdict(dict)  # By role and process id.
    while True:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                if pid := context.cluster.get_local_process(process).read_pid():
                    times = psutil.Process(pid).cpu_times()
                    cpu_seconds[process.role.value][pid] = times.user + times.system
        host, network = psutil.cpu_times(), psutil.net_io_counters(pernic=True)
        totals = {role: sum(seconds.values()) for role, seconds in cpu_seconds.items()}
        totals["host_cpu_seconds"] = host.user + host.system + host.irq + host.softirq
        totals["host_sent_bytes"] = max(
            (part.bytes_sent for name, part in network.items() if name != "lo"), default=0
        )
        context.result.usage.append(UsageSample(time.time(), totals))
        await asyncio.sleep(POLL_SECONDS)
