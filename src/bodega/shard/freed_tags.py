"""The tags that recent expiries freed, for clients that have registered them but not asked for them.

The shard does not know which members hold a tag, so each client reads short fingerprints of the freed
tags and searches its own queues (journal/takeover-of-unasked-records.md). A position counts the tags
that the shard has ever freed, so it is the same on every replica.

Tags that overflow the list go into a Bloom filter. A client that has missed some looks its records up there.
"""

import asyncio
import bisect
import dataclasses
import itertools
from collections.abc import Iterable
from operator import attrgetter

import msgspec
import numpy as np

from bodega.index.tag_index import TagIndex
from bodega.protocol.identity import get_registrant_value
from bodega.protocol.limits import FILTER_PAGE_BYTES, MAX_FREED_FINGERPRINTS
from bodega.protocol.overflow_filter import FILTER_WORD_COUNT, compute_filter_bits, match_filter
from bodega.protocol.shard_messages import FreedTagPage, TagState
from bodega.protocol.tags import FINGERPRINT_DTYPE, TAG_BYTES, TagArray, compute_fingerprints, decode_tags
from bodega.raft.interface import Leadership
from bodega.shard.claim_table import ClaimTable
from bodega.shard.freed_set import FreedTagSet
from bodega.shard.settings import ShardSettings
from bodega.shard.state import Session

_MAX_CLOCK_STEP_SECONDS = 5.0  # So that an outage does not count towards the retention time.
_PAGE_TAG_COUNT = 16_384

_get_stop_position = attrgetter("stop_position")


