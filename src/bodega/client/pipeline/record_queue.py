"""Queues of packed entries that spill to disk."""

import collections
import itertools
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

_BLOCK_ENTRY_COUNT = 128  # Also the unit of shuffling (journal/client-shuffle.md).
_BLOCK_BYTES = _BLOCK_ENTRY_COUNT * ENTRY_BYTES
_SEARCH_STEP_BLOCK_COUNT = 256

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
        self._tail += entries.tobytes()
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

    def remove_matching_entries(
        self, match_entries: Callable[[Entries], npt.NDArray[np.bool_]]
    ) -> Iterator[Entries]:
        """Yield the removed entries in short steps. Entries may be popped and appended in between.

        Only a block with a match is rewritten.
        """
        self._unsearched_blocks, self._blocks = self._unsearched_blocks + self._blocks, collections.deque()
        self._tail, matches = _split_matches(self._tail, match_entries)
        yield matches
        while count := min(len(self._unsearched_blocks), _SEARCH_STEP_BLOCK_COUNT):
            blocks = [self._unsearched_blocks.popleft() for _ in range(count)]
            entries = decode_entries(b"".join(map(self._store.read_block, blocks)))
            is_match = match_entries(entries)
            has_match = np.logical_or.reduce(is_match.reshape(count, -1), axis=1)
            self._blocks.extend(itertools.compress(blocks, (~has_match).tolist()))
            for block in itertools.compress(blocks, has_match.tolist()):
                self._store.remove_block(block)
            self.append_entries(entries.compress(has_match.repeat(_BLOCK_ENTRY_COUNT) & ~is_match))
            yield entries.compress(is_match)
        self._head, matches = _split_matches(self._head, match_entries)
        yield matches


def _split_matches(
    data: bytes | bytearray, match_entries: Callable[[Entries], npt.NDArray[np.bool_]]
) -> tuple[bytearray, Entries]:
    """Return the other entries, encoded, and the matching ones."""
    entries = decode_entries(data)
    is_match = match_entries(entries)
    return bytearray(entries.compress(~is_match).tobytes()), entries.compress(is_match)
