"""Injects faults on this host: `server_faults.py CLUSTER_DIRECTORY SEED DURATION_SECONDS RUN_DIRECTORY`.

Each fault ends, and the cluster becomes healthy, before the next begins. majority_faults.json gets the
intervals in which a group may have lacked a majority, with the names of those groups.
"""

import contextlib
import functools
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path

FAULTS = ("kill", "kill gateway", "pause", "wipe", "corrupt", "kill two", "kill all")
FAULT_SECONDS = 8
HEALTH_TIMEOUT_SECONDS = 120


def corrupt_files(directory: Path, generator: random.Random) -> None:
    """Invert one byte in about half of the files."""
    for path in sorted(directory.rglob("*")):
        if path.is_file() and path.stat().st_size and generator.random() < 0.5:
            with path.open("r+b") as file:
                offset = generator.randrange(path.stat().st_size)
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)


def evict_index_files(cluster: str) -> None:
    """Keep the index out of the page cache, so that claims are unread as with an index beyond RAM."""
    while True:
        with contextlib.suppress(FileNotFoundError):
            for path in Path(cluster).rglob("*.run"):
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        time.sleep(0.5)


def run_command(*arguments: str) -> str:
    return subprocess.run([sys.executable, "-m", "bodega", *arguments], capture_output=True, text=True).stdout


def send_signal(processes: list[dict], signal_number: int) -> None:
    for process in processes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process["pid"], signal_number)


def list_groups_without_majority(status: dict, faulty_nodes: set[str]) -> list[str]:
    """`status` is of the healthy cluster, in which the replicas of each group are its voters."""
    faulty_names = {process["name"] for process in status["processes"] if process["node"] in faulty_nodes}
    return [
        group["name"]
        for group in status["groups"]
        if 2 * len(faulty_names.intersection(group["replicas"])) >= len(group["replicas"])
    ]


def inject_fault(cluster: str, fault: str, generator: random.Random) -> list[str]:
    status = json.loads(run_command("status", cluster, "--json"))
    processes = [process for process in status["processes"] if process["pid"]]
    servers = sorted({process["node"] for process in processes if process["role"] == "registry"})
    nodes = generator.sample(servers, 2 if fault == "kill two" else 1)
    if fault != "kill all":
        processes = [
            process
            for process in processes
            if process["node"] in nodes and (fault != "kill gateway" or process["role"] == "gateway")
        ]
    print(time.strftime("%H:%M:%S", time.gmtime()), fault, *nodes, flush=True)
    send_signal(processes, signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
    time.sleep(FAULT_SECONDS)
    data_directory = Path(cluster, "nodes", nodes[0], "data")
    if fault == "pause":
        send_signal(processes, signal.SIGCONT)
    elif fault == "wipe":
        shutil.rmtree(data_directory)
    elif fault == "corrupt":
        corrupt_files(data_directory, generator)
    start_time = time.monotonic()
    run_command("up", cluster, "--detach")
    wait_for_health(cluster, f"{fault=}", start_time)
    return list_groups_without_majority(status, set(servers if fault == "kill all" else nodes))


def wait_for_health(cluster: str, cause: str, start_time: float) -> None:
    deadline = start_time + HEALTH_TIMEOUT_SECONDS
    while ": healthy\n" not in (status := run_command("status", cluster)):
        if time.monotonic() > deadline:
            sys.exit(f"not healthy {HEALTH_TIMEOUT_SECONDS} s after {cause}:\n{status}")
        time.sleep(1)


def run_faults(faults: Iterable, inject: Callable, generator: random.Random, arguments: list[str]) -> None:
    """`inject(fault, generator)` returns the groups that may have lacked a majority."""
    cluster, _, duration_seconds, run_directory = arguments
    stop_time, intervals = time.monotonic() + float(duration_seconds), []
    threading.Thread(target=evict_index_files, args=[cluster], daemon=True).start()
    for fault in faults:
        time.sleep(FAULT_SECONDS / 2)
        if time.monotonic() > stop_time:
            break
        start_time = time.time()
        if groups := inject(fault, generator):
            intervals.append((start_time, time.time(), groups))
    Path(run_directory, "majority_faults.json").write_text(json.dumps(intervals))


def main() -> None:
    generator = random.Random(sys.argv[2])
    faults = itertools.cycle(generator.sample(FAULTS, len(FAULTS)))
    run_faults(faults, functools.partial(inject_fault, sys.argv[1]), generator, sys.argv[1:])


if __name__ == "__main__":
    main()
