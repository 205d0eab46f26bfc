"""What a record costs the registry over its whole life, with production clients and pre-tagged records.

    python -m benchmarks.registry_cost [--tags-per-second 60000] [--cold --preload 100000000]

Each member's third of shared records comes from a pool of twice the job's size. With `--cold`, memtables are
flushed every 1 MiB and all buckets are kept out of the page cache, as in an index far larger than the RAM.
`device_reads_per_record` counts the whole machine's reads. The final model proves that each distinct record
was trained once.
"""

import asyncio
import collections
import concurrent.futures
import contextlib
import json
import mmap
import multiprocessing
import time
import tomllib
from pathlib import Path
from types import SimpleNamespace

import click
import numpy as np
import psutil
import uvloop

from benchmarks.preloaded_runs import evict_runs, sum_index_metric, wait_until_loaded
from bodega import AsyncClient
from bodega.bench.options import BenchOptions
from bodega.bench.testbed import start_testbed
from bodega.bench.workload import FIRST_UNIQUE_ID, compute_tags
from bodega.client.fake_trainer import FAKE_TENSOR_LENGTH, FAKE_TENSOR_NAME
from bodega.cluster.model import download_newest_model
from bodega.protocol.ledger_messages import GetLedgerSummary, GetModelVersion
from bodega.protocol.tensors import decode_tensors
from bodega.protocol.topology import ProcessRole
from bodega.transport.tls import create_runtime

WINDOW_RECORD_COUNT = 4096
COLD_SETTINGS = {
    "shard": {"checkpoint_log_bytes": 2**20},
    "index": {"direct_reads": True, "scrub_interval_seconds": 3600.0},
}


def print_results(results):
    print(json.dumps({name: round(value, 3) for name, value in results.items()}), flush=True)


class IdCorpus:
    """A record is an integer id, and has no text."""

    def __init__(self, record_ids, shard_count, tags_per_second=float("inf")):
        self.record_ids = record_ids
        self._tags = compute_tags(record_ids, shard_count)
        self._tags_per_second = tags_per_second

    async def iter_tags(self):
        start_time = time.monotonic()
        for start in range(0, len(self._tags), WINDOW_RECORD_COUNT):
            await asyncio.sleep(start_time + start / self._tags_per_second - time.monotonic())
            yield self._tags[start : start + WINDOW_RECORD_COUNT]

    def read_records(self, record_indexes):
        return SimpleNamespace(texts=[""] * len(record_indexes), rows=[], check_records=lambda _: None)


