"""How long flushes, merges and table growth delay a leader's lookups, under an open-loop load.

Each request looks up 1,000 tags, a quarter of them present, and then adds 1,000. Latency counts from
the scheduled start.

    taskset -c 0 python -m benchmarks.index_latency
"""

import asyncio
import tempfile
import time
from pathlib import Path

import click
import numpy as np

from benchmarks.index_cpu import (
    BATCH_SIZE,
    compute_values,
    derive_tags,
    draw_batch,
    print_results,
    verify_values,
)
from bodega.index.tag_index import IndexKind, IndexSettings, TagIndex
from bodega.index.warmup import compile_kernels
from bodega.runtime.disk import Disk


async def save_checkpoint(index, flush):
    index.delete_retired_files(await flush)


async def measure_latency(directory, tags_per_second, duration_seconds):
    index = await TagIndex.open(directory, IndexKind.DONE, None, Disk(), IndexSettings())
    await index.enable_lookups()
    generator = np.random.default_rng()
    milliseconds = []
    async with asyncio.TaskGroup() as group:
        maintenance = group.create_task(index.run_maintenance())
        start = time.perf_counter()
        for tag_count in range(0, tags_per_second * duration_seconds, BATCH_SIZE):
            tags, expected = draw_batch(generator, tag_count, 0.25 if tag_count else 0)
            new_tags = derive_tags(np.arange(tag_count, tag_count + BATCH_SIZE))
            scheduled = start + tag_count / tags_per_second
            await asyncio.sleep(scheduled - time.perf_counter())
            verify_values(await index.lookup_values(tags), expected)
            index.add_tags(new_tags, compute_values(tag_count))
            milliseconds.append(1000 * (time.perf_counter() - scheduled))
            if index.memtable_tag_count >= 2_000_000:
                group.create_task(save_checkpoint(index, index.flush_memtable()))
        maintenance.cancel()
    results = {f"p{rank}_ms": np.percentile(milliseconds, rank) for rank in (50, 99, 99.9, 100)}
    metrics = index.get_metrics()
    print_results(results | {name: metrics[name] for name in ("merge_count", "run_count", "memtable_bytes")})
    await index.close()


@click.command(help=__doc__)
@click.option("--tags-per-second", default=1_000_000)
@click.option("--duration-seconds", default=40)
def main(tags_per_second, duration_seconds):
    compile_kernels()
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(measure_latency(Path(directory), tags_per_second, duration_seconds))


if __name__ == "__main__":
    main()
