"""Upload, accept and aggregate updates on a real local cluster, and check the model.

    python benchmarks/store_throughput.py --update-bytes 1024 --rate 3000
    python benchmarks/store_throughput.py --update-bytes 67108864 --rate 0 --concurrency 2

Each load process holds one session, claims tags in advance and spends one of them per update.
For separate machines, pass --write-model's file to `bodega init --machines ... --shards 1`, start the
nodes, and run this with --cluster. CPU time and memory are then not reported.
"""

import argparse
import asyncio
import collections
import concurrent.futures
import json
import multiprocessing
import os
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop

from bodega.client.models.model_files import write_model_file
from bodega.client.session import Session
from bodega.cluster import launcher
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.model import download_newest_model
from bodega.protocol.config import Credentials
from bodega.protocol.identity import Role
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.limits import MAX_CLAIM_TAGS
from bodega.protocol.records.tags import decode_tags
from bodega.protocol.run.manifest import Aggregation, TagScheme
from bodega.protocol.tensors import DTYPE_NAMES, get_dtype, view_file, view_tensors, view_update
from bodega.runtime.config_file import read_config_file
from bodega.transport.member_router import MemberRouter
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime

MAX_TENSOR_BYTES = 20_000_000


def create_tensors(arguments, factor):
    """Small integers, whose sums are exact. No two slices are equal, as those would be one blob."""
    dtype = get_dtype(arguments.dtype)
    tensor_count = -(-arguments.update_bytes // MAX_TENSOR_BYTES)
    element_count = arguments.update_bytes // tensor_count // dtype.itemsize
    values = np.random.default_rng(0).integers(0, 4, element_count + tensor_count).astype(dtype)
    values *= factor
    return {f"weights.{index}": values[index : index + element_count] for index in range(tensor_count)}


async def submit_updates(arguments, credentials_path, start_time):
    """Return (update number, time of acceptance, submit latency) per update."""
    credentials = read_config_file(credentials_path, Credentials)
    router = MemberRouter(create_runtime(credentials.tls, Role.MEMBER), credentials.topology)
    update = view_update(create_tensors(arguments, 1), os.urandom(16))
    random = np.random.default_rng()
    slots = asyncio.Semaphore(arguments.concurrency)
    samples = []

    async def submit_update(offset, scheduled_time):
        verdict = await session.submit(
            f"u{offset}", 0, {0: np.array([offset], np.uint32)}, update, slack_seconds=arguments.slack_seconds
        )
        if not verdict.accepted:
            raise RuntimeError(f"update {offset} was rejected: {verdict.rejection}")
        samples.append((verdict.update_number, time.monotonic(), time.monotonic() - scheduled_time))
        slots.release()

    async with Session(router, credentials.manifest.tags.test_tag) as session, asyncio.TaskGroup() as tasks:
        tag_count = 4 * MAX_CLAIM_TAGS
        for _ in range(4):
            await session.claim(0, decode_tags(os.urandom(16 * MAX_CLAIM_TAGS)))
        scheduled_time = start_time
        for offset in range(tag_count):
            if arguments.rate:
                scheduled_time += random.exponential(arguments.processes / arguments.rate)
            await asyncio.sleep(scheduled_time - time.monotonic())
            await slots.acquire()
            if time.monotonic() > start_time + arguments.seconds:
                break
            tasks.create_task(submit_update(offset, scheduled_time if arguments.rate else time.monotonic()))
    await router.close()
    return samples


def run_load_process(*arguments):
    return uvloop.run(submit_updates(*arguments))


async def watch_versions(router, versions):
    while True:
        # Waiting for a given update would make the aggregator publish sooner than it does by itself.
        model = await router.call_leader(GetModelVersion())
        if model.last_update_number > versions[-1][0]:
            versions.append((model.last_update_number, time.monotonic()))
        await asyncio.sleep(0.05)


def read_cpu_seconds(pids):
    return {name: sum(psutil.Process(pid).cpu_times()[:2]) for name, pid in pids.items()}


def read_peak_mebibytes(pid):
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) // 1024


def get_percentiles_ms(seconds):
    return [round(1000 * value, 1) for value in np.percentile(seconds, [50, 99])]


