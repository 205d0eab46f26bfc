"""`bodega overlap`: which of a member's records are unique, shared or done."""

import asyncio
from pathlib import Path
from typing import Any

import click
import numpy as np

from bodega.cli.member_options import add_source_options, credentials_option, other_fields_option
from bodega.cli.options import json_option
from bodega.cli.record_listing import describe_unit, iter_listed_records, print_json_report, print_text_report
from bodega.cli.tagging import open_tagged_corpus
from bodega.client.opening import load_credentials
from bodega.client.queries import register_tags
from bodega.protocol.records.tags import TAG_BYTES, TagArray, decode_tags
from bodega.protocol.shard_messages import Sharing

_STATE_NAMES = {state.value: state.name.lower() for state in Sharing}
_REPEATED = 255
_SUMMARY_FORMAT = (
    "{record_count:,} {unit} ({distinct_record_count:,} distinct): {unique_record_count:,} unique, "
    "{shared_record_count:,} shared, {done_record_count:,} done"
)
_SORTED_RECORD_COUNT = 2**20  # These are registered together, which hides their order from the registry.


@click.command(name="overlap")
@credentials_option
@add_source_options
@other_fields_option
@click.option(
    "--list",
    "listed_states",
    multiple=True,
    type=click.Choice(list(_STATE_NAMES.values())),
    help="List the records in this state by file and line. May be repeated.",
)
@click.option(
    "--show",
    "shows_cuts",
    is_flag=True,
    help="In a run of passages, print the text that would be cut, and why: it is done, excluded, repeated "
    "within DATA, or shared with a member that may win it.",
)
@json_option
def report_overlap(
    credentials: Path,
    listed_states: tuple[str, ...],
    shows_cuts: bool,
    as_json: bool,
    **source_options: Any,
) -> None:
    """Count the records in DATA that are unique, shared with another member, done or excluded.

    This registers the records, as training does, so other members then see them as shared. It claims
    nothing. Records that repeat within DATA are counted each time.
    """
    member_credentials = load_credentials(credentials)
    if shows_cuts and (listed_states or not member_credentials.manifest.tags.has_passages):
        raise click.UsageError("--show needs a run with granularity passage, and replaces --list")
    if shows_cuts:
        listed_states = ("shared", "done", "excluded", "repeated")

    async def run_report() -> None:
        states, shown_tags = bytearray(), bytearray()
        async with open_tagged_corpus(member_credentials, **source_options) as (member, windows):
            shard_count, pending_tags = member_credentials.manifest.shard_count, bytearray()
            async for tags in windows:
                pending_tags += tags.tobytes()
                shown_tags += tags.tobytes() if shows_cuts else b""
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
                **describe_unit(member.corpus),
            }
            listed = np.frombuffer(states, np.uint8)
            if shows_cuts:
                _mark_repetitions(listed, decode_tags(bytes(shown_tags)))
            records = (
                iter_listed_records(
                    member.corpus, listed, _STATE_NAMES | {_REPEATED: "repeated"}, listed_states
                )
                if listed_states
                else None
            )
            if as_json:
                print_json_report(counts, records)
            else:
                suffix = ", {excluded_record_count:,} excluded" if counts["excluded_record_count"] else ""
                print_text_report(_SUMMARY_FORMAT + suffix, counts, records)

    asyncio.run(run_report())


def _mark_repetitions(states: np.typing.NDArray[np.uint8], tags: TagArray) -> None:
    """Of a passage that is still open, one occurrence is trained. This shows the first one as that."""
    is_repeated = np.isin(states, [Sharing.UNIQUE, Sharing.SHARED])
    is_repeated[np.unique(tags.view(f"V{TAG_BYTES}"), return_index=True)[1]] = False
    states[is_repeated] = _REPEATED
