"""`bodega migrate`."""

from pathlib import Path

import click

from bodega.cli.options import PATH, print_progress
from bodega.cli.signals import run_until_signalled
from bodega.cluster.directory import ClusterDirectory
from bodega.migrations.cluster.conversion import migrate_cluster
from bodega.migrations.node.conversion import NodeMigration
from bodega.node import layout
from bodega.protocol.errors import InputError
from bodega.runtime.paths import path_exists


@click.command("migrate")
@click.argument("directory", metavar="DIR|NODE_DIR", type=PATH)
@click.option(
    "--without", "lost_nodes", metavar="NODE", multiple=True, help="A lost server. Its data is not used."
)
@click.option(
    "--confirm",
    "confirmed_nodes",
    metavar="NODE",
    multiple=True,
    help="State that this server's data is from this run, where the data does not show it.",
)
@click.option(
    "--prefer",
    "preferred_nodes",
    metavar="NODE",
    multiple=True,
    help="Let this server's logs overwrite other entries. That loses updates if its data is a started copy.",
)
@click.option(
    "--buffers",
    "buffer_patterns",
    metavar="NAME,...",
    help="For a `mean` run of 0.3.0 or earlier: the undeclared tensors that may be buffers.",
)
@click.option(
    "--without-initial-model",
    is_flag=True,
    help="For a run of 0.3.0 or earlier: leave version 0 unchecked if DIR lacks initial-model.safetensors.",
)
def migrate_data(
    directory: Path,
    lost_nodes: tuple[str, ...],
    confirmed_nodes: tuple[str, ...],
    preferred_nodes: tuple[str, ...],
    buffer_patterns: str | None,
    without_initial_model: bool,
) -> None:
    """Check, convert and finalize a stopped run that is at cluster version 4 or earlier.

    On several machines, first start `bodega migrate NODE_DIR` on each server, and then run `bodega migrate
    DIR`. Both are safe to interrupt and repeat. Earlier releases cannot open the converted data.
    """
    if path_exists(layout.get_config_path(directory)):
        if (
            lost_nodes
            or confirmed_nodes
            or preferred_nodes
            or without_initial_model
            or buffer_patterns is not None
        ):
            raise InputError("the options apply to the operator's DIR, not to a NODE_DIR")
        _migrate_node(directory)
        return
    result = run_until_signalled(
        migrate_cluster(
            ClusterDirectory(directory),
            lost_nodes,
            confirmed_nodes,
            preferred_nodes,
            without_initial_model,
            buffer_patterns,
        )
    )
    print_progress(
        f"Migrated {', '.join(result.converted_nodes)}. Start the servers."
        if result.converted_nodes
        else "No server's data needs the migration; nothing was changed."
    )
    for node in lost_nodes:
        print_progress(
            f"{node} was left out. Move its data/ away and start it, or else run "
            "`bodega node force-recovery` if `bodega status` shows that groups wait for it."
        )
    if groups := result.groups_without_majority:
        print_progress(
            f"No majority of the logs of {', '.join(groups)} remains, so their last entries may be lost. "
            "They wait for `bodega node force-recovery`."
        )


def _migrate_node(node_directory: Path) -> None:
    migration = NodeMigration(node_directory)
    if migration.endpoint is None:
        print_progress("This node has no registry or store, so it needs no migration.")
        return
    with migration.lock_data():
        print_progress(f"Waiting on {migration.endpoint.address} for the operator's `bodega migrate DIR`...")
        run_until_signalled(migration.serve_operator(migration.endpoint.address))
    print_progress(f"Every server is migrated. Start this one with: bodega serve {node_directory}")
