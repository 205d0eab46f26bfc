"""Records the sessions whose claims an idle client waits for, so that they can release them."""

import asyncio

from bodega.shard.state import ShardState

_RETENTION_SECONDS = 1.5  # A gateway with a surplus session polls at least once a second.


class SessionDemand:
    """Lives for one term of leadership. Demand is only a hint, and gateways repeat it."""

    def __init__(self, state: ShardState) -> None:
        self._state = state
        self._deadlines: dict[int, float] = {}  # By session id.
        self._cleanup_time = 0.0

    def record_claims(self, claim_ids: list[int]) -> None:
        now = asyncio.get_running_loop().time()
        if now >= self._cleanup_time:
            self._cleanup_time = now + _RETENTION_SECONDS
            self._deadlines = {key: deadline for key, deadline in self._deadlines.items() if deadline > now}
        owners = filter(None, map(self._state.claim_owners.get, claim_ids))
        self._deadlines |= dict.fromkeys(owners, now + _RETENTION_SECONDS)

    def find_sessions(self, session_ids: set[int]) -> dict[int, int]:
        """Return the member number of each of `session_ids` that is in demand."""
        now, sessions = asyncio.get_running_loop().time(), self._state.sessions
        return {
            session_id: sessions[session_id].member_number
            for session_id in self._deadlines.keys() & session_ids
            if self._deadlines[session_id] > now and session_id in sessions
        }
