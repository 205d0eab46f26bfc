"""`bodega curves`, `bodega schedule`, `bodega pause` and `bodega resume`."""

import csv
import sys

import click
import msgspec

from bodega.cli.operator_options import cluster_argument
from bodega.cli.options import json_option, print_json, print_progress
from bodega.cluster.access.members import escape_name
from bodega.cluster.curves import MemberLosses, RunCurves, TrainingPoint
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.run_control import RunControl
from bodega.ledger.held_out_curve import HeldOutPoint
from bodega.protocol.errors import InputError
from bodega.protocol.run.steering_messages import SteeringReport

_TABLE_TYPES: dict[str, type[msgspec.Struct]] = {
    "training": TrainingPoint,
    "held-out": HeldOutPoint,
    "members": MemberLosses,
}
_COUNT_SUFFIXES = {"k": 1e3, "m": 1e6, "b": 1e9, "t": 1e12}


@click.command("curves")
@cluster_argument
@json_option
@click.option("--csv", "table_name", type=click.Choice(list(_TABLE_TYPES)), help="Print one table as CSV.")
def show_curves(cluster: ClusterDirectory, as_json: bool, table_name: str | None) -> None:
    """Print the latest losses, throughput, staleness and refusals, or export their history."""
    if as_json and table_name:
        raise InputError("pass either --json or --csv")
    curves = RunControl(cluster).fetch_curves()
    if as_json:
        print_json(curves)
    elif table_name:
        writer = csv.writer(sys.stdout, lineterminator="\n")
        writer.writerow(_TABLE_TYPES[table_name].__struct_fields__)
        writer.writerows(map(msgspec.structs.astuple, getattr(curves, table_name.replace("-", "_"))))
    else:
        click.echo("\n".join(_format_latest_values(curves)) or "No member has submitted or evaluated yet.")


@click.command("schedule")
@cluster_argument
@click.argument("points", metavar="[TOKENS:RATE]...", nargs=-1)
@click.option("--cosine-decay", is_flag=True, help="Let a falling rate follow a cosine instead of a line.")
@click.option("--clear", "is_cleared", is_flag=True, help="Let each member use its own learning rate.")
@json_option
def change_schedule(
    cluster: ClusterDirectory, points: tuple[str, ...], cosine_decay: bool, is_cleared: bool, as_json: bool
) -> None:
    """Print or replace the learning rate, as a function of the tokens accepted since the run's start.

    For example, `0:1e-5 2M:3e-4 1B:3e-5` is a warmup and a decay, and `0:1e-4` is a constant. In a run whose
    work unit is records, TOKENS are records.
    """
    if (is_cleared and points) or (cosine_decay and not points):
        raise InputError("--cosine-decay needs TOKENS:RATE points, and --clear takes none")
    control = RunControl(cluster)
    if points:
        report = control.set_schedule(list(map(_parse_point, points)), cosine_decay=cosine_decay)
        print_progress("Changed for later tasks.")
    else:
        report = control.clear_schedule() if is_cleared else control.fetch_steering()
    _print_report(report, as_json)


@click.command("pause")
@cluster_argument
@json_option
def pause_run(cluster: ClusterDirectory, as_json: bool) -> None:
    """Refuse new claims until `bodega resume`. Members submit the work in flight, and then wait."""
    _print_report(RunControl(cluster).pause_run(), as_json)


@click.command("resume")
@cluster_argument
@json_option
def resume_run(cluster: ClusterDirectory, as_json: bool) -> None:
    """End a pause. The waiting members continue by themselves; after `finish` they must start again."""
    _print_report(RunControl(cluster).resume_run(), as_json)


def _parse_point(text: str) -> tuple[float, float]:
    count_text, _, rate_text = text.lower().partition(":")
    factor = _COUNT_SUFFIXES.get(count_text[-1:])
    try:
        return float(count_text[:-1]) * factor if factor else float(count_text), float(rate_text)
    except ValueError:
        raise InputError(f"point {text!r} must be TOKENS:RATE, such as 0:1e-4 or 2.5M:3e-4") from None


def _format_value(value: float | None) -> str:
    return "not reported" if value is None else f"{value:,.0f}" if abs(value) >= 1000 else f"{value:.4g}"


def _format_latest_values(curves: RunCurves) -> list[str]:
    values: dict[str, float | None] = {}
    if curves.training:
        point = curves.training[-1]
        values = {
            f"Accepted {curves.work_unit}": point.accepted_work,
            f"{curves.work_unit.capitalize()} per second": point.work_per_second,
            "Staleness in versions": point.staleness_versions,
            "Refused updates": point.refused_update_count,
            "Invalid losses": curves.invalid_metric_count,
            "Training loss": point.training_loss,
        }
    if curves.held_out:
        values["Held-out loss"] = curves.held_out[-1].held_out_loss
    return [f"{label:<23}{_format_value(value)}" for label, value in values.items()] + [
        f"  training {_format_value(member.training_loss)}, held-out {_format_value(member.held_out_loss)}: "
        f"{escape_name(member.name)}"
        for member in curves.members
    ]


def _print_report(report: SteeringReport, as_json: bool) -> None:
    if as_json:
        print_json(report)
        return
    state = "finished" if report.is_finished else "paused" if report.is_paused else "not paused"
    click.echo(f"The run is {state}, and has accepted {report.accepted_work:,} {report.work_unit}.")
    if report.schedule is None:
        click.echo("It has no schedule, so each member uses its own learning rate.")
        return
    points = " ".join(f"{work}:{rate:g}" for work, rate in report.schedule.points)
    option = " --cosine-decay" if report.schedule.has_cosine_decay else ""
    click.echo(f"The learning rate is {report.learning_rate:.4g}. The schedule is {points}{option}")
