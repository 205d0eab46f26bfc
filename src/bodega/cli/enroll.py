"""`bodega enroll` and `bodega refresh`."""

import asyncio
from pathlib import Path

import click

from bodega.cli.options import PATH, output_option, print_progress
from bodega.client import enrollment
from bodega.protocol.enrollment_token import TOKEN_PREFIX, decode_token
from bodega.protocol.errors import InputError


@click.command()
@click.argument("token")
@output_option
def enroll_member(token: str, output_path: Path) -> None:
    """Create a private key, and a credentials file with its certificate.

    TOKEN is the operator's token, or a file that holds it. It works once.
    """
    if not token.lstrip().startswith(TOKEN_PREFIX):
        try:
            token = Path(token).read_text(encoding="utf-8-sig", errors="replace")
        except OSError as error:
            raise InputError(
                f"TOKEN neither starts with {TOKEN_PREFIX!r} nor is a readable file: {error.strerror}"
            ) from error
    credentials = asyncio.run(enrollment.enroll_member(decode_token(token), output_path))
    print_progress(f"Enrolled as {credentials.name!r}. Wrote {output_path}, which holds your private key.")


@click.command()
@click.option("--credentials", "path", required=True, type=PATH, metavar="FILE", help="Rewritten in place.")
def refresh_credentials(path: Path) -> None:
    """Point a credentials file at the run that the cluster now serves, and at its current addresses."""
    credentials = asyncio.run(enrollment.refresh_credentials(path))
    print_progress(f"{path} is now for run {credentials.manifest.run_id}.")
