"""The two forms in which an update names its offsets on a shard: ranges, or a list (see ShardClaims)."""

from typing import Any

import numpy as np
import numpy.typing as npt

from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import ShardClaims
from bodega.protocol.limits import MAX_FRAME_BYTES

OFFSET_BYTES = 4
MAX_CLAIMS_BYTES = MAX_FRAME_BYTES - 2**14  # The remainder of an AcceptUpdate is for its other fields.
MAX_SHARD_HEADER_BYTES = 96  # Of an encoded ShardClaims without its ranges and offsets.


def encode_offset_ranges(offsets: npt.NDArray[Any]) -> bytes:
    """Encode distinct offsets, in any order and at least one, as ShardClaims.ranges."""
    ordered = np.sort(offsets, kind="stable")
    gap_indexes = np.flatnonzero(np.diff(ordered) != 1)
    ranges = np.empty((len(gap_indexes) + 1, 2), "<u4")
    ranges[:, 0] = ordered[np.append(0, gap_indexes + 1)]
    ranges[:, 1] = ordered[np.append(gap_indexes, -1)] + 1
    return ranges.tobytes()


def read_ranges(claims: ShardClaims) -> bytes:
    """Return the offsets of `claims` as ranges. A repeated offset gives overlapping ones."""
    if not claims.offsets:
        return claims.ranges
    if claims.ranges or len(claims.offsets) % OFFSET_BYTES:
        raise InputError(
            f"shard {claims.shard} has {len(claims.ranges)} bytes of ranges and {len(claims.offsets)} of "
            f"offsets, expected only one of them, and a multiple of {OFFSET_BYTES}"
        )
    return encode_offset_ranges(np.frombuffer(claims.offsets, "<u4"))
