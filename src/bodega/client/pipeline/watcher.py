"""The cold queue's one stream of notices from the gateway.

Contested records wait here until the claim that holds them ends. Records that were never asked for stay in
the backlog, and are searched for the tags that expiries have freed or other members have registered.
"""

import asyncio
import math

import numpy as np
import numpy.typing as npt

from bodega.client.pipeline.backlog import Backlog, Stage
from bodega.client.pipeline.contested_records import ContestedRecords
from bodega.client.pipeline.freed_search import FreedSearch
from bodega.client.pipeline.record_queue import Entries
from bodega.protocol.gateway_messages import ClaimIds, RecordNotices, WatchRecords
from bodega.protocol.limits import MAX_WATCHED_CLAIMS
from bodega.protocol.records.tags import FINGERPRINT_DTYPE, SHARING_HINT_DTYPE
from bodega.protocol.shard_messages import FreedTags
from bodega.transport.member_router import MemberRouter

# A lost poll is noticed only when it is due, and the takeover must still fit in 30 s.
_WAIT_SECONDS = 8.0
_MIN_POLL_SECONDS = 0.5  # A poll that lacks newer claims is replaced no sooner than this.
_DEMAND_LIFETIME_SECONDS = 5.0  # Gateways repeat the signal every 2 s.
_MAX_POLL_COUNT = 2  # The newest, and the one that it replaces, whose answer may be on its way.
# Sharing hints only order the work, so they are applied in batches of this share of a shard's unique records.
_MIN_HINTED_FRACTION = 0.02


