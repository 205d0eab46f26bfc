"""`bodega enroll`, `bodega refresh`, `bodega replace-key` and `bodega fingerprint`."""

import asyncio
import re
import sys
from pathlib import Path

import click

from bodega.cli.options import PATH, output_option, print_progress, tag_key_fingerprint_option
from bodega.client import enrollment
from bodega.client.opening import load_credentials
from bodega.protocol.access.enrollment_token import TOKEN_PREFIX, EnrollmentToken, decode_token
from bodega.protocol.errors import InputError
from bodega.tagging.approvals import compute_fingerprint
from bodega.transport import certificates
from bodega.transport.key_bindings import is_key_from_member

_MIN_TOKEN_LENGTH = 256  # Above the length of a member's name, which might start like a token.
_MAX_LISTED_NAMES = 3


@click.command()
@click.argument("token")
@click.option("--name", metavar="NAME", help="The member, if TOKEN is a CSV file with several.")
@output_option
def enroll_member(token: str, name: str | None, output_path: Path) -> None:
    """Create a private key, and a credentials file with its certificate.

    TOKEN is the operator's token, a file that holds it, or the CSV file of `bodega member invite`. It works
    once.
    """
    if not token.lstrip().startswith(TOKEN_PREFIX):
        try:
            token = Path(token).read_text(encoding="utf-8-sig", errors="replace")
        except OSError as error:
            raise InputError(
                f"TOKEN neither starts with {TOKEN_PREFIX!r} nor is a readable file: {error.strerror}"
            ) from error
    credentials = asyncio.run(enrollment.enroll_member(_select_token(token, name), output_path))
    print_progress(f"Enrolled as {credentials.name!r}. Wrote {output_path}, which holds your private key.")


def _select_token(text: str, name: str | None) -> EnrollmentToken:
    """A token holds its member's name, so a table needs no header, and may have any delimiter."""
    cells = re.findall(rf"{TOKEN_PREFIX}[\w=-]{{{_MIN_TOKEN_LENGTH},}}", text)
    is_table = cells and (len(cells) > 1 or not text.lstrip().startswith(TOKEN_PREFIX))
    tokens = list(map(decode_token, cells if is_table else [text]))
    matches = [token for token in tokens if name in (None, token.name)]
    if len(matches) != 1:
        names = [token.name for token in tokens[:_MAX_LISTED_NAMES]]
        raise InputError(
            f"TOKEN has {len(matches)} tokens{f' for {name!r}' if name else ''}, expected one; "
            f"pass --name with one of its members, such as {names}"
        )
    return matches[0]


_credentials_option = click.option(
    "--credentials", "path", required=True, type=PATH, metavar="FILE", help="Rewritten in place."
)
_state_directory_option = click.option(
    "--state-directory",
    type=PATH,
    help="That of `bodega train`, which has the addresses of machines added since FILE was written.",
)


@click.command()
@_credentials_option
@_state_directory_option
@click.option("--address", metavar="HOST:PORT", help="A gateway to ask instead, if the servers have moved.")
@click.option("--accept-recipe", is_flag=True, help="Accept a changed recipe without a prompt.")
@tag_key_fingerprint_option
def refresh_credentials(
    path: Path,
    state_directory: Path | None,
    address: str | None,
    accept_recipe: bool,
    tag_key_fingerprint: str | None,
) -> None:
    """Point a credentials file at the run that the cluster now serves, and at its current addresses."""

    def confirm_recipe(changes: str) -> bool:
        if accept_recipe:
            print_progress(changes)
            return True
        return sys.stdin.isatty() and click.confirm(f"{changes}\nAccept it?", err=True)

    credentials = asyncio.run(
        enrollment.refresh_credentials(path, state_directory, address, confirm_recipe, tag_key_fingerprint)
    )
    print_progress(f"{path} is now for run {credentials.manifest.run_id}.")


@click.command()
@_credentials_option
@_state_directory_option
def replace_key(path: Path, state_directory: Path | None) -> None:
    """Replace a leaked private key. The member keeps its name, totals, quota and tag cache.

    Every other copy of FILE is refused from then on, so restart your clients with the new one.
    """
    asyncio.run(enrollment.replace_key(path, state_directory))
    print_progress(f"{path} has a new key, and the old one is revoked. Restart your clients with this file.")


@click.command()
@click.option("--credentials", "path", required=True, type=PATH, metavar="FILE", help="The member's file.")
def print_fingerprint(path: Path) -> None:
    """Print your key's fingerprint. Send it directly to the key service's operator, who approves it."""
    tls = load_credentials(path).tls
    if not is_key_from_member(tls.certificate):
        raise InputError(
            f"the registry's operator has generated the key in {path}, and could use its approval; run "
            f"`bodega replace-key --credentials {path}` first"
        )
    key = certificates.load_private_key(tls.private_key, f"private_key in {path}")
    click.echo(
        compute_fingerprint(certificates.read_peer(tls).member_number, certificates.encode_public_key(key))
    )
