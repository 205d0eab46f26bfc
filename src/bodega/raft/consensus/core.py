"""One replica's Raft state machine, without I/O or a clock.

The driver calls the `handle_` methods, and then in this order: saves `take_mark`, applies the committed
entries, sends `take_messages` and starts `take_write`. At most one write is outstanding; `complete_write`
reports it durable. Once per heartbeat interval it sends `get_heartbeat` to `list_heartbeat_peers`.

The vote is not stored, because a restarted replica treats the highest term that it knows or hears of as
one in which it has voted.
"""

import random
from collections.abc import Iterable
from dataclasses import dataclass, field

from bodega.protocol.errors import InvariantError
from bodega.raft.consensus.branches import have_conflicting_commits, is_superseded, lacks_committed_marker
from bodega.raft.consensus.leader import Leader
from bodega.raft.consensus.log import Log
from bodega.raft.consensus.mark import HighWaterMark
from bodega.raft.consensus.recovery import Phase, Recovery, build_fetch_response
from bodega.raft.consensus.state import ReplicaState
from bodega.raft.errors import SupersededLogError
from bodega.raft.messages import (
    AnyMessage,
    AppendRequest,
    AppendResponse,
    Branch,
    BranchNotice,
    Damage,
    FetchRequest,
    FetchResponse,
    Heartbeat,
    LineageRequest,
    LogBase,
    MarkedPositions,
    PollRequest,
    PollResponse,
    Readiness,
    TermMessage,
    TimeoutNow,
    VoteRequest,
    VoteResponse,
    WriteBatch,
)
from bodega.raft.settings import RaftSettings

# Covers a wide-area round trip: separates the voters' election timeouts, and bounds the tie-break.
_STAGGER_TICKS = 2
_MIN_FREED_SEGMENT_COUNT = 4  # More than a shard's log grows between two regular checkpoints.
_ENTRY_CACHE_DIVISOR = 32  # Of `memory_bytes`.


@dataclass(slots=True)
class Campaign:
    is_pre_vote: bool
    granted_voters: set[str] = field(default_factory=set)


@dataclass(slots=True)
class Acknowledgement:
    """What a follower has received from its leader. Only `received_index` outlasts the leader's epoch."""

    epoch: int
    received_index: int = 0
    read_sequence: int = 0
    sent_match_index: int = 0
    is_due: bool = False


