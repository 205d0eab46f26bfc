"""`bodega up`, `down`, `serve` and `upgrade`."""

import asyncio
from pathlib import Path

import click

from bodega.cli.operator_options import directory_argument
from bodega.cli.options import PATH, enable_progress_log, print_progress
from bodega.cluster import launcher
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.status import observe_cluster
from bodega.cluster.temporary_ledger import write_seal_markers
from bodega.cluster.upgrades.finalization import finalize_upgrade
from bodega.migrations.cluster.conversion import check_local_data
from bodega.migrations.cluster.gateways import add_gateways
from bodega.migrations.cluster.initial_version import check_initial_copies
from bodega.node.supervisor import Supervisor
from bodega.protocol.errors import InputError
from bodega.protocol.versions import LATEST_CLUSTER_VERSION


@click.command("up")
@directory_argument
@click.option(
    "--detach", is_flag=True, help="Return once the cluster serves, and restart nothing afterwards."
)
@click.option(
    "--timeout-seconds",
    type=click.FloatRange(min=0),
    default=launcher.SERVING_TIMEOUT_SECONDS,
    show_default=True,
    help="How long --detach waits.",
)
def start_cluster(cluster: ClusterDirectory, detach: bool, timeout_seconds: float) -> None:
    """Start every local process that is not running.

    Without --detach, stay in the foreground and restart processes that exit.
    """
    if not cluster.list_local_processes():
        topology = cluster.read_topology()
        # The wait admits the servers that a restore has brought back, and replaces a lost topology.
        if (
            topology.removed_nodes
            or topology.inactive_processes
            or (topology.version > 1 and asyncio.run(observe_cluster(cluster)).is_topology_lost)
        ):
            print_progress("Waiting for `bodega serve` on the machines...")
            asyncio.run(launcher.wait_until_serving(cluster, timeout_seconds, process_names=()))
            print_progress("The cluster serves.")
            return
        raise InputError(
            f"no node of {cluster.path} has a loopback address; copy each directory under nodes/ to its "
            "machine and run `bodega serve` there"
        )
    check_local_data(cluster)
    check_initial_copies(cluster)
    write_seal_markers(cluster)
    enable_progress_log()
    if detach:
        print_progress("Starting the cluster...")
        asyncio.run(launcher.launch_cluster(cluster, timeout_seconds))
        print_progress(f"The cluster serves. Stop it with: bodega down {cluster.path}")
    else:
        asyncio.run(launcher.supervise_cluster(cluster))


@click.command("down")
@directory_argument
def stop_cluster(cluster: ClusterDirectory) -> None:
    """Stop every local process. The data stays."""
    launcher.stop_cluster(cluster)
    print_progress("No process of this directory is running.")


@click.command("upgrade")
@directory_argument
@click.option(
    "--finalize", is_flag=True, help="Start this release's cluster version. No server can go back afterwards."
)
@click.option(
    "--buffers",
    "buffer_patterns",
    metavar="NAME,...",
    help="With --finalize, correct the list that `bodega migrate --buffers` has recorded.",
)
def upgrade_cluster(cluster: ClusterDirectory, finalize: bool, buffer_patterns: str | None) -> None:
    """Finalize an upgrade, once every process runs this release.

    Without --finalize, add gateways to a running cluster that has none. `bodega up` does so on one host.
    """
    if finalize:
        asyncio.run(_finalize_upgrade(cluster, buffer_patterns))
        return
    if buffer_patterns is not None:
        raise InputError("--buffers needs --finalize")
    paths = asyncio.run(add_gateways(cluster))
    for path in paths:
        click.echo(path)
    print_progress(
        "Copy each file into its node's directory, then restart `bodega serve` there."
        if paths
        else "The cluster has its gateways; nothing was changed."
    )


async def _finalize_upgrade(cluster: ClusterDirectory, buffer_patterns: str | None) -> None:
    cluster.check_started()
    async with cluster.connect_as_operator() as router:
        was_raised = await finalize_upgrade(cluster, router, buffer_patterns)
    if buffer_patterns is not None:
        print_progress("Recorded the run's buffers.")
    print_progress(
        f"The cluster is {'now' if was_raised else 'already'} at version {LATEST_CLUSTER_VERSION}."
    )


@click.command("serve")
@click.argument("node_directory", metavar="NODE_DIR", type=PATH)
def serve_node(node_directory: Path) -> None:
    """Run one machine's share of the cluster, restarting processes that exit.

    SIGTERM hands over leadership and stops; SIGHUP reloads the certificate.
    """
    enable_progress_log()
    asyncio.run(Supervisor([node_directory]).run())
