"""Claims, a join, a rejoin and a join storm of production clients, on an index that is read from disk.

    python -m benchmarks.index_beyond_memory --preload 1000000000 --shards 1 --directory /data

Bystanders train new records throughout. A third of each joiner's records are preloaded, drawn uniformly.
Reads are those of the whole machine's disks. With `--preload 0` only the bystanders run, as the baseline.
"""

import asyncio
import concurrent.futures
import contextlib
import dataclasses
import multiprocessing
import tempfile
import time
import tomllib
from pathlib import Path
from types import SimpleNamespace

import click
import numpy as np
import psutil
import uvloop

from benchmarks.preloaded_runs import list_preloaded_runs, measure_disk_reads, wait_until_loaded
from benchmarks.registry_cost import (
    COLD_SETTINGS,
    IdCorpus,
    check_model,
    keep_runs_uncached,
    print_results,
    read_usage,
    train_corpus,
)
from bodega import AsyncClient, ClientSettings
from bodega.bench.options import BenchOptions
from bodega.bench.testbed import start_testbed
from bodega.bench.workload import FIRST_UNIQUE_ID, compute_preloaded_ids
from bodega.protocol.records.tags import TAG_BYTES
from bodega.protocol.shard_messages import ClaimTags, RegisterTags
from bodega.transport.tls import create_runtime

BYSTANDER_COUNT = 25
BYSTANDER_RECORDS_PER_SECOND = 4000
JOINER_COUNT = 2  # Of the storm.
ID_RANGE = 2**32  # Of each member.


def create_client(credentials, corpus, calls, **options):
    """Append (start time, seconds, is a claim of new records, tag count) to `calls`."""

    def observe_call(request):
        start_time = time.monotonic()

        def record_outcome(outcome):
            if isinstance(request, ClaimTags | RegisterTags):
                is_new_claim = isinstance(request, ClaimTags) and request.skip_disk_reads
                tag_count = len(request.tags) // TAG_BYTES
                calls.append((start_time, time.monotonic() - start_time, is_new_claim, tag_count))

        return record_outcome

    runtime = dataclasses.replace(create_runtime(credentials.tls), observe_call=observe_call)
    return AsyncClient.from_parts(credentials, corpus, runtime, **options)


def run_bystanders(members, record_count, stop_event):
    """Return their calls and the ids that they trained."""
    calls, trained_ids = [], []

    async def run_bystander(member, credentials):
        first_id = FIRST_UNIQUE_ID + member * ID_RANGE
        corpus = IdCorpus(
            first_id + np.arange(record_count, dtype=np.uint64), credentials.manifest.shard_count
        )
        await asyncio.sleep(member / len(members))
        settings = ClientSettings(lookahead_seconds=1.0)  # So that claims keep to 1,000 tags.
        async with create_client(credentials, corpus, calls, settings=settings) as client:
            training = asyncio.create_task(train_corpus(client, corpus, BYSTANDER_RECORDS_PER_SECOND))
            while not stop_event.is_set() and not training.done():
                await asyncio.sleep(1)
            client.stop()
            trained_ids.extend(await training)

    async def run_all():
        await asyncio.gather(*map(run_bystander, range(len(members)), members))

    uvloop.run(run_all())
    return np.array(calls), np.concatenate(trained_ids)


