"""Where the whole job's time goes: its limit, each phase's tail, request latencies and the waits.

    python benchmarks/peers/time_breakdown.py --members 32 --records 64000000 > result.json

The job is that of whole_job.py, and needs an otherwise idle host. A member's process stands for one machine.
The limit is the time that all cores need only to parse, hash and tag every record once, without any I/O.
"""

import argparse
import collections
import contextlib
import functools
import json
import multiprocessing
import os
import resource
import sys
import tempfile
import threading
import time
import unittest.mock
from pathlib import Path

import msgspec
import numpy as np
import psutil
import whole_job
from job_workload import RECORDS_PER_UPDATE, TRAINING_BATCH_SIZE, train_on_texts, write_corpora

import bodega
from bodega.protocol.run.manifest import TagScheme
from bodega.tagging.key_client import MAX_BATCH_SIZE
from bodega.tagging.keys import compute_digests
from bodega.tagging.oprf import load_suite
from bodega.transport.router import Router

PHASES = ("opened", "tagged", "registered", "trained", "closed")
SAMPLE_INTERVAL_SECONDS = 0.1
LIMIT_SECONDS = 5.0


def measure_tagging_rate(path, barrier, rates):
    suite = load_suite(TagScheme.RISTRETTO255)
    public_key = suite.compute_public_key(key := suite.generate_key())
    with path.open("rb") as file:
        lines = [file.readline() for _ in range(MAX_BATCH_SIZE - 17)]  # The suite adds check elements.
    barrier.wait()
    record_count, start_time = 0, time.monotonic()
    while time.monotonic() < start_time + LIMIT_SECONDS:
        digests = compute_digests([msgspec.json.decode(line)["text"].encode() for line in lines])
        batch = suite.blind_digests(public_key, digests, as_coordinates=True)
        batch.finalize_answer(suite.evaluate_coordinates(key, batch.elements))
        record_count += len(lines)
    rates.put(record_count / (time.monotonic() - start_time))


