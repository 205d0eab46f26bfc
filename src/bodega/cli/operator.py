"""`bodega operator`."""

import asyncio
import re
import time
from pathlib import Path

import click
import msgspec

from bodega.cli.operator_options import check_current_run, cluster_argument, this_run_only_option
from bodega.cli.options import (
    PATH,
    json_option,
    output_option,
    print_json,
    print_progress,
    tag_key_fingerprint_option,
)
from bodega.cluster.access import change_log, operators
from bodega.cluster.access.members import escape_name
from bodega.cluster.access.operator_file import OperatorFile
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.history_check import check_ledger_history
from bodega.cluster.planning.machines import MachinesFile
from bodega.protocol.access.access_messages import OPERATOR_NAME_PATTERN, Change, select_operator_role
from bodega.runtime.config_file import read_config_file


def _validate_name(context: click.Context, parameter: click.Parameter, name: str) -> str:
    if not re.match(OPERATOR_NAME_PATTERN, name):
        raise click.BadParameter(
            f"{name!r} must have 1 to 64 ASCII letters, digits or _.@-, and not start with a sign"
        )
    return name


_name_argument = click.argument("name", callback=_validate_name)
_file_argument = click.argument("path", metavar="FILE", type=PATH)


@click.group("operator")
def manage_operators() -> None:
    """Add, list and revoke named operators, and see who changed what.

    A named operator passes its credentials file as DIR, here and in every command for a running cluster.
    """


@manage_operators.command("add")
@cluster_argument
@_name_argument
@click.option("--read-only", "is_read_only", is_flag=True, help="It can see the run and export models.")
@click.option(
    "--metrics-only", "is_metrics_only", is_flag=True, help="It can only run `bodega monitoring serve`."
)
@output_option
def add_operator(
    cluster: ClusterDirectory, name: str, is_read_only: bool, is_metrics_only: bool, output_path: Path
) -> None:
    """Write the credentials file of a new operator."""
    asyncio.run(check_ledger_history(cluster))
    role = select_operator_role(is_read_only, is_metrics_only)
    asyncio.run(operators.add_operator(cluster, name, role, output_path))
    command = "monitoring serve" if is_metrics_only else "status"
    print_progress(f"Wrote {output_path}. It holds a private key. Try `bodega {command} {output_path}`.")


@manage_operators.command("revoke")
@cluster_argument
@_name_argument
@click.option(
    "--unlisted",
    "is_unlisted",
    is_flag=True,
    help="Accept a NAME that `bodega operator list` does not show.",
)
@this_run_only_option
def revoke_operator(cluster: ClusterDirectory, name: str, is_unlisted: bool, this_run_only: bool) -> None:
    """Refuse NAME's file, on open connections too. The members and operators that it has added stay."""
    asyncio.run(operators.revoke_operator(cluster, name, is_unlisted))
    check_current_run(cluster, this_run_only, requires_ledger=True)
    asyncio.run(check_ledger_history(cluster))
    print_progress(f"Revoked {name!r}. `bodega operator log DIR --name {name}` shows what it has changed.")


@manage_operators.command("list")
@cluster_argument
@json_option
def list_operators(cluster: ClusterDirectory, as_json: bool) -> None:
    """Print the named operators."""
    asyncio.run(check_ledger_history(cluster))
    reports = asyncio.run(operators.list_operators(cluster))
    if as_json:
        print_json(reports)
        return
    click.echo(f"{'ACCESS':<16}NAME")
    for report in reports:
        access = (
            "metrics-only"
            if report.is_metrics_only
            else "read-only"
            if report.is_read_only
            else "administrative"
        )
        click.echo(f"{'revoked' if report.revoked else access:<16}{report.name}")


@manage_operators.command("log")
@cluster_argument
@click.option(
    "--after",
    "after_number",
    type=click.IntRange(min=0),
    default=0,
    help="Omit the entries up to this number.",
)
@click.option("--name", help="Only the changes of this operator or member.")
@json_option
def print_changes(cluster: ClusterDirectory, after_number: int, name: str | None, as_json: bool) -> None:
    """Print who changed what, oldest first. The cluster directory has the name `operator`."""

    async def fetch_changes() -> list[Change]:
        await check_ledger_history(cluster)
        async with cluster.connect_as_operator() as router:
            return await change_log.fetch_changes(router, after_number)

    cluster.check_started()
    changes = [change for change in asyncio.run(fetch_changes()) if name in (None, change.name)]
    if as_json:
        print_json(list(map(msgspec.structs.asdict, changes)))
        return
    for change in changes:
        timestamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(change.unix_time))
        author = f"{change.role} {change.name!r}"
        click.echo(
            escape_name(f"{change.number:>5}  {timestamp}  {author}  {change.action} {change.details}")
        )


@manage_operators.command("refresh")
@_file_argument
@click.option("--address", metavar="HOST:PORT", help="A gateway to ask instead, if the servers have moved.")
@tag_key_fingerprint_option
def refresh_operator(path: Path, address: str | None, tag_key_fingerprint: str | None) -> None:
    """Point an operator's file at the run that the cluster now serves, as after a restore."""
    run_id = asyncio.run(operators.refresh_operator(path, address, tag_key_fingerprint))
    print_progress(f"{path} is now for run {run_id}.")


@manage_operators.command("recover")
@_file_argument
@click.argument("directory", metavar="DIR", type=PATH)
@click.option(
    "--authority",
    "authority_path",
    required=True,
    type=PATH,
    metavar="FILE",
    help="From `bodega key export-authority`.",
)
@click.option(
    "--machines",
    "machines_path",
    type=PATH,
    metavar="FILE",
    help="The machines that were added after the operator.",
)
def recover_directory(path: Path, directory: Path, authority_path: Path, machines_path: Path | None) -> None:
    """Rebuild the lost directory of a running cluster, from an operator's file and the authority."""
    machines = read_config_file(machines_path, MachinesFile).machines if machines_path else []
    cluster = asyncio.run(operators.recover_directory(OperatorFile(path), authority_path, directory))
    cluster.save_machines(machines)
    config = cluster.read_config()
    print_progress(f"Wrote {cluster.path}.")
    if (
        nodes := {process.node for process in config.plan.topology.processes.values()}
        - config.machines.keys()
    ):
        print_progress(f"To replace {', '.join(sorted(nodes))} later, repeat this command with --machines.")
