"""Finds a member's own duplicates without a table of tags: a shard grants them all the same offset."""

from typing import Any

import numpy as np
import numpy.typing as npt

from bodega.client.pipeline.record_queue import Entries, decode_entries

_UNSEEN, _HELD, _ACCEPTED = range(3)


class OffsetFilter:
    """For one session and shard."""

    def __init__(self) -> None:
        self._offset_states = np.zeros(0, np.uint8)
        self._duplicates = bytearray()  # Entries whose offset is not known to be accepted.

    @property
    def has_held_offsets(self) -> bool:
        return bool((self._offset_states == _HELD).any())

    def remove_duplicates(self, won: Entries) -> Entries:
        """Return the first entry of each offset that no earlier call had."""
        offsets, first_indexes = np.unique(won["offset"], return_index=True)
        if len(offsets) and (required_length := int(offsets[-1]) + 1) > len(self._offset_states):
            padding_length = required_length * 5 // 4 - len(self._offset_states)
            self._offset_states = np.pad(self._offset_states, (0, padding_length))
        is_new = self._offset_states[offsets] == _UNSEEN
        self._offset_states[offsets[is_new]] = _HELD
        if len(new_indexes := first_indexes[is_new]) < len(won):
            is_duplicate = np.ones(len(won), np.bool_)
            is_duplicate[new_indexes] = False
            self._duplicates += won.compress(is_duplicate).tobytes()
        distinct: Entries = won.take(new_indexes)
        return distinct

    def record_acceptance(self, offsets: npt.NDArray[Any]) -> None:
        self._offset_states[offsets] = _ACCEPTED

    def pop_done_duplicates(self) -> Entries:
        duplicates = decode_entries(self._duplicates)
        is_done = self._offset_states[duplicates["offset"]] == _ACCEPTED
        self._duplicates = bytearray(duplicates.compress(~is_done).tobytes())
        return duplicates.compress(is_done)

    def find_duplicates(self, offsets: npt.NDArray[Any]) -> Entries:
        duplicates = decode_entries(self._duplicates)
        return duplicates.compress(np.isin(duplicates["offset"], offsets))

    def discard_duplicates(self, entries: Entries) -> None:
        duplicates = self.pop_pending_duplicates()
        is_kept = ~np.isin(duplicates["record_index"], entries["record_index"])
        self._duplicates += duplicates.compress(is_kept).tobytes()

    def release_offsets(self, offsets: npt.NDArray[Any]) -> Entries:
        """Give each of `offsets` to its next entry, now or in a later call. Return those that are known."""
        self._offset_states[offsets] = _UNSEEN
        return self.remove_duplicates(self.pop_pending_duplicates())

    def pop_pending_duplicates(self) -> Entries:
        duplicates, self._duplicates = decode_entries(self._duplicates), bytearray()
        return duplicates
