"""`bodega monitoring`."""

import asyncio
import contextlib

import click

from bodega.cli.operator_options import cluster_argument
from bodega.cli.options import print_progress
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.exporter import DEFAULT_EXPORTER_PORT, format_scrape_config, serve_exporter
from bodega.protocol.identity import Role
from bodega.transport.certificates import read_peer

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
    if read_peer(cluster.read_config().operator_tls).role != Role.METRICS_OPERATOR:
        print_progress(
            f"Warning: {cluster.path} can also export every model version. Revoke it if it is only for "
            "monitoring, and use a file from `bodega operator add --metrics-only`."
        )
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(serve_exporter(cluster, port, click.echo))


@manage_monitoring.command("config")
@_port_option
@click.option("--job", "job_name", default="bodega", show_default=True, help="Use one name per cluster.")
def print_scrape_config(port: int, job_name: str) -> None:
    """Print the section of prometheus.yml that scrapes `bodega monitoring serve`."""
    click.echo(format_scrape_config(job_name, port), nl=False)
