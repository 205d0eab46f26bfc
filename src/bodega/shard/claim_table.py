"""The leader's view of every tag that is claimed, or done but not yet in a run of the index.

It includes uncommitted grants. A claim's tags are consecutive rows, so accepting or releasing them is a
fill of that range. A compaction drops the rows that are released or have reached a run.
"""

import asyncio
import collections
import math
from collections.abc import Callable

import msgspec
import numpy as np
import numpy.typing as npt

from bodega.index.kernel import WordArray, view_read_only
from bodega.protocol.tags import TagArray, decode_tags
from bodega.shard import claim_kernels as kernels
from bodega.shard.claim_kernels import DONE_VALUE, POSITION_BITS, RELEASED_VALUE
from bodega.shard.state import Claim, EventEffects, Session

_MIN_CLAIM_COST = 16  # A claim's own objects take about as much memory as this many tags.
_MIN_SLOT_COUNT = 64
_MAX_LOAD = 0.75
_EARLY_GROWTH_FACTOR = 1.125
_EARLY_GROWTH_MIN_ROW_COUNT = 2**16


class Decision(msgspec.Struct):
    """The first three fields of a ClaimResult, and the number of tags newly granted."""

    states: bytes
    offsets: bytes
    claim_ids: bytes
    new_tag_count: int


class SessionTail(msgspec.Struct):
    """A session as of the end of the leader's log."""

    member_number: int
    granted_count: int
    first_offsets: dict[int, int] = {}  # Of its open claims, by id in ascending order.


class _Rows(msgspec.Struct, gc=False):
    start: int
    count: int
    first_offset: int  # Of the row at `start`.