async def measure_cluster(arguments, cluster, pids):
    paths = [cluster.path / f"load-{index}.toml" for index in range(arguments.processes)]
    for path in paths:
        cluster.add_member(path.stem, path)
    operator = cluster.read_operator_credentials()
    router = Router(create_runtime(operator.tls, Role.OPERATOR), operator.topology)
    while await router.call_leader(GetModelVersion(wait_seconds=10)) is None:
        pass
    versions = [(0, 0.0)]
    watcher = asyncio.create_task(watch_versions(router, versions))
    start_time = time.monotonic() + 6
    loop = asyncio.get_running_loop()
    with concurrent.futures.ProcessPoolExecutor(len(paths), multiprocessing.get_context("spawn")) as pool:
        loads = [loop.run_in_executor(pool, run_load_process, arguments, path, start_time) for path in paths]
        await asyncio.sleep(start_time - time.monotonic())
        cpu_before = read_cpu_seconds(pids)
        samples = np.concatenate([np.reshape(load, (-1, 3)) for load in await asyncio.gather(*loads)])
    update_count = len(samples)
    async with asyncio.timeout(600):
        while versions[-1][0] < update_count:
            await asyncio.sleep(0.05)
    cpu_after = read_cpu_seconds(pids)
    watcher.cancel()
    _, model = await download_newest_model(router, 60)
    await router.close()
    expected_tensors = create_tensors(arguments, update_count)
    is_exact = all(
        np.array_equal(values, expected_tensors[name]) for name, values in view_tensors(model).items()
    )
    if arguments.aggregation == Aggregation.SUM and not is_exact:
        raise RuntimeError(f"the model is not the sum of {update_count} updates")
    last_numbers, publication_times = np.array(versions).T
    delays = publication_times[np.searchsorted(last_numbers, samples[:, 0])] - samples[:, 1]
    updates_per_second = update_count / (publication_times[-1] - start_time)
    cpu_seconds, peak_mebibytes = collections.Counter(), collections.Counter()
    for name, pid in pids.items():
        role = operator.topology.processes[name].role
        cpu_seconds[role] += cpu_after[name] - cpu_before[name]
        peak_mebibytes[role] = max(peak_mebibytes[role], read_peak_mebibytes(pid))
    return {
        "update_count": update_count,
        "accepted_per_second": round(update_count / (samples[:, 1].max() - start_time), 1),
        "aggregated_per_second": round(updates_per_second, 1),
        "aggregated_megabytes_per_second": round(updates_per_second * arguments.update_bytes / 1e6, 1),
        "version_count": len(versions) - 1,
        "submit_p50_p99_ms": get_percentiles_ms(samples[:, 2]),
        "accepted_to_published_p50_p99_ms": get_percentiles_ms(delays),
        "cpu_microseconds_per_update": {
            role: round(1e6 * total / update_count) for role, total in cpu_seconds.items()
        },
        "peak_mebibytes": peak_mebibytes,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--update-bytes", type=int, default=1024)
    parser.add_argument("--dtype", choices=list(DTYPE_NAMES), default="I64")
    parser.add_argument("--aggregation", type=Aggregation, default=Aggregation.SUM)
    parser.add_argument("--rate", type=float, default=3000, help="updates per second; 0 for a closed loop")
    parser.add_argument(
        "--slack-seconds", type=float, default=0, help="3 for background submissions of 30 s tasks"
    )
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--concurrency", type=int, default=128, help="updates in flight per process")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--store-settings", type=json.loads, default={}, help="JSON overrides")
    parser.add_argument("--write-model", type=Path, metavar="FILE", help="only write the initial model")
    parser.add_argument("--cluster", type=Path, metavar="DIR", help="a running cluster without updates")
    arguments = parser.parse_args()
    if arguments.write_model:
        write_model_file(arguments.write_model, view_file(create_tensors(arguments, 0)))
        return
    if arguments.cluster:
        print(json.dumps(uvloop.run(measure_cluster(arguments, ClusterDirectory(arguments.cluster), {}))))
        return
    with tempfile.TemporaryDirectory() as directory:
        model_path = Path(directory, "model.safetensors")
        write_model_file(model_path, view_file(create_tensors(arguments, 0)))
        options = ClusterOptions(
            node_count=arguments.nodes,
            shard_count=1,
            registry_process_count=1,
            tag_scheme=TagScheme.SHARED_KEY,
            model_path=model_path,
            aggregation=arguments.aggregation,
            settings={"store": arguments.store_settings},
        )
        cluster = initialize_cluster(Path(directory, "cluster"), options)
        try:
            print(
                json.dumps(uvloop.run(measure_cluster(arguments, cluster, launcher.start_cluster(cluster))))
            )
        finally:
            launcher.stop_cluster(cluster)


if __name__ == "__main__":
    main()
