"""Keeps the registrants of claimed tags in memory, so that an expiry need not wait for a scan of the index.

Only a leader whose process has a large index does this, since it costs a random read per granted tag
(journal/holder-cache.md). Nothing is replicated: a new leader reads all open claims in one pass.

A session's entry covers its offsets below `read_count`. A registration is in it either because the read began
after that registration was applied, or because `record_registration` found the entry.
"""

import asyncio
import bisect
import collections
import contextlib
import dataclasses
from collections.abc import Callable
from operator import attrgetter
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from bodega.index.kernel import WordArray
from bodega.index.registrant_search import REGISTRANT_SHIFT, remove_repeated_pairs
from bodega.index.registrant_values import SHARED_VALUE
from bodega.index.run_format import LOW_HALF
from bodega.protocol.errors import NotLeaderError, OutcomeUnknownError
from bodega.protocol.identity import get_registrant_value
from bodega.protocol.records.tags import TAG_BYTES, TagArray, decode_tags
from bodega.raft.interface import Leadership
from bodega.runtime.waiting import ChangeSignal
from bodega.shard.claim_table import ClaimTable
from bodega.shard.settings import ShardSettings
from bodega.shard.state import Claim, Session
from bodega.shard.storage import ShardStorage

_MAX_READ_TAG_COUNT = 2**23  # They share one pass over the index, and take about 50 bytes each meanwhile.
_MIN_COMPACTED_BYTES = 2**11
_SLICE_SESSION_COUNT = 32  # Compacted between two yields to the event loop.
# A pair takes 8 bytes. Where the tags are more than this budget covers, those with the most registrants
# count as having unknown ones.
_PAIR_BUDGET, _MIN_LATER_COUNT, _MAX_LATER_COUNT = 2**25, 16, 1024

_OffsetArray = npt.NDArray[np.uint32]
_get_first_offset, _get_stop_position = attrgetter("first_offset"), attrgetter("stop_position")


