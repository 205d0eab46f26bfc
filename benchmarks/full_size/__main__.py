"""The command line: `python -m benchmarks.full_size --help`."""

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

from benchmarks.full_size.machine import run_machine
from benchmarks.full_size.plan import SITES, Phase, Plan, RunDirectory, prepare_run
from benchmarks.full_size.report import format_figures, list_phases, summarize_run
from benchmarks.full_size.results import MachineResult, read_result
from benchmarks.full_size.windows import Window
from bodega.cli.bench import parse_settings
from bodega.cli.options import PATH
from bodega.cluster.planning.machines import LOOPBACK_HOST

_PLAN_OPTIONS = [
    ("--parameters", "parameter_count", 16_800_000, "A task's records and duration are scaled with it."),
    ("--task-records", "task_record_count", 0, "0 for a count in proportion to --parameters."),
    ("--preload", "preload_count", 0, "Tags that are registered and done at the start."),
    ("--audit-seconds", "audit_seconds", 1800.0, "The timeout of the final audit."),
    ("--members", "member_count", 4000, "Each has a session and a running task."),
    ("--trainers", "trainer_count", 400, "The members that make the tasks of all."),
    (
        "--production-trainers",
        "production_trainer_count",
        20,
        "Those that decode their downloads. In a rehearsal, all do.",
    ),
    ("--corpus-tasks", "corpus_task_count", 60, "The size of a trainer's corpus."),
    ("--kill-interval-seconds", "kill_interval_seconds", 9.0, "Between kills of trainers. 0 for none."),
    ("--join-interval-seconds", "join_interval_seconds", 9.0, "Between members with raw text. 0 for none."),
    ("--lease-seconds", "lease_seconds", 30.0, "Of the run."),
    ("--timeout-seconds", "timeout_seconds", 3600.0, "For the whole run."),
    ("--registry-processes", "registry_process_count", 2, "Per server."),
    ("--stores", "store_count", 1, "Per server."),
    ("--workers", "worker_count", 6, "Trainer processes per load host."),
    ("--load-fraction", "load_fraction", 1.0, "Of the second target's records/s and parameters/s."),
    ("--phase-seconds", "phase_seconds", 60.0, "Of each phase that has no natural end."),
    (
        "--previous-load-ratio",
        "previous_load_ratio",
        0.35,
        "In a rehearsal, the part of the load until the features are on.",
    ),
]


def split_triples(_: click.Context, option: click.Option, texts: tuple[str, ...]) -> list[tuple[Any, ...]]:
    try:
        parts = (text.rsplit(":", 2) for text in texts)
        return [(name, float(first), float(second)) for name, first, second in parts]
    except ValueError:
        raise click.BadParameter(f"expected {option.metavar}") from None


def add_plan_options(command: Callable[..., None]) -> Callable[..., None]:
    for flag, name, default, description in reversed(_PLAN_OPTIONS):
        command = click.option(flag, name, default=default, help=description)(command)
    command = click.option(
        "--phase",
        "phases",
        multiple=True,
        metavar="NAME:SECONDS:LOAD_FRACTION",
        callback=split_triples,
        help="Replaces the one phase of --phase-seconds at --load-fraction. Repeatable.",
    )(command)
    command = click.option(
        "--set",
        "settings",
        multiple=True,
        metavar="SECTION.KEY=VALUE",
        callback=parse_settings,
        help="Override a server setting. Repeatable.",
    )(command)
    description = "At the start of this phase, half of the members vanish."
    command = click.option("--vanish", "vanishing_phase", metavar="NAME", help=description)(command)
    description = "At the start of this phase, one member joins with that many pre-tagged records."
    command = click.option("--join", "large_join", type=(str, int), metavar="NAME RECORDS", help=description)(
        command
    )
    description = "During this phase, that many more trainers run at the pace of the others."
    command = click.option("--surge", type=(str, int), metavar="NAME TRAINERS", help=description)(command)
    description = "During this phase, stand-ins download nothing. With a high load, that advances the round."
    command = click.option("--skip-downloads", "upload_phase", metavar="NAME", help=description)(command)
    description = "Has the previous release. Rehearse an upgrade, a backup, a lost site and a restore."
    return click.option("--previous-python", help=description)(command)


