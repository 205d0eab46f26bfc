"""A `done` index that is much larger than its page cache: open time, failover and cold lookups.

    taskset -c 0 python -m benchmarks.index_scale --tag-count 1000000000 --directory /data/index

The index is built by the checkpoints and merges of a follower (20 bytes of disk per tag), and reused
if the directory has one. Each round of lookups starts with nothing in the page cache and ends when
it has read `--cache-bytes-per-tag`, so the cap needs no privileges. Page reclaim is not measured.
"""

import asyncio
import contextlib
import itertools
import os
import time
from pathlib import Path

import click
import msgspec
import numpy as np

from benchmarks.index_cpu import (
    BATCH_SIZE,
    draw_batch,
    measure_writes,
    print_results,
    verify_values,
    wait_until_idle,
)
from bodega.index.tag_index import IndexKind, IndexManifest, IndexSettings, TagIndex
from bodega.index.warmup import compile_kernels
from bodega.runtime.disk import Disk

CHECKPOINT_TAG_COUNT = 2_000_000
HIT_FRACTION = 0.25


@contextlib.asynccontextmanager
async def open_index(directory, manifest, direct_reads=False):
    for name in manifest.file_names if manifest else []:
        with (directory / name).open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    start = time.perf_counter()
    index = await TagIndex.open(
        directory, IndexKind.DONE, manifest, Disk(), IndexSettings(direct_reads=direct_reads)
    )
    open_seconds = time.perf_counter() - start
    async with asyncio.TaskGroup() as group:
        maintenance = group.create_task(index.run_maintenance())
        yield index, open_seconds
        maintenance.cancel()
    await index.close()


async def build_index(directory, tag_count):
    async with open_index(directory, None) as (index, _):
        start = time.perf_counter()
        write_ns = await measure_writes(index, tag_count, CHECKPOINT_TAG_COUNT)
        manifest = await wait_until_idle(index)
        metrics = index.get_metrics()
    print_results(
        {
            "build_seconds": time.perf_counter() - start,
            "write_ns": write_ns,
            "write_amplification": 1 + metrics["merged_bytes"] / metrics["flushed_bytes"],
            "disk_bytes_per_tag": metrics["disk_bytes"] / tag_count,
            "run_count": metrics["run_count"],
        }
    )
    return manifest


async def run_lookups(index, batches, concurrency, should_continue):
    """Consume `batches`, and return the (start time, latency) of each."""
    samples = []

    async def run_client():
        while batches and should_continue():
            tags, expected = batches.pop()
            start = time.perf_counter()
            values = await index.lookup_values(tags)
            samples.append((start, time.perf_counter() - start))
            verify_values(values, expected)
            await asyncio.sleep(0)

    await asyncio.gather(*(run_client() for _ in range(concurrency)))
    return samples


def summarize_latency(samples):
    milliseconds = [1000 * latency for _, latency in samples]
    return {"p50_ms": np.percentile(milliseconds, 50), "p99_ms": np.percentile(milliseconds, 99)}


async def measure_failover(directory, manifest, batches):
    async with open_index(directory, manifest) as (index, open_seconds):
        start = time.perf_counter()
        await index.enable_lookups()
        enable_seconds = time.perf_counter() - start
        samples = await run_lookups(index, batches, 4, lambda: index.get_metrics()["unloaded_filter_count"])
        load_seconds = time.perf_counter() - start
        filter_bytes_per_tag = index.get_metrics()["filter_bytes"] / index.tag_count
    print_results(
        {
            "open_seconds": open_seconds,
            "enable_seconds": enable_seconds,
            "filter_load_seconds": load_seconds,
            "filter_bytes_per_tag": filter_bytes_per_tag,
        }
    )
    for second in range(int(load_seconds) + 1):
        if window := [sample for sample in samples if int(sum(sample) - start) == second]:
            print_results({"second": second, "lookups": len(window) * BATCH_SIZE} | summarize_latency(window))


async def measure_cold_lookups(directory, manifest, batches, concurrency, max_read_count, direct_reads):
    samples, seconds, cpu_seconds, disk_read_count, bucket_read_count = [], 0.0, 0.0, 0, 0
    while batches:
        async with open_index(directory, manifest, direct_reads) as (index, _):
            await index.enable_lookups()
            await wait_until_idle(index)
            start, cpu_start = time.perf_counter(), time.process_time()
            samples += await run_lookups(
                index, batches, concurrency, lambda: index.get_metrics()["disk_read_count"] < max_read_count
            )
            seconds += time.perf_counter() - start
            cpu_seconds += time.process_time() - cpu_start
            disk_read_count += index.get_metrics()["disk_read_count"]
            bucket_read_count += index.get_metrics()["bucket_read_count"]
    lookup_count = len(samples) * BATCH_SIZE
    print_results(
        {
            "direct_reads": direct_reads,
            "concurrency": concurrency,
            "lookups_per_second": lookup_count / seconds,
            "cpu_ns": cpu_seconds / lookup_count * 1e9,
            "bucket_reads_per_lookup": bucket_read_count / lookup_count,
            "disk_reads_per_lookup": disk_read_count / lookup_count,
        }
        | summarize_latency(samples)
    )


@click.command(help=__doc__)
@click.option("--tag-count", default=100_000_000, type=click.IntRange(CHECKPOINT_TAG_COUNT))
@click.option("--directory", required=True, type=click.Path(file_okay=False, path_type=Path))
@click.option("--cache-bytes-per-tag", default=0.6)
@click.option("--batch-count", default=500)
def main(tag_count, directory, cache_bytes_per_tag, batch_count):
    generator = np.random.default_rng()

    def draw_batches(count):
        return [draw_batch(generator, tag_count, HIT_FRACTION) for _ in range(count)]

    async def run_benchmark():
        manifest_path = directory / f"manifest-{tag_count}.json"
        if not manifest_path.exists():
            if directory.exists() and any(directory.iterdir()):
                raise click.UsageError(f"{directory} is not empty and has no index of {tag_count} tags")
            manifest_path.write_bytes(msgspec.json.encode(await build_index(directory, tag_count)))
        manifest = msgspec.json.decode(manifest_path.read_bytes(), type=IndexManifest)
        await measure_failover(directory, manifest, draw_batches(4000))
        max_read_count = cache_bytes_per_tag * tag_count / 4096
        for concurrency, direct_reads in itertools.product((1, 4), (False, True)):
            batches = draw_batches(batch_count)
            await measure_cold_lookups(
                directory, manifest, batches, concurrency, max_read_count, direct_reads
            )

    compile_kernels()
    asyncio.run(run_benchmark())


if __name__ == "__main__":
    main()