class ClaimWatcher:
    """Runs whichever session is open."""

    def __init__(self, router: MemberRouter, backlog: Backlog, uses_sharing_hints: bool) -> None:
        self._demanded_session_id = 0  # The last session for whose claims an idle client waited.
        self._demand_time = -math.inf  # Of the event loop, when that was reported.
        self._surplus_session_id = 0
        self._router = router
        self._backlog = backlog
        self._watcher_id = router.runtime.random.getrandbits(52)
        self.contested = ContestedRecords(backlog)
        self._poll_number = 0
        self._full_poll_number = 0  # Of the last poll that was not incremental.
        self._watched_ids: dict[int, set[int]] = {}  # By shard: what the next poll's changes are relative to.
        self._freed_positions = np.zeros(backlog.shard_count, "<u8")
        self._uses_sharing_hints = uses_sharing_hints
        self._shared_fingerprints = [bytearray() for _ in range(backlog.shard_count)]
        self._freed_search = FreedSearch(backlog)
        self._polls: list[asyncio.Task[None]] = []
        self.is_client_idle = False
        self._is_poll_stale = False  # The newest poll lacks some claims, wake_on_done or the surplus session.
        self._incomplete_count = 0  # Of consecutive replies. Each is followed by a poll of another gateway.

    @property
    def record_count(self) -> int:
        """The number of contested records."""
        return self.contested.record_count

    def add_entries(
        self, shard: int, entries: Entries, claim_ids: npt.NDArray[np.uint64], ledger_position: int
    ) -> None:
        if self.contested.add_entries(shard, entries, claim_ids, ledger_position):
            self._mark_poll_stale()

    def set_client_idle(self, is_idle: bool) -> None:
        """An idle client is also notified at once of claims that ended by becoming done."""
        if is_idle and not self.is_client_idle and self.record_count:
            self._mark_poll_stale()
        self.is_client_idle = is_idle

    def watch_demand(self, session_id: int) -> None:
        """Report demand for the claims of `session_id` from now on; with 0, of no session."""
        if session_id != self._surplus_session_id:
            self._surplus_session_id = session_id
            if session_id:
                self._mark_poll_stale()

    def has_demand(self, session_id: int) -> bool:
        """Whether an idle client has recently waited for claims of `session_id`; see `watch_demand`."""
        age_seconds = asyncio.get_running_loop().time() - self._demand_time
        return session_id == self._demanded_session_id and age_seconds < _DEMAND_LIFETIME_SECONDS

    async def run(self) -> None:
        changed = self._backlog.changed
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._freed_search.run())
            while True:
                await changed.wait_until(
                    lambda: (
                        len(self._polls) < _MAX_POLL_COUNT
                        and (self.record_count or self._surplus_session_id or self._has_unasked_records())
                    )
                )
                request = self._build_request()
                poll = tasks.create_task(self._poll_gateway(request, self._watched_ids))
                poll.add_done_callback(self._finish_poll)
                self._polls.append(poll)
                await asyncio.wait([poll], timeout=_MIN_POLL_SECONDS)
                await changed.wait_until(lambda: poll.done() or self._is_stale(request))  # noqa: B023

    def _mark_poll_stale(self) -> None:
        self._is_poll_stale = True
        self._backlog.changed.notify_waiters()

    def _is_stale(self, request: WatchRecords) -> bool:
        return self._is_poll_stale or (not request.freed_positions and self._has_unasked_records())

    def _has_unasked_records(self) -> bool:
        return bool(self._backlog.total_counts[Stage.UNIQUE] or self._backlog.total_counts[Stage.SHARED])

    def _finish_poll(self, poll: asyncio.Task[None]) -> None:
        self._polls.remove(poll)
        self._backlog.changed.notify_waiters()

    def _build_request(self) -> WatchRecords:
        self._is_poll_stale = False
        self._poll_number += 1
        previous_ids, self._watched_ids, remaining_count = self._watched_ids, {}, MAX_WATCHED_CLAIMS
        for shard, contested_ids in self.contested.iter_claim_ids():
            if claim_ids := sorted(contested_ids)[:remaining_count]:
                self._watched_ids[shard] = set(claim_ids)
                remaining_count -= len(claim_ids)
        if not previous_ids:
            self._full_poll_number = self._poll_number
        return WatchRecords(
            self._watcher_id,
            _encode_difference(self._watched_ids, previous_ids),
            self.is_client_idle,
            self._freed_positions.tobytes() if self._has_unasked_records() else b"",
            _WAIT_SECONDS,
            self._poll_number,
            _encode_difference(previous_ids, self._watched_ids) if previous_ids else None,
            self._surplus_session_id,
            claims_shares=True,
        )

    async def _poll_gateway(self, request: WatchRecords, watched_ids: dict[int, set[int]]) -> None:
        notices = await self._router.call_gateway(request, self._incomplete_count)
        if notices.needs_all_claims:
            if request.poll_number > self._full_poll_number:
                self._watched_ids = {}
                self._mark_poll_stale()
            return
        self._incomplete_count = self._incomplete_count + 1 if notices.is_incomplete else 0
        self._router.note_topology_version(notices.topology_version)
        if notices.has_demand:
            self._demanded_session_id = request.surplus_session_id
            self._demand_time = asyncio.get_running_loop().time()
            self._backlog.changed.notify_waiters()
        for shard, claim_ids in notices.ended_claim_ids.items():
            self.contested.mark_done_claims(shard, done_ids := notices.done_claim_ids.get(shard, []))
            self.contested.requeue_claims(shard, set(claim_ids).difference(done_ids))
        if request.wake_on_done:
            self.contested.mark_reduced_claims(notices.reduced_claims)
        if sum(map(len, watched_ids.values())) == MAX_WATCHED_CLAIMS:
            for shard, contested_ids in self.contested.iter_claim_ids():
                self.contested.requeue_claims(shard, set(contested_ids) - watched_ids.get(shard, set()))
        await self._search_backlog(notices)

    def _record_freed_tags(self, shard: int, freed: FreedTags) -> None:
        self._freed_positions[shard] = freed.position
        self._backlog.listed_expiry_times[shard] = asyncio.get_running_loop().time() - freed.age_seconds
        if freed.has_gap:
            self._backlog.free_unasked_entries(shard)
        self._freed_search.add_listed_fingerprints(shard, freed.fingerprints)

    async def _search_backlog(self, notices: RecordNotices) -> None:
        for shard, freed in notices.freed_tags.items():
            if freed.position > self._freed_positions[shard]:
                self._record_freed_tags(shard, freed)
        hints = np.frombuffer(notices.sharing_hints if self._uses_sharing_hints else b"", SHARING_HINT_DTYPE)
        due_fingerprints = {}
        for shard in np.unique(hints["shard"]).tolist():
            fingerprints = self._shared_fingerprints[shard]
            fingerprints += hints["fingerprint"][hints["shard"] == shard].tobytes()
            unique_count = self._backlog.counts[Stage.UNIQUE, shard]
            if len(fingerprints) >= _MIN_HINTED_FRACTION * unique_count * FINGERPRINT_DTYPE.itemsize:
                self._shared_fingerprints[shard] = bytearray()
                if unique_count:
                    due_fingerprints[shard] = fingerprints
        if due_fingerprints:
            await self._backlog.demote_matching_entries(due_fingerprints)


def _encode_difference(claim_ids: dict[int, set[int]], other_ids: dict[int, set[int]]) -> ClaimIds:
    differences = ((shard, ids - other_ids.get(shard, set())) for shard, ids in claim_ids.items())
    return [(shard, np.array(sorted(ids), "<u8").tobytes()) for shard, ids in differences if ids]
