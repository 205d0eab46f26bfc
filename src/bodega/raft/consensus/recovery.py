"""The restart protocol. A replica cannot tell that its disk is old, so every start goes through it.

See docs/consensus.md for the argument and spec/restart.pml for the model.
"""

from typing import TYPE_CHECKING

from bodega.raft.messages import (
    Damage,
    Entry,
    FetchRequest,
    FetchResponse,
    LogPosition,
    Membership,
    PollRequest,
    PollResponse,
)

if TYPE_CHECKING:
    from bodega.raft.consensus.core import RaftCore

_FETCH_TIMEOUT_TICKS = 4


class RestartFence:
    """Keeps a vote or acknowledgement from before a restart out of any quorum formed after it.

    `token` changes whenever this replica restarts or learns of a peer's restart, and goes out in
    every response. A requester that sees a changed token starts a new `epoch`, and counts only
    responses to requests of that epoch. So if a member of a counted quorum restarts, its polls reach
    the other members after they responded, and their answers cover what it forgot.
    """

    def __init__(self, incarnation: int) -> None:
        self.token = incarnation
        self.epoch = incarnation
        self._peer_tokens: dict[str, int] = {}
        self._poll_nonces: dict[str, int] = {}

    def observe_poll(self, peer: str, nonce: int) -> bool:
        """Return whether the poll started a new epoch."""
        if self._poll_nonces.get(peer) == nonce:
            return False
        self._poll_nonces[peer] = nonce
        self.token += 1
        self.epoch += 1
        return True

    def observe_token(self, peer: str, token: int) -> bool:
        """Return whether the token started a new epoch."""
        if self._peer_tokens.get(peer) == token:
            return False
        self._peer_tokens[peer] = token
        self.epoch += 1
        return True


class Recovery:
    """One incarnation's polls, and the copying of the most up-to-date log that they find."""

    def __init__(self, core: "RaftCore", nonce: int, damage: Damage | None) -> None:
        self.nonce = nonce
        self.damage = damage
        self.answers: dict[str, PollResponse] = {}
        self.ignored_peers: tuple[str, ...] = ()
        # The outstanding fetch: its previous_index and the ticks until it is repeated.
        self._fetch_index: int | None = None
        self._fetch_timeout_ticks = 0
        self._core = core
        self._name = core.name
        self._log = core.log
        self._empty_replicas = set() if core.log.last_index else {core.name}

    def handle_tick(self) -> None:
        self._fetch_timeout_ticks -= 1
        self.send_polls()

    def send_polls(self) -> None:
        core = self._core
        peers = [*self.get_membership().voters, *core.desired_voters, *self.answers, core.leader_name]
        for peer in dict.fromkeys(peers):
            if peer is not None and peer != self._name:
                core.send_message(peer, PollRequest(self.nonce))
        self.advance_recovery()

    def handle_poll_response(self, peer: str, answer: PollResponse) -> None:
        """Any one answer per peer is enough. Keep the lowest, so that load does not move the target."""
        known = self.answers.get(peer)
        if answer.position == (0, 0):
            self._empty_replicas.add(peer)
        elif not answer.is_recovering:
            self._empty_replicas.discard(peer)
        if known is None or known.is_recovering or answer.position < known.position:
            self.answers[peer] = answer
        self.advance_recovery()

    def advance_recovery(self) -> None:
        core, log = self._core, self._log
        if self.get_missing_peers() is not None:
            return
        target, donor = self.get_target(), self.get_donor()
        if (log.get_term(log.durable_index), log.durable_index) >= target:
            core.finish_recovery()
        elif (
            donor is not None
            and core.leader_name is None  # A leader sends its log by itself.
            and log.position < target
            and self._fetch_timeout_ticks <= 0
            and log.count_bytes(log.durable_index, log.last_index) < core.settings.max_in_flight_bytes
        ):
            if self._fetch_index is None:
                self._fetch_index = log.last_index
            self._fetch_timeout_ticks = _FETCH_TIMEOUT_TICKS
            core.send_message(donor, FetchRequest(self.nonce, self._fetch_index))

    def handle_fetch_response(self, peer: str, response: FetchResponse) -> None:
        if self._core.leader_name is not None or response.requested_index != self._fetch_index:
            return
        if response.position <= self._log.position:  # Only a more up-to-date log may replace entries.
            return
        if self._core.merge_entries(peer, response):
            self._fetch_index = response.previous_index + len(response.entries)
        elif not response.is_log_start:
            match_index = self._log.find_possible_match(response.previous_index, response.previous_term)
            self._fetch_index = min(match_index, response.previous_index - 1)
        else:
            return  # The driver fetches a snapshot.
        self._fetch_timeout_ticks = 0
        self.advance_recovery()

    def restart_fetch(self) -> None:
        self._fetch_index, self._fetch_timeout_ticks = None, 0

    def get_donor(self) -> str | None:
        """Return the peer with the most up-to-date log."""
        return max(self.answers, key=lambda peer: self.answers[peer].position, default=None)

    def get_target(self) -> LogPosition:
        return max((answer.position for answer in self.answers.values()), default=(0, 0))

    def get_membership(self) -> Membership:
        donor = self.get_donor()
        if donor is None or self.answers[donor].position <= self._log.position:
            return self._log.membership
        return self.answers[donor].membership

    def get_missing_peers(self) -> list[str] | None:
        """Return None once the answers cover every quorum that this replica may have joined."""
        membership, desired_voters = self.get_membership(), self._core.desired_voters
        # An old disk may predate the second voter, so a sole voter also waits for the desired ones.
        candidates = (
            membership.voters if len(membership.voters) > 1 else (*membership.voters, *desired_voters)
        )
        peers = [p for p in dict.fromkeys(candidates) if p != self._name and p not in self.ignored_peers]
        if not membership.voters:
            return peers
        operational_count = sum(p in self.answers and not self.answers[p].is_recovering for p in peers)
        if len(membership.voters) > 1 and operational_count >= membership.majority_count:
            return None
        # A recovering peer may have an old disk too, so its answer counts only if nobody is missing.
        return [p for p in peers if p not in self.answers] or self._get_unrepairable_peers(membership) or None

    def _get_unrepairable_peers(self, membership: Membership) -> list[str]:
        """Return the damaged voters if the data that they moved aside may be the only copy of an entry."""
        damages = {peer: answer.damage for peer, answer in self.answers.items()} | {self._name: self.damage}
        positions = {
            voter: damage.position
            for voter in membership.voters
            if (damage := damages.get(voter)) is not None and voter not in self.ignored_peers
        }
        best_position = max(self.get_target(), self._log.position)
        lost = [
            voter for voter, position in positions.items() if position is None or position > best_position
        ]
        empty_count = sum(
            damages.get(voter) is None and voter in self._empty_replicas for voter in membership.voters
        )
        return lost if len(lost) + empty_count >= membership.majority_count else []


def build_fetch_response(core: "RaftCore", request: FetchRequest) -> FetchResponse | None:
    """Return None if the entries must be loaded from disk first."""
    log = core.log
    index = max(log.base.index, min(request.previous_index, log.last_index))
    entries: list[Entry] = []
    if index < log.last_index:
        entries = log.get_entries(index + 1, log.last_index, core.settings.max_append_bytes)
        if not entries:
            return None
    return FetchResponse(
        core.term,
        index,
        log.get_term(index),
        index == log.base.index,
        entries,
        request.nonce,
        request.previous_index,
        log.position,
    )
