"""`bodega status`."""

import asyncio
import datetime
import time

import click

from bodega.cli.operator_options import cluster_argument
from bodega.cli.options import json_option, print_json
from bodega.cluster.access.members import MemberReport, escape_name
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.status import (
    ClusterStatus,
    ProcessReport,
    fetch_confirmed_status,
    wait_until_healthy,
)
from bodega.cluster.upgrades.releases import UpgradeReport

_MAX_LISTED_MEMBER_COUNT = 8


@click.command("status")
@cluster_argument
@json_option
@click.option(
    "--wait-until-healthy",
    "wait_seconds",
    type=click.FloatRange(min=0),
    metavar="SECONDS",
    help="Wait up to this long until there is no problem, and exit with 1 if one remains.",
)
def show_status(cluster: ClusterDirectory, as_json: bool, wait_seconds: float | None) -> None:
    """Print health and progress. Exits with 1 unless the cluster serves."""
    status = asyncio.run(
        fetch_confirmed_status(cluster) if wait_seconds is None else wait_until_healthy(cluster, wait_seconds)
    )
    if as_json:
        print_json(status)
    else:
        click.echo(_format_status(status))
    if not status.is_serving or (wait_seconds is not None and not status.is_healthy):
        raise click.exceptions.Exit(1)


def _format_status(status: ClusterStatus) -> str:
    state = (
        "not serving"
        if not status.is_serving
        else "healthy"
        if status.is_healthy
        else "serving, with problems"
    )
    counts = {
        "Done tags": status.done_tag_count,
        "Accepted updates": status.accepted_update_count,
        "Aggregated updates": status.aggregated_update_count,
        "Model version": status.model_version,
        "Open sessions": status.session_count,
        "Timed-out sessions": status.timed_out_session_count,
    }
    if status.skipped_update_count:
        counts["Skipped updates"] = status.skipped_update_count
    if status.awaited_excluder_count:
        state += "; training waits for `bodega exclude --complete`; see `bodega exclusions list`"
    if status.are_exclusions_suspended:
        state += (
            "; replaced by a restored or next run, so it refuses exclusions until `bodega exclusions allow`"
        )
    if status.is_finished:
        state += "; finished"
    elif status.is_paused:
        state += "; paused until `bodega resume`"
    lines = [f"Run {status.run_id}: {state}", ""]
    lines += [f"{label:<20}{'unknown' if count is None else f'{count:,}'}" for label, count in counts.items()]
    lines.append(f"{'Last restore point':<20}{_format_age(status.restore_point_unix_time)}")
    rows = [
        ("PROCESS", "ADDRESS", "PID", "RELEASE", "STATE", "LEADS"),
        *map(_format_process, status.processes),
    ]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    lines += ["", *("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)]
    if status.upgrade:
        lines += ["", *_format_upgrade(status.upgrade)]
    if status.outlier_members:
        members = sorted(
            status.outlier_members,
            key=lambda member: (not member.refused_update_count, -(member.norm_ratio or 0)),
        )
        lines += ["", f"{len(members):,} members sent unusually large updates; `--json` lists all:"]
        lines += map(_format_outlier_member, members[:_MAX_LISTED_MEMBER_COUNT])
    for problem in status.problems:
        lines += ["", f"! {problem.description}", f"  {problem.action}"]
    return "\n".join(lines)


def _format_age(unix_time: int | None) -> str:
    if not unix_time:
        return "unknown" if unix_time is None else "none"
    return f"{datetime.timedelta(seconds=max(0, int(time.time()) - unix_time))} ago"


def _format_upgrade(upgrade: UpgradeReport) -> list[str]:
    lines = [f"Cluster version {upgrade.cluster_version}"]
    if upgrade.finalization_blockers:
        lines[0] += "; the upgrade cannot be finalized yet:"
        lines += [f"  {blocker}" for blocker in upgrade.finalization_blockers]
    elif not upgrade.is_finalized:
        lines[0] += "; every process is ready for `bodega upgrade DIR --finalize`"
    if upgrade.required_features:
        lines.append(f"Required member features: {', '.join(upgrade.required_features)}")
    for release, names in upgrade.member_releases.items():
        listed_names = ", ".join(map(escape_name, names[:_MAX_LISTED_MEMBER_COUNT]))
        omitted_count = len(names) - _MAX_LISTED_MEMBER_COUNT
        suffix = f" and {omitted_count:,} more; `--json` lists all" if omitted_count > 0 else ""
        lines.append(f"Members with release {escape_name(release)}: {listed_names}{suffix}")
    return lines


def _format_outlier_member(member: MemberReport) -> str:
    ratio = f"up to {member.norm_ratio:.3g} times the others' median norm, " if member.norm_ratio else ""
    return f"  {ratio}{member.refused_update_count:,} refused: {escape_name(member.name)}"


def _format_process(process: ProcessReport) -> tuple[str, ...]:
    if process.is_drained:
        state = "drained"
    elif process.is_responding:
        state = "ready" if process.is_ready else "catching up"
    else:
        state = "not responding" if process.pid else "down"
    if process.replacement_delay_seconds is not None:
        state += f", data moves in {process.replacement_delay_seconds} s"
    pid, release = str(process.pid or "-"), process.release or "-"
    return process.name, process.address, pid, release, state, " ".join(process.leader_of)
