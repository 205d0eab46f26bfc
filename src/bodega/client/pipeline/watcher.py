"""The contested part of the cold queue: records wait here until the claim that holds them ends."""

import asyncio

import numpy as np
import numpy.typing as npt

from bodega.client.pipeline.backlog import Backlog, Stage
from bodega.client.pipeline.record_queue import Entries, decode_entries
from bodega.client.settings import ClientSettings
from bodega.protocol.limits import MAX_WATCHED_CLAIMS
from bodega.protocol.shard_messages import WatchClaims
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.router import Router


class _ContestedRecords:
    def __init__(self) -> None:
        self.entries = bytearray()
        self.claim_ids = bytearray()  # One uint64 per entry.
        self.is_watch_stale = False  # The running watch lacks some claims, or wake_on_done.
        self.changed = ChangeSignal()

    def mark_watch_stale(self) -> None:
        self.is_watch_stale = True
        self.changed.notify_waiters()

    def copy_claim_ids(self) -> npt.NDArray[np.uint64]:
        return np.frombuffer(bytes(self.claim_ids), "<u8")


class ClaimWatcher:
    """Runs one long poll per shard that has contested records, whichever session is open."""

    def __init__(self, router: Router, backlog: Backlog, settings: ClientSettings) -> None:
        self._router = router
        self._backlog = backlog
        self._settings = settings
        self._shards = [_ContestedRecords() for _ in range(backlog.shard_count)]
        self._is_client_idle = False
        self.record_count = 0

    def add_entries(self, shard: int, entries: Entries, claim_ids: npt.NDArray[np.uint64]) -> None:
        contested = self._shards[shard]
        contested.entries += entries.tobytes()
        contested.claim_ids += claim_ids.tobytes()
        contested.mark_watch_stale()
        self.record_count += len(entries)

    def set_client_idle(self, is_idle: bool) -> None:
        """An idle client also wants to hear at once of claims that ended by becoming done."""
        if is_idle and not self._is_client_idle:
            for contested in self._shards:
                if contested.entries:
                    contested.mark_watch_stale()
        self._is_client_idle = is_idle

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for shard in range(len(self._shards)):
                tasks.create_task(self._watch_shard(shard))

    async def _watch_shard(self, shard: int) -> None:
        contested, settings = self._shards[shard], self._settings
        wait_seconds = settings.min_watch_seconds
        while True:
            await contested.changed.wait_until(lambda: contested.entries)
            if contested.is_watch_stale:
                contested.is_watch_stale = False
                wait_seconds = settings.min_watch_seconds
            claim_ids = np.unique(contested.copy_claim_ids())
            ended_ids = await self._poll_claims(shard, claim_ids[:MAX_WATCHED_CLAIMS], wait_seconds)
            if ended_ids is None:
                continue
            if wait_seconds == settings.max_watch_seconds and self._is_client_idle and not len(ended_ids):
                ended_ids = claim_ids  # A tag may be done long before the rest of its claim is.
            self._free_entries(shard, np.append(ended_ids, claim_ids[MAX_WATCHED_CLAIMS:]))
            wait_seconds = min(2 * wait_seconds, settings.max_watch_seconds)

    async def _poll_claims(
        self, shard: int, claim_ids: npt.NDArray[np.uint64], wait_seconds: float
    ) -> npt.NDArray[np.uint64] | None:
        """Return the ended claims, or None if the poll became stale.

        The shortest poll is never abandoned, so constant change cannot starve the watch. A longer one
        follows a quiet period of about its own length, which bounds the abandoned polls on the server.
        """
        contested = self._shards[shard]
        request = WatchClaims(shard, claim_ids.tobytes(), self._is_client_idle, wait_seconds)
        may_abandon = wait_seconds > self._settings.min_watch_seconds
        async with asyncio.TaskGroup() as tasks:
            poll = tasks.create_task(self._router.call_leader(request))
            poll.add_done_callback(lambda _: contested.changed.notify_waiters())
            await contested.changed.wait_until(
                lambda: poll.done() or (may_abandon and contested.is_watch_stale)
            )
            poll.cancel()
        return None if poll.cancelled() else np.frombuffer(poll.result().claim_ids, "<u8")

    def _free_entries(self, shard: int, ended_ids: npt.NDArray[np.uint64]) -> None:
        if not len(ended_ids):
            return
        contested = self._shards[shard]
        entries, claim_ids = decode_entries(contested.entries), contested.copy_claim_ids()
        has_ended = np.isin(claim_ids, ended_ids)
        contested.entries = bytearray(entries.compress(~has_ended).tobytes())
        contested.claim_ids = bytearray(claim_ids[~has_ended].tobytes())
        self.record_count -= int(np.count_nonzero(has_ended))
        self._backlog.append_entries(Stage.FREED, shard, entries.compress(has_ended))
