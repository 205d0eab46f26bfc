"""Tells each member of the ended claims, freed tags and newly shared tags that concern it.

A member's poll carries only the changes of its watched claims, and the shards' work does not grow with the
number of members. Everything here is a hint to claim again, and a gateway that lacks a member's previous poll
asks for all of its claims, so nothing is lost with a gateway.
"""

import asyncio
import collections
import dataclasses
import math

import numpy as np

from bodega.gateway.freed_pages import FreedPages, FreedTagCursor
from bodega.gateway.leaders import LeaderTable
from bodega.gateway.wakeups import StagedWakeups
from bodega.gateway.watched_claims import WatchedClaims
from bodega.protocol import limits
from bodega.protocol.errors import InputError, RequestRefusedError
from bodega.protocol.gateway_messages import ClaimIds, RecordNotices, ShardCursor, ShardEvents, WatchRecords
from bodega.protocol.identity import Peer, get_registrant_value
from bodega.protocol.records.tags import SHARING_HINT_DTYPE
from bodega.protocol.shard_messages import FreedTags
from bodega.protocol.topology import format_shard_group
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.router import Router

_MAX_WATCHERS_PER_MEMBER = 4096
# These bound the gateway's memory, at about 400 bytes per claim. A poll past its member's limit is not
# watched: it ends soon enough for P4, and reports all of its claims as ended.
_MAX_CLAIMS_PER_MEMBER = 4 * limits.MAX_WATCHED_CLAIMS
_MAX_TOTAL_CLAIMS = 2**20
_GUARANTEED_CLAIMS_PER_MEMBER = 1024  # The member's limit while all members together are at theirs.
_UNWATCHED_WAIT_SECONDS = 8.0
_WATCHER_RETENTION_SECONDS = 10.0  # Without a poll. A watcher keeps its turn from one poll to the next.
_MAX_UNREPORTED_DONE_CLAIMS = 256  # A busy member hears of done claims in batches of this size.
_MAX_CHECKS_PER_POLL = 16_384  # Claim ids in one request to a registry process: about 2 ms of its time.
_INCOMPLETE_WAIT_SECONDS = 2.0
_HINT_INTERVAL_SECONDS = 0.05
_MAX_HINT_BYTES = 2**17  # Of one watcher's pending hints. Further hints are dropped.
_MAX_HINT_BYTES_PER_MEMBER = 2**24
# At this interval, each idle watcher demands its claims on a sample of its shards.
_DEMAND_INTERVAL_SECONDS, _DEMAND_SHARD_COUNT = 1.0, 4
_DEMAND_NOTICE_INTERVAL_SECONDS = 2.0  # Between two notices of demand to one watcher.


@dataclasses.dataclass(eq=False, slots=True)
class _Watcher:
    member_number: int
    freed_cursor: FreedTagCursor
    poll_number: int | None = None  # Of the poll whose claims are watched.
    claim_counts: dict[int, int] = dataclasses.field(default_factory=dict)  # By shard, if it has any.
    ended_ids: dict[int, set[int]] = dataclasses.field(default_factory=dict)  # By shard; still watched.
    reported_ids: dict[int, set[int]] = dataclasses.field(default_factory=dict)  # Those of the last reply.
    done_ids: dict[int, set[int]] = dataclasses.field(default_factory=dict)  # Ended ones that did not expire.
    reads_freed_tags: bool = False
    wake_on_done: bool = False
    claims_shares: bool = False
    is_turn_deferred: bool = False  # Until the others have claimed their shares.
    has_expired_claim: bool = False  # Set when its stage has come, as is the next.
    has_due_hints: bool = False
    sharing_hints: bytes = b""
    surplus_session_id: int = 0
    has_demand: bool = False
    next_demand_time: float = 0.0
    poll_end_time: float = 0.0
    poll_count: int = 0
    changed: ChangeSignal = dataclasses.field(default_factory=ChangeSignal)

    def has_notices(self) -> bool:
        done_count = sum(map(len, self.ended_ids.values()))
        return (
            self.has_expired_claim
            or self.has_due_hints
            or self.has_demand
            or done_count >= (1 if self.wake_on_done else _MAX_UNREPORTED_DONE_CLAIMS)
        )


