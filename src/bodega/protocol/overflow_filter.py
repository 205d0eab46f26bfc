"""The Bloom filter of the tags that overflowed a shard's list of freed tags."""

import numpy as np
import numpy.typing as npt

from bodega.protocol.limits import FILTER_PAGE_BYTES, FILTER_PAGE_COUNT
from bodega.protocol.tags import TagArray

FILTER_BYTES = FILTER_PAGE_COUNT * FILTER_PAGE_BYTES
FILTER_WORD_COUNT = FILTER_BYTES // 8  # A power of two. A false positive only causes an early claim.


def compute_filter_bits(tags: TagArray) -> tuple[npt.NDArray[np.intp], npt.NDArray[np.uint64]]:
    """Return the index of each tag's word in a filter, and a mask of three bits."""
    keys = tags[:, 0] ^ tags[:, 1]
    masks = np.zeros(len(tags), np.uint64)
    for shift in (40, 46, 52):
        masks |= np.uint64(1) << (keys >> np.uint64(shift) & np.uint64(63))
    return (keys & np.uint64(FILTER_WORD_COUNT - 1)).astype(np.intp), masks


def match_filter(overflow_filter: bytes, tags: TagArray) -> npt.NDArray[np.bool_]:
    indexes, masks = compute_filter_bits(tags)
    is_match: npt.NDArray[np.bool_] = np.frombuffer(overflow_filter, "<u8")[indexes] & masks == masks
    return is_match
