"""Times the README's loop for one member: its waits at a given round trip, and its CPU cost per record.

The cluster is local, and a proxy on loopback delays the member's traffic. The tags are cached beforehand, so
the figures cover registration, claims, reading, batches, the model and updates. The final model is checked.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import multiprocessing
import os
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import safetensors.numpy

import bodega
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.cluster.model import fetch_model

PADDING = "The quick brown fox jumps over the lazy dog. " * 11
DELTA_PER_RECORD = 2.0**-20  # Keeps an update below the norm limit of a `mean` run.


def run_proxy(listener, round_trip_seconds):
    async def relay_bytes(reader, writer):
        chunks = asyncio.Queue()

        async def send_chunks():
            while (chunk := await chunks.get())[1]:
                await asyncio.sleep(chunk[0] - time.monotonic())
                writer.write(chunk[1])
            writer.close()

        sending, data = asyncio.create_task(send_chunks()), True
        while data:
            data = b""
            with contextlib.suppress(ConnectionError):
                data = await reader.read(2**20)
            chunks.put_nowait((time.monotonic() + round_trip_seconds / 2, data))
        await sending

    async def connect_member(reader, writer):
        writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].rpartition(b":")[2])
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.sleep(round_trip_seconds)  # TCP's handshake.
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await asyncio.gather(relay_bytes(reader, server_writer), relay_bytes(server_reader, writer))

    async def serve_members():
        await (await asyncio.start_server(connect_member, sock=listener)).serve_forever()

    asyncio.run(serve_members())


def train_member(options):
    wait_seconds, task_count = collections.Counter(), 0

    def time_call(name, function, *arguments):
        start_time = time.monotonic()
        result = function(*arguments)
        wait_seconds[name] += time.monotonic() - start_time
        return result

    with bodega.Client("member.toml", ["corpus.jsonl"], "state") as client:
        start_time, start_cpu_seconds = time.monotonic(), time.process_time()
        tasks = client.iter_tasks(options.records_per_update)
        while task := time_call("next_task", next, tasks, None):
            delta = np.zeros_like(time_call("load_model", task.load_model)["count"])
            record_count = sum(len(batch.texts) for batch in task.iter_batches(options.batch_size))
            time.sleep(record_count * options.seconds_per_record)
            delta[0] = record_count * DELTA_PER_RECORD
            time_call("submit", task.submit, {"count": delta})
            task_count += 1
        return {
            "records_per_second": round(options.records / (time.monotonic() - start_time)),
            "cpu_seconds_per_million": round(
                (time.process_time() - start_cpu_seconds) / options.records * 1e6, 2
            ),
            "task_count": task_count,
        } | {f"{name}_ms": round(seconds / task_count * 1000, 1) for name, seconds in wait_seconds.items()}


def measure_loop(options, cleanup):
    with open("corpus.jsonl", "w") as file:
        file.writelines(f'{{"text": "{index} {PADDING}"}}\n' for index in range(options.records))
    safetensors.numpy.save_file({"count": np.zeros(options.model_bytes // 8)}, "initial.safetensors")
    cluster_options = ClusterOptions(model_path=Path("initial.safetensors"), aggregation=options.aggregation)
    cluster = initialize_cluster("cluster", cluster_options)
    cleanup.callback(stop_cluster, cluster)
    asyncio.run(launch_cluster(cluster))
    cluster.add_member("member", "member.toml")
    command = [sys.executable, "-m", "bodega", "overlap", "--credentials", "member.toml"]
    subprocess.run([*command, "--state-directory", "state", "corpus.jsonl"], check=True, capture_output=True)
    if options.round_trip_ms:
        listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        proxy = multiprocessing.Process(target=run_proxy, args=(listener, options.round_trip_ms / 1000))
        proxy.start()
        cleanup.callback(proxy.kill)
        os.environ.update(https_proxy=f"http://127.0.0.1:{listener.getsockname()[1]}", no_proxy="")
    result = train_member(options)
    count = asyncio.run(fetch_model(cluster))["count"][0] / DELTA_PER_RECORD
    return result | {"is_exact": bool(abs(count - options.records) < 0.5)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=200_000)
    parser.add_argument("--records-per-update", type=int, default=4096)
    parser.add_argument("--batch-size", type=int, default=32)
    parser.add_argument("--seconds-per-record", type=float, default=0.0, help="the trainer's own time")
    parser.add_argument("--model-bytes", type=int, default=1024)
    parser.add_argument("--aggregation", choices=["sum", "mean"], default="sum")
    parser.add_argument("--round-trip-ms", type=float, default=80.0)
    options = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        cleanup.enter_context(contextlib.chdir(cleanup.enter_context(tempfile.TemporaryDirectory())))
        result = measure_loop(options, cleanup)
    print(json.dumps(result))
    return int(not result["is_exact"])


if __name__ == "__main__":
    sys.exit(main())
