"""A backlog from which passages are taken by stretch, across all shards, and the registrar that fills it."""

import asyncio
import random
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from bodega.client.connection.history import HistoryVerifier
from bodega.client.passages.documents import DocumentTable, IndexArray
from bodega.client.passages.stretches import Stretches
from bodega.client.pipeline.backlog import UNASKED_STAGES, Backlog, Stage
from bodega.client.pipeline.block_table import QueueId
from bodega.client.pipeline.indexed_queues import POSITION_BITS, IndexedQueues, QueuedBatch
from bodega.client.pipeline.key_index import KeyArray, KeyIndex
from bodega.client.pipeline.record_queue import (
    BLOCK_ENTRY_COUNT,
    BlockStore,
    Entries,
    RecordQueue,
    decode_entries,
)
from bodega.client.pipeline.record_states import RecordStates
from bodega.client.pipeline.registrar import FIRST_REQUEST_TAG_COUNT, Registrar
from bodega.client.pipeline.shard_calls import ShardCall, ShardCalls
from bodega.client.settings import ClientSettings
from bodega.transport.router import Router

REGION_LENGTH = 64  # The passages that are looked up, and drawn at random, together.
_STEP_BLOCK_COUNT = 512
_SCAN_ENTRY_COUNT = 2**16  # Bounds the memory of filtering a queue that is on the disk.


class QueuedEntries(NamedTuple):
    """The entries of one queue that a lookup has found. They stay queued."""

    stage: Stage
    shard: int
    batch: QueuedBatch