def compute_max_later_count(tag_count: int) -> int:
    """Return how many later registrants are kept for each of `tag_count` tags."""
    return min(max(_PAIR_BUDGET // max(1, tag_count), _MIN_LATER_COUNT), _MAX_LATER_COUNT)


def _swap_halves(pairs: WordArray) -> WordArray:
    return pairs << REGISTRANT_SHIFT | pairs >> REGISTRANT_SHIFT


def _list_open_offsets(claims: list[Claim]) -> _OffsetArray:
    counts = np.array([claim.tag_count for claim in claims], np.int64)
    shifts = np.array([claim.first_offset for claim in claims], np.int64) - (counts.cumsum() - counts)
    offsets: _OffsetArray = np.repeat(shifts.astype(np.uint32), counts)
    offsets += np.arange(len(offsets), dtype=np.uint32)
    if not any(claim.open_mask for claim in claims):
        return offsets
    masks = b"".join(claim.open_mask or b"\x01" * claim.tag_count for claim in claims)
    return offsets.compress(np.frombuffer(masks, np.bool_))


@dataclasses.dataclass(eq=False, slots=True)
class _Entry:
    """The registrants of one session's tags. Its own member counts as one, and is not stored."""

    own_value: int
    read_count: int = 0
    # An array of uint64: an offset, shifted by REGISTRANT_SHIFT, plus a registrant value. It may repeat.
    data: bytearray = dataclasses.field(default_factory=bytearray)
    compacted_bytes: int = 0

    def compact_pairs(self, claims: list[Claim], max_count: int) -> None:
        """Keep the distinct pairs of open tags. A tag with over `max_count` gets SHARED_VALUE instead."""
        pairs = remove_repeated_pairs(np.sort(np.frombuffer(self.data, np.uint64)))
        offsets, counts = np.unique(pairs >> REGISTRANT_SHIFT, return_counts=True)
        is_open, is_large = np.isin(offsets, _list_open_offsets(claims)), counts > max_count
        self.data = bytearray(pairs.compress(np.repeat(is_open & ~is_large, counts)).tobytes())
        self.data += (offsets[is_open & is_large] << REGISTRANT_SHIFT | np.uint64(SHARED_VALUE)).tobytes()
        self.compacted_bytes = len(self.data)


class _FreedEntry(NamedTuple):
    stop_position: int  # In the ExpiryLog.
    offsets: _OffsetArray  # Of the freed tags.
    entry: _Entry


class _Read(NamedTuple):
    entry: _Entry
    claims: list[Claim]
    read_count: int  # Of the entry afterwards.


class CachedHolders(NamedTuple):
    is_cached: npt.NDArray[np.bool_]  # For each tag of a range of the ExpiryLog.
    pairs: WordArray  # Of those tags, as in RegistrantSearch, but unsorted and possibly repeated.


class HolderCache:
    """Lives for one term of leadership. `is_needed` tells whether an expiry could need too many reads."""

    def __init__(
        self,
        storage: ShardStorage,
        claim_table: ClaimTable,
        leadership: Leadership,
        settings: ShardSettings,
        counters: collections.Counter[str],
        is_needed: Callable[[], bool],
    ) -> None:
        self._storage = storage
        self._state = storage.state
        self._claim_table = claim_table
        self._leadership = leadership
        self._interval_seconds = settings.holder_read_interval_seconds
        self._counters = counters
        self._is_needed = is_needed
        self._entries: dict[int, _Entry] = {}  # By session id.
        self._freed_entries: list[_FreedEntry] = []  # In the order of their positions.
        self._is_reading = False
        self._read_ended = ChangeSignal()

    @property
    def memory_bytes(self) -> int:
        return sum(len(entry.data) for entry in self._entries.values()) + sum(
            len(freed.entry.data) + freed.offsets.nbytes for freed in self._freed_entries
        )

    async def run(self) -> None:
        with contextlib.suppress(NotLeaderError, OutcomeUnknownError):  # The term has ended.
            # Tags that were freed before this term share the first pass.
            reads = self._list_freed_reads() if self._is_needed() else []
            while True:
                is_complete = not self._is_needed() or self._add_session_reads(reads)
                if reads:
                    await self._read_holders(reads)
                    reads = []
                if is_complete:
                    await self._compact_entries()
                    await asyncio.sleep(self._interval_seconds)

    def close(self) -> None:
        self._entries.clear()
        self._freed_entries.clear()

    def record_registration(self, tags: TagArray, registrants: WordArray, own_value: int) -> None:
        """Call this in the event-loop step that proposes it. `registrants` are the tags' previous values."""
        if not self._entries:
            return
        is_other = registrants != own_value
        rows, claim_ids, offsets = self._claim_table.find_claims(tags.compress(is_other, axis=0))
        # The index does not store a further registrant of a tag whose registrants are unknown.
        is_unknown = registrants.compress(is_other).take(rows) == SHARED_VALUE
        pairs = offsets << REGISTRANT_SHIFT | np.where(is_unknown, SHARED_VALUE, own_value).astype(np.uint64)
        distinct_ids, starts = np.unique(claim_ids, return_index=True)
        owners = self._state.claim_owners
        for claim_id, claim_pairs in zip(distinct_ids.tolist(), np.split(pairs, starts)[1:], strict=True):
            if entry := self._entries.get(owners.get(claim_id, 0)):
                entry.data += claim_pairs.tobytes()

    def record_expiries(self, sessions: dict[int, Session]) -> None:
        """Call this after each batch of ledger events, with the sessions that it has expired."""
        position = self._state.progress.freed_tag_count - sum(s.open_tag_count for s in sessions.values())
        for session_id, session in sessions.items():
            position += session.open_tag_count
            if (entry := self._entries.pop(session_id, None)) and session.open_tag_count:
                self._freed_entries.append(_FreedEntry(position, _list_open_offsets(session.claims), entry))

    def remove_freed_entries(self, position: float) -> None:
        """Forget the tags before `position` of the ExpiryLog."""
        del self._freed_entries[: bisect.bisect_right(self._freed_entries, position, key=_get_stop_position)]

    async def wait_for_read(self) -> None:
        await self._read_ended.wait_until(lambda: not self._is_reading)

    async def find_holders(self, start_position: int, stop_position: int) -> CachedHolders:
        """Return what is known of this range of the ExpiryLog."""
        # Copies, since a running read may add to an entry.
        freed_entries = [
            freed._replace(entry=dataclasses.replace(freed.entry, data=freed.entry.data.copy()))
            for freed in self._freed_entries
            if start_position < freed.stop_position < stop_position + len(freed.offsets)
        ]
        if not freed_entries:
            return _collect_pairs([], start_position, stop_position)
        return await asyncio.to_thread(_collect_pairs, freed_entries, start_position, stop_position)

    def _list_freed_reads(self) -> list[_Read]:
        reads, tag_count = [], 0
        for expiry in self._storage.expiry_log.expiries:
            count = len(expiry.tags) // TAG_BYTES
            if (tag_count := tag_count + count) > _MAX_READ_TAG_COUNT:
                break
            entry = _Entry(get_registrant_value(expiry.member_number))
            offsets = np.arange(count, dtype=np.uint32)
            self._freed_entries.append(_FreedEntry(expiry.stop_position, offsets, entry))
            reads.append(_Read(entry, [Claim(0, 0, 0, expiry.tags)], count))
        return reads

    def _add_session_reads(self, reads: list[_Read]) -> bool:
        """Add the unread claims to `reads`, and return whether all have fitted."""
        tag_count = sum(claim.tag_count for read in reads for claim in read.claims)
        for session_id, session in self._state.sessions.items():
            entry = self._entries.get(session_id)
            start = bisect.bisect_left(
                session.claims, entry.read_count if entry else 0, key=_get_first_offset
            )
            if claims := session.claims[start:]:
                if tag_count >= _MAX_READ_TAG_COUNT:
                    return False
                if entry is None:
                    entry = self._entries[session_id] = _Entry(get_registrant_value(session.member_number))
                reads.append(_Read(entry, claims, session.granted_count))
                tag_count += sum(claim.tag_count for claim in claims)
        return True

    async def _read_holders(self, reads: list[_Read]) -> None:
        """Of a tag that was freed and claimed again, the claim must come last, since it gets the pairs."""
        self._is_reading = True
        try:
            await self._leadership.confirm_leadership()  # It applies what was proposed before the entries.
            tags = await asyncio.to_thread(_join_open_tags, reads)
            max_later_count = compute_max_later_count(max(len(tags), self._state.open_tag_count))
            pairs = await self._storage.registrants.find_registrants(
                tags, np.ones(len(tags), np.bool_), max_later_count
            )
            for read, data in zip(reads, await asyncio.to_thread(_split_pairs, reads, pairs), strict=True):
                read.entry.data += data
                read.entry.read_count = read.read_count
            self._counters["holder_cache_read_tags_total"] += len(tags)
        finally:
            self._is_reading = False
            self._read_ended.notify_waiters()

    async def _compact_entries(self) -> None:
        compacted_count = 0
        for session_id, entry in list(self._entries.items()):
            if not ((session := self._state.sessions.get(session_id)) and session.open_tag_count):
                self._entries.pop(session_id, None)
            elif len(entry.data) > 2 * entry.compacted_bytes + _MIN_COMPACTED_BYTES:
                entry.compact_pairs(session.claims, 1 + compute_max_later_count(self._state.open_tag_count))
                if (compacted_count := compacted_count + 1) % _SLICE_SESSION_COUNT == 0:
                    await asyncio.sleep(0)


def _join_open_tags(reads: list[_Read]) -> TagArray:
    return decode_tags(b"".join(claim.select_open_tags() for read in reads for claim in read.claims))


def _split_pairs(reads: list[_Read], pairs: WordArray) -> list[bytes]:
    """Return the data for each entry. `pairs` have indexes into the result of `_join_open_tags`."""
    pairs = np.sort(_swap_halves(pairs))
    parts, first_index = [], 0
    for read in reads:
        offsets = _list_open_offsets(read.claims)
        bounds = np.array([first_index, first_index + len(offsets)], np.uint64) << REGISTRANT_SHIFT
        own_pairs = pairs[slice(*pairs.searchsorted(bounds))]
        other_pairs = own_pairs.compress(own_pairs & LOW_HALF != read.entry.own_value)
        pair_offsets = offsets.take((other_pairs >> REGISTRANT_SHIFT).view(np.int64) - first_index)
        parts.append((pair_offsets.astype(np.uint64) << REGISTRANT_SHIFT | other_pairs & LOW_HALF).tobytes())
        first_index += len(offsets)
    return parts


def _collect_pairs(
    freed_entries: list[_FreedEntry], start_position: int, stop_position: int
) -> CachedHolders:
    is_cached, parts = np.zeros(stop_position - start_position, np.bool_), [np.zeros(0, np.uint64)]
    for entry_stop_position, offsets, entry in freed_entries:
        first_index = entry_stop_position - len(offsets) - start_position
        stop_row = min(int(offsets.searchsorted(entry.read_count)), len(is_cached) - first_index)
        offsets, first_index = offsets[max(0, -first_index) : stop_row], max(0, first_index)
        if len(offsets):
            is_cached[first_index : first_index + len(offsets)] = True
            own_pair = entry.own_value << int(REGISTRANT_SHIFT) | first_index
            parts.append(np.arange(own_pair, own_pair + len(offsets), dtype=np.uint64))
            pairs = np.frombuffer(entry.data, np.uint64)
            pair_offsets = (pairs >> REGISTRANT_SHIFT).astype(np.uint32)
            rows = offsets.searchsorted(pair_offsets)
            is_freed = offsets.take(rows, mode="clip") == pair_offsets
            parts.append(
                (pairs << REGISTRANT_SHIFT | (rows + first_index).view(np.uint64)).compress(is_freed)
            )
    return CachedHolders(is_cached, np.concatenate(parts))