class Notices:
    def __init__(self, router: Router, leaders: LeaderTable, shard_count: int) -> None:
        self._router = router
        self._leaders = leaders
        self._loop = asyncio.get_running_loop()
        self._watchers: dict[int, dict[int, _Watcher]] = {}  # By member number, then by watcher id.
        self._claim_counts: collections.Counter[int] = collections.Counter()  # By member number.
        self._total_claim_count = 0
        self._claims = [WatchedClaims[_Watcher]() for _ in range(shard_count)]
        self._freed_pages = FreedPages(router, leaders, shard_count)
        # A member that waits for a claim is woken within a second or so. Those that have merely registered
        # records are woken in fewer and larger stages, since each stage asks every shard.
        self._expiry_wakeups = StagedWakeups(_report_expiry, 0.01, 4, 5.0)
        self._freed_tag_wakeups = StagedWakeups(self._start_freed_tag_turn, 0.5, 32, 3.0)
        self._idle_watchers: dict[_Watcher, None] = {}  # A superset of those whose poll has `wake_on_done`.
        self._surplus_watchers: dict[tuple[int, int], _Watcher] = {}  # By session id and member number.
        # Any reply carries the pending hints. Wake-ups for hints alone are spread over several polls,
        # so in a crowd they cause fewer replies than the polls' timeouts.
        self._hint_wakeups = StagedWakeups(_report_hints, _HINT_INTERVAL_SECONDS, 1, 25.0)
        self._idle_poll_end_time = -math.inf
        self._unsorted_hints: list[bytes] = []
        self._hint_signal = ChangeSignal()

    @property
    def has_idle_watcher(self) -> bool:
        """Whether a member may have nothing to do but wait for claims to become done."""
        return self._loop.time() < self._idle_poll_end_time

    @property
    def watcher_count(self) -> int:
        return sum(map(len, self._watchers.values()))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._expiry_wakeups.run())
            tasks.create_task(self._freed_tag_wakeups.run())
            tasks.create_task(self._collect_demand())
            tasks.create_task(self._hint_wakeups.run())
            tasks.create_task(self._distribute_hints())
            while True:
                await asyncio.sleep(_WATCHER_RETENTION_SECONDS)
                self._remove_idle_watchers()

    def create_cursors(self, shards: list[int]) -> dict[int, ShardCursor]:
        """Return the cursors for one poll of the process that leads `shards`."""
        return {
            shard: self._claims[shard].create_cursor(_MAX_CHECKS_PER_POLL // len(shards)) for shard in shards
        }

    def needs_prompt_events(self, shards: list[int]) -> bool:
        """Tell whether a member waits for other events of `shards` than the expiries that they push."""
        return (
            self.has_idle_watcher
            or bool(self._surplus_watchers)
            or any(self._claims[shard].has_open_claim_checks for shard in shards)
        )

    def list_surplus_sessions(self) -> tuple[int, ...]:
        return tuple(session_id for session_id, _ in self._surplus_watchers)

    def record_demand(self, demanded_sessions: dict[int, int]) -> None:
        """`demanded_sessions` has the member number of each session id."""
        now = self._loop.time()
        for key in demanded_sessions.items():
            if (watcher := self._surplus_watchers.get(key)) and watcher.next_demand_time <= now:
                watcher.has_demand, watcher.next_demand_time = True, now + _DEMAND_NOTICE_INTERVAL_SECONDS
                watcher.changed.notify_waiters()

    def record_events(self, shard: int, cursor: ShardCursor | None, events: ShardEvents) -> None:
        self._claims[shard].advance_cursor(cursor, events)
        for claim_id in events.done_claim_ids:
            for watcher in self._claims[shard].get_watchers(claim_id):
                watcher.ended_ids.setdefault(shard, set()).add(claim_id)
                watcher.done_ids.setdefault(shard, set()).add(claim_id)
                if watcher.has_notices():
                    watcher.changed.notify_waiters()
        if events.expired_claim_ids:
            self._end_expired_claims(shard, events.expired_claim_ids, True)
            self._loop.call_later(
                limits.SHARE_SECONDS, self._end_expired_claims, shard, events.expired_claim_ids, False
            )
        if events.sharing_hints:
            self._unsorted_hints.append(events.sharing_hints)
            self._hint_signal.notify_waiters()
        if self._freed_pages.record_stop_position(shard, events.freed_position):
            for watchers in self._watchers.values():
                for watcher in watchers.values():
                    if watcher.reads_freed_tags:
                        self._queue_freed_tag_turn(watcher)

    def _end_expired_claims(self, shard: int, claim_ids: list[int], claims_shares: bool) -> None:
        """Notify the watchers whose polls have this value of `claims_shares`."""
        for claim_id in claim_ids:
            watchers = (
                w for w in self._claims[shard].get_watchers(claim_id) if w.claims_shares == claims_shares
            )
            for index, watcher in enumerate(watchers):
                watcher.ended_ids.setdefault(shard, set()).add(claim_id)
                # One watcher is enough to take a claim over, so each claim's first goes to the queue's front.
                self._expiry_wakeups.add_item(watcher, is_first=not index)

    async def watch_records(self, peer: Peer, request: WatchRecords) -> RecordNotices:
        self._validate_request(request)
        watcher = self._get_watcher(peer.member_number, request.watcher_id)
        is_known = watcher.poll_number in (request.poll_number - 1, request.poll_number)  # Or is a retry.
        if request.removed_claims is not None and not is_known:
            return RecordNotices(self._router.topology.version, needs_all_claims=True)
        unwatched_ids = self._update_claims(watcher, request)
        poll_count = self._start_poll(watcher, request)
        self._queue_unread_watcher(watcher)
        wait_seconds = min(request.wait_seconds, _UNWATCHED_WAIT_SECONDS if unwatched_ids else math.inf)
        if self._is_incomplete():
            wait_seconds = min(wait_seconds, _INCOMPLETE_WAIT_SECONDS)
        freed_tags = await self._wait_for_notices(watcher, poll_count, self._loop.time() + wait_seconds)
        notices = RecordNotices(self._router.topology.version, unwatched_ids, freed_tags)
        if watcher.poll_count == poll_count:
            watcher.reported_ids, watcher.ended_ids = watcher.ended_ids, {}
            notices.ended_claim_ids |= {shard: sorted(ids) for shard, ids in watcher.reported_ids.items()}
            notices.done_claim_ids = {shard: sorted(ids) for shard, ids in watcher.done_ids.items()}
            notices.is_incomplete = self._is_incomplete()
            notices.sharing_hints, watcher.sharing_hints = watcher.sharing_hints, b""
            for shard in watcher.claim_counts if watcher.wake_on_done else ():
                if positions := self._claims[shard].get_reduced_positions(watcher):
                    notices.reduced_claims[shard] = positions
            notices.has_demand = watcher.has_demand
            watcher.has_expired_claim = watcher.has_due_hints = watcher.has_demand = False
        return notices

    def _start_poll(self, watcher: _Watcher, request: WatchRecords) -> int:
        """End the watcher's previous poll, and return its new `poll_count`."""
        for shard, claim_ids in watcher.reported_ids.items():
            if unacknowledged_ids := claim_ids & self._claims[shard].get_claim_ids(watcher):
                watcher.ended_ids.setdefault(shard, set()).update(unacknowledged_ids)
                watcher.has_expired_claim = True
        watcher.reported_ids = {}
        watcher.wake_on_done, watcher.reads_freed_tags = request.wake_on_done, bool(request.freed_positions)
        watcher.claims_shares = request.claims_shares
        watcher.poll_end_time = self._loop.time() + request.wait_seconds
        if request.wake_on_done and watcher.claim_counts:
            self._idle_poll_end_time = max(self._idle_poll_end_time, watcher.poll_end_time)
            if request.claims_shares:
                self._idle_watchers[watcher] = None
        self._set_surplus_session(watcher, request.surplus_session_id)
        if watcher.reads_freed_tags:
            watcher.freed_cursor.acknowledge_positions(request.freed_positions)
        watcher.poll_count += 1
        watcher.changed.notify_waiters()
        return watcher.poll_count

    def _set_surplus_session(self, watcher: _Watcher, session_id: int) -> None:
        if session_id != watcher.surplus_session_id:
            self._surplus_watchers.pop((watcher.surplus_session_id, watcher.member_number), None)
            watcher.surplus_session_id, watcher.has_demand = session_id, False
        if session_id:
            self._surplus_watchers[session_id, watcher.member_number] = watcher

    async def _collect_demand(self) -> None:
        while True:
            await asyncio.sleep(_DEMAND_INTERVAL_SECONDS)
            now, random = self._loop.time(), self._router.runtime.random
            watchers = [w for w in self._idle_watchers if w.wake_on_done and now < w.poll_end_time]
            self._idle_watchers = dict.fromkeys(watchers)
            random.shuffle(watchers)  # A shard's next cursor may not have room for all.
            for watcher in watchers:
                shards = list(watcher.claim_counts)
                for shard in random.sample(shards, min(len(shards), _DEMAND_SHARD_COUNT)):
                    self._claims[shard].record_demand(watcher)

    def _queue_unread_watcher(self, watcher: _Watcher) -> None:
        if not watcher.reads_freed_tags:
            watcher.freed_cursor.end_turn()
        elif self._freed_pages.needs_turn(watcher.freed_cursor):
            self._queue_freed_tag_turn(watcher)

    def _queue_freed_tag_turn(self, watcher: _Watcher) -> None:
        def end_deferral() -> None:
            watcher.is_turn_deferred = False
            self._freed_tag_wakeups.add_item(watcher)

        if watcher.claims_shares:
            self._freed_tag_wakeups.add_item(watcher)
        elif not watcher.is_turn_deferred:
            watcher.is_turn_deferred = True
            self._loop.call_later(limits.SHARE_SECONDS, end_deferral)

    def _start_freed_tag_turn(self, watcher: _Watcher) -> None:
        if watcher.reads_freed_tags:
            self._freed_pages.start_turn(watcher.freed_cursor)
            watcher.changed.notify_waiters()

    async def _wait_for_notices(
        self, watcher: _Watcher, poll_count: int, deadline: float
    ) -> dict[int, FreedTags]:
        """Return the freed tags for the reply. Pages that list nothing for the member end no poll."""
        cursor = watcher.freed_cursor

        def is_over() -> bool:
            return watcher.poll_count != poll_count or watcher.has_notices()

        while True:
            await watcher.changed.wait_until(
                lambda: cursor.has_turn or is_over(), deadline - self._loop.time()
            )
            if watcher.poll_count != poll_count or not cursor.has_turn:
                return {}
            freed_tags = await self._freed_pages.read_pages(cursor)
            if not cursor.has_turn:
                self._queue_unread_watcher(watcher)
            if freed_tags or self._is_incomplete() or is_over() or self._loop.time() >= deadline:
                return freed_tags

    async def _distribute_hints(self) -> None:
        """Sort the hints of all shards by member. The interval grows with the watchers, as the cost does."""
        while True:
            await self._hint_signal.wait_until(lambda: self._unsorted_hints)
            hints, self._unsorted_hints = (
                np.frombuffer(b"".join(self._unsorted_hints), SHARING_HINT_DTYPE),
                [],
            )
            hints = hints.take(hints["registrant"].argsort(kind="stable"))
            registrants = np.fromiter(map(get_registrant_value, self._watchers), np.int64)
            starts, stops = hints["registrant"].searchsorted([registrants, registrants + 1]).tolist()
            for watchers, start, stop in zip(self._watchers.values(), starts, stops, strict=True):
                if start == stop or not watchers:
                    continue
                max_count = (
                    min(_MAX_HINT_BYTES, _MAX_HINT_BYTES_PER_MEMBER // len(watchers)) // hints.itemsize
                )
                for watcher in watchers.values():
                    data = watcher.sharing_hints + hints[start:stop][:max_count].tobytes()
                    watcher.sharing_hints = data[: max_count * hints.itemsize]
                    self._hint_wakeups.add_item(watcher)
            await asyncio.sleep(max(_HINT_INTERVAL_SECONDS, len(registrants) / 1000))

    def _validate_request(self, request: WatchRecords) -> None:
        shard_count = len(self._claims)
        if len(request.freed_positions) not in (0, 8 * shard_count):
            raise InputError(
                f"freed_positions has {len(request.freed_positions)} bytes, expected {8 * shard_count}"
            )
        for name, claims in (("claims", request.claims), ("removed_claims", request.removed_claims or [])):
            if any(shard >= shard_count or len(ids) % 8 for shard, ids in claims):
                raise InputError(f"{name} must map shards below {shard_count} to arrays of uint64 values")
            if sum(len(ids) for _, ids in claims) > 8 * limits.MAX_WATCHED_CLAIMS:
                raise InputError(f"{name} has over {limits.MAX_WATCHED_CLAIMS} claim ids")

    def _get_watcher(self, member_number: int, watcher_id: int) -> _Watcher:
        watchers = self._watchers.setdefault(member_number, {})
        if watcher_id not in watchers:
            if len(watchers) >= _MAX_WATCHERS_PER_MEMBER:
                raise RequestRefusedError(f"the member has {len(watchers)} watchers", retry_after_seconds=1.0)
            watchers[watcher_id] = _Watcher(member_number, FreedTagCursor(member_number, len(self._claims)))
        return watchers[watcher_id]

    def _update_claims(self, watcher: _Watcher, request: WatchRecords) -> dict[int, list[int]]:
        """Apply the poll's claims. If they exceed the member's limit, watch none and return them all."""
        added = _decode_claim_ids(request.claims)
        if request.removed_claims is None:
            for shard in list(watcher.claim_counts):
                self._remove_claims(
                    watcher, shard, self._claims[shard].get_claim_ids(watcher) - added.get(shard, set())
                )
        else:
            for shard, claim_ids in _decode_claim_ids(request.removed_claims).items():
                self._remove_claims(watcher, shard, self._claims[shard].get_claim_ids(watcher) & claim_ids)
        for shard, claim_ids in added.items():
            claim_ids -= claim_ids & self._claims[shard].get_claim_ids(watcher)
        added_count = sum(map(len, added.values()))
        is_full = self._total_claim_count + added_count > _MAX_TOTAL_CLAIMS
        max_count = _GUARANTEED_CLAIMS_PER_MEMBER if is_full else _MAX_CLAIMS_PER_MEMBER
        if added_count and self._claim_counts[watcher.member_number] + added_count > max_count:
            for shard in watcher.claim_counts:
                added.setdefault(shard, set()).update(self._claims[shard].get_claim_ids(watcher))
            self._remove_all_claims(watcher)
            return {shard: list(claim_ids) for shard, claim_ids in added.items()}
        for shard, claim_ids in added.items():
            if claim_ids:
                self._claims[shard].add_claims(watcher, claim_ids)
                self._count_claims(watcher, shard, len(claim_ids))
        watcher.poll_number = request.poll_number
        return {}

    def _remove_claims(self, watcher: _Watcher, shard: int, claim_ids: set[int]) -> None:
        if claim_ids:
            self._claims[shard].remove_claims(watcher, claim_ids)
            self._count_claims(watcher, shard, -len(claim_ids))
            for ids_by_shard in (watcher.ended_ids, watcher.done_ids):
                if remaining_ids := ids_by_shard.pop(shard, set()) - claim_ids:
                    ids_by_shard[shard] = remaining_ids

    def _remove_all_claims(self, watcher: _Watcher) -> None:
        watcher.poll_number = None
        for shard in list(watcher.claim_counts):
            self._remove_claims(watcher, shard, self._claims[shard].get_claim_ids(watcher).copy())

    def _count_claims(self, watcher: _Watcher, shard: int, added_count: int) -> None:
        self._claim_counts[watcher.member_number] += added_count
        self._total_claim_count += added_count
        if claim_count := watcher.claim_counts.pop(shard, 0) + added_count:
            watcher.claim_counts[shard] = claim_count

    def _is_incomplete(self) -> bool:
        shard_count = len(self._claims)
        return self._leaders.reachable_group_count <= shard_count and any(
            self._leaders.is_unreachable(format_shard_group(shard)) for shard in range(shard_count)
        )

    def _remove_idle_watchers(self) -> None:
        min_end_time = self._loop.time() - _WATCHER_RETENTION_SECONDS
        for member_number, watchers in list(self._watchers.items()):
            for watcher_id in [key for key, w in watchers.items() if w.poll_end_time < min_end_time]:
                self._set_surplus_session(watchers[watcher_id], 0)
                self._remove_all_claims(watchers.pop(watcher_id))
            if not watchers:
                del self._watchers[member_number]


def _decode_claim_ids(claims: ClaimIds) -> dict[int, set[int]]:
    claim_ids: dict[int, set[int]] = {}
    for shard, data in claims:
        claim_ids.setdefault(shard, set()).update(np.frombuffer(data, "<u8").tolist())
    return claim_ids


def _report_expiry(watcher: _Watcher) -> None:
    watcher.has_expired_claim = bool(watcher.ended_ids)
    watcher.changed.notify_waiters()


def _report_hints(watcher: _Watcher) -> None:
    watcher.has_due_hints = bool(watcher.sharing_hints)
    watcher.changed.notify_waiters()
