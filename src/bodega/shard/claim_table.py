"""The leader's view of which claim holds each tag, uncommitted grants included. It does no I/O.

A tag's value is its claim's id, shifted, plus its position in that claim. A new claim has the highest
id, so one pass over the table both finds the holders and numbers the won tags.
"""

import collections
import itertools
from collections.abc import Callable

import msgspec
import numpy as np

from bodega.index.kernel import WordArray, compile_kernel
from bodega.index.tag_table import TagTable
from bodega.protocol.limits import MAX_CLAIM_TAGS
from bodega.protocol.shard_messages import TagState
from bodega.protocol.tags import TagArray, decode_tags
from bodega.shard.state import Claim, EventEffects, Session

_POSITION_BITS = (MAX_CLAIM_TAGS - 1).bit_length()
_POSITION_MASK = (1 << _POSITION_BITS) - 1
_MIN_CLAIM_COST = 16  # A claim's own objects take about as much memory as this many tags.
_WON, _CONTESTED, _DONE = int(TagState.WON), int(TagState.CONTESTED), int(TagState.DONE)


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
    costs: dict[int, int] = {}  # What each of them adds to the member's quota.


@compile_kernel
def _select_undone_tags(tags: TagArray, done_values: WordArray) -> TagArray:
    selected = np.empty((len(tags), 2), np.uint64)
    count = 0
    for index in range(len(tags)):
        selected[count, 0] = tags[index, 0]
        selected[count, 1] = tags[index, 1]
        count += done_values[index] == 0
    return selected[:count]


@compile_kernel
def _classify_tags(
    tags: TagArray, done_values: WordArray, values: WordArray, claim_ids: WordArray, first_offsets: WordArray
) -> tuple[WordArray, WordArray, WordArray, TagArray]:
    """Return states, offsets, contested claim ids and newly won tags.

    `values` has the table's value of each tag that is not done. `claim_ids` lists the asking
    session's claims in ascending order, ending with the new one.
    """
    states = np.empty(len(tags), np.uint8)
    offsets = np.empty(len(values), np.uint32)
    contested_ids = np.empty(len(values), np.uint64)
    new_tags = np.empty((len(values), 2), np.uint64)
    won_count = contested_count = new_count = 0
    last = len(claim_ids) - 1
    for index in range(len(tags)):
        if done_values[index] != 0:
            states[index] = _DONE
            continue
        value = values[won_count + contested_count]
        claim_id = value >> np.uint64(_POSITION_BITS)
        position = value & np.uint64(_POSITION_MASK)
        own = last
        if claim_id == claim_ids[last]:
            new_tags[position, 0] = tags[index, 0]
            new_tags[position, 1] = tags[index, 1]
            new_count = max(new_count, int(np.int64(position)) + 1)
        else:
            own = int(np.searchsorted(claim_ids, claim_id))
        if claim_ids[own] == claim_id:
            states[index] = _WON
            offsets[won_count] = first_offsets[own] + position
            won_count += 1
        else:
            states[index] = _CONTESTED
            contested_ids[contested_count] = claim_id
            contested_count += 1
    return states, offsets[:won_count], contested_ids[:contested_count], new_tags[:new_count]  # type: ignore[return-value]