def generate_record_ids(member, job):
    generator = np.random.default_rng(member)
    record_count = job.record_count // job.member_count
    shared_count = 0 if job.duplicates == "none" else record_count // 3
    if job.duplicates == "uniform":  # Four holders on average.
        shared_ids = generator.integers(job.record_count // 12, size=shared_count)
    else:
        shared_ids = ((2 * job.record_count) ** generator.random(shared_count)).astype(np.int64)
    unique_ids = FIRST_UNIQUE_ID + member * record_count + np.arange(record_count - shared_count)
    return generator.permutation(np.concatenate([shared_ids, unique_ids])).view(np.uint64)


def compute_delta(record_ids):
    delta = np.zeros(FAKE_TENSOR_LENGTH, np.uint64)
    np.add.at(delta, record_ids % np.uint64(FAKE_TENSOR_LENGTH), compute_tags(record_ids, 1)[:, 0])
    return delta.view(np.int64)


async def train_corpus(client, corpus, records_per_second=float("inf")):
    """Return the ids of each accepted update."""
    updates = []
    async for task in client.iter_tasks(4096):
        record_ids = np.zeros(0, np.uint64)
        async for batch in task.iter_batches(1024):
            record_ids = np.append(record_ids, corpus.record_ids[batch.record_indexes])
            await asyncio.sleep(len(batch) / records_per_second)
        if (await task.submit({FAKE_TENSOR_NAME: compute_delta(record_ids)})).accepted:
            updates.append(record_ids)
    return updates


def run_member(credentials, member, job):
    """Return the CPU seconds of the client."""
    corpus = IdCorpus(generate_record_ids(member, job), credentials.manifest.shard_count, job.tags_per_second)

    async def train_member():
        async with AsyncClient.from_parts(credentials, corpus, create_runtime(credentials.tls)) as client:
            await train_corpus(client, corpus, job.records_per_second)

    start_seconds = time.process_time()
    uvloop.run(train_member())
    return time.process_time() - start_seconds


def list_registry_pids(testbed):
    return [testbed.pids[name] for name in testbed.router.topology.get_process_names(ProcessRole.REGISTRY)]


def read_usage(testbed):
    usage = collections.Counter(device_reads=psutil.disk_io_counters().read_count)
    for process in map(psutil.Process, list_registry_pids(testbed)):
        fault_count = int(Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[7])
        times, read_bytes = process.cpu_times(), process.io_counters().read_bytes
        usage.update(user=times.user, system=times.system, faults=fault_count, read_bytes=read_bytes)
    return usage


@contextlib.asynccontextmanager
async def keep_runs_uncached(testbed):
    async def evict_new_runs():
        evicted_paths = set()
        while True:
            with contextlib.suppress(OSError):  # A merge has deleted or unmapped the run.
                paths = set(testbed.cluster.path.rglob("*.run"))
                # A run that is still being written has dirty pages, so new ones are evicted for a while.
                new_paths = {
                    p for p in paths if p not in evicted_paths or time.time() < p.stat().st_mtime + 1
                }
                await asyncio.to_thread(evict_runs, dict.fromkeys(new_paths, 0), list_registry_pids(testbed))
                evicted_paths = paths
            await asyncio.sleep(0.1)

    task = asyncio.create_task(evict_new_runs())
    try:
        yield
    finally:
        task.cancel()


async def check_model(router, record_ids):
    summary = await router.call_leader(GetLedgerSummary())
    await router.call_leader(GetModelVersion(summary.accepted_update_count, 30.0))
    _, data = await download_newest_model(router, 30.0)
    if not np.array_equal(decode_tensors(data)[FAKE_TENSOR_NAME], compute_delta(np.unique(record_ids))):
        raise click.ClickException("the model is not the sum of the distinct records")
    return summary


async def measure_job(options, job):
    loop = asyncio.get_running_loop()
    async with contextlib.AsyncExitStack() as stack:
        testbed = await stack.enter_async_context(start_testbed(options))
        await wait_until_loaded(testbed)
        if job.cold:
            await stack.enter_async_context(keep_runs_uncached(testbed))
        context = multiprocessing.get_context("spawn")
        pool = stack.enter_context(concurrent.futures.ProcessPoolExecutor(job.member_count, context))
        await asyncio.gather(*(loop.run_in_executor(pool, time.sleep, 1) for _ in range(job.member_count)))
        start_usage, start_time = read_usage(testbed), time.monotonic()
        client_seconds = await asyncio.gather(
            *(
                loop.run_in_executor(pool, run_member, credentials, member, job)
                for member, credentials in enumerate(testbed.create_members(job.member_count))
            )
        )
        usage, elapsed_seconds = read_usage(testbed) - start_usage, time.monotonic() - start_time
        metrics = await wait_until_loaded(testbed)
        record_ids = np.concatenate([generate_record_ids(member, job) for member in range(job.member_count)])
        summary = await check_model(testbed.router, record_ids)
    million_count = len(record_ids) / 1e6
    print_results(
        {
            "records_per_second": len(record_ids) / elapsed_seconds,
            "duplicate_fraction": 1 - summary.accepted_record_count / len(record_ids),
            "claims_per_million": metrics["claim_requests_total"] / million_count,
            "registrations_per_record": metrics["registered_tags_total"] / len(record_ids),
            "bucket_reads_per_record": sum_index_metric(metrics, "bucket_read_count") / len(record_ids),
            "lookup_reads_per_record": sum_index_metric(metrics, "disk_read_count") / len(record_ids),
            "read_pages_per_record": usage["read_bytes"] / mmap.PAGESIZE / len(record_ids),
            "device_reads_per_record": usage["device_reads"] / len(record_ids),
            "page_faults_per_million": usage["faults"] / million_count,
            "client_cpu_seconds_per_million": sum(client_seconds) / million_count,
            "registry_user_seconds_per_million": usage["user"] / million_count,
            "registry_cpu_seconds_per_million": (usage["user"] + usage["system"]) / million_count,
        }
    )


@click.command(help=__doc__)
@click.option("--records", "record_count", default=12_000_000)
@click.option("--members", "member_count", default=16)
@click.option("--duplicates", type=click.Choice(["zipf", "uniform", "none"]), default="zipf")
@click.option("--tags-per-second", default=60_000.0, help="Of each member's tagging.")
@click.option("--records-per-second", default=float("inf"), help="Of each member's trainer.")
@click.option("--cold", is_flag=True)
@click.option("--preload", "preload_count", default=0, help="Other tags that are registered and done.")
@click.option("--directory", type=click.Path(exists=True, file_okay=False), help="Keeps the preloaded runs.")
@click.option("--shards", "shard_count", type=int)
@click.option("--set", "lines", multiple=True, metavar="SECTION.KEY=VALUE")
def main(preload_count, directory, shard_count, lines, **fields):
    job = SimpleNamespace(**fields)
    overrides, defaults = tomllib.loads("\n".join(lines)), COLD_SETTINGS if job.cold else {}
    settings = {name: defaults.get(name, {}) | overrides.get(name, {}) for name in {*defaults, *overrides}}
    settings["shard"] = {"idle_checkpoint_seconds": 60.0} | settings.get("shard", {})  # The default.
    options = BenchOptions(
        register=True,
        shard_count=shard_count,
        directory=directory,
        settings=settings,
        preload_count=preload_count,
        preload_directory=directory,
    )
    asyncio.run(measure_job(options, job))


if __name__ == "__main__":
    main()
