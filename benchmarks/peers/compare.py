"""Runs the steady workload of `bodega bench` on Bodega and on its peers, in turn, on the same cores.

    micromamba create -p peers -c conda-forge etcd postgresql valkey-server
    pip install -r benchmarks/peers/requirements.txt
    PATH=$PWD/peers/bin:$PATH python benchmarks/peers/compare.py --server-cpus 0-5 --client-cpus 8-31

Each peer has three replicas and a majority fsync, and its answers are checked. The peers do less than
Bodega: they have no TLS, leases, fencing or update bytes, and they keep everything in memory.
"""

import argparse
import concurrent.futures
import importlib
import itertools
import json
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from processes import ServerGroup

from bodega.bench.answers import AnswerLog, check_answers
from bodega.bench.options import parse_cpu_list
from bodega.bench.workload import RecordStream, compute_tags
from bodega.protocol.shard_messages import TagState

CLAIM_SIZE = 1000
UPDATE_SIZE = 10_000
CONNECTION_COUNTS = {"valkey": 64, "postgresql": 24, "etcd": 12}
START_DELAY_SECONDS = 4.0  # For the load processes to start and connect.
DRAIN_SECONDS = 1.0  # Lets the slower replica finish, so that its CPU time counts.


def run_load(peer_name, address, worker_number, start_time, duration_seconds):
    """Claim and finish records in a closed loop, then settle the contested ones."""
    peer = importlib.import_module(f"{peer_name}_registry")
    connection = peer.Connection(address)
    shard = worker_number % peer.SHARD_COUNT
    stream = RecordStream(worker_number, peer.SHARD_COUNT)
    batch_ids = itertools.count(worker_number << 32)
    log, record_count, contested_ids = AnswerLog(), 0, []
    won_batches = {}

    def claim_records(record_ids):
        batch_id, send_time = next(batch_ids), time.monotonic()
        states = connection.claim_tags(shard, batch_id, compute_tags(record_ids, peer.SHARD_COUNT))
        log.record_claim(record_ids, states, send_time, time.monotonic())
        won_batches[batch_id] = record_ids[states == TagState.WON]
        contested_ids.extend(record_ids[states == TagState.CONTESTED].tolist())

    time.sleep(max(0, start_time - time.monotonic()))
    while time.monotonic() < start_time + duration_seconds or contested_ids:
        retried_ids = np.unique(np.array(contested_ids, np.uint64))
        contested_ids.clear()
        for start in range(0, len(retried_ids), CLAIM_SIZE):
            claim_records(retried_ids[start : start + CLAIM_SIZE])
        while (
            sum(map(len, won_batches.values())) < UPDATE_SIZE
            and time.monotonic() < start_time + duration_seconds
        ):
            claim_records(stream.draw_record_ids(shard, CLAIM_SIZE))
            record_count += CLAIM_SIZE
        if won_batches:
            log.record_acceptance(np.concatenate(list(won_batches.values())), time.monotonic())
            connection.mark_done(shard, list(won_batches))
            won_batches.clear()
    return log, record_count, time.monotonic()


def measure_peer(peer_name, arguments):
    peer = importlib.import_module(f"{peer_name}_registry")
    connection_count = arguments.connections or CONNECTION_COUNTS[peer_name]
    with (
        tempfile.TemporaryDirectory() as directory,
        ServerGroup(Path(directory), parse_cpu_list(arguments.server_cpus)) as servers,
        concurrent.futures.ProcessPoolExecutor(
            connection_count,
            multiprocessing.get_context("spawn"),
            os.sched_setaffinity,
            (0, parse_cpu_list(arguments.client_cpus)),
        ) as pool,
    ):
        address = peer.start_servers(servers)
        start_time = time.monotonic() + START_DELAY_SECONDS
        loads = [
            pool.submit(run_load, peer_name, address, number, start_time, arguments.duration)
            for number in range(connection_count)
        ]
        time.sleep(max(0, start_time - time.monotonic()))
        start_cpu_seconds = servers.read_cpu_seconds()
        logs, record_counts, end_times = zip(*(load.result() for load in loads), strict=True)
        time.sleep(DRAIN_SECONDS)
        cpu_seconds = servers.read_cpu_seconds() - start_cpu_seconds
    return {
        "records_per_second": sum(record_counts) / (max(end_times) - start_time),
        "server_cpu_seconds_per_million": cpu_seconds / sum(record_counts) * 1e6,
        "violation_count": sum(check_answers(list(logs)).violations.values()),
        "version": subprocess.check_output(peer.VERSION_COMMAND, text=True).splitlines()[0][:32],
    }


def measure_bodega(arguments):
    command = [sys.executable, "-m", "bodega", "bench", "--json", f"--duration={arguments.duration}"]
    command += [f"--server-cpus={arguments.server_cpus}", f"--client-cpus={arguments.client_cpus}"]
    result = json.loads(subprocess.check_output(command, stderr=subprocess.DEVNULL))
    return {
        key: result[key]
        for key in ("records_per_second", "server_cpu_seconds_per_million", "violation_count")
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("systems", nargs="*", default=["bodega", *CONNECTION_COUNTS])
    parser.add_argument("--server-cpus", required=True, metavar="LIST")
    parser.add_argument("--client-cpus", required=True, metavar="LIST")
    parser.add_argument("--duration", type=float, default=12.0)
    parser.add_argument("--connections", type=int, help="per peer; the default is the best that we found")
    arguments = parser.parse_args()
    for name in arguments.systems:
        result = measure_bodega(arguments) if name == "bodega" else measure_peer(name, arguments)
        rounded = {
            key: round(value, 3) if isinstance(value, float) else value for key, value in result.items()
        }
        print(name, json.dumps(rounded), flush=True)


if __name__ == "__main__":
    main()
