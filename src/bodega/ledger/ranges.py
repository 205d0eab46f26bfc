"""Sets of offsets, packed as ascending, disjoint [start, stop) pairs of little-endian uint32."""

import struct

import numpy as np
import numpy.typing as npt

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
    start_indexes, stop_indexes = _locate_ranges(accepted, added)
    if ((start_indexes != stop_indexes) | (start_indexes % 2 == 1)).any():
        return None
    pairs = np.insert(np.frombuffer(accepted, "<u8"), start_indexes // 2, np.frombuffer(added, "<u8"))
    bounds = pairs.view("<u4")
    adjacent_indexes = 2 * np.flatnonzero(bounds[1:-1:2] == bounds[2::2]) + 1
    if len(adjacent_indexes):
        bounds = np.delete(bounds, np.concatenate([adjacent_indexes, adjacent_indexes + 1]))
    return bounds.tobytes()


def contains_ranges(accepted: bytes, ranges: bytes) -> bool:
    """Tell whether the valid set `ranges` is a subset of `accepted`."""
    if len(ranges) == _RANGE.size <= len(accepted):  # The usual case: it is within the last range.
        start, stop = _RANGE.unpack(ranges)
        last_start, last_stop = _RANGE.unpack_from(accepted, len(accepted) - _RANGE.size)
        if last_start <= start:
            return bool(stop <= last_stop)
    start_indexes, stop_indexes = _locate_ranges(accepted, ranges)
    if not (start_indexes & stop_indexes & 1).all():
        return False
    if (start_indexes == stop_indexes).all():
        return True
    bounds = np.frombuffer(accepted, "<u4")  # A range may span several that are adjacent.
    gap_indexes = 2 * np.flatnonzero(bounds[1:-1:2] != bounds[2::2]) + 2
    return bool((gap_indexes.searchsorted(start_indexes) == gap_indexes.searchsorted(stop_indexes)).all())


def _locate_ranges(accepted: bytes, ranges: bytes) -> tuple[npt.NDArray[np.intp], npt.NDArray[np.intp]]:
    """Count the bounds of `accepted` up to each range's first and last offset. An odd count means inside."""
    bounds, pairs = np.frombuffer(accepted, "<u4"), np.frombuffer(ranges, "<u4")
    return bounds.searchsorted(pairs[::2], "right"), bounds.searchsorted(pairs[1::2], "left")


def _get_last_stop(ranges: bytes) -> int:
    stop: int = _BOUND.unpack_from(ranges, len(ranges) - _BOUND.size)[0]
    return stop
