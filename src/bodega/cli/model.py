"""`bodega model`."""

import asyncio
import functools
from pathlib import Path

import click

from bodega.cli.member_options import credentials_option
from bodega.cli.operator_options import cluster_argument
from bodega.cli.options import json_option, output_option, print_json, print_progress
from bodega.client.blocking_client import download_model
from bodega.client.models.model_export import ExportedModel, export_model
from bodega.cluster.access.members import escape_name
from bodega.cluster.access.roster_exchange import fetch_merged_roster
from bodega.cluster.cached_weights import copy_cached_weights
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.history_check import check_ledger_history
from bodega.cluster.health.update_reports import iter_update_reports
from bodega.cluster.model_replay import replay_model
from bodega.cluster.operations.lost_updates import discard_updates, find_lost_updates
from bodega.migrations.cluster.initial_version import check_initial_version
from bodega.node.blob_copies import count_version_copies
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import ForgetModelVersion, SetNormLimits
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS, MAX_WAIT_SECONDS
from bodega.protocol.model.outliers import LimitKind
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.timeouts import QUERY_TIMEOUT_SECONDS
from bodega.transport.ordered_changes import send_change

_CHECKPOINT_TIMEOUT_SECONDS = 600.0
_UPDATE_ROW_FORMAT = "{:>10} {:>8} {:>10} {:>10} {:>10} {:>12}  {}"

_allow_incomplete_option = click.option(
    "--allow-incomplete", is_flag=True, help="If aggregation has stalled, write a version that lacks updates."
)


def _check_ledger(cluster: ClusterDirectory) -> None:
    cluster.check_started()
    asyncio.run(check_ledger_history(cluster))


@click.group("model")
def manage_models() -> None:
    """Read the trained model."""


@manage_models.command("export")
@cluster_argument
@output_option
@click.option(
    "--version",
    type=click.IntRange(min=0),
    help="One of those in `bodega model list`.  [default: the newest]",
)
@_allow_incomplete_option
def export_as_operator(
    cluster: ClusterDirectory, output_path: Path, version: int | None, allow_incomplete: bool
) -> None:
    """Write the model with every accepted update as safetensors. Fails if aggregation stalls for 20 s.

    In a run of a PEFT adapter or a Transformers checkpoint, FILE may be an existing directory, which gets
    the files for from_pretrained.
    """
    _check_ledger(cluster)

    async def export_version() -> ExportedModel:
        plan = cluster.read_config().plan
        async with cluster.connect_as_operator() as router:
            await check_initial_version(cluster, router)
            return await export_model(
                router,
                output_path,
                plan.manifest.model_metadata,
                version,
                allow_incomplete=allow_incomplete,
                replay=functools.partial(replay_model, plan.model_schema),
                copy_cached=copy_cached_weights,
            )

    _print_exported_model(asyncio.run(export_version()))


@manage_models.command("download")
@credentials_option
@output_option
@_allow_incomplete_option
def download_as_member(credentials: Path, output_path: Path, allow_incomplete: bool) -> None:
    """Like `export`, for a member."""
    _print_exported_model(download_model(credentials, output_path, allow_incomplete=allow_incomplete))


def _print_exported_model(model: ExportedModel) -> None:
    print_progress(f"Wrote version {model.version}, with {model.update_count} updates, to {model.path}.")
    if model.skipped_update_count:
        print_progress(
            f"It lacks {model.skipped_update_count} accepted updates that the operator skipped as lost."
        )


@manage_models.command("list")
@cluster_argument
@json_option
def list_versions(cluster: ClusterDirectory, as_json: bool) -> None:
    """Print the versions that can be exported. Each has the updates 1 to its last, but no skipped one."""
    _check_ledger(cluster)

    async def fetch_versions() -> list[dict[str, int]]:
        async with cluster.connect_as_operator() as router:
            await router.refresh_topology()
            counts = await count_version_copies(router, router.topology)
        if missing_versions := [model.version for model, copy_count, _ in counts if not copy_count]:
            print_progress(f"No store that responds has these retained versions: {missing_versions}.")
        return [
            {
                "version": model.version,
                "last_update_number": model.last_update_number,
                "copy_count": copy_count,
            }
            for model, copy_count, _ in counts
            if copy_count
        ]

    versions = asyncio.run(fetch_versions())
    if as_json:
        print_json(versions)
        return
    for row in [("VERSION", "LAST UPDATE", "COPIES"), *(version.values() for version in versions)]:
        click.echo("{:>10} {:>12} {:>7}".format(*row))


@manage_models.command("forget")
@cluster_argument
@click.option("--version", type=click.IntRange(0, 2**48), required=True, help="Any but the newest.")
@click.option(
    "--include-log", is_flag=True, help="Also delete the log's segments up to it, with their updates."
)
def forget_version(cluster: ClusterDirectory, version: int, include_log: bool) -> None:
    """Delete a retained version permanently, or acknowledge that it is lost."""
    _check_ledger(cluster)

    async def send_request() -> None:
        async with cluster.connect_as_operator() as router:
            request = ForgetModelVersion(version, include_log, MAX_WAIT_SECONDS * include_log)
            timeout_seconds = _CHECKPOINT_TIMEOUT_SECONDS if include_log else CALL_TIMEOUT_SECONDS
            await router.call_leader(request, timeout_seconds)

    asyncio.run(send_request())
    print_progress(f"Version {version} is not retained any more.")


