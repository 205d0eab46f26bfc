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
    reduced_ids: list[int]  # These may have been accepted in part.

    @property
    def item_count(self) -> int:
        return 1 + len(self.expired_ids) + len(self.done_ids) + len(self.reduced_ids)


class ClaimOutcomes:
    """Lives for one term of leadership."""

    def __init__(self, state: ShardState) -> None:
        self._state = state
        # An ended claim became done unless its id is in `_expired_ids` or at most `_unknown_outcome_id`.
        self._expired_ids: set[int] = set()
        self._unknown_outcome_id = state.progress.applied_index
        self._batches: collections.deque[EndedClaims] = collections.deque()  # Consecutive, oldest first.
        self._streamed_count = 0  # The sum of their `item_count`.
        self._stop_position = self._term_position = state.progress.ledger_position
        self._term_index = state.progress.applied_index
        self._reduced_positions: dict[int, int] = {}  # By open claim id: its last acceptance in this term.

    def apply_effects(self, effects: EventEffects) -> None:
        expired_ids = [claim.claim_id for s in effects.expired_sessions.values() for claim in s.claims]
        done_ids = [claim.claim_id for claim in effects.done_claims]
        reduced_ids = [claim.claim_id for claim in effects.reduced_claims]
        self._batches.append(batch := EndedClaims(self._stop_position, expired_ids, done_ids, reduced_ids))
        self._stop_position = self._state.progress.ledger_position
        self._reduced_positions.update(dict.fromkeys(reduced_ids, self._stop_position))
        for claim_id in expired_ids + done_ids:
            self._reduced_positions.pop(claim_id, None)
        self._streamed_count += batch.item_count
        while self._streamed_count > _MAX_STREAMED_CLAIMS:
            self._streamed_count -= self._batches.popleft().item_count
        self._expired_ids.update(expired_ids)
        if len(self._expired_ids) > _MAX_REMEMBERED_EXPIRIES:
            self._unknown_outcome_id = max(self._unknown_outcome_id, *self._expired_ids)
            self._expired_ids = set()

    def read_ended_claims(self, after_position: int, claim_ids: list[int]) -> EndedClaims:
        """Return the claims that ended after `after_position`, as far as known, and those of `claim_ids`."""
        expired_ids, done_ids = self._find_ended_claims(claim_ids)
        start_position, reduced_ids = self._stop_position, claim_ids.copy()
        for batch in reversed(self._batches):
            if start_position <= after_position:
                break
            start_position = batch.start_position
            expired_ids += batch.expired_ids
            done_ids += batch.done_ids
            reduced_ids += batch.reduced_ids
        return EndedClaims(start_position, expired_ids, done_ids, reduced_ids)

    def find_reduced_positions(self, claim_ids: list[int]) -> dict[int, int]:
        """Return `ShardEvents.reduced_positions`. Any claim from before this term may have been reduced."""
        return {
            claim_id: self._reduced_positions.get(claim_id, self._term_position)
            for claim_id in claim_ids
            if claim_id in self._reduced_positions or claim_id <= self._term_index
        }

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
