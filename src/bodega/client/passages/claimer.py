"""Claims passages by stretch, so that documents reach one trainer in one piece (journal/passage-claims.md).

Shards decide independently, so two members that claimed a document at once would each win some of its shards.
A *round* therefore claims one leader per stretch first. The leader's winner claims the rest at once, and its
loser only after a delay. This affects only who gets a passage: each is still an ordinary claim.
"""

import asyncio
import contextlib
import dataclasses
import math
from typing import Any

import numpy as np
import numpy.typing as npt

from bodega.client.passages.backlog import REGION_LENGTH, PassageBacklog
from bodega.client.passages.segment_queue import SegmentQueue, measure_passages
from bodega.client.passages.stretches import Stretches, list_stretches, select_leaders
from bodega.client.pipeline.backlog import UNASKED_STAGES, Stage, sort_by_tag, split_by_shard
from bodega.client.pipeline.claimer import UNIQUE_CLAIM_SECONDS, Choice, Claimer
from bodega.client.pipeline.record_queue import Entries, decode_entries
from bodega.client.pipeline.shard_calls import ShardCall
from bodega.client.settings import PASSAGES_PER_RECORD
from bodega.protocol.errors import SessionExpiredError
from bodega.protocol.limits import MAX_CLAIM_TAGS, SHARE_SECONDS
from bodega.protocol.shard_messages import TagState

# The winner's claim of the rest, with its slack, has arrived by then. The delay leaves time for P4.
_DEFERRAL_SECONDS = 3.0
_MAX_FOLLOWING_SLACK_SECONDS = 1.0
_MAX_DUE_SECONDS = 2.0  # Deferred passages then wait this long to share the requests of another round.
_MAX_UNIQUE_FRACTION = 1 / 4  # Of those that remain, in a round that is larger than a task.
_MAX_LEADER_COUNT = 2  # Per stretch. A leader that is done or excluded decides nothing.
# The shards report an expiry separately. A takeover waits this long, so that it finds whole stretches.
_GATHERING_SECONDS = 0.5
_MAX_ROUND_COUNT = 2**18  # Passages.


@dataclasses.dataclass(eq=False)
class _Round:
    stage: Stage
    unasked: Entries = dataclasses.field(default_factory=lambda: decode_entries(b""))
    # They reach the hot queue together, so that a tag's duplicates all lose to the same document.
    won: list[Entries] = dataclasses.field(default_factory=list)
    takeover_offsets: dict[int, list[npt.NDArray[np.uint32]]] = dataclasses.field(default_factory=dict)
    asked_count: int = 0
    done_count: int = 0
    is_deferred: bool = False
    has_freed_entries: bool = False


