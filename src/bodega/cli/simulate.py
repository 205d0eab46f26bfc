"""The commands simulate, workload and check."""

import sys
from pathlib import Path
from typing import Any

import click
import msgspec

from bodega.cli.options import PATH, enable_progress_log, json_option, print_json
from bodega.cli.signals import run_until_signalled
from bodega.cluster.initialize import ClusterOptions
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import TagScheme
from bodega.runtime.paths import is_directory, list_directory, path_exists
from bodega.simulation.generator import WorkloadOptions, generate_workload
from bodega.simulation.history.calls import read_history
from bodega.simulation.history.checker import check_history
from bodega.simulation.history.report import CheckReport
from bodega.simulation.processes.results import Summary, read_outages
from bodega.simulation.processes.simulate import simulate_workload

_DEFAULTS = WorkloadOptions()


@click.command()
@click.argument("workload_directory", metavar="WORKLOAD_DIR", type=PATH)
@click.option(
    "--output-directory", required=True, type=PATH, metavar="OUT", help="Receives results and logs."
)
@click.option("--tag-scheme", type=click.Choice([scheme.value for scheme in TagScheme]))
@click.option(
    "--shards", "shard_count", type=click.IntRange(min=1), help="Default: one per registry process."
)
@json_option
def run_simulation(
    workload_directory: Path,
    output_directory: Path,
    tag_scheme: str | None,
    shard_count: int | None,
    as_json: bool,
) -> None:
    """Run a workload on real processes, and check every promise."""
    enable_progress_log()
    options = ClusterOptions(
        tag_scheme=TagScheme(tag_scheme) if tag_scheme else None, shard_count=shard_count
    )
    summary = run_until_signalled(simulate_workload(workload_directory, output_directory, options))
    report_summary(summary, as_json)


@click.command()
@click.argument("directory", metavar="WORKLOAD_DIR", type=PATH)
@click.option("--clients", "client_count", type=click.IntRange(min=1), default=_DEFAULTS.client_count)
@click.option("--records", "record_count", type=click.IntRange(min=1), default=_DEFAULTS.record_count)
@click.option("--shared-fraction", type=click.FloatRange(0, 1), default=_DEFAULTS.shared_fraction)
@click.option("--duration-seconds", type=click.FloatRange(min=1), default=_DEFAULTS.duration_seconds)
@click.option("--lease-seconds", type=click.FloatRange(min=1), default=_DEFAULTS.lease_seconds)
@click.option("--servers", "server_count", type=click.IntRange(min=1), default=_DEFAULTS.server_count)
@click.option("--client-fault-fraction", type=click.FloatRange(0, 1), default=_DEFAULTS.client_fault_fraction)
@click.option("--server-faults/--no-server-faults", "has_server_faults", default=_DEFAULTS.has_server_faults)
@click.option("--seed", type=int, default=_DEFAULTS.seed)
def write_workload(directory: Path, **options: Any) -> None:
    """Generate an uneven workload with churn and faults for `bodega simulate`."""
    if path_exists(directory) and (not is_directory(directory) or list_directory(directory)):
        raise InputError(f"{directory} exists and is not an empty directory; nothing was changed")
    generate_workload(directory, WorkloadOptions(**options))


@click.command()
@click.argument(
    "history_path", metavar="HISTORY", type=click.Path(exists=True, dir_okay=False, path_type=Path)
)
@click.option(
    "--max-clock-skew-seconds",
    type=click.FloatRange(0, 3600),
    default=0.0,
    help="For a history from several machines: the largest difference between their clocks.",
)
@json_option
def check_history_file(history_path: Path, max_clock_skew_seconds: float, as_json: bool) -> None:
    """Check a history.jsonl against the promises that need no record text: P1, P2, P4, P5 and P6.

    P4 does not count the outages that a summary.json in the same directory lists.
    """
    try:
        history = read_history(history_path)
    except msgspec.DecodeError as error:
        raise InputError(f"{history_path} is not a history: {error}") from error
    if not history:
        raise InputError(f"{history_path} has no calls")
    report = check_history(history, read_outages(history_path.parent), max_clock_skew_seconds)
    if as_json:
        print_json(report)
    else:
        _print_promises(report)
    sys.exit(1 if report.violation_count else 0)


def report_summary(summary: Summary, as_json: bool) -> None:
    """Print the figures and the verdict, then exit with it."""
    if as_json:
        print_json(summary)
    else:
        figures = {
            "records": summary.record_count,
            "distinct records": summary.distinct_record_count,
            "duplicates avoided": summary.duplicates_avoided_count,
            "records trained": summary.trained_record_count,
            "accepted updates": summary.accepted_update_count,
            "takeovers (records)": summary.checks.takeover_tag_count,
        }
        for label, count in figures.items():
            click.echo(f"{label:<20}{count:>12,}")
        _print_promises(summary.checks)
        for skipped in summary.skipped_events:
            click.echo(f"skipped {skipped.event.action} {skipped.event.name}: {skipped.reason}")
        for failure in summary.failures:
            click.echo(f"failure: {failure}")
        passed_text = "PASS: the model equals the sum over the distinct records, each trained exactly once"
        click.echo(f"verdict: {passed_text if summary.passed else 'FAIL'}")
    sys.exit(0 if summary.passed else 1)


def _print_promises(report: CheckReport) -> None:
    for promise, verdict in report.promises.items():
        outcome = (
            "VIOLATED" if verdict.violation_count else "held" if verdict.checked_count else "not exercised"
        )
        click.echo(f"{promise} {outcome:<17}{verdict.checked_count:>12,} checks")
    for description in report.describe_violations():
        click.echo(description)
