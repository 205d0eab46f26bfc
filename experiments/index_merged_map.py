"""Separate `done` and `registrants` maps against one exact map that holds both, on a leader.

All tags are registered and half are done. The merged map is modelled by a DONE index in its best
case, after a full merge: one entry per tag. A third of the tags of a claim are done, and the others
only registered. Of the tags of a registration, a third are known.

    taskset -c 0 python -m experiments.index_merged_map
"""

import asyncio
import tempfile
import time
from pathlib import Path

import click
import numpy as np

from bodega.index.tag_index import IndexKind, IndexSettings, TagIndex
from bodega.index.warmup import compile_kernels
from bodega.runtime.disk import Disk
from experiments.index_cpu import BATCH_SIZE, derive_tags, print_results

RUN_COUNT = 5
BATCH_COUNT = 2000


async def build_index(directory, kind, tag_count):
    index = await TagIndex.open(directory, kind, None, Disk(), IndexSettings(large_run_entry_count=1))
    await index.enable_lookups()
    for numbers in np.array_split(np.arange(tag_count), RUN_COUNT):
        await index.preload_tags([derive_tags(numbers)], 60_000 if kind is IndexKind.REGISTRANTS else 2**23)
    while index.get_metrics()["unloaded_filter_count"]:
        await index.flush_memtable()
    return index


async def measure_operation(indexes, known_end, other_start, other_end):
    """Look each tag up in the first index and, if it is absent there, in the next."""
    generator = np.random.default_rng(0)
    seconds = 0.0
    read_count = -sum(index.get_metrics()["bucket_read_count"] for index in indexes)
    for _ in range(BATCH_COUNT):
        numbers = generator.integers(other_start, other_end, size=BATCH_SIZE)
        numbers[::3] = generator.integers(known_end, size=len(numbers[::3]))
        tags = derive_tags(numbers)
        start = time.process_time()
        for index in indexes:
            tags = tags.compress(await index.lookup_values(tags) == 0, axis=0)
        seconds += time.process_time() - start
    read_count += sum(index.get_metrics()["bucket_read_count"] for index in indexes)
    return seconds / BATCH_COUNT / BATCH_SIZE * 1e9, read_count / BATCH_COUNT / BATCH_SIZE


@click.command(help=__doc__)
@click.option("--tag-count", default=50_000_000)
def main(tag_count):
    async def run_benchmark(directory):
        done = await build_index(directory / "done", IndexKind.DONE, tag_count // 2)
        registrants = await build_index(directory / "registrants", IndexKind.REGISTRANTS, tag_count)
        merged = await build_index(directory / "merged", IndexKind.DONE, tag_count)
        for indexes in [[done, registrants], [merged]] * 3:
            claim = await measure_operation(indexes[:1], tag_count // 2, tag_count // 2, tag_count)
            registration = await measure_operation(indexes, tag_count, 2**40, 2**62)
            results = {"map_count": len(indexes)}
            results |= dict(zip(["claim_ns", "claim_reads"], claim, strict=True))
            results |= dict(zip(["registration_ns", "registration_reads"], registration, strict=True))
            print_results(results)
        for index in (done, registrants, merged):
            print_results({"disk_bytes_per_entry": index.get_metrics()["disk_bytes"] / index.tag_count})
            await index.close()

    compile_kernels()
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_benchmark(Path(directory)))


if __name__ == "__main__":
    main()
