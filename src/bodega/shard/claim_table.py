"""The leader's view of every tag that is claimed, or done but not yet in a run of the index.

It includes uncommitted grants. A claim's tags are consecutive rows, so accepting or freeing them is a
fill of that range. Rows that are freed or have reached a run stay until the next rebuild.

A rebuild both compacts and resizes. It installs an empty RowTable, and then moves the live rows there in
short steps. Meanwhile lookups probe both tables, and a claim's rows are in exactly one of them.
"""

import asyncio
import collections
from collections.abc import Callable, Iterator

import msgspec
import numpy as np
import numpy.typing as npt

from bodega.index.kernel import WordArray, view_read_only
from bodega.index.row_table import RowTable
from bodega.index.tag_index import TagIndex
from bodega.protocol.records.tags import TAG_BYTES, TagArray, decode_tags
from bodega.protocol.shard_messages import TagState
from bodega.runtime.waiting import ChangeSignal
from bodega.shard.claim_kernels import DONE_VALUE, POSITION_BITS, UNCLAIMED_VALUE, claim_tags
from bodega.shard.settings import ShardSettings
from bodega.shard.state import Claim, EventEffects, ShardState

_MIN_CLAIM_COST = 16  # A claim's own objects take about as much memory as this many tags.
_STEP_COST = 256  # The fixed cost of copying a range of rows, in rows.
_MAX_RESTORE_SLICE_FACTOR = 32  # Of `slice_tag_count`. Copying a row is far cheaper than indexing it.
_RESTORE_THREAD_ROW_COUNT = 2**23  # Indexed per call, which a cancellation cannot interrupt.

# Sizing. A rebuild copies every live row, and a fresh page costs as much as indexing 50 to 400 rows. So a
# table must absorb more rows than its rebuild copied, and a quiet shard must not touch a busy one's memory.
_REBUILD_LOAD = 0.875  # Of the capacity. The rest serves claims while the next table is allocated.
_HEADROOM_FACTOR = 2  # Capacity per live row. A new row then pays for at most about one copy.
_OBSOLETE_FACTOR = 3  # Rows per live row that start a compaction; above the headroom, so that none loops.
_CAPACITY_SLACK = 1.25  # Lets a table be reused although the row count varies between rebuilds.
# A full table grows by this factor up to the usual size, which takes three steps and copies each row a third
# of a time. A single step would make each of a machine's shards touch 40 MB after 57,000 claimed tags.
_SMALL_TABLE_GROWTH_FACTOR = 4
# By value, with every claimed value reduced to 2.
_STATES = np.array([TagState.UNCLAIMED, TagState.DONE, TagState.CONTESTED], np.uint8)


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
    # The items of `first_offsets` and spare rows, so that a claim need not copy them. None after a removal.
    _claim_pairs: WordArray | None = None

    def list_own_claims(self, new_claim_id: int) -> WordArray:
        """Return the id and first offset of each open claim and of the new one, as a flat array."""
        count = len(self.first_offsets)
        if self._claim_pairs is None or count >= len(self._claim_pairs):
            self._claim_pairs = np.empty((2 * count + 1, 2), np.uint64)
            self._claim_pairs[:count, 0] = list(self.first_offsets)
            self._claim_pairs[:count, 1] = list(self.first_offsets.values())
        self._claim_pairs[count, 0], self._claim_pairs[count, 1] = new_claim_id, self.granted_count
        return self._claim_pairs[: count + 1].reshape(-1)

    def add_claim(self, claim_id: int, first_offset: int) -> None:
        if self._claim_pairs is not None and (count := len(self.first_offsets)) < len(self._claim_pairs):
            self._claim_pairs[count, 0], self._claim_pairs[count, 1] = claim_id, first_offset
        self.first_offsets[claim_id] = first_offset

    def remove_claim(self, claim_id: int) -> None:
        del self.first_offsets[claim_id]
        self._claim_pairs = None


class _Rows(msgspec.Struct, gc=False):
    table: RowTable
    start: int
    count: int
    first_offset: int  # Of the row at `start`.

    @property
    def values(self) -> WordArray:
        return self.table.values[self.start : self.start + self.count]


