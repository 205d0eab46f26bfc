"""`bodega exclusions`: the operator's view of members' exclusions."""

import asyncio
from pathlib import Path

import click

from bodega.cli.operator_options import cluster_argument
from bodega.cli.options import PATH, json_option, print_json, print_progress
from bodega.cluster.access.members import escape_name
from bodega.cluster.access.operator_file import open_cluster
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions import policies
from bodega.cluster.exclusions.initial_quotas import deliver_initial_quotas
from bodega.cluster.handover.directories import fetch_known_seal
from bodega.cluster.handover.resumption import resume_run
from bodega.protocol.records.exclusions import DEFAULT_EXCLUSION_QUOTA, MAX_EXCLUSION_QUOTA
from bodega.protocol.revocations import normalize_member_name

_ROW_FORMAT = "{:>12}  {:>11}  {:>11}  {:>11}  {:>11}  {}"
_number_option = click.option(
    "--number", type=int, help="From `bodega exclusions list`, if several members have had NAME."
)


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
    "--successor",
    "successor_path",
    type=PATH,
    metavar="DIR",
    help="The restored or next run to go back from. It is sealed instead of this one.",
)
@click.option(
    "--abandon",
    "abandoned_ids",
    multiple=True,
    metavar="RUN_ID",
    help="Accept the loss of the revocations and exclusions that were made in this successor. Repeatable.",
)
def allow_exclusions(
    cluster: ClusterDirectory,
    name: str | None,
    quota: int | None,
    successor_path: Path | None,
    abandoned_ids: tuple[str, ...],
) -> None:
    """Let the member NAME exclude records, or change its quota. Its existing exclusions stay.

    Without NAME, or with --successor or --abandon, release a run that a restored or next run has sealed.
    """
    if name is None and quota is not None:
        raise click.UsageError("--quota needs NAME")
    if name is not None:  # An invalid NAME must not seal or release a run.
        asyncio.run(policies.check_member_admitted(cluster, name))
    is_resumption = name is None or successor_path is not None or bool(abandoned_ids)
    if is_resumption or (quota is None and _is_permitted_in_sealed_run(cluster, name or "")):
        resume_run(cluster, open_cluster(successor_path) if successor_path else None, abandoned_ids)
        print_progress("The run accepts exclusions.")
    if cluster.is_directory and not cluster.is_idle(cluster.read_topology()):
        asyncio.run(deliver_initial_quotas(cluster))
    if name is not None:
        quota = asyncio.run(policies.set_member_quota(cluster, name, quota))
        print_progress(f"{name!r} may exclude {quota:,} {_read_unit_name(cluster)}.")


def _read_unit_name(cluster: ClusterDirectory) -> str:
    return cluster.read_operator_credentials().manifest.tags.unit_name


def _is_permitted_in_sealed_run(cluster: ClusterDirectory, name: str) -> bool:
    """For such a member, the command can only mean a release."""
    return asyncio.run(fetch_known_seal(cluster)).is_suspended and any(
        report.quota and normalize_member_name(report.name) == normalize_member_name(name)
        for report in asyncio.run(policies.fetch_exclusion_reports(cluster))
    )


@manage_exclusions.command("list")
@cluster_argument
@json_option
def list_exclusions(cluster: ClusterDirectory, as_json: bool) -> None:
    """Print how many records each member excludes, and for how many of them the run still waits."""
    reports = asyncio.run(policies.fetch_exclusion_reports(cluster))
    if as_json:
        print_json(reports)
        return
    unit_heading = _read_unit_name(cluster).upper()
    click.echo(_ROW_FORMAT.format("NUMBER", unit_heading, "UNTRAINED", "QUOTA", "AWAITED", "NAME"))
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
@_number_option
def lift_exclusions(cluster: ClusterDirectory, name: str, number: int | None) -> None:
    """End all exclusions of the member NAME, and a run's wait for them.

    A record becomes trainable unless another member excludes it too. NAME may exclude records again.
    """
    report = asyncio.run(policies.lift_member_exclusions(cluster, name, number))
    print_progress(
        f"Lifted {report.record_count:,} exclusions of {name!r}."
        + (" The run no longer waits for that member." if report.awaited_record_count else "")
    )


@manage_exclusions.command("end-wait")
@cluster_argument
@click.argument("name")
@_number_option
def end_wait(cluster: ClusterDirectory, name: str, number: int | None) -> None:
    """Train without waiting for the member NAME to repeat its lists. Its existing exclusions stay.

    Any record that it has excluded only in an earlier run can then be trained.
    """
    report = asyncio.run(policies.end_member_wait(cluster, name, number))
    print_progress(f"The run does not wait for {name!r}, and keeps its {report.record_count:,} exclusions.")