class RegionQueues(IndexedQueues):
    """Its entries can also be found by region."""

    def __init__(self, store: BlockStore, generator: random.Random) -> None:
        super().__init__(store, generator)
        self._region_index = KeyIndex(store.directory, POSITION_BITS)
        # By stage, one byte per region. It is 0 only if the region has no entry in that stage.
        self.open_regions = {stage: bytearray() for stage in UNASKED_STAGES}

    def _index_entries(self, queue_id: QueueId, entries: Entries, positions: KeyArray) -> None:
        super()._index_entries(queue_id, entries, positions)
        regions = entries["record_index"].astype(np.uint64) // np.uint64(REGION_LENGTH)
        keys = regions << np.uint64(POSITION_BITS) | positions // np.uint64(BLOCK_ENTRY_COUNT)
        self._region_index.add_keys(np.unique(keys))
        flags = self.open_regions[Stage(queue_id[0])]
        flags += bytes(max(0, int(regions.max()) + 1 - len(flags)))
        np.frombuffer(flags, np.uint8)[regions] = 1

    async def find_entries(self, regions: IndexArray) -> list[QueuedEntries]:
        """Return the entries in `regions`.

        Their blocks have twice as many entries per shard as the regions, so they are read in steps.
        """
        keys = await self._region_index.find_keys(regions.astype(np.uint64) << np.uint64(POSITION_BITS))
        blocks_by_queue: dict[QueueId, list[int]] = {}
        for number in np.unique(keys & np.uint64(2**POSITION_BITS - 1)).tolist():
            blocks_by_queue.setdefault(self._blocks.queue_ids[number], []).append(number)
        is_selected = np.zeros(
            regions.max(initial=0) + 2, np.bool_
        )  # The last one is for all higher regions.
        is_selected[regions] = True
        found = []
        for (stage, shard), numbers in blocks_by_queue.items():
            for start in range(0, len(numbers), _STEP_BLOCK_COUNT):
                if len(keys) > _STEP_BLOCK_COUNT:
                    await asyncio.sleep(0)
                if blocks := list(filter(self._blocks.get_mask, numbers[start : start + _STEP_BLOCK_COUNT])):
                    batch = self._read_batch(blocks)
                    is_found = is_selected.take(batch.entries["record_index"] // REGION_LENGTH, mode="clip")
                    batch = QueuedBatch(batch.entries.compress(is_found), blocks, batch.indexes[is_found])
                    found.append(QueuedEntries(Stage(stage), shard, batch))
        return found

    def close(self) -> None:
        super().close()
        self._region_index.close()


class PassageBacklog(Backlog):
    """Each shard's passages are registered in the source's order, so that whole documents become ready."""

    _queues_type = RegionQueues
    _unasked_queues: RegionQueues

    def __init__(
        self,
        shard_count: int,
        store: BlockStore,
        generator: random.Random,
        states: RecordStates | None,
        documents: DocumentTable,
    ) -> None:
        super().__init__(shard_count, store, generator, states)
        self.documents = documents
        self.registrations = ShardCalls(shard_count, self.changed.notify_waiters)
        self.registered_ends = np.zeros(shard_count, np.int64)  # After each shard's last answered passage.
        self._queues[Stage.UNREGISTERED] = [RecordQueue(store) for _ in range(shard_count)]
        self._generator = np.random.default_rng(generator.getrandbits(64))
        self._ready_passage = self._ready_document_start = 0  # The last look-up in `documents`.
        self._append_count = 0

    def append_entries(
        self, stage: Stage, shard: int, entries: Entries, expiry_time: float | None = None
    ) -> None:
        self._append_count += stage in UNASKED_STAGES and len(entries) > 0
        super().append_entries(stage, shard, entries, expiry_time)

    def count_ready_regions(self, skips_stalled_shards: bool) -> int:
        """Return the number of leading regions whose documents have been registered on every shard."""
        is_pending = self.counts[Stage.UNREGISTERED] > 0
        is_pending[[call.shard for call in self.registrations.calls]] = True
        # An overload stalls most shards, and would then cut every document into single passages.
        if skips_stalled_shards and 2 * self.registrations.stalled_shard_count <= self.shard_count:
            is_pending &= self.registrations.stalled_call_counts == 0
        passage = int(self.registered_ends.min(initial=self.record_count, where=is_pending))
        if passage == self.record_count and not self.is_tagging:
            return -(-passage // REGION_LENGTH)
        if passage != self._ready_passage:
            self._ready_passage = self._ready_document_start = passage
            if passage < self.documents.passage_count:
                self._ready_document_start = int(self.documents.find_documents([passage]).starts[0])
        return self._ready_document_start // REGION_LENGTH

    def has_open_regions(self, stage: Stage, ready_count: int, min_count: int = 1) -> bool:
        """Whether `min_count` of the first `ready_count` regions may have entries in `stage`."""
        flags, index = self._unasked_queues.open_regions[stage], -1
        for _ in range(min_count):
            if not self.total_counts[stage] or (index := flags.find(1, index + 1, ready_count)) < 0:
                return False
        return True

    async def draw_seeds(self, stage: Stage, ready_count: int, region_count: int) -> Entries:
        """Return the entries of `stage` in random regions, region by region. They stay queued."""
        flags = self._unasked_queues.open_regions[stage]
        regions = np.flatnonzero(np.frombuffer(flags[:ready_count], np.bool_))
        regions = self._generator.choice(regions, min(region_count, len(regions)), replace=False)
        append_count, found = self._append_count, await self._unasked_queues.find_entries(regions)
        entries = np.concatenate([decode_entries(b""), *(f.batch.entries for f in found if f.stage == stage)])
        entry_regions = entries["record_index"] // REGION_LENGTH
        self._close_empty_regions(stage, regions, entries, append_count)
        order = regions.argsort()
        ranks = order[regions[order].searchsorted(entry_regions)]
        seeds: Entries = entries.take(ranks.argsort(kind="stable"))
        return seeds

    async def remove_unasked_entries(self, stretches: Stretches, stages: tuple[Stage, ...]) -> Entries:
        """Nothing is removed unless this returns."""
        firsts = stretches.starts // REGION_LENGTH
        counts = (stretches.ends - 1) // REGION_LENGTH + 1 - firsts
        regions = np.repeat(firsts + counts - counts.cumsum(), counts) + np.arange(counts.sum())
        append_count, found = self._append_count, await self._unasked_queues.find_entries(regions)
        parts = [decode_entries(b"")]
        for stage in stages:
            remaining = [decode_entries(b"")]
            for _, shard, batch in (queued for queued in found if queued.stage == stage):
                is_removed = stretches.match_entries(batch.entries)
                parts.append(self._unasked_queues.remove_batch_entries(batch, is_removed))
                remaining.append(batch.entries.compress(~is_removed))
                self._add_count(stage, shard, -len(parts[-1]))
            self._close_empty_regions(stage, regions, np.concatenate(remaining), append_count)
        return np.concatenate(parts)

    def _close_empty_regions(
        self, stage: Stage, regions: IndexArray, entries: Entries, append_count: int
    ) -> None:
        """`entries` are all that a look-up of `regions` has found, which began at `append_count`."""
        if append_count == self._append_count:  # Otherwise the look-up may have missed new entries.
            flags = np.frombuffer(self._unasked_queues.open_regions[stage], np.uint8)
            flags[
                regions[(regions < len(flags)) & ~np.isin(regions, entries["record_index"] // REGION_LENGTH)]
            ] = 0

    def peek_freed_entries(self, shard: int, max_count: int) -> Entries:
        entries = (queue := self._queues[Stage.FREED][shard]).pop_entries(max_count)
        queue.prepend_entries(entries)
        return entries

    def remove_freed_entries(self, stretches: Stretches, is_skipped_shard: npt.NDArray[np.bool_]) -> Entries:
        """Filter all freed entries. The others keep their order and their deadline."""
        parts = [decode_entries(b"")]
        for shard in np.flatnonzero((self.counts[Stage.FREED] > 0) & ~is_skipped_shard).tolist():
            queue, cohort_counts = (
                self._queues[Stage.FREED][shard],
                self.expiry_times.list_cohort_counts(shard),
            )
            for cohort, cohort_count in enumerate(cohort_counts):
                for remaining_count in range(cohort_count, 0, -_SCAN_ENTRY_COUNT):
                    entries = queue.pop_entries(min(remaining_count, _SCAN_ENTRY_COUNT))
                    is_removed = stretches.match_entries(entries)
                    queue.append_entries(entries.compress(~is_removed))
                    parts.append(entries.compress(is_removed))
                    cohort_counts[cohort] -= len(parts[-1])
                    self._add_count(Stage.FREED, shard, -len(parts[-1]))
            self.expiry_times.replace_cohort_counts(shard, cohort_counts)
        return np.concatenate(parts)


class PassageRegistrar(Registrar):
    """A document needs the answers of all shards, so no request waits while the trainer lacks documents."""

    _backlog: PassageBacklog

    def __init__(
        self, router: Router, backlog: PassageBacklog, settings: ClientSettings, history: HistoryVerifier
    ) -> None:
        super().__init__(router, backlog, settings, history)
        self.calls = backlog.registrations

    def _prepare_call(self, shard: int) -> tuple[ShardCall, float]:
        call, slack_seconds = super()._prepare_call(shard)
        is_full = len(call.entries) == self._settings.register_tag_count
        return call, slack_seconds if is_full and not self._is_short_of_records() else 0.0

    def _pop_first_entries(self, shard: int) -> Entries:
        count = min(FIRST_REQUEST_TAG_COUNT, self._settings.register_tag_count)
        return self._backlog.pop_entries(Stage.UNREGISTERED, shard, count)

    def _is_short_of_records(self) -> bool:
        backlog, min_count = self._backlog, 2 * self._settings.claim_tag_count // REGION_LENGTH + 1
        ready_count = backlog.count_ready_regions(skips_stalled_shards=True)
        return super()._is_short_of_records() or not any(
            backlog.has_open_regions(stage, ready_count, min_count) for stage in UNASKED_STAGES
        )

    async def _register_entries(self, call: ShardCall, slack_seconds: float) -> None:
        await super()._register_entries(call, slack_seconds)
        ends = self._backlog.registered_ends
        ends[call.shard] = max(ends[call.shard], int(call.entries["record_index"].max()) + 1)
        self._backlog.changed.notify_waiters()
