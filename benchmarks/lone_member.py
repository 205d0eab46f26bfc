"""The wait between two tasks of the only member of a `mean` run, and the peak memory of every process.

    python benchmarks/lone_member.py --parameters 124000000
    python benchmarks/lone_member.py --parameters 18874368 --tensors 36864

The `timeline` divides each wait into the submission, the wait for its version, the download and the load.
Other options go to `bodega init`. The temporary directory needs up to 70 bytes per parameter, or 30 with
`--nodes 1`. The model starts at zero and each task submits the same delta. The export is checked.
"""

import argparse
import collections
import http.client
import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from unittest import mock

import numpy as np

import bodega
from bodega.bench.testbed import read_peak_mebibytes
from bodega.client import model_cache
from bodega.client.models.model_files import map_file
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.tensors import count_tensor_bytes, describe_tensors, encode_header, view_tensors

COMMAND = [sys.executable, "-m", "bodega"]
METRIC_PATTERN = r"^bodega_((?:slice_\w+|version|cpu)_seconds|loaded_slices)_total (\S+)$"
PHASES = ("submission", "version", "download", "load")
MAX_RELATIVE_ERROR = 0.45  # Two bits per value have 0.37.


def measure_command(*arguments):
    start_time, peak_mebibytes = time.monotonic(), 0
    process = subprocess.Popen([*COMMAND, *arguments], stdout=subprocess.DEVNULL)
    while process.poll() is None:
        peak_mebibytes = max(peak_mebibytes, read_peak_mebibytes(process.pid))
        time.sleep(0.02)
    if process.returncode:
        raise RuntimeError(f"bodega {arguments[0]} failed")
    return {"seconds": round(time.monotonic() - start_time, 1), "peak_mebibytes": peak_mebibytes}


def measure_tasks(credentials_path, delta, task_count, processes):
    """Return the seconds of each phase of each wait, and the servers' metrics per task after the first."""
    source = bodega.Texts([f"record {index}" for index in range(task_count + 1)])
    times, fetch_version = [], model_cache.fetch_version

    async def fetch_timed_version(*arguments):
        times.append(time.monotonic())
        model = await fetch_version(*arguments)
        times.append(time.monotonic())
        return model

    with (
        mock.patch.object(model_cache, "fetch_version", fetch_timed_version),
        bodega.Client(credentials_path, source, state_directory=credentials_path.with_suffix("")) as client,
    ):
        rows = []
        for index, task in enumerate(client.iter_tasks(max_records=1)):
            task.load_model()
            if index:
                rows.append(np.diff([*times, time.monotonic()]))
            if index == 1:  # The first version compiles the kernels.
                start_totals = read_server_totals(processes)
            if index == task_count:
                totals = read_server_totals(processes) - start_totals
                break
            list(task.iter_batches(1))
            times[:] = [time.monotonic()]
            if not task.submit(delta).accepted:
                raise RuntimeError(f"update {index} was rejected")
            times.append(time.monotonic())
    return {
        "wait_seconds": np.sum(rows, axis=1).round(2).tolist(),
        "timeline": dict(zip(PHASES, np.transpose(rows).round(2).tolist(), strict=True)),
        "per_task": {name: round(total / (task_count - 1), 2) for name, total in totals.items()},
    }


def list_processes(cluster_path):
    status = subprocess.run([*COMMAND, "status", cluster_path, "--json"], stdout=subprocess.PIPE, check=False)
    return json.loads(status.stdout)["processes"]


def read_server_totals(processes):
    totals = collections.Counter()
    for process in processes:
        connection = http.client.HTTPConnection(process["http_address"])
        connection.request("GET", "/metrics")
        for name, value in re.findall(METRIC_PATTERN, connection.getresponse().read().decode(), re.MULTILINE):
            totals[f"{process['role']}_{name}"] += float(value)
    return totals


def read_server_figures(processes):
    peaks = collections.Counter()
    for process in processes:
        peaks[process["role"]] = max(peaks[process["role"]], read_peak_mebibytes(process["pid"]))
    totals = read_server_totals(processes)
    return {"peak_mebibytes": peaks, **{name: round(total, 1) for name, total in totals.items()}}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--parameters", type=int, default=124_000_000)
    parser.add_argument("--tensors", type=int, default=125)
    parser.add_argument("--tasks", type=int, default=5)
    arguments, init_options = parser.parse_known_args()
    if arguments.tasks < 2:
        parser.error("--tasks must be at least 2")
    shape = arguments.parameters // arguments.tensors // 8, 8
    values = np.random.default_rng(0).standard_normal(shape, np.float32) * np.float32(1e-3)
    delta = {
        f"model.layers.{index}.mlp.gate_up_projection.weight": values for index in range(arguments.tensors)
    }
    with tempfile.TemporaryDirectory() as directory:
        cluster_path, model_path, member_path = (
            Path(directory, name) for name in ("cluster", "model", "m.toml")
        )
        with model_path.open("wb") as file:
            schema = describe_tensors(delta)
            file.truncate(file.write(encode_header(schema)) + count_tensor_bytes(schema))
        figures = {"init": measure_command("init", cluster_path, "--model", model_path, *init_options)}
        try:
            measure_command("up", cluster_path, "--detach")
            ClusterDirectory(cluster_path).add_member("member", member_path)
            processes = list_processes(cluster_path)
            figures |= measure_tasks(member_path, delta, arguments.tasks, processes)
            figures["export"] = measure_command("model", "export", cluster_path, "--output", model_path)
            figures |= read_server_figures(processes)
        finally:
            measure_command("down", cluster_path)
        for name, tensor in view_tensors(map_file(model_path)).items():
            if not np.linalg.norm(tensor / arguments.tasks - values) < MAX_RELATIVE_ERROR * np.linalg.norm(
                values
            ):
                raise RuntimeError(f"{name} is not {arguments.tasks} times the delta")
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
