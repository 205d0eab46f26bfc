"""`bodega restore`."""

from pathlib import Path
from typing import Any

import click

from bodega.cli.backup import backup_argument
from bodega.cli.init import print_start_command
from bodega.cli.options import PATH, print_progress
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.backup.restore import RestoreOptions, restore_cluster
from bodega.cluster.planning.machines import MachinesFile
from bodega.protocol.errors import InputError
from bodega.protocol.topology import ProcessRole
from bodega.runtime.config_file import read_config_file


@click.command("restore")
@backup_argument
@click.argument("directory", metavar="DIR", type=PATH)
@click.option(
    "--authority",
    "authority_path",
    required=True,
    type=PATH,
    metavar="FILE",
    help="From `bodega key export-authority`.",
)
@click.option("--tag-key", "tag_key_path", type=PATH, metavar="FILE", help="From `bodega key export`.")
@click.option(
    "--tag-manifest",
    "tag_manifest_path",
    type=PATH,
    metavar="FILE",
    help="From `bodega key manifest`, instead of --tag-key, where a separate operator holds the key.",
)
@click.option(
    "--restore-point", "point_number", type=int, help="From `bodega backups list`.  [default: the newest]"
)
@click.option(
    "--machines",
    "machines_path",
    type=PATH,
    metavar="FILE",
    help="A TOML file of machines and settings.  [default: the machines and addresses in the backup]",
)
@click.option(
    "--nodes", "node_count", type=int, help="Use this many server nodes on this host, at new ports."
)
@click.option("--shards", "shard_count", type=int, help="[default: the count in the backup]")
@click.option(
    "--previous-run",
    "previous_run_path",
    type=PATH,
    metavar="DIR",
    help="The directory of the cluster that is replaced, for its later revocations and exclusions.",
)
@click.option(
    "--trust-backup-members",
    "trusts_backup_members",
    is_flag=True,
    help="Restore although the revocations and exclusions since the last backup are unknown.",
)
@click.option(
    "--await-exclusions",
    "awaits_exclusions",
    is_flag=True,
    help="Train nothing until each member that may exclude has run `bodega exclude --complete`.",
)
@click.option(
    "--revoke",
    "revoked_names",
    multiple=True,
    metavar="NAME",
    help="Revoke this member too, even if it was added after the last backup. Repeatable.",
)
@click.option(
    "--revoke-operator",
    "revoked_operator_names",
    multiple=True,
    metavar="NAME",
    help="The same for a named operator.",
)
@click.option(
    "--trial",
    "is_trial",
    is_flag=True,
    help="A test of the backup, which replaces no run and is not recorded.",
)
def restore_backup(
    repository: BackupRepository, directory: Path, machines_path: Path | None, **arguments: Any
) -> None:
    """Create a cluster in an empty directory that continues from a restore point.

    It has a new run id. Records that were trained after the restore point are trained again.
    """
    if machines_path is not None:
        if arguments["node_count"] is not None:
            raise InputError("--machines replaces --nodes")
        machines_file = read_config_file(machines_path, MachinesFile)
        arguments |= {"machines": machines_file.machines, "settings": machines_file.settings}
    options = RestoreOptions(**arguments)
    cluster, point, is_old_cluster_serving, steering, reverted_options = restore_cluster(
        repository, directory, options
    )
    plan = cluster.read_config().plan
    print_progress(
        f"Restored {point.describe_cut()} into {cluster.path}, as run {plan.manifest.run_id} with "
        f"{plan.manifest.shard_count} shards."
    )
    if steering and steering.schedule:
        print_progress(f"Its schedule has the points {steering.schedule.points}; see `bodega schedule`.")
    if steering and steering.is_paused:
        print_progress("It is paused until `bodega resume`.")
    if reverted_options:
        heading = "It reverts these later changes. To keep one, repeat it before the members refresh:"
        print_progress("\n  ".join([heading, *reverted_options]))
    if is_old_cluster_serving and not options.is_trial:
        print_progress("The old cluster still serves. Stop it: this run gets none of its further changes.")
    if options.tag_manifest_path:
        print_progress("The key's operator must run `bodega key install` on each key service node.")
    if plan.topology.get_process_names(ProcessRole.KEY_SERVICE):
        print_progress(
            "A backup lacks the key nodes' quota counts and edited limits. Check `bodega key usage`, and "
            "run `bodega key import-usage` if an old key node exists."
        )
    print_progress(
        "Once this run serves, members run `bodega refresh --credentials FILE`, with "
        f"`--address {plan.topology.list_member_gateways()[0].address}` if the servers have moved."
    )
    print_start_command(cluster, directory)
