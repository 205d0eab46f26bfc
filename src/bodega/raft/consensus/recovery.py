"""The restart protocol. A disk does not show that it is old, so every start goes through it.

A replica ends it in one of two ways: its high-water mark proves that it has lost nothing, or it copies the
best log among enough peers. See docs/consensus.md for the argument and spec/restart.pml for the model.
"""

import enum
from typing import NamedTuple

from msgspec.structs import replace

from bodega.raft.consensus.branches import (
    has_diverged,
    have_conflicting_commits,
    is_superseded,
    lacks_committed_marker,
    lacks_voter_change,
)
from bodega.raft.consensus.state import ReplicaState
from bodega.raft.messages import (
    Branch,
    Damage,
    Entry,
    FetchRequest,
    FetchResponse,
    LogPosition,
    MarkedPositions,
    Membership,
    PollRequest,
    PollResponse,
)

_FETCH_TIMEOUT_TICKS = 4


class Phase(enum.Enum):
    POLLING = enum.auto()  # The answers do not cover every quorum that this replica may have joined.
    UNREPAIRABLE = enum.auto()  # A majority is damaged or empty, and may have lost a committed entry.
    ROLLED_BACK = enum.auto()  # The marks show a committed entry that no answering replica has.
    COPYING = enum.auto()  # The answers are enough, but the durable log is behind the best of them.
    CAUGHT_UP = enum.auto()  # Complete: the durable log has reached the best answer.
    PROVEN = enum.auto()  # Complete: the log reaches the mark, and enough peers confirm its lineage.


class RecoveryStatus(NamedTuple):
    phase: Phase
    # POLLING: those that have not answered, of the peers known so far. UNREPAIRABLE: that majority.
    # ROLLED_BACK: the voters with those marks. COPYING: the peer that sends its log. Otherwise empty.
    awaited_peers: tuple[str, ...] = ()


