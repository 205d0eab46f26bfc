"""Tells each member of the ended claims, freed tags and newly shared tags that concern it.

The shards are asked once per gateway about all watched claims, so their work does not grow with the
number of members. Everything here is a hint to claim again, and each poll repeats what the member is
waiting for, so nothing is lost with a gateway.
"""

import asyncio
import collections
import dataclasses
import math

import numpy as np
import numpy.typing as npt

from bodega.gateway.leaders import LeaderTable
from bodega.gateway.wakeups import StagedWakeups
from bodega.protocol import limits
from bodega.protocol.errors import BodegaError, InputError, RequestRefusedError
from bodega.protocol.gateway_messages import RecordNotices, ShardEvents, WatchRecords
from bodega.protocol.identity import Peer, get_registrant_value
from bodega.protocol.shard_messages import FreedTags, ListFreedTags
from bodega.protocol.tags import SHARING_HINT_DTYPE
from bodega.protocol.topology import format_shard_group
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.router import Router

_MAX_WATCHERS_PER_MEMBER = 4096
# Of all of a member's watchers. Watched ids are sent to the shard in one frame, and it may never end them.
# A poll past this limit is not watched: it ends soon enough for P4, and reports all of its claims as ended.
_MAX_CLAIMS_PER_MEMBER = 4 * limits.MAX_WATCHED_CLAIMS
_UNWATCHED_WAIT_SECONDS = 8.0
_WATCHER_RETENTION_SECONDS = 10.0  # Without a poll. A watcher keeps its turn from one poll to the next.
_MAX_UNREPORTED_DONE_CLAIMS = 256  # A busy member hears of done claims in batches of this size.
_PAGE_CACHE_SECONDS = 0.25
_PAGE_TIMEOUT_SECONDS = 1.0
_MAX_REPLY_FINGERPRINT_BYTES = 2**18  # 2 s on a link of 1 Mbit/s, during which no claim is answered.
_MAX_PAGES_PER_REPLY = 32
_INCOMPLETE_WAIT_SECONDS = 2.0
_HINT_INTERVAL_SECONDS = 0.05
_MAX_HINT_BYTES = 2**17  # That wait for one watcher. Further ones are dropped.


@dataclasses.dataclass(eq=False, slots=True)
class _Watcher:
    member_number: int
    claims: dict[int, bytes] = dataclasses.field(
        default_factory=dict
    )  # Of its last poll, less the reported ones.
    ended_ids: dict[int, set[int]] = dataclasses.field(default_factory=dict)  # By shard; a part of `claims`.
    freed_positions: npt.NDArray[np.uint64] | None = None
    wake_on_done: bool = False
    has_expired_claim: bool = False  # Set when its stage has come, as are the next two.
    may_read_freed_tags: bool = False
    has_due_hints: bool = False
    sharing_hints: bytes = b""
    poll_count: int = 0
    deadline: float = 0.0
    changed: ChangeSignal = dataclasses.field(default_factory=ChangeSignal)

    def has_notices(self) -> bool:
        done_count = sum(map(len, self.ended_ids.values()))
        return (
            self.has_expired_claim
            or self.may_read_freed_tags
            or self.has_due_hints
            or done_count >= (1 if self.wake_on_done else _MAX_UNREPORTED_DONE_CLAIMS)
        )


