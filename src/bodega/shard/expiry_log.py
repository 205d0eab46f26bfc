"""The tags that recent expiries freed, which holder_notices.py passes to their registrants.

A position counts the tags that the shard has ever freed, so it is the same on every replica. A freed tag
takes the 16 bytes that it took in its claim.
"""

import asyncio
import bisect
from operator import attrgetter

import msgspec

from bodega.protocol.records.tags import TAG_BYTES, TagArray, decode_tags
from bodega.shard.freed_set import FreedTagSet
from bodega.shard.settings import ShardSettings
from bodega.shard.state import Session

_MAX_CLOCK_STEP_SECONDS = 5.0  # So that an outage does not count towards the retention time.
_MIN_RETENTION_SECONDS = 60.0  # However many tags are freed. It is twice the deadline of P4.
_MAX_SORTED_TAG_COUNT = 2**20  # Bounds the temporary arrays.

_get_stop_position, _get_clock_seconds = attrgetter("stop_position"), attrgetter("clock_seconds")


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
        # Release 0.6.0 also saved Bloom filters, as entries without tags.
        self.expiries = [expiry for expiry in expiries if expiry.tags]
        self._settings = settings
        self._clock_seconds = expiries[-1].clock_seconds if expiries else 0.0
        self._clock_step_time = asyncio.get_running_loop().time()
        self._freed_set = FreedTagSet()
        self._freed_set_position = 0  # Where the tags that it lacks begin.

    @property
    def start_position(self) -> int:
        return self.expiries[0].start_position if self.expiries else 0

    @property
    def stop_position(self) -> int:
        return self.expiries[-1].stop_position if self.expiries else 0

    def record_events(self, expired_sessions: list[Session], stop_position: int) -> None:
        """Call after each batch of ledger events. A session that the log already has is skipped."""
        now, settings, expiries = asyncio.get_running_loop().time(), self._settings, self.expiries
        self._clock_seconds += min(now - self._clock_step_time, _MAX_CLOCK_STEP_SECONDS)
        self._clock_step_time = now
        position = stop_position - sum(session.open_tag_count for session in expired_sessions)
        for session in expired_sessions:
            position += session.open_tag_count
            if session.open_tag_count and position > self.stop_position:
                tags = session.select_open_tags()
                expiries.append(Expiry(position, session.member_number, tags, self._clock_seconds))
        min_clock_seconds = self._clock_seconds - settings.freed_tag_retention_seconds
        self._freed_set.remove_old_tags(min_clock_seconds)
        excess_count = min(
            bisect.bisect(expiries, stop_position - settings.max_retained_freed_tags, key=_get_stop_position),
            bisect.bisect(expiries, self._clock_seconds - _MIN_RETENTION_SECONDS, key=_get_clock_seconds),
        )
        del expiries[: bisect.bisect_left(expiries, min_clock_seconds, excess_count, key=_get_clock_seconds)]

    def update_freed_set(self) -> FreedTagSet:
        """Add the newest tags, and return the set. Only leaders call this, so followers sort nothing."""
        while self._freed_set_position < self.stop_position:
            tags, self._freed_set_position = self.read_tags(self._freed_set_position, _MAX_SORTED_TAG_COUNT)
            index = bisect.bisect_left(self.expiries, self._freed_set_position, key=_get_stop_position)
            self._freed_set.add_tags(tags, self.expiries[index].clock_seconds)
        return self._freed_set

    def read_tags(self, position: int, max_count: int) -> tuple[TagArray, int]:
        """Return the retained tags from `position` on, and the next position."""
        parts = []
        index = bisect.bisect_right(self.expiries, position, key=_get_stop_position)
        while max_count and index < len(self.expiries):
            expiry = self.expiries[index]
            start = max(0, position - expiry.start_position)
            parts.append(expiry.tags[start * TAG_BYTES : (start + max_count) * TAG_BYTES])
            position = expiry.start_position + start + len(parts[-1]) // TAG_BYTES
            max_count -= len(parts[-1]) // TAG_BYTES
            index += 1
        return decode_tags(b"".join(parts)), position