def run_joiner(credentials, member, job, directory, timeout_seconds, tags_per_second=float("inf")):
    """Register until all is registered or the timeout. Take one batch, and train nothing."""
    generator, shard_count = np.random.default_rng(member), credentials.manifest.shard_count
    record_count = int(min(job.join_record_count, timeout_seconds * tags_per_second))
    record_ids = FIRST_UNIQUE_ID + member * ID_RANGE + np.arange(record_count, dtype=np.uint64)
    done_count = len(record_ids[::3])
    rows = generator.integers(job.preload_count // shard_count, size=done_count)
    record_ids[::3] = compute_preloaded_ids(
        rows, generator.integers(shard_count, size=done_count), shard_count
    )
    corpus, calls = IdCorpus(record_ids, shard_count, tags_per_second), []

    async def join_run():
        start_time = time.monotonic()
        async with create_client(credentials, corpus, calls, state_directory=Path(directory)) as client:
            await anext((await anext(client.iter_tasks())).iter_batches())
            first_batch_seconds = time.monotonic() - start_time
            while (statistics := client.get_statistics()).registered_record_count < record_count:
                if time.monotonic() > start_time + timeout_seconds:
                    break
                await asyncio.sleep(0.05)
            if (
                statistics.registered_record_count == record_count
                and statistics.skipped_record_count != done_count
            ):
                raise click.ClickException(f"{statistics} does not have {done_count} skipped records")
            return SimpleNamespace(
                start_time=start_time,
                end_time=time.monotonic(),
                first_batch_seconds=first_batch_seconds,
                registered_count=statistics.registered_record_count,
                asked_count=sum(call[-1] for call in calls),
            )

    return uvloop.run(join_run())


async def measure_phases(options, job):
    loop, context, phases = asyncio.get_running_loop(), multiprocessing.get_context("spawn"), {}
    async with contextlib.AsyncExitStack() as stack:
        testbed = await stack.enter_async_context(start_testbed(options))
        await wait_until_loaded(testbed)
        await stack.enter_async_context(keep_runs_uncached(testbed))
        if job.preload_count:
            print_results({"disk_limit_reads_per_second": measure_disk_reads(list_preloaded_runs(options))})
        pool = stack.enter_context(concurrent.futures.ProcessPoolExecutor(1 + JOINER_COUNT, context))
        stop_event = stack.enter_context(context.Manager()).Event()
        stack.callback(stop_event.set)
        run_seconds = (
            30 + job.join_timeout_seconds + 3 * job.phase_seconds
            if job.preload_count and job.join_record_count
            else 60
        )
        record_count = int(BYSTANDER_RECORDS_PER_SECOND * run_seconds)
        members = testbed.create_members(BYSTANDER_COUNT)
        bystanders = loop.run_in_executor(pool, run_bystanders, members, record_count, stop_event)
        while (await wait_until_loaded(testbed))["registered_tags_total"] < BYSTANDER_COUNT * record_count:
            await asyncio.wait([bystanders], timeout=1)
            if bystanders.done():
                await bystanders
        await asyncio.sleep(3)
        start_time = time.monotonic()
        await asyncio.sleep(job.phase_seconds)
        phases["quiet"] = SimpleNamespace(start_time=start_time, end_time=time.monotonic()), {}

        async def run_phase(name, joiners, *arguments):
            start_usage = read_usage(testbed)
            results = await asyncio.gather(
                *(
                    loop.run_in_executor(pool, run_joiner, credentials, member, job, directory, *arguments)
                    for credentials, member, directory in joiners
                )
            )
            usage, result = read_usage(testbed) - start_usage, results[0]
            seconds, tag_count = result.end_time - result.start_time, sum(r.registered_count for r in results)
            figures = {
                "seconds": seconds,
                "first_batch_seconds": result.first_batch_seconds,
                "tags_per_second": tag_count / seconds,
                "registered_count": tag_count,
                "asked_count": sum(result.asked_count for result in results),
                "device_reads_per_second": usage["device_reads"] / seconds,
                "registry_cores": (usage["user"] + usage["system"]) / seconds,
            }
            phases[name] = result, figures

        joiners = [
            (credentials, member, stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory)))
            for member, credentials in enumerate(testbed.create_members(1 + JOINER_COUNT), BYSTANDER_COUNT)
        ]
        if job.preload_count and job.join_record_count:
            await run_phase("join", joiners[:1], job.join_timeout_seconds)
            await run_phase("rejoin", joiners[:1], job.phase_seconds)
            await run_phase("storm", joiners[1:], job.phase_seconds, job.storm_tags_per_second / JOINER_COUNT)
        stop_event.set()
        calls, trained_ids = await bystanders
        await check_model(testbed.router, trained_ids)
        memory_bytes = sum(psutil.Process(pid).memory_full_info().uss for pid in testbed.pids.values())
    for name, (phase, figures) in phases.items():
        seconds = calls[
            (calls[:, 0] >= phase.start_time) & (calls[:, 0] < phase.end_time) & (calls[:, 2] > 0), 1
        ]
        p50_ms, p99_ms = 1000 * np.percentile(seconds, [50, 99])
        print(name, end=": ")
        print_results({"claim_count": len(seconds), "claim_p50_ms": p50_ms, "claim_p99_ms": p99_ms} | figures)
    print_results({"server_memory_gb": memory_bytes / 1e9})


@click.command(help=__doc__)
@click.option("--preload", "preload_count", default=600_000_000)
@click.option("--directory", required=True, type=click.Path(exists=True, file_okay=False))
@click.option("--shards", "shard_count", type=int)
@click.option("--join-records", "join_record_count", default=50_000_000, help="0 for only the bystanders.")
@click.option("--join-timeout", "join_timeout_seconds", default=240.0)
@click.option("--storm-tags-per-second", default=2_200_000 / 6, help="Default: one of six machines' share.")
@click.option("--phase-seconds", default=20.0)
@click.option("--set", "lines", multiple=True, metavar="SECTION.KEY=VALUE")
def main(directory, shard_count, lines, **fields):
    overrides = tomllib.loads("\n".join(lines))
    defaults = {"index": COLD_SETTINGS["index"], "shard": {"idle_checkpoint_seconds": 60.0}}
    options = BenchOptions(
        register=True,
        shard_count=shard_count,
        directory=directory,
        settings={name: defaults.get(name, {}) | overrides.get(name, {}) for name in {*defaults, *overrides}},
        preload_count=fields["preload_count"],
        preload_directory=directory,
    )
    asyncio.run(measure_phases(options, SimpleNamespace(**fields)))


if __name__ == "__main__":
    main()
