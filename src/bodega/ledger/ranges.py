"""Sets of offsets, packed as ascending, disjoint [start, stop) pairs of little-endian uint32."""

import struct

import numpy as np

from bodega.protocol.errors import InputError

_BOUND = struct.Struct("<I")
_RANGE = struct.Struct("<II")


def count_offsets(ranges: bytes, granted_count: int) -> int:
    """Validate `ranges` from a client and return how many offsets they hold."""
    if not ranges or len(ranges) % _RANGE.size:
        raise InputError(f"ranges has {len(ranges)} bytes, expected a positive multiple of {_RANGE.size}")
    if len(ranges) == _RANGE.size:  # The usual case, in which NumPy's fixed cost would dominate.
        start, stop = _RANGE.unpack(ranges)
        offset_count, is_valid = stop - start, start < stop
    else:
        steps = np.diff(np.frombuffer(ranges, dtype="<u4").astype(np.int64))
        offset_count, is_valid = steps[::2].sum(), steps.min() >= 0 and steps[::2].all()
    if not is_valid:
        raise InputError("ranges must be non-empty, ascending and disjoint")
    if (stop := _get_last_stop(ranges)) > granted_count:
        raise InputError(f"ranges end at offset {stop}, but the receipt has {granted_count=}")
    return int(offset_count)


def merge_ranges(accepted: bytes, added: bytes) -> bytes | None:
    """Return the union of two valid sets, or None if they overlap."""
    if not accepted:
        return added
    if _get_last_stop(accepted) == _BOUND.unpack_from(added)[0]:  # The usual case: trained in claim order.
        return accepted[: -_BOUND.size] + added[_BOUND.size :]
    pairs = np.frombuffer(accepted + added, dtype="<u4").reshape(-1, 2)
    pairs = pairs[np.argsort(pairs[:, 0], kind="stable")]
    if (pairs[1:, 0] < pairs[:-1, 1]).any():
        return None
    bounds = pairs.reshape(-1)
    is_kept = np.ones(len(bounds), dtype=np.bool_)
    is_kept[1:-1] = np.repeat(pairs[1:, 0] != pairs[:-1, 1], 2)
    return bounds[is_kept].tobytes()


def contains_ranges(accepted: bytes, ranges: bytes) -> bool:
    """Tell whether the valid set `ranges` is a subset of `accepted`."""
    if len(ranges) == _RANGE.size <= len(accepted):  # The usual case: it is within the last range.
        start, stop = _RANGE.unpack(ranges)
        last_start, last_stop = _RANGE.unpack_from(accepted, len(accepted) - _RANGE.size)
        if last_start <= start:
            return bool(stop <= last_stop)
    bounds, pairs = np.frombuffer(accepted, dtype="<u4"), np.frombuffer(ranges, dtype="<u4")
    offsets = np.union1d(bounds, pairs)  # Membership in either set changes only at these.
    return bool((bounds.searchsorted(offsets, "right") % 2 >= pairs.searchsorted(offsets, "right") % 2).all())


def _get_last_stop(ranges: bytes) -> int:
    stop: int = _BOUND.unpack_from(ranges, len(ranges) - _BOUND.size)[0]
    return stop
