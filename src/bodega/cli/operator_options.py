"""Options that the commands of the operator share."""

import asyncio
from pathlib import Path

import click

from bodega.cli.options import PATH
from bodega.cluster.access.operator_file import open_cluster
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.handover.directories import fetch_known_seal, read_cached_seal
from bodega.protocol.errors import InputError
from bodega.runtime.paths import is_regular_file


def _open_directory(context: click.Context, parameter: click.Parameter, path: Path) -> ClusterDirectory:
    if is_regular_file(path):
        raise click.BadParameter(
            f"{path} is a file, and this command needs the cluster directory; "
            "`bodega operator recover` rebuilds a lost one"
        )
    return ClusterDirectory(path)


# The cluster directory, or a named operator's credentials file.
cluster_argument = click.argument(
    "cluster", metavar="DIR", type=PATH, callback=lambda context, parameter, path: open_cluster(path)
)
# For a command that needs the authority's key or the node directories.
directory_argument = click.argument("cluster", metavar="DIR", type=PATH, callback=_open_directory)
this_run_only_option = click.option(
    "--this-run-only", is_flag=True, help="Succeed although a restored or next run has replaced this one."
)


def check_current_run(cluster: ClusterDirectory, this_run_only: bool, requires_ledger: bool = False) -> None:
    """Call it after a revocation. A new run has either read that, or had made its claim before this check."""
    if this_run_only:
        return
    seal = asyncio.run(fetch_known_seal(cluster)) if requires_ledger else read_cached_seal(cluster)
    if seal.is_sealed:
        successor = f"run {', '.join(sorted(seal.successor_ids))}" if seal.successor_ids else "the run"
        raise InputError(
            f"the revocation does not reach {successor} that `bodega restore` or `init --previous-run` has "
            f"created, or is creating, in place of the run in {cluster.path}; repeat the command on the new "
            "directory. It applies only to the replaced run; if that one is still in use, pass "
            "--this-run-only"
        )