class ClaimTable:
    """Await `restore_claims` first. Then `run_rebuilds` must run for as long as the table is used."""

    def __init__(
        self,
        seed: int,
        state: ShardState,
        done: TagIndex,
        settings: ShardSettings,
        counters: collections.Counter[str],
    ) -> None:
        self._counters = counters
        self._seed = seed
        self._state = state
        self._done = done
        self._slice_row_count = settings.slice_tag_count
        self._min_row_count = 4 * settings.slice_tag_count  # Several full batches fit during a rebuild.
        # What a busy shard collects between two rebuilds, if its open claims are few: the tags of one
        # checkpoint, and half as many again that arrive while that one is flushed.
        self._usual_row_count = settings.checkpoint_log_bytes // TAG_BYTES * 3 // 2
        self._tails: dict[int, SessionTail] = {}
        self._claim_rows: dict[int, _Rows] = {}  # Of the open claims by id.
        self._open_row_count = 0  # Of `_claim_rows`.
        self._table = RowTable(seed, self._min_row_count)
        self._table.clear_rows()
        self._previous_table: RowTable | None = None  # During a rebuild.
        self._unmoved_row_count = 0  # Reserved in `_table` for the live rows of `_previous_table`.
        self._spare_table: RowTable | None = None  # Reusing it saves the page faults of a new one.
        self._requested_row_count = 0  # By the last call of `wait_for_capacity`.
        self._rebuild_signal = ChangeSignal()  # A rebuild is due, or has added capacity.
        self.member_costs: collections.Counter[int] = collections.Counter()  # Open tags, for the quota.

    @property
    def memory_bytes(self) -> int:
        tables = (self._table, self._previous_table, self._spare_table)
        return sum(table.memory_bytes for table in tables if table is not None)

    @property
    def row_count(self) -> int:
        return self._table.row_count + self._unmoved_row_count

    def adopt_table(self, table: RowTable | None) -> None:
        """Let `restore_claims` use `table`, whose pages are allocated already, if it is large enough."""
        self._spare_table = table

    async def restore_claims(self) -> None:
        """Add the open claims and the unflushed done tags. No command may be applied meanwhile."""
        claims = [claim for session in self._state.sessions.values() for claim in session.claims]
        row_count = sum(len(claim.tags) for claim in claims) // TAG_BYTES + self._done.unflushed_tag_count
        if not row_count:
            return
        table = self._table = await self._prepare_table(row_count)

        def append_rows() -> Iterator[int]:
            for claim in claims:
                self._restore_claim(claim)
                yield claim.tag_count
            for tags in self._split_chunks(self._done.list_unflushed_tags()):
                table.append_rows(tags, DONE_VALUE)
                yield len(tags)

        await _run_in_slices(append_rows(), _MAX_RESTORE_SLICE_FACTOR * self._slice_row_count)
        for start in range(0, table.row_count, _RESTORE_THREAD_ROW_COUNT):
            stop = min(start + _RESTORE_THREAD_ROW_COUNT, table.row_count)
            await asyncio.to_thread(table.index_rows, start, stop)

    async def run_rebuilds(self) -> None:
        while True:
            await self._rebuild_signal.wait_until(self.needs_rebuild)
            table = await self._prepare_table(self._count_live_rows())
            await _run_in_slices(self._move_live_rows(table), self._slice_row_count)

    def needs_rebuild(self) -> bool:
        """Whether the table is nearly full, or two thirds of it are obsolete, as is usual after a flush."""
        is_full = self.row_count + self._requested_row_count > _REBUILD_LOAD * self._table.capacity
        return is_full or self._is_mostly_obsolete()

    async def wait_for_capacity(self, tag_count: int) -> None:
        """Wait for room for `tag_count` tags, which stays reserved until the next call."""
        self._requested_row_count = tag_count
        if self.needs_rebuild():
            self._rebuild_signal.notify_waiters()
            await self._rebuild_signal.wait_until(lambda: self.row_count + tag_count <= self._table.capacity)

    def close(self) -> None:
        """Free the rows. Tracebacks keep this object in reference cycles, which servers rarely collect."""
        self._table, self._previous_table, self._spare_table = RowTable(self._seed, 0), None, None
        self._table.clear_rows()
        self._claim_rows.clear()

    def has_claims(self, session_id: int) -> bool:
        return session_id in self._tails and bool(self._tails[session_id].first_offsets)

    def get_session_tail(self, session_id: int) -> SessionTail:
        tail = self._tails.get(session_id)
        if tail is None:
            session = self._state.sessions[session_id]
            tail = self._tails[session_id] = SessionTail(session.member_number, session.granted_count)
        return tail

    def lookup_states(self, tags: TagArray, done_values: WordArray) -> npt.NDArray[np.uint8]:
        """Return a TagState per tag. `done_values` are the tags' values in the runs of the done index."""
        tags = view_read_only(tags)
        values = self.compute_known_values(tags, done_values)
        self._table.lookup_values(tags, values)
        return _STATES.take(values.view(np.int64), mode="clip")

    def find_claims(self, tags: TagArray) -> tuple[npt.NDArray[np.intp], WordArray, WordArray]:
        """Return the indexes of the claimed tags, their claim ids in ascending order, and their offsets."""
        tags = view_read_only(tags)
        values = self.compute_known_values(tags, np.zeros(len(tags), np.uint64))
        self._table.lookup_values(tags, values)
        indexes = np.flatnonzero(values > DONE_VALUE)
        indexes = indexes.take(values.take(indexes).argsort())
        claim_ids, positions = np.divmod(values.take(indexes), np.uint64(2**POSITION_BITS))
        distinct_ids, counts = np.unique(claim_ids, return_counts=True)
        first_offsets = [self._claim_rows[claim_id].first_offset for claim_id in distinct_ids.tolist()]
        return indexes, claim_ids, np.repeat(np.array(first_offsets, np.uint64), counts) + positions

    def compute_known_values(self, tags: TagArray, done_values: WordArray) -> WordArray:
        """Return the values of read-only `tags` outside the current table, valid for this loop step."""
        values = np.minimum(done_values, DONE_VALUE)
        if self._previous_table is not None:
            self._previous_table.lookup_values(tags, values)
        return values

    def claim_tags(
        self,
        tail: SessionTail,
        claim_id: int,
        tags: TagArray,
        known_values: WordArray,
        skipped_indexes: npt.NDArray[np.int64],
        propose_grant: Callable[[memoryview], None],
    ) -> Decision:
        """Give the unclaimed tags to `claim_id`. If `propose_grant` raises, they stay unclaimed."""
        table, start = self._table, self._table.row_count
        own_claims = tail.list_own_claims(claim_id)
        if len(skipped_indexes):
            known_values[skipped_indexes] = DONE_VALUE  # The kernel skips them.
        states, offsets, contested_ids, new_tag_count = claim_tags(table, tags, known_values, own_claims)
        if len(skipped_indexes):
            states[skipped_indexes] = TagState.UNREAD.value
        if new_tag_count:
            try:
                propose_grant(table.tags[start : table.row_count].data)
            except BaseException:
                table.values[start : table.row_count] = UNCLAIMED_VALUE
                raise
            self._add_claim(tail, claim_id, _Rows(table, start, new_tag_count, tail.granted_count))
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
                values[np.frombuffer(claim.open_mask, np.bool_) if claim.open_mask else ...] = UNCLAIMED_VALUE
            self._tails.pop(session_id, None)

    def _is_mostly_obsolete(self) -> bool:
        return self.row_count > _OBSOLETE_FACTOR * self._count_live_rows() + self._min_row_count

    def _count_live_rows(self) -> int:
        return self._open_row_count + self._done.unflushed_tag_count

    async def _prepare_table(self, live_count: int) -> RowTable:
        """Return an empty table with room for `live_count` rows and further claims."""
        required_count = _HEADROOM_FACTOR * (live_count + self._requested_row_count) + self._min_row_count
        if not self._is_mostly_obsolete():
            small_table_count = min(_SMALL_TABLE_GROWTH_FACTOR * self.row_count, self._usual_row_count)
            # Enough that the same rows and a request of twice the size would not fill it.
            grown_count = int(self.row_count / _REBUILD_LOAD) + 2 * self._requested_row_count + 1
            required_count = max(required_count, grown_count, small_table_count)
        elif live_count < self._usual_row_count // _OBSOLETE_FACTOR:
            # No headroom: the rows soon move back to the spare table.
            # That copies a few twice, but needs no second table of the usual size.
            required_count -= live_count
        table, self._spare_table = self._spare_table, None
        if table is None or table.capacity < required_count:
            table = RowTable(self._seed, int(_CAPACITY_SLACK * required_count))
        await asyncio.to_thread(table.clear_rows, live_count)  # The page faults would stall the loop.
        return table

    def _move_live_rows(self, table: RowTable) -> Iterator[int]:
        """Replace the current table by the empty `table`. Yield the number of rows of each step."""
        live_count = self._count_live_rows()
        if live_count + self._requested_row_count > table.capacity:
            return  # The rows or the request grew while it was allocated.
        previous = self._previous_table = self._table
        self._table, self._unmoved_row_count = table, live_count
        self._counters["claim_table_compactions_total"] += 1
        self._rebuild_signal.notify_waiters()
        done_chunks = self._done.list_unflushed_tags()
        for rows in list(self._claim_rows.values()):  # Also if it ends meanwhile: its tags may be done.
            values = rows.values
            rows.start = table.append_rows(previous.tags[rows.start : rows.start + rows.count], values)
            rows.table = table
            values.fill(UNCLAIMED_VALUE)
            table.index_rows(rows.start, table.row_count)
            self._unmoved_row_count -= rows.count
            yield rows.count
        for tags in self._split_chunks(done_chunks):
            table.index_rows(table.append_rows(tags, DONE_VALUE), table.row_count)
            self._unmoved_row_count -= len(tags)
            yield len(tags)
        self._previous_table = None
        if previous.capacity <= _HEADROOM_FACTOR * self._usual_row_count:  # Larger ones are rebuilt rarely.
            self._spare_table = previous

    def _split_chunks(self, chunks: list[TagArray]) -> Iterator[TagArray]:
        for tags in chunks:
            for start in range(0, len(tags), self._slice_row_count):
                yield tags[start : start + self._slice_row_count]

    def _restore_claim(self, claim: Claim) -> None:
        first_value = claim.claim_id << POSITION_BITS
        values = np.arange(first_value, first_value + claim.tag_count, dtype=np.uint64)
        start = self._table.append_rows(decode_tags(claim.tags), values)
        rows = _Rows(self._table, start, len(values), claim.first_offset)
        self._add_claim(self.get_session_tail(claim.session_id), claim.claim_id, rows)
        if claim.open_mask:
            self._mark_accepted_rows(claim)

    def _add_claim(self, tail: SessionTail, claim_id: int, rows: _Rows) -> None:
        self._claim_rows[claim_id] = rows
        tail.add_claim(claim_id, rows.first_offset)
        self._open_row_count += rows.count
        self.member_costs[tail.member_number] += max(rows.count, _MIN_CLAIM_COST)

    def _remove_claim(self, claim: Claim) -> WordArray:
        """Return a view of the values of all of its rows."""
        rows = self._claim_rows.pop(claim.claim_id)
        tail = self._tails[claim.session_id]
        tail.remove_claim(claim.claim_id)
        self._open_row_count -= rows.count
        self.member_costs[tail.member_number] -= max(rows.count, _MIN_CLAIM_COST)
        return rows.values

    def _mark_accepted_rows(self, claim: Claim) -> None:
        rows = self._claim_rows[claim.claim_id]
        values, open_start = rows.values, claim.first_offset - rows.first_offset
        values[:open_start] = DONE_VALUE
        if claim.open_mask:
            values[open_start:][~np.frombuffer(claim.open_mask, np.bool_)] = DONE_VALUE


async def _run_in_slices(steps: Iterator[int], slice_row_count: int) -> None:
    """Exhaust `steps`, which yields row counts, and yield to the event loop after each slice."""
    cost = 0
    for row_count in steps:
        if (cost := cost + row_count + _STEP_COST) >= slice_row_count:
            cost = 0
            await asyncio.sleep(0)
