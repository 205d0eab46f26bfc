"""Keeps a server from shortening a member's updates (journal/minimum-update-size.md).

A task starts only once the hot queue has the minimum, or all that remains. Members that wait for this may
each hold what the others wait for. So a waiting member closes its session after a timeout, and claims freed
records that cannot complete its minimum after a delay. Both favour the member that holds the most, which
therefore collects the shared records.

Members whose remainders overlap would still finish one at a time. So once per start, a member that others
wait for trains a *partial remainder* without its contested records, if it holds a large enough fraction.
"""

import asyncio
import logging
import random
from collections.abc import Callable

from bodega.client.pipeline.backlog import Backlog, Stage
from bodega.client.pipeline.claim_turns import ClaimTurns
from bodega.client.pipeline.record_queue import RecordQueue
from bodega.client.pipeline.shard_calls import ShardCalls
from bodega.client.pipeline.watcher import ClaimWatcher
from bodega.protocol.limits import MAX_UPDATE_RECORDS

logger = logging.getLogger(__name__)

# A gateway notifies its members within 15 s, so this delay leaves time for the takeover (P4).
_MAX_CLAIM_DELAY_SECONDS = 3.0
_JITTER_FRACTION = 0.15  # Separates members that hold equal counts.
# The newest waiter of a cycle has the shortest timeout, so the others' may grow.
_RELEASE_TIMEOUTS_SECONDS = (5.0, 20.0, 80.0, 320.0)
# A partial remainder exceeds this fraction of the minimum, or of the member's whole remainder. Only one of
# several mirrors can exceed the first, so their remainder normally stays whole.
_PARTIAL_FRACTION, _PARTIAL_FRACTION_AFTER_RELEASE = 1 / 2, 1 / 4


def balance_task_size(max_records: int, remaining_count: int, min_count: int, may_grow: bool = False) -> int:
    """Shorten the last task but one, so that the last one has `min_count` records too if that is possible.

    Otherwise, with `may_grow`, one task gets all remaining records.
    """
    if may_grow and max_records < remaining_count < 2 * min_count:
        return min(remaining_count, MAX_UPDATE_RECORDS)
    if min_count < max_records < remaining_count < max_records + min_count:
        return max(min_count, remaining_count - min_count)
    return max_records


