"""One session's claims: fills the hot queue just ahead of the trainer's need."""

import asyncio
import collections
import contextlib
import math
from typing import NamedTuple

import numpy as np

from bodega.client.corpus import Corpus
from bodega.client.pipeline.backlog import Backlog, Stage, sort_by_tag, split_by_shard
from bodega.client.pipeline.consumption import Consumption
from bodega.client.pipeline.done_sweep import DoneSweep
from bodega.client.pipeline.identical_rows import RowComparison, find_identical_rows
from bodega.client.pipeline.minimum_size import MinimumSize
from bodega.client.pipeline.offset_filter import OffsetFilter
from bodega.client.pipeline.record_queue import UNCLAIMED_OFFSET, Entries, RecordQueue
from bodega.client.pipeline.record_states import RecordState
from bodega.client.pipeline.shard_calls import ShardCall, ShardCalls
from bodega.client.pipeline.takeover_share import TakeoverShare
from bodega.client.pipeline.training_pace import TrainingPace
from bodega.client.pipeline.watcher import ClaimWatcher
from bodega.client.session import ClaimOutcome, Session
from bodega.client.settings import ClientSettings
from bodega.client.training.batch import TaskRecords
from bodega.protocol.errors import InvariantError, SessionExpiredError
from bodega.protocol.limits import MAX_CLAIM_TAGS
from bodega.protocol.shard_messages import TagState, WaitUntilSaved
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.router import Router

_MIN_CLAIMS_PER_SHARD_VISIT = 8
_MAX_STALL_FACTOR = 16
# An overload stalls all clients at once. Probes of every shard would then add clients times shards calls.
_MAX_PROBES_PER_STALL = 8
_MIN_EXPECTED_WIN_RATIO = 0.5
# A claim costs the servers a round of replication, which is as much as several thousand of its tags. So a
# fast trainer's claims grow to this fraction of what it consumes in `lookahead_seconds`, up to this multiple
# of `claim_tag_count`.
_CLAIM_LOOKAHEAD_FRACTION = 0.25
_MAX_CLAIM_GROWTH_FACTOR = 16
# Nobody waits for unique records, so a claim of them holds this much training. It stays a small fraction of
# those that remain, in case a mirror joins (journal/member-requests.md).
UNIQUE_CLAIM_SECONDS = 90.0
_MAX_UNIQUE_CLAIM_FRACTION = 1 / 32
_SLACK_SUPPLY_FRACTION = 0.25  # Leaves time for a trainer that speeds up, and for a second claim.
_MAX_SLACK_SECONDS = 4.0  # More would save the servers nothing, and delay passing over a failed shard.
# Other holders are notified of a release about this much later. A longer delay would leave the releaser too
# small a share, so that it would soon demand the records back.
_NOTICE_DELAY_SECONDS = 0.2
# From this fraction of duplicates among recent claims, a claim first searches the backlog for its others.
_MIN_DUPLICATE_FRACTION = 1 / 8
_MAX_RECHECK_DELAY_SECONDS = 30.0  # Of outdated records, if only the member's counts depend on the answer.


class Choice(NamedTuple):
    stage: Stage
    order_index: int  # In the session's order of shards.
    win_count: float  # The records that the claim should add to the hot queue.


