"""The bytes of a blob that is not contiguous in memory."""

import bisect
import itertools
import mmap
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING, TypeAlias

# A message's field that is decoded as a view of the received frame. A sender may also pass bytes.
if TYPE_CHECKING:
    Payload: TypeAlias = bytes | memoryview
else:
    Payload = memoryview

_MAX_MAPPED_BYTES = 64 * 2**20


class BufferList:
    """A concatenation of byte buffers, without a copy. They must not change while it is in use."""

    def __init__(self, parts: Iterable[bytes | memoryview]) -> None:
        self._parts = [memoryview(part) for part in parts]
        self._offsets = [0, *itertools.accumulate(map(len, self._parts))]

    def __len__(self) -> int:
        return self._offsets[-1]

    def __bytes__(self) -> bytes:
        return b"".join(self._parts)

    def read_range(self, offset: int, byte_count: int) -> memoryview:
        """Return at most `byte_count` bytes. They are copied only if they span several parts."""
        pieces = []
        index = bisect.bisect_right(self._offsets, offset) - 1
        while byte_count and index < len(self._parts):
            start = max(0, offset - self._offsets[index])
            pieces.append(self._parts[index][start : start + byte_count])
            byte_count -= len(pieces[-1])
            index += 1
        return pieces[0] if len(pieces) == 1 else memoryview(b"".join(pieces))

    def iter_parts(self) -> Iterator[memoryview]:
        """Yield all bytes in order, and unmap the pages of read-only files behind them.

        A pass over a mapped model of any size therefore keeps a bounded part of it resident.
        """
        yielded_parts, yielded_byte_count = [], 0
        for part in self._parts:
            for start in range(0, len(part), _MAX_MAPPED_BYTES):
                yield (piece := part[start : start + _MAX_MAPPED_BYTES])
                yielded_parts.append(piece)
                yielded_byte_count += len(piece)
                if yielded_byte_count >= _MAX_MAPPED_BYTES:
                    unmap_pages(yielded_parts)
                    yielded_parts, yielded_byte_count = [], 0


def unmap_pages(buffers: Iterable[object]) -> None:
    """Release the resident pages of each read-only file that one of `buffers` maps."""
    for mapping in set(filter(None, map(_find_read_only_mapping, buffers))):
        mapping.madvise(mmap.MADV_DONTNEED)


def _find_read_only_mapping(owner: object) -> mmap.mmap | None:
    """MADV_DONTNEED would discard the contents of a private, writable mapping."""
    import numpy as np  # Late, to keep the lease renewal process small.

    while isinstance(owner, memoryview | np.ndarray):
        owner = owner.obj if isinstance(owner, memoryview) else owner.base
    return owner if isinstance(owner, mmap.mmap) and memoryview(owner).readonly else None


BlobData: TypeAlias = bytes | bytearray | memoryview | BufferList


def wrap_buffer(data: BlobData) -> BufferList:
    return data if isinstance(data, BufferList) else BufferList([memoryview(data)])
