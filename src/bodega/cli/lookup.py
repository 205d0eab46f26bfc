"""`bodega lookup`: whether a record has been trained."""

import asyncio
import contextlib
import json
import sys
from itertools import chain, islice
from pathlib import Path
from typing import Any

import click

from bodega.cli.member_options import credentials_option, other_fields_option, print_fields
from bodega.cli.options import PATH, json_option
from bodega.client.attestation_file import Attestation, verify_attestation
from bodega.client.connection.outage_monitor import log_outages
from bodega.client.opening import load_credentials, open_tagger
from bodega.client.passages.edges import EDGE_NOTICE, find_edge_passages
from bodega.client.passages.splitting import split_text
from bodega.client.queries import look_up_tags
from bodega.client.recipe import check_query_fields, create_source_options
from bodega.client.sources.identity import InvalidRecordError, encode_row
from bodega.client.sources.payloads import decode_json
from bodega.client.sources.run_identity import RunIdentityRules
from bodega.protocol.config import Credentials
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import RunManifest, TagManifest
from bodega.protocol.shard_messages import TagState
from bodega.tagging.keys import derive_tags, get_cache_identity

_STATE_NAMES = {
    TagState.DONE: "done",
    TagState.CONTESTED: "claimed",
    TagState.EXCLUDED: "excluded",
    TagState.UNCLAIMED: "unclaimed",
}
# A TEXT with several identities gets the first of these states that any of them has.
_STATE_ORDER = (*_STATE_NAMES.values(), "contained", "unknown", "absent", "unlisted")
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
@click.option(
    "--text-field",
    "field_paths",
    multiple=True,
    metavar="FIELD",
    help="Each TEXT is a whole row as a JSON object, and this field identifies it, as in `bodega train`. "
    "Repeat it for several fields.",
)
@other_fields_option
@click.option(
    "--attestation",
    "attestation_path",
    type=PATH,
    metavar="FILE",
    help="Verify this statement of `bodega attest`, and print the states that it lists.",
)
@json_option
def look_up_records(
    credentials: Path,
    texts: tuple[str, ...],
    is_structured: bool,
    field_paths: tuple[str, ...],
    allow_other_fields: bool,
    attestation_path: Path | None,
    as_json: bool,
) -> None:
    """Tell whether each TEXT is done (in an accepted update), claimed, excluded or unclaimed.

    A TEXT is a whole record, compared after the run's normalization. `-` reads one from standard input as
    UTF-8. Nothing is registered or claimed. To check whole files, use `bodega overlap --list done`.

    In a run of passages, each passage of a TEXT gets its own state.
    """
    if texts.count("-") > 1:
        raise click.UsageError("`-` may be given only once")
    member = load_credentials(credentials)
    check_query_fields(field_paths or None, member.manifest, allow_other_fields)
    attestation = _load_attestation(attestation_path, member) if attestation_path else None
    tag_manifest = attestation.statement.tag_manifest if attestation else member.manifest.tags
    try:
        records = [sys.stdin.buffer.read().decode() if text == "-" else text for text in texts]
        groups = [
            _list_identities(
                text, is_structured, field_paths, allow_other_fields, member.manifest, tag_manifest
            )
            for text in records
        ]
    except (UnicodeError, InvalidRecordError) as error:
        expected_form = "UTF-8 JSON" if is_structured or field_paths else "UTF-8"
        raise InputError(f"a TEXT is not a valid {expected_form} record: {error}") from error
    if tag_manifest.has_passages:
        _print_passage_states(member, records, [group[0] for group in groups], attestation, as_json)
        return
    answers = iter(asyncio.run(_fetch_states(member, list(chain.from_iterable(groups)), attestation)))
    states = [min(islice(answers, len(group)), key=_STATE_ORDER.index) for group in groups]
    if field_paths:
        print_fields(create_source_options(field_paths, member.manifest), tag_manifest)
    if as_json:
        rows = [{"text": text, "state": state} for text, state in zip(records, states, strict=True)]
        click.echo(json.dumps(rows))
        return
    for text, state in zip(records, states, strict=True):
        click.echo(f"{state}\t{_format_preview(text)}")