class Claimer:
    def __init__(
        self,
        session: Session,
        router: Router,
        backlog: Backlog,
        watcher: ClaimWatcher,
        settings: ClientSettings,
        minimum_size: MinimumSize,
        pace: TrainingPace,
        corpus: Corpus | None = None,
    ) -> None:
        self.session = session
        self._router = router
        self._backlog = backlog
        self._watcher = watcher
        self._settings = settings
        self._corpus = corpus
        self._minimum_size = minimum_size
        self._share = TakeoverShare(backlog, pace)
        self._done_sweep = DoneSweep(
            router, backlog, session.history, lambda: len(self.hot_queue) < self._lookahead_count
        )
        shard_count = backlog.shard_count

        self.max_update_records = 0  # Nothing is claimed while this is 0.
        self.has_started_task = False
        self.partial_remainder_count = 0  # Of the latest task; see `MinimumSize.start_task`.
        self.is_batch_incomplete = False  # The trainer has taken records, but waits for more.
        self.hot_queue = RecordQueue(backlog.store)
        self.held_record_count = 0  # In the hot queue, in a task or in a submission.
        self.declined_record_count = 0  # They stay claimed until the session ends (P5).
        self.was_task_declined = False  # The latest finished task declined all of its records.
        self.calls = ShardCalls(shard_count, self._handle_stall)
        self._offset_filters = [OffsetFilter() for _ in range(shard_count)]
        self._comparisons: collections.deque[RowComparison] = collections.deque()

        self._shard_order = np.array(router.runtime.random.sample(range(shard_count), shard_count))
        self._order_index = 0
        self._visit_record_count = 0
        self._is_probing = np.zeros(shard_count, np.bool_)
        self._needs_probes = False
        self._stalled = ChangeSignal()

        # Only for `shuffle=False`: the records that the current task may still take, and how many of them
        # are at the front of the hot queue in the source's order.
        self._task_capacity = self._sorted_count = 0

        self._win_ratio = 1.0
        self._duplicate_fraction = 0.0
        self._recent_takeover_count = 0  # Freed records won, minus what the trainer has taken since.
        self._consumption = Consumption(settings.lookahead_seconds)

    def is_progressing(self) -> bool:
        """Whether a shard that answers has a claim in flight, or more records may follow at once."""
        if self._comparisons:
            return True
        if self.calls.active_call_count or self._find_shard_index(Stage.FREED) is not None:
            return True
        return self._watcher.record_count < self._settings.max_contested_record_count and any(
            self._find_shard_index(stage) is not None for stage in (Stage.UNIQUE, Stage.SHARED)
        )

    def list_held_shards(self) -> list[int]:
        """Return the shards that hold records which this session may still train, or may be granting them."""
        shards = {shard for shard, offsets in enumerate(self._offset_filters) if offsets.has_held_offsets}
        return sorted(shards | {call.shard for call in self.calls.calls})

    @property
    def min_entry_count(self) -> int:
        """This many entries of the hot queue have the minimum size of a task."""
        return self._minimum_size.required_count

    def exceeds_near_supply(self, record_count: int) -> bool:
        """Whether the trainer will not train this many records soon."""
        return self._share.exceeds_near_supply(record_count, self.max_update_records, self.min_entry_count)

    def start_task(self) -> None:
        self.has_started_task = True
        self.partial_remainder_count = self._minimum_size.start_task(self.hot_queue)
        self._task_capacity, self._sorted_count = self.max_update_records, 0

    def _sort_hot_queue(self, max_count: int) -> None:
        if not self._settings.shuffle and self._sorted_count < max_count:
            # Sorting more than one task's records would let the sequence of updates reveal their order.
            entries = self.hot_queue.pop_entries(max(max_count, self._task_capacity))
            self.hot_queue.prepend_entries(self._restore_source_order(entries))
            self._sorted_count = len(entries)

    def take_entries(self, max_count: int) -> Entries:
        self._sort_hot_queue(max_count)
        entries = self.hot_queue.pop_entries(max_count)
        self._task_capacity -= len(entries)
        self._sorted_count -= len(entries)
        self._consumption.record_take(len(entries))
        self._recent_takeover_count = max(0, self._recent_takeover_count - len(entries))
        self._backlog.changed.notify_waiters()
        return entries

    def record_acceptance(self, entries: Entries) -> None:
        self.held_record_count -= len(entries)
        self._backlog.set_states(entries, RecordState.DONE)
        for shard, shard_entries in split_by_shard(entries, self._backlog.shard_count):
            self._offset_filters[shard].record_acceptance(shard_entries["offset"])
            self._mark_done_duplicates(shard)

    def return_entries(self, entries: Entries) -> None:
        """Take back entries that no accepted update covers. They do not count as consumed."""
        self._consumption.record_return(len(entries))
        is_held = (entries["offset"] != UNCLAIMED_OFFSET) & (not self.session.has_ended)
        if not is_held.all():
            self._backlog.distribute_entries(Stage.FREED, entries.compress(~is_held))
        self.hot_queue.prepend_entries(entries.compress(is_held))
        self._backlog.changed.notify_waiters()

    def record_declined(self, record_count: int) -> None:
        self.declined_record_count += record_count
        self._backlog.declined_record_count += record_count
        self._backlog.changed.notify_waiters()

    def decline_hot_queue(self) -> None:
        """Decline its records and their duplicates. No task may be open."""
        duplicate_count = sum(len(offsets.pop_pending_duplicates()) for offsets in self._offset_filters)
        self._backlog.skipped_record_count -= duplicate_count
        self.record_declined(len(self.hot_queue.pop_entries(len(self.hot_queue))) + duplicate_count)

    def queue_duplicates(self, declined: Entries, records: TaskRecords) -> None:
        """Queue the next row with the tag of each declined entry, since the trainer may accept that one.

        Each takes a task, so rows that are identical in all that the trainer has read are declined too.
        """
        for comparison in self._list_comparisons(declined, records):
            if (
                len(comparison.duplicates)
                and self._corpus is not None
                and not records.has_read_record_indexes
            ):
                self._comparisons.append(comparison)
                # The client is not complete meanwhile.
                self._backlog.skipped_record_count -= len(comparison.duplicates)
            else:
                self._release_offsets(comparison.shard, comparison.declined)

    def replace_declined_rows(self, declined: Entries, records: TaskRecords) -> list[int]:
        """Queue the next row of each entry that has one, at once. Return those entries' record indexes."""
        record_indexes = []
        for shard, entries, duplicates, _ in self._list_comparisons(declined, records):
            replaced = entries.compress(np.isin(entries["offset"], duplicates["offset"]))
            self._release_offsets(shard, replaced)
            record_indexes += replaced["record_index"].tolist()
        return record_indexes

    async def list_declined_entries(self, records: TaskRecords) -> Entries:
        """Return an open task's declined entries, and the rows that `queue_duplicates` will decline too."""
        groups = [declined := records.split_entries().declined]
        if self._corpus is not None and not records.has_read_record_indexes:
            for comparison in self._list_comparisons(declined, records):
                groups += [await find_identical_rows(self._corpus, comparison)]
        return np.concatenate(groups)

    def _list_comparisons(self, declined: Entries, records: TaskRecords) -> list[RowComparison]:
        held = declined.compress(declined["offset"] != UNCLAIMED_OFFSET)
        return [
            RowComparison(
                shard,
                entries,
                self._offset_filters[shard].find_duplicates(entries["offset"]),
                records.has_read_rows,
            )
            for shard, entries in split_by_shard(held, self._backlog.shard_count)
        ]

    def _release_offsets(self, shard: int, declined: Entries) -> None:
        duplicates = self._offset_filters[shard].release_offsets(declined["offset"])
        self.hot_queue.append_entries(duplicates)
        self.held_record_count += len(duplicates)
        self._backlog.skipped_record_count -= len(duplicates)

    def _pop_comparison(self) -> None:
        """Call this after the subtractions, or another thread may briefly see every record as settled."""
        self._backlog.skipped_record_count += len(self._comparisons.popleft().duplicates)

    async def _decline_identical_rows(self) -> None:
        while self._corpus is not None:
            await self._backlog.changed.wait_until(lambda: self._comparisons)
            identical = await find_identical_rows(self._corpus, comparison := self._comparisons[0])
            self._offset_filters[comparison.shard].discard_duplicates(identical)
            self._backlog.skipped_record_count -= len(identical)
            self._release_offsets(comparison.shard, comparison.declined)
            self.record_declined(len(identical))
            self._pop_comparison()

    def adopt_entries(self, entries: Entries) -> None:
        """Account for entries that a task has won by itself in this session."""
        self.held_record_count += len(entries)
        for shard, won in split_by_shard(entries, self._backlog.shard_count):
            if len(self._offset_filters[shard].remove_duplicates(won)) < len(won):
                raise InvariantError(f"two records of open tasks have the same offset on shard {shard}")

    def queue_unrecovered_entries(self, entries: Entries) -> None:
        """Queue the entries of a failed recovery. Those with an offset are held by this session.

        A shard refuses a claim with any new tag at the member's quota, so held ones are not claimed again.
        """
        is_held = (entries["offset"] != UNCLAIMED_OFFSET) & (not self.session.has_ended)
        self._backlog.distribute_entries(Stage.FREED, entries.compress(~is_held))
        for shard, won in split_by_shard(entries.compress(is_held), self._backlog.shard_count):
            self._queue_won_entries(shard, won)
        self._backlog.changed.notify_waiters()

    def _queue_won_entries(self, shard: int, won: Entries) -> Entries:
        """Return those that are no duplicates."""
        distinct = self._offset_filters[shard].remove_duplicates(self._restore_source_order(won))
        self._mark_done_duplicates(shard)
        self.hot_queue.append_entries(distinct)
        self.held_record_count += len(distinct)
        self._backlog.skipped_record_count += len(won) - len(distinct)
        return distinct

    def requeue_records(self) -> None:
        """After the session has ended, move the hot queue and the unanswered claims to the backlog.

        They count as freed, since the watcher may already have searched for this session's freed tags.
        The duplicates of records that are not done move too, since those records may yet be declined.
        """
        for shard, offset_filter in enumerate(self._offset_filters):
            duplicates = offset_filter.pop_pending_duplicates()
            self._backlog.skipped_record_count -= len(duplicates)
            self._backlog.append_entries(Stage.UNIQUE, shard, duplicates)
        while self._comparisons:
            self._pop_comparison()
        for call in self.calls.remove_all_calls():
            # The deadline of a takeover must not start again.
            self._backlog.append_entries(Stage.FREED, call.shard, call.entries, -math.inf)
        expiry_time = asyncio.get_running_loop().time() + _NOTICE_DELAY_SECONDS
        self._backlog.distribute_entries(
            Stage.FREED, self.hot_queue.pop_entries(len(self.hot_queue)), expiry_time
        )

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._probe_after_stalls(tasks))
            tasks.create_task(self._decline_identical_rows())
            tasks.create_task(self._done_sweep.run(lambda: self._list_next_shards().tolist()))
            tasks.create_task(self._share.run())
            tasks.create_task(self._recheck_outdated_records(tasks))
            while True:
                await self._backlog.changed.wait_until(self._choose_claim)
                while choice := self._choose_claim():
                    slack_seconds = 0.0 if choice.stage == Stage.FREED else self._compute_slack_seconds()
                    self._start_claim(tasks, choice, slack_seconds)

    def _start_claim(self, tasks: asyncio.TaskGroup, choice: Choice, slack_seconds: float) -> None:
        stage, shard = choice.stage, int(self._shard_order[choice.order_index])
        entries = self._backlog.pop_entries(stage, shard, self._count_claim_tags(choice))
        if stage != Stage.FREED:
            self._advance_shard_walk(choice.order_index, len(entries))
        # The sort also interleaves the queue's blocks.
        call = self._add_call(stage, shard, entries.take(sort_by_tag(entries)), slack_seconds)
        tasks.create_task(self._claim_entries(call, self._backlog.search_counts[shard], slack_seconds))

    async def _recheck_outdated_records(self, tasks: asyncio.TaskGroup) -> None:
        """Claim the contested records that are probably done, with about one request per shard for all."""
        contested, changed = self._watcher.contested, self._backlog.changed

        def list_shards() -> list[int]:
            return [shard for shard in contested.outdated_shards if not self.calls.stalled_call_counts[shard]]

        while True:
            await changed.wait_until(list_shards)
            await changed.wait_until(self._is_waiting_for_recheck, _MAX_RECHECK_DELAY_SECONDS)
            slack_seconds = 0.0 if self._is_waiting_for_recheck() else _MAX_SLACK_SECONDS
            while True:
                await changed.wait_until(lambda: self._may_claim() and not self._choose_claim())
                if not (shards := list_shards()):
                    break
                entries = contested.pop_outdated_entries(shard := min(shards))
                entries = entries.take(sort_by_tag(entries))
                for start in range(0, len(entries), MAX_CLAIM_TAGS):
                    call = self._add_call(
                        Stage.FREED, shard, entries[start : start + MAX_CLAIM_TAGS], slack_seconds
                    )
                    tasks.create_task(self._claim_entries(call, -1, slack_seconds))

    def _is_waiting_for_recheck(self) -> bool:
        """A client with a record that is certainly not done cannot end, whatever the other answers are."""
        watcher = self._watcher
        return (
            watcher.record_count >= self._settings.max_contested_record_count
            or self._minimum_size.is_blocking(self.hot_queue)
            or (watcher.is_client_idle and watcher.contested.is_every_claim_outdated)
        )

    def _may_claim(self) -> bool:
        return bool(
            self.max_update_records
            and self.calls.active_call_count < self._settings.max_claims_in_flight
            and self.session.is_lease_valid
        )

    def _choose_claim(self) -> Choice | None:
        """Return the next claim, if one is due."""
        if not self._may_claim():
            return None
        if choice := self._choose_takeover():
            return choice
        if self._needs_records():
            for stage in [Stage.UNIQUE, Stage.SHARED] if self._can_claim_shared() else [Stage.UNIQUE]:
                if (order_index := self._find_shard_index(stage)) is not None:
                    return Choice(stage, order_index, self._target_win_count)
        return None

    def _choose_takeover(self) -> Choice | None:
        """Claim a share of the oldest freed records, or what the trainer lacks if that is more."""
        backlog, is_delayed = self._backlog, self._minimum_size.delays_freed_claims(self.hot_queue)
        if not (freed_count := backlog.total_counts[Stage.FREED]):
            return None
        is_answering = (self.calls.stalled_call_counts == 0) & ~self._is_probing
        expiry_times = np.where(is_answering, backlog.expiry_times.oldest_times, math.inf)[self._shard_order]
        if expiry_times[order_index := int(expiry_times.argmin())] == math.inf:
            return None
        shard, in_flight_count = int(self._shard_order[order_index]), self.calls.active_record_count
        claimed_count = len(self.hot_queue) + in_flight_count
        win_count = self._share.count_claimable_records(shard, claimed_count)
        if win_count < math.inf:
            if (turn_count := self._minimum_size.count_records_in_turn(self.hot_queue, shard)) is not None:
                return Choice(Stage.FREED, order_index, turn_count) if turn_count else None
            if is_delayed:
                return None
        if not self.exceeds_near_supply(freed_count + in_flight_count + self._recent_takeover_count):
            return Choice(Stage.FREED, order_index, freed_count)  # A delay would let all holders race.
        min_count: float = max(1, self.min_entry_count)
        if self.is_batch_incomplete or not self._share.has_rate:
            min_count = max(min_count, self._lookahead_count)
        win_count = min(max(win_count, min_count - claimed_count), self._share.count_due_records(shard))
        return Choice(Stage.FREED, order_index, win_count) if win_count >= 1 else None

    def _can_claim_shared(self) -> bool:
        """A claim of shared records must not overtake the last claims of unique ones."""
        return self._backlog.is_shared_claimable and (
            self._backlog.is_tagging
            or not any(c.stage == Stage.UNIQUE and not c.is_stalled for c in self.calls.calls)
        )

    def _needs_records(self) -> bool:
        settings, in_flight_count = self._settings, self.calls.active_record_count
        max_count = max(self.max_update_records, self._target_win_count)
        # After a run of losses the claims in flight may all win, which would leave a mirror without work.
        expected_count = max(self._win_ratio, _MIN_EXPECTED_WIN_RATIO) * in_flight_count
        return (
            len(self.hot_queue) + expected_count < self._lookahead_count
            and in_flight_count < max_count
            and self._watcher.record_count < settings.max_contested_record_count
        )

    @property
    def _lookahead_count(self) -> float:
        """The length to which the hot queue is refilled."""
        max_count = max(self.max_update_records, self._target_win_count)
        count = min(max_count, max(self._consumption.recent_record_count, self._target_win_count / 2))
        return max(count, self._minimum_size.required_count)

    @property
    def _base_claim_count(self) -> int:
        return min(self._settings.claim_tag_count, self.max_update_records)

    @property
    def _max_claim_count(self) -> int:
        return min(_MAX_CLAIM_GROWTH_FACTOR * self._settings.claim_tag_count, MAX_CLAIM_TAGS)

    @property
    def _target_win_count(self) -> int:
        """The records that one claim should add to the hot queue."""
        grown_count = min(
            int(_CLAIM_LOOKAHEAD_FRACTION * self._consumption.recent_record_count), self._max_claim_count
        )
        return max(self._base_claim_count, grown_count)

    def _find_shard_index(self, stage: Stage) -> int | None:
        if not self._backlog.total_counts[stage]:
            return None
        order_index = self._order_index % len(self._shard_order)
        shard = self._shard_order[order_index]
        if self._backlog.counts[stage, shard] and not (
            self.calls.stalled_call_counts[shard] or self._is_probing[shard]
        ):
            return order_index  # The usual case, without work per shard.
        is_eligible = (self._backlog.counts[stage] > 0) & (self.calls.stalled_call_counts == 0)
        indexes = (is_eligible & ~self._is_probing)[self._shard_order].nonzero()[0]
        return int(indexes[indexes.searchsorted(self._order_index) % len(indexes)]) if len(indexes) else None

    def _compute_slack_seconds(self) -> float:
        if self.is_batch_incomplete:
            return 0.0
        supply_seconds = self._consumption.estimate_supply_seconds(len(self.hot_queue))
        return min(_MAX_SLACK_SECONDS, _SLACK_SUPPLY_FRACTION * self._win_ratio * supply_seconds)

    def _count_claim_tags(self, choice: Choice) -> int:
        (stage, _, win_count), settings = choice, self._settings
        win_ratio = 1.0 if stage == Stage.FREED else self._win_ratio
        tag_count = max(settings.claim_tag_count, self._target_win_count)
        # Small updates make small claims, which grow while most tags turn out done or contested.
        tag_count = round(min(tag_count, win_count / max(win_ratio, 1 / tag_count)))
        may_grow = settings.unique_first and self.max_update_records >= settings.claim_tag_count
        if stage == Stage.UNIQUE and may_grow and self._consumption.seconds_per_record:
            unique_count = min(
                UNIQUE_CLAIM_SECONDS / self._consumption.seconds_per_record,
                _MAX_UNIQUE_CLAIM_FRACTION * self._backlog.total_counts[stage],
                self._max_claim_count,
            )
            tag_count = max(tag_count, int(unique_count))
        return tag_count

    def _add_call(self, stage: Stage, shard: int, entries: Entries, slack_seconds: float) -> ShardCall:
        # If every shard is slow, moving on only adds claims, so each stalled shard doubles the timeout.
        stall_factor = min(2**self.calls.stalled_shard_count, _MAX_STALL_FACTOR)
        stall_seconds = self._settings.stall_seconds * stall_factor + slack_seconds / 2
        return self.calls.add_call(stage, shard, entries, stall_seconds)

    def _advance_shard_walk(self, order_index: int, record_count: int) -> None:
        """Stay on a shard for at least one update's records, so that an update draws on few shards."""
        if order_index != self._order_index:
            self._order_index, self._visit_record_count = order_index, 0
        self._visit_record_count += record_count
        visit_limit = max(self.max_update_records, _MIN_CLAIMS_PER_SHARD_VISIT * self._base_claim_count)
        if self._visit_record_count >= visit_limit:
            self._order_index, self._visit_record_count = order_index + 1, 0

    async def _claim_entries(self, call: ShardCall, search_count: int, slack_seconds: float) -> None:
        stage = call.stage
        # While the source loads, each search would first sort the newest keys of the index.
        if self._duplicate_fraction >= _MIN_DUPLICATE_FRACTION and not self._backlog.is_loading:
            async for duplicates in self._backlog.iter_removed_duplicates(call.shard, call.entries["tag"]):
                call.entries = np.concatenate([call.entries, duplicates])
            call.entries = call.entries.take(sort_by_tag(call.entries))
        # There is no timeout: an unanswered claim may have been granted, so it must be asked again.
        with contextlib.suppress(SessionExpiredError):
            outcome = await self.session.claim(
                call.shard,
                call.entries["tag"],
                skip_disk_reads=stage == Stage.UNIQUE,
                slack_seconds=slack_seconds,
                report_takeovers=stage == Stage.FREED,
            )
            won, done_count = self._sort_answers(call, outcome, search_count)
            won = self._queue_won_entries(call.shard, won)
            if len(outcome.offsets):
                duplicate_fraction = 1 - len(won) / len(outcome.offsets)
                self._duplicate_fraction = (self._duplicate_fraction + duplicate_fraction) / 2
            if stage == Stage.FREED:
                self._count_takeovers(won, outcome.takeover_offsets)
            self._record_win_ratio(stage, len(won) / call.tag_count, len(call.entries), done_count)

    def _sort_answers(self, call: ShardCall, outcome: ClaimOutcome, search_count: int) -> tuple[Entries, int]:
        """End `call` and queue its losses. Return the won entries, and the count of done or unread ones."""
        self.calls.remove_call(call)
        backlog, shard, entries = self._backlog, call.shard, call.entries
        backlog.record_saved_position(shard, outcome.ledger_position)
        won = entries.compress(outcome.states == TagState.WON)
        won["offset"] = outcome.offsets
        if len(outcome.claim_ids):
            contested = entries.compress(outcome.states == TagState.CONTESTED)
            self._watcher.add_entries(shard, contested, outcome.claim_ids, outcome.ledger_position)
        if len(unread := entries.compress(outcome.states == TagState.UNREAD)):
            has_missed_search = backlog.search_counts[shard] != search_count or search_count % 2
            backlog.append_entries(Stage.FREED if has_missed_search else Stage.SHARED, shard, unread)
        done = entries.compress(outcome.states == TagState.DONE)
        if len(outcome.offsets) + len(outcome.claim_ids) + len(unread) + len(done) < len(entries):
            excluded = entries.compress(outcome.states == TagState.EXCLUDED)
            backlog.add_excluded_entries(shard, excluded, outcome.ledger_position)
        backlog.set_states(done, RecordState.DONE)
        backlog.skipped_record_count += len(done)
        return won, len(done) + len(unread)

    def _count_takeovers(self, won: Entries, takeover_offsets: np.typing.NDArray[np.uint32]) -> None:
        self._recent_takeover_count += len(won)
        self._backlog.taken_over_record_count += int(np.isin(won["offset"], takeover_offsets).sum())

    def _record_win_ratio(self, stage: Stage, win_ratio: float, tag_count: int, done_count: int) -> None:
        if stage != Stage.FREED:
            self._win_ratio = (self._win_ratio + win_ratio) / 2
            self._done_sweep.record_claim(stage, tag_count, done_count)
        self._backlog.changed.notify_waiters()

    def _list_next_shards(self) -> np.typing.NDArray[np.intp]:
        return np.roll(self._shard_order, -self._order_index)

    def _restore_source_order(self, entries: Entries) -> Entries:
        return entries if self._settings.shuffle else entries.take(entries["record_index"].argsort())

    def _mark_done_duplicates(self, shard: int) -> None:
        duplicates = self._offset_filters[shard].pop_done_duplicates()
        self._backlog.set_states(duplicates, RecordState.DONE)

    def _handle_stall(self) -> None:
        self._needs_probes = True
        self._stalled.notify_waiters()

    async def _probe_after_stalls(self, tasks: asyncio.TaskGroup) -> None:
        """Find which of the next shards answer, with a call that grants nothing.

        Trying each with a claim would take a timeout per unreachable shard, and would hold one claim
        per shard when an outage ends.
        """
        while True:
            await self._stalled.wait_until(lambda: self._needs_probes)
            self._needs_probes = False
            next_shards = self._list_next_shards()
            for shard in next_shards[~self._is_probing[next_shards]][:_MAX_PROBES_PER_STALL].tolist():
                self._is_probing[shard] = True
                tasks.create_task(self._probe_shard(shard))
            self._backlog.changed.notify_waiters()

    async def _probe_shard(self, shard: int) -> None:
        await self._router.call_leader(WaitUntilSaved(shard, 0, 0.0))
        self._is_probing[shard] = False
        self._backlog.changed.notify_waiters()
