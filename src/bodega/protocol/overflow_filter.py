"""The Bloom filter of the tags that overflowed a shard's list of freed tags."""

import functools

import numpy as np
import numpy.typing as npt

from bodega.protocol.limits import FILTER_PAGE_BYTES, FILTER_PAGE_COUNT
from bodega.protocol.tags import TagArray

FILTER_BYTES = FILTER_PAGE_COUNT * FILTER_PAGE_BYTES
FILTER_WORD_COUNT = FILTER_BYTES // 8  # A power of two. A false positive only causes an early claim.


def compute_filter_bits(tags: TagArray) -> tuple[npt.NDArray[np.intp], npt.NDArray[np.uint64]]:
    """Return the index of each tag's word in a filter, and a mask of three bits."""
    keys = tags[:, 0] ^ tags[:, 1]
    masks = _compute_masks().take((keys >> np.uint64(40)).view(np.int64) & 2**18 - 1)
    return keys.view(np.int64) & FILTER_WORD_COUNT - 1, masks


@functools.cache
def _compute_masks() -> npt.NDArray[np.uint64]:
    """Return the mask for each 18-bit value, which holds the indexes of three bits."""
    bits = np.uint64(1) << np.arange(64, dtype=np.uint64)
    masks: npt.NDArray[np.uint64] = (bits[:, None, None] | bits[:, None] | bits).ravel()
    return masks


def match_filter(overflow_filter: bytes, tags: TagArray) -> npt.NDArray[np.bool_]:
    indexes, masks = compute_filter_bits(tags)
    is_match: npt.NDArray[np.bool_] = np.frombuffer(overflow_filter, "<u8").take(indexes) & masks == masks
    return is_match
