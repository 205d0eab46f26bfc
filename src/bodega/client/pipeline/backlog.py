"""The records that the session does not hold yet, in one queue per stage and shard."""

import asyncio
import enum
import random
from collections.abc import Iterator

import numpy as np
import numpy.typing as npt

from bodega.client.pipeline.record_queue import ENTRY_DTYPE, BlockStore, Entries, EntryMatcher, RecordQueue
from bodega.client.pipeline.record_states import RecordState, RecordStates, StateArray
from bodega.protocol.errors import InputError
from bodega.protocol.tags import FINGERPRINT_DTYPE, TagArray, compute_fingerprints, compute_shards
from bodega.runtime.waiting import ChangeSignal

_MAX_RECORD_COUNT = 2**32
_MAX_RETAINED_FINGERPRINT_COUNT = 2**22
_MIN_PAUSED_RECORD_COUNT = 2**20  # One step of a search, which blocks the event loop for about 0.2 s.
_SEARCH_PAUSE_SECONDS = 0.02


class Stage(enum.IntEnum):
    UNREGISTERED = 0
    UNIQUE = 1
    SHARED = 2
    FREED = 3  # The claim that held them has ended.


_UNASKED_STAGES = (Stage.UNIQUE, Stage.SHARED)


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

    def __init__(
        self,
        shard_count: int,
        store: BlockStore,
        shuffle_generator: random.Random | None = None,
        states: RecordStates | None = None,
    ) -> None:
        self.shard_count = shard_count
        self.store = store
        self._states = states
        self.changed = ChangeSignal()  # Notified for any change in the client, not only in these queues.
        self.counts = np.zeros((len(Stage), shard_count), np.int64)
        self.total_counts = [0] * len(Stage)
        self.is_tagging = True
        self.is_shared_claimable = False
        self.record_count = 0
        self.registered_record_count = 0
        self.skipped_record_count = 0  # Done already, or a duplicate of another local record.
        self.declined_record_count = 0  # Not done, but this client will not train them.
        self.taken_over_record_count = 0
        self.saved_positions = [0] * shard_count  # The highest ledger position seen from each shard.
        self.search_counts = [0] * shard_count  # Starts and ends of searches for freed tags: odd during one.
        self._excluded_record_count = 0
        self._freed_fingerprints: dict[int, npt.NDArray[np.unsignedinteger]] = {}  # By shard, sorted.
        self._queues = [
            [
                RecordQueue(store, None if stage == Stage.FREED else shuffle_generator)
                for _ in range(shard_count)
            ]
            for stage in Stage
        ]

    def add_tags(self, tags: TagArray, states: StateArray, is_kept: npt.NDArray[np.bool_]) -> None:
        for stage in (Stage.UNREGISTERED, *_UNASKED_STAGES):
            is_selected = is_kept & (states == RecordState[stage.name].value)
            entries = create_entries(tags, self.record_count, is_selected)
            for shard, shard_entries in split_by_shard(entries, self.shard_count):
                self.append_new_entries(stage, shard, shard_entries)
        self.count_registered_records(kept_states := states[is_kept])
        self.record_count += len(tags)
        self.declined_record_count += len(tags) - len(kept_states)
        self._excluded_record_count += len(tags) - len(kept_states)
        self.changed.notify_waiters()

    @property
    def is_loading(self) -> bool:
        """Whether some records have yet to reach the stages that a search for freed tags reads."""
        return (
            self.is_tagging or self.registered_record_count + self._excluded_record_count < self.record_count
        )

    def retain_freed_fingerprints(self, shard: int, data: bytes) -> None:
        """Keep `data` for `append_new_entries`. Over the limit, the oldest shard entries are evicted."""
        retained, fingerprints = self._freed_fingerprints, np.frombuffer(data, FINGERPRINT_DTYPE)
        while retained and sum(map(len, retained.values())) > _MAX_RETAINED_FINGERPRINT_COUNT:
            del retained[next(iter(retained))]
        merged = np.concatenate([retained.pop(shard, fingerprints[:0]), fingerprints])
        retained[shard] = np.sort(merged, kind="stable")

    def clear_freed_fingerprints(self) -> None:
        self._freed_fingerprints.clear()

    def append_new_entries(self, stage: Stage, shard: int, entries: Entries) -> None:
        """Queue entries that no search has read. Registered ones with a retained fingerprint go to FREED."""
        if stage != Stage.UNREGISTERED and (freed := self._freed_fingerprints.get(shard)) is not None:
            fingerprints = compute_fingerprints(entries["tag"])
            is_freed = freed.take(freed.searchsorted(fingerprints), mode="clip") == fingerprints
            self.append_entries(Stage.FREED, shard, entries.compress(is_freed))
            entries = entries.compress(~is_freed)
        self.append_entries(stage, shard, entries)

    def set_states(self, entries: Entries, states: StateArray | RecordState) -> None:
        if self._states is not None and len(entries):
            self._states.set_states(entries["record_index"], states)

    def count_registered_records(self, states: StateArray) -> None:
        self.registered_record_count += int(np.count_nonzero(states))
        self.skipped_record_count += int(np.count_nonzero(states == RecordState.DONE.value))

    def distribute_entries(self, stage: Stage, entries: Entries) -> None:
        for shard, shard_entries in split_by_shard(entries, self.shard_count):
            self.append_entries(stage, shard, shard_entries)

    def append_entries(self, stage: Stage, shard: int, entries: Entries) -> None:
        self._queues[stage][shard].append_entries(entries)
        self._add_count(stage, shard, len(entries))

    def pop_entries(self, stage: Stage, shard: int, max_count: int) -> Entries:
        entries = self._queues[stage][shard].pop_entries(max_count)
        self._add_count(stage, shard, -len(entries))
        return entries

    async def free_matching_entries(self, shard: int, match_entries: EntryMatcher) -> None:
        """UNIQUE is searched too, because the hint that another member has registered a tag may be lost."""
        self.search_counts[shard] += 1
        for stage in (Stage.SHARED, Stage.UNIQUE):
            for entries in self._queues[stage][shard].remove_matching_entries(match_entries):
                if len(entries):
                    self._add_count(stage, shard, -len(entries))
                    self.append_entries(Stage.FREED, shard, entries)
                await self.pause_search(shard)
        self.search_counts[shard] += 1

    def iter_unasked_entries(self, shard: int) -> Iterator[Entries]:
        """Yield the entries in short steps, and leave them queued. No other search may run meanwhile."""
        visited_entries: list[Entries] = []

        def match_nothing(entries: Entries) -> list[int]:
            visited_entries.append(entries.copy() if entries.flags.writeable else entries)
            return []

        for stage in _UNASKED_STAGES:
            for _ in self._queues[stage][shard].remove_matching_entries(match_nothing):
                yield from visited_entries
                visited_entries.clear()

    async def demote_matching_entries(self, shard: int, match_entries: EntryMatcher) -> None:
        """Move entries from UNIQUE to SHARED. No other search may run meanwhile."""
        for entries in self._queues[Stage.UNIQUE][shard].remove_matching_entries(match_entries):
            if len(entries):
                self._add_count(Stage.UNIQUE, shard, -len(entries))
                self.append_entries(Stage.SHARED, shard, entries)
                self.set_states(entries, RecordState.SHARED)
            await self.pause_search(shard)

    async def pause_search(self, shard: int) -> None:
        """A poll or claim takes many iterations of the event loop, and must not wait for a step in each."""
        is_long = self.counts[_UNASKED_STAGES, shard].sum() > _MIN_PAUSED_RECORD_COUNT
        await asyncio.sleep(_SEARCH_PAUSE_SECONDS if is_long else 0)

    def record_saved_position(self, shard: int, ledger_position: int) -> None:
        self.saved_positions[shard] = max(self.saved_positions[shard], ledger_position)

    def _add_count(self, stage: Stage, shard: int, count: int) -> None:
        self.counts[stage, shard] += count
        self.total_counts[stage] += count
        self.changed.notify_waiters()
