"""Prints counts of a member's records, optionally with the file and line of each."""

import functools
import json
from collections.abc import Iterator
from typing import Any

import click
import msgspec
import numpy as np
import numpy.typing as npt

from bodega.client.passages.corpus import PassageCorpus
from bodega.client.tag_cache.cached_corpus import CachedCorpus

_LISTING_RECORD_COUNT = 65_536


class _ListedRecord(msgspec.Struct, gc=False):
    file: str
    line: int
    state: str
    text: str | None = None  # Of consecutive passages in that state.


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
        if len(indexes) and isinstance(corpus, PassageCorpus):
            yield _list_segments(corpus, indexes, states[indexes], state_names)
        elif len(indexes):
            rows = zip(corpus.locate_records(indexes), states[indexes].tolist(), strict=True)
            yield [_ListedRecord(file, line, state_names[state]) for (file, line), state in rows]


def _list_segments(
    corpus: PassageCorpus,
    indexes: npt.NDArray[np.intp],
    states: npt.NDArray[np.uint8],
    state_names: dict[int, str],
) -> list[_ListedRecord]:
    bounds = np.union1d(corpus.documents.find_segment_bounds(indexes), np.flatnonzero(np.diff(states)) + 1)
    starts = indexes[bounds[:-1]]
    texts = corpus.read_segments(starts, np.diff(bounds)).texts
    rows = zip(corpus.locate_records(starts), states[bounds[:-1]].tolist(), texts, strict=True)
    return [_ListedRecord(file, line, state_names[state], text) for (file, line), state, text in rows]


def describe_unit(corpus: CachedCorpus) -> dict[str, str | int]:
    """Return the fields that a report adds if its counts of records are counts of passages."""
    if isinstance(corpus, PassageCorpus):
        return {"unit": "passages", "document_count": corpus.documents.document_count}
    return {}


def format_listed_record(record: _ListedRecord) -> str:
    """The quoting keeps line breaks and control characters of the text out of the terminal."""
    return f"{record.file}:{record.line}\t{record.state}" + (
        "" if record.text is None else f"\t{record.text!r}"
    )


def print_json_report(counts: dict[str, Any], chunks: Iterator[list[_ListedRecord]] | None) -> None:
    if chunks is None:
        print(json.dumps(counts))
        return
    print(json.dumps(counts).removesuffix("}") + ', "records": [')
    quote_name = functools.cache(json.dumps)
    for index, records in enumerate(chunks):
        lines = [
            f'{{"file": {quote_name(r.file)}, "line": {r.line}, "state": "{r.state}"'
            + ("}" if r.text is None else f', "text": {json.dumps(r.text)}}}')
            for r in records
        ]
        print("," if index else " ", "\n, ".join(lines))
    print("]}")


def print_text_report(
    summary_format: str, counts: dict[str, Any], chunks: Iterator[list[_ListedRecord]] | None
) -> None:
    for records in chunks or ():
        print("\n".join(map(format_listed_record, records)))
    summary = summary_format.format(**{"unit": "records"} | counts)
    if counts["invalid_record_count"]:
        summary += f"; skipped {counts['invalid_record_count']:,} invalid records"
    click.echo(summary, err=chunks is not None)
