"""Memory, a failover and a node's return, with many shards per process or with large ones.

    python -m benchmarks.dense_machine --shards 84 --fill-seconds 60 --outage-seconds 0
    python -m benchmarks.dense_machine --shards 3 --preload 900000000 --directory /data --fill-seconds 0

Three nodes run one registry process each. A closed loop fills the shards, and an open loop runs while one
node is killed and restarted. The preloaded runs are evicted before the kill. Every answer is checked.
"""

import asyncio
import contextlib
import json
import os
import signal
import time
import tomllib

import click
import numpy as np
import psutil

from benchmarks.preloaded_runs import evict_runs, list_preloaded_runs, sum_index_metric, wait_until_loaded
from bodega.bench.load import SteadyLoad
from bodega.bench.options import BenchOptions
from bodega.bench.steady import find_violations, run_phase, start_steady_load
from bodega.bench.testbed import read_peak_mebibytes, start_testbed
from bodega.cluster import launcher
from bodega.cluster.health.status import poll_cluster
from bodega.protocol.topology import ProcessRole

SESSION_COUNT = 48
QUIET_SECONDS = 5.0
TIMEOUT_SECONDS = 600.0


def print_figures(phase, **figures):
    print(json.dumps({"phase": phase, **figures}), flush=True)


def list_peak_mebibytes(testbed):
    names = testbed.router.topology.get_process_names(ProcessRole.REGISTRY)
    return [read_peak_mebibytes(testbed.pids[name]) for name in names]


def list_longest_claims_ms(phase, start_time, second_count):
    """Return the longest latency among the claims that started in each second."""
    times = np.concatenate([result.claim_start_times for result in phase.results]) - start_time
    latencies = np.concatenate([result.claim_latencies for result in phase.results])
    return [round(1000 * latencies[times // 1 == second].max(initial=0)) for second in range(second_count)]


async def wait_until_polled(testbed, condition):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not condition(await poll_cluster(testbed.router)):
            await asyncio.sleep(0.2)


async def wait_for_preferred_leaders(testbed):
    def is_balanced(poll):
        return all(
            (leader := poll.find_leader(group)) and leader.process_name == voters[0]
            for group, voters in testbed.router.topology.replicas.items()
        )

    await wait_until_polled(testbed, is_balanced)


async def measure_outage(testbed, workers, name, outage_seconds, claims_per_second):
    start_time = time.monotonic()
    load = asyncio.create_task(run_phase(workers, QUIET_SECONDS + outage_seconds, claims_per_second))
    await asyncio.sleep(QUIET_SECONDS)
    os.kill(testbed.pids[name], signal.SIGKILL)
    phase = await load
    print_figures(
        "outage",
        longest_claim_ms_before=list_longest_claims_ms(phase, start_time, int(QUIET_SECONDS) - 1),
        longest_claim_ms_after=list_longest_claims_ms(phase, start_time + QUIET_SECONDS, 12),
        record_count=phase.sum_field("settled_record_count"),
        peak_mebibytes=list_peak_mebibytes(testbed),
    )
    with contextlib.suppress(ChildProcessError):
        os.waitpid(testbed.pids[name], 0)


async def measure_return(testbed, name):
    start_time = time.monotonic()
    testbed.pids[name] = launcher.start_process(testbed.cluster, name)

    def has_caught_up(poll):
        return all(
            poll.is_caught_up(group, name)
            and len({replica.metrics.get("done_tag_count") for replica in poll.get_replicas(group)}) == 1
            for group in testbed.shard_groups
        )

    await wait_until_polled(testbed, has_caught_up)
    log_path = testbed.cluster.get_local_process(testbed.router.topology.processes[name]).log_path
    lines = log_path.read_text().splitlines()
    print_figures(
        "return",
        seconds=round(time.monotonic() - start_time, 1),
        written_megabytes=psutil.Process(testbed.pids[name]).io_counters().write_bytes // 10**6,
        shard_snapshot_count=sum("installed the snapshot" in line and "shard" in line for line in lines),
    )


async def measure_phases(options, fill_seconds, outage_seconds, records_per_second, restarts):
    async with (
        start_testbed(options, flush_when_idle=False) as testbed,
        start_steady_load(testbed, options, SESSION_COUNT) as workers,
    ):
        await wait_for_preferred_leaders(testbed)
        metrics = await wait_until_loaded(testbed)
        print_figures(
            "start",
            filter_mebibytes=sum_index_metric(metrics, "filter_bytes") >> 20,
            peak_mebibytes=list_peak_mebibytes(testbed),
        )
        if fill_seconds:
            start_cpu_seconds = testbed.read_cpu_seconds()[ProcessRole.REGISTRY]
            record_count = (await run_phase(workers, fill_seconds)).sum_field("settled_record_count")
            cpu_seconds = testbed.read_cpu_seconds()[ProcessRole.REGISTRY] - start_cpu_seconds
            print_figures(
                "fill",
                record_count=record_count,
                registry_cpu_seconds_per_million=round(1e6 * cpu_seconds / record_count, 2),
                peak_mebibytes=list_peak_mebibytes(testbed),
            )
        if outage_seconds:
            if options.preload_count:
                evict_runs(dict.fromkeys(list_preloaded_runs(options), 0), [])
            name = testbed.router.topology.replicas[testbed.shard_groups[-1]][0]
            claims_per_second = records_per_second / options.claim_size
            await measure_outage(testbed, workers, name, outage_seconds, claims_per_second)
            if restarts:
                await measure_return(testbed, name)
        logs = await asyncio.gather(*(worker.call_method(SteadyLoad.get_answer_log) for worker in workers))
        print_figures("check", violations=await find_violations(testbed, logs))


@click.command(help=__doc__)
@click.option("--shards", "shard_count", default=12)
@click.option("--preload", "preload_count", default=0, help="Done tags of all shards. Needs --directory.")
@click.option("--hit-fraction", "preload_hit_fraction", default=0.05, help="Of the claimed tags.")
@click.option("--register", is_flag=True, help="Also register the tags, preloaded ones included.")
@click.option("--directory", type=click.Path(exists=True, file_okay=False))
@click.option("--fill-seconds", default=30.0)
@click.option("--outage-seconds", default=15.0)
@click.option("--records-per-second", default=100_000, help="During the outage.")
@click.option("--restart/--no-restart", "restarts", default=True)
@click.option("--set", "lines", multiple=True, metavar="SECTION.KEY=VALUE")
def main(fill_seconds, outage_seconds, records_per_second, restarts, lines, **fields):
    options = BenchOptions(
        registry_process_count=1,
        settings=tomllib.loads("\n".join(lines)),
        preload_directory=fields["directory"],
        **fields,
    )
    asyncio.run(measure_phases(options, fill_seconds, outage_seconds, records_per_second, restarts))


if __name__ == "__main__":
    main()