class PassageClaimer(Claimer):
    """It runs one round at a time, apart from deferred ones."""

    _backlog: PassageBacklog
    hot_queue: SegmentQueue

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._corpus = None  # Equal passages in other documents are other rows, so none is declined unseen.
        generator = self._router.runtime.random if self._settings.shuffle else None
        self.hot_queue = SegmentQueue(self._backlog.documents, generator, self._measure_passages)
        self._rounds: list[_Round] = []
        self._due_rounds: list[_Round] = []  # Deferred ones whose delay has passed.
        self._gathering_timer: asyncio.TimerHandle | None = None

    def _measure_passages(self, document_count: int, passage_count: int) -> int:
        min_count = self._settings.min_update_records
        return measure_passages(document_count, passage_count, min_count, self.max_update_records)

    def is_progressing(self) -> bool:
        is_gathering = self._gathering_timer is not None
        return is_gathering or self._has_running_round() or super().is_progressing()

    def list_held_shards(self) -> list[int]:
        return list(range(self._backlog.shard_count)) if self._rounds else super().list_held_shards()

    def _sort_hot_queue(self, max_count: int) -> None:
        """The queue orders its segments itself."""

    @property
    def min_entry_count(self) -> int:
        """This many passages have the minimum size, even if they are of one document."""
        return min(PASSAGES_PER_RECORD * self._minimum_size.required_count, -(-self.max_update_records // 2))

    def requeue_records(self) -> None:
        for claim_round in self._rounds:
            entries = np.concatenate([claim_round.unasked, *claim_round.won])
            expiry_time = (
                -math.inf if claim_round.stage == Stage.FREED else None
            )  # A deadline must not restart.
            self._backlog.distribute_entries(Stage.FREED, entries, expiry_time)
        self._rounds = []
        super().requeue_records()

    def _has_running_round(self) -> bool:
        return any(not claim_round.is_deferred for claim_round in self._rounds)

    def _is_starved(self) -> bool:
        return self.is_batch_incomplete or (self._minimum_size.is_waiting and self._is_below_minimum())

    def _is_below_minimum(self) -> bool:
        return self.hot_queue.measure_size() < max(1, self._minimum_size.required_count)

    def _needs_records(self) -> bool:
        """A round leaves a stalled shard's passages out, which cuts its documents."""
        if self.calls.stalled_shard_count and not self._is_starved():
            return False
        has_room = self._watcher.record_count < self._settings.max_contested_record_count
        return has_room and (len(self.hot_queue) < self._lookahead_count or self._is_below_minimum())

    def _find_shard_index(self, stage: Stage) -> int | None:
        order_index = super()._find_shard_index(stage)
        if order_index is None or stage == Stage.FREED:
            return order_index
        return order_index if self._backlog.has_open_regions(stage, self._count_ready_regions()) else None

    def _count_ready_regions(self) -> int:
        """Documents that lack a stalled shard's answer count only when the trainer has nothing else."""
        backlog = self._backlog
        count = backlog.count_ready_regions(skips_stalled_shards=False)
        if not backlog.registrations.stalled_shard_count or not self._is_starved():
            return count
        has_others = any(backlog.has_open_regions(stage, count) for stage in UNASKED_STAGES)
        return count if has_others else backlog.count_ready_regions(skips_stalled_shards=True)

    def _choose_claim(self) -> Choice | None:
        return None if self._has_running_round() else super()._choose_claim()

    def _choose_takeover(self) -> Choice | None:
        if (choice := super()._choose_takeover()) is None:
            return None
        loop, shard = asyncio.get_running_loop(), int(self._shard_order[choice.order_index])
        start_time = float(self._backlog.expiry_times.oldest_times[shard]) + _GATHERING_SECONDS
        if start_time > loop.time():
            self._gathering_timer = self._gathering_timer or loop.call_at(start_time, self._end_gathering)
            return None
        # Each round filters all freed passages, so it takes this client's whole share, of all shards.
        share_count = self._share.count_claimable_records(shard, len(self.hot_queue))
        needed_count = self._lookahead_count if self._is_starved() else 0
        times, max_time = self._backlog.expiry_times, max(start_time, loop.time() - SHARE_SECONDS)
        shards = np.flatnonzero(times.oldest_times <= max_time).tolist()
        due_count = sum(times.count_oldest_records(other, max_time) for other in shards)
        return choice._replace(
            win_count=max(choice.win_count, min(max(share_count, needed_count), due_count))
        )

    def _end_gathering(self) -> None:
        self._gathering_timer = None
        self._backlog.changed.notify_waiters()

    def _start_claim(self, tasks: asyncio.TaskGroup, choice: Choice, slack_seconds: float) -> None:
        self._rounds.append(claim_round := _Round(choice.stage))
        tasks.create_task(self._run_round(tasks, claim_round, choice, slack_seconds))

    def _count_round_passages(self, choice: Choice) -> int:
        """A round makes a claim per shard, so it is as large as those claims would be, within limits."""
        if choice.stage == Stage.FREED:
            return int(min(choice.win_count, _MAX_ROUND_COUNT))
        tag_count = self._count_claim_tags(choice)
        max_count = self.max_update_records / max(self._win_ratio, 0.25)
        if choice.stage == Stage.UNIQUE and (seconds := self._consumption.seconds_per_record):
            remaining_count = self._backlog.total_counts[Stage.UNIQUE]
            max_count = max(
                max_count, min(UNIQUE_CLAIM_SECONDS / seconds, _MAX_UNIQUE_FRACTION * remaining_count)
            )
        return int(
            min(max(tag_count, min(tag_count * self._backlog.shard_count, max_count)), _MAX_ROUND_COUNT)
        )

    async def _run_round(
        self, tasks: asyncio.TaskGroup, claim_round: _Round, choice: Choice, slack_seconds: float
    ) -> None:
        stretches = await self._collect_entries(claim_round, choice)
        is_undecided = np.ones(len(stretches.starts), np.bool_)
        is_lost = ~is_undecided
        for _ in range(_MAX_LEADER_COUNT):
            self._park_stalled_entries(claim_round)
            numbers = stretches.find_stretches(claim_round.unasked)
            is_leader = select_leaders(claim_round.unasked, numbers) & is_undecided[numbers]
            states = await self._claim_selection(tasks, claim_round, is_leader, slack_seconds)
            is_undecided[numbers[is_leader]] = (states == TagState.DONE) | (states == TagState.EXCLUDED)
            is_lost[numbers[is_leader]] = states == TagState.CONTESTED
            slack_seconds = min(slack_seconds, _MAX_FOLLOWING_SLACK_SECONDS)
            if 2 * np.count_nonzero(is_undecided) > len(states) > _MAX_LEADER_COUNT:
                break  # The round is stale, and the next leaders would be done too.
        if (is_deferred := is_lost[stretches.find_stretches(claim_round.unasked)]).any():
            self._rounds.append(
                deferred := _Round(claim_round.stage, claim_round.unasked.compress(is_deferred))
            )
            deferred.is_deferred, claim_round.unasked = True, claim_round.unasked.compress(~is_deferred)
            tasks.create_task(self._run_deferred_round(tasks, deferred))
        won_count = await self._finish_round(tasks, claim_round, slack_seconds)
        if tag_count := claim_round.asked_count:
            self._record_win_ratio(
                claim_round.stage, won_count / tag_count, tag_count, claim_round.done_count
            )

    async def _run_deferred_round(self, tasks: asyncio.TaskGroup, claim_round: _Round) -> None:
        # The jitter separates two losers whose leader was held for another document.
        await asyncio.sleep(_DEFERRAL_SECONDS * (1 + self._router.runtime.random.random() / 3))
        self._due_rounds.append(claim_round)
        changed = self._backlog.changed
        if claim_round.stage != Stage.FREED:
            await changed.wait_until(self._is_starved, _MAX_DUE_SECONDS)
        await changed.wait_until(lambda: self.max_update_records and self.session.is_lease_valid)
        if claim_round in self._due_rounds:
            self._due_rounds.remove(claim_round)
            await self._finish_round(tasks, claim_round, 0.0)

    async def _finish_round(self, tasks: asyncio.TaskGroup, claim_round: _Round, slack_seconds: float) -> int:
        """Claim the remaining passages, and return how many the round adds to the hot queue."""
        while self._due_rounds:
            self._rounds.remove(due_round := self._due_rounds.pop())
            claim_round.unasked = np.concatenate([claim_round.unasked, due_round.unasked])
            claim_round.has_freed_entries = True
        self._park_stalled_entries(claim_round)
        await self._claim_selection(
            tasks, claim_round, np.ones(len(claim_round.unasked), np.bool_), slack_seconds
        )
        self._rounds.remove(claim_round)
        return self._publish_entries(claim_round)

    async def _collect_entries(self, claim_round: _Round, choice: Choice) -> Stretches:
        """Move whole stretches from the backlog to `claim_round`."""
        backlog, stage, count = self._backlog, choice.stage, max(1, self._count_round_passages(choice))
        task_size, is_takeover = self.max_update_records, stage == Stage.FREED
        takes_all = is_takeover and count >= backlog.total_counts[stage]
        if takes_all:
            # A few freed passages of many stretches would otherwise take a round each.
            shards = np.flatnonzero((backlog.counts[stage] > 0) & (self.calls.stalled_call_counts == 0))
            parts = [backlog.peek_freed_entries(shard, count) for shard in shards.tolist()]
            seeds, count = np.concatenate([decode_entries(b""), *parts]), max(count, task_size // 2)
        elif is_takeover:
            seeds = backlog.peek_freed_entries(int(self._shard_order[choice.order_index]), count)
        else:
            seeds = await backlog.draw_seeds(
                stage, self._count_ready_regions(), 2 * count // REGION_LENGTH + 1
            )
        stretches = list_stretches(backlog.documents, seeds, task_size)
        numbers, first_positions, seed_counts = np.unique(
            stretches.find_stretches(seeds), return_index=True, return_counts=True
        )
        sizes = stretches.ends - stretches.starts
        if is_takeover and not takes_all and backlog.counts[stage].max() <= count:
            # The seeds are one shard's share.
            sizes = np.minimum(sizes, seed_counts * backlog.shard_count)
        order = first_positions.argsort()
        stretches = stretches.select_stretches(
            numbers[order[: sizes[order].cumsum().searchsorted(count) + 1]]
        )
        if is_takeover:
            # A freed sentence may occur in very many documents, of which only the first is claimed with it.
            seeds = seeds.compress(stretches.match_entries(seeds))
            seeds = seeds.take(seeds["record_index"].argsort())
            first_seeds = seeds.take(np.unique(seeds["tag"][:, 0], return_index=True)[1])
            expanded = stretches.select_stretches(stretches.find_stretches(first_seeds))
            parts = [await backlog.remove_unasked_entries(expanded, (Stage.SHARED,))]
            parts.append(self._watcher.contested.remove_entries(stretches.match_entries))
        else:
            parts = [await backlog.remove_unasked_entries(stretches, UNASKED_STAGES)]
        parts.append(backlog.remove_freed_entries(stretches, self.calls.stalled_call_counts > 0))
        claim_round.has_freed_entries = is_takeover or len(parts[-1]) > 0
        # A few freed passages in each of many long stretches would take too many rounds for P4. So a round
        # with room also claims the overdue ones of other stretches, without those stretches' other passages.
        has_room = is_takeover and 2 * len(parts[-1]) < _MAX_ROUND_COUNT
        if has_room and len(overdue := self._peek_overdue_entries()):
            stretches = list_stretches(backlog.documents, np.concatenate([seeds, overdue]), task_size)
            parts.append(backlog.remove_freed_entries(stretches, self.calls.stalled_call_counts > 0))
        claim_round.unasked = np.concatenate(parts)
        return stretches

    def _peek_overdue_entries(self) -> Entries:
        """Return the freed entries whose deadline has passed, or at most `_MAX_ROUND_COUNT` of them."""
        times, max_time = self._backlog.expiry_times, asyncio.get_running_loop().time() - SHARE_SECONDS
        shards = np.flatnonzero((times.oldest_times <= max_time) & (self.calls.stalled_call_counts == 0))
        parts = [decode_entries(b"")]
        for shard in shards.tolist():
            count = min(times.count_oldest_records(shard, max_time), _MAX_ROUND_COUNT // len(shards))
            parts.append(self._backlog.peek_freed_entries(shard, count))
        return np.concatenate(parts)

    def _park_stalled_entries(self, claim_round: _Round) -> None:
        """They wait as freed records, which are claimed once their shard answers again."""
        if self.calls.stalled_shard_count:
            parts = [decode_entries(b"")]
            for shard, entries in split_by_shard(claim_round.unasked, self._backlog.shard_count):
                if self.calls.stalled_call_counts[shard]:
                    self._backlog.append_entries(Stage.FREED, shard, entries)
                else:
                    parts.append(entries)
            claim_round.unasked = np.concatenate(parts)

    async def _claim_selection(
        self,
        tasks: asyncio.TaskGroup,
        claim_round: _Round,
        is_selected: npt.NDArray[np.bool_],
        slack_seconds: float,
    ) -> npt.NDArray[np.uint8]:
        """Return the state of each selected entry. It is WON for those whose shard has stalled."""
        entries, claim_round.unasked = (
            claim_round.unasked.compress(is_selected),
            claim_round.unasked.compress(~is_selected),
        )
        entries["offset"] = np.arange(len(entries))
        states, calls = np.full(len(entries), TagState.WON, np.uint8), []
        claim_round.asked_count += len(entries)
        # The sort mixes the documents, so a request does not show which of its tags share one.
        for shard, shard_entries in split_by_shard(
            entries.take(sort_by_tag(entries)), self._backlog.shard_count
        ):
            for start in range(0, len(shard_entries), MAX_CLAIM_TAGS):
                part = shard_entries[start : start + MAX_CLAIM_TAGS]
                calls.append(call := self._add_call(claim_round.stage, shard, part, slack_seconds))
                tasks.create_task(self._claim_passages(claim_round, call, states, slack_seconds))
        await self._backlog.changed.wait_until(lambda: all(c.is_stalled or c.is_answered for c in calls))
        return states

    async def _claim_passages(
        self, claim_round: _Round, call: ShardCall, states: npt.NDArray[np.uint8], slack_seconds: float
    ) -> None:
        # Disk reads are never skipped, since an unread passage would cut its document.
        with contextlib.suppress(SessionExpiredError):
            is_freed = claim_round.has_freed_entries or claim_round.is_deferred
            outcome = await self.session.claim(
                call.shard, call.entries["tag"], slack_seconds=slack_seconds, report_takeovers=is_freed
            )
            states[call.entries["offset"]] = outcome.states
            won, done_count = self._sort_answers(call, outcome, search_count=-1)
            claim_round.won.append(won)
            claim_round.done_count += done_count
            if is_freed:
                claim_round.takeover_offsets.setdefault(call.shard, []).append(outcome.takeover_offsets)
            if claim_round not in self._rounds:
                self._publish_entries(claim_round)
            self._backlog.changed.notify_waiters()

    def _publish_entries(self, claim_round: _Round) -> int:
        won, claim_round.won = np.concatenate([decode_entries(b""), *claim_round.won]), []
        initial_count = len(self.hot_queue)
        for shard, entries in split_by_shard(
            won.take(won["record_index"].argsort()), self._backlog.shard_count
        ):
            distinct = self._queue_won_entries(shard, entries)
            if offsets := claim_round.takeover_offsets.pop(shard, None):
                self._count_takeovers(distinct, np.concatenate(offsets))
        self._backlog.changed.notify_waiters()
        return len(self.hot_queue) - initial_count
