"""`bodega model`."""

import asyncio
from pathlib import Path

import click

from bodega.cli.operator_options import cluster_argument
from bodega.cli.options import output_option, print_progress
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.model import fetch_model_file
from bodega.protocol.errors import InputError
from bodega.runtime.disk import Disk


@click.group("model")
def manage_models() -> None:
    """Read the trained model."""


@manage_models.command("export")
@cluster_argument
@output_option
def export_model(cluster: ClusterDirectory, output_path: Path) -> None:
    """Write the newest model version as safetensors, once aggregation is complete or stalls for 20 s."""
    output_path = output_path.resolve()
    if not output_path.parent.is_dir() or (output_path.exists() and not output_path.is_file()):
        raise InputError(f"--output {output_path} must name a regular file in an existing directory")
    cluster.check_started()
    model, data = asyncio.run(fetch_model_file(cluster))
    try:
        Disk().replace_file(output_path, data)
    except OSError as error:
        raise InputError(f"cannot write --output {output_path}: {error.strerror}") from error
    print_progress(
        f"Wrote version {model.version}, with {model.last_update_number} updates, to {output_path}."
    )
