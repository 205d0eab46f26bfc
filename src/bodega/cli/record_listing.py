"""Prints counts of a member's records, optionally with the file and line of each."""

import functools
import json
from collections.abc import Iterator

import click
import msgspec
import numpy as np
import numpy.typing as npt

from bodega.client.tag_cache.cached_corpus import CachedCorpus

_LISTING_RECORD_COUNT = 65_536


class _ListedRecord(msgspec.Struct, gc=False):
    file: str
    line: int
    state: str


def iter_listed_records(
    corpus: CachedCorpus,
    states: npt.NDArray[np.uint8],
    state_names: dict[int, str],
    listed_states: tuple[str, ...],
) -> Iterator[list[_ListedRecord]]:
    """Yield non-empty chunks, because the whole list may be huge."""
    listed_values = [value for value, name in state_names.items() if name in listed_states]
    for start in range(0, len(states), _LISTING_RECORD_COUNT):
        indexes = start + np.flatnonzero(
            np.isin(states[start : start + _LISTING_RECORD_COUNT], listed_values)
        )
        if len(indexes):
            rows = zip(corpus.locate_records(indexes), states[indexes].tolist(), strict=True)
            yield [_ListedRecord(file, line, state_names[state]) for (file, line), state in rows]


def print_json_report(counts: dict[str, int], chunks: Iterator[list[_ListedRecord]] | None) -> None:
    if chunks is None:
        print(json.dumps(counts))
        return
    print(json.dumps(counts).removesuffix("}") + ', "records": [')
    quote_name = functools.cache(json.dumps)
    for index, records in enumerate(chunks):
        lines = [f'{{"file": {quote_name(r.file)}, "line": {r.line}, "state": "{r.state}"}}' for r in records]
        print("," if index else " ", "\n, ".join(lines))
    print("]}")


def print_text_report(
    summary_format: str, counts: dict[str, int], chunks: Iterator[list[_ListedRecord]] | None
) -> None:
    for records in chunks or ():
        print("\n".join([f"{record.file}:{record.line}\t{record.state}" for record in records]))
    summary = summary_format.format(**counts)
    if counts["invalid_record_count"]:
        summary += f"; skipped {counts['invalid_record_count']:,} invalid records"
    click.echo(summary, err=chunks is not None)
