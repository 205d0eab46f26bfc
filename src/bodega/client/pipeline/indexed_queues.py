"""Shuffled queues from which entries can also be removed by fingerprint, without reading the others.

An entry never moves: its position is its block's number and its index in the block, and removing it clears
its bit in the block's mask. So the index is append-only, and popping entries does not touch it
(journal/takeover-index.md).
"""

import array
import asyncio
import bisect
import collections
import dataclasses
import itertools
import random
from collections.abc import AsyncIterator, Container, Iterable, Iterator, Mapping
from typing import TypeAlias

import numpy as np
import numpy.typing as npt

from bodega.client.pipeline.block_table import BlockTable, QueueId, pack_masks
from bodega.client.pipeline.key_index import KeyArray, KeyIndex
from bodega.client.pipeline.record_queue import (
    BLOCK_BYTES,
    BLOCK_ENTRY_COUNT,
    ENTRY_BYTES,
    BlockStore,
    Entries,
    append_shuffled,
    decode_entries,
)
from bodega.protocol.records.tags import FINGERPRINT_DTYPE, compute_fingerprints

Fingerprints: TypeAlias = npt.NDArray[np.uint32]

POSITION_BITS = 33  # Each of 2**32 records may be queued as unique, and again as shared.
_SHARD_MULTIPLIER = 0x9E3779B1  # Any odd number: it only separates equal fingerprints of different shards.
# A smaller pop samples from at least this many entries, or consecutive pops would follow the source's order.
_MIN_SAMPLED_ENTRY_COUNT = 4 * BLOCK_ENTRY_COUNT
_STEP_CANDIDATE_COUNT = 16_384
# From this density a step compares whole blocks with NumPy, as when a mirror's claims have expired.
_MIN_DENSE_CANDIDATES_PER_BLOCK = 8


class _Queue:
    """It has the numbers of its blocks."""

    def __init__(self, queue_id: QueueId) -> None:
        self.queue_id = queue_id  # Its blocks share this object.
        # In random order. A block that a search has emptied stays until its turn.
        self.full_blocks = array.array("I")
        self.partial_block: int | None = None  # It is always in memory, outside the BlockStore.


@dataclasses.dataclass(frozen=True, slots=True)
class QueuedBatch:
    """Entries that stay in their queue, from which they may be popped at any time."""

    entries: Entries
    blocks: list[int]
    indexes: npt.NDArray[np.intp]  # Of each entry, among all positions of `blocks`.


