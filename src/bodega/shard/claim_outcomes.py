"""Tells gateways which of the claims that their members wait for have ended, and how."""

from bodega.shard.state import EventEffects, ShardState

_MAX_REMEMBERED_EXPIRIES = 262_144


class ClaimOutcomes:
    """Lives for one term of leadership."""

    def __init__(self, state: ShardState) -> None:
        self._state = state
        # An ended claim became done unless its id is in `_expired_ids` or at most `_unknown_outcome_id`.
        self._expired_ids: set[int] = set()
        self._unknown_outcome_id = state.progress.applied_index

    def apply_effects(self, effects: EventEffects) -> None:
        for session in effects.expired_sessions.values():
            self._expired_ids.update(claim.claim_id for claim in session.claims)
        if len(self._expired_ids) > _MAX_REMEMBERED_EXPIRIES:
            self._unknown_outcome_id = max(self._unknown_outcome_id, *self._expired_ids)
            self._expired_ids = set()

    def find_ended_claims(self, claim_ids: list[int]) -> tuple[list[int], list[int]]:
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
