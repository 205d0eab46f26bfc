"""The records that the session does not hold yet, in one queue per stage and shard."""

import asyncio
import enum
import random
from collections.abc import AsyncIterator, Callable, Iterator, Mapping

import numpy as np
import numpy.typing as npt

from bodega.client.pipeline.expiry_times import ExpiryTimes
from bodega.client.pipeline.indexed_queues import IndexedQueues, QueuedBatch
from bodega.client.pipeline.record_queue import ENTRY_DTYPE, BlockStore, Entries, RecordQueue
from bodega.client.pipeline.record_states import RecordState, RecordStates, StateArray
from bodega.protocol.errors import InputError
from bodega.protocol.records.tags import TagArray, compute_fingerprints, compute_shards
from bodega.runtime.waiting import ChangeSignal

_MAX_RECORD_COUNT = 2**32
_REQUEUE_RECORD_COUNT = 2**16  # Bounds the memory of moving a queue that is on the disk.


class Stage(enum.IntEnum):
    UNREGISTERED = 0
    UNIQUE = 1
    SHARED = 2
    FREED = 3  # The claim that held them has ended.
    EXCLUDED = 4  # They wait here in case the operator lifts the exclusion.


UNASKED_STAGES = (Stage.UNIQUE, Stage.SHARED)


def split_by_shard(entries: Entries, shard_count: int) -> Iterator[tuple[int, Entries]]:
    """Yield each shard that has entries, with those entries in their original order."""
    shards = compute_shards(entries["tag"], shard_count).astype(np.min_scalar_type(shard_count))
    ordered = entries.take(np.argsort(shards, kind="stable"))  # A radix sort, for 8 and 16 bits.
    start = 0
    for shard, count in enumerate(np.bincount(shards).tolist()):
        if count:
            yield shard, ordered[start : start + count]
            start += count


def sort_by_tag(entries: Entries) -> npt.NDArray[np.intp]:
    """Return the indexes of `entries` in an order that tells the registry nothing about the source's."""
    return entries["tag"][:, 0].argsort()


def create_entries(
    tags: TagArray, first_record_index: int, is_selected: npt.NDArray[np.bool_] | None = None
) -> Entries:
    if first_record_index + len(tags) > _MAX_RECORD_COUNT:
        raise InputError(f"the source has over {_MAX_RECORD_COUNT} records; split it among several clients")
    indexes = np.arange(len(tags)) if is_selected is None else np.flatnonzero(is_selected)
    entries = np.zeros(len(indexes), ENTRY_DTYPE)
    entries["tag"] = tags.take(indexes, axis=0)
    entries["record_index"] = indexes + first_record_index
    return entries