class IndexedQueues:
    def __init__(self, store: BlockStore, generator: random.Random) -> None:
        self._store = store
        self._generator = generator
        self._index = KeyIndex(store.directory, POSITION_BITS)
        self._blocks = BlockTable()
        self._queues: dict[QueueId, _Queue] = {}

    def _get_queue(self, queue_id: QueueId) -> _Queue:
        return self._queues.get(queue_id) or self._queues.setdefault(queue_id, _Queue(queue_id))

    def _iter_blocks(self, queue: _Queue) -> Iterator[int]:
        """Yield the blocks that have entries, in the order in which they are popped."""
        partial_blocks = [] if queue.partial_block is None else [queue.partial_block]
        return filter(self._blocks.get_mask, itertools.chain(queue.full_blocks, partial_blocks))

    def append_entries(self, queue_id: QueueId, entries: Entries) -> None:
        if not len(entries):
            return
        queue, data, start = self._get_queue(queue_id), memoryview(entries.tobytes()), 0
        first_position = len(self._blocks) * BLOCK_ENTRY_COUNT
        positions = np.arange(first_position, first_position + len(entries))
        if (block := queue.partial_block) is not None:
            previous_data = bytearray(self._store.read_block(self._blocks.get_data(block)))
            free_count = BLOCK_ENTRY_COUNT - len(previous_data) // ENTRY_BYTES
            positions -= free_count
            positions[:free_count] -= first_position - (block + 1) * BLOCK_ENTRY_COUNT
            start = free_count * ENTRY_BYTES
            self._fill_block(queue, block, previous_data + data[:start], BLOCK_ENTRY_COUNT - free_count)
        for offset in range(start, len(data), BLOCK_BYTES):
            block = self._blocks.add_block(queue.queue_id)
            self._fill_block(queue, block, bytearray(data[offset : offset + BLOCK_BYTES]), 0)
        self._index_entries(queue_id, entries, positions.view(np.uint64))

    def _index_entries(self, queue_id: QueueId, entries: Entries, positions: KeyArray) -> None:
        self._index.add_keys(_compute_prefixes(queue_id[1], compute_fingerprints(entries["tag"])) | positions)

    def pop_entries(self, queue_id: QueueId, max_count: int) -> Entries:
        queue, blocks, entry_count = self._get_queue(queue_id), [], 0
        for block in self._iter_blocks(queue):
            blocks.append(block)
            entry_count += self._blocks.get_mask(block).bit_count()
            if entry_count >= max(max_count, _MIN_SAMPLED_ENTRY_COUNT):
                break
        entries, is_queued = self._read_entries(blocks), self._blocks.unpack_masks(blocks)
        indexes = is_queued.nonzero()[0]
        if max_count < min(entry_count, _MIN_SAMPLED_ENTRY_COUNT):
            ranks = np.frombuffer(self._generator.randbytes(8 * entry_count), "<u8")
            indexes = indexes[ranks.argsort()]
        is_queued[indexes[:max_count]] = False
        self._store_masks(queue, blocks, is_queued)
        return entries.take(indexes[:max_count])

    def iter_batches(self, queue_id: QueueId, max_count: int) -> Iterator[QueuedBatch]:
        """Yield the queue's entries in the order in which they are popped, without removing them."""
        all_blocks = array.array("I", self._iter_blocks(self._get_queue(queue_id)))
        block_count = max_count // BLOCK_ENTRY_COUNT
        for start in range(0, len(all_blocks), block_count):
            if blocks := list(filter(self._blocks.get_mask, all_blocks[start : start + block_count])):
                yield self._read_batch(blocks)

    def remove_batch_entries(self, batch: QueuedBatch, is_selected: npt.NDArray[np.bool_]) -> Entries:
        """Remove and return the selected entries of `batch` that are still queued."""
        is_queued = self._blocks.unpack_masks(batch.blocks)
        is_removed = is_selected & is_queued[batch.indexes]
        is_queued[batch.indexes[is_removed]] = False
        self._store_masks(self._queues[self._blocks.queue_ids[batch.blocks[0]]], batch.blocks, is_queued)
        return batch.entries.compress(is_removed)

    async def remove_entries(
        self, stages: Container[int], fingerprints: Mapping[int, bytes | bytearray]
    ) -> AsyncIterator[tuple[QueueId, Entries]]:
        """Remove and yield the entries of `stages` that have one of their shard's `fingerprints`.

        Other tasks may pop and append entries between two steps.
        """
        arrays = {shard: np.frombuffer(data, FINGERPRINT_DTYPE) for shard, data in fingerprints.items()}
        prefixes = np.concatenate([*itertools.starmap(_compute_prefixes, arrays.items())])
        positions = np.sort(await self._index.find_keys(prefixes) & np.uint64(2**POSITION_BITS - 1))
        # A prefix is only a hash, so each candidate is compared with its shard's fingerprints.
        arrays = {shard: np.sort(array).astype("I") for shard, array in arrays.items()}
        for start in range(0, len(positions), _STEP_CANDIDATE_COUNT):
            step_positions = positions[start : start + _STEP_CANDIDATE_COUNT].tolist()
            numbers = dict.fromkeys(position // BLOCK_ENTRY_COUNT for position in step_positions)
            if len(step_positions) >= _MIN_DENSE_CANDIDATES_PER_BLOCK * len(numbers):
                removed = self._remove_from_blocks(numbers, stages, arrays)
            else:
                removed = self._remove_at_positions(step_positions, stages, arrays)
            for queue_id, entries in removed.items():
                yield queue_id, entries
            await asyncio.sleep(0)

    def _remove_at_positions(
        self, positions: list[int], stages: Container[int], sorted_fingerprints: dict[int, Fingerprints]
    ) -> dict[QueueId, Entries]:
        """The loop makes no NumPy call, since each would release the GIL."""
        views = {shard: array.data for shard, array in sorted_fingerprints.items()}
        removed: dict[QueueId, bytearray] = collections.defaultdict(bytearray)
        for position in positions:
            block, index = divmod(position, BLOCK_ENTRY_COUNT)
            stage, shard = queue_id = self._blocks.queue_ids[block]
            if (mask := self._blocks.get_mask(block)) >> index & 1 and stage in stages and shard in views:
                entry = self._store.read_entry(self._blocks.get_data(block), index)
                if _has_fingerprint(entry, views[shard]):
                    removed[queue_id] += entry
                    self._set_mask(block, mask ^ 1 << index)
        return {queue_id: decode_entries(data) for queue_id, data in removed.items()}

    def _remove_from_blocks(
        self, numbers: Iterable[int], stages: Container[int], sorted_fingerprints: dict[int, Fingerprints]
    ) -> dict[QueueId, Entries]:
        """`numbers` must ascend, so that a queue's partial block is its last."""
        queue_blocks = collections.defaultdict(list)
        for block in filter(self._blocks.get_mask, numbers):
            stage, shard = queue_id = self._blocks.queue_ids[block]
            if stage in stages and len(sorted_fingerprints.get(shard, ())):
                queue_blocks[queue_id].append(block)
        removed = {}
        for queue_id, blocks in queue_blocks.items():
            batch, expected = self._read_batch(blocks), sorted_fingerprints[queue_id[1]]
            found = compute_fingerprints(batch.entries["tag"])
            is_match = expected.take(expected.searchsorted(found), mode="clip") == found
            removed[queue_id] = self.remove_batch_entries(batch, is_match)
        return removed

    def _read_batch(self, blocks: list[int]) -> QueuedBatch:
        indexes = self._blocks.unpack_masks(blocks).nonzero()[0]
        return QueuedBatch(self._read_entries(blocks).take(indexes), blocks, indexes)

    def close(self) -> None:
        self._index.close()

    def _fill_block(self, queue: _Queue, block: int, data: bytearray, first_new_index: int) -> None:
        added_mask = (1 << len(data) // ENTRY_BYTES) - (1 << first_new_index)
        self._blocks.set_mask(block, self._blocks.get_mask(block) | added_mask)
        if len(data) < BLOCK_BYTES:
            self._blocks.set_data(block, data)
            queue.partial_block = block
        else:
            self._blocks.set_data(block, self._store.store_block(data))
            queue.partial_block = None
            append_shuffled(queue.full_blocks, block, self._generator)

    def _read_entries(self, blocks: list[int]) -> Entries:
        """Return all entries of `blocks`. Only the last block may be partial, and it is padded."""
        parts = [self._store.read_block(self._blocks.get_data(block)) for block in blocks]
        return decode_entries(
            bytearray().join([*parts[:-1], *(part.ljust(BLOCK_BYTES) for part in parts[-1:])])
        )

    def _store_masks(self, queue: _Queue, blocks: list[int], is_queued: npt.NDArray[np.bool_]) -> None:
        for block, mask in zip(blocks, pack_masks(is_queued), strict=True):
            if self._blocks.get_mask(block):  # An empty block has been freed already.
                self._set_mask(block, mask)
        empty_blocks = itertools.takewhile(lambda block: not self._blocks.get_mask(block), queue.full_blocks)
        del queue.full_blocks[: len(list(empty_blocks))]

    def _set_mask(self, block: int, mask: int) -> None:
        self._blocks.set_mask(block, mask)
        if not mask and block != self._queues[self._blocks.queue_ids[block]].partial_block:
            self._store.free_block(self._blocks.get_data(block))
            self._blocks.set_data(block, 0)


def _compute_prefixes(shard: int, fingerprints: Fingerprints) -> KeyArray:
    hashes = fingerprints + np.uint64(shard * _SHARD_MULTIPLIER)
    prefixes: KeyArray = hashes << np.uint64(POSITION_BITS)
    return prefixes


def _has_fingerprint(entry: bytes | bytearray, sorted_fingerprints: memoryview) -> bool:
    fingerprint = int.from_bytes(entry[: FINGERPRINT_DTYPE.itemsize], "little")
    index = bisect.bisect_left(sorted_fingerprints, fingerprint)
    return index < len(sorted_fingerprints) and sorted_fingerprints[index] == fingerprint
