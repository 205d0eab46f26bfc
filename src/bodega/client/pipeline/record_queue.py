"""FIFO queues of packed entries that spill to disk."""

import collections
import os
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO, TypeAlias

import numpy as np
import numpy.typing as npt

# One record in a queue. `offset` is meaningful only while a session holds the tag.
ENTRY_DTYPE = np.dtype([("tag", "<u8", 2), ("record_index", "<u4"), ("offset", "<u4")])
ENTRY_BYTES = ENTRY_DTYPE.itemsize
Entries: TypeAlias = npt.NDArray[np.void]

_BLOCK_BYTES = 2048 * ENTRY_BYTES

_Block: TypeAlias = bytearray | int  # The bytes, or their position in the spill file.


def decode_entries(data: bytes | bytearray) -> Entries:
    return np.frombuffer(data, ENTRY_DTYPE)


class BlockStore:
    """Keeps blocks in memory up to `max_memory_bytes`, and the rest in an unlinked file.

    The file is never synced, so a block is one short copy to or from the page cache.
    """

    def __init__(self, directory: Path | None, max_memory_bytes: int) -> None:
        self._directory = directory
        self._free_memory_bytes = max_memory_bytes
        self._file: IO[bytes] | None = None
        self._free_positions: list[int] = []

    def store_block(self, data: bytearray) -> _Block:
        if self._free_memory_bytes >= _BLOCK_BYTES:
            self._free_memory_bytes -= _BLOCK_BYTES
            return data
        file = self._get_file()
        position = (
            file.seek(self._free_positions.pop()) if self._free_positions else file.seek(0, os.SEEK_END)
        )
        file.write(data)
        return position

    def read_block(self, block: _Block) -> bytes | bytearray:
        if isinstance(block, bytearray):
            return block
        file = self._get_file()
        file.seek(block)
        return file.read(_BLOCK_BYTES)

    def remove_block(self, block: _Block) -> bytes | bytearray:
        if isinstance(block, bytearray):
            self._free_memory_bytes += _BLOCK_BYTES
        else:
            self._free_positions.append(block)
        return self.read_block(block)

    def close(self) -> None:
        if self._file is not None:
            self._file.close()

    def _get_file(self) -> IO[bytes]:
        if self._file is None:
            self._file = tempfile.TemporaryFile(dir=self._directory)  # noqa: SIM115 - closed by `close`.
        return self._file


class RecordQueue:
    def __init__(self, store: BlockStore) -> None:
        self._store = store
        self._head = bytearray()
        self._blocks: collections.deque[_Block] = collections.deque()
        self._tail = bytearray()

    def __len__(self) -> int:
        return (len(self._head) + len(self._blocks) * _BLOCK_BYTES + len(self._tail)) // ENTRY_BYTES

    def append_entries(self, entries: Entries) -> None:
        self._tail += entries.tobytes()
        while len(self._tail) >= _BLOCK_BYTES:
            self._blocks.append(self._store.store_block(self._tail[:_BLOCK_BYTES]))
            del self._tail[:_BLOCK_BYTES]

    def prepend_entries(self, entries: Entries) -> None:
        self._head[:0] = entries.tobytes()

    def pop_entries(self, max_count: int) -> Entries:
        byte_count = max_count * ENTRY_BYTES
        while len(self._head) < byte_count and self._blocks:
            self._head += self._store.remove_block(self._blocks.popleft())
        if len(self._head) < byte_count:
            self._head += self._tail
            self._tail.clear()
        data = self._head[:byte_count]
        del self._head[:byte_count]
        return decode_entries(data)

    def remove_matching_entries(
        self, match_entries: Callable[[Entries], npt.NDArray[np.bool_]]
    ) -> Iterator[Entries]:
        """Yield the removed entries one block at a time. Entries may be popped and appended in between.

        The blocks rotate once, and only one with a match is rewritten, to the end of the queue.
        """
        block_count = len(self._blocks)
        self._tail, matches = _split_matches(self._tail, match_entries)
        yield matches
        for _ in range(block_count):
            if not self._blocks:
                break
            block = self._blocks.popleft()
            if match_entries(decode_entries(self._store.read_block(block))).any():
                rest, matches = _split_matches(self._store.remove_block(block), match_entries)
                self.append_entries(decode_entries(rest))
                yield matches
            else:
                self._blocks.append(block)
                yield matches[:0]
        self._head, matches = _split_matches(self._head, match_entries)
        yield matches


def _split_matches(
    data: bytes | bytearray, match_entries: Callable[[Entries], npt.NDArray[np.bool_]]
) -> tuple[bytearray, Entries]:
    """Return the other entries, encoded, and the matching ones."""
    entries = decode_entries(data)
    is_match = match_entries(entries)
    return bytearray(entries.compress(~is_match).tobytes()), entries.compress(is_match)
