"""Destroy a node under load, replace it, and measure the rebuild's rate and its cost in claim latency.

    python benchmarks/rebuild_rate.py --server-cpus 0-2 --client-cpus 3-4 --fill-seconds 20

The rate divides the bytes that the node stores afterwards by the time from its first answer until
every replica votes again. Every answer of the load is checked.
"""

import argparse
import asyncio
import json
import shutil
import signal
import time

import numpy as np

from bodega.bench.load import SteadyLoad
from bodega.bench.options import BenchOptions, parse_cpu_list
from bodega.bench.steady import find_violations, run_phase, start_steady_load
from bodega.bench.testbed import start_testbed
from bodega.cluster import launcher
from bodega.cluster.operations import nodes
from bodega.node.status_poll import StatusPoll
from bodega.node.supervisor import list_started_processes

DESTROYED_NODE = "server-3"
SESSION_COUNT = 24
QUIET_SECONDS = 5.0
TIMEOUT_SECONDS = 300.0


async def rebuild_node(testbed, options):
    """Return when the new node first answered, when it had caught up, and the bytes that it stored."""
    await asyncio.sleep(QUIET_SECONDS)
    cluster, topology = testbed.cluster, testbed.router.topology
    names = [name for name, process in topology.processes.items() if process.node == DESTROYED_NODE]
    replicas = [
        (group, name) for group, voters in topology.replicas.items() for name in voters if name in names
    ]
    for name in names:
        launcher.start_process(cluster, name, cpus=options.server_cpus)
    start_time = None
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            poll = StatusPoll()
            await poll.ask_processes(testbed.router, names, 5.0)
            if start_time is None and any(status.groups for status in poll.statuses.values()):
                start_time = time.monotonic()
            if all(poll.is_caught_up(group, name) for group, name in replicas):
                end_time = time.monotonic()
                return start_time, end_time, count_stored_bytes(cluster)
            await asyncio.sleep(0.02)


def count_stored_bytes(cluster):
    paths = (cluster.get_node_directory(DESTROYED_NODE) / "data").rglob("*")
    return sum(path.stat().st_size for path in paths if path.suffix in (".run", ".segment") and path.exists())


def compute_p99_ms(phase, start_time, end_time):
    latencies = [
        latency
        for result in phase.results
        for claim_time, latency in zip(result.claim_start_times, result.claim_latencies, strict=True)
        if start_time <= claim_time < end_time
    ]
    return round(1000 * float(np.percentile(latencies, 99)), 1)


async def measure_rebuild(arguments):
    raft_settings = {"snapshot_bytes_per_second": arguments.throttle * 2**20} if arguments.throttle else {}
    options = BenchOptions(
        server_cpus=arguments.server_cpus, client_cpus=arguments.client_cpus, settings={"raft": raft_settings}
    )
    async with (
        start_testbed(options) as testbed,
        start_steady_load(testbed, options, SESSION_COUNT) as workers,
    ):
        fill = await run_phase(workers, arguments.fill_seconds)
        await testbed.wait_until_quiescent()
        claims_per_second = arguments.load_fraction * fill.sum_field("claim_count") / fill.elapsed_seconds

        directory = testbed.cluster.get_node_directory(DESTROYED_NODE)
        for process in list_started_processes(directory):
            process.send_signal(signal.SIGKILL)
        await run_phase(workers, QUIET_SECONDS, claims_per_second)  # The other two take over its groups.
        shutil.rmtree(directory)
        await nodes.replace_node(testbed.cluster, DESTROYED_NODE)

        quiet_start_time = time.monotonic()
        phase, (start_time, end_time, byte_count) = await asyncio.gather(
            run_phase(workers, QUIET_SECONDS + arguments.load_seconds, claims_per_second),
            rebuild_node(testbed, options),
        )
        logs = await asyncio.gather(*(worker.call_method(SteadyLoad.get_answer_log) for worker in workers))
        return {
            "filled_tag_count": int(fill.sum_field("newly_done_count")),
            "claims_per_second": round(claims_per_second),
            "rebuilt_megabytes": round(byte_count / 1e6),
            "rebuild_seconds": round(end_time - start_time, 2),
            "megabytes_per_second": round(byte_count / 1e6 / (end_time - start_time)),
            "was_loaded_throughout": end_time < quiet_start_time + QUIET_SECONDS + arguments.load_seconds,
            "quiet_claim_p99_ms": compute_p99_ms(phase, quiet_start_time, quiet_start_time + QUIET_SECONDS),
            "rebuild_claim_p99_ms": compute_p99_ms(phase, start_time, end_time),
            "violations": await find_violations(testbed, logs),
        }


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--server-cpus", type=parse_cpu_list)
    parser.add_argument("--client-cpus", type=parse_cpu_list)
    parser.add_argument("--fill-seconds", type=float, default=20.0)
    parser.add_argument("--load-seconds", type=float, default=10.0, help="from the new node's start")
    parser.add_argument("--load-fraction", type=float, default=0.25, help="of the rate during the fill")
    parser.add_argument("--throttle", type=int, help="raft.snapshot_bytes_per_second, in MiB")
    print(json.dumps(asyncio.run(measure_rebuild(parser.parse_args()))))


if __name__ == "__main__":
    main()
