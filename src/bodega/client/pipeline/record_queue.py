"""Queues of packed entries that spill to disk.

The file is read through a mapping. Each system call releases the GIL, which beside a trainer that runs Python
code costs at least the switch interval of 5 ms.
"""

import array
import collections
import mmap
import random
from collections.abc import MutableSequence
from pathlib import Path
from typing import TypeAlias, TypeVar

import numpy as np
import numpy.typing as npt

from bodega.client.pipeline.spill_file import SpillFile

# One record in a queue. `offset` is meaningful only while a session holds the tag.
ENTRY_DTYPE = np.dtype([("tag", "<u8", 2), ("record_index", "<u4"), ("offset", "<u4")])
UNCLAIMED_OFFSET = 2**32 - 1  # In a task: the record was declined, and its claim has ended since.
ENTRY_BYTES = ENTRY_DTYPE.itemsize
Entries: TypeAlias = npt.NDArray[np.void]

BLOCK_ENTRY_COUNT = 128  # Also the unit of shuffling (journal/client-shuffle.md).
BLOCK_BYTES = BLOCK_ENTRY_COUNT * ENTRY_BYTES
_MAX_MAPPED_BLOCK_COUNT = 256  # Linux maps 64 KiB around each, and counts them as resident.
_MAX_MAPPED_BYTES = 2**27  # The range of the file that one NumPy call reads, for the same reason.

StoredBlock: TypeAlias = bytearray | int  # The bytes, or their position in the spill file.
ItemT = TypeVar("ItemT")


def decode_entries(data: bytes | bytearray) -> Entries:
    return np.frombuffer(data, ENTRY_DTYPE)


def append_shuffled(items: MutableSequence[ItemT], item: ItemT, generator: random.Random) -> None:
    """Add `item` so that a uniformly random permutation remains one."""
    items.append(item)
    index = generator.randrange(len(items))
    items[index], items[-1] = item, items[index]


class BlockStore:
    """Keeps blocks in memory up to `max_memory_bytes`, and the rest in an unlinked file if that is writable.

    The file is never synced, so a block is one short copy to or from the page cache.
    """

    def __init__(self, directory: Path | None, max_memory_bytes: int) -> None:
        self.directory = directory
        self._free_memory_bytes = max_memory_bytes
        self._file = SpillFile(directory)
        self._mapping: mmap.mmap | None = None
        self._mapped_block_count = 0
        self._free_positions = array.array("q")

    def store_block(self, data: bytearray) -> StoredBlock:
        if self._free_memory_bytes < BLOCK_BYTES:
            if self._free_positions:
                position = self._free_positions.pop()
                self._map_block(position)[position : position + BLOCK_BYTES] = data
                return position
            if (offset := self._file.append_bytes(data)) is not None:
                return offset
        self._free_memory_bytes -= BLOCK_BYTES
        return data

    def read_block(self, block: StoredBlock) -> bytes | bytearray:
        if isinstance(block, bytearray):
            return block
        return self._map_block(block)[block : block + BLOCK_BYTES]

    def read_entry(self, block: StoredBlock, index: int) -> bytes | bytearray:
        start = index * ENTRY_BYTES
        if isinstance(block, bytearray):
            return block[start : start + ENTRY_BYTES]
        return self._map_block(block)[block + start : block + start + ENTRY_BYTES]

    def free_block(self, block: StoredBlock) -> None:
        if isinstance(block, bytearray):
            self._free_memory_bytes += BLOCK_BYTES
        else:
            self._free_positions.append(block)

    def remove_block(self, block: StoredBlock) -> bytes | bytearray:
        self.free_block(block)
        return self.read_block(block)

    def close(self) -> None:
        for resource in (self._mapping, self._file):
            if resource is not None:
                resource.close()

    def _map_block(self, position: int) -> mmap.mmap:
        """Return a mapping of the file that includes the block at `position`."""
        if self._mapping is None or position >= len(self._mapping):
            self._mapping = self._file.create_mapping()
        self._mapped_block_count += 1
        if self._mapped_block_count % _MAX_MAPPED_BLOCK_COUNT == 0:
            self._mapping.madvise(mmap.MADV_DONTNEED)  # The page cache keeps what was written.
        return self._mapping


class RecordQueue:
    """First in, first out; or with `shuffle_generator`, whole blocks in a uniformly random order."""

    def __init__(self, store: BlockStore, shuffle_generator: random.Random | None = None) -> None:
        self._store = store
        self._shuffle_generator = shuffle_generator
        self._head = bytearray()
        self._blocks: collections.deque[StoredBlock] = collections.deque()
        self._tail = bytearray()

    def __len__(self) -> int:
        return (len(self._head) + len(self._tail)) // ENTRY_BYTES + len(self._blocks) * BLOCK_ENTRY_COUNT

    def measure_size(self, added_count: int = 0) -> int:
        """Return the size of a hot queue with that many more entries, in the unit of `min_update_records`."""
        return len(self) + added_count

    def append_entries(self, entries: Entries) -> None:
        self._tail += entries.tobytes()
        byte_count = len(self._tail) // BLOCK_BYTES * BLOCK_BYTES
        for start in range(0, byte_count, BLOCK_BYTES):
            block = self._store.store_block(self._tail[start : start + BLOCK_BYTES])
            if self._shuffle_generator:
                append_shuffled(self._blocks, block, self._shuffle_generator)
            else:
                self._blocks.append(block)
        del self._tail[:byte_count]

    def prepend_entries(self, entries: Entries) -> None:
        self._head[:0] = entries.tobytes()

    def pop_entries(self, max_count: int) -> Entries:
        blocks, byte_count = self._blocks, max_count * ENTRY_BYTES
        block_count = min(len(blocks), -((len(self._head) - byte_count) // BLOCK_BYTES))
        self._head += b"".join([self._store.remove_block(blocks.popleft()) for _ in range(block_count)])
        if len(self._head) < byte_count:
            self._head += self._tail
            self._tail.clear()
        data = self._head[:byte_count]
        del self._head[:byte_count]
        return decode_entries(data)
