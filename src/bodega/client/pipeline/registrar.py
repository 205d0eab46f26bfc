"""Registers tagged records, which sorts them into done, unique and shared."""

import asyncio
import collections
import math

import numpy as np

from bodega.client.connection.history import HistoryVerifier
from bodega.client.pipeline.backlog import Backlog, Stage, sort_by_tag
from bodega.client.pipeline.record_queue import Entries
from bodega.client.pipeline.record_states import RecordState
from bodega.client.pipeline.shard_calls import ShardCall, ShardCalls
from bodega.client.settings import ClientSettings
from bodega.protocol.shard_messages import RegisterTags, Sharing
from bodega.transport.router import Router

# While more tags are coming, a request is sent before it is full only if the trainer is short of records.
# A trainer that is faster than its tagging always is, so a token bucket limits those requests. That delays
# its records, but does not lower their rate.
_PARTIAL_REQUESTS_PER_SECOND = 2.0
_PARTIAL_REQUEST_BURST_PER_SHARD = 2
_TAGS_PER_STALL_TIMEOUT = 4096  # A large request waits for its disk reads, which is no outage.
_OVERLOAD_MEMORY_SECONDS = 30.0  # Outlasts a change of leaders, which empties the queues.
FIRST_REQUEST_TAG_COUNT = 4000  # It needs no credit, so training starts however many members are joining.
_SLACK_SECONDS = 5.0  # Of all requests but the one that a trainer short of records waits for.
# The limit of calls grows to the number of answers in this time, up to this multiple of its setting. So the
# calls of all members exceed their settings by at most this much server time (journal/large-join.md).
_WINDOW_SECONDS = 2.0
_MAX_WINDOW_FACTOR = 8


