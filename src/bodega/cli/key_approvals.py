"""`bodega key approve`, `withdraw` and `approvals`."""

from pathlib import Path

import click
from msgspec.structs import replace

from bodega.cli.options import PATH, json_option, print_json, print_progress
from bodega.cluster.access.key_approvals import read_approving_config, update_approvals
from bodega.cluster.access.key_usage import read_node_usage
from bodega.cluster.access.members import escape_name
from bodega.protocol.errors import InputError
from bodega.tagging.approvals import Approval, Approvals, parse_fingerprints, read_approvals

_ROW_FORMAT = "{:>16}  {:<8}  {:<60}  {}"

node_argument = click.argument("node_directory", metavar="NODE_DIR", type=PATH)
contact_option = click.option("--contact", help="How members that wait for an approval can reach you.")


@click.command("approve")
@node_argument
@click.argument("arguments", metavar="[FINGERPRINT]...", nargs=-1)
@click.option("--file", "path", type=PATH, metavar="FILE", help="Any text or CSV file with fingerprints.")
@contact_option
def approve_members(
    node_directory: Path, arguments: tuple[str, ...], path: Path | None, contact: str | None
) -> None:
    """Let the members with these keys tag. Each key replaces its member's earlier one.

    Take a fingerprint only from the member itself, and never from the registry's operator.
    """
    texts = {repr(argument): argument for argument in arguments}
    if path is not None:
        try:  # Fingerprints are ASCII, so removing NUL bytes also reads UTF-16.
            texts[str(path)] = path.read_bytes().replace(b"\0", b"").decode("ascii", "replace")
        except OSError as error:
            raise InputError(f"cannot read {path}: {error.strerror}") from error
    if not texts and contact is None:
        raise click.UsageError("pass a FINGERPRINT, --file or --contact")
    for source, text in texts.items():
        if not parse_fingerprints(text):
            raise InputError(f"{source} has no fingerprint of `bodega fingerprint`; nothing was changed")
    added = {number: Approval(text) for number, text in parse_fingerprints(" ".join(texts.values())).items()}

    def add_members(approvals: Approvals) -> Approvals:
        for number in sorted(added.keys() & approvals.members.keys()):
            if (previous := approvals.members[number].fingerprint) not in ("", added[number].fingerprint):
                print_progress(f"Replacing {previous}.")
        return Approvals(approvals.contact if contact is None else contact, approvals.members | added)

    update_approvals(node_directory, read_approving_config(node_directory).tag_key, add_members)
    print_progress(f"Approved {len(added):,} members on this node. Repeat it on every other key node.")


@click.command("withdraw")
@node_argument
@click.argument("numbers", metavar="NUMBER...", nargs=-1, required=True, type=int)
def withdraw_approvals(node_directory: Path, numbers: tuple[int, ...]) -> None:
    """End the approval of these members. `bodega key approvals` shows their numbers."""

    def remove_members(approvals: Approvals) -> Approvals:
        if unknown_numbers := sorted(set(numbers) - approvals.members.keys()):
            raise InputError(f"member numbers {unknown_numbers} are not approved; nothing was changed")
        members = {number: item for number, item in approvals.members.items() if number not in numbers}
        return replace(approvals, members=members)

    update_approvals(node_directory, read_approving_config(node_directory).tag_key, remove_members)
    print_progress(f"Withdrew {len(set(numbers)):,} approvals on this node.")


@click.command("approvals")
@node_argument
@json_option
def list_approvals(node_directory: Path, as_json: bool) -> None:
    """Print the approved members. A member has a name once it has tagged.

    One that is not verified had tagged before approvals were required, and keeps the first key that it uses.
    """
    members = read_approvals(node_directory, read_approving_config(node_directory).tag_key).members
    names = {number: usage.name for number, usage in read_node_usage([node_directory]).items()}
    if as_json:
        print_json(
            [
                {
                    "number": number,
                    "name": names.get(number, ""),
                    "fingerprint": approval.fingerprint,
                    "is_verified": approval.is_verified,
                }
                for number, approval in sorted(members.items())
            ]
        )
        return
    click.echo(_ROW_FORMAT.format("NUMBER", "VERIFIED", "FINGERPRINT", "NAME"))
    for number, approval in sorted(members.items()):
        verified, name = "yes" if approval.is_verified else "no", escape_name(names.get(number, ""))
        click.echo(_ROW_FORMAT.format(number, verified, approval.fingerprint or "(first use)", name))
