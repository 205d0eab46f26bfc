"""Queues of packed entries that spill to disk.

A search maps the file, and makes few NumPy calls on large arrays. Each system call or NumPy call releases the
GIL, which beside a trainer that runs Python code costs at least the switch interval of 5 ms.
"""

import collections
import itertools
import mmap
import os
import random
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO, TypeAlias

import numpy as np
import numpy.typing as npt

# One record in a queue. `offset` is meaningful only while a session holds the tag.
ENTRY_DTYPE = np.dtype([("tag", "<u8", 2), ("record_index", "<u4"), ("offset", "<u4")])
UNCLAIMED_OFFSET = 2**32 - 1  # In a task: the record was declined, and its claim has ended since.
ENTRY_BYTES = ENTRY_DTYPE.itemsize
Entries: TypeAlias = npt.NDArray[np.void]
EntryMatcher: TypeAlias = Callable[[Entries], list[int]]  # Returns ascending indexes.

_BLOCK_ENTRY_COUNT = 128  # Also the unit of shuffling (journal/client-shuffle.md).
_BLOCK_BYTES = _BLOCK_ENTRY_COUNT * ENTRY_BYTES
_SEARCH_STEP_BLOCK_COUNT = 8192
_MAX_MAPPED_BLOCK_COUNT = 256  # Linux maps 64 KiB around each, and counts them as resident.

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
        self._mapping: mmap.mmap | None = None
        self._mapped_block_count = 0
        self._free_positions: list[int] = []

    def store_block(self, data: bytearray) -> _Block:
        if self._free_memory_bytes >= _BLOCK_BYTES:
            self._free_memory_bytes -= _BLOCK_BYTES
            return data
        if self._free_positions:
            position = self._free_positions.pop()
            self._map_block(position)[position : position + _BLOCK_BYTES] = data
        else:  # Not through the mapping, where a full disk would raise SIGBUS.
            position = self._get_file().seek(0, os.SEEK_END)
            self._get_file().write(data)
        return position

    def read_block(self, block: _Block) -> bytes | bytearray:
        if isinstance(block, bytearray):
            return block
        return self._map_block(block)[block : block + _BLOCK_BYTES]

    def remove_block(self, block: _Block) -> bytes | bytearray:
        if isinstance(block, bytearray):
            self._free_memory_bytes += _BLOCK_BYTES
        else:
            self._free_positions.append(block)
        return self.read_block(block)

    def close(self) -> None:
        for resource in (self._mapping, self._file):
            if resource is not None:
                resource.close()

    def _map_block(self, position: int) -> mmap.mmap:
        """Return a mapping of the file that includes the block at `position`."""
        if self._mapping is None or position >= len(self._mapping):
            self._get_file().flush()
            self._mapping = mmap.mmap(self._get_file().fileno(), 0)
        self._mapped_block_count += 1
        if self._mapped_block_count % _MAX_MAPPED_BLOCK_COUNT == 0:
            self._mapping.madvise(mmap.MADV_DONTNEED)  # The page cache keeps what was written.
        return self._mapping

    def _get_file(self) -> IO[bytes]:
        if self._file is None:
            self._file = tempfile.TemporaryFile(buffering=_BLOCK_BYTES, dir=self._directory)  # noqa: SIM115
        return self._file


class RecordQueue:
    """First in, first out; or with `shuffle_generator`, whole blocks in a uniformly random order."""

    def __init__(self, store: BlockStore, shuffle_generator: random.Random | None = None) -> None:
        self._store = store
        self._shuffle_generator = shuffle_generator
        self._head = bytearray()
        self._unsearched_blocks: collections.deque[_Block] = collections.deque()  # Only during a search.
        self._blocks: collections.deque[_Block] = collections.deque()
        self._tail = bytearray()

    def __len__(self) -> int:
        block_count = len(self._unsearched_blocks) + len(self._blocks)
        return (len(self._head) + len(self._tail)) // ENTRY_BYTES + block_count * _BLOCK_ENTRY_COUNT

    def append_entries(self, entries: Entries) -> None:
        self._append_bytes(entries.tobytes())

    def _append_bytes(self, data: bytes | bytearray) -> None:
        self._tail += data
        blocks, byte_count = self._blocks, len(self._tail) // _BLOCK_BYTES * _BLOCK_BYTES
        for start in range(0, byte_count, _BLOCK_BYTES):
            blocks.append(self._store.store_block(self._tail[start : start + _BLOCK_BYTES]))
            if self._shuffle_generator:
                index = self._shuffle_generator.randrange(len(blocks))
                blocks[index], blocks[-1] = blocks[-1], blocks[index]
        del self._tail[:byte_count]

    def prepend_entries(self, entries: Entries) -> None:
        self._head[:0] = entries.tobytes()

    def pop_entries(self, max_count: int) -> Entries:
        byte_count = max_count * ENTRY_BYTES
        for blocks in (self._unsearched_blocks, self._blocks):
            block_count = min(len(blocks), -((len(self._head) - byte_count) // _BLOCK_BYTES))
            self._head += b"".join([self._store.remove_block(blocks.popleft()) for _ in range(block_count)])
        if len(self._head) < byte_count:
            self._head += self._tail
            self._tail.clear()
        data = self._head[:byte_count]
        del self._head[:byte_count]
        return decode_entries(data)

    def remove_matching_entries(self, match_entries: EntryMatcher) -> Iterator[Entries]:
        """Yield the removed entries in short steps. Entries may be popped and appended in between.

        Only a block with a match is rewritten.
        """
        self._unsearched_blocks, self._blocks = self._unsearched_blocks + self._blocks, collections.deque()
        matches = bytearray()
        self._tail = _move_entries(self._tail, match_entries(decode_entries(self._tail)), matches)
        while count := min(len(self._unsearched_blocks), _SEARCH_STEP_BLOCK_COUNT):
            self._search_blocks(count, match_entries, matches)
            if self._unsearched_blocks:
                yield decode_entries(matches)
                matches = bytearray()
        self._head = _move_entries(self._head, match_entries(decode_entries(self._head)), matches)
        yield decode_entries(matches)

    def _search_blocks(self, count: int, match_entries: EntryMatcher, matches: bytearray) -> None:
        blocks = {number: self._unsearched_blocks.popleft() for number in range(count)}
        indexes = match_entries(decode_entries(b"".join(map(self._store.read_block, blocks.values()))))
        others = bytearray()
        for number, group in itertools.groupby(indexes, lambda index: index // _BLOCK_ENTRY_COUNT):
            data = self._store.remove_block(blocks.pop(number))
            others += _move_entries(data, [index % _BLOCK_ENTRY_COUNT for index in group], matches)
        self._blocks.extend(blocks.values())
        self._append_bytes(others)


def _move_entries(data: bytes | bytearray, indexes: list[int], destination: bytearray) -> bytearray:
    """Append the entries at `indexes` to `destination`, and return the others."""
    others, start = bytearray(), 0
    for index in indexes:
        others += data[start : index * ENTRY_BYTES]
        start = (index + 1) * ENTRY_BYTES
        destination += data[start - ENTRY_BYTES : start]
    return others + data[start:]