class Backlog:
    """State that the stages of the pipeline share. It outlives sessions."""

    _queues_type = IndexedQueues

    def __init__(
        self,
        shard_count: int,
        store: BlockStore,
        shuffle_generator: random.Random,
        states: RecordStates | None = None,
    ) -> None:
        self.shard_count = shard_count
        self.store = store
        self._states = states
        self._random = shuffle_generator
        self.changed = ChangeSignal()  # Notified for any change in the client, not only in these queues.
        self.counts = np.zeros((len(Stage), shard_count), np.int64)
        self.total_counts = [0] * len(Stage)
        self.expiry_times = ExpiryTimes(shard_count)  # Of the FREED entries.
        self.listed_expiry_times = [0.0] * shard_count  # Of each shard's newest list of freed tags.
        self.is_tagging = True
        self.is_shared_claimable = False
        self.record_count = 0
        self.registered_record_count = 0
        self.skipped_record_count = 0  # Done already, or a duplicate of another local record.
        self.declined_record_count = 0  # Not done, but this client will not train them.
        self.taken_over_record_count = 0
        self.saved_positions = [0] * shard_count  # The highest ledger position seen from each shard.
        # For each shard with EXCLUDED entries, the lowest ledger position of those answers.
        self.exclusion_positions: dict[int, int] = {}
        # Counts the starts and ends of each shard's searches for freed tags, so it is odd during one.
        self.search_counts = np.zeros(shard_count, np.int64)
        self._filtered_record_count = 0
        # Called with the shard and entries of records that reach an unasked stage for the first time.
        self.on_entries_loaded: Callable[[int, Entries], None] = lambda shard, entries: None
        self._search_lock = asyncio.Lock()  # A search would miss the entries that another one moves.
        self._unasked_queues = self._queues_type(store, shuffle_generator)
        self._queues = {
            Stage.UNREGISTERED: [RecordQueue(store, shuffle_generator) for _ in range(shard_count)],
            Stage.FREED: [RecordQueue(store) for _ in range(shard_count)],
            Stage.EXCLUDED: [RecordQueue(store) for _ in range(shard_count)],
        }

    def add_tags(self, tags: TagArray, states: StateArray, is_kept: npt.NDArray[np.bool_]) -> None:
        for stage in (Stage.UNREGISTERED, *UNASKED_STAGES):
            is_selected = is_kept & (states == RecordState[stage.name].value)
            entries = create_entries(tags, self.record_count, is_selected)
            for shard, shard_entries in split_by_shard(entries, self.shard_count):
                self.append_new_entries(stage, shard, shard_entries)
        self.count_registered_records(kept_states := states[is_kept])
        self.record_count += len(tags)
        self.declined_record_count += len(tags) - len(kept_states)
        self._filtered_record_count += len(tags) - len(kept_states)
        self.changed.notify_waiters()

    @property
    def is_loading(self) -> bool:
        """Whether some records have yet to reach the stages that a search for freed tags reads."""
        return (
            self.is_tagging or self.registered_record_count + self._filtered_record_count < self.record_count
        )

    def append_new_entries(self, stage: Stage, shard: int, entries: Entries) -> None:
        """Queue entries that no search for freed tags has covered."""
        if stage in UNASKED_STAGES and len(entries):
            self.on_entries_loaded(shard, entries)
        self.append_entries(stage, shard, entries)

    def set_states(self, entries: Entries, states: StateArray | RecordState) -> None:
        if self._states is not None and len(entries):
            self._states.set_states(entries["record_index"], states)

    def count_registered_records(self, states: StateArray) -> None:
        self.registered_record_count += int(np.count_nonzero(states))
        self.skipped_record_count += int(np.count_nonzero(states == RecordState.DONE.value))

    def add_excluded_entries(self, shard: int, entries: Entries, ledger_position: int) -> None:
        """An exclusion is not final, so the client asks about these records again at its next start."""
        if len(entries):
            position = self.exclusion_positions.get(shard, ledger_position)
            self.exclusion_positions[shard] = min(position, ledger_position)
            self.set_states(entries, RecordState.UNREGISTERED)
            self.append_entries(Stage.EXCLUDED, shard, entries)

    def requeue_excluded_entries(self, shards: list[int]) -> None:
        for shard in shards:
            self.exclusion_positions.pop(shard, None)
            while len(entries := self.pop_entries(Stage.EXCLUDED, shard, _REQUEUE_RECORD_COUNT)):
                self.registered_record_count -= len(entries)
                self.append_entries(Stage.UNREGISTERED, shard, entries)

    def distribute_entries(self, stage: Stage, entries: Entries, expiry_time: float | None = None) -> None:
        for shard, shard_entries in split_by_shard(entries, self.shard_count):
            self.append_entries(stage, shard, shard_entries, expiry_time)

    def append_entries(
        self, stage: Stage, shard: int, entries: Entries, expiry_time: float | None = None
    ) -> None:
        """`expiry_time` is when FREED entries were freed, by the event loop's clock. The default is now."""
        if stage == Stage.FREED and len(entries):
            now = asyncio.get_running_loop().time()
            self.expiry_times.add_records(shard, len(entries), now if expiry_time is None else expiry_time)
            # Mirrors would otherwise all ask for the same records first.
            entries = np.roll(entries, self._random.randrange(len(entries)))
        if stage in UNASKED_STAGES:
            self._unasked_queues.append_entries((stage, shard), entries)
        else:
            self._queues[stage][shard].append_entries(entries)
        self._add_count(stage, shard, len(entries))

    def pop_entries(self, stage: Stage, shard: int, max_count: int) -> Entries:
        if stage in UNASKED_STAGES:
            entries = self._unasked_queues.pop_entries((stage, shard), max_count)
        else:
            entries = self._queues[stage][shard].pop_entries(max_count)
        if stage == Stage.FREED:
            self.expiry_times.remove_records(shard, len(entries))
        self._add_count(stage, shard, -len(entries))
        return entries

    def iter_unasked_batches(self, stage: Stage, shard: int, max_count: int) -> Iterator[QueuedBatch]:
        return self._unasked_queues.iter_batches((stage, shard), max_count)

    def skip_done_entries(
        self, stage: Stage, shard: int, batch: QueuedBatch, is_done: npt.NDArray[np.bool_]
    ) -> None:
        entries = self._unasked_queues.remove_batch_entries(batch, is_done)
        self.set_states(entries, RecordState.DONE)
        self.skipped_record_count += len(entries)
        self._add_count(stage, shard, -len(entries))

    async def iter_removed_duplicates(self, shard: int, tags: TagArray) -> AsyncIterator[Entries]:
        """Remove and yield the unasked entries that have one of `tags`."""
        fingerprints = {shard: compute_fingerprints(tags).tobytes()}
        async for (stage, _), entries in self._unasked_queues.remove_entries(UNASKED_STAGES, fingerprints):
            self._add_count(Stage(stage), shard, -len(entries))
            is_equal = np.isin(entries["tag"][:, 0], tags[:, 0])
            # A search for freed tags may have passed the others meanwhile.
            self.append_entries(Stage.FREED, shard, entries.compress(~is_equal))
            yield entries.compress(is_equal)

    async def free_matching_entries(self, fingerprints: Mapping[int, bytearray]) -> None:
        """UNIQUE is searched too, because the hint that another member has registered a tag may be lost."""
        async with self._search_lock:
            self.search_counts[list(fingerprints)] += 1
            removals = self._unasked_queues.remove_entries(UNASKED_STAGES, fingerprints)
            async for (stage, shard), entries in removals:
                self._add_count(Stage(stage), shard, -len(entries))
                self.append_entries(Stage.FREED, shard, entries, self.listed_expiry_times[shard])
            self.search_counts[list(fingerprints)] += 1

    async def demote_matching_entries(self, fingerprints: Mapping[int, bytearray]) -> None:
        """Move the entries that have one of their shard's `fingerprints` from UNIQUE to SHARED."""
        async with self._search_lock:
            removals = self._unasked_queues.remove_entries([Stage.UNIQUE], fingerprints)
            async for (_, shard), entries in removals:
                self._add_count(Stage.UNIQUE, shard, -len(entries))
                self.append_entries(Stage.SHARED, shard, entries)
                self.set_states(entries, RecordState.SHARED)

    def free_unasked_entries(self, shard: int) -> None:
        for stage in UNASKED_STAGES:
            while len(entries := self.pop_entries(stage, shard, _REQUEUE_RECORD_COUNT)):
                self.append_entries(Stage.FREED, shard, entries)

    def close(self) -> None:
        self._unasked_queues.close()
        self.store.close()

    def record_saved_position(self, shard: int, ledger_position: int) -> None:
        self.saved_positions[shard] = max(self.saved_positions[shard], ledger_position)

    def _add_count(self, stage: Stage, shard: int, count: int) -> None:
        self.counts[stage, shard] += count
        self.total_counts[stage] += count
        self.changed.notify_waiters()