class ClaimTable:
    def __init__(self, seed: int, sessions: dict[int, Session]) -> None:
        """Pass each open claim of `sessions` to `restore_claim` before any other call."""
        self._table = TagTable(seed, sum(session.open_tag_count for session in sessions.values()))
        self._sessions = sessions
        self._tails: dict[int, SessionTail] = {}
        self.member_costs: collections.Counter[int] = collections.Counter()  # Open tags, for the quota.
        # Claims of expired sessions are deleted from the table in slices. Until then their ids are here.
        self.released_claims: collections.deque[Claim] = collections.deque()
        self._released_ids = np.empty(0, np.uint64)

    @property
    def memory_bytes(self) -> int:
        return self._table.memory_bytes

    def needs_growth(self) -> bool:
        return self._table.needs_growth(len(self._table))

    async def grow_in_thread(self) -> None:
        """Resize before an insert has to, which would take the page faults on the event loop."""
        await self._table.grow_in_thread(len(self._table))

    def get_session_tail(self, session_id: int) -> SessionTail:
        tail = self._tails.get(session_id)
        if tail is None:
            session = self._sessions[session_id]
            tail = self._tails[session_id] = SessionTail(session.member_number, session.granted_count)
        return tail

    def restore_claim(self, claim: Claim) -> None:
        first_value = claim.claim_id << _POSITION_BITS
        values = np.arange(first_value, first_value + claim.tag_count, dtype=np.uint64)
        self._table.insert_values(
            claim.select_open_rows(decode_tags(claim.tags)), claim.select_open_rows(values)
        )
        self._add_claim(
            self.get_session_tail(claim.session_id), claim.claim_id, claim.first_offset, claim.tag_count
        )

    def lookup_states(self, tags: TagArray, done_values: WordArray) -> bytes:
        self._delete_released_tags(tags)
        is_claimed = self._table.lookup_values(tags) != 0
        return np.where(done_values != 0, _DONE, is_claimed * _CONTESTED).astype(np.uint8).tobytes()

    def claim_tags(
        self,
        tail: SessionTail,
        claim_id: int,
        tags: TagArray,
        done_values: WordArray,
        propose_grant: Callable[[bytes], None],
    ) -> Decision:
        """Give the unclaimed tags to `claim_id`. If `propose_grant` raises, nothing has changed."""
        candidates = _select_undone_tags(tags, done_values)
        self._delete_released_tags(candidates)
        values = self._table.insert_absent(candidates, claim_id << _POSITION_BITS)
        states, offsets, contested_ids, new_tags = _classify_tags(
            tags,
            done_values,
            values,
            np.array([*tail.first_offsets, claim_id], np.uint64),
            np.array([*tail.first_offsets.values(), tail.granted_count], np.uint64),
        )
        if new_tag_count := len(new_tags):
            try:
                propose_grant(new_tags.tobytes())
            except BaseException:
                self._table.delete_tags(new_tags)
                raise
            self._add_claim(tail, claim_id, tail.granted_count, new_tag_count)
            tail.granted_count += new_tag_count
        return Decision(states.tobytes(), offsets.tobytes(), contested_ids.tobytes(), new_tag_count)

    def apply_effects(self, effects: EventEffects) -> None:
        for tags in effects.done_tags:
            self._table.delete_tags(tags)
        released = [claim for session in effects.expired_sessions.values() for claim in session.claims]
        for claim in itertools.chain(effects.done_claims, released):
            tail = self._tails[claim.session_id]
            del tail.first_offsets[claim.claim_id]
            self.member_costs[tail.member_number] -= tail.costs.pop(claim.claim_id)
        for session_id in effects.expired_sessions:
            self._tails.pop(session_id, None)
        if released:
            self.released_claims.extend(released)
            self._released_ids = np.sort(
                np.array([claim.claim_id for claim in self.released_claims], np.uint64)
            )

    def purge_released_claims(self, tag_count: int) -> None:
        """Delete the tags of released claims from the table, about `tag_count` of them."""
        parts = []
        while self.released_claims and tag_count > 0:
            claim = self.released_claims.popleft()
            parts.append(claim.tags)
            tag_count -= max(claim.tag_count, _MIN_CLAIM_COST)
        self._delete_released_tags(decode_tags(b"".join(parts)))
        if not self.released_claims:
            self._released_ids = np.empty(0, np.uint64)

    def _add_claim(self, tail: SessionTail, claim_id: int, first_offset: int, tag_count: int) -> None:
        tail.first_offsets[claim_id] = first_offset
        tail.costs[claim_id] = cost = max(tag_count, _MIN_CLAIM_COST)
        self.member_costs[tail.member_number] += cost

    def _delete_released_tags(self, tags: TagArray) -> None:
        """Delete those of `tags` whose entry names a released claim, not one that took them over."""
        if len(self._released_ids):
            claim_ids = self._table.lookup_values(tags) >> np.uint64(_POSITION_BITS)
            nearest_ids = self._released_ids.take(np.searchsorted(self._released_ids, claim_ids), mode="clip")
            self._table.delete_tags(tags.compress(nearest_ids == claim_ids, axis=0))