def measure_limit_rate(path):
    """Return the records per second of all cores together."""
    context, core_count = multiprocessing.get_context("spawn"), len(os.sched_getaffinity(0))
    barrier, rates = context.Barrier(core_count), context.Queue()
    arguments = (path, barrier, rates)
    processes = [context.Process(target=measure_tagging_rate, args=arguments) for _ in range(core_count)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    return sum(rates.get() for _ in range(core_count))


class ThreadClock:
    """Splits the calling thread's time into running, waiting for a core, and being blocked in each call."""

    def __init__(self):
        self.samples = []  # Of the time, and the totals until then.
        self._totals = collections.Counter()
        self._descriptor = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        self._last_values = self._read_values()

    def _read_values(self):
        queued_nanoseconds = int(os.pread(self._descriptor, 100, 0).split()[1])
        return np.array([time.monotonic(), time.thread_time(), queued_nanoseconds / 1e9])

    def end_interval(self, name):
        values = self._read_values()
        wall_seconds, cpu_seconds, queued_seconds = (values - self._last_values).tolist()
        blocked_seconds = wall_seconds - cpu_seconds - queued_seconds
        self._totals.update({"running": cpu_seconds, "runnable": queued_seconds, name: blocked_seconds})
        self._last_values = values
        self.samples.append((values[0], dict(self._totals)))


def record_latencies(latencies):
    """Time each attempt of a request that is no long poll."""
    start_attempt = Router.start_attempt

    def start_timed_attempt(router, channel, addressee, request, *arguments):
        start_time, future = time.monotonic(), start_attempt(router, channel, addressee, request, *arguments)
        if not getattr(request, "wait_seconds", 0):
            samples = latencies[type(request).__name__]
            future.add_done_callback(lambda _: samples.append(time.monotonic() - start_time))
        return future

    return unittest.mock.patch.object(Router, "start_attempt", start_timed_attempt)


def watch_phases(client, end_times, is_finished):
    while "registered" not in end_times:
        is_last_sample = is_finished.wait(SAMPLE_INTERVAL_SECONDS)
        if not (statistics := client.get_statistics()).is_tagging:
            end_times.setdefault("tagged", time.monotonic())
            distinct_count = statistics.record_count - statistics.skipped_record_count
            if statistics.registered_record_count >= distinct_count or is_last_sample:
                end_times["registered"] = time.monotonic()
        if is_last_sample:
            return


def train_member(result_directory, credentials_path, corpus_path):
    clock, end_times, latencies = ThreadClock(), {}, collections.defaultdict(list)
    is_finished = threading.Event()
    state_directory = credentials_path.with_suffix("")
    with (
        record_latencies(latencies),
        bodega.Client(credentials_path, [corpus_path], state_directory) as client,
    ):
        clock.end_interval("blocked_in_open")
        end_times["opened"] = time.monotonic()
        watcher = threading.Thread(target=watch_phases, args=(client, end_times, is_finished), daemon=True)
        watcher.start()
        for task in client.iter_tasks(max_records=RECORDS_PER_UPDATE):
            clock.end_interval("blocked_for_task")
            texts = [text for batch in task.iter_batches(TRAINING_BATCH_SIZE) for text in batch.texts]
            delta = train_on_texts(texts)
            clock.end_interval("blocked_for_batches")
            submit_time = time.monotonic()
            task.submit({"sums": delta})
            latencies["Task.submit"].append(time.monotonic() - submit_time)
            clock.end_interval("blocked_in_submit")
        clock.end_interval("blocked_for_task")
        end_times["trained"] = time.monotonic()
        is_finished.set()
        watcher.join()
    end_times["closed"] = time.monotonic()
    statistics = client.get_statistics()
    result = {
        "end_times": end_times,
        "latencies": latencies,
        "clock_samples": [(float(sample_time), totals) for sample_time, totals in clock.samples],
        "cpu_seconds": sum(resource.getrusage(resource.RUSAGE_SELF)[:2]),
        "trained_record_count": statistics.trained_record_count,
        "fault_count": statistics.rejected_update_count + statistics.lost_session_count,
    }
    (result_directory / f"{corpus_path.stem}.result").write_bytes(msgspec.json.encode(result))


@contextlib.contextmanager
def sample_host(samples):
    def append_samples():
        while not is_finished.wait(SAMPLE_INTERVAL_SECONDS if samples else 0):
            disk, times = psutil.disk_io_counters(), psutil.cpu_times()._asdict()
            counters = {f"cpu_{name}_seconds": seconds for name, seconds in times.items()} | {
                "sent_bytes": psutil.net_io_counters().bytes_sent,
                "disk_read_bytes": disk.read_bytes,
                "disk_write_bytes": disk.write_bytes,
                "disk_busy_seconds": disk.busy_time / 1000,
            }
            samples.append((time.monotonic(), counters))

    is_finished, thread = threading.Event(), threading.Thread(target=append_samples)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def find_sample(samples, end_time):
    return [totals for sample_time, totals in samples if sample_time <= end_time][-1]


def compute_quantiles(values, fractions):
    return np.quantile(values, fractions, method="inverted_cdf").tolist()


def summarize_members(members, host_samples):
    start_time, first_counters = host_samples[0]
    phases = {
        phase: compute_quantiles(
            [member["end_times"][phase] - start_time for member in members], [0.5, 0.9, 1]
        )
        for phase in PHASES
    }
    end_time = start_time + phases["closed"][1]
    trainer_seconds, latencies = collections.Counter(), collections.defaultdict(list)
    for member in members:
        trainer_seconds.update(find_sample(member["clock_samples"], end_time))
        for name, samples in member["latencies"].items():
            latencies[name] += samples
    return {
        "phase_seconds_p50_p90_last": phases,
        "request_count_p50_p99": {
            name: [len(samples), *compute_quantiles(samples, [0.5, 0.99])]
            for name, samples in latencies.items()
        },
        "host_until_p90": {
            name: value - first_counters[name] for name, value in find_sample(host_samples, end_time).items()
        },
        "trainer_thread_seconds_until_p90": trainer_seconds,
        "members_in_order_of_exit": [
            {phase: member["end_times"][phase] - start_time for phase in ("tagged", "closed")}
            | {key: member[key] for key in ("cpu_seconds", "trained_record_count", "fault_count")}
            | member["clock_samples"][-1][1]
            for member in sorted(members, key=lambda member: member["end_times"]["closed"])
        ],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--records", type=int, default=64_000_000, help="of all members together")
    parser.add_argument("--members", type=int, default=32)
    parser.add_argument("--repeats", type=int, default=1)
    arguments, is_exact = parser.parse_args(), True
    with tempfile.TemporaryDirectory() as corpus_directory:
        paths, expected_model = write_corpora(Path(corpus_directory), arguments.members, arguments.records, 0)
        os.sync()
        for _ in range(arguments.repeats):
            limit_seconds, host_samples = arguments.records / measure_limit_rate(paths[0]), []
            with tempfile.TemporaryDirectory() as name:
                directory = Path(name)
                model, wall_seconds, client_seconds, role_seconds = whole_job.run_bodega_job(
                    directory,
                    paths,
                    [],
                    functools.partial(train_member, directory),
                    sample_host(host_samples),
                )
                members = [msgspec.json.decode(path.read_bytes()) for path in directory.glob("*.result")]
            result = {
                "is_exact": np.array_equal(model, expected_model),
                "wall_seconds": wall_seconds,
                "limit_seconds": limit_seconds,
                "cpu_seconds": {"members": client_seconds, **role_seconds},
            }
            print(json.dumps(result | summarize_members(members, host_samples)), flush=True)
            is_exact &= result["is_exact"]
    return 0 if is_exact else 1


if __name__ == "__main__":
    sys.exit(main())