@manage_models.command("updates")
@cluster_argument
@click.option("--member", "member_name", metavar="NAME", help="Only this member's.")
@click.option("--after", "after_number", type=click.IntRange(0, 2**48), default=0, help="An update number.")
@json_option
def list_updates(
    cluster: ClusterDirectory, member_name: str | None, after_number: int, as_json: bool
) -> None:
    """Print the accepted updates in the order of aggregation."""
    _check_ledger(cluster)

    async def print_updates() -> None:
        reports = iter_update_reports(cluster, after_number, member_name)
        if as_json:
            print_json([report async for report in reports])
            return
        click.echo(
            _UPDATE_ROW_FORMAT.format(
                "UPDATE", "RECORDS", "TOKENS", "NORM", "SHARE", "BASE VERSION", "MEMBER"
            )
        )
        async for report in reports:
            figures = (report.norm, report.share)
            click.echo(
                _UPDATE_ROW_FORMAT.format(
                    report.update_number,
                    report.record_count,
                    report.token_count or "-",
                    *("-" if figure is None else f"{figure:.3g}" for figure in figures),
                    report.base_version,
                    escape_name(report.member) + ("  (skipped)" if report.is_skipped else ""),
                )
            )

    asyncio.run(print_updates())


@manage_models.command("limit")
@cluster_argument
@click.option("--max-ratio", type=float, help="Of a norm to the other members' median.  [initially: 30]")
@click.option("--max-rms", type=float, help="Of the deltas' root mean square.  [initially: 1000]")
@click.option("--max-buffer-rms", type=float, help="The same for buffers.  [initially: 1e12]")
@json_option
def set_norm_limits(cluster: ClusterDirectory, as_json: bool, **options: float | None) -> None:
    """Print or change the limits above which a `mean` run refuses an update. The value `inf` lifts one."""
    if cluster.read_config().plan.manifest.aggregation != Aggregation.MEAN:
        raise InputError("this is a `sum` run, which refuses no update for its size")
    changes = {LimitKind(name): limit for name, limit in options.items() if limit is not None}
    for kind, limit in changes.items():
        if not limit > 0:
            raise InputError(f"{kind.option_name}={limit} must be above 0")
    _check_ledger(cluster)

    async def send_changes() -> dict[LimitKind, float]:
        async with cluster.connect_as_operator() as router:
            limits = await send_change(router, SetNormLimits(changes), QUERY_TIMEOUT_SECONDS)
        return {kind: getattr(limits, kind) for kind in LimitKind}

    limits = asyncio.run(send_changes())
    if as_json:
        print_json(limits)
        return
    for kind, limit in limits.items():
        click.echo(f"{kind.option_name} {limit:g}")


@manage_models.command("skip-lost-updates")
@cluster_argument
@click.option("--accept-data-loss", is_flag=True, help="Do it. Without this, only list the updates.")
def skip_lost_updates(cluster: ClusterDirectory, accept_data_loss: bool) -> None:
    """Let aggregation pass the accepted updates that no store has. A last resort.

    Their records stay done, so the model will lack them permanently. Every store must answer: start one
    whose disk is lost with an empty disk, or remove its node.
    """
    _check_ledger(cluster)
    asyncio.run(_skip_lost_updates(cluster, accept_data_loss))


async def _skip_lost_updates(cluster: ClusterDirectory, accept_data_loss: bool) -> None:
    async with cluster.connect_as_operator() as router:
        updates, silent_stores = await find_lost_updates(router)
        if not updates:
            print_progress("Every accepted update is aggregated, skipped or on a store.")
            for model, copy_count, _ in (await count_version_copies(router, router.topology))[-1:]:
                if model.is_logged and not copy_count:
                    raise click.ClickException(
                        f"no store that responds has an input of the logged model version {model.version}, "
                        "and an update that a published version contains cannot be skipped. If aggregation "
                        "stays blocked with every store up, restore a backup"
                    )
            return
        roster = await fetch_merged_roster(cluster, router, QUERY_TIMEOUT_SECONDS)
        names = {member.number: member.name for member in roster.members}
        for update in updates:
            print_progress(
                f"Update {update.update_number} of member {names.get(update.member_number)!r}, with "
                f"{update.record_count} records, was on "
                f"{', '.join(update.receipt_stores) or 'unrecorded stores'}."
            )
        if silent_stores:
            raise click.ClickException(
                f"nothing was changed, because {', '.join(silent_stores)} did not answer or cannot read "
                "a file, and may have a copy; see `bodega status`"
            )
        if not accept_data_loss:
            raise InputError("nothing was changed; repeat with --accept-data-loss to skip these updates")
        await discard_updates(router, updates)
    print_progress(f"Skipped {len(updates)} updates.")
