"""`bodega exclusions`: the operator's view of members' exclusions."""

import asyncio
import functools

import click

from bodega.cli.operator_options import cluster_argument
from bodega.cli.options import json_option, print_json, print_progress
from bodega.cluster.access.members import escape_name
from bodega.cluster.backup.successors import find_succession, record_resumption
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions import policies
from bodega.protocol.exclusions import DEFAULT_EXCLUSION_QUOTA, MAX_EXCLUSION_QUOTA

_ROW_FORMAT = "{:>12}  {:>11}  {:>11}  {:>11}  {:>11}  {}"


@click.group("exclusions")
def manage_exclusions() -> None:
    """Permit, list and lift members' exclusions."""


@manage_exclusions.command("allow")
@cluster_argument
@click.argument("name", required=False)
@click.option(
    "--quota",
    type=click.IntRange(0, MAX_EXCLUSION_QUOTA),
    help=f"In distinct records. 0 permits no more.  [default: unchanged, or {DEFAULT_EXCLUSION_QUOTA:,}]",
)
@click.option(
    "--backup",
    "backup_locations",
    multiple=True,
    metavar="LOCATION",
    help="A backup that must record the end of a suspension, besides those that the directory has used.",
)
@click.option(
    "--ignore-unavailable-backups",
    "ignores_unavailable_backups",
    is_flag=True,
    help="End the suspension even if a backup cannot record that. A restore from it can lose exclusions.",
)
def allow_exclusions(
    cluster: ClusterDirectory,
    name: str | None,
    quota: int | None,
    backup_locations: tuple[str, ...],
    ignores_unavailable_backups: bool,
) -> None:
    """Let the member NAME exclude records, or change its quota. Its existing exclusions stay.

    Without NAME, this ends the suspension by a restored or next run that you have abandoned. So does the NAME
    of a permitted member without --quota. A suspended run refuses any other form.
    """
    update_backups = functools.partial(
        record_resumption, cluster, backup_locations, ignores_unavailable_backups
    )
    if name is None:
        if quota is not None:
            raise click.UsageError("--quota needs NAME")
        asyncio.run(policies.resume_exclusions(cluster, update_backups))
        print_progress("The run accepts exclusions.")
    else:
        quota = asyncio.run(policies.set_member_quota(cluster, name, quota, record_resumption=update_backups))
        print_progress(f"{name!r} may exclude {quota:,} records.")


@manage_exclusions.command("list")
@cluster_argument
@json_option
def list_exclusions(cluster: ClusterDirectory, as_json: bool) -> None:
    """Print how many records each member excludes, and for how many of them the run still waits."""
    reports = asyncio.run(policies.fetch_exclusion_reports(cluster))
    if as_json:
        print_json(reports)
        return
    click.echo(_ROW_FORMAT.format("NUMBER", "RECORDS", "UNTRAINED", "QUOTA", "AWAITED", "NAME"))
    for report in reports:
        counts = (
            report.record_count,
            report.excluded_record_count,
            report.quota,
            report.awaited_record_count,
        )
        click.echo(
            _ROW_FORMAT.format(report.number, *(f"{count:,}" for count in counts), escape_name(report.name))
        )


@manage_exclusions.command("lift")
@cluster_argument
@click.argument("name")
@click.option("--number", type=int, help="From `bodega exclusions list`, if several members have had NAME.")
def lift_exclusions(cluster: ClusterDirectory, name: str, number: int | None) -> None:
    """End all exclusions of the member NAME, and a run's wait for them.

    A record becomes trainable unless another member excludes it too. NAME may exclude records again.
    """
    report = asyncio.run(policies.lift_member_exclusions(cluster, name, number))
    print_progress(
        f"Lifted {report.record_count:,} exclusions of {name!r}."
        + (" The run no longer waits for that member." if report.awaited_record_count else "")
    )
    succession = asyncio.run(find_succession(cluster))
    if succession.is_suspended or succession.successor_ids - succession.abandoned_ids:
        print_progress(
            "The lift does not reach the run that `bodega restore` or `init --previous-run` has created in "
            "place of this one; repeat the command on the new directory."
        )
