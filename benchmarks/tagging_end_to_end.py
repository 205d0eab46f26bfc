"""The main job from raw text, on every core that this process may use, with the exported model checked.

Each member runs `bodega train` on its own JSON Lines file with an empty tag cache. The clock runs from
the start of the first client to the exit of the last. Exits with 1 if the model is wrong, or if no
record is accepted for a minute. The temporary directory needs 1.5 GiB and 650 bytes per record.

    taskset -c 0-31 python benchmarks/tagging_end_to_end.py --scheme ristretto255
"""

import argparse
import asyncio
import collections
import contextlib
import json
import os
import resource
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from bodega.client.fake_trainer import FAKE_TENSOR_NAME, compute_fake_delta
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import start_cluster, stop_cluster, wait_until_serving
from bodega.cluster.model import fetch_model
from bodega.cluster.status import fetch_status
from bodega.protocol.manifest import TagScheme

FILLER = "The collection was catalogued, digitised and released for research. " * 7  # 476 bytes.
STALL_TIMEOUT_SECONDS = 60
DISK_BYTES_PER_RECORD = 650  # The corpus, the tag cache and the servers' files.
RESERVED_DISK_BYTES = 3 * 2**29  # With under 1 GiB free, a store refuses updates and its clients wait.


def format_text(record_number):
    return f"Record {record_number:015d}. {FILLER}"


def write_corpora(directory, client_count, record_count):
    """Draw a third of each client's records from a shared Zipf pool. Return the distinct record numbers."""
    generator = np.random.default_rng(0)
    client_record_count = record_count // client_count
    shared_count = client_record_count // 3
    weights = 1 / np.arange(1, client_record_count + 1)
    all_numbers = []
    for client in range(client_count):
        shared_numbers = generator.choice(
            len(weights), shared_count, replace=False, p=weights / weights.sum()
        )
        unique_numbers = np.arange(client_record_count - shared_count) + (client + 1) * client_record_count
        all_numbers.append(generator.permutation(np.concatenate([shared_numbers, unique_numbers])))
        with open(directory / f"client-{client}.jsonl", "w") as file:
            file.writelines(f'{{"text": "{format_text(number)}"}}\n' for number in all_numbers[-1].tolist())
    return np.unique(np.concatenate(all_numbers)).tolist()


def read_server_cpu_seconds(topology, pids):
    seconds_by_role = collections.Counter()
    for name, pid in pids.items():
        seconds_by_role[topology.processes[name].role.value] += sum(psutil.Process(pid).cpu_times()[:2])
    return seconds_by_role


def read_child_cpu_seconds():
    """Count the children that have been waited for, and their own children."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def wait_for_clients(directory, cluster, processes):
    """Exit with the cluster's problems and each client's last log lines if the run stalls."""
    accepted_count = 0
    for process in processes:
        while not select.select([process.stdout], [], [], STALL_TIMEOUT_SECONDS)[0]:
            status = asyncio.run(fetch_status(cluster))
            if (status.accepted_record_count or 0) <= accepted_count:
                lines = [f"no record was accepted for {STALL_TIMEOUT_SECONDS} s, after {accepted_count}"]
                lines += [problem.description for problem in status.problems]
                for path in sorted(directory.glob("client-*.log")):
                    lines += [f"{path.stem}: {line}" for line in path.read_text().splitlines()[-2:]]
                sys.exit("\n".join(lines))
            accepted_count = status.accepted_record_count


def run_clients(directory, cluster, client_count, worker_count):
    with contextlib.ExitStack() as stack:
        processes = []
        for client in range(client_count):
            prefix = directory / f"client-{client}"
            command = [sys.executable, "-m", "bodega", "train", f"{prefix}.jsonl", "--json"]
            command += ["--credentials", f"{prefix}.toml", "--state-directory", f"{prefix}-state"]
            command += ["--tagging-workers", str(worker_count)]
            log = stack.enter_context(open(f"{prefix}.log", "w"))
            processes.append(
                stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log))
            )
            stack.callback(processes[-1].kill)
        wait_for_clients(directory, cluster, processes)
        reports = []
        for client, process in enumerate(processes):
            output, _ = process.communicate(timeout=STALL_TIMEOUT_SECONDS)
            if process.returncode:
                sys.exit(
                    f"client {client} failed:\n" + (directory / f"client-{client}.log").read_text()[-2000:]
                )
            reports.append(json.loads(output))
        return reports


def measure_main_job(directory, arguments):
    distinct_numbers = write_corpora(directory, arguments.clients, arguments.records)
    options = ClusterOptions(
        tag_scheme=arguments.scheme, key_process_count=arguments.key_processes, registry_process_count=1
    )
    cluster = initialize_cluster(directory / "cluster", options)
    for client in range(arguments.clients):
        credentials = cluster.add_member(f"client-{client}", directory / f"client-{client}.toml")
    try:
        pids = start_cluster(cluster)
        asyncio.run(wait_until_serving(cluster))
        initial_seconds = read_server_cpu_seconds(credentials.topology, pids)
        initial_seconds["client"] = read_child_cpu_seconds()
        start_time = time.monotonic()
        reports = run_clients(directory, cluster, arguments.clients, arguments.workers)
        elapsed_seconds = time.monotonic() - start_time
        final_seconds = read_server_cpu_seconds(credentials.topology, pids)
        final_seconds["client"] = read_child_cpu_seconds()
        model = asyncio.run(fetch_model(cluster))
    finally:
        stop_cluster(cluster)
    expected_model = compute_fake_delta(credentials.fake_trainer_seed, map(format_text, distinct_numbers))
    record_count = sum(report["record_count"] for report in reports)
    return {
        "scheme": arguments.scheme,
        "record_count": record_count,
        "distinct_record_count": len(distinct_numbers),
        "trained_record_count": sum(report["trained_record_count"] for report in reports),
        "elapsed_seconds": round(elapsed_seconds, 1),
        "records_per_second": round(record_count / elapsed_seconds),
        "cpu_us_per_record": {
            role: round((seconds - initial_seconds[role]) * 1e6 / record_count, 1)
            for role, seconds in final_seconds.items()
        },
        "is_model_exact": np.array_equal(model[FAKE_TENSOR_NAME], expected_model[FAKE_TENSOR_NAME]),
    }


def main():
    core_count = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scheme", type=TagScheme, choices=TagScheme, default=TagScheme.RISTRETTO255)
    parser.add_argument("--records", type=int, default=200_000 * core_count, help="over all clients")
    parser.add_argument("--clients", type=int, default=max(2, core_count // 2))
    parser.add_argument("--workers", type=int, default=2, help="tagging workers per client")
    parser.add_argument("--key-processes", type=int, default=-(-core_count // 5), help="per key node, of two")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Also stop the cluster and delete the files.
    with tempfile.TemporaryDirectory() as directory:
        required_bytes = RESERVED_DISK_BYTES + DISK_BYTES_PER_RECORD * arguments.records
        if (free_bytes := shutil.disk_usage(directory).free) < required_bytes:
            sys.exit(
                f"--records {arguments.records} needs {required_bytes} free bytes in {directory}, which has "
                f"{free_bytes}; set TMPDIR to a larger file system"
            )
        result = measure_main_job(Path(directory), arguments)
    print(json.dumps({"core_count": core_count} | result))
    sys.exit(0 if result["is_model_exact"] else 1)


if __name__ == "__main__":
    main()
