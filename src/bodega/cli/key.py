"""`bodega key`."""

from pathlib import Path

import click

from bodega.cli.operator_options import cluster_argument
from bodega.cli.options import PATH, output_option, print_progress
from bodega.cluster import tag_keys
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.manifest import TagScheme
from bodega.runtime.config_file import create_config_file, read_config_file

_key_argument = click.argument("key_path", metavar="KEY_FILE", type=PATH)


@click.group("key")
def manage_keys() -> None:
    """Back up the tag key, or hold it as a separate operator."""


@manage_keys.command("export")
@cluster_argument
@output_option
def export_key(cluster: ClusterDirectory, output_path: Path) -> None:
    """Copy a cluster's tag key, as a backup or for `bodega init --tag-key`."""
    create_config_file(output_path, tag_keys.find_tag_key(cluster))
    print_progress(f"Wrote {output_path}. Keep it away from the registry's machines.")


@manage_keys.command("generate")
@click.option(
    "--tag-scheme",
    type=click.Choice([scheme.value for scheme in TagScheme]),
    default=TagScheme.RISTRETTO255.value,
    show_default=True,
)
@output_option
def generate_key(tag_scheme: str, output_path: Path) -> None:
    """Create a tag key."""
    create_config_file(output_path, tag_keys.generate_key_file(TagScheme(tag_scheme)))
    print_progress(f"Wrote {output_path}. Back it up: a run cannot tag new records without it.")


@manage_keys.command("manifest")
@_key_argument
@output_option
def create_manifest(key_path: Path, output_path: Path) -> None:
    """Write the public manifest for `bodega init --tag-manifest`."""
    key = read_config_file(key_path, tag_keys.TagKeyFile)
    create_config_file(output_path, tag_keys.create_manifest_file(key))
    print_progress(f"Wrote {output_path}. It holds no secret.")


@manage_keys.command("install")
@_key_argument
@click.argument("node_directory", metavar="NODE_DIR", type=PATH)
def install_key(key_path: Path, node_directory: Path) -> None:
    """Add the key to a key service node's directory, after checking it against the run manifest."""
    tag_keys.install_tag_key(read_config_file(key_path, tag_keys.TagKeyFile), node_directory)
    print_progress(f"Installed the key in {node_directory}.")
