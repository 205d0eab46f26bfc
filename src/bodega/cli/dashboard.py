"""The dashboard command."""

import asyncio
import contextlib

import click

from bodega.cli.operator_options import cluster_argument
from bodega.cluster.dashboard.server import choose_default_port, serve_dashboard
from bodega.cluster.directory import ClusterDirectory


@click.command()
@cluster_argument
@click.option(
    "--port",
    type=click.IntRange(0, 65535),
    help="On loopback; 0 picks a free one.  [default: fixed for the run]",
)
def show_dashboard(cluster: ClusterDirectory, port: int | None) -> None:
    """Print the URL of a read-only page about the run, and serve it until Ctrl-C."""
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(
            serve_dashboard(cluster, choose_default_port(cluster) if port is None else port, click.echo)
        )
