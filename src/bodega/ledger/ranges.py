"""Sets of offsets, packed as ascending, disjoint [start, stop) pairs of little-endian uint32."""

import itertools
import struct
from collections.abc import Iterator
from typing import TypeAlias

import numpy as np
import numpy.typing as npt

from bodega.protocol.errors import InputError

# A set, or the consecutive chunks of a large one. A merge copies only the chunks that it changes.
AcceptedRanges: TypeAlias = bytes | tuple[bytes, ...]

_CHUNK_BYTES = 2**16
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


def merge_ranges(accepted: AcceptedRanges, added: bytes, may_split: bool = True) -> AcceptedRanges | None:
    """Return the union of two valid sets, or None if they overlap."""
    chunks = [accepted] if isinstance(accepted, bytes) else list(accepted)
    for index, ranges in reversed(list(_group_by_chunk(accepted, added))):
        is_past_chunk = index + 1 < len(chunks) and _get_last_stop(ranges) > _get_first_start(
            chunks[index + 1]
        )
        if is_past_chunk or (merged := _merge_chunk(chunks[index], ranges)) is None:
            return None
        size = _CHUNK_BYTES if may_split and len(merged) > 2 * _CHUNK_BYTES else len(merged)
        chunks[index : index + 1] = [merged[start : start + size] for start in range(0, len(merged), size)]
    return chunks[0] if len(chunks) == 1 else tuple(chunks)


def contains_ranges(accepted: AcceptedRanges, ranges: bytes) -> bool:
    """Tell whether each of the valid `ranges` is within one chunk, as those of an accepted update are."""
    chunks = (accepted,) if isinstance(accepted, bytes) else accepted
    return all(_is_subset(chunks[index], part) for index, part in _group_by_chunk(accepted, ranges))


def _group_by_chunk(accepted: AcceptedRanges, ranges: bytes) -> Iterator[tuple[int, bytes]]:
    """Yield the index of each chunk in which some of `ranges` start, with those."""
    if isinstance(accepted, bytes):
        yield 0, ranges
        return
    chunk_starts = np.fromiter(map(_get_first_start, accepted[1:]), "<u4")
    offsets = np.frombuffer(ranges, "<u4")[::2].searchsorted(chunk_starts) * _RANGE.size
    for index, (start, stop) in enumerate(itertools.pairwise([0, *offsets.tolist(), len(ranges)])):
        if start < stop:
            yield index, ranges[start:stop]


def _merge_chunk(accepted: bytes, added: bytes) -> bytes | None:
    if not accepted:
        return added
    if _get_last_stop(accepted) == _get_first_start(added):  # The usual case: trained in claim order.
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


def _is_subset(accepted: bytes, ranges: bytes) -> bool:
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


def _get_first_start(ranges: bytes) -> int:
    start: int = _BOUND.unpack_from(ranges)[0]
    return start


def _get_last_stop(ranges: bytes) -> int:
    stop: int = _BOUND.unpack_from(ranges, len(ranges) - _BOUND.size)[0]
    return stop
