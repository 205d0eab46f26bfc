"""Tag arrays and their assignment to shards."""

from typing import TypeAlias

import numpy as np
import numpy.typing as npt

from bodega.protocol.errors import InputError

TAG_BYTES = 16
FINGERPRINT_DTYPE = np.dtype("<u4")
# A second member has registered the tag with this shard and fingerprint. `registrant` is the first one.
SHARING_HINT_DTYPE = np.dtype([("registrant", "<u2"), ("shard", "<u2"), ("fingerprint", FINGERPRINT_DTYPE)])

# Shape (tag_count, 2), C-contiguous: each tag's 16 bytes read as two little-endian words.
TagArray: TypeAlias = npt.NDArray[np.uint64]


def decode_tags(data: bytes) -> TagArray:
    """Return a read-only view of concatenated tags."""
    if len(data) % TAG_BYTES:
        raise InputError(f"tag array has {len(data)} bytes, which is not a multiple of {TAG_BYTES}")
    return np.frombuffer(data, dtype="<u8").reshape(-1, 2)


def select_distinct_tags(tags: TagArray) -> TagArray:
    """Return each tag once, in an order that depends only on the set."""
    tags = tags.take(np.lexsort((tags[:, 1], tags[:, 0])), axis=0)
    is_first = np.ones(len(tags), np.bool_)
    is_first[1:] = (tags[1:] != tags[:-1]).any(axis=1)
    return tags.compress(is_first, axis=0)


def find_tag_indexes(table: TagArray, tags: TagArray) -> npt.NDArray[np.intp]:
    """Return the index in `table` of each of `tags`, or -1."""
    if not len(table) or not len(tags):
        return np.full(len(tags), -1)
    table_keys, keys = (array.view(f"S{TAG_BYTES}").ravel() for array in (table, tags))
    order = table_keys.argsort()
    indexes = order.take(table_keys[order].searchsorted(keys), mode="clip")
    return np.where(table_keys[indexes] == keys, indexes, -1)


def compute_fingerprints(tags: TagArray) -> npt.NDArray[np.uint32]:
    """Return each tag's bytes 0 to 3 as a little-endian integer."""
    return tags[:, 0].astype(FINGERPRINT_DTYPE)


def compute_shards(tags: TagArray, shard_count: int) -> npt.NDArray[np.uint64]:
    """Return each tag's shard: bytes 12 to 15 as a little-endian integer, scaled to `shard_count`.

    The first word stays uniform within a shard, which the index relies on for speed.
    """
    return ((tags[:, 1] >> np.uint64(32)) * np.uint64(shard_count)) >> np.uint64(32)