class MinimumSize:
    """`count_unclaimed_records` counts the queued and contested records, and is infinite during tagging."""

    def __init__(
        self,
        min_count: int,
        backlog: Backlog,
        watcher: ClaimWatcher,
        generator: random.Random,
        count_unclaimed_records: Callable[[], float],
        declines_remainder: bool = False,
    ) -> None:
        self.required_count = 0  # Of the next task: the minimum, or its size if that is smaller.
        self.is_release_due = False  # The session must be closed.
        self._min_count = min_count
        self._backlog = backlog
        self._watcher = watcher
        self._random = generator
        self._count_unclaimed_records = count_unclaimed_records
        self._declines_remainder = declines_remainder
        self._has_trained_partial_remainder = False
        self.is_waiting = False
        self._release_count = 0  # Since the trainer began to wait.
        self._claim_timer: asyncio.TimerHandle | None = None
        self._is_claim_due = False
        self._turns: ClaimTurns | None = None
        self._released_record_count = 0  # At the latest release.
        self._timeout_index = 0  # Of that release.

    def start_waiting(self, max_records: int) -> None:
        self.required_count = min(self._min_count, max_records)
        self.is_waiting, self._release_count, self._turns = True, 0, None

    def stop_waiting(self) -> None:
        self.is_waiting = False
        self._backlog.changed.notify_waiters()

    def is_blocking(self, hot_queue: RecordQueue) -> bool:
        """Whether the trainer waits although the session holds records for it."""
        return self.is_waiting and 0 < hot_queue.measure_size() < self.required_count

    def is_remainder_due(self, hot_queue: RecordQueue, session_id: int) -> bool:
        """Whether the hot queue is below the minimum, and the member must not wait for further records."""
        if not self.is_blocking(hot_queue):
            return False
        if not (unclaimed_count := self._count_unclaimed_records()):
            return True
        if unclaimed_count != (contested_count := self._watcher.record_count):
            return False
        if self._declines_remainder:
            return hot_queue.measure_size(contested_count) < self.required_count
        if self._has_trained_partial_remainder or not self._watcher.has_demand(session_id):
            return False
        fraction = _PARTIAL_FRACTION_AFTER_RELEASE if self._release_count else _PARTIAL_FRACTION
        return (
            len(hot_queue) > fraction * (len(hot_queue) + contested_count)
            or hot_queue.measure_size() > fraction * self.required_count
        )

    def start_task(self, hot_queue: RecordQueue) -> int:
        """Return the number of entries in the task's partial remainder, or 0 for any other task."""
        if hot_queue.measure_size() >= self.required_count or not self._count_unclaimed_records():
            return 0
        self._has_trained_partial_remainder = True
        logger.info(
            "training %d records, fewer than the minimum of %d, because other members wait for them; "
            "those members hold this one's other %d records",
            len(hot_queue),
            self.required_count,
            self._watcher.record_count,
        )
        return len(hot_queue)

    def count_records_in_turn(self, hot_queue: RecordQueue, shard: int) -> int | None:
        """Return how many of the shard's freed records may be claimed, or None if no turn is needed.

        Records that would be a second small update go to any other holder first.
        """
        freed_count = self._backlog.total_counts[Stage.FREED]
        if (
            not self._has_trained_partial_remainder
            or hot_queue.measure_size(freed_count) >= self.required_count
        ):
            return None
        if not self.is_waiting:
            return 0
        if self._turns is None:
            size_fraction = (
                hot_queue.measure_size(freed_count + self._watcher.record_count) / self.required_count
            )
            self._turns = ClaimTurns(self._backlog, self._random, _MAX_CLAIM_DELAY_SECONDS, size_fraction)
        return self._turns.count_due_records(shard)

    def delays_freed_claims(self, hot_queue: RecordQueue) -> bool:
        freed_count = self._backlog.total_counts[Stage.FREED]
        is_insufficient = freed_count and hot_queue.measure_size(freed_count) < self.required_count
        is_waiting = self.is_waiting and not self._has_trained_partial_remainder
        if not (is_waiting and is_insufficient and self._watcher.record_count):
            if self._claim_timer:
                self._claim_timer.cancel()
            self._claim_timer, self._is_claim_due = None, False
            return False
        if self._claim_timer is None:
            delay_seconds = _MAX_CLAIM_DELAY_SECONDS * (1 - self._rank_queue(hot_queue))
            self._claim_timer = asyncio.get_running_loop().call_later(delay_seconds, self._allow_claims)
        return not self._is_claim_due

    async def schedule_release(
        self, hot_queue: RecordQueue, claims: ShardCalls, is_paused: Callable[[], bool]
    ) -> None:
        """Run once per session. Set `is_release_due` if it holds too few records for the whole timeout.

        A stalled claim may wait for the member's quota of open claims, which the held records count towards.
        """
        changed = self._backlog.changed

        def may_deadlock() -> bool:
            is_refused = bool(self._watcher.record_count or claims.stalled_shard_count)
            return self.is_blocking(hot_queue) and is_refused and not is_paused()

        def has_changed() -> bool:
            # Members that have claimed in turn finish one after another, and each one's update is progress.
            is_advancing = (
                self._has_trained_partial_remainder and self._backlog.skipped_record_count != skipped_count
            )
            return hot_queue.measure_size() != held_count or is_advancing or not self.is_waiting

        while not self.is_release_due:
            await changed.wait_until(may_deadlock)
            held_count, skipped_count = hot_queue.measure_size(), self._backlog.skipped_record_count
            is_unchanged = self._release_count and held_count == self._released_record_count
            index = min(self._timeout_index + 1, len(_RELEASE_TIMEOUTS_SECONDS) - 1) if is_unchanged else 0
            timeout_seconds = _RELEASE_TIMEOUTS_SECONDS[index]
            if not self._has_trained_partial_remainder:  # Otherwise all release together, and claim in turn.
                timeout_seconds *= 1 + self._rank_queue(hot_queue)
            await changed.wait_until(has_changed, timeout_seconds)
            await changed.wait_until(lambda: has_changed() or may_deadlock())
            self.is_release_due = not has_changed()
        if not self._release_count:
            logger.info(
                "waiting with %d records, fewer than the minimum of %d; other sessions hold %d more",
                held_count,
                self.required_count,
                self._watcher.record_count,
            )
        self._release_count += 1
        self._released_record_count, self._timeout_index = held_count, index
        changed.notify_waiters()

    def _rank_queue(self, hot_queue: RecordQueue) -> float:
        """Return a random value in [0, 1) that grows with the held fraction of the minimum."""
        held_fraction = hot_queue.measure_size() / self.required_count
        return (1 - _JITTER_FRACTION) * held_fraction + _JITTER_FRACTION * self._random.random()

    def _allow_claims(self) -> None:
        self._is_claim_due = True
        self._backlog.changed.notify_waiters()
