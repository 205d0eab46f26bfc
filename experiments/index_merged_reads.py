"""Deferred lookups in position order with merged reads, against plain deep queues of random reads.

    python -m experiments.index_merged_reads LARGE_FILE

Rejected for a single join (journal/index-beyond-memory.md); index/sweep.py merges the reads of a mass join.
Each row draws hits of 800 bytes, the size of a bucket, at one density. Both designs read with O_DIRECT in two
threads; the merged one joins hits up to `--max-gap` apart.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import numpy as np

from bodega.index.direct_reader import QUEUE_DEPTH, DirectReader

BUCKET_BYTES = 800
MAX_READ_BYTES = 2**18
MAX_HIT_COUNT = 150_000
THREAD_COUNT = 2


def merge_reads(offsets, max_gap_bytes):
    offsets = np.sort(offsets)
    is_first = np.ones(len(offsets), np.bool_)
    is_first[1:] = (np.diff(offsets) > max_gap_bytes) | (np.diff(offsets // MAX_READ_BYTES) > 0)
    starts = offsets[is_first]
    return starts, offsets[np.roll(is_first, -1)] + BUCKET_BYTES - starts


def measure_reads(descriptor, offsets, sizes):
    """Return the elapsed and the CPU seconds."""
    depth = max(16, min(QUEUE_DEPTH, int(2**22 // sizes.mean())))

    def read_part(thread):
        for start in range(thread * depth, len(offsets), THREAD_COUNT * depth):
            rows = slice(start, start + depth)
            readers[thread].read_ranges(np.full(len(offsets[rows]), descriptor), offsets[rows], sizes[rows])

    readers = [DirectReader() for _ in range(THREAD_COUNT)]
    start_times = np.array([time.monotonic(), time.process_time()])
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(read_part, range(THREAD_COUNT)))
    return np.array([time.monotonic(), time.process_time()]) - start_times


@click.command(help=__doc__)
@click.argument("path", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--max-gap", "max_gap_bytes", default=16_384)
def main(path, max_gap_bytes):
    generator, file_bytes = np.random.default_rng(0), path.stat().st_size - 2 * BUCKET_BYTES
    with open(os.open(path, os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as file:
        for kilobytes_per_hit in (2, 4, 8, 16, 32, 78, 512, 4096):
            hit_count = min(MAX_HIT_COUNT, file_bytes // (1000 * kilobytes_per_hit))
            range_bytes = hit_count * 1000 * kilobytes_per_hit
            offsets = generator.integers(range_bytes, size=hit_count)
            designs = {
                "plain": (generator.integers(file_bytes, size=hit_count), np.full(hit_count, BUCKET_BYTES)),
                "merged": merge_reads(offsets, max_gap_bytes),
            }
            for name, (starts, sizes) in designs.items():
                seconds, cpu_seconds = measure_reads(file.fileno(), starts, sizes)
                print(
                    f"a hit per {kilobytes_per_hit} kB, {name}: {hit_count / seconds:,.0f} hits/s, "
                    f"{len(starts) / hit_count:.2f} reads, {cpu_seconds / hit_count * 1e6:.2f} CPU-us each"
                )


if __name__ == "__main__":
    main()
