"""`bodega member`."""

import asyncio
from pathlib import Path

import click

from bodega.cli.operator_options import cluster_argument
from bodega.cli.options import json_option, output_option, print_json, print_progress
from bodega.cluster import revocation
from bodega.cluster.directory import ClusterDirectory


@click.group("member")
def manage_members() -> None:
    """Admit, list and revoke members."""


@manage_members.command("add")
@cluster_argument
@click.argument("name")
@output_option
def add_member(cluster: ClusterDirectory, name: str, output_path: Path) -> None:
    """Write the credentials file of a new member. The cluster need not be running."""
    cluster.add_member(name, output_path)
    print_progress(f"Wrote {output_path}. It holds a private key: send it to the member securely.")


@manage_members.command("renew")
@cluster_argument
@click.argument("name")
@output_option
def renew_member(cluster: ClusterDirectory, name: str, output_path: Path) -> None:
    """Write credentials with a new certificate and the current addresses. The old ones stay valid."""
    cluster.renew_member(name, output_path)
    print_progress(f"Wrote {output_path}.")


@manage_members.command("revoke")
@cluster_argument
@click.argument("name")
def revoke_member(cluster: ClusterDirectory, name: str) -> None:
    """Refuse a member from now on, on open connections too. Its accepted updates stay."""
    if asyncio.run(revocation.revoke_member(cluster, name)):
        print_progress(f"Revoked {name!r}.")
    else:
        print_progress(f"Revoked {name!r} in every node's configuration; `bodega up` will tell the ledger.")


@manage_members.command("list")
@cluster_argument
@json_option
def list_members(cluster: ClusterDirectory, as_json: bool) -> None:
    """Print each member's number, state and name."""
    members = cluster.list_members()
    if as_json:
        print_json(members)
        return
    for member in members:
        click.echo(f"{member.number:>12}  {'revoked' if member.revoked else 'active':<7}  {member.name}")
