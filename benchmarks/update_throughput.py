"""Parameters per second into the model of a `mean` run, and the servers' cost, with the production client.

    python benchmarks/update_throughput.py --parameters 12000000

Some members submit one record per task, without training and without further downloads. The others only hold
a task, as most do at any moment of a real run; their number sets how often versions are due. All send the
same delta, so each large tensor must end as a multiple of it; a small tensor of ones gives the factor.
For separate machines, pass --write-model's file to `bodega init --machines ... --shards 1`, start the nodes,
and run this with --cluster. CPU time, memory and disk are then not reported.
"""

import argparse
import asyncio
import collections
import concurrent.futures
import contextlib
import json
import multiprocessing
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from unittest import mock

import numpy as np
import psutil
import uvloop
from safetensors.numpy import load_file, save_file

import bodega
from bodega.client.model_cache import ModelCache
from bodega.client.opening import load_credentials
from bodega.client.session import Session
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.ledger_messages import CountAcceptedUpdates, GetModelVersion, ReportTask
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import create_runtime

TENSOR_ELEMENTS = 1_000_000
STEP = 2.0**-12


def run_bodega(*arguments, check=True):
    command = [sys.executable, "-m", "bodega", *map(str, arguments)]
    return subprocess.run(command, check=check, stdout=subprocess.PIPE).stdout