class Notices:
    def __init__(self, router: Router, leaders: LeaderTable, shard_count: int) -> None:
        self._router = router
        self._leaders = leaders
        self._loop = asyncio.get_running_loop()
        self._watchers: dict[int, dict[int, _Watcher]] = {}  # By member number, then by watcher id.
        self._claim_counts: collections.Counter[int] = collections.Counter()  # By member number.
        # By shard, then by the id of each claim that is not known to have ended.
        self._claim_watchers: list[dict[int, dict[_Watcher, None]]] = [{} for _ in range(shard_count)]
        self._freed_positions = np.zeros(shard_count, np.uint64)
        self._pages: dict[tuple[int, int], asyncio.Future[FreedTags | None]] = {}
        # A member that waits for a claim is woken within a second or so. One that has merely registered
        # records must search its queues, and is woken early enough for P4 with half of the time to spare.
        self._expiry_wakeups = StagedWakeups(_report_expiry, 0.01, 4, 5.0)
        self._freed_tag_wakeups = StagedWakeups(_report_freed_tags, 0.5, 1, 15.0)
        # Hints go with any reply. In a crowd they cause about as many as the polls' timeouts would.
        self._hint_wakeups = StagedWakeups(_report_hints, _HINT_INTERVAL_SECONDS, 1, 25.0)
        self._unsorted_hints: list[bytes] = []
        self._hint_signal = ChangeSignal()
        self.hint_positions = [0] * shard_count

    @property
    def watcher_count(self) -> int:
        return sum(map(len, self._watchers.values()))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._expiry_wakeups.run())
            tasks.create_task(self._freed_tag_wakeups.run())
            tasks.create_task(self._hint_wakeups.run())
            tasks.create_task(self._distribute_hints())
            while True:
                await asyncio.sleep(_WATCHER_RETENTION_SECONDS)
                self._remove_idle_watchers()

    def encode_watched_claims(self, shard: int) -> bytes:
        return np.fromiter(self._claim_watchers[shard], "<u8").tobytes()

    def record_events(self, shard: int, events: ShardEvents) -> None:
        for claim_id in events.done_claim_ids:
            for watcher in self._end_claim(shard, claim_id):
                watcher.changed.notify_waiters()
        for claim_id in events.expired_claim_ids:
            for index, watcher in enumerate(self._end_claim(shard, claim_id)):
                # The first watcher of a claim wins its tags, so it passes those that will lose.
                self._expiry_wakeups.add_item(watcher, is_first=not index)
        self.hint_positions[shard] = events.hint_position
        if events.sharing_hints:
            self._unsorted_hints.append(events.sharing_hints)
            self._hint_signal.notify_waiters()
        has_advanced = events.freed_position > self._freed_positions[shard]
        self._freed_positions[shard] = events.freed_position
        if has_advanced:
            for watchers in self._watchers.values():
                for watcher in watchers.values():
                    if watcher.freed_positions is not None:
                        self._freed_tag_wakeups.add_item(watcher)

    async def watch_records(self, peer: Peer, request: WatchRecords) -> RecordNotices:
        self._validate_request(request)
        watcher = self._get_watcher(peer.member_number, request.watcher_id)
        claims = dict(request.claims)
        other_count = self._claim_counts[peer.member_number] - _count_claims(watcher.claims)
        is_watched = other_count + _count_claims(claims) <= _MAX_CLAIMS_PER_MEMBER
        self._replace_claims(watcher, claims if is_watched else {})
        watcher.wake_on_done = request.wake_on_done
        watcher.freed_positions = (
            np.frombuffer(request.freed_positions, "<u8") if request.freed_positions else None
        )
        watcher.deadline = self._loop.time() + request.wait_seconds + _WATCHER_RETENTION_SECONDS
        watcher.poll_count = poll_count = watcher.poll_count + 1
        watcher.changed.notify_waiters()
        if not self._list_unread_shards(watcher):
            watcher.may_read_freed_tags = False
        elif not watcher.may_read_freed_tags:
            self._freed_tag_wakeups.add_item(watcher)

        wait_seconds = min(request.wait_seconds, math.inf if is_watched else _UNWATCHED_WAIT_SECONDS)
        if self._is_incomplete():
            wait_seconds = min(wait_seconds, _INCOMPLETE_WAIT_SECONDS)
        await watcher.changed.wait_until(
            lambda: watcher.poll_count != poll_count or watcher.has_notices(), wait_seconds
        )
        notices = RecordNotices(self._router.topology.version)
        if watcher.poll_count == poll_count:
            notices.ended_claim_ids = {shard: sorted(ids) for shard, ids in watcher.ended_ids.items()}
            self._forget_ended_claims(watcher)
            notices.is_incomplete = self._is_incomplete()
            notices.sharing_hints, watcher.sharing_hints = watcher.sharing_hints, b""
            watcher.has_expired_claim = watcher.has_due_hints = False
            if watcher.may_read_freed_tags:
                notices.freed_tags = await self._read_freed_tags(watcher)
        if not is_watched:
            notices.ended_claim_ids = {s: np.frombuffer(ids, "<u8").tolist() for s, ids in claims.items()}
        return notices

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
                for watcher in watchers.values() if start < stop else ():
                    data = watcher.sharing_hints + hints[start:stop].tobytes()
                    watcher.sharing_hints = data[:_MAX_HINT_BYTES]
                    self._hint_wakeups.add_item(watcher)
            await asyncio.sleep(max(_HINT_INTERVAL_SECONDS, len(registrants) / 1000))

    def _validate_request(self, request: WatchRecords) -> None:
        shard_count = len(self._claim_watchers)
        if len(request.freed_positions) not in (0, 8 * shard_count):
            raise InputError(
                f"freed_positions has {len(request.freed_positions)} bytes, expected {8 * shard_count}"
            )
        if any(shard >= shard_count or len(ids) % 8 for shard, ids in request.claims):
            raise InputError(f"claims must map shards below {shard_count} to arrays of uint64 values")
        if sum(len(ids) for _, ids in request.claims) > 8 * limits.MAX_WATCHED_CLAIMS:
            raise InputError(f"claims has over {limits.MAX_WATCHED_CLAIMS} claim ids")

    def _get_watcher(self, member_number: int, watcher_id: int) -> _Watcher:
        watchers = self._watchers.setdefault(member_number, {})
        if watcher_id not in watchers:
            if len(watchers) >= _MAX_WATCHERS_PER_MEMBER:
                raise RequestRefusedError(f"the member has {len(watchers)} watchers", retry_after_seconds=1.0)
            watchers[watcher_id] = _Watcher(member_number)
        return watchers[watcher_id]

    def _forget_ended_claims(self, watcher: _Watcher) -> None:
        """If the reply is lost, the next poll names them again, and the shard is asked again."""
        claims = dict(watcher.claims)
        for shard, ended_ids in watcher.ended_ids.items():
            claim_ids = np.frombuffer(claims[shard], "<u8").tolist()
            claims[shard] = np.fromiter((n for n in claim_ids if n not in ended_ids), "<u8").tobytes()
        self._replace_claims(watcher, claims)

    def _replace_claims(self, watcher: _Watcher, claims: dict[int, bytes]) -> None:
        self._claim_counts[watcher.member_number] += _count_claims(claims) - _count_claims(watcher.claims)
        for shard in watcher.claims | claims:
            old_data, new_data = watcher.claims.get(shard, b""), claims.get(shard, b"")
            if old_data == new_data:
                continue
            old_ids, new_ids = (set(np.frombuffer(data, "<u8").tolist()) for data in (old_data, new_data))
            claim_watchers = self._claim_watchers[shard]
            for claim_id in old_ids - new_ids:
                if (watchers := claim_watchers.get(claim_id)) is not None:
                    watchers.pop(watcher, None)
                    if not watchers:
                        del claim_watchers[claim_id]
            for claim_id in new_ids - old_ids:
                claim_watchers.setdefault(claim_id, {})[watcher] = None
            if ended_ids := watcher.ended_ids.pop(shard, set()) & new_ids:
                watcher.ended_ids[shard] = ended_ids
        watcher.claims = claims

    def _end_claim(self, shard: int, claim_id: int) -> list[_Watcher]:
        watchers = list(self._claim_watchers[shard].pop(claim_id, ()))
        for watcher in watchers:
            watcher.ended_ids.setdefault(shard, set()).add(claim_id)
        return watchers

    def _is_incomplete(self) -> bool:
        shard_count = len(self._claim_watchers)
        return self._leaders.reachable_group_count <= shard_count and any(
            self._leaders.is_unreachable(format_shard_group(shard)) for shard in range(shard_count)
        )

    def _list_unread_shards(self, watcher: _Watcher) -> list[int]:
        if watcher.freed_positions is None:
            return []
        shards: list[int] = np.flatnonzero(watcher.freed_positions < self._freed_positions).tolist()
        return shards

    async def _read_freed_tags(self, watcher: _Watcher) -> dict[int, FreedTags]:
        """The watcher keeps its turn for as long as it makes progress and has more to read.

        A shard without a leader stays unread, so the next poll queues the watcher for another turn.
        """
        positions, shards = watcher.freed_positions, self._list_unread_shards(watcher)
        shards = [shard for shard in shards if self._leaders.get_leader(format_shard_group(shard))]
        if positions is None or not shards:
            watcher.may_read_freed_tags = False
            return {}
        self._router.runtime.random.shuffle(shards)  # Members of one stage then race less.
        fetches = {s: self._fetch_page(s, int(positions[s])) for s in shards[:_MAX_PAGES_PER_REPLY]}
        await asyncio.wait(fetches.values())
        pages, byte_count = {}, 0
        for shard, fetch in fetches.items():
            page = fetch.result()
            if (
                page is not None
                and page.position > positions[shard]
                and byte_count < _MAX_REPLY_FINGERPRINT_BYTES
            ):
                pages[shard] = page
                byte_count += len(page.fingerprints)
        watcher.may_read_freed_tags = bool(pages) and (
            len(pages) < len(shards) or any(page.has_more for page in pages.values())
        )
        return pages

    def _fetch_page(self, shard: int, position: int) -> asyncio.Future[FreedTags | None]:
        key = (shard, position)
        if key not in self._pages:
            page = self._pages[key] = self._loop.create_future()
            self._router.start_background_task(self._load_page(shard, position, page))
        return self._pages[key]

    async def _load_page(self, shard: int, position: int, page: asyncio.Future[FreedTags | None]) -> None:
        leader = self._leaders.get_leader(format_shard_group(shard)) or ""
        request = ListFreedTags(shard, position)
        try:
            page.set_result(await self._router.call_process(leader, request, _PAGE_TIMEOUT_SECONDS))
        except BodegaError:
            page.set_result(None)  # The member's position stays, so it gets another turn.
        await asyncio.sleep(_PAGE_CACHE_SECONDS)
        del self._pages[shard, position]

    def _remove_idle_watchers(self) -> None:
        now = self._loop.time()
        for member_number, watchers in list(self._watchers.items()):
            for watcher_id in [key for key, watcher in watchers.items() if watcher.deadline < now]:
                self._replace_claims(watchers.pop(watcher_id), {})
            if not watchers:
                del self._watchers[member_number]


def _count_claims(claims: dict[int, bytes]) -> int:
    return sum(map(len, claims.values())) // 8


def _report_expiry(watcher: _Watcher) -> None:
    watcher.has_expired_claim = bool(watcher.ended_ids)
    watcher.changed.notify_waiters()


def _report_hints(watcher: _Watcher) -> None:
    watcher.has_due_hints = bool(watcher.sharing_hints)
    watcher.changed.notify_waiters()


def _report_freed_tags(watcher: _Watcher) -> None:
    watcher.may_read_freed_tags = True
    watcher.changed.notify_waiters()
