"""The command line: `python -m benchmarks.rehearsal --help`."""

import logging
import os
import resource
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import uvloop

from benchmarks.rehearsal.machine import run_machine
from benchmarks.rehearsal.plan import SITES, Plan, RunDirectory, prepare_run
from benchmarks.rehearsal.report import create_report, format_report
from benchmarks.rehearsal.results import MachineResult, read_result, write_result
from bodega.cli.options import PATH
from bodega.cluster.planning.machines import LOOPBACK_HOST

_PLAN_OPTIONS = [
    ("--previous-python", "previous_python", ".venv-previous/bin/python", "Has the previous release."),
    ("--parameters", "parameter_count", 16_800_000, "A task's records and duration are scaled with it."),
    ("--load-fraction", "load_fraction", 1.0, "Of the target's records/s and parameters/s."),
    (
        "--previous-load-ratio",
        "previous_load_ratio",
        0.35,
        "The part of that load until the features are on.",
    ),
    ("--members", "member_count", 4000, "Each has a session and a running task."),
    ("--trainers", "trainer_count", 400, "The members that make the tasks of all."),
    ("--corpus-tasks", "corpus_task_count", 60, "The size of a trainer's corpus."),
    ("--churn-interval-seconds", "churn_interval_seconds", 9.0, "Between kills, and between joiners."),
    ("--phase-seconds", "phase_seconds", 60.0, "Of each phase that has no natural end."),
    ("--lease-seconds", "lease_seconds", 30.0, "Of the run."),
    ("--timeout-seconds", "timeout_seconds", 1800.0, "For the whole rehearsal."),
    ("--registry-processes", "registry_process_count", 2, "Per server."),
    ("--stores", "store_count", 1, "Per server."),
    ("--workers", "worker_count", 6, "Trainer processes per load host."),
]


def add_plan_options(command: Callable[..., None]) -> Callable[..., None]:
    for flag, name, default, description in reversed(_PLAN_OPTIONS):
        command = click.option(flag, name, default=default, help=description)(command)
    return command


def create_plan(previous_python: str, previous_load_ratio: float, **options: Any) -> Plan:
    previous_load_fraction = previous_load_ratio * options["load_fraction"]
    return Plan(
        previous_python=os.path.abspath(previous_python),
        previous_load_fraction=previous_load_fraction,
        **options,
    )


def exit_with_report(results: list[MachineResult]) -> None:
    print(format_report(report := create_report(results)))
    sys.exit(bool(report["violations"] or report["errors"]))


@click.group(context_settings={"show_default": True})
def main() -> None:
    """Train through an upgrade, a backup and the loss of a site, then restore the backup."""
    logging.basicConfig(format="%(asctime)s %(message)s")
    logging.getLogger("benchmarks").setLevel(logging.INFO)
    os.environ["PYTHONPATH"] = str(Path(__file__).parents[2])  # The load processes import this package.
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])


@main.command("local")
@add_plan_options
@click.option("--servers-per-site", default=3)
@click.option("--directory", type=PATH, help="Keep the cluster's data and logs in this new directory.")
@click.option("--output", type=PATH, help="Save the result for `report`.")
def run_locally(servers_per_site: int, directory: Path | None, output: Path | None, **options: Any) -> None:
    """Run all of it on this machine."""
    plan = create_plan(
        server_hosts=[LOOPBACK_HOST] * servers_per_site * len(SITES), load_hosts=[LOOPBACK_HOST], **options
    )
    with tempfile.TemporaryDirectory(prefix="bodega-rehearsal-") as temporary_directory:
        run = prepare_run(directory or Path(temporary_directory, "run"), plan)
        result = uvloop.run(run_machine(run, LOOPBACK_HOST))
    if output:
        write_result(output, result)
    exit_with_report([result])


@main.command("prepare")
@click.argument("directory", type=PATH)
@add_plan_options
@click.option("--server-hosts", required=True, help="Separated by commas. Each third is one site.")
@click.option("--load-hosts", required=True, help="Likewise. They also run the key nodes and the operator.")
def prepare_machines(directory: Path, server_hosts: str, load_hosts: str, **options: Any) -> None:
    """Write DIRECTORY, of which every machine needs a copy."""
    prepare_run(
        directory,
        create_plan(server_hosts=server_hosts.split(","), load_hosts=load_hosts.split(","), **options),
    )


@main.command("machine")
@click.argument("directory", type=PATH)
@click.option("--machine-index", type=int, required=True, help="From 0: server hosts, then load hosts.")
@click.option("--output", type=PATH, required=True)
def run_one_machine(directory: Path, machine_index: int, output: Path) -> None:
    """Run one machine's part. Start it on all machines within a few minutes."""
    run = RunDirectory(directory)
    result = uvloop.run(run_machine(run, [*run.plan.server_hosts, *run.plan.load_hosts][machine_index]))
    write_result(output, result)
    sys.exit(bool(result.errors))


@main.command("report")
@click.argument("paths", type=PATH, nargs=-1, required=True)
def print_report(paths: tuple[Path, ...]) -> None:
    """Check the results of all machines, and print each phase's figures."""
    exit_with_report(list(map(read_result, paths)))


if __name__ == "__main__":
    main()
