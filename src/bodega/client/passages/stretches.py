"""A stretch is the passages that are claimed together: a document, or an aligned part of a long one."""

from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from bodega.client.passages.documents import DocumentTable, IndexArray
from bodega.client.pipeline.record_queue import Entries

MIN_STRETCH_LENGTH = 256


class Stretches(NamedTuple):
    """Disjoint ranges of passage indexes, in ascending order."""

    starts: IndexArray
    ends: IndexArray

    def find_stretches(self, entries: Entries) -> IndexArray:
        """Return the number of each entry's stretch, which must be one of these."""
        return self.ends.searchsorted(entries["record_index"].astype(np.int64), "right")

    def match_entries(self, entries: Entries) -> npt.NDArray[np.bool_]:
        starts = np.append(self.starts, np.iinfo(np.int64).max)
        is_inside: npt.NDArray[np.bool_] = starts[self.find_stretches(entries)] <= entries["record_index"]
        return is_inside

    def select_stretches(self, numbers: IndexArray) -> "Stretches":
        numbers = np.unique(numbers)
        return Stretches(self.starts[numbers], self.ends[numbers])


def list_stretches(documents: DocumentTable, entries: Entries, task_size: int) -> Stretches:
    """Their length is a power of two, so that members with similar task sizes divide a document equally."""
    length = max(MIN_STRETCH_LENGTH, 1 << (task_size - 1).bit_length())
    indexes = entries["record_index"].astype(np.int64)
    ranges = documents.find_documents(indexes)
    starts, positions = np.unique(indexes - (indexes - ranges.starts) % length, return_index=True)
    return Stretches(starts, np.minimum(starts + length, ranges.ends[positions]))


def select_leaders(entries: Entries, stretch_numbers: IndexArray) -> npt.NDArray[np.bool_]:
    """Return whether each entry is its stretch's *leader*, which has the lowest tag of the lowest shard.

    Two members that hold most of the same open passages usually choose the same one, whatever their editions.
    The leaders of one round also lie on few shards.
    """
    order = np.lexsort((entries["tag"][:, 1], stretch_numbers))
    is_leader = np.zeros(len(entries), np.bool_)
    is_leader[order[np.diff(stretch_numbers[order], prepend=-1) != 0]] = True
    return is_leader