class Registrar:
    """Keeps at most one call in flight per shard, and serves the fullest shard first."""

    def __init__(
        self, router: Router, backlog: Backlog, settings: ClientSettings, history: HistoryVerifier
    ) -> None:
        self._history = history
        self._router = router
        self._backlog = backlog
        self._settings = settings
        self._is_idle = np.ones(backlog.shard_count, np.bool_)
        self._max_token_count = self._token_count = _PARTIAL_REQUEST_BURST_PER_SHARD * backlog.shard_count
        self._overload_end_time = -math.inf
        max_window = _MAX_WINDOW_FACTOR * settings.max_registrations_in_flight
        self._answer_times = collections.deque[float](maxlen=max_window)  # Of full requests, oldest first.
        self._urgent_call: ShardCall | None = None
        self.calls = ShardCalls(backlog.shard_count, backlog.changed.notify_waiters)

    def is_progressing(self) -> bool:
        """Whether more records are being tagged, or registered on a shard that answers."""
        return bool(
            self._backlog.is_tagging or self.calls.active_call_count or self._choose_shard() is not None
        )

    async def run(self) -> None:
        backlog = self._backlog
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._admit_shared_records())
                tasks.create_task(self._refill_tokens())
                while True:
                    # Nothing signals that a queued call's shard has failed.
                    timeout_seconds = _SLACK_SECONDS if self.calls.calls else None
                    await backlog.changed.wait_until(
                        lambda: self._choose_shard() is not None, timeout_seconds
                    )
                    while (shard := self._choose_shard()) is not None:
                        tasks.create_task(self._register_entries(*self._prepare_call(shard)))
        finally:
            self.calls.remove_all_calls()

    def _prepare_call(self, shard: int) -> tuple[ShardCall, float]:
        """Also return its slack."""
        backlog, settings = self._backlog, self._settings
        self._is_idle[shard] = False
        if self._urgent_call is None and self._is_short_of_records():
            entries = self._pop_first_entries(shard)
        else:
            entries = backlog.pop_entries(Stage.UNREGISTERED, shard, settings.register_tag_count)
        self._token_count = max(0, self._token_count - 1)
        stall_seconds = settings.stall_seconds * (1 + len(entries) // _TAGS_PER_STALL_TIMEOUT)
        call = self.calls.add_call(Stage.UNREGISTERED, shard, entries, stall_seconds)
        if self._needs_urgent_call():
            self._urgent_call = call
            return call, 0.0
        return call, _SLACK_SECONDS

    def _pop_first_entries(self, shard: int) -> Entries:
        backlog, settings = self._backlog, self._settings
        entries = backlog.pop_entries(Stage.UNREGISTERED, shard, settings.register_tag_count)
        if len(entries) > FIRST_REQUEST_TAG_COUNT:
            entries = entries.take(entries["tag"][:, 1].astype(np.uint32).argsort())  # Tags are pseudorandom.
            backlog.append_entries(Stage.UNREGISTERED, shard, entries[FIRST_REQUEST_TAG_COUNT:])
        return entries[:FIRST_REQUEST_TAG_COUNT]

    def _is_short_of_records(self) -> bool:
        counts = self._backlog.total_counts
        return counts[Stage.UNIQUE] + counts[Stage.SHARED] < 2 * self._settings.claim_tag_count

    def _needs_urgent_call(self) -> bool:
        return self._is_short_of_records() and self._urgent_call not in self.calls.calls

    def _has_enough_calls(self) -> bool:
        """Stalled calls do not count, unless some wait for credit: all members would call every shard.

        A queued call may wait a minute for a sweep, so an urgent one is then allowed beyond the limit.
        """
        now = asyncio.get_running_loop().time()
        while self._answer_times and self._answer_times[0] < now - _WINDOW_SECONDS:
            self._answer_times.popleft()
        max_count = max(self._settings.max_registrations_in_flight, len(self._answer_times))
        if self._router.has_queued_call(RegisterTags, self._settings.stall_seconds):
            self._overload_end_time = now + _OVERLOAD_MEMORY_SECONDS
        if now < self._overload_end_time:
            return len(self.calls.calls) >= max_count + self._needs_urgent_call()
        return self.calls.active_call_count >= max_count

    def _choose_shard(self) -> int | None:
        backlog, settings = self._backlog, self._settings
        if not backlog.total_counts[Stage.UNREGISTERED] or self._has_enough_calls():
            return None
        counts = backlog.counts[Stage.UNREGISTERED] * self._is_idle
        shard = int(counts.argmax())
        is_urgent = self._token_count > 0 and self._is_short_of_records()
        min_count = 1 if is_urgent or not backlog.is_tagging else settings.register_tag_count
        return shard if counts[shard] >= min_count else None

    async def _refill_tokens(self) -> None:
        backlog = self._backlog
        while backlog.is_tagging:
            await asyncio.sleep(1 / _PARTIAL_REQUESTS_PER_SECOND)
            self._token_count = min(self._token_count + 1, self._max_token_count)
            if self._token_count == 1:
                backlog.changed.notify_waiters()

    async def _register_entries(self, call: ShardCall, slack_seconds: float) -> None:
        backlog, shard, entries = self._backlog, call.shard, call.entries
        order = sort_by_tag(entries)
        request = RegisterTags(shard, entries["tag"].take(order, axis=0).tobytes(), report_exclusions=True)
        result = await self._router.call_leader(request, slack_seconds=slack_seconds)
        self._history.observe_mark(result.mark)
        self.calls.remove_call(call)
        self._is_idle[shard] = True
        if len(entries) == self._settings.register_tag_count:
            self._answer_times.append(asyncio.get_running_loop().time())
        sharing = np.empty(len(entries), np.uint8)  # The queues keep the source's order, for its reads.
        sharing[order] = np.frombuffer(result.sharing, np.uint8)
        states = np.full(len(entries), RecordState.UNIQUE, np.uint8)
        states[(sharing == Sharing.SHARED) & self._settings.unique_first] = RecordState.SHARED
        states[sharing == Sharing.DONE] = RecordState.DONE
        backlog.set_states(entries, states)
        backlog.count_registered_records(states)
        if Sharing.EXCLUDED in result.sharing:
            is_excluded = sharing == Sharing.EXCLUDED
            backlog.add_excluded_entries(shard, entries.compress(is_excluded), result.ledger_position)
            states[is_excluded] = RecordState.UNREGISTERED
        backlog.append_new_entries(Stage.UNIQUE, shard, entries.compress(states == RecordState.UNIQUE))
        backlog.append_new_entries(Stage.SHARED, shard, entries.compress(states == RecordState.SHARED))

    async def _admit_shared_records(self) -> None:
        backlog = self._backlog
        await backlog.changed.wait_until(lambda: backlog.registered_record_count)
        await backlog.changed.wait_until(
            lambda: not self.is_progressing(), self._settings.shared_delay_seconds
        )
        backlog.is_shared_claimable = True
        backlog.changed.notify_waiters()
