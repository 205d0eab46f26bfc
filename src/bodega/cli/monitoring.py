"""`bodega monitoring`."""

import asyncio
import contextlib

import click

from bodega.cli.operator_options import cluster_argument
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.exporter import DEFAULT_EXPORTER_PORT, format_scrape_config, serve_exporter

_port_option = click.option(
    "--port",
    type=click.IntRange(1, 65535),
    default=DEFAULT_EXPORTER_PORT,
    show_default=True,
    help="The exporter's port, on loopback.",
)


@click.group("monitoring")
def manage_monitoring() -> None:
    """Let one Prometheus scrape every process."""


@manage_monitoring.command("serve")
@cluster_argument
@_port_option
def serve_metrics(cluster: ClusterDirectory, port: int) -> None:
    """Export the metrics of all processes to a Prometheus on this machine, until Ctrl-C."""
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(serve_exporter(cluster, port, click.echo))


@manage_monitoring.command("config")
@_port_option
@click.option("--job", "job_name", default="bodega", show_default=True, help="Use one name per cluster.")
def print_scrape_config(port: int, job_name: str) -> None:
    """Print the section of prometheus.yml that scrapes `bodega monitoring serve`."""
    click.echo(format_scrape_config(job_name, port), nl=False)
