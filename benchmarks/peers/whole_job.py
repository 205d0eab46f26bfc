"""The main benchmark: the whole job from raw text, with production clients and every server process counted.

    python benchmarks/peers/whole_job.py                  # Bodega, on the best target of this CPU
    python benchmarks/peers/whole_job.py ifma avx2 peer claim-path --repeats 3

The systems run in turn on the same files. `ifma`, `avx2` and `portable` are Bodega with that tagging
kernel; `peer` is libsodium and Valkey (compare.py says how to install it); `claim-path` is `bodega bench`,
whose records are already tagged. Each run prints one line of JSON, and the exit status is 1 if a model is
not exactly the expected one. The temporary directory needs about 700 bytes per record.
"""

import argparse
import collections
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import unittest.mock
from pathlib import Path

import numpy as np
import psutil
import safetensors.numpy
from job_workload import (
    MODEL_SHAPE,
    RECORDS_PER_UPDATE,
    TRAINING_BATCH_SIZE,
    run_members,
    train_on_texts,
    write_corpora,
)

import bodega

KERNEL_TARGETS = ["ifma", "avx512", "avx2", "portable"]


def run_command(*arguments):
    command = [sys.executable, "-m", "bodega", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"bodega {arguments[0]} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def train_member(credentials_path, corpus_path):
    with bodega.Client(credentials_path, [corpus_path], credentials_path.with_suffix("")) as client:
        for task in client.iter_tasks(max_records=RECORDS_PER_UPDATE):
            texts = [text for batch in task.iter_batches(TRAINING_BATCH_SIZE) for text in batch.texts]
            task.submit({"sums": train_on_texts(texts)})


def read_role_cpu_seconds(processes):
    """Count each listed process with its descendants, and its supervisor. A restart raises an error."""
    role_seconds = collections.Counter()
    for role, process in processes:
        for member in [process, *process.children(recursive=True)]:
            role_seconds[role] += sum(member.cpu_times()[:4])
    supervisors = {process.parent() for _, process in processes}
    role_seconds["supervisors"] = sum(sum(process.cpu_times()[:2]) for process in supervisors)
    return role_seconds


def run_bodega_job(directory, paths, init_arguments, run_member=train_member, monitor=None):
    """Return the model, the wall seconds, the members' CPU seconds and the servers' CPU seconds by role."""
    cluster, model_path = directory / "cluster", directory / "model.safetensors"
    safetensors.numpy.save_file({"sums": np.zeros(MODEL_SHAPE, np.int64)}, model_path)
    run_command("init", cluster, "--model", model_path, "--aggregation", "sum", *init_arguments)
    with contextlib.ExitStack() as stack:
        stack.callback(run_command, "down", cluster)
        run_command("up", cluster, "--detach")
        members = [(directory / f"{path.stem}.toml", path) for path in paths]
        for credentials_path, path in members:
            run_command("member", "add", cluster, path.stem, "--output", credentials_path)
        status = json.loads(run_command("status", cluster, "--json"))
        processes = [(entry["role"], psutil.Process(entry["pid"])) for entry in status["processes"]]
        start_seconds = read_role_cpu_seconds(processes)
        with monitor or contextlib.nullcontext():
            wall_seconds, client_seconds = run_members(run_member, members)
        run_command("model", "export", cluster, "--output", directory / "final.safetensors")
        role_seconds = read_role_cpu_seconds(processes) - start_seconds
    model = safetensors.numpy.load_file(directory / "final.safetensors")["sums"]
    return model, wall_seconds, client_seconds, role_seconds


def measure_system(system, paths, expected_model, arguments):
    if system == "claim-path":
        result = json.loads(run_command("bench", "--json"))
        figures = {
            key: round(result[key], 2) for key in ("records_per_second", "server_cpu_seconds_per_million")
        }
        return {"is_exact": not result["violation_count"], **figures}
    environment = {"BODEGA_KERNEL_TARGET": system} if system in KERNEL_TARGETS else {}
    with tempfile.TemporaryDirectory() as directory, unittest.mock.patch.dict(os.environ, environment):
        if system == "peer":
            import libsodium_valkey_job  # Needs packages that Bodega does not.

            outcome = libsodium_valkey_job.run_job(Path(directory), paths)
        else:
            outcome = run_bodega_job(Path(directory), paths, arguments.init_argument)
    model, wall_seconds, client_seconds, role_seconds = outcome
    million_count = arguments.records / 1e6
    return {
        "is_exact": np.array_equal(model, expected_model),
        "records_per_second": round(arguments.records / wall_seconds),
        "client_cpu_seconds_per_million": round(client_seconds / million_count, 2),
        "by_role": {
            role: round(seconds / million_count, 2) for role, seconds in sorted(role_seconds.items())
        },
        "server_cpu_seconds_per_million": round(sum(role_seconds.values()) / million_count, 2),
    }


def main():
    systems = ["bodega", *KERNEL_TARGETS, "peer", "claim-path"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("systems", nargs="*", default="bodega", choices=systems)
    parser.add_argument("--records", type=int, default=12_000_000, help="of all members together")
    parser.add_argument("--members", type=int, default=16)
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--init-argument", action="append", default=[], help="passed to `bodega init`")
    arguments = parser.parse_args()
    chosen_systems = [arguments.systems] if isinstance(arguments.systems, str) else arguments.systems
    is_exact = True
    with tempfile.TemporaryDirectory() as directory:
        paths, expected_model = write_corpora(
            Path(directory), arguments.members, arguments.records, arguments.seed
        )
        os.sync()  # Else the servers' first syncs wait for the corpus to be written.
        for system in chosen_systems * arguments.repeats:
            result = measure_system(system, paths, expected_model, arguments)
            print(json.dumps({"system": system, **result}), flush=True)
            is_exact &= result["is_exact"]
    return 0 if is_exact else 1


if __name__ == "__main__":
    sys.exit(main())
