"""`bodega model`."""

import asyncio
from pathlib import Path

import click

from bodega.cli.operator_options import cluster_argument
from bodega.cli.options import output_option, print_progress
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.lost_updates import discard_updates, find_lost_updates
from bodega.cluster.model import export_model_file
from bodega.protocol.errors import InputError
from bodega.runtime.disk import Disk


@click.group("model")
def manage_models() -> None:
    """Read the trained model."""


@manage_models.command("export")
@cluster_argument
@output_option
def export_model(cluster: ClusterDirectory, output_path: Path) -> None:
    """Write the newest model version as safetensors, once aggregation is complete or stalls for 20 s."""
    output_path = output_path.resolve()
    if not output_path.parent.is_dir() or (output_path.exists() and not output_path.is_file()):
        raise InputError(f"--output {output_path} must name a regular file in an existing directory")
    cluster.check_started()
    try:
        with Disk().open_replacement(output_path) as descriptor:
            model = asyncio.run(export_model_file(cluster, descriptor))
    except OSError as error:
        raise InputError(f"cannot write --output {output_path}: {error.strerror}") from error
    finally:
        output_path.with_name(output_path.name + ".tmp").unlink(missing_ok=True)
    print_progress(
        f"Wrote version {model.version}, with {model.last_update_number} updates, to {output_path}."
    )


@manage_models.command("skip-lost-updates")
@cluster_argument
@click.option("--accept-data-loss", is_flag=True, help="Do it. Without this, only list the updates.")
def skip_lost_updates(cluster: ClusterDirectory, accept_data_loss: bool) -> None:
    """Let aggregation pass the accepted updates that no store has. A last resort.

    Their records stay done, so the model will lack them for good. Every store must answer: start one
    whose disk is lost with an empty disk, or remove its node.
    """
    cluster.check_started()
    asyncio.run(_skip_lost_updates(cluster, accept_data_loss))


async def _skip_lost_updates(cluster: ClusterDirectory, accept_data_loss: bool) -> None:
    async with cluster.connect_as_operator() as router:
        updates, silent_stores = await find_lost_updates(router)
        if not updates:
            print_progress("Every accepted update is aggregated, skipped or on a store.")
            return
        names = {member.number: member.name for member in cluster.list_members()}
        for update in updates:
            print_progress(
                f"Update {update.update_number} of member {names.get(update.member_number)!r}, with "
                f"{update.record_count} records, was on {', '.join(update.holders) or 'unrecorded stores'}."
            )
        if silent_stores:
            raise click.ClickException(
                f"nothing was changed, because {', '.join(silent_stores)} did not answer and may have a copy"
            )
        if not accept_data_loss:
            raise InputError("nothing was changed; repeat with --accept-data-loss to skip these updates")
        await discard_updates(router, updates)
    print_progress(f"Skipped {len(updates)} updates.")