def create_plan(
    previous_python: str | None,
    previous_load_ratio: float,
    phases: list[tuple[Any, ...]],
    vanishing_phase: str | None,
    upload_phase: str | None,
    large_join: tuple[str, int] | None,
    surge: tuple[str, int] | None,
    **options: Any,
) -> Plan:
    if previous_python and phases:
        raise click.UsageError("a rehearsal has its own phases, so --previous-python excludes --phase")
    if previous_python and options["preload_count"]:
        raise click.UsageError("--previous-python excludes --preload, which writes this release's format")
    names, joining_counts = {name for name, *_ in phases}, dict([large_join] if large_join else [])
    extra_counts = dict([surge] if surge else [])
    if len(names) < len(phases):
        raise click.UsageError("each --phase needs its own name")
    if unknown_names := {vanishing_phase, upload_phase, *joining_counts, *extra_counts} - {None, *names}:
        raise click.UsageError(f"no --phase has the name {unknown_names.pop()!r}")
    if previous_python:
        options["production_trainer_count"] = options["trainer_count"]
    return Plan(
        previous_python=previous_python and os.path.abspath(previous_python),
        previous_load_fraction=previous_load_ratio * options["load_fraction"],
        phases=[
            Phase(
                name,
                *numbers,
                name == vanishing_phase,
                joining_counts.get(name, 0),
                extra_counts.get(name, 0),
                name == upload_phase,
            )
            for name, *numbers in phases
        ]
        or [Phase("steady", options["phase_seconds"], options["load_fraction"])],
        **options,
    )


def exit_with_report(results: list[MachineResult], windows: list[Window], is_checked: bool = True) -> None:
    print(format_figures(results, windows or list_phases(results)), flush=True)
    if is_checked:
        summary = summarize_run(results)
        print("\n".join(f"{name}: {value}" for name, value in summary.items()))
        sys.exit(bool(summary["violations"] or summary["errors"]))


@click.group(context_settings={"show_default": True})
def main() -> None:
    """Run the main job, report where its time goes, and check every answer."""
    logging.basicConfig(format="%(asctime)s %(message)s")
    logging.getLogger("benchmarks").setLevel(logging.INFO)
    logging.getLogger("bodega.cluster.audit").setLevel(logging.INFO)
    # The load processes import this package.
    paths = str(Path(__file__).parents[2]), os.environ.get("PYTHONPATH")
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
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
    with tempfile.TemporaryDirectory(prefix="bodega-full-size-") as temporary_directory:
        run = prepare_run(directory or Path(temporary_directory, "run"), plan)
        result = uvloop.run(run_machine(run, LOOPBACK_HOST, output or run.path / "result"))
    exit_with_report([result], [])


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
    host = [*run.plan.server_hosts, *run.plan.load_hosts][machine_index]
    sys.exit(bool(uvloop.run(run_machine(run, host, output)).errors))


@main.command("report")
@click.argument("paths", type=PATH, nargs=-1, required=True)
@click.option(
    "--window",
    "windows",
    multiple=True,
    metavar="NAME:START:END",
    callback=split_triples,
    help="Report these Unix times instead of the phases, such as those of a fault. Repeatable.",
)
@click.option("--check/--no-check", default=True, help="The results of an unfinished run cannot be checked.")
def print_report(paths: tuple[Path, ...], windows: list[tuple[Any, ...]], check: bool) -> None:
    """Check the results of all machines, and print each phase's figures."""
    exit_with_report(list(map(read_result, paths)), [Window(*part) for part in windows], check)


if __name__ == "__main__":
    main()
