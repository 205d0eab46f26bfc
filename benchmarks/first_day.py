"""The end of a run's first day at 1% of the target: a mass join on a registrants index that is on disk.

    python -m benchmarks.first_day --directory /data

The defaults keep the target's ratios of members, memory and done tags to index entries, and its four shards
per process. Each joiner keeps 8 full requests in flight, as a client does. A third of their tags are
preloaded, drawn uniformly. Production clients train throughout, and a small one joins.
Every answer is checked. The preloaded runs take 7 GB, and stay in the directory for the next run.
"""

import asyncio
import collections
import concurrent.futures
import contextlib
import itertools
import multiprocessing
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import click
import numpy as np
import psutil
import uvloop

from benchmarks.index_beyond_memory import (
    BYSTANDER_RECORDS_PER_SECOND,
    ID_RANGE,
    run_bystanders,
    run_joiner,
)
from benchmarks.preloaded_runs import evict_runs, list_preloaded_runs, sum_index_metric, wait_until_loaded
from benchmarks.registry_cost import check_model, print_results, read_usage
from bodega import ClientSettings
from bodega.bench.options import BenchOptions, parse_cpu_list
from bodega.bench.preload import write_preloaded_shards
from bodega.bench.testbed import start_testbed
from bodega.bench.workload import compute_preloaded_ids, compute_tags
from bodega.client.session import Session
from bodega.protocol.limits import MAX_REGISTER_TAGS
from bodega.protocol.shard_messages import RegisterTags, Sharing
from bodega.protocol.topology import format_shard_group
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

BYSTANDER_COUNT = 8
DONE_FRACTION = 0.009  # Two hours at 100,000 records/s, of 80 billion.
MEMORY_BYTES_PER_ENTRY = 4.8  # Two thirds of 64 GB, for a ninth of 80 billion.
PROCESS_COUNT = 3
PROBE_INTERVAL_SECONDS, PROBE_TAG_COUNT, FIRST_PROBE_ROW = 0.01, 100, 2 * ID_RANGE
SMALL_JOIN_TAGS_PER_SHARD = 2500
MAX_FALSE_SHARED_FRACTION = 1e-6  # The registrants index stores fingerprints.


def create_router(credentials):
    return MemberRouter(create_runtime(bind_to_run(credentials)), credentials.topology)


