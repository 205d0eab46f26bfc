"""`bodega key`."""

from pathlib import Path

import click
import msgspec

from bodega.cli.key_approvals import (
    approve_members,
    contact_option,
    list_approvals,
    node_argument,
    withdraw_approvals,
)
from bodega.cli.operator_options import directory_argument
from bodega.cli.options import PATH, json_option, output_option, print_json, print_progress
from bodega.cluster.access import key_approvals, key_usage, tag_keys
from bodega.cluster.access.members import escape_name
from bodega.cluster.backup.authority import create_authority_file
from bodega.cluster.directory import ClusterDirectory
from bodega.node.layout import get_config_path
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import NotFoundError
from bodega.protocol.run.manifest import TagScheme, compute_tag_key_fingerprint
from bodega.runtime.config_file import create_config_file, read_config_file
from bodega.runtime.paths import path_exists
from bodega.tagging.key_service import KeyServiceSettings

_ROW_FORMAT = "{:>12}  {:>15}  {}"

_key_argument = click.argument("key_path", metavar="KEY_FILE", type=PATH)


@click.group("key")
def manage_keys() -> None:
    """Back up the tag key, hold it as a separate operator, or see who has used it."""


for _command in (approve_members, withdraw_approvals, list_approvals):
    manage_keys.add_command(_command)


@manage_keys.command("export")
@directory_argument
@output_option
def export_key(cluster: ClusterDirectory, output_path: Path) -> None:
    """Copy a cluster's tag key, as a backup or for `bodega init --tag-key`.

    DIR is the cluster directory, or a key node's directory once that has moved to its machine.
    """
    if path_exists(get_config_path(cluster.path)):
        key = tag_keys.read_node_tag_key(cluster.path)
    else:
        try:
            key = tag_keys.find_tag_key(cluster)
        except NotFoundError as error:
            raise NotFoundError(
                f"{error}; run `bodega key export NODE_DIR` on a key node's machine"
            ) from error
    create_config_file(output_path, key)
    print_progress(f"Wrote {output_path}. Keep it away from the registry's machines.")


@manage_keys.command("export-authority")
@directory_argument
@output_option
def export_authority(cluster: ClusterDirectory, output_path: Path) -> None:
    """Copy a cluster's certificate authority, for `bodega restore --authority`."""
    create_config_file(output_path, create_authority_file(cluster))
    print_progress(f"Wrote {output_path}. It can issue any certificate, so keep it apart from the backups.")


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


@manage_keys.command("fingerprint")
@_key_argument
def print_fingerprint(key_path: Path) -> None:
    """Print a new tag key's fingerprint. Send it directly to the members, for `bodega refresh`."""
    tags = tag_keys.create_manifest_file(read_config_file(key_path, tag_keys.TagKeyFile)).tags
    click.echo(compute_tag_key_fingerprint(tags.scheme, tags.public_key))


@manage_keys.command("install")
@_key_argument
@node_argument
@contact_option
@click.option("--same-operator", is_flag=True, help="You also operate the registry, so require no approvals.")
def install_key(key_path: Path, node_directory: Path, contact: str | None, same_operator: bool) -> None:
    """Add the key to a key service node's directory, after checking it against the run manifest.

    The node then evaluates only for approved members, unless the key was exported from one that did not.
    """
    key = read_config_file(key_path, tag_keys.TagKeyFile)
    previous_config = read_config_file(get_config_path(node_directory), NodeConfig)
    tag_keys.install_tag_key(key, node_directory, not (same_operator or key.has_one_operator))
    print_progress(f"Installed the key in {node_directory}.")
    if not key_approvals.requires_approval(key_usage.read_key_node_config(node_directory)):
        reason = "of --same-operator" if same_operator else f"{key_path} is from a node that required none"
        print_progress(f"It requires no approvals, because {reason}. The registry's operator can tag.")
        return
    if contact is not None:
        key_approvals.update_approvals(
            node_directory, key.tag_key, lambda approvals: msgspec.structs.replace(approvals, contact=contact)
        )
    previous = previous_config.get_settings("key_service", KeyServiceSettings)
    for name, value in key_usage.read_limits(node_directory).items():
        if getattr(previous, name) != value:
            print_progress(
                f"Reset {name} from {getattr(previous, name)} to {value}; edit node.toml to raise it."
            )
    print_progress("Only approved members can tag. See `bodega key approve --help`.")


@manage_keys.command("usage")
@node_argument
@json_option
def print_usage(node_directory: Path, as_json: bool) -> None:
    """Print each member's evaluations on a key service node, the most first.

    The count of a member that is tagging includes what the service has reserved for it.
    """
    settings = key_usage.read_key_node_config(node_directory).get_settings("key_service", KeyServiceSettings)
    usage = key_usage.read_node_usage([node_directory])
    numbers = sorted(usage, key=lambda number: -usage[number].evaluation_count)
    total_count = sum(member.evaluation_count for member in usage.values())
    if as_json:
        print_json(
            {
                "evaluation_count": total_count,
                "max_total_evaluations": settings.max_total_evaluations,
                "max_evaluations_per_member": settings.max_evaluations_per_member,
                "members": [{"number": number, **usage[number]._asdict()} for number in numbers],
            }
        )
        return
    click.echo(_ROW_FORMAT.format("NUMBER", "EVALUATIONS", "NAME"))
    for number in numbers:
        name, count = usage[number]
        click.echo(_ROW_FORMAT.format(number, f"{count:,}", escape_name(name)))
    total_limit = settings.max_total_evaluations
    click.echo(
        f"Total: {total_count:,}. Limits: {settings.max_evaluations_per_member:,} per member, "
        f"{'none' if total_limit is None else f'{total_limit:,}'} in total."
    )


@manage_keys.command("import-usage")
@click.argument("old_node_directory", metavar="OLD_NODE_DIR", type=PATH)
@node_argument
def import_usage(old_node_directory: Path, node_directory: Path) -> None:
    """Carry a key node's quota counts, limits and approvals over to its replacement or to the next run."""
    previous_limits = key_usage.read_limits(node_directory)
    key_usage.import_usage([old_node_directory], [node_directory])
    for name, value in key_usage.read_limits(node_directory).items():
        if previous_limits.get(name, value) != value:
            print_progress(f"Changed {name} from {previous_limits[name]} to the old node's {value}.")
    if key_usage.has_other_tag_key(node_directory, [old_node_directory]):
        print_progress("Imported the limits and approvals. The counts start at 0, since the tag key is new.")
        return
    print_progress(f"Imported the counts; `bodega key usage {node_directory}` shows them.")
