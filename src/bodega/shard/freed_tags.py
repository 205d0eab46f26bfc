"""The tags that recent expiries freed, for clients that have registered them but not asked for them.

The shard does not know which members hold a tag, so each client reads short fingerprints of the freed
tags and searches its own queues (journal/takeover-of-unasked-records.md). A position counts the tags
that the shard has ever freed, so it is the same on every replica.
"""

import asyncio
import bisect
import dataclasses
from operator import attrgetter

import msgspec
import numpy as np

from bodega.index.tag_index import TagIndex
from bodega.protocol.identity import get_registrant_value
from bodega.protocol.limits import MAX_FREED_FINGERPRINTS
from bodega.protocol.shard_messages import FreedTagPage, TagState
from bodega.protocol.tags import FINGERPRINT_DTYPE, TAG_BYTES, TagArray, compute_fingerprints, decode_tags
from bodega.raft.interface import Leadership
from bodega.shard.claim_table import ClaimTable
from bodega.shard.settings import ShardSettings
from bodega.shard.state import Session

_MAX_CLOCK_STEP_SECONDS = 5.0  # So that an outage does not count towards the retention time.
_PAGE_TAG_COUNT = 16_384

_get_stop_position = attrgetter("stop_position")


class Expiry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The open tags of one expired session."""

    stop_position: int
    member_number: int
    tags: bytes
    clock_seconds: float  # Of the ExpiryLog that added it.

    @property
    def start_position(self) -> int:
        return self.stop_position - len(self.tags) // TAG_BYTES


class ExpiryLog:
    """Every replica keeps one. It only orders clients' work, so replicas may retain different amounts."""

    def __init__(self, settings: ShardSettings, expiries: list[Expiry]) -> None:
        self.expiries = expiries
        self._settings = settings
        self._clock_seconds = expiries[-1].clock_seconds if expiries else 0.0
        self._clock_step_time = asyncio.get_running_loop().time()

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
        for session in expired_sessions:
            position += session.open_tag_count
            if session.open_tag_count and position > max(self.stop_position, min_position):
                tags = session.select_open_tags()
                self.expiries.append(Expiry(position, session.member_number, tags, self._clock_seconds))
        min_clock_seconds = self._clock_seconds - self._settings.freed_tag_retention_seconds
        old_count = bisect.bisect_left(self.expiries, min_clock_seconds, key=attrgetter("clock_seconds"))
        excess_count = bisect.bisect_right(self.expiries, min_position, key=_get_stop_position)
        del self.expiries[: max(old_count, excess_count)]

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
        self._pages: list[_Page] = []
        self._filtered_position = 0
        self._filter_lock = asyncio.Lock()

    async def list_freed_tags(self, position: int) -> FreedTagPage:
        del self._pages[: bisect.bisect_right(self._pages, self._log.start_position, key=_get_stop_position)]
        if position >= self._log.stop_position:
            return FreedTagPage(b"", position)
        if self._filtered_position < self._log.stop_position:
            await self._filter_next_page(self._filtered_position)
        parts, fingerprint_count = [], 0
        unshared: dict[int, bytes] = {}
        next_position = max(position, self._filtered_position)
        for page in self._pages[bisect.bisect_right(self._pages, position, key=_get_stop_position) :]:
            await self._recheck_page(page)
            parts.append(page.fingerprints)
            fingerprint_count += len(page.tags)
            for registrant_value, fingerprints in page.unshared_fingerprints.items():
                unshared[registrant_value] = unshared.get(registrant_value, b"") + fingerprints
                fingerprint_count += len(fingerprints) // FINGERPRINT_DTYPE.itemsize
            if fingerprint_count + _PAGE_TAG_COUNT > MAX_FREED_FINGERPRINTS:
                next_position = page.stop_position
                break
        return FreedTagPage(b"".join(parts), next_position, unshared)

    async def _filter_next_page(self, position: int) -> None:
        """Do nothing if a concurrent request filters the page at `position` first."""
        async with self._filter_lock:
            if self._filtered_position > position or self._log.stop_position <= position:
                return
            tags, registrant_values, stop_position = self._log.read_tags(position, _PAGE_TAG_COUNT)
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
            if len(tags) or unshared:
                now = asyncio.get_running_loop().time()
                self._pages.append(
                    _Page(stop_position, tags, compute_fingerprints(tags).tobytes(), now, unshared)
                )
            self._filtered_position = stop_position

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
