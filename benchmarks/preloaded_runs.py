"""Helpers of the benchmarks on a preloaded index: list its runs, evict them and measure their disk.

Eviction needs CAP_SYS_NICE, and charges its cost to the caller instead of the servers.
"""

import asyncio
import ctypes
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from bodega.cluster.health.status import poll_cluster
from bodega.index.direct_reader import DirectReader
from bodega.index.run_format import compute_line_offset
from bodega.runtime.checked_file import read_checked_file
from bodega.shard.storage import CHECKPOINT_FILE_NAME, FORMAT_VERSION, Checkpoint

PROCESS_MADVISE, MADV_PAGEOUT = 440, 21
LIBC = ctypes.CDLL(None, use_errno=True)


def list_preloaded_runs(options):
    """Return the offset of the first bucket of each preloaded run, by path."""
    runs = {}
    pattern = f"preload-{options.preload_count}-*-{int(options.register)}/*/{CHECKPOINT_FILE_NAME}"
    for path in Path(options.preload_directory).glob(pattern):
        checkpoint = read_checked_file(path, Checkpoint, FORMAT_VERSION)
        for manifest in (checkpoint.done, checkpoint.registrants):
            for name, run in zip(manifest.file_names, manifest.runs, strict=True):
                runs[path.parent / name] = compute_line_offset(run.bucket_count + 1) & -mmap.PAGESIZE
    return runs


def evict_runs(offsets, pids):
    """Evict each file from its offset on. POSIX_FADV_DONTNEED skips mapped pages, so page those out first."""
    offsets_by_inode = {path.stat().st_ino: offset for path, offset in offsets.items()}
    for pid in pids:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            addresses, _, _, _, inode, *_ = line.split()
            if ".run" in line and int(inode) in offsets_by_inode:
                start, end = (int(address, 16) for address in addresses.split("-"))
                page_out_range(pid, start + offsets_by_inode[int(inode)], end)
    for path, offset in offsets.items():
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), offset, 0, os.POSIX_FADV_DONTNEED)


def page_out_range(pid, start, end):
    with open(os.pidfd_open(pid), "rb", buffering=0) as process_file:
        for address in range(start, end, 2**30):
            vector = (ctypes.c_size_t * 2)(address, min(end - address, 2**30))
            if LIBC.syscall(PROCESS_MADVISE, process_file.fileno(), vector, 1, MADV_PAGEOUT, 0) < 0:
                raise OSError(ctypes.get_errno(), f"process_madvise failed for {pid=}")


def measure_disk_reads(paths, thread_count=4, duration_seconds=1.5):
    """Return the rate of bare random reads of 4 KiB, which is the limit for cold lookups."""

    def count_reads(path):
        reader, generator, read_count = DirectReader(), np.random.default_rng(), 0
        with open(os.open(path, os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as file:
            while time.monotonic() < start_time + duration_seconds:
                offsets = generator.integers(path.stat().st_size // 4096, size=250) * 4096
                reader.read_ranges(np.full(250, file.fileno()), offsets, np.full(250, 4096))
                read_count += 250
        return read_count

    start_time = time.monotonic()
    with ThreadPoolExecutor(thread_count) as executor:
        return sum(executor.map(count_reads, sorted(paths)[:thread_count])) / duration_seconds


async def wait_until_loaded(testbed):
    """Return the shards' metrics once every shard has a leader that has loaded its filters and prefetched."""
    while True:
        poll = await poll_cluster(testbed.router)
        metrics = testbed.sum_shard_metrics(poll)
        leaders = [poll.find_leader(group) for group in testbed.shard_groups]
        is_led = all(leader and leader.metrics.get("claim_table_bytes") for leader in leaders)
        pending_names = ("unloaded_filter_count", "pending_prefetch_bytes")
        if is_led and not any(sum_index_metric(metrics, name) for name in pending_names):
            return metrics
        await asyncio.sleep(0.1)


def sum_index_metric(metrics, name):
    return metrics[f"done_index_{name}"] + metrics[f"registrants_index_{name}"]