def create_delta(parameter_count):
    """Multiples of STEP from -7 to 7, which int4 blocks hold almost exactly. No two tensors are equal."""
    tensor_count = max(1, parameter_count // TENSOR_ELEMENTS)
    element_count = parameter_count // tensor_count
    values = np.random.default_rng(0).integers(-7, 8, element_count + tensor_count).astype(np.float32)
    values[::16] = 7
    values *= STEP
    tensors = {f"weights.{index}": values[index : index + element_count] for index in range(tensor_count)}
    return tensors | {"ones": np.full(4, STEP, np.float32)}


async def run_members(arguments, paths, training_paths, barrier):
    """Return the duration of each submission after the members' first, and this process's CPU seconds."""
    delta, durations = create_delta(arguments.parameters), []
    ready, started = asyncio.Barrier(len(paths)), asyncio.Event()
    start_cpu_seconds = 0.0
    download_model = mock.AsyncMock()

    async def run_member(path):
        nonlocal start_cpu_seconds
        source = bodega.Texts([f"{path} {index}" for index in range(2000)])
        end_time = model = None
        async with bodega.AsyncClient(path, source, state_directory=path.with_suffix("")) as client:
            async for task in client.iter_tasks(max_records=1):
                task._state.model = model  # Only the first task downloads it.
                if model is None:
                    await task.load_model()
                    model = task._state.model
                async for _ in task.iter_batches(1):
                    pass
                start_time = time.monotonic()
                if not (result := await task.submit(delta)).accepted:
                    raise RuntimeError(f"update {result.update_id} was rejected: {result.rejection}")
                if end_time is None:
                    if await ready.wait() == 0:
                        await asyncio.to_thread(lambda: (barrier.wait(), barrier.wait()))
                        clients.enter_context(
                            mock.patch.object(ModelCache, "_download_newest_model", download_model)
                        )
                        start_cpu_seconds = time.process_time()
                        started.set()
                    await started.wait()
                    end_time = time.monotonic() + arguments.seconds
                    continue
                durations.append(time.monotonic() - start_time)
                if time.monotonic() > end_time:
                    break

    async def start_task(path):
        credentials = load_credentials(path)
        router = MemberRouter(create_runtime(credentials.tls), credentials.topology)
        clients.push_async_callback(router.close)
        session = await clients.enter_async_context(Session(router, credentials.manifest.tags.test_tag))
        await router.call_leader(ReportTask(session.session_id, "training", 1, 1))

    async with contextlib.AsyncExitStack() as clients:
        # Otherwise each submission would download the newest version for the member's next task.
        clients.enter_context(mock.patch.object(ModelCache, "_start_prefetch"))
        await asyncio.gather(*map(start_task, training_paths))
        await asyncio.gather(*map(run_member, paths))
        cpu_seconds = time.process_time() - start_cpu_seconds
        if download_model.called:
            raise RuntimeError(
                f"members started {download_model.call_count} downloads in the measured interval"
            )
        await asyncio.to_thread(lambda: (barrier.wait(), barrier.wait()))
    return durations, cpu_seconds


def run_member_process(*arguments):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    return uvloop.run(run_members(*arguments))


async def wait_for_aggregation(cluster_path):
    async with ClusterDirectory(cluster_path).connect_as_operator() as router:
        update_count, model = await router.call_leader(CountAcceptedUpdates()), None
        while model is None or model.last_update_number < update_count:
            model = await router.call_leader(GetModelVersion(update_count, 10.0))
        return model


def count_stored_bytes(cluster_path):
    byte_count = 0
    for path in cluster_path.glob("nodes/*/data/*/blobs/*"):
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count


def read_cpu_seconds(processes):
    seconds = collections.Counter()
    for role, process in processes:
        seconds[role] += sum(process.cpu_times()[:2])
    return seconds


def check_model(arguments, cluster_path, directory):
    run_bodega("model", "export", cluster_path, "--output", directory / "final.safetensors")
    model = load_file(directory / "final.safetensors")
    factor = model["ones"][0] / STEP
    for name, delta in create_delta(arguments.parameters).items():
        if not np.linalg.norm(model[name] - factor * delta) < 1e-3 * np.linalg.norm(factor * delta):
            raise RuntimeError(f"{name} is not {factor} times the delta")


def measure_cluster(arguments, cluster_path, directory, processes):
    cluster = ClusterDirectory(cluster_path)
    paths = [
        directory / f"member-{index}.toml" for index in range(arguments.members + arguments.training_members)
    ]
    for path in paths:
        cluster.add_member(path.stem, path)
    paths, training_paths = paths[: arguments.members], paths[arguments.members :]
    context, count = multiprocessing.get_context("spawn"), arguments.processes or arguments.members
    peak_disk_bytes, peak_mebibytes = 0, collections.Counter()
    with context.Manager() as manager, concurrent.futures.ProcessPoolExecutor(count, context) as pool:
        barrier = manager.Barrier(count + 1, timeout=600)
        loads = [
            pool.submit(run_member_process, arguments, paths[i::count], training_paths[i::count], barrier)
            for i in range(count)
        ]
        barrier.wait()
        first_model = asyncio.run(wait_for_aggregation(cluster_path))
        start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(processes)
        barrier.wait()
        while barrier.n_waiting < count and not concurrent.futures.wait(loads, 0.25).done:
            peak_disk_bytes = max(peak_disk_bytes, count_stored_bytes(cluster_path))
            for role, process in processes:
                peak_mebibytes[role] = max(peak_mebibytes[role], process.memory_info().rss >> 20)
        for load in concurrent.futures.wait(loads, 0).done:
            barrier.abort()
            load.result()
        barrier.wait()
        last_model = asyncio.run(wait_for_aggregation(cluster_path))
        seconds, cpu_seconds = time.monotonic() - start_time, read_cpu_seconds(processes) - start_cpu_seconds
        barrier.wait()
        durations = [duration for load in loads for duration in load.result()[0]]
        member_cpu_seconds = sum(load.result()[1] for load in loads)
    check_model(arguments, cluster_path, directory)
    update_count = last_model.last_update_number - first_model.last_update_number
    million_count = update_count * arguments.parameters / 1e6
    return {
        "update_count": update_count,
        "version_count": last_model.version - first_model.version,
        "submit_p50_max_seconds": np.percentile(durations, [50, 100]).round(2).tolist(),
        "peak_disk_gigabytes": round(peak_disk_bytes / 1e9, 1),
        "peak_mebibytes": peak_mebibytes,
        "cpu_ms_by_role": {
            role: round(1000 * total / million_count, 2) for role, total in cpu_seconds.items()
        },
        "member_cpu_ms_per_million": round(1000 * member_cpu_seconds / million_count, 2),
        "million_parameters_per_second": round(million_count / seconds),
        "server_cpu_ms_per_million": round(1000 * cpu_seconds.total() / million_count, 2),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--parameters", type=int, default=12_000_000)
    parser.add_argument("--members", type=int, default=64, help="that submit without a pause")
    parser.add_argument("--training-members", type=int, default=936, help="that stay in their first task")
    parser.add_argument("--processes", type=int, help="default: one per member, so that none share a GIL")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--write-model", type=Path, metavar="FILE", help="only write the initial model")
    parser.add_argument("--cluster", type=Path, metavar="DIR", help="a running cluster without updates")
    arguments, init_options = parser.parse_known_args()  # Other options go to `bodega init`.
    init_options = ["--upload-encoding", "int4", *init_options]  # `check_model` cannot verify a lossier one.
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        if arguments.cluster:
            print(json.dumps(measure_cluster(arguments, arguments.cluster, directory, [])))
            return
        cluster_path, model_path = directory / "cluster", arguments.write_model or directory / "model"
        save_file(
            {name: 0 * values for name, values in create_delta(arguments.parameters).items()}, model_path
        )
        if arguments.write_model:
            return
        run_bodega("init", cluster_path, "--model", model_path, "--shards", 1, *init_options)
        try:
            run_bodega("up", cluster_path, "--detach")
            status = json.loads(run_bodega("status", cluster_path, "--json", check=False))
            processes = [(process["role"], psutil.Process(process["pid"])) for process in status["processes"]]
            result = measure_cluster(arguments, cluster_path, directory, processes)
        finally:
            run_bodega("down", cluster_path)
        print(json.dumps(result))


if __name__ == "__main__":
    main()