class Expiry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The open tags of one expired session, or with `overflow_filter` instead, those of several."""

    stop_position: int
    member_number: int
    tags: bytes
    clock_seconds: float  # Of the ExpiryLog that added it.
    overflow_filter: bytes = b""

    @property
    def start_position(self) -> int:
        return self.stop_position - len(self.tags) // TAG_BYTES


class ExpiryLog:
    """Every replica keeps one. It only orders clients' work, so replicas may retain different amounts."""

    def __init__(self, settings: ShardSettings, expiries: list[Expiry]) -> None:
        self.expiries = [expiry for expiry in expiries if not expiry.overflow_filter]
        # One per retention period, so that a filter does not fill up. That makes at most two.
        self.overflows = [expiry for expiry in expiries if expiry.overflow_filter]
        self._settings = settings
        self._clock_seconds = expiries[-1].clock_seconds if expiries else 0.0
        self._clock_step_time = asyncio.get_running_loop().time()
        self.freed_set = FreedTagSet()
        for expiry in expiries:
            if expiry.overflow_filter:
                self.freed_set.record_loss(expiry.clock_seconds)
            else:
                self.freed_set.add_tags(decode_tags(expiry.tags), expiry.clock_seconds)

    @property
    def start_position(self) -> int:
        return self.expiries[0].start_position if self.expiries else 0

    @property
    def stop_position(self) -> int:
        return self.expiries[-1].stop_position if self.expiries else 0

    def record_events(self, expired_sessions: list[Session], stop_position: int) -> None:
        """Call after each batch of ledger events. A session that the log already has is skipped."""
        now = asyncio.get_running_loop().time()
        self._clock_seconds += min(now - self._clock_step_time, _MAX_CLOCK_STEP_SECONDS)
        self._clock_step_time = now
        min_position = stop_position - self._settings.max_retained_freed_tags
        position = stop_position - sum(session.open_tag_count for session in expired_sessions)
        excess_sessions: dict[int, Session] = {}  # By stop position.
        for session in expired_sessions:
            position += session.open_tag_count
            if not session.open_tag_count or position <= self.stop_position:
                continue
            self.freed_set.add_tags(decode_tags(session.select_open_tags()), self._clock_seconds)
            if position <= min_position:
                excess_sessions[position] = session
            else:
                self.expiries.append(self._create_expiry(position, session))
        excess_count = bisect.bisect_right(self.expiries, min_position, key=_get_stop_position)
        if excess_count or excess_sessions:
            new_expiries = itertools.starmap(self._create_expiry, excess_sessions.items())
            self._record_overflow(itertools.chain(self.expiries[:excess_count], new_expiries))
            del self.expiries[:excess_count]
        min_clock_seconds = self._clock_seconds - self._settings.freed_tag_retention_seconds
        self.freed_set.remove_old_tags(min_clock_seconds)
        for expiries in (self.expiries, self.overflows):
            del expiries[: bisect.bisect_left(expiries, min_clock_seconds, key=attrgetter("clock_seconds"))]

    def _create_expiry(self, stop_position: int, session: Session) -> Expiry:
        return Expiry(stop_position, session.member_number, session.select_open_tags(), self._clock_seconds)

    def _record_overflow(self, expiries: Iterable[Expiry]) -> None:
        period_seconds = max(1.0, self._settings.freed_tag_retention_seconds)
        period = self._clock_seconds // period_seconds
        if self.overflows and self.overflows[-1].clock_seconds // period_seconds == period:
            words = np.frombuffer(self.overflows.pop().overflow_filter, "<u8").copy()
        else:
            words = np.zeros(FILTER_WORD_COUNT, "<u8")
        stop_position = 0
        for expiry in expiries:
            np.bitwise_or.at(words, *compute_filter_bits(decode_tags(expiry.tags)))
            stop_position = expiry.stop_position
        self.overflows.append(Expiry(stop_position, 0, b"", self._clock_seconds, words.tobytes()))

    def has_gap(self, position: int) -> bool:
        """Tell whether tags after `position` have overflowed the list."""
        return bool(self.overflows) and position < self.overflows[-1].stop_position

    def encode_freed_flags(self, tags: TagArray, states: bytes) -> bytes:
        """Return `LookupResult.freed_flags`."""
        if not self.overflows:
            return b""
        is_freed = np.zeros(len(tags), np.bool_)
        for overflow in self.overflows:
            is_freed |= match_filter(overflow.overflow_filter, tags)
        if self.freed_set.is_complete:  # A false positive of a filter would be claimed before its turn.
            is_freed[is_freed] = self.freed_set.match_tags(tags[is_freed])
        is_freed &= np.frombuffer(states, np.uint8) == TagState.UNCLAIMED.value
        return is_freed.tobytes()

    def read_filter_page(self, page_index: int) -> bytes:
        """Return a page of the union of the filters, or no bytes if there is none."""
        pages = [
            np.frombuffer(
                overflow.overflow_filter, np.uint8, FILTER_PAGE_BYTES, page_index * FILTER_PAGE_BYTES
            )
            for overflow in self.overflows
        ]
        return bytes(np.bitwise_or.reduce(pages)) if pages else b""

    def read_tags(self, position: int, max_count: int) -> tuple[TagArray, np.typing.NDArray[np.uint64], int]:
        """Return the tags from `position`, each one's holder as a registrant value, and the next position."""
        parts, registrant_values, counts = [], [], []
        index = bisect.bisect_right(self.expiries, position, key=_get_stop_position)
        while max_count and index < len(self.expiries):
            expiry = self.expiries[index]
            start = max(0, position - expiry.start_position)
            part = expiry.tags[start * TAG_BYTES : (start + max_count) * TAG_BYTES]
            parts.append(part)
            registrant_values.append(get_registrant_value(expiry.member_number))
            counts.append(len(part) // TAG_BYTES)
            position = expiry.start_position + start + counts[-1]
            max_count -= counts[-1]
            index += 1
        return (
            decode_tags(b"".join(parts)),
            np.repeat(np.array(registrant_values, np.uint64), counts),
            position,
        )


@dataclasses.dataclass(slots=True)
class _Page:
    start_position: int
    stop_position: int
    tags: TagArray  # Registered by another member than their last holder, and unclaimed at `check_time`.
    fingerprints: bytes
    check_time: float
    unshared_fingerprints: dict[int, bytes]  # See FreedTagPage.


class FreedTagFeed:
    """Lives for one term of leadership. It filters the log once for all clients, and only when asked."""

    def __init__(
        self,
        log: ExpiryLog,
        registrants: TagIndex,
        claim_table: ClaimTable,
        leadership: Leadership,
        settings: ShardSettings,
    ) -> None:
        self._log = log
        self._registrants = registrants
        self._claim_table = claim_table
        self._leadership = leadership
        self._settings = settings
        self._pages: list[_Page] = []  # Sorted and disjoint. Nobody has asked for the ranges between them.
        self._filter_lock = asyncio.Lock()

    async def list_freed_tags(self, position: int) -> FreedTagPage:
        del self._pages[: bisect.bisect_right(self._pages, self._log.start_position, key=_get_stop_position)]
        if position >= self._log.stop_position:
            return FreedTagPage(b"", position)
        has_gap = self._log.has_gap(position)
        position = max(position, self._log.start_position)
        parts, fingerprint_count = [], 0
        unshared: dict[int, bytes] = {}
        page = self._find_page(position) or await self._filter_page(position)
        while page is not None and fingerprint_count + _PAGE_TAG_COUNT <= MAX_FREED_FINGERPRINTS:
            await self._recheck_page(page)
            parts.append(page.fingerprints)
            fingerprint_count += len(page.tags)
            for registrant_value, fingerprints in page.unshared_fingerprints.items():
                unshared[registrant_value] = unshared.get(registrant_value, b"") + fingerprints
                fingerprint_count += len(fingerprints) // FINGERPRINT_DTYPE.itemsize
            position = page.stop_position
            page = self._find_page(position)
        return FreedTagPage(b"".join(parts), position, has_gap, unshared)

    def _find_page(self, position: int) -> _Page | None:
        index = bisect.bisect_right(self._pages, position, key=_get_stop_position)
        is_filtered = index < len(self._pages) and self._pages[index].start_position <= position
        return self._pages[index] if is_filtered else None

    async def _filter_page(self, position: int) -> _Page | None:
        """Return None if the log has dropped `position` meanwhile."""
        async with self._filter_lock:
            page = self._find_page(position)
            if page is not None or not self._log.start_position <= position < self._log.stop_position:
                return page
            distances = [p.start_position - position for p in self._pages if p.start_position > position]
            max_count = min([_PAGE_TAG_COUNT, *distances])
            tags, registrant_values, stop_position = self._log.read_tags(position, max_count)
            is_unclaimed = await self._find_unclaimed_tags(tags)
            tags = tags.compress(is_unclaimed, axis=0)
            registrants = await self._registrants.lookup_values(tags)
            is_unshared = registrants == registrant_values[is_unclaimed]
            fingerprints = compute_fingerprints(tags)
            unshared = {
                value: fingerprints[is_unshared & (registrants == value)].tobytes()
                for value in np.unique(registrants[is_unshared]).tolist()
            }
            tags = tags.compress((registrants != 0) & ~is_unshared, axis=0)
            now = asyncio.get_running_loop().time()
            page = _Page(position, stop_position, tags, compute_fingerprints(tags).tobytes(), now, unshared)
            bisect.insort(self._pages, page, key=_get_stop_position)
            return page

    async def _recheck_page(self, page: _Page) -> None:
        """Drop the tags that were taken over, so that later clients do not race for them."""
        now = asyncio.get_running_loop().time()
        if len(page.tags) and now - page.check_time >= self._settings.freed_tag_recheck_seconds:
            page.check_time, tags = now, page.tags
            page.tags = tags.compress(await self._find_unclaimed_tags(tags), axis=0)
            page.fingerprints = compute_fingerprints(page.tags).tobytes()

    async def _find_unclaimed_tags(self, tags: TagArray) -> np.typing.NDArray[np.bool_]:
        """Read no disk: a done tag that is listed only costs a claim."""
        states = self._claim_table.lookup_states(tags, np.zeros(len(tags), np.uint64))
        is_unclaimed: np.typing.NDArray[np.bool_] = states == TagState.UNCLAIMED.value
        if not is_unclaimed.all():  # The table has uncommitted grants, and a client passes a tag only once.
            await self._leadership.confirm_leadership()
        return is_unclaimed