class Recovery:
    """One incarnation's polls, and the copying of the most up-to-date log that they find.

    `lineage` is that of a high-water mark which the log reaches, or None without such a mark.
    """

    def __init__(
        self,
        state: ReplicaState,
        damage: Damage | None,
        lineage: int | None,
        marked_positions: MarkedPositions,
    ) -> None:
        self.damage = damage
        self.marked_positions = marked_positions
        self.is_rollback_accepted = False
        self.ignored_peers: tuple[str, ...] = ()
        self.peer_branches: dict[str, Branch] = {}  # The latest that each peer has sent.
        self._state = state
        self._name = state.name
        self._log = state.log
        self._initial_branch = state.get_branch()
        self._poll = PollRequest(state.incarnation, lineage)
        self._answers: dict[str, PollResponse] = {}
        self._silent_ticks: dict[str, int] = {}  # Since each peer's latest answer.
        self._empty_replicas = set() if state.log.last_index else {state.name}
        # The outstanding fetch: its previous_index, its number and the ticks until it is probed.
        self._fetch_index: int | None = None
        self._fetch_number = self._fetch_timeout_ticks = 0
        self._is_fetch_pending = False

    def handle_tick(self) -> None:
        self._fetch_timeout_ticks -= 1
        for peer in list(self._answers):
            self._silent_ticks[peer] += 1
            if peer in self.ignored_peers and not self._is_responding(peer):
                del self._answers[peer]
        self.send_polls()

    def send_polls(self) -> None:
        state = self._state
        members = self._list_polled_members(self._get_membership())
        peers = [*members, *state.desired_voters, *self._answers, state.leader_name]
        for peer in dict.fromkeys([*peers, *self._list_superseding_peers()]):
            if peer is not None and peer != self._name:
                self.send_poll(peer)

    def send_poll(self, peer: str) -> None:
        self._state.send_message(peer, self._poll)

    def handle_poll_response(self, peer: str, answer: PollResponse) -> None:
        """Any one answer per peer is enough. Keep the lowest, so that load does not move the target."""
        known = self._answers.get(peer)
        self._silent_ticks[peer] = 0
        if answer.position == (0, 0):
            self._empty_replicas.add(peer)
        elif not answer.is_recovering:
            self._empty_replicas.discard(peer)
        if lacks_voter_change(self._initial_branch, answer.branch):
            # A later lineage may have polled a majority of other voters, without this peer.
            answer = replace(answer, is_lineage_confirmed=False)
        if lacks_committed_marker(answer.branch, branch := self._state.get_branch()):
            # Whatever its term, that log has no entry that this one needs.
            position = min(answer.position, self._log.position)
            if has_diverged(answer.branch, branch):
                answer = replace(
                    answer, lineage=None, is_lineage_confirmed=False, marked_positions=MarkedPositions()
                )
            answer = replace(answer, position=position, membership=self._log.membership)
        if known is None or known.is_recovering or answer.position < known.position:
            self._answers[peer] = answer

    def get_status(self) -> RecoveryStatus:
        membership = self._get_membership()
        voters = membership.voters
        if superseding_peers := self._list_superseding_peers():
            return RecoveryStatus(Phase.POLLING, superseding_peers)
        if forked_peers := self._list_forked_peers():
            return RecoveryStatus(Phase.POLLING, forked_peers)
        if self._is_lineage_confirmed(membership):
            # The confirming peers may have missed their own removal, which a silent voter would know.
            has_silent_voter = not {self._name, *self._answers}.issuperset(voters)
            witnesses = self._list_missing_witnesses() if has_silent_voter else ()
            return RecoveryStatus(Phase.POLLING if witnesses else Phase.PROVEN, witnesses)
        candidates = self._list_polled_members(membership)
        peers = [p for p in dict.fromkeys(candidates) if p != self._name and p not in self.ignored_peers]
        if not voters:
            damaged_voters = self._list_unrepairable_voters(Membership(self._state.desired_voters))
            if damaged_voters and all(peer in self._answers for peer in peers):
                return RecoveryStatus(Phase.UNREPAIRABLE, damaged_voters)
            return RecoveryStatus(Phase.POLLING, tuple(peers))
        operational_count = sum(p in self._answers and not self._answers[p].is_recovering for p in peers)
        needs_all_peers = len(voters) <= 2 or operational_count < membership.majority_count
        if needs_all_peers:
            # A recovering peer may have an old disk too, so its answer counts only if nobody is missing.
            if missing_peers := tuple(peer for peer in peers if peer not in self._answers):
                return RecoveryStatus(Phase.POLLING, missing_peers)
            if damaged_voters := self._list_unrepairable_voters(membership):
                return RecoveryStatus(Phase.UNREPAIRABLE, damaged_voters)
        if witnesses := self._list_missing_witnesses():
            return RecoveryStatus(Phase.POLLING, witnesses)
        if needs_all_peers and (rolled_back_voters := self._list_rolled_back_voters(membership)):
            return RecoveryStatus(Phase.ROLLED_BACK, rolled_back_voters)
        donor = self._get_donor()
        if donor is not None and self._log.durable_position < self._get_target():
            return RecoveryStatus(Phase.COPYING, (self._state.leader_name or donor,))
        return RecoveryStatus(Phase.CAUGHT_UP)

    def is_damaged_log_ahead(self, ignored_peers: tuple[str, ...]) -> bool:
        """Tell whether the quarantined log may end after every log outside `ignored_peers`."""
        if self.damage is None:
            return False
        positions = [answer.position for peer, answer in self._answers.items() if peer not in ignored_peers]
        return self.damage.position is None or self.damage.position > max([self._log.position, *positions])

    def request_entries(self, donor: str) -> None:
        state, log = self._state, self._log
        if (
            state.leader_name is None  # A leader sends its log by itself.
            and log.position < self._get_target()
            and self._fetch_timeout_ticks <= 0
            and log.count_bytes(log.durable_index, log.last_index) < state.settings.max_in_flight_bytes
        ):
            if self._fetch_index is None:
                self._fetch_index = log.last_index
            self._fetch_timeout_ticks = _FETCH_TIMEOUT_TICKS
            # The entries may still be in transit on a slow link, so a timeout only sends a probe.
            probed_number = self._fetch_number if self._is_fetch_pending else 0
            if not self._is_fetch_pending:
                self._fetch_number, self._is_fetch_pending = self._fetch_number + 1, True
            state.send_message(donor, FetchRequest(state.incarnation, self._fetch_index, probed_number))

    def handle_fetch_response(self, peer: str, response: FetchResponse) -> None:
        if response.requested_index != self._fetch_index:
            return
        if response.probed_number:
            if response.probed_number == self._fetch_number:
                self._finish_fetch()
            return
        if response.position <= self._log.position:  # Only a more up-to-date log may replace entries.
            return
        if self._state.merge_entries(peer, response):
            self._fetch_index = response.previous_index + len(response.entries)
        elif not response.is_log_start:
            match_index = self._log.find_possible_match(response.previous_index, response.previous_term)
            self._fetch_index = min(match_index, response.previous_index - 1)
        else:
            return  # The driver fetches a snapshot.
        self._finish_fetch()

    def restart_fetch(self) -> None:
        self._fetch_index = None
        self._finish_fetch()

    def _finish_fetch(self) -> None:
        self._is_fetch_pending, self._fetch_timeout_ticks = False, 0

    def _list_polled_members(self, membership: Membership) -> tuple[str, ...]:
        """Return the voters and, with fewer than three, whoever may form a majority with one of them."""
        if len(membership.voters) > 2:
            return membership.voters
        if len(membership.voters) < 2:  # An old disk may predate the second voter.
            return membership.voters + self._state.desired_voters
        members = membership.voters + membership.learners  # The other voter may have missed a promotion.
        if membership.removed_voter is None or self._are_voters_committed(membership):
            return members
        return (*members, membership.removed_voter)

    def _are_voters_committed(self, membership: Membership) -> bool:
        marker = next(marker for marker in reversed(membership.markers) if marker.changes_voters)
        return any(
            marker in branch.membership.markers and marker.index <= branch.commit_index
            for branch in (self._state.get_branch(), *self.peer_branches.values())
        )

    def _list_superseding_peers(self) -> tuple[str, ...]:
        """Return the recovering peers whose history replaces this log if they recover it."""
        return tuple(
            peer
            for peer, branch in self.peer_branches.items()
            if peer not in self.ignored_peers and is_superseded(self._state.get_branch(), branch)
        )

    def _list_forked_peers(self) -> tuple[str, ...]:
        """Return the peers that continue this log in conflicting ways. Their terms do not rank them."""
        own_branch = self._state.get_branch()
        branches = {
            peer: branch
            for peer, branch in self.peer_branches.items()
            if peer in self._answers and not has_diverged(branch, own_branch)
        }
        return tuple(
            peer
            for peer, branch in branches.items()
            if any(have_conflicting_commits(branch, other) for other in branches.values())
        )

    def _list_missing_witnesses(self) -> tuple[str, ...]:
        """Every voter known so far may have an old disk. A majority of their successors does not."""
        state = self._state
        heard = {self._name, *self._answers, *self.ignored_peers}
        silent_voters = tuple(voter for voter in state.desired_voters if voter not in heard)
        if len(silent_voters) >= Membership(state.desired_voters).majority_count:
            return silent_voters
        if self._poll.lineage is not None and state.has_polled_witnesses:
            return ()
        return tuple(name for name in state.awaited_witnesses if name not in self.ignored_peers)

    def _is_lineage_confirmed(self, membership: Membership) -> bool:
        """A later lineage has polled a majority of the voters, so the confirming peers must intersect it.

        A recovering peer may be back on an earlier machine itself. If this replica is, then the others
        that are can be at most the rest of a minority.

        A confirming peer may also have been removed without knowing it. The later lineage has then polled
        only the remaining voters, unless they are two: see `_list_polled_members`.
        """
        peers = [voter for voter in membership.voters if voter != self._name]
        answers = [a for peer in peers if (a := self._answers.get(peer)) and a.is_lineage_confirmed]
        recovering_count = sum(answer.is_recovering for answer in answers)

        def intersects_majority(removed_count: int) -> bool:
            majority_count = (len(membership.voters) - removed_count) // 2 + 1
            outdated_count = min(recovering_count, max(0, majority_count - 2))
            valid_count = len(answers) - removed_count - outdated_count
            return valid_count > max(0, len(peers) - removed_count - majority_count)

        return intersects_majority(0) and (len(membership.voters) <= 3 or intersects_majority(1))

    def _get_donor(self) -> str | None:
        """Return a peer with the most up-to-date log, or None before the first answer."""
        ranks = {peer: (answer.position, self._is_responding(peer)) for peer, answer in self._answers.items()}
        return max(ranks, key=ranks.__getitem__, default=None)

    def _is_responding(self, peer: str) -> bool:
        return self._silent_ticks[peer] < self._state.settings.election_ticks

    def _get_target(self) -> LogPosition:
        return max((answer.position for answer in self._answers.values()), default=(0, 0))

    def _get_membership(self) -> Membership:
        donor = self._get_donor()
        if donor is None or self._answers[donor].position <= self._log.position:
            return self._log.membership
        return self._answers[donor].membership

    def _list_rolled_back_voters(self, membership: Membership) -> tuple[str, ...]:
        """Return the voters whose marks are ahead of every log, if the missing entries may be committed.

        A minority's marks may be ahead by an uncommitted tail, which must not block the group.
        """
        if self.is_rollback_accepted:
            return ()
        marks = {peer: answer.marked_positions for peer, answer in self._answers.items()}
        best_position = max(self._get_target(), self._log.position)
        later_marks = {
            name: mark
            for name, mark in (marks | {self._name: self.marked_positions}).items()
            if name in membership.voters and max(mark.durable, mark.committed) > best_position
        }
        has_lost_commit = any(mark.committed > best_position for mark in later_marks.values())
        return tuple(later_marks) if has_lost_commit or len(later_marks) >= membership.majority_count else ()

    def _list_unrepairable_voters(self, membership: Membership) -> tuple[str, ...]:
        """Return the damaged voters, or else the empty ones, if a majority may have lost an entry."""
        damages = {peer: answer.damage for peer, answer in self._answers.items()} | {self._name: self.damage}
        positions = {
            voter: damage.position
            for voter in membership.voters
            if (damage := damages.get(voter)) is not None and voter not in self.ignored_peers
        }
        best_position = max(self._get_target(), self._log.position)
        lost = tuple(
            voter for voter, position in positions.items() if position is None or position > best_position
        )
        empty = tuple(
            voter
            for voter in membership.voters
            if damages.get(voter) is None
            and voter in self._empty_replicas
            and voter not in self.ignored_peers
        )
        if len(lost) + len(empty) < membership.majority_count:
            return ()
        return lost or (empty if best_position > (0, 0) else ())


def build_fetch_response(state: ReplicaState, request: FetchRequest, branch: Branch) -> FetchResponse | None:
    """Return None if the entries must be loaded or synced first."""
    if state.is_promotion_unsynced:
        return None
    log = state.log
    index = max(log.base.index, min(request.previous_index, log.last_index))
    entries: list[Entry] = []
    # A requester that is behind the base needs a snapshot, and repeats its request during that transfer.
    if log.base.index <= request.previous_index < log.last_index and not request.probed_number:
        entries = log.get_entries(index + 1, log.last_index, state.settings.max_append_bytes)
        if not entries:
            return None
    return FetchResponse(
        state.term,
        index,
        log.get_term(index),
        index == log.base.index,
        entries,
        request.nonce,
        request.previous_index,
        log.position,
        branch,
        request.probed_number,
    )
