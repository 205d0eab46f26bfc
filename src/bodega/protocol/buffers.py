"""The bytes of a blob that is not contiguous in memory."""

import bisect
import itertools
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING, TypeAlias

# A message's field that is decoded as a view of the received frame. A sender may also pass bytes.
if TYPE_CHECKING:
    Payload: TypeAlias = bytes | memoryview
else:
    Payload = memoryview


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
        return iter(self._parts)


BlobData: TypeAlias = bytes | bytearray | memoryview | BufferList


def wrap_buffer(data: BlobData) -> BufferList:
    return data if isinstance(data, BufferList) else BufferList([memoryview(data)])
