"""Finds the duplicates that a trainer could not tell from a row that it has declined."""

import pickle
from typing import NamedTuple

import numpy as np
import xxhash

from bodega.client.corpus import Corpus
from bodega.client.pipeline.record_queue import Entries
from bodega.runtime.executors import run_in_thread

_READ_RECORD_COUNT = 256


class RowComparison(NamedTuple):
    shard: int
    declined: Entries
    duplicates: Entries  # Each has the offset of one of `declined`.
    includes_all_fields: bool  # Otherwise only the texts are compared.


async def find_identical_rows(corpus: Corpus, comparison: RowComparison) -> Entries:
    """Return the entries of `comparison.duplicates` that equal the declined row with their offset."""

    def compute_keys(entries: Entries) -> list[tuple[int, int]]:
        batch = corpus.read_records(entries["record_index"].astype(np.int64))
        values = batch.rows if comparison.includes_all_fields else batch.texts
        # Unlike `==`, pickling handles arrays and tells 1 from True.
        digests = (xxhash.xxh3_128_intdigest(pickle.dumps(value)) for value in values)
        return list(zip(entries["offset"].tolist(), digests, strict=True))

    declined, duplicates = comparison.declined, comparison.duplicates
    declined_keys: set[tuple[int, int]] = set()
    is_identical: list[bool] = []
    try:
        for chunk in _split_entries(declined.compress(np.isin(declined["offset"], duplicates["offset"]))):
            declined_keys.update(await run_in_thread(compute_keys, chunk))
        for chunk in _split_entries(duplicates):
            is_identical += map(declined_keys.__contains__, await run_in_thread(compute_keys, chunk))
    except Exception:  # A row may not be picklable. A read error is raised by the task that gets the row.
        return duplicates[:0]
    return duplicates.compress(is_identical)


def _split_entries(entries: Entries) -> list[Entries]:
    return np.split(entries, range(_READ_RECORD_COUNT, len(entries), _READ_RECORD_COUNT))
