"""`bodega node`."""

import asyncio
from pathlib import Path

import click

from bodega.cli.operator_options import cluster_argument, directory_argument
from bodega.cli.options import PATH, print_progress
from bodega.cluster.access import renewal
from bodega.cluster.access.roster_exchange import exchange_roster
from bodega.cluster.access.tag_keys import find_tag_key
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.initialize import MAX_LOCAL_NODE_COUNT
from bodega.cluster.launcher import launch_cluster, wait_until_serving
from bodega.cluster.operations import drain, nodes, recovery
from bodega.cluster.planning.machines import MachinesFile
from bodega.node.parameter_record import confirm_parameters
from bodega.protocol.errors import BodegaError, InputError, NotFoundError
from bodega.protocol.topology import LEDGER_GROUP, ProcessInfo, ProcessRole
from bodega.runtime.config_file import read_config_file
from bodega.runtime.paths import path_exists
from bodega.tagging.quota import IMPORT_MARKER_FILE_NAME

_timeout_option = click.option(
    "--timeout-seconds",
    type=click.FloatRange(min=0),
    default=24 * 3600.0,
    help="Stop waiting after this long; the data goes on moving.  [default: a day]",
)


@click.group("node")
def manage_nodes() -> None:
    """Change the machines of a running cluster."""


@manage_nodes.command("add")
@directory_argument
@click.option(
    "--count",
    "node_count",
    type=click.IntRange(1, MAX_LOCAL_NODE_COUNT),
    help="Server nodes to add on this host.  [default: 1]",
)
@click.option("--machines", "machines_path", type=PATH, metavar="FILE", help="A TOML file of new machines.")
@_timeout_option
def add_nodes(
    cluster: ClusterDirectory, node_count: int | None, machines_path: Path | None, timeout_seconds: float
) -> None:
    """Add nodes. Replicas and leaders move to them once they run."""
    if machines_path is None:
        machines = nodes.plan_local_machines(cluster, node_count or 1)
    else:
        machines_file = read_config_file(machines_path, MachinesFile)
        if node_count or machines_file.settings or not machines_file.machines:
            raise InputError(f"{machines_path} must list machines and no settings, and replaces --count")
        machines = machines_file.machines
    processes = asyncio.run(nodes.add_nodes(cluster, machines))
    has_registry = any(process.role == ProcessRole.REGISTRY for process in processes)
    if has_registry and (warning := nodes.describe_unused_capacity(cluster.read_topology())):
        print_progress(warning)
    asyncio.run(_start_nodes(cluster, processes, timeout_seconds))


@manage_nodes.command("remove")
@cluster_argument
@click.argument("node_names", metavar="NODE...", nargs=-1, required=True)
@_timeout_option
def remove_nodes(cluster: ClusterDirectory, node_names: tuple[str, ...], timeout_seconds: float) -> None:
    """Move the data off nodes, running or dead, and take them out. Safe to interrupt and repeat."""
    print_progress("Moving data off the nodes...")
    asyncio.run(nodes.remove_nodes(cluster, node_names, timeout_seconds, print_progress))
    print_progress(f"Removed {', '.join(node_names)}. Stop `bodega serve` there.")
    print_progress("Erase their directories once you will not restore an earlier copy of the servers' disks.")
    print_progress("A member that knows only removed machines needs a file from `bodega member renew`.")


@manage_nodes.command("replace")
@directory_argument
@click.argument("node")
@_timeout_option
def replace_node(cluster: ClusterDirectory, node: str, timeout_seconds: float) -> None:
    """Give a destroyed node an empty directory, with the same name and address.

    It copies its data from its peers, which loses nothing if they have kept their disks.
    For another address, use `node add`, then `node remove`.
    """
    asyncio.run(_start_nodes(cluster, asyncio.run(nodes.replace_node(cluster, node)), timeout_seconds))


@manage_nodes.command("check-stop")
@cluster_argument
@click.argument("node_names", metavar="NODE...", nargs=-1, required=True)
@click.option(
    "--timeout-seconds",
    type=click.FloatRange(min=0),
    default=5.0,
    show_default=True,
    help="How long to wait for it to become safe.",
)
def check_stop(cluster: ClusterDirectory, node_names: tuple[str, ...], timeout_seconds: float) -> None:
    """Exit with 0 if the cluster would go on serving without these nodes, and otherwise with 1."""

    async def wait_until_safe() -> None:
        async with cluster.connect_as_operator() as router:
            await drain.wait_until_safe_to_stop(router, node_names, timeout_seconds)

    cluster.check_started()
    asyncio.run(wait_until_safe())
    print_progress(f"It is safe to stop {', '.join(node_names)}.")


@manage_nodes.command("drain")
@cluster_argument
@click.argument("node_names", metavar="NODE...", nargs=-1, required=True)
@click.option("--cancel", is_flag=True, help="End a drain without a restart.")
@click.option(
    "--timeout-seconds",
    type=click.FloatRange(min=0),
    default=60.0,
    show_default=True,
    help="How long to wait for it to become safe, and again for the leaders to move.",
)
def drain_nodes(
    cluster: ClusterDirectory, node_names: tuple[str, ...], cancel: bool, timeout_seconds: float
) -> None:
    """Wait until nodes are safe to stop, and move their leaders and uploads to other nodes.

    Their data stays. The drain ends when they restart.
    """

    async def change_drain() -> None:
        async with cluster.connect_as_operator() as router:
            if cancel:
                await drain.cancel_drain(router, node_names)
                print_progress(f"Ended the drain of {', '.join(node_names)}.")
                return
            process_names = await drain.drain_nodes(router, node_names, timeout_seconds)
            drained_nodes = {router.topology.processes[name].node for name in process_names}
            if names := sorted(set(node_names) - drained_nodes):
                print_progress(
                    f"No drain is recorded on {', '.join(names)} (no answer). "
                    "Restart them before you drain another node."
                )
            print_progress(f"It is safe to stop {', '.join(node_names)}.")

    cluster.check_started()
    asyncio.run(change_drain())