class RaftCore(ReplicaState):
    """At most one of `recovery`, `campaign` and `leader` is set. With none, the replica follows."""

    def __init__(
        self,
        name: str,
        log: Log,
        term: int,
        settings: RaftSettings,
        random: random.Random,
        mark: HighWaterMark,
        damage: Damage | None = None,
    ) -> None:
        super().__init__(name, log, term, settings, random.getrandbits(62))
        self.leader: Leader | None = None
        self.campaign: Campaign | None = None
        has_proof = damage is None and log.position >= mark.position
        self.recovery: Recovery | None = Recovery(
            self,
            damage,
            mark.lineage if has_proof else None,
            MarkedPositions(mark.position, mark.commit_position),
        )

        self._mark = mark
        self._has_mark_changed = False
        self._marked_commit_index = 0
        self._peers_with_known_lineage: set[str] = set()
        self._random = random
        self._voted_for: str | None = None
        # The undecided campaign for `term`. It outlasts its timeout, since a vote waits for the voter's sync.
        self._election: Campaign | None = None
        self._written_term = term
        self._first_leader_commit_index: int | None = None  # The first that it has heard since its start.
        self._elapsed_ticks = 0  # Since the leader was heard, a vote was granted or a campaign began.
        self._timeout_ticks = settings.election_ticks
        self._acknowledgement: Acknowledgement | None = None
        self._checked_leader: tuple[str, int] | None = None  # With its term. Its branch was accepted.
        # From the last AppendRequest. After a restart, the replica keeps its whole log until it gets one.
        self._leader_retained_index: int | None = log.base.index
        self._fetch_requests: dict[str, FetchRequest] = {}  # By peer, until their entries are in memory.

    @property
    def readiness(self) -> Readiness:
        if self.recovery is not None:
            return Readiness.RECOVERING
        if not self._can_campaign() or (
            self.applied_index < self.commit_index
            and self.log.count_bytes(self.applied_index, self.commit_index)
            > self.settings.max_uncommitted_bytes
        ):
            return Readiness.VOTING
        if self.is_degraded:
            return Readiness.DEGRADED
        is_cold = not self.is_prepared and self.desired_voters[:1] == (self.name,)
        return Readiness.COLD if is_cold else Readiness.READY

    @property
    def branch(self) -> Branch:
        return self.get_branch(is_recovering=self.recovery is not None)

    @property
    def is_catching_up(self) -> bool:
        """Whether the log lacks entries that were committed before this replica first heard a leader."""
        return self.log.durable_index < (self._first_leader_commit_index or 0)

    def _can_campaign(self) -> bool:
        return self.is_state_machine_open and not self.is_retiring and not self.is_disk_stalled

    def take_mark(self) -> HighWaterMark | None:
        """Return the mark if it has changed. While recovering, the replica promises nothing new."""
        mark, commit_index = self._mark, self.commit_index
        if not self._has_mark_changed and commit_index == self._marked_commit_index:
            return None
        self._has_mark_changed, self._marked_commit_index = False, commit_index
        if self.recovery is None:
            mark.term, mark.position = self.term, self.log.durable_position
            mark.commit_position = max(mark.commit_position, (self.log.get_term(commit_index), commit_index))
        return mark

    def take_messages(self) -> list[tuple[str, AnyMessage]]:
        if self.leader is not None:
            self.leader.send_requests()
        elif (state := self._acknowledgement) is not None and self.leader_name is not None:
            match_index = min(state.received_index, self.log.durable_index)
            if state.is_due or match_index > state.sent_match_index:
                self.send_message(self.leader_name, self._build_response(state))
                state.is_due, state.sent_match_index = False, match_index
        for peer in list(self._fetch_requests):
            if (response := build_fetch_response(self, self._fetch_requests[peer], self.branch)) is not None:
                self.send_message(peer, response)
                del self._fetch_requests[peer]
        messages, self._messages = self._messages, []
        return messages

    def take_write(self) -> WriteBatch | None:
        log = self.log
        last_index = log.last_index
        if self._write_ticks is not None or (
            log.written_index >= last_index
            and self._written_term == self.term
            and self._find_committed_marker_index() <= log.committed_membership_index
        ):
            return None
        batch = WriteBatch(self.term, log.written_index + 1, [])
        if log.written_index < last_index:
            batch.entries = log.get_entries(batch.first_index, last_index, self.settings.max_in_flight_bytes)
        log.written_index += len(batch.entries)
        batch.committed_membership_index = self._find_committed_marker_index()
        log.record_commit(batch.committed_membership_index)
        self._written_term = self.term
        self._write_ticks = 0
        return batch

    def _find_committed_marker_index(self) -> int:
        """Return the index of the last marker that is committed and written, or 0."""
        log = self.log
        max_index = min(max(self.commit_index, log.committed_membership_index), log.written_index)
        for marker in reversed(log.membership.markers):
            if marker.index <= max_index:
                return marker.index
        return 0

    def complete_write(self) -> None:
        self.recent_write_ticks.append(self.write_age_ticks)
        self._write_ticks = None
        self.durable_term = self._written_term
        self.log.durable_index = self.log.written_index
        self._has_mark_changed = True
        followers = self.leader.followers.values() if self.leader is not None else ()
        last_unneeded_index = min([self.applied_index, *[progress.match_index for progress in followers]])
        cache_bytes = min(self.settings.entry_cache_bytes, self.memory_bytes // _ENTRY_CACHE_DIVISOR)
        self.log.evict_entries(cache_bytes, last_unneeded_index)
        if self._messages_awaiting_sync and self.durable_term == self.term:
            self._messages += [(peer, message) for (peer, _), message in self._messages_awaiting_sync.items()]
            self._messages_awaiting_sync.clear()
        if self.leader is not None:
            self.leader.advance_commit()
        self._count_votes()
        self._advance_recovery()

    def handle_tick(self, tick_count: int) -> bool:
        """Return whether the driver may have work. The groups of a process share `tick_count`."""
        if tick_count % self.settings.election_ticks == 0:
            self._request_lineages()
        if self._write_ticks is not None:
            self._write_ticks += 1
        self.log.evict_loaded_range()
        if self.leader is not None:
            if self.leader.handle_tick(tick_count):
                return False
            # Thesis, section 6.2.
            if (
                self.leader.has_active_majority(self.log.membership)
                and not self.leader.is_blocking_majority()
            ):
                self.leader.reconcile_group()
            else:
                self.become_follower()
            return True
        # A vote leaves only once it is durable. Counting that time lets a slow disk depose each new leader.
        self._elapsed_ticks += self._write_ticks is None or self.leader_name is not None
        if self._elapsed_ticks >= self.settings.election_ticks:
            self.leader_name = None
        if self.recovery is not None:
            self.recovery.handle_tick()
            self._advance_recovery()
        elif self._elapsed_ticks >= self._timeout_ticks:
            self._start_campaign(is_pre_vote=True)
        elif self.campaign is not None:
            self._request_votes()
        else:
            return self.snapshot_source is not None
        return True

    def list_heartbeat_peers(self) -> Iterable[str]:
        """Return the peers that get `get_heartbeat` at this heartbeat interval."""
        if self.leader is not None:
            return self.leader.followers
        if self.leader_name is None or self._elapsed_ticks > self.max_heartbeat_gap_ticks:
            return ()  # The leader then sends requests again, and steps down if no majority hears them.
        return (self.leader_name,)

    def get_heartbeat(self) -> Heartbeat:
        return self.term, self.commit_index, self.readiness

    def handle_heartbeat(self, peer: str, heartbeat: Heartbeat) -> bool:
        """Return whether the driver has work."""
        term, commit_index, _ = heartbeat
        if term != self.term:
            return False
        if self.leader is not None:
            self.leader.handle_heartbeat(peer, heartbeat)
        elif peer == self.leader_name and (state := self._acknowledgement) is not None:
            self._elapsed_ticks = 0
            if (commit_index := min(commit_index, state.received_index)) > self.commit_index:
                self.commit_index = commit_index
                return True
        return False

    def handle_message(self, peer: str, message: AnyMessage) -> None:
        if not self._check_sender(peer, message):
            return
        if isinstance(message, TermMessage) and message.term > self.term:
            self._enter_term(message.term)
        match message:
            case AppendRequest():
                self._handle_append(peer, message)
            case AppendResponse() if self.leader is not None and message.term == self.term:
                self.leader.handle_response(peer, message)
            case VoteRequest() if self.recovery is None:
                self._handle_vote_request(peer, message)
            case VoteResponse() if message.term == self.term:
                self._handle_vote_response(peer, message)
            case TimeoutNow() if message.term == self.term and self.recovery is None:
                self._start_campaign(is_pre_vote=False)
            case PollRequest():
                self._handle_poll(peer, message)
            case LineageRequest() if self.recovery is None:
                self._answer_poll(peer, message.nonce, is_confirmed=False)
            case PollResponse() if message.nonce == self.incarnation:
                self._handle_poll_response(peer, message)
            case FetchRequest() if not (message.probed_number and peer in self._fetch_requests):
                self._fetch_requests[peer] = message
            case FetchResponse() if message.nonce == self.incarnation:
                self._handle_fetch_response(peer, message)

    # Forks

    def _check_sender(self, peer: str, message: AnyMessage) -> bool:
        """Return whether the sender's branch allows `message` to be handled."""
        match message:
            case AppendRequest():
                leader = peer, message.term
                if message.branch is None:
                    return leader == self._checked_leader or message.term < self.term
                if not self._check_branch(peer, message.branch):
                    return False
                if leader != self._checked_leader and message.term >= self.term:
                    self._checked_leader, self._acknowledgement = leader, None
            case VoteRequest() | FetchResponse() | BranchNotice():
                return self._check_branch(peer, message.branch)
            case PollResponse():
                self._check_branch(peer, message.branch)  # `Recovery` discounts the answer.
        return True

    def _check_branch(self, peer: str, branch: Branch) -> bool:
        """Return whether `branch` may replace entries. Raise SupersededLogError if it replaces this log."""
        own_branch = self.branch
        is_unverified = self.is_log_adopted and not own_branch.membership.markers
        if is_unverified and branch.membership.is_upgraded and self.name in branch.membership.voters:
            # Its terms and indexes may match by chance.
            raise SupersededLogError(f"this log is a copy from before the migration of {peer}")
        if is_stale := is_superseded(own_branch, branch):
            if not branch.is_recovering:
                raise SupersededLogError(
                    f"this log continues an old disk with the voters {own_branch.membership.voters}, and "
                    f"{peer} has the later history with the voters {branch.membership.voters}"
                )
            if self.recovery is None:
                self.become_follower()
                self.recovery = Recovery(self, None, None, MarkedPositions())
        elif is_superseded(branch, own_branch):
            self.send_message(peer, BranchNotice(own_branch))
        if self.recovery is not None:
            self.recovery.peer_branches[peer] = branch
        return not is_stale and self._is_compatible(branch)

    def _is_compatible(self, branch: Branch) -> bool:
        return not (
            lacks_committed_marker(branch, self.branch) or have_conflicting_commits(branch, self.branch)
        )

    # Elections

    def _enter_term(self, term: int) -> None:
        self.term = term
        self._has_mark_changed = True
        self._voted_for = None
        self._messages_awaiting_sync.clear()
        self.become_follower()

    def become_follower(self) -> None:
        if self.leader is not None or self.campaign is not None:
            self._reset_timeout()
        self.leader = self.campaign = self._election = self.leader_name = self._acknowledgement = None

    def _reset_timeout(self) -> None:
        successors = [voter for voter in self.desired_voters if voter != self.leader_name]
        is_successor = self.name in successors and not self.is_degraded
        rank = min(successors.index(self.name), 2) if is_successor else 3
        self._elapsed_ticks = 0
        self._timeout_ticks = self.settings.election_ticks + rank * _STAGGER_TICKS + self._random.randrange(2)

    def _start_campaign(self, is_pre_vote: bool) -> None:
        if self.name not in self.log.membership.voters or not self._can_campaign():
            self.campaign = self._election = None
            return
        if not is_pre_vote:
            self._enter_term(self.term + 1)
            self._voted_for = self.name
        self.leader_name = None
        self.campaign = Campaign(is_pre_vote)
        if not is_pre_vote:
            self._election = self.campaign
        self._reset_timeout()
        self._request_votes()
        self._count_votes()

    def _request_votes(self) -> None:
        pre_vote = None if self.campaign is self._election else self.campaign
        for campaign in filter(None, (self._election, pre_vote)):
            request = VoteRequest(
                self.term, campaign.is_pre_vote, self.fence.epoch, self.log.position, self.branch
            )
            for voter in self.log.membership.voters:
                if voter != self.name and voter not in campaign.granted_voters:
                    self.send_message(voter, request)

    def _handle_vote_request(self, peer: str, request: VoteRequest) -> None:
        is_granted = request.term == self.term and request.position >= self.log.position
        if request.is_pre_vote:
            if (peer, VoteResponse) in self._messages_awaiting_sync:
                return  # The response would replace a vote that waits for the sync. The request is repeated.
            # Followers hear the last heartbeat at slightly different ticks.
            lease_ticks = self.settings.election_ticks - _STAGGER_TICKS
            has_leader = self.leader_name is not None and self._elapsed_ticks < lease_ticks
            # Of two simultaneous pre-candidates with equal logs only one goes on, so the vote is not split.
            wins_tie = (
                self.campaign is not None
                and self._elapsed_ticks < _STAGGER_TICKS
                and request.position == self.log.position
                and (self.name < peer or not self.campaign.is_pre_vote)
            )
            is_granted = is_granted and not (has_leader or wins_tie or self._has_late_vote())
            if is_granted and self.campaign is not None and self.campaign.is_pre_vote:
                self.campaign = None
        elif is_granted := is_granted and self._voted_for in (None, peer):
            self._voted_for = peer
            self._reset_timeout()
        response = VoteResponse(self.term, request.is_pre_vote, request.epoch, self.fence.token, is_granted)
        self.send_message(peer, response)

    def _has_late_vote(self) -> bool:
        """Tell whether a vote that a slow sync has delayed may be about to elect another replica."""
        if self._voted_for in (None, self.name) or self.campaign is not None:
            return False
        is_in_flight = self._elapsed_ticks < _STAGGER_TICKS <= self.recent_write_ticks[-1]
        return self.durable_term < self.term or is_in_flight

    def _handle_vote_response(self, peer: str, response: VoteResponse) -> None:
        if self.fence.observe_token(peer, response.restart_token):
            self._discard_responses()
        campaign = self.campaign if response.is_pre_vote else self._election
        if campaign is None or not response.is_granted or response.is_pre_vote != campaign.is_pre_vote:
            return
        if campaign.is_pre_vote or response.epoch == self.fence.epoch:
            campaign.granted_voters.add(peer)
            self._count_votes()

    def _discard_responses(self) -> None:
        if self.leader is not None:
            self.leader.discard_acknowledgements()
        elif self._election is not None:
            self._election.granted_voters.clear()
            self._request_votes()

    def _count_votes(self) -> None:
        if self._has_majority(self._election):
            if self.durable_term == self.term:
                self.campaign = self._election = None
                self.leader_name, self._elapsed_ticks = self.name, 0
                self.leader = Leader(self)
        elif self._has_majority(self.campaign):
            self._start_campaign(is_pre_vote=False)

    def _has_majority(self, campaign: Campaign | None) -> bool:
        if campaign is None:
            return False
        membership = self.log.membership
        return 1 + len(campaign.granted_voters.intersection(membership.voters)) >= membership.majority_count

    # Following

    def _handle_append(self, peer: str, request: AppendRequest) -> None:
        if request.term < self.term:
            self.send_message(peer, self._build_response(Acknowledgement(request.epoch)))
            return
        if self.leader is not None:
            raise InvariantError(f"{self.name} and {peer} both lead term {self.term}")
        if self._first_leader_commit_index is None:
            self._first_leader_commit_index = request.commit_index
        if self.leader_name != peer:
            self.leader_name, self.campaign, self._election = peer, None, None
            self._reset_timeout()
        self._elapsed_ticks, self._leader_retained_index = 0, request.retained_index
        state = self._acknowledgement
        if state is None:
            state = self._acknowledgement = Acknowledgement(request.epoch)
        elif state.epoch != request.epoch:
            state = self._acknowledgement = Acknowledgement(request.epoch, state.received_index)
        state.read_sequence = max(state.read_sequence, request.read_sequence)
        if self.merge_entries(peer, request):
            last_index = request.previous_index + len(request.entries)
            state.received_index = max(state.received_index, last_index)
            state.is_due |= not request.entries or last_index <= self.log.durable_index
            self.commit_index = max(self.commit_index, min(request.commit_index, last_index))
        else:
            response = self._build_response(state)
            hint_index = self.log.find_possible_match(request.previous_index, request.previous_term)
            response.rejected_index = request.previous_index
            response.hint = (self.log.get_term(hint_index), hint_index)
            self.send_message(peer, response)

    def _build_response(self, state: Acknowledgement) -> AppendResponse:
        match_index = min(state.received_index, self.log.durable_index)
        return AppendResponse(
            self.term,
            state.epoch,
            self.fence.token,
            self.readiness,
            state.read_sequence,
            match_index,
            state.received_index,
        )

    def get_retained_index(self) -> int:
        """Return the index after which the log should be kept for the sake of lagging peers."""
        log, settings = self.log, self.settings
        index = log.find_suffix_start(settings.min_retained_log_bytes)
        index = max(index, log.last_index - settings.min_retained_entry_count)
        peer_index = self._leader_retained_index if self.leader is None else self.leader.get_retained_index()
        if peer_index is None:
            return index
        max_bytes = min(settings.max_retained_log_bytes, self.log_budget_bytes)
        return min(index, max(peer_index, log.find_suffix_start(max_bytes)))

    def is_compaction_urgent(self) -> bool:
        """Tell whether the log exceeds `log_budget_bytes`, and a checkpoint would free several segments."""
        log = self.log
        if log.count_bytes(log.base.index, log.last_index) <= self.log_budget_bytes:
            return False
        index = max(log.base.index, min(self.applied_index, self.get_retained_index()))
        return log.count_bytes(log.base.index, index) > _MIN_FREED_SEGMENT_COUNT * self.settings.segment_bytes

    def is_snapshot_needed(self, base: LogBase) -> bool:
        is_missing = self.leader is None and not self.log.has_entry(base.index, base.term)
        return is_missing and self._is_compatible(Branch(base.membership, base.index))

    def restore_snapshot(self, base: LogBase) -> None:
        """Replace the log. No write may be outstanding, and no input since `is_snapshot_needed`."""
        if base.term > self.term:
            self._enter_term(base.term)
        self.log.reset(base)
        self._has_mark_changed = True
        self.commit_index = self.applied_index = base.index
        self.campaign = self._election = self.snapshot_source = self._acknowledgement = None
        if self.recovery is not None:
            self.recovery.restart_fetch()

    # Restart protocol

    def _handle_poll(self, peer: str, request: PollRequest) -> None:
        recovery = self.recovery
        if self.fence.observe_poll(peer, request.nonce):
            self._discard_responses()
            if recovery is not None:
                recovery.send_poll(peer)
            elif peer == self.leader_name:
                # The leader restarted, so skip most of the election timeout.
                self.leader_name = None
                self._elapsed_ticks = max(self._elapsed_ticks, self.settings.election_ticks - 1)
        is_confirmed = self._mark.observe_poll(peer, request)
        self._has_mark_changed = True
        if not is_confirmed and request.lineage is not None:  # Other peers may confirm it.
            self._peers_with_known_lineage.discard(peer)
        else:
            self._peers_with_known_lineage.add(peer)
        self._answer_poll(peer, request.nonce, is_confirmed)

    def _request_lineages(self) -> None:
        """Ask each voter whose next restart this replica could not confirm."""
        voters = self.log.membership.voters
        if self.recovery is None and self.name in voters:
            for voter in voters:
                if voter != self.name and voter not in self._peers_with_known_lineage:
                    self.send_message(voter, LineageRequest(self.incarnation))

    def _answer_poll(self, peer: str, nonce: int, is_confirmed: bool) -> None:
        recovery = self.recovery
        response = PollResponse(
            self.term,
            nonce,
            self.log.position,
            self.log.membership,
            self._mark.lineage if recovery is None else None,
            is_confirmed,
            None if recovery is None else recovery.damage,
            self.branch.commit_index,
            marked_positions=MarkedPositions() if recovery is None else recovery.marked_positions,
        )
        self.send_message(peer, response)

    def _handle_poll_response(self, peer: str, response: PollResponse) -> None:
        if response.lineage is not None:  # After a reboot, this replica has no other record of it.
            self._mark.peer_lineages[peer] = (response.lineage,)
            self._peers_with_known_lineage.add(peer)
            self._has_mark_changed = True
        if self.recovery is not None:
            self.recovery.handle_poll_response(peer, response)
            self._advance_recovery()

    def _handle_fetch_response(self, peer: str, response: FetchResponse) -> None:
        if self.recovery is not None and self.leader_name is None:
            self._acknowledgement = None  # What matched a former leader's log may be replaced now.
            self.recovery.handle_fetch_response(peer, response)
            self._advance_recovery()

    def start_recovery(self) -> None:
        """Send the first polls, instead of waiting for a tick."""
        if self.recovery is not None:
            self.recovery.send_polls()
            self._advance_recovery()

    def _advance_recovery(self) -> None:
        if self.recovery is None:
            return
        phase, awaited_peers = self.recovery.get_status()
        if phase is Phase.COPYING:
            self.recovery.request_entries(awaited_peers[0])
        elif phase is Phase.CAUGHT_UP:
            self._mark.lineage = self.incarnation
            if self._mark.commit_position > self.log.position:  # The operator has accepted a rollback.
                self._mark.commit_position = (0, 0)
            self._finish_recovery()
        elif phase is Phase.PROVEN:
            if self._mark.term > self.term:
                self._enter_term(self._mark.term)
            self._finish_recovery()

    def _finish_recovery(self) -> None:
        self.recovery = None
        self._has_mark_changed = True
        self._voted_for = self.name
        self._reset_timeout()
        if self._acknowledgement is not None:
            self._acknowledgement.is_due = True
        if self.leader_name is None and self.desired_voters[:1] == (self.name,) and not self.is_degraded:
            self._timeout_ticks = 0
