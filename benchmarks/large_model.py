"""Train a large model with the production client on a real local cluster, and check the result exactly.

    python benchmarks/large_model.py --model-bytes 4294967296
    python benchmarks/large_model.py --model-bytes 1073741824 --bf16 --kill store --kill aggregator

The model starts from sharded safetensors. It needs about ten times its size in TMPDIR.
"""

import argparse
import asyncio
import collections
import concurrent.futures
import json
import multiprocessing
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

import bodega
from bodega.client.models.model_files import map_file, write_model_file
from bodega.cluster import launcher
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.run.manifest import Aggregation, TagScheme
from bodega.protocol.tensors import get_dtype, view_file, view_tensors
from bodega.protocol.topology import ProcessRole

TENSOR_ELEMENTS = 5_000_000
SHARD_COUNT = 4
TCP_BYTES_ACKED = slice(120, 128)  # In Linux's struct tcp_info.


def create_tensor(index):
    """Small integers, which BF16 holds exactly. No two tensors are equal."""
    return np.random.default_rng(index).integers(0, 8, TENSOR_ELEMENTS, np.uint8).astype(np.float32)


def write_shards(directory, tensor_count):
    weight_map = {}
    for shard, indexes in enumerate(np.array_split(range(tensor_count), SHARD_COUNT), 1):
        file_name = f"model-{shard:05}-of-{SHARD_COUNT:05}.safetensors"
        tensors = {f"layer.{index}": create_tensor(index) for index in indexes}
        write_model_file(directory / file_name, view_file(tensors))
        weight_map |= dict.fromkeys(tensors, file_name)
    (directory / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))


def read_peak_bytes(pid):
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0])


def count_sent_bytes():
    total = 0
    for connection in psutil.Process().net_connections("tcp"):
        with socket.socket(fileno=os.dup(connection.fd)) as duplicate:
            info = duplicate.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_BYTES_ACKED.stop)
        total += int.from_bytes(info[TCP_BYTES_ACKED], "little")
    return total


def train_once(credentials_path, state_directory, dtype_name):
    """Double every weight in place, and submit the change."""
    with bodega.Client(
        credentials=credentials_path, source=bodega.Texts(["text"]), state_directory=state_directory
    ) as client:
        for task in client.iter_tasks(max_records=1):
            start_time = time.monotonic()
            weights = task.load_model()
            load_seconds = time.monotonic() - start_time
            for _ in task.iter_batches(batch_size=1):
                delta = {name: values.astype(get_dtype(dtype_name)) for name, values in weights.items()}
                for values in weights.values():
                    values *= 2
            start_time = time.monotonic()
            if not task.submit(delta).accepted:
                raise RuntimeError("the update was rejected")
            return {
                "load_seconds": round(load_seconds, 1),
                "submit_seconds": round(time.monotonic() - start_time, 1),
                "sent_to_update_ratio": round(count_sent_bytes() / sum(v.nbytes for v in delta.values()), 4),
                "client_peak_to_model_ratio": round(
                    read_peak_bytes(os.getpid()) / sum(values.nbytes for values in weights.values()), 2
                ),
            }
    raise RuntimeError("the client got no task")


async def wait_for_version(cluster, update_count):
    async with cluster.connect_as_operator() as router, asyncio.timeout(900):
        model = None
        while model is None or model.last_update_number < update_count:
            model = await router.call_leader(GetModelVersion(update_count, 10.0))
        return model


def wait_for_next_version_to_start(cluster):
    """Return the first store that has a slice of version 1."""
    while True:
        for path in cluster.path.glob("nodes/*/data/*/blobs/*.blob"):
            try:
                with path.open("rb") as file:
                    if b"model.1." in file.read(256):
                        return path.parents[1].name
            except FileNotFoundError:
                pass
        time.sleep(0.02)


def measure_cluster(arguments, cluster, pids, tensor_count):
    start_time = time.monotonic()
    asyncio.run(wait_for_version(cluster, 0))
    result = {"initial_publication_seconds": round(time.monotonic() - start_time, 1)}
    cluster.add_member("member", credentials_path := cluster.path.parent / "member.toml")
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        state_directory = str(cluster.path.parent / "state")
        dtype_name = "BF16" if arguments.bf16 else "F32"
        training = pool.submit(train_once, str(credentials_path), state_directory, dtype_name)
        result |= training.result()
    start_time = time.monotonic()
    processes = cluster.read_operator_credentials().topology.processes
    if arguments.kill:
        victims = {"store": wait_for_next_version_to_start(cluster), "aggregator": "aggregator"}
        result["killed"] = [victims[role] for role in arguments.kill]
        for name in result["killed"]:
            os.kill(pids.pop(name), signal.SIGKILL)
    result["slice_count"] = len(asyncio.run(wait_for_version(cluster, 1)).slices)
    result["aggregation_seconds"] = round(time.monotonic() - start_time, 1)
    result["peak_mebibytes"] = peaks = collections.Counter()
    for name, pid in pids.items():
        if (role := processes[name].role) != ProcessRole.REGISTRY:
            peaks[role] = max(peaks[role], read_peak_bytes(pid) // 2**20)
    output_path = cluster.path.parent / "exported.safetensors"
    command = ["model", "export", cluster.path, "--output", output_path]
    subprocess.run([sys.executable, "-m", "bodega", *command], check=True)
    model = view_tensors(map_file(output_path))
    for index in range(tensor_count):
        if not np.array_equal(model[f"layer.{index}"], 2 * create_tensor(index)):
            raise RuntimeError(f"layer.{index} is not the initial model plus the update")
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--model-bytes", type=int, default=2**30)
    parser.add_argument("--bf16", action="store_true", help="send the change of the F32 model as BF16")
    parser.add_argument(
        "--kill", action="append", choices=["store", "aggregator"], help="in the middle of the version"
    )
    arguments = parser.parse_args()
    tensor_count = -(-arguments.model_bytes // (4 * TENSOR_ELEMENTS))
    with tempfile.TemporaryDirectory() as directory:
        (model_path := Path(directory, "model")).mkdir()
        write_shards(model_path, tensor_count)
        options = ClusterOptions(
            shard_count=1, tag_scheme=TagScheme.SHARED_KEY, model_path=model_path, aggregation=Aggregation.SUM
        )
        cluster = initialize_cluster(Path(directory, "cluster"), options)
        shutil.rmtree(model_path)
        try:
            print(
                json.dumps(measure_cluster(arguments, cluster, launcher.start_cluster(cluster), tensor_count))
            )
        finally:
            launcher.stop_cluster(cluster)


if __name__ == "__main__":
    main()