@manage_nodes.command("confirm-config")
@click.argument("node_directory", metavar="NODE_DIR", type=PATH)
def confirm_config(node_directory: Path) -> None:
    """Declare that data of release 0.4.0 or earlier was written with the values in node.toml.

    Use it only if every server last ran with these values. Otherwise it can lose updates.
    """
    confirm_parameters(node_directory)
    print_progress("The values of node.toml are now those of the run. Restart the node.")


@manage_nodes.command("force-recovery")
@directory_argument
@click.option("--group", "groups", multiple=True, help="Such as shard-3.  [default: each waiting group]")
@click.option("--accept-data-loss", is_flag=True, help="Do it. Without this, only print what would be done.")
def force_recovery(cluster: ClusterDirectory, groups: tuple[str, ...], accept_data_loss: bool) -> None:
    """Let restarted replicas vote without having heard from a dead peer. A last resort.

    If a restarted replica's disk is old or empty, whatever only it and the dead peer had acknowledged
    is lost: a record may be trained twice, or an accepted update may vanish. If the dead peer is in
    fact running, the group may get two leaders. If every restarted replica has kept its disk and can
    read it, nothing is lost. After repairing a disk, wait a minute first: its data is reopened.

    It also confirms a restore of all servers from a copy, which loses the updates since that copy.
    """
    replicas = asyncio.run(recovery.plan_forced_recovery(cluster, groups))
    is_ledger_included = not groups or LEDGER_GROUP in groups
    processes = asyncio.run(recovery.plan_readmission(cluster)) if is_ledger_included else []
    if not replicas and not processes:
        raise click.ClickException("no replica of a leaderless group is waiting for a dead peer")
    for process_name, request in replicas:
        cause = ", ".join(request.ignored_peers) or "the entries that a rollback of the disks has removed"
        print_progress(f"{request.group} on {process_name} waits for {cause}")
    for node in dict.fromkeys(process.node for process in processes):
        print_progress(f"The ledger is empty, and would be restored from the removed server {node}")
    if not accept_data_loss:
        print_progress("\n" + click.get_current_context().get_help())
        raise InputError("nothing was changed; repeat with --accept-data-loss to take that risk")
    asyncio.run(recovery.force_recovery(cluster, replicas))
    if processes:
        recovery.readmit_processes(cluster, processes)
    outcome = "`bodega up` now admits them" if processes else "They vote again"
    print_progress(f"{outcome}. Run `bodega audit` once the cluster serves.")
    if cluster.is_directory and any(request.group == LEDGER_GROUP for _, request in replicas):
        try:
            asyncio.run(exchange_roster(cluster))
        except BodegaError as error:
            print_progress(
                f"The ledger may lack revocations: {error}\n"
                "Run `bodega member revoke DIR --resend` once it serves."
            )


@manage_nodes.command("renew")
@directory_argument
def renew_certificates(cluster: ClusterDirectory) -> None:
    """Issue new certificates to the operator and every node, without downtime."""
    for path in renewal.renew_certificates(cluster):
        print_progress(f"Run `bodega node install-certificate` on {path.stem} with {path}")
    print_progress("Renewed the certificates of the operator and of the nodes on this host.")


@manage_nodes.command("install-certificate")
@click.argument("certificate_path", metavar="FILE", type=PATH)
@click.argument("node_directory", metavar="NODE_DIR", type=PATH)
def install_certificate(certificate_path: Path, node_directory: Path) -> None:
    """Install a file from `node renew`. Running processes use it for new connections."""
    renewal.install_certificate(certificate_path, node_directory)
    print_progress(f"Installed the certificate in {node_directory}.")


async def _start_nodes(
    cluster: ClusterDirectory, processes: list[ProcessInfo], timeout_seconds: float
) -> None:
    if key_nodes := [process.node for process in processes if process.role == ProcessRole.KEY_SERVICE]:
        try:
            find_tag_key(cluster)
        except NotFoundError:
            print_progress(
                f"{', '.join(dict.fromkeys(key_nodes))} cannot serve until you run `bodega key install`."
            )
    for directory in map(cluster.get_node_directory, dict.fromkeys(key_nodes)):
        if path_exists(directory / IMPORT_MARKER_FILE_NAME):
            print_progress(
                f"{directory.name} cannot serve until it has another key node's counts and limits: run "
                "`bodega key import-usage OLD_NODE_DIR NODE_DIR` where both directories are."
            )
    local_processes = [process for process in processes if cluster.is_local(process)]
    for node in dict.fromkeys(process.node for process in processes if process not in local_processes):
        print_progress(
            f"Move {cluster.get_node_directory(node)} to its machine and run `bodega serve` on it."
        )
    if local_processes:
        local_nodes = list(dict.fromkeys(process.node for process in local_processes))
        print_progress(f"Starting {', '.join(local_nodes)} and copying data...")
        await launch_cluster(cluster, timeout_seconds, local_nodes)
        names = [process.name for process in local_processes]
        await nodes.wait_until_placed(cluster, names, timeout_seconds)
        await wait_until_serving(cluster, timeout_seconds, names)
        print_progress("Done.")
