"""Long polls for the end of claims.

A watcher is filed under the sessions that hold its claims, so an ended claim costs work only for
the watchers of its session, whatever its tag count. Watchers wake in stages: the first ones take the
freed tags over, and the others then find them contested without a burst of requests.
"""

import asyncio
import collections
import contextlib
import dataclasses
import math

import numpy as np

from bodega.protocol.errors import InputError, NotLeaderError
from bodega.protocol.limits import MAX_WATCHED_CLAIMS
from bodega.protocol.shard_messages import EndedClaims, WatchClaims
from bodega.runtime.waiting import ChangeSignal
from bodega.shard.settings import ShardSettings
from bodega.shard.state import EventEffects, ShardState


@dataclasses.dataclass(eq=False, slots=True)
class _Watcher:
    claim_ids: set[int]
    wake_on_done: bool
    wakeup: asyncio.Future[None]
    is_queued: bool = False


class ClaimWatchers:
    """Lives for one term of leadership."""

    def __init__(self, state: ShardState, settings: ShardSettings) -> None:
        self._state = state
        self._settings = settings
        self._watchers: dict[int, dict[_Watcher, None]] = {}  # By session id.
        self._wake_queue: collections.deque[_Watcher] = collections.deque()
        self._wake_queue_signal = ChangeSignal()
        # An ended claim became done unless its id is in `_released_ids` or at most `_unknown_outcome_id`.
        self._released_ids: set[int] = set()
        self._unknown_outcome_id = state.progress.applied_index
        self.watcher_count = 0

    async def watch_claims(self, request: WatchClaims) -> EndedClaims:
        if len(request.claim_ids) % 8 or len(request.claim_ids) > 8 * MAX_WATCHED_CLAIMS:
            raise InputError(
                f"claim_ids has {len(request.claim_ids)} bytes, "
                f"expected at most {MAX_WATCHED_CLAIMS} uint64 values"
            )
        claim_ids = set(np.frombuffer(request.claim_ids, "<u8").tolist())
        owners = self._state.claim_owners
        ended_ids = claim_ids.difference(owners)
        if not ended_ids or not (request.wake_on_done or self._may_include_release(ended_ids)):
            watcher = _Watcher(claim_ids, request.wake_on_done, asyncio.get_running_loop().create_future())
            await self._wait_for_wakeup(watcher, set(map(owners.get, claim_ids)), request.wait_seconds)
            ended_ids = claim_ids.difference(owners)
        return EndedClaims(np.array(sorted(ended_ids), "<u8").tobytes())

    def apply_effects(self, effects: EventEffects) -> None:
        for session_id, session in effects.expired_sessions.items():
            claim_ids = {claim.claim_id for claim in session.claims}
            self._released_ids |= claim_ids
            unwatched_ids = set(claim_ids)
            for watcher in self._watchers.get(session_id, ()):
                if not watcher.claim_ids.isdisjoint(claim_ids):
                    self._enqueue_wakeup(watcher, is_first=not watcher.claim_ids.isdisjoint(unwatched_ids))
                    unwatched_ids -= watcher.claim_ids
        if len(self._released_ids) > self._settings.max_remembered_releases:
            self._unknown_outcome_id = max(self._unknown_outcome_id, *self._released_ids)
            self._released_ids = set()
        for claim in effects.done_claims:
            for watcher in self._watchers.get(claim.session_id, ()):
                if watcher.wake_on_done and claim.claim_id in watcher.claim_ids:
                    self._enqueue_wakeup(watcher)

    async def run_wakeups(self) -> None:
        """Wake queued watchers until cancelled."""
        settings = self._settings
        max_stage_count = max(1.0, settings.max_wake_spread_seconds / settings.wake_interval_seconds)
        while True:
            await self._wake_queue_signal.wait_until(lambda: self._wake_queue)
            stage_size = settings.min_wake_count
            while self._wake_queue:
                stage_size = max(stage_size, math.ceil(len(self._wake_queue) / max_stage_count))
                for _ in range(min(stage_size, len(self._wake_queue))):
                    if not (wakeup := self._wake_queue.popleft().wakeup).done():
                        wakeup.set_result(None)
                await asyncio.sleep(settings.wake_interval_seconds)

    def close(self) -> None:
        for watchers in self._watchers.values():
            for watcher in watchers:
                if not watcher.wakeup.done():
                    watcher.wakeup.set_exception(NotLeaderError("the shard's leader has changed"))

    def _may_include_release(self, ended_ids: set[int]) -> bool:
        return min(ended_ids) <= self._unknown_outcome_id or not ended_ids.isdisjoint(self._released_ids)

    def _enqueue_wakeup(self, watcher: _Watcher, is_first: bool = False) -> None:
        """The first watcher of a released claim wins its tags, so it passes those that will lose."""
        if is_first:
            self._wake_queue.appendleft(watcher)
        elif not watcher.is_queued:
            self._wake_queue.append(watcher)
        watcher.is_queued = True
        self._wake_queue_signal.notify_waiters()

    async def _wait_for_wakeup(
        self, watcher: _Watcher, owner_ids: set[int | None], wait_seconds: float
    ) -> None:
        session_ids = [session_id for session_id in owner_ids if session_id is not None]
        for session_id in session_ids:
            self._watchers.setdefault(session_id, {})[watcher] = None
        self.watcher_count += 1
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(wait_seconds):
                    await watcher.wakeup
        finally:
            self.watcher_count -= 1
            for session_id in session_ids:
                del self._watchers[session_id][watcher]
                if not self._watchers[session_id]:
                    del self._watchers[session_id]
