"""Measures the longest wait of a claim while each server restarts under the load of `bodega bench`.

python benchmarks/rolling_restart.py SESSION_COUNT PEAK_FRACTION
"""

import asyncio
import itertools
import sys
import time

from bodega.bench.failover import start_stall_probe, wait_until_balanced
from bodega.bench.options import BenchOptions
from bodega.bench.population import Interval, start_population
from bodega.bench.testbed import start_testbed
from bodega.cluster.launcher import start_cluster
from bodega.cluster.operations.drain import drain_nodes
from bodega.node.supervisor import stop_nodes
from bodega.protocol.ledger_messages import GetLedgerSummary

SERVERS = ["server-1", "server-2", "server-3"]
DOWNTIME_SECONDS = 3.0
WARMUP_SECONDS = 10.0
DRAIN_TIMEOUT_SECONDS = 60.0


async def measure_stalls(session_count: int, peak_fraction: float) -> None:
    options = BenchOptions(session_count=session_count, registry_process_count=1, shard_count=6)
    phases = []  # The label, the interval and the probe's longest wait.

    def end_phase(label: str, start_time: float) -> float:
        phases.append(
            (label, Interval(start_time, time.monotonic()), probe.compute_stall_seconds(start_time))
        )
        return time.monotonic()

    async with start_testbed(options) as testbed, start_population(testbed, options, 1) as population:
        await population.start_load(WARMUP_SECONDS)
        await population.set_load(peak_fraction)
        async with start_stall_probe(testbed) as probe:
            await asyncio.sleep(WARMUP_SECONDS)
            start_time = time.monotonic()
            with population.measure_interval("baseline"):
                await asyncio.sleep(WARMUP_SECONDS)
            start_time = end_phase("no restart", start_time)
            for node, method in itertools.product(SERVERS, ("SIGTERM", "drain")):
                if method == "drain":
                    await drain_nodes(testbed.router, [node], DRAIN_TIMEOUT_SECONDS)
                await asyncio.to_thread(stop_nodes, [testbed.cluster.get_node_directory(node)])
                await asyncio.sleep(DOWNTIME_SECONDS)
                start_time = end_phase(f"{node} {method}", start_time)
                testbed.pids |= start_cluster(testbed.cluster)
                await wait_until_balanced(testbed)
                await asyncio.sleep(DOWNTIME_SECONDS)
                start_time = end_phase(f"{node} return", start_time)
        summary = await testbed.router.call_leader(GetLedgerSummary())
        print(await population.finish_load([], {}))
    print(f"{summary.timed_out_session_count} leases lost")
    for label, interval, probe_seconds in phases:
        load_seconds = population.compute_stall_seconds(interval, start_time)
        print(f"{label}: longest claim {probe_seconds:.2f} s of the probe, {load_seconds:.2f} s of the load")


if __name__ == "__main__":
    asyncio.run(measure_stalls(int(sys.argv[1]), float(sys.argv[2])))
