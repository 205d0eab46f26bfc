"""CPU time per tag of an index that stays in the page cache, kernel time and worker threads included.

taskset -c 0 python -m experiments.index_cpu --tag-count 100000000
"""

import asyncio
import json
import tempfile
import time
from pathlib import Path

import click
import numpy as np

from bodega.index.tag_index import IndexKind, IndexSettings, TagIndex
from bodega.index.warmup import compile_kernels
from bodega.runtime.disk import Disk

BATCH_SIZE = 1000
UPDATE_SIZE = 10_000
MULTIPLIERS = np.array([0x9E3779B97F4A7C15, 0xC2B2AE3D27D4EB4F], np.uint64)


def derive_tags(numbers):
    """Return the distinct tag of each record number, so that no list of tags needs to be stored."""
    tags = np.multiply.outer(numbers.view(np.uint64), MULTIPLIERS)
    tags.setflags(write=False)
    return tags


def compute_values(numbers):
    return numbers // UPDATE_SIZE + 1


def draw_batch(generator, tag_count, hit_fraction, batch_size=BATCH_SIZE):
    """Return tags and their expected values in an index that holds records 0 to `tag_count` - 1."""
    is_hit = generator.random(batch_size) < hit_fraction
    numbers = generator.integers(max(tag_count, 1), size=batch_size)
    numbers[~is_hit] = generator.integers(2**40, 2**62, size=batch_size - is_hit.sum())
    return derive_tags(numbers), np.where(is_hit, compute_values(numbers), 0)


def verify_values(values, expected):
    if not np.array_equal(values, expected):
        raise SystemExit(f"{np.count_nonzero(values != expected)} lookups returned a wrong value")


async def wait_until_idle(index):
    """Wait for maintenance to finish, and return the final manifest."""
    while True:
        manifest = await index.flush_memtable()
        index.delete_retired_files(manifest)
        metrics = index.get_metrics()
        if not (metrics["pending_merge_count"] or metrics["unloaded_filter_count"] or index.needs_checkpoint):
            await index.flush_memtable()  # Pays for closing the deleted files.
            return manifest
        await asyncio.sleep(0.1)


async def measure_writes(index, tag_count, checkpoint_tag_count):
    """Return CPU nanoseconds per tag, without the time that generating the tags takes."""
    start, generation_seconds = time.process_time(), 0.0
    for first in range(0, tag_count, UPDATE_SIZE):
        generation_start = time.thread_time()
        tags = derive_tags(np.arange(first, first + UPDATE_SIZE))
        generation_seconds += time.thread_time() - generation_start
        index.add_tags(tags, int(compute_values(first)))
        if index.memtable_tag_count >= checkpoint_tag_count:
            index.delete_retired_files(await index.flush_memtable())
    await wait_until_idle(index)
    return (time.process_time() - start - generation_seconds) / tag_count * 1e9


async def measure_lookups(index, tag_count, hit_fraction, batch_size, batch_count):
    generator = np.random.default_rng()
    seconds = 0.0
    for _ in range(batch_count):
        tags, expected = draw_batch(generator, tag_count, hit_fraction, batch_size)
        start = time.process_time()
        values = await index.lookup_values(tags)
        seconds += time.process_time() - start
        verify_values(values, expected)
    return seconds / (batch_count * batch_size) * 1e9


async def measure_reads(index, tag_count, checkpoint_tag_count, batch_count):
    results = {"filter_bytes_per_tag": index.get_metrics()["filter_bytes"] / tag_count}
    # A half-full memtable, as at an average moment.
    for first in range(tag_count, tag_count + checkpoint_tag_count // 2, UPDATE_SIZE):
        index.add_tags(derive_tags(np.arange(first, first + UPDATE_SIZE)), 1)
    await measure_lookups(index, tag_count, 1, BATCH_SIZE, batch_count // 4)  # Maps the pages.
    for name, hit_fraction, batch_size in [
        ("absent_ns", 0, BATCH_SIZE),
        ("present_ns", 1, BATCH_SIZE),
        ("quarter_hits_ns", 0.25, BATCH_SIZE),
        ("quarter_hits_in_batches_of_100_ns", 0.25, 100),
    ]:
        results[name] = await measure_lookups(index, tag_count, hit_fraction, batch_size, batch_count)
    return results


async def measure_index(index, tag_count, checkpoint_tag_count, is_leader, batch_count=2000):
    """Works on any object with the interface of `TagIndex`."""
    async with asyncio.TaskGroup() as group:
        maintenance = group.create_task(index.run_maintenance())
        if is_leader:
            await index.enable_lookups()
        results = {"write_ns": await measure_writes(index, tag_count, checkpoint_tag_count)}
        metrics = index.get_metrics()
        results["disk_bytes_per_tag"] = metrics["disk_bytes"] / tag_count
        results["write_amplification"] = 1 + metrics["merged_bytes"] / metrics["flushed_bytes"]
        results["run_count"] = metrics["run_count"]
        if is_leader:
            results |= await measure_reads(index, tag_count, checkpoint_tag_count, batch_count)
        maintenance.cancel()
    await index.close()
    return results


def print_results(results):
    print(json.dumps({name: round(value, 3) for name, value in results.items()}), flush=True)


@click.command(help=__doc__)
@click.option("--tag-count", default=100_000_000, type=click.IntRange(UPDATE_SIZE))
@click.option("--checkpoint-tag-count", default=2_000_000)
@click.option("--kind", default="done", type=click.Choice(["done", "holders"]))
@click.option("--leader", "is_leader", is_flag=True, help="Keep lookups enabled, and measure them too.")
def main(tag_count, checkpoint_tag_count, kind, is_leader):
    async def run_benchmark(directory):
        index = await TagIndex.open(directory, IndexKind(kind), None, Disk(), IndexSettings())
        return await measure_index(index, tag_count, checkpoint_tag_count, is_leader)

    compile_kernels()
    with tempfile.TemporaryDirectory() as directory:
        print_results(asyncio.run(run_benchmark(Path(directory))))


if __name__ == "__main__":
    main()
