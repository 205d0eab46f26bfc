"""The record keys of recent texts, so that a text that a member repeats is evaluated only once."""

import numpy as np
import numpy.typing as npt

from bodega.protocol.records.tags import TagArray

_SLOT_COUNT = 2**18  # 49 bytes each.
_DIGEST_WORD_COUNT = 4


class RecentKeys:
    """A direct-mapped cache by SHA-256 digest. An entry that was hit survives one collision.

    An empty slot holds the digest zero, for which no text is known.
    """

    def __init__(self) -> None:
        self._entries = np.zeros((_SLOT_COUNT, _DIGEST_WORD_COUNT + 2), np.uint64)  # Digest, then key.
        self._was_hit = np.zeros(_SLOT_COUNT, np.bool_)

    def look_up_keys(self, digests: npt.NDArray[np.uint64]) -> tuple[TagArray, npt.NDArray[np.intp]]:
        """Return a key for each row of `digests`, and the indexes of the misses, whose keys are arbitrary."""
        slots = _compute_slots(digests)
        entries = self._entries.take(slots, axis=0)
        is_hit = (entries[:, :_DIGEST_WORD_COUNT] == digests).all(axis=1)
        self._was_hit[slots[is_hit]] = True
        return entries[:, _DIGEST_WORD_COUNT:].copy(), np.flatnonzero(~is_hit)

    def insert_keys(self, digests: npt.NDArray[np.uint64], keys: TagArray) -> None:
        slots = _compute_slots(digests)
        # Each slot is written once: NumPy does not define which of several writes to it remains.
        distinct_slots, indexes = np.unique(slots, return_index=True)
        is_free = ~self._was_hit[distinct_slots]
        self._entries[distinct_slots[is_free]] = np.hstack([digests, keys]).take(indexes[is_free], axis=0)
        self._was_hit[slots] = False


def _compute_slots(digests: npt.NDArray[np.uint64]) -> npt.NDArray[np.intp]:
    return (digests[:, 0] % np.uint64(_SLOT_COUNT)).astype(np.intp)
