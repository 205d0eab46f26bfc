"""Registers tagged records, which sorts them into done, unique and shared."""

import asyncio

import numpy as np

from bodega.client.history import HistoryVerifier
from bodega.client.pipeline.backlog import Backlog, Stage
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
        self.calls = ShardCalls(backlog.shard_count, backlog.changed.notify_waiters)

    def is_progressing(self) -> bool:
        """Whether more records are being tagged, or registered on a shard that answers."""
        return bool(
            self._backlog.is_tagging or self.calls.active_call_count or self._choose_shard() is not None
        )

    async def run(self) -> None:
        backlog, settings = self._backlog, self._settings
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._admit_shared_records())
                tasks.create_task(self._refill_tokens())
                while True:
                    await backlog.changed.wait_until(lambda: self._choose_shard() is not None)
                    while (shard := self._choose_shard()) is not None:
                        self._is_idle[shard] = False
                        entries = backlog.pop_entries(Stage.UNREGISTERED, shard, settings.register_tag_count)
                        self._token_count = max(0, self._token_count - 1)
                        stall_seconds = settings.stall_seconds * (1 + len(entries) // _TAGS_PER_STALL_TIMEOUT)
                        call = self.calls.add_call(shard, entries, stall_seconds)
                        tasks.create_task(self._register_entries(call))
        finally:
            self.calls.remove_all_calls()

    def _choose_shard(self) -> int | None:
        backlog, settings = self._backlog, self._settings
        if (
            not backlog.total_counts[Stage.UNREGISTERED]
            or self.calls.active_call_count >= settings.max_registrations_in_flight
        ):
            return None
        counts = backlog.counts[Stage.UNREGISTERED] * self._is_idle
        shard = int(counts.argmax())
        claimable_count = backlog.total_counts[Stage.UNIQUE] + backlog.total_counts[Stage.SHARED]
        is_urgent = self._token_count > 0 and claimable_count < 2 * settings.claim_tag_count
        min_count = 1 if is_urgent or not backlog.is_tagging else settings.register_tag_count
        return shard if counts[shard] >= min_count else None

    async def _refill_tokens(self) -> None:
        backlog = self._backlog
        while backlog.is_tagging:
            await asyncio.sleep(1 / _PARTIAL_REQUESTS_PER_SECOND)
            self._token_count = min(self._token_count + 1, self._max_token_count)
            if self._token_count == 1:
                backlog.changed.notify_waiters()

    async def _register_entries(self, call: ShardCall) -> None:
        backlog, shard, entries = self._backlog, call.shard, call.entries
        request = RegisterTags(shard, entries["tag"].tobytes())
        result = await self._router.call_leader(request)
        self._history.observe_mark(result.mark)
        self.calls.remove_call(call)
        self._is_idle[shard] = True
        sharing = np.frombuffer(result.sharing, np.uint8)
        states = np.full(len(entries), RecordState.UNIQUE, np.uint8)
        states[(sharing == Sharing.SHARED) & self._settings.unique_first] = RecordState.SHARED
        states[sharing == Sharing.DONE] = RecordState.DONE
        backlog.set_states(entries, states)
        backlog.count_registered_records(states)
        backlog.append_entries(Stage.UNIQUE, shard, entries.compress(states == RecordState.UNIQUE))
        backlog.append_entries(Stage.SHARED, shard, entries.compress(states == RecordState.SHARED))

    async def _admit_shared_records(self) -> None:
        backlog = self._backlog
        await backlog.changed.wait_until(lambda: backlog.registered_record_count)
        await backlog.changed.wait_until(
            lambda: not self.is_progressing(), self._settings.shared_delay_seconds
        )
        backlog.is_shared_claimable = True
        backlog.changed.notify_waiters()
