"""A cluster with a preloaded index, through the real protocol: throughput, latency, failover and restart.

    python -m benchmarks.size_cluster --preload 1000000000 --directory /data --server-cpus 0-5

The preloaded runs stay in `--directory` for the next call. The page cache is capped without a cgroup:
whenever the servers have read the budget that their filters leave, the preloaded buckets are evicted.
That needs CAP_SYS_NICE, and charges the cost of eviction to this process instead of the servers.
"""

import asyncio
import ctypes
import mmap
import os
import signal
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import numpy as np
import psutil

from benchmarks.index_cpu import print_results
from bodega.bench import steady
from bodega.bench.load import SteadyLoad
from bodega.bench.options import BenchOptions, parse_cpu_list
from bodega.bench.testbed import start_testbed
from bodega.cluster import launcher
from bodega.cluster.status import poll_cluster
from bodega.index.direct_reader import DirectReader
from bodega.index.run_format import compute_line_offset
from bodega.node import supervisor
from bodega.protocol.topology import ProcessRole
from bodega.runtime.checked_file import read_checked_file
from bodega.shard.storage import CHECKPOINT_FILE_NAME, FORMAT_VERSION, Checkpoint

PROCESS_MADVISE, MADV_PAGEOUT = 440, 21
FAILOVER_DELAY_SECONDS = 2
FAILED_NODE = "server-2"
LIBC = ctypes.CDLL(None, use_errno=True)


def list_preloaded_runs(options):
    """Return the offset of the first bucket of each preloaded run, by path."""
    runs = {}
    pattern = f"preload-{options.preload_count}-*-{int(options.register)}/*/{CHECKPOINT_FILE_NAME}"
    for path in Path(options.preload_directory).glob(pattern):
        checkpoint = read_checked_file(path, Checkpoint, FORMAT_VERSION)
        for manifest in (checkpoint.done, checkpoint.holders):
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


def sum_io_bytes(pids, name):
    return sum(getattr(psutil.Process(pid).io_counters(), name) for pid in pids)


class CacheLimiter(threading.Thread):
    def __init__(self, runs, pids, budget_bytes):
        super().__init__(daemon=True)
        self._arguments = runs, pids
        self._budget_bytes = budget_bytes
        self._is_stopping = threading.Event()

    def run(self):
        runs, pids = self._arguments
        evicted_bytes = sum_io_bytes(pids, "read_bytes")
        while not self._is_stopping.wait(0.02):
            if (read_bytes := sum_io_bytes(pids, "read_bytes")) > evicted_bytes + self._budget_bytes:
                evict_runs(runs, pids)
                evicted_bytes = read_bytes

    def __enter__(self):
        if self._budget_bytes is not None:
            self.start()

    def __exit__(self, *_):
        self._is_stopping.set()
        if self.is_alive():
            self.join()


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
    return metrics[f"done_index_{name}"] + metrics[f"holders_index_{name}"]


async def measure_peak(testbed, workers, options, pids):
    await steady.run_phase(workers, 1.0)
    start_metrics = testbed.sum_shard_metrics(await testbed.wait_until_quiescent())
    start_cpu_seconds, start_written_bytes = testbed.read_cpu_seconds(), sum_io_bytes(pids, "write_bytes")
    peak = await steady.run_phase(workers, options.duration_seconds)
    metrics = testbed.sum_shard_metrics(await testbed.wait_until_quiescent())
    metrics.subtract(start_metrics)
    roles = (ProcessRole.REGISTRY, ProcessRole.STORE)
    cpu_seconds = sum(testbed.read_cpu_seconds()[role] - start_cpu_seconds[role] for role in roles)
    record_count, lookup_count = peak.sum_field("settled_record_count"), metrics["done_index_lookup_count"]
    written_bytes = sum_io_bytes(pids, "write_bytes") - start_written_bytes
    flushed_bytes = sum_index_metric(metrics, "flushed_bytes")
    records_per_second = record_count / peak.elapsed_seconds
    half = await steady.run_phase(workers, 5.0, records_per_second / 2 / options.claim_size)
    print_results(
        {
            "records_per_second": records_per_second,
            "cpu_seconds_per_million": cpu_seconds / record_count * 1e6,
            "half_load_p50_ms": half.compute_latency_ms(50),
            "half_load_p99_ms": half.compute_latency_ms(99),
            "bucket_reads_per_lookup": sum_index_metric(metrics, "bucket_read_count") / max(lookup_count, 1),
            "disk_reads_per_lookup": sum_index_metric(metrics, "disk_read_count") / max(lookup_count, 1),
            "disk_reads_per_second": sum_index_metric(metrics, "disk_read_count") / peak.elapsed_seconds,
            "index_write_amplification": 1 + sum_index_metric(metrics, "merged_bytes") / flushed_bytes,
            "written_bytes_per_tag_and_replica": written_bytes / metrics["done_tag_count"],
        }
    )
    return records_per_second


