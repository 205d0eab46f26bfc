"""Tells gateways which of the claims that their members wait for have ended, and how."""

import collections
from typing import NamedTuple

from bodega.shard.state import EventEffects, ShardState

_MAX_REMEMBERED_EXPIRIES = 262_144
_MAX_STREAMED_CLAIMS = 8192  # A gateway that falls further behind asks about its claims again.


class EndedClaims(NamedTuple):
    start_position: int  # They ended after this ledger position.
    expired_ids: list[int]
    done_ids: list[int]


class ClaimOutcomes:
    """Lives for one term of leadership."""

    def __init__(self, state: ShardState) -> None:
        self._state = state
        # An ended claim became done unless its id is in `_expired_ids` or at most `_unknown_outcome_id`.
        self._expired_ids: set[int] = set()
        self._unknown_outcome_id = state.progress.applied_index
        self._batches: collections.deque[EndedClaims] = collections.deque()  # Consecutive, oldest first.
        self._streamed_count = 0  # The ids in `_batches`, plus one per batch.
        self._stop_position = state.progress.ledger_position

    def apply_effects(self, effects: EventEffects) -> None:
        expired_ids = [claim.claim_id for s in effects.expired_sessions.values() for claim in s.claims]
        done_ids = [claim.claim_id for claim in effects.done_claims]
        self._batches.append(EndedClaims(self._stop_position, expired_ids, done_ids))
        self._stop_position = self._state.progress.ledger_position
        self._streamed_count += 1 + len(expired_ids) + len(done_ids)
        while self._streamed_count > _MAX_STREAMED_CLAIMS:
            batch = self._batches.popleft()
            self._streamed_count -= 1 + len(batch.expired_ids) + len(batch.done_ids)
        self._expired_ids.update(expired_ids)
        if len(self._expired_ids) > _MAX_REMEMBERED_EXPIRIES:
            self._unknown_outcome_id = max(self._unknown_outcome_id, *self._expired_ids)
            self._expired_ids = set()

    def read_ended_claims(self, after_position: int, claim_ids: list[int]) -> EndedClaims:
        """Return the claims that ended after `after_position`, as far as known, and those of `claim_ids`."""
        expired_ids, done_ids = self._find_ended_claims(claim_ids)
        start_position = self._stop_position
        for batch in reversed(self._batches):
            if start_position <= after_position:
                break
            start_position = batch.start_position
            expired_ids += batch.expired_ids
            done_ids += batch.done_ids
        return EndedClaims(start_position, expired_ids, done_ids)

    def _find_ended_claims(self, claim_ids: list[int]) -> tuple[list[int], list[int]]:
        """Return those that have or may have expired, and those that became done."""
        expired_ids: list[int] = []
        done_ids: list[int] = []
        owners, applied_index = self._state.claim_owners, self._state.progress.applied_index
        for claim_id in claim_ids:
            # A claim's id is its log index, so a deposed leader can tell which claims it has missed.
            if claim_id not in owners and claim_id <= applied_index:
                may_have_expired = claim_id <= self._unknown_outcome_id or claim_id in self._expired_ids
                (expired_ids if may_have_expired else done_ids).append(claim_id)
        return expired_ids, done_ids
