"""`bodega lookup`: whether a record has been trained."""

import asyncio
import json
import sys
from pathlib import Path

import click

from bodega.cli.member_options import credentials_option
from bodega.cli.options import json_option
from bodega.client.opening import load_credentials, open_tagger
from bodega.client.outage_monitor import log_outages
from bodega.client.queries import look_up_tags
from bodega.client.sources.identity import InvalidRecordError, encode_row
from bodega.protocol.config import Credentials
from bodega.protocol.errors import InputError
from bodega.protocol.shard_messages import TagState
from bodega.tagging.keys import derive_tags

_STATE_NAMES = {TagState.DONE: "done", TagState.CONTESTED: "claimed", TagState.UNCLAIMED: "unclaimed"}
_PREVIEW_LENGTH = 60


@click.command(name="lookup")
@credentials_option
@click.argument("texts", metavar="TEXT...", nargs=-1, required=True)
@click.option(
    "--structured",
    "is_structured",
    is_flag=True,
    help="Each TEXT is JSON: a field's list or object, or the array of several fields' values.",
)
@json_option
def look_up_records(credentials: Path, texts: tuple[str, ...], is_structured: bool, as_json: bool) -> None:
    """Tell whether each TEXT is done (in an accepted update), claimed or unclaimed.

    A TEXT is a whole record, compared after the run's normalization. `-` reads one from standard input as
    UTF-8. Nothing is registered or claimed. To check whole files, use `bodega overlap --list done`.
    """
    if texts.count("-") > 1:
        raise click.UsageError("`-` may be given only once")
    member = load_credentials(credentials)
    try:
        records = [sys.stdin.buffer.read().decode() if text == "-" else text for text in texts]
        rows = [{"TEXT": json.loads(text) if is_structured else text} for text in records]
        identities = [encode_row(row, ["TEXT"], member.manifest.tags.normalization) for row in rows]
    except (ValueError, RecursionError, InvalidRecordError) as error:
        raise InputError(f"a TEXT is not valid UTF-8{' JSON' if is_structured else ''}: {error}") from error
    states = asyncio.run(_fetch_states(member, identities))
    if as_json:
        rows = [{"text": text, "state": state} for text, state in zip(records, states, strict=True)]
        click.echo(json.dumps(rows))
        return
    for text, state in zip(records, states, strict=True):
        click.echo(f"{state}\t{text[:_PREVIEW_LENGTH]!r}{'...' if len(text) > _PREVIEW_LENGTH else ''}")


async def _fetch_states(credentials: Credentials, texts: list[bytes]) -> list[str]:
    manifest = credentials.manifest
    async with open_tagger(credentials, worker_count=0) as (router, tagger), log_outages(router, tagger):
        tags = derive_tags(await tagger.compute_record_keys(texts), manifest.tags.run_salt)
        states = await look_up_tags(router, manifest.shard_count, tags)
    return [_STATE_NAMES[TagState(state)] for state in states.tolist()]
