"""`bodega exclude`: a member keeps records out of training."""

import asyncio
import functools
from pathlib import Path
from typing import Any

import click
import numpy as np

from bodega.cli.member_options import add_source_options, credentials_option, other_fields_option
from bodega.cli.options import json_option, print_progress
from bodega.cli.record_listing import (
    describe_unit,
    format_listed_record,
    iter_listed_records,
    print_json_report,
    print_text_report,
)
from bodega.cli.tagging import open_tagged_corpus
from bodega.client.exclusion import complete_exclusions, exclude_corpus
from bodega.client.opening import load_credentials
from bodega.client.passages.edges import EDGE_NOTICE
from bodega.client.tag_cache.cached_corpus import CachedCorpus

_STATE_NAMES = {0: "excluded", 1: "already-trained", 2: "unguaranteed"}
_MAX_SHOWN_COUNT = 10  # Of unguaranteed texts, without --list.
_SUMMARY_FORMAT = (
    "{record_count:,} {unit} ({distinct_record_count:,} distinct): {excluded_record_count:,} excluded, "
    "{already_trained_record_count:,} already trained in this run"
)


@click.command(name="exclude")
@credentials_option
@functools.partial(add_source_options, requires_data=False)
@other_fields_option
@click.option(
    "--list",
    "listed_states",
    multiple=True,
    type=click.Choice(list(_STATE_NAMES.values())),
    help="List the records in this state by file and line. May be repeated.",
)
@click.option(
    "--complete",
    "is_complete",
    is_flag=True,
    help="Declare this list the last one, which ends a next or restored run's wait for this member. "
    "DATA may then be omitted.",
)
@json_option
def exclude_records(
    credentials: Path, listed_states: tuple[str, ...], is_complete: bool, as_json: bool, **source_options: Any
) -> None:
    """Keep the records in DATA out of every member's training, until the operator lifts the exclusion.

    Only equal records match, after the run's normalization: an excerpt, an edited copy or a longer text that
    contains one is still trained. The servers see only tags. A record that is claimed is reported once its
    claim has ended. The command is safe to repeat. Keep DATA: the next run needs it again.

    In a run of passages, each passage of DATA is cut from every document. The command lists as
    `unguaranteed` those that match only beside the same neighbours, such as a short first sentence.
    """
    member_credentials = load_credentials(credentials)
    if not source_options["data"]:
        if not is_complete:
            raise click.UsageError("Missing argument 'DATA...', which only --complete makes optional.")
        count = asyncio.run(complete_exclusions(member_credentials)).total_record_count
        if as_json:
            print_json_report({"total_record_count": count}, None)
        unit = member_credentials.manifest.tags.unit_name
        print_progress(f"The run does not wait for this member, which has excluded {count:,} {unit}.")
        return

    async def run_exclusion() -> None:
        async with open_tagged_corpus(member_credentials, **source_options) as (member, windows):
            report = await exclude_corpus(member, member_credentials.manifest, windows, is_complete)
            counts = vars(report) | {"invalid_record_count": member.corpus.invalid_record_count}
            states = np.zeros(report.record_count, np.uint8)
            states[counts.pop("unguaranteed_indexes")] = 2
            states[counts.pop("already_trained_indexes")] = 1
            if has_passages := member_credentials.manifest.tags.has_passages:
                counts |= describe_unit(member.corpus)
                counts["unguaranteed_record_count"] = int(np.count_nonzero(states == 2))
            chunks = (
                iter_listed_records(member.corpus, states, _STATE_NAMES, listed_states)
                if listed_states
                else None
            )
            if as_json:
                print_json_report(counts, chunks)
            else:
                print_text_report(_SUMMARY_FORMAT, counts, chunks)
            if has_passages:
                _print_unguaranteed_texts(member.corpus, states)
            else:
                print_progress("Only equal records match; excerpts and edited copies are still trained.")
        print_progress("The run's initial model, such as an earlier run's export, may contain any of them.")
        if report.is_awaited:
            print_progress(
                "The run trains nothing until this member passes --complete. Exclude its other lists, the "
                "last one with --complete, or repeat this command with --complete."
            )

    asyncio.run(run_exclusion())


def _print_unguaranteed_texts(corpus: CachedCorpus, states: np.typing.NDArray[np.uint8]) -> None:
    if count := np.count_nonzero(states == 2):
        print_progress(
            f"{count:,} of the passages may still be trained from other documents, because they are short or "
            "unfinished sentences at the edge of a record. Exclude them with the text around them. "
            "`--list unguaranteed` lists all:"
        )
        records = next(iter_listed_records(corpus, states, _STATE_NAMES, ("unguaranteed",)))
        for record in records[:_MAX_SHOWN_COUNT]:
            print_progress(format_listed_record(record))
    print_progress(EDGE_NOTICE)