def run_joiners(members, job):
    """Return the number of registered tags, and of wrong and falsely shared answers."""
    counts, generator = collections.Counter(), np.random.default_rng(0)
    row_count, hit_count = job.entry_count // job.shard_count, MAX_REGISTER_TAGS // 3
    new_rows = iter(range(row_count, row_count + ID_RANGE, MAX_REGISTER_TAGS))
    end_time = time.monotonic() + job.join_seconds

    async def register_tags(router):
        while time.monotonic() < end_time:
            shard, rows = (
                int(generator.integers(job.shard_count)),
                next(new_rows) + np.arange(MAX_REGISTER_TAGS),
            )
            rows[:hit_count] = generator.integers(row_count, size=hit_count)
            tags = compute_tags(compute_preloaded_ids(rows, shard, job.shard_count), job.shard_count)
            request = RegisterTags(shard, tags.tobytes())
            reply = await router.call_leader(request, slack_seconds=5.0 * job.uses_sweeps)
            sharing = np.frombuffer(reply.sharing, np.uint8)
            expected = np.select(
                [rows < job.preload_count // job.shard_count, rows < row_count],
                [Sharing.DONE, Sharing.SHARED],
                Sharing.UNIQUE,
            )
            false_count = np.count_nonzero(sharing[hit_count:] == Sharing.SHARED.value)
            wrong_count = np.count_nonzero(sharing != expected) - false_count
            counts.update(registered=len(rows), wrong=wrong_count, false_shared=false_count)

    async def run_member(credentials):
        router = create_router(credentials)
        call_count = ClientSettings().max_registrations_in_flight
        await asyncio.gather(*(register_tags(router) for _ in range(call_count)))
        await router.close()

    async def run_members():
        await asyncio.gather(*map(run_member, members))

    uvloop.run(run_members())
    return counts


def run_claim_probe(members, shard_count, stop_event):
    """Claim new tags at a fixed rate. Return each claim's start time and duration."""
    samples = []

    async def claim_tags(session, number):
        rows = FIRST_PROBE_ROW + number * PROBE_TAG_COUNT + np.arange(PROBE_TAG_COUNT)
        tags = compute_tags(compute_preloaded_ids(rows, number % shard_count, shard_count), shard_count)
        start_time = time.monotonic()
        await session.claim(number % shard_count, tags, skip_disk_reads=True)
        samples.append((start_time, time.monotonic() - start_time))

    async def run_claims():
        routers = list(map(create_router, members))
        sessions = [
            Session(router, members[0].manifest.tags.test_tag, is_waiting=lambda: True) for router in routers
        ]
        await asyncio.gather(*(session.open() for session in sessions))
        async with asyncio.TaskGroup() as tasks:
            for number, session in enumerate(itertools.cycle(sessions)):
                if stop_event.is_set():
                    break
                tasks.create_task(claim_tags(session, number))
                await asyncio.sleep(PROBE_INTERVAL_SECONDS)
        await asyncio.gather(*(router.close() for router in routers))

    uvloop.run(run_claims())
    return np.array(samples).T


async def preload_runs(options, entry_count):
    """Write the directory that `preload_cluster` links, with more registered than done tags."""
    shard_count = options.shard_count
    directory = Path(options.preload_directory, f"preload-{options.preload_count}-{shard_count}-1")
    if not directory.exists():
        partial_directory = Path(tempfile.mkdtemp(dir=directory.parent))
        for first_shard in range(0, shard_count, PROCESS_COUNT):
            shards = range(shard_count)[first_shard : first_shard + PROCESS_COUNT]
            directories = {shard: partial_directory / format_shard_group(shard) for shard in shards}
            await write_preloaded_shards(directories, options, shard_count, entry_count)
        partial_directory.rename(directory)
    evict_runs(list_preloaded_runs(options), [])


def read_anonymous_mebibytes(testbed):
    """Return the maximum over the server processes."""
    usages = [psutil.Process(pid).memory_info() for pid in testbed.pids.values()]
    return max(usage.rss - usage.shared for usage in usages) >> 20


async def measure_join(testbed, pool, job):
    loop, members = asyncio.get_running_loop(), testbed.create_members(job.member_count + 1)
    start_metrics, start_usage = await wait_until_loaded(testbed), read_usage(testbed)
    start_cpu_seconds, start_time = sum(testbed.read_cpu_seconds().values()), time.monotonic()
    quiet_mebibytes = max_mebibytes = read_anonymous_mebibytes(testbed)
    joiners = loop.run_in_executor(pool, run_joiners, members[1:], job)
    await asyncio.sleep(job.join_seconds / 2)
    state_directory = tempfile.mkdtemp(dir=testbed.cluster.path)
    small_join = await loop.run_in_executor(
        pool, run_joiner, members[0], BYSTANDER_COUNT, job, state_directory, 300.0
    )
    while not (await asyncio.wait([joiners], timeout=0.5))[0]:
        max_mebibytes = max(max_mebibytes, read_anonymous_mebibytes(testbed))
    counts = await joiners
    seconds, tag_count = time.monotonic() - start_time, counts["registered"]
    cpu_seconds = sum(testbed.read_cpu_seconds().values()) - start_cpu_seconds
    metrics, usage = await wait_until_loaded(testbed) - start_metrics, read_usage(testbed) - start_usage
    if counts["wrong"] or counts["false_shared"] > MAX_FALSE_SHARED_FRACTION * tag_count:
        raise click.ClickException(f"some answers were wrong: {counts}")
    return {
        "tags_per_second": tag_count / seconds,
        "reads_per_tag": sum_index_metric(metrics, "disk_read_count") / tag_count,
        "read_bytes_per_tag": usage["read_bytes"] / tag_count,
        "sweep_count": sum_index_metric(metrics, "sweep_count"),
        "server_cpu_seconds_per_million": 1e6 * cpu_seconds / tag_count,
        "quiet_process_mebibytes": quiet_mebibytes,
        "max_process_mebibytes": max_mebibytes,
        "small_join_first_batch_seconds": small_join.first_batch_seconds,
        "small_join_seconds": small_join.end_time - small_join.start_time,
    }


async def measure_first_day(options, job):
    await preload_runs(options, job.entry_count)
    context = multiprocessing.get_context("spawn")
    async with contextlib.AsyncExitStack() as stack:
        testbed = await stack.enter_async_context(start_testbed(options))
        await wait_until_loaded(testbed)
        pool = stack.enter_context(concurrent.futures.ProcessPoolExecutor(4, context))
        stop_event = stack.enter_context(context.Manager()).Event()
        stack.callback(stop_event.set)
        record_count = int(BYSTANDER_RECORDS_PER_SECOND * (job.quiet_seconds + job.join_seconds + 30))
        bystanders = asyncio.get_running_loop().run_in_executor(
            pool, run_bystanders, testbed.create_members(BYSTANDER_COUNT), record_count, stop_event
        )
        probe = asyncio.get_running_loop().run_in_executor(
            pool, run_claim_probe, testbed.create_members(job.probe_member_count), job.shard_count, stop_event
        )
        while (await wait_until_loaded(testbed))["registered_tags_total"] < BYSTANDER_COUNT * record_count:
            if (await asyncio.wait([bystanders], timeout=1))[0]:
                await bystanders
        quiet_time = time.monotonic() + 3
        await asyncio.sleep(3 + job.quiet_seconds)
        join_time = time.monotonic()
        results = await measure_join(testbed, pool, job)
        stop_event.set()
        (_, trained_ids), (start_times, durations) = await bystanders, await probe
        await check_model(testbed.router, trained_ids)
    for name, start, end in (
        ("quiet", quiet_time, join_time),
        ("join", join_time, join_time + job.join_seconds),
    ):
        seconds = durations[(start_times >= start) & (start_times < end)]
        results[f"{name}_claim_count"] = len(seconds)
        results |= {f"{name}_claim_p{rank}_ms": 1000 * np.percentile(seconds, rank) for rank in (50, 99)}
    print_results(results)


@click.command(help=__doc__)
@click.option("--directory", required=True, type=click.Path(exists=True, file_okay=False))
@click.option("--entries", "entry_count", default=12 * (2**26 + 2**10), help="Preloaded registered tags.")
@click.option("--shards", "shard_count", default=12)
@click.option("--members", "member_count", default=40)
@click.option("--probe-members", "probe_member_count", default=41, help="Their claims are timed.")
@click.option("--quiet-seconds", default=20.0)
@click.option("--join-seconds", default=30.0, help="Afterwards the joiners only await their answers.")
@click.option("--sweeps/--no-sweeps", "uses_sweeps", default=True, help="Without, the requests are urgent.")
@click.option("--server-cpus", type=parse_cpu_list)
def main(directory, server_cpus, **fields):
    job = SimpleNamespace(**fields)
    job.preload_count = int(DONE_FRACTION * job.entry_count)
    job.join_record_count = SMALL_JOIN_TAGS_PER_SHARD * job.shard_count
    memory_bytes = int(MEMORY_BYTES_PER_ENTRY * job.entry_count / PROCESS_COUNT)
    options = BenchOptions(
        register=True,
        lease_seconds=3600.0,
        shard_count=job.shard_count,
        registry_process_count=1,
        server_cpus=server_cpus,
        directory=directory,
        settings={
            "index": {"direct_reads": True},
            "shard": {"memory_bytes": memory_bytes, "idle_checkpoint_seconds": 60.0},
        },
        preload_count=job.preload_count,
        preload_directory=directory,
    )
    asyncio.run(measure_first_day(options, job))


if __name__ == "__main__":
    main()
