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
from bodega.protocol.config import Credentials
from bodega.protocol.errors import InputError
from bodega.protocol.shard_messages import TagState
from bodega.tagging.keys import derive_tags
from bodega.tagging.normalization import normalize_text

_STATE_NAMES = {TagState.DONE: "done", TagState.CONTESTED: "claimed", TagState.UNCLAIMED: "unclaimed"}
_PREVIEW_LENGTH = 60


@click.command(name="lookup")
@credentials_option
@click.argument("texts", metavar="TEXT...", nargs=-1, required=True)
@json_option
def look_up_records(credentials: Path, texts: tuple[str, ...], as_json: bool) -> None:
    """Tell whether each TEXT is done (in an accepted update), claimed or unclaimed.

    A TEXT is a whole record, exactly. `-` reads one from standard input as UTF-8, including any final
    newline. Nothing is registered or claimed. To check whole files, use `bodega overlap --list done`.
    """
    if texts.count("-") > 1:
        raise click.UsageError("`-` may be given only once")
    try:
        records = [sys.stdin.buffer.read().decode() if text == "-" else text for text in texts]
        encoded_texts = [normalize_text(text).encode() for text in records]
    except UnicodeError as error:
        raise InputError(f"a TEXT is not valid UTF-8: {error}") from error
    states = asyncio.run(_fetch_states(load_credentials(credentials), encoded_texts))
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
