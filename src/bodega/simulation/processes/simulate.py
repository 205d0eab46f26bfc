"""Runs a workload directory from start to checked result."""

import dataclasses
import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path

from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import Normalization
from bodega.runtime.paths import match_paths
from bodega.simulation.processes.results import Summary, collect_results
from bodega.simulation.processes.runner import ScheduleRunner
from bodega.simulation.workload import read_client_texts, read_schedule


async def simulate_workload(
    workload_directory: Path,
    output_directory: Path,
    options: ClusterOptions,
    observe_runner: Callable[[ScheduleRunner], None] = lambda runner: None,
) -> Summary:
    """The schedule overrides the node count and lease of `options`. The cluster is temporary."""
    schedule = read_schedule(workload_directory)
    client_texts = {
        name: read_client_texts(workload_directory / spec.file) for name, spec in schedule.clients.items()
    }
    try:
        (output_directory / "logs").mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"cannot create {error.filename}: {error.strerror}") from error
    options = dataclasses.replace(
        options,
        node_count=schedule.server_count,
        lease_seconds=schedule.lease_seconds,
        normalization=Normalization.EXACT,  # A workload's records are equal if their NFC texts are.
    )
    with tempfile.TemporaryDirectory(prefix="bodega-") as temporary_name:
        directory = Path(temporary_name)
        cluster = initialize_cluster(directory / "cluster", options)
        runner = ScheduleRunner(schedule, workload_directory.resolve(), cluster, directory)
        observe_runner(runner)
        try:
            await runner.run()
            return await collect_results(runner, client_texts, output_directory)
        finally:
            runner.kill_processes()
            for log_path in [
                *match_paths(directory, "*.log"),
                *match_paths(cluster.path, "nodes/*/logs/*.log"),
            ]:
                shutil.copy(log_path, output_directory / "logs")
