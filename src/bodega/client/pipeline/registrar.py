"""Registers tagged records, which sorts them into done, unique and shared."""

import asyncio

import numpy as np

from bodega.client.history import HistoryVerifier
from bodega.client.pipeline.backlog import Backlog, Stage
from bodega.client.pipeline.shard_calls import ShardCall, ShardCalls
from bodega.client.settings import ClientSettings
from bodega.protocol.shard_messages import RegisterTags, Sharing
from bodega.transport.router import Router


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
                tasks.create_task(self._release_shared_records())
                while True:
                    await backlog.changed.wait_until(lambda: self._choose_shard() is not None)
                    while (shard := self._choose_shard()) is not None:
                        self._is_idle[shard] = False
                        entries = backlog.pop_entries(Stage.UNREGISTERED, shard, settings.register_tag_count)
                        call = self.calls.add_call(shard, entries, settings.stall_seconds)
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
        can_wait = backlog.is_tagging and claimable_count >= 2 * settings.claim_tag_count
        return shard if counts[shard] >= (settings.min_register_tag_count if can_wait else 1) else None

    async def _register_entries(self, call: ShardCall) -> None:
        backlog, shard, entries = self._backlog, call.shard, call.entries
        request = RegisterTags(shard, entries["tag"].tobytes())
        result = await self._router.call_leader(request)
        self._history.observe_mark(result.mark)
        self.calls.remove_call(call)
        self._is_idle[shard] = True
        sharing = np.frombuffer(result.sharing, np.uint8)
        is_done = sharing == Sharing.DONE
        is_deferred = (sharing == Sharing.SHARED) & self._settings.unique_first
        backlog.registered_record_count += len(entries)
        backlog.skipped_record_count += int(np.count_nonzero(is_done))
        backlog.append_entries(Stage.UNIQUE, shard, entries.compress(~(is_done | is_deferred)))
        backlog.append_entries(Stage.SHARED, shard, entries.compress(is_deferred))

    async def _release_shared_records(self) -> None:
        backlog = self._backlog
        await backlog.changed.wait_until(lambda: backlog.registered_record_count)
        await backlog.changed.wait_until(
            lambda: not self.is_progressing(), self._settings.shared_delay_seconds
        )
        backlog.is_shared_claimable = True
        backlog.changed.notify_waiters()
