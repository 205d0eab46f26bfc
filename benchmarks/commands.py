"""Times each command and the Python API as a user runs them, on a temporary cluster with default options.

CPU time is that of the command and the children that it waits for, so it excludes the servers.
"""

import argparse
import json
import os
import random
import resource
import shlex
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import safetensors.numpy

API_SCRIPT = """
import sys
import bodega
with bodega.Client(credentials=sys.argv[1], source=[sys.argv[2]]) as client:
    for task in client.iter_tasks(max_records=500_000):
        weights = task.load_model()
        for batch in task.iter_batches(batch_size=32):
            batch.texts
        deltas = {name: (tensor / 1024).astype(tensor.dtype) for name, tensor in weights.items()}
        assert task.submit(deltas).accepted
"""


def time_command(label: str, command: str, repeat_count: int = 1) -> None:
    """Print the median run as a table row. `command` is the arguments of Python."""
    measurements = []
    for _ in range(repeat_count):
        start_cpu_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        start_time = time.monotonic()
        result = subprocess.run([sys.executable, *shlex.split(command)], capture_output=True, text=True)
        if result.returncode:
            raise SystemExit(f"{command} exited with code {result.returncode}: {result.stderr}")
        cpu_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_cpu_seconds
        measurements.append((time.monotonic() - start_time, cpu_seconds))
    wall_seconds, cpu_seconds = sorted(measurements)[repeat_count // 2]
    print(f"| {label} | {wall_seconds:.2f} | {cpu_seconds:.2f} |", flush=True)


def time_bodega(arguments: str, note: str = "", repeat_count: int = 1) -> None:
    name = " ".join(arguments.split()[: 2 if arguments.startswith(("member", "model")) else 1])
    time_command(f"`{name}`{note and ', '}{note}", f"-m bodega {arguments}", repeat_count)


def write_records(path: str, record_count: int) -> None:
    """Write distinct, non-ASCII texts of log-normal length, about 500 bytes on average."""
    generator = random.Random(path)
    with open(path, "w") as file:
        for index in range(record_count):
            text = f"{path} {index} " + "naïve words " * int(generator.lognormvariate(3, 1))
            file.write(json.dumps({"text": text}) + "\n")


def time_default_cluster(record_count: int) -> None:
    for path, count in [("one.jsonl", 1), ("api.jsonl", 1), ("large.jsonl", record_count)]:
        write_records(path, count)
    size = f"{record_count:,} records"
    time_bodega("--help", repeat_count=5)
    time_bodega("init cluster")
    time_bodega("up cluster --detach", "first after installation")
    time_bodega("status cluster", repeat_count=5)
    time_bodega("member add cluster member --output member.toml")
    time_bodega("train --credentials member.toml one.jsonl", "1 record")
    time_command("Python API, 1 record", "api.py member.toml api.jsonl")
    time_bodega("lookup --credentials member.toml text", repeat_count=5)
    time_bodega("overlap --credentials member.toml large.jsonl", f"{size}, tagging included")
    time_bodega("overlap --credentials member.toml large.jsonl", f"{size}, cached")
    time_bodega("train --credentials member.toml large.jsonl", f"{size}, cached")
    time_bodega("train --credentials member.toml large.jsonl", f"{size}, all done")
    time_bodega("model export cluster --output model.safetensors", "1 KB", repeat_count=5)
    time_bodega("audit cluster", size)
    time_bodega("down cluster")
    time_bodega("up cluster --detach", f"restart with {size}")


def time_large_update() -> None:
    write_records("update.jsonl", 500_000)
    tensors = {f"layer.{index}": np.ones((1000, 250), np.float32) for index in range(200)}
    safetensors.numpy.save_file(tensors, "large.safetensors")
    time_bodega("init large --model large.safetensors --tag-scheme shared-key", "200 MB model, shared key")
    time_bodega("up large --detach", "200 MB model")
    time_bodega("member add large member --output large.toml", "second cluster")
    time_command("Python API, 1 record, 200 MB update", "api.py large.toml one.jsonl")
    time_command("Python API, 500,000 records, 200 MB updates", "api.py large.toml update.jsonl")
    time_bodega("model export large --output model.safetensors", "200 MB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=200_000)
    record_count = parser.parse_args().records
    with tempfile.TemporaryDirectory(prefix="bodega-commands-") as directory:
        os.chdir(directory)
        os.environ.update(XDG_CACHE_HOME=f"{directory}/cache", NUMBA_CACHE_DIR=f"{directory}/kernels")
        Path("api.py").write_text(API_SCRIPT)
        print("| Command | Wall, s | CPU, s |\n|---|---|---|")
        try:
            time_default_cluster(record_count)
            time_large_update()
        finally:
            for path in Path().glob("*/cluster.toml"):
                subprocess.run([sys.executable, "-m", "bodega", "down", path.parent], capture_output=True)


if __name__ == "__main__":
    main()