async def measure_failover(testbed, workers, claims_per_second, outage_seconds, kill_node):
    """Kill a node under an open-loop load, and print the latency of the claims due in each second."""
    phase = asyncio.create_task(
        steady.run_phase(workers, FAILOVER_DELAY_SECONDS + outage_seconds, claims_per_second)
    )
    await asyncio.sleep(FAILOVER_DELAY_SECONDS)
    kill_time = time.monotonic()
    kill_node()
    results = (await phase).results
    seconds = (np.concatenate([result.claim_start_times for result in results]) - kill_time) // 1
    latencies_ms = 1000 * np.concatenate([result.claim_latencies for result in results])
    p99s = [np.percentile(latencies_ms[seconds == second], 99) for second in range(-1, outage_seconds - 1)]
    print("failover_p99_ms by second, from -1:", *(f"{p99:.0f}" for p99 in p99s), flush=True)


async def run_benchmark(options, memory_bytes_per_tag, failover_records_per_second, outage_seconds):
    async with (
        start_testbed(options) as testbed,
        steady.start_steady_load(testbed, options, options.session_count) as workers,
    ):
        filter_bytes = sum_index_metric(await wait_until_loaded(testbed), "filter_bytes")
        runs = list_preloaded_runs(options)
        is_capped = bool(runs and memory_bytes_per_tag)
        budget_bytes = max(0, memory_bytes_per_tag * options.preload_count - filter_bytes)
        budget_bytes = budget_bytes if is_capped else None
        pids = [
            testbed.pids[name] for name in testbed.router.topology.get_process_names(ProcessRole.REGISTRY)
        ]
        if is_capped:
            evict_runs(dict.fromkeys(runs, 0), pids)
            print_results(
                {
                    "filter_bytes_per_tag": filter_bytes / options.preload_count,
                    "disk_limit_reads_per_second": measure_disk_reads(runs),
                }
            )
        with CacheLimiter(runs, pids, budget_bytes):
            records_per_second = await measure_peak(testbed, workers, options, pids)

        names = [p.name for p in testbed.router.topology.processes.values() if p.node == FAILED_NODE]
        failed_pids = [testbed.pids[name] for name in names]
        surviving_pids = [pid for pid in pids if pid not in failed_pids]
        # Replicas on separate machines do not share the old leader's page cache, as hard links here do.
        led_directories = {
            group
            for group in testbed.shard_groups
            if (await poll_cluster(testbed.router)).find_leader(group).process_name in names
        }

        def kill_node():
            for pid in failed_pids:
                os.kill(pid, signal.SIGKILL)
            supervisor.terminate_pids(failed_pids)
            evict_runs({path: 0 for path in runs if path.parent.name in led_directories}, surviving_pids)

        with CacheLimiter(runs, surviving_pids, budget_bytes):
            claims_per_second = (failover_records_per_second or records_per_second / 2) / options.claim_size
            await measure_failover(testbed, workers, claims_per_second, outage_seconds, kill_node)

        start_time = time.monotonic()
        testbed.pids |= launcher.start_cluster(testbed.cluster, cpus=options.server_cpus)
        await launcher.wait_until_serving(testbed.cluster, process_names=names)
        restart_seconds = time.monotonic() - start_time
        logs = [await worker.call_method(SteadyLoad.get_answer_log) for worker in workers]
        violations = await steady.find_violations(testbed, logs)
        print_results({"restart_seconds": restart_seconds, "violation_count": sum(violations.values())})
        if violations:
            raise click.ClickException(f"the check found {violations}")


@click.command(help=__doc__)
@click.option("--preload", "preload_count", default=100_000_000)
@click.option("--preload-hit-fraction", default=0.25)
@click.option("--directory", required=True, type=click.Path(exists=True, file_okay=False))
@click.option("--memory-bytes-per-tag", default=2.0, help="For filters and page cache; 0 for no cap.")
@click.option("--server-cpus", type=parse_cpu_list, required=True)
@click.option("--client-cpus", type=parse_cpu_list)
@click.option("--sessions", "session_count", default=steady.DEFAULT_SESSION_COUNT)
@click.option("--duration", "duration_seconds", default=8.0)
@click.option("--failover-records-per-second", type=float, help="Default: half of the peak.")
@click.option("--outage-seconds", default=12, type=click.IntRange(2))
@click.option("--register", is_flag=True)
@click.option("--set", "lines", multiple=True, metavar="SECTION.KEY=VALUE")
def main(directory, memory_bytes_per_tag, failover_records_per_second, outage_seconds, lines, **fields):
    settings = tomllib.loads("\n".join(lines))
    if memory_bytes_per_tag:  # The cap leaves no unused RAM.
        settings.setdefault("index", {})["prefetch_memory_fraction"] = 0.0
    options = BenchOptions(directory=directory, preload_directory=directory, settings=settings, **fields)
    asyncio.run(run_benchmark(options, memory_bytes_per_tag, failover_records_per_second, outage_seconds))


if __name__ == "__main__":
    main()