def _print_passage_states(
    credentials: Credentials,
    texts: list[str],
    documents: list[bytes],
    attestation: Attestation | None,
    as_json: bool,
) -> None:
    groups = [split_text(document.decode()) for document in documents]
    identities = [[passage.identity for passage in group] for group in groups]
    answers = iter(
        asyncio.run(_fetch_states(credentials, list(chain.from_iterable(identities)), attestation))
    )
    rows: list[dict[str, Any]] = []
    for text, group, edges in zip(texts, groups, map(find_edge_passages, documents, identities), strict=True):
        passages = [
            {"text": passage.text, "state": next(answers), "depends_on_context": is_edge}
            for passage, is_edge in zip(group, edges, strict=True)
        ]
        states = {passage["state"] for passage in passages}
        rows.append(
            {"text": text, "state": states.pop() if len(states) == 1 else "mixed", "passages": passages}
        )
    if as_json:
        click.echo(json.dumps(rows))
    for passage in () if as_json else chain.from_iterable(row["passages"] for row in rows):
        note = "\t(has another tag inside a longer document)" if passage["depends_on_context"] else ""
        click.echo(f"{passage['state']}\t{_format_preview(passage['text'])}{note}")
    click.echo(EDGE_NOTICE, err=True)


def _format_preview(text: str) -> str:
    return f"{text[:_PREVIEW_LENGTH]!r}{'...' if len(text) > _PREVIEW_LENGTH else ''}"


def _list_identities(
    text: str,
    is_structured: bool,
    field_paths: tuple[str, ...],
    allow_other_fields: bool,
    manifest: RunManifest,
    tag_manifest: TagManifest,
) -> list[bytes]:
    """Return the identity of each row that `text` stands for."""

    def encode_identity(row: Any, paths: tuple[str, ...]) -> bytes:
        options = create_source_options(paths, manifest, allow_other_fields=allow_other_fields)
        normalization = tag_manifest.normalization
        rules = RunIdentityRules(options, normalization, tag_manifest.identity_version)
        return rules.apply_rules([encode_row(row, paths, normalization)], [row])[0]

    if field_paths:
        return [encode_identity(decode_json(text.encode()), field_paths)]
    if not is_structured:
        # A text file's byte-order mark is not part of its record, but a field's leading U+FEFF can be.
        rows = [{"TEXT": text}, {"TEXT": text.removeprefix("\ufeff")}]
    else:
        rows = [{"TEXT": (value := decode_json(text.encode()))}]
        if isinstance(value, list) and len(value) > 1:
            rows.append({f"TEXT[{index}]": element for index, element in enumerate(value)})
    identities = {encode_identity(rows[0], ("TEXT",))}
    with contextlib.suppress(InvalidRecordError):  # A list of nulls is a record, but null fields are not.
        identities.add(encode_identity(rows[-1], tuple(rows[-1])))
    return sorted(identities)


def _load_attestation(path: Path, credentials: Credentials) -> Attestation:
    attestation = verify_attestation(path, credentials)
    if get_cache_identity(attestation.statement.tag_manifest) != get_cache_identity(
        credentials.manifest.tags
    ):
        raise InputError(f"the run of {path} has another tag key or normalization than --credentials")
    click.echo(attestation.describe_scope(), err=True)
    return attestation


async def _fetch_states(
    credentials: Credentials, texts: list[bytes], attestation: Attestation | None
) -> list[str]:
    manifest = credentials.manifest
    async with open_tagger(credentials, worker_count=0) as (router, tagger), log_outages(router, tagger):
        tag_manifest = attestation.statement.tag_manifest if attestation else manifest.tags
        tags = derive_tags(await tagger.compute_record_keys(texts), tag_manifest.run_salt)
        if attestation:
            return attestation.get_states(tags.tobytes())
        states = await look_up_tags(router, manifest.shard_count, tags)
    return [_STATE_NAMES[state] for state in states.tolist()]