class ClaimTable:
    def __init__(self, seed: int, sessions: dict[int, Session], expected_row_count: int) -> None:
        """Pass each open claim to `restore_claim`, and each unflushed done tag to `add_done_tags`, first."""
        self._seed = np.uint64(seed)
        self._sessions = sessions
        self._tails: dict[int, SessionTail] = {}
        self._claim_rows: dict[int, _Rows] = {}  # Of the open claims by id, in ascending order of rows.
        self._slots = np.zeros(_MIN_SLOT_COUNT, np.uint64)
        # Pages that are not written yet take no memory.
        self._row_tags = np.empty((expected_row_count, 2), np.uint64)
        self._row_values = np.empty(expected_row_count, np.uint64)
        self.row_count = 0
        self.open_row_count = 0  # Of `_claim_rows`.
        self.member_costs: collections.Counter[int] = collections.Counter()  # Open tags, for the quota.

    @property
    def memory_bytes(self) -> int:
        return self._slots.nbytes + self._row_tags.nbytes + self._row_values.nbytes

    def needs_growth(self) -> bool:
        """Whether the table is near a resize whose page faults would stall the event loop."""
        capacity = min(_MAX_LOAD * len(self._slots), len(self._row_values))
        return _EARLY_GROWTH_FACTOR * self.row_count > max(capacity, _EARLY_GROWTH_MIN_ROW_COUNT)

    async def grow_in_thread(self, row_count: int = 0) -> None:
        """Make room for more than `row_count` rows and than the present ones."""
        required_count = math.ceil(_EARLY_GROWTH_FACTOR * max(row_count, self.row_count))
        if required_count > _EARLY_GROWTH_MIN_ROW_COUNT:
            self._move_to(*await asyncio.to_thread(self._allocate_arrays, required_count))

    def get_session_tail(self, session_id: int) -> SessionTail:
        tail = self._tails.get(session_id)
        if tail is None:
            session = self._sessions[session_id]
            tail = self._tails[session_id] = SessionTail(session.member_number, session.granted_count)
        return tail

    def restore_claim(self, claim: Claim) -> None:
        rows = _Rows(self.row_count, claim.tag_count, claim.first_offset)
        first_value = claim.claim_id << POSITION_BITS
        self._append_rows(
            decode_tags(claim.tags), np.arange(first_value, first_value + rows.count, dtype=np.uint64)
        )
        self._add_claim(self.get_session_tail(claim.session_id), claim.claim_id, rows)
        self._mark_accepted_rows(claim)

    def add_done_tags(self, tags: TagArray) -> None:
        self._append_rows(tags, DONE_VALUE)

    def lookup_states(self, tags: TagArray, done_values: WordArray) -> npt.NDArray[np.uint8]:
        """Return a TagState per tag. `done_values` are the tags' values in the runs of the done index."""
        states: npt.NDArray[np.uint8] = kernels.lookup_states(
            self._slots, self._row_tags, self._row_values, self._seed, view_read_only(tags), done_values
        )
        return states

    def claim_tags(
        self,
        tail: SessionTail,
        claim_id: int,
        tags: TagArray,
        done_values: WordArray,
        propose_grant: Callable[[memoryview], None],
    ) -> Decision:
        """Give the unclaimed tags to `claim_id`. If `propose_grant` raises, they stay unclaimed."""
        self._reserve_rows(len(tags))
        start = self.row_count
        own_claims = np.array(
            [*tail.first_offsets, claim_id, *tail.first_offsets.values(), tail.granted_count], np.uint64
        )
        states, offsets, contested_ids, new_tag_count = kernels.claim_tags(
            self._slots, self._row_tags, self._row_values, self._seed, start, tags, done_values, own_claims
        )
        if new_tag_count:
            self.row_count += new_tag_count
            try:
                propose_grant(self._row_tags[start : self.row_count].data)
            except BaseException:
                self._row_values[start : self.row_count] = RELEASED_VALUE
                raise
            self._add_claim(tail, claim_id, _Rows(start, new_tag_count, tail.granted_count))
            tail.granted_count += new_tag_count
        return Decision(states.tobytes(), offsets.tobytes(), contested_ids.tobytes(), new_tag_count)

    def apply_effects(self, effects: EventEffects) -> None:
        for claim in effects.reduced_claims:
            self._mark_accepted_rows(claim)
        for claim in effects.done_claims:
            self._remove_claim(claim).fill(DONE_VALUE)
        for session_id, session in effects.expired_sessions.items():
            for claim in session.claims:
                values = self._remove_claim(claim)[-claim.tag_count :]
                values[np.frombuffer(claim.open_mask, np.bool_) if claim.open_mask else ...] = RELEASED_VALUE
            self._tails.pop(session_id, None)

    def compact_rows(self, unflushed_done_tags: list[TagArray]) -> None:
        """Keep only the open claims and `unflushed_done_tags`."""
        self.row_count = 0
        for rows in self._claim_rows.values():
            for array in (self._row_tags, self._row_values):
                array[self.row_count : self.row_count + rows.count] = array[
                    rows.start : rows.start + rows.count
                ]
            rows.start = self.row_count
            self.row_count += rows.count
        self._slots.fill(0)
        kernels.index_rows(self._slots, self._row_tags, self._seed, 0, self.row_count)
        for tags in unflushed_done_tags:
            self.add_done_tags(tags)

    def _add_claim(self, tail: SessionTail, claim_id: int, rows: _Rows) -> None:
        self._claim_rows[claim_id] = rows
        tail.first_offsets[claim_id] = rows.first_offset
        self.open_row_count += rows.count
        self.member_costs[tail.member_number] += max(rows.count, _MIN_CLAIM_COST)

    def _remove_claim(self, claim: Claim) -> WordArray:
        """Return a view of the values of all of its rows."""
        rows = self._claim_rows.pop(claim.claim_id)
        tail = self._tails[claim.session_id]
        del tail.first_offsets[claim.claim_id]
        self.open_row_count -= rows.count
        self.member_costs[tail.member_number] -= max(rows.count, _MIN_CLAIM_COST)
        return self._row_values[rows.start : rows.start + rows.count]

    def _mark_accepted_rows(self, claim: Claim) -> None:
        rows = self._claim_rows[claim.claim_id]
        open_start = rows.start + claim.first_offset - rows.first_offset
        self._row_values[rows.start : open_start] = DONE_VALUE
        if claim.open_mask:
            self._row_values[open_start : rows.start + rows.count][
                ~np.frombuffer(claim.open_mask, np.bool_)
            ] = DONE_VALUE

    def _append_rows(self, tags: TagArray, values: WordArray | int) -> None:
        self._reserve_rows(len(tags))
        start, self.row_count = self.row_count, self.row_count + len(tags)
        self._row_tags[start : self.row_count] = tags
        self._row_values[start : self.row_count] = values
        kernels.index_rows(self._slots, self._row_tags, self._seed, start, self.row_count)

    def _reserve_rows(self, row_count: int) -> None:
        self._move_to(*self._allocate_arrays(self.row_count + row_count))

    def _allocate_arrays(self, row_count: int) -> tuple[WordArray | None, TagArray | None, WordArray | None]:
        """Return new slots, row tags and row values, each only if `row_count` rows need it. Any thread."""
        slots = row_tags = row_values = None
        if row_count > _MAX_LOAD * len(self._slots):
            slots = np.full(1 << int(row_count / _MAX_LOAD).bit_length(), 0, np.uint64)
        if row_count > len(self._row_values):
            row_tags, row_values = np.empty((2 * row_count, 2), np.uint64), np.empty(2 * row_count, np.uint64)
            row_tags[:row_count:256] = row_values[:row_count:512] = 0  # Takes the page faults.
        return slots, row_tags, row_values

    def _move_to(
        self, slots: WordArray | None, row_tags: TagArray | None, row_values: WordArray | None
    ) -> None:
        if slots is not None and len(slots) > len(self._slots):
            kernels.copy_slots(self._slots, slots)
            self._slots = slots
        if row_tags is not None and row_values is not None and len(row_values) > len(self._row_values):
            row_tags[: self.row_count] = self._row_tags[: self.row_count]
            row_values[: self.row_count] = self._row_values[: self.row_count]
            self._row_tags, self._row_values = row_tags, row_values
