"""`bodega overlap`: which of a member's records are unique, shared or done."""

import asyncio
import functools
import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import click
import msgspec
import numpy as np
import numpy.typing as npt

from bodega.cli.member_options import add_source_options, credentials_option
from bodega.cli.options import json_option
from bodega.cli.tagging import open_tagged_corpus
from bodega.client.opening import load_credentials
from bodega.client.queries import register_tags
from bodega.client.tag_cache.cached_corpus import CachedCorpus
from bodega.protocol.shard_messages import Sharing
from bodega.protocol.tags import TAG_BYTES, decode_tags

_STATE_NAMES = {state.value: state.name.lower() for state in Sharing}
_LISTING_RECORD_COUNT = 65_536
_SORTED_RECORD_COUNT = 2**20  # These are registered together, which hides their order from the registry.


class _ListedRecord(msgspec.Struct, gc=False):
    file: str
    line: int
    state: str


@click.command(name="overlap")
@credentials_option
@add_source_options
@click.option(
    "--list",
    "listed_states",
    multiple=True,
    type=click.Choice(list(_STATE_NAMES.values())),
    help="List the records in this state by file and line. May be repeated.",
)
@json_option
def report_overlap(
    credentials: Path,
    listed_states: tuple[str, ...],
    as_json: bool,
    **source_options: Any,
) -> None:
    """Count the records in DATA that are unique, shared with another member, or done.

    This registers the records, as training does, so other members then see them as shared. It claims
    nothing. Records that repeat within DATA are counted each time.
    """
    member_credentials = load_credentials(credentials)

    async def run_report() -> None:
        states = bytearray()
        async with open_tagged_corpus(member_credentials, **source_options) as (member, windows):
            shard_count, pending_tags = member_credentials.manifest.shard_count, bytearray()
            async for tags in windows:
                pending_tags += tags.tobytes()
                if len(pending_tags) >= _SORTED_RECORD_COUNT * TAG_BYTES:
                    states += (
                        await register_tags(member.router, shard_count, decode_tags(bytes(pending_tags)))
                    ).data
                    pending_tags.clear()
            states += (await register_tags(member.router, shard_count, decode_tags(bytes(pending_tags)))).data
            counts = {
                "record_count": len(states),
                "distinct_record_count": await asyncio.to_thread(member.corpus.count_distinct_records),
                **{f"{name}_record_count": states.count(value) for value, name in _STATE_NAMES.items()},
                "invalid_record_count": member.corpus.invalid_record_count,
            }
            records = _iter_listed_records(member.corpus, np.frombuffer(states, np.uint8), listed_states)
            (_print_json_report if as_json else _print_text_report)(
                counts, records if listed_states else None
            )

    asyncio.run(run_report())


def _iter_listed_records(
    corpus: CachedCorpus, states: npt.NDArray[np.uint8], listed_states: tuple[str, ...]
) -> Iterator[list[_ListedRecord]]:
    """Yield non-empty chunks, because the whole list may be huge."""
    listed_values = [value for value, name in _STATE_NAMES.items() if name in listed_states]
    for start in range(0, len(states), _LISTING_RECORD_COUNT):
        indexes = start + np.flatnonzero(
            np.isin(states[start : start + _LISTING_RECORD_COUNT], listed_values)
        )
        if len(indexes):
            rows = zip(corpus.locate_records(indexes), states[indexes].tolist(), strict=True)
            yield [_ListedRecord(file, line, _STATE_NAMES[state]) for (file, line), state in rows]


def _print_json_report(counts: dict[str, int], chunks: Iterator[list[_ListedRecord]] | None) -> None:
    if chunks is None:
        print(json.dumps(counts))
        return
    print(json.dumps(counts).removesuffix("}") + ', "records": [')
    quote_name = functools.cache(json.dumps)
    for index, records in enumerate(chunks):
        lines = [f'{{"file": {quote_name(r.file)}, "line": {r.line}, "state": "{r.state}"}}' for r in records]
        print("," if index else " ", "\n, ".join(lines))
    print("]}")


def _print_text_report(counts: dict[str, int], chunks: Iterator[list[_ListedRecord]] | None) -> None:
    for records in chunks or ():
        print("\n".join([f"{record.file}:{record.line}\t{record.state}" for record in records]))
    summary = (
        "{record_count:,} records ({distinct_record_count:,} distinct): {unique_record_count:,} unique, "
        "{shared_record_count:,} shared, {done_record_count:,} done"
    ).format(**counts)
    if counts["invalid_record_count"]:
        summary += f"; skipped {counts['invalid_record_count']:,} invalid records"
    click.echo(summary, err=chunks is not None)
