"""`bodega attest` and `bodega attestation`: signed statements of what a model version contains."""

import asyncio
import re
from pathlib import Path
from typing import Any

import click

from bodega.cli.member_options import add_source_options, credentials_option, other_fields_option
from bodega.cli.operator_options import cluster_argument
from bodega.cli.options import PATH, json_option, print_json
from bodega.cli.tagging import open_tagged_corpus
from bodega.client.attestation import write_attestation
from bodega.client.attestation_file import Attestation, verify_attestation
from bodega.client.opening import load_credentials
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.records.attestations import PermitAttestation
from bodega.protocol.timeouts import COMMAND_TIMEOUT_SECONDS

_SUMMARY_FORMAT = (
    "Version {version} of run {run_id}, for member {member!r}: {contained_tag_count:,} tags contained, "
    "{absent_tag_count:,} absent from this run's updates, {unknown_tag_count:,} unknown\n"
    "Model digest: {digest}\nAuthority: {authority_fingerprint}"
)


@click.command(name="attest")
@credentials_option
@add_source_options
@other_fields_option
@click.option("--output", required=True, type=PATH, metavar="FILE", help="The statement. It has only tags.")
@click.option("--mapping", type=PATH, metavar="FILE", help="Also write each record's line, tag and state.")
@click.option("--version", type=click.IntRange(min=0), help="The model version.  [default: the newest]")
@click.option("--permit", default="", help="The operator's permit, which an older --version needs.")
@json_option
def attest_records(
    credentials: Path,
    output: Path,
    mapping: Path | None,
    version: int | None,
    permit: str,
    as_json: bool,
    **source_options: Any,
) -> None:
    """Write the cluster's signed statement of which records in DATA a version's updates contain.

    It shows that a record was in an accepted update, not that the member really trained it. Only equal
    records match: an excerpt or an edited copy of an absent record may have been trained. In a run of
    passages, each passage has its own tag and state.
    """
    loaded = load_credentials(credentials)

    async def run_attestation() -> Attestation:
        async with open_tagged_corpus(credentials, **source_options) as (member, windows):
            return await write_attestation(loaded, member, windows, output, mapping, version, permit)

    attestation = asyncio.run(run_attestation())
    if as_json:
        print_json(attestation.get_summary())
    else:
        click.echo(_format_summary(attestation))


def _format_summary(attestation: Attestation) -> str:
    return f"{_SUMMARY_FORMAT.format(**attestation.get_summary())}\n{attestation.describe_scope()}"


@click.group("attestation")
def manage_attestations() -> None:
    """Verify a statement of `bodega attest`, or permit statements about an older version."""


@manage_attestations.command("verify")
@click.argument("path", metavar="FILE", type=PATH)
@click.option("--authority", required=True, help="The authority's SHA-256 fingerprint, or its PEM file.")
@click.option("--model", type=PATH, metavar="FILE", help="A safetensors file that must be the version.")
@click.option("--tag", "tags", multiple=True, metavar="HEX", help="Print this tag's state. May be repeated.")
@json_option
def verify_file(path: Path, authority: str, model: Path | None, tags: tuple[str, ...], as_json: bool) -> None:
    """Verify FILE offline. To check a disclosed record's text, use `bodega lookup --attestation`."""
    for tag in tags:
        if not re.fullmatch("[0-9a-fA-F]{32}", tag):
            raise click.UsageError(f"--tag is {tag!r}, expected 32 hexadecimal digits")
    attestation = verify_attestation(path, authority, model=model)
    states = dict(zip(tags, attestation.get_states(bytes.fromhex("".join(tags))), strict=True))
    if as_json:
        print_json({**attestation.get_summary(), "tags": states})
        return
    click.echo("Verified. " + _format_summary(attestation))
    for tag, state in states.items():
        click.echo(f"{state}\t{tag}")


@manage_attestations.command("permit")
@cluster_argument
@click.option("--version", required=True, type=click.IntRange(min=0), help="The model version.")
def print_permit(cluster: ClusterDirectory, version: int) -> None:
    """Print the permit for `bodega attest --version`. It cannot be withdrawn.

    A member that has it learns whether a record was trained before or after that version.
    """

    async def fetch_permit() -> str:
        async with cluster.connect_as_operator() as router:
            return await router.call_leader(PermitAttestation(version), COMMAND_TIMEOUT_SECONDS)

    cluster.check_started()
    click.echo(asyncio.run(fetch_permit()))
