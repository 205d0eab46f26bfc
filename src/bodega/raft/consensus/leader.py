"""What a leader does during one term: replication, commitment, read confirmation and handover.

An entry costs about as much as a batch of hundreds: a message each way, a thread's wake-up and a sync per
replica. So in a healthy group the leader sends at once only to the followers that a majority needs. The
others are *deferred*: they get a batch every `max_deferral_ticks`, or as soon as a commit is late.
"""

import itertools
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from bodega.raft.consensus.failure_domains import count_domain_voters, loses_fault_tolerance
from bodega.raft.consensus.state import ReplicaState
from bodega.raft.messages import (
    AppendRequest,
    AppendResponse,
    BranchMarker,
    Entry,
    Heartbeat,
    Membership,
    Readiness,
    TimeoutNow,
)

# A follower is caught up if it holds what was committed this many ticks ago.
_CATCH_UP_TICKS = 4
_MAX_LAG_TICKS = 30  # The same for the operator, with room for a deferred batch and a slow sync.
# A backlog postpones the return to the preferred leader, but not for ever: the imbalance may be its cause.
_BACKLOG_WAIT_FACTOR = 5
# A follower's log has stalled after this long. Before a term's first commit, its disk may only be very slow.
_MAX_STALLED_TICKS = 50
_MAX_INITIAL_STALLED_TICKS = 300
_MAX_DEFERRED_BYTES = 512 * 1024
# The term, size and location of an entry take up to 300 bytes of memory. Those of the entries that are kept
# for an absent follower may take an eighth of `ReplicaState.memory_bytes`.
_MEMORY_BYTES_PER_RETAINED_ENTRY = 8 * 300
_WRITE_SPREAD_FACTOR = 4  # Writes on equally loaded disks may differ in duration by this much.


@dataclass(slots=True)
class Progress:
    """The leader's view of one follower or learner, for one term.

    Invariant: 0 <= counted_index <= match_index, and next_index <= last_index + 1.
    """

    # The first entry to send. Unless probing, the entries from match_index + 1 up to it are in flight.
    next_index: int
    # While probing, only empty requests are sent, until one finds where the logs match.
    is_probing: bool = True
    # The next `send_requests` sends an empty request, whether or not it sends entries.
    is_heartbeat_due: bool = True
    # The follower's durable log equals the leader's up to here. Only flow control and log retention use
    # it. It decreases only to 0, when the follower's restart token changes.
    match_index: int = 0
    # What counts toward a quorum: acknowledged in the current epoch, and not while recovering. Both only
    # increase within an epoch, and a new epoch resets them to 0.
    counted_index: int = 0
    counted_read_sequence: int = 0
    # Invariant: counted_read_sequence <= sent_read_sequence <= the leader's read_sequence.
    sent_read_sequence: int = 0
    # From the latest heartbeat, or response of the current epoch. It decides no commit.
    readiness: Readiness = Readiness.VOTING
    # Since the latest heartbeat or response. Check-quorum and log retention use it.
    silent_ticks: int = 0
    # Consecutive ticks for which it was READY and caught up. A failed transfer to it resets them.
    ready_ticks: int = 0
    # Since match_index last increased or covered the leader's durable log.
    stalled_ticks: int = 0


class Leader:
    def __init__(self, state: ReplicaState) -> None:
        self._state = state
        self._log = state.log
        self._settings = state.settings
        self.term = state.term
        self.first_index = state.log.last_index + 1
        self.read_sequence = 0
        self.confirmed_read_sequence = 0
        self.transfer_target: str | None = None
        self.followers: dict[str, Progress] = {}
        self.deferred_peers: list[str] = []  # The other followers and the leader are a majority.
        self._due_index = self._due_read_sequence = 0  # Nothing up to these is deferred any longer.
        self._initial_base_index = state.log.base.index
        self._transfer_ticks = 0
        self._is_timeout_sent = False
        self._follower_write_ticks = 0  # Of the outstanding write's age, until a follower's disk was ahead.
        self._recent_commit_indexes = deque([self.first_index], maxlen=_CATCH_UP_TICKS)
        self._commit_index_history = deque([0], maxlen=_MAX_LAG_TICKS)
        self._update_followers()
        self._announced_retained_index: int | None = self._initial_base_index
        self._append_internal_entry(state.log.membership if state.has_seen_restart else None)
        state.has_seen_restart = state.is_recovery_forced = False

    def append_command(self, command: bytes) -> None:
        self._log.append_entries((Entry(self.term, command),))

    def request_read(self) -> int:
        """Return the read sequence whose confirmation proves leadership after this call."""
        self.read_sequence += 1
        if len(self._log.membership.voters) == 1:
            self.advance_commit()
        return self.read_sequence

    def discard_acknowledgements(self) -> None:
        for progress in self.followers.values():
            progress.counted_index = progress.counted_read_sequence = 0
            progress.is_heartbeat_due = True

    def handle_response(self, peer: str, response: AppendResponse) -> None:
        progress = self.followers.get(peer)
        if progress is None:
            return
        progress.silent_ticks = 0
        if self._state.fence.observe_token(peer, response.restart_token):
            progress.match_index = 0
            self.discard_acknowledgements()
        if response.epoch != self._state.fence.epoch:
            return
        progress.readiness = response.readiness
        if response.rejected_index is not None:
            self._handle_rejection(progress, response, response.rejected_index)
        else:
            if response.match_index > progress.match_index:
                progress.match_index, progress.stalled_ticks = response.match_index, 0
            if response.received_index >= progress.next_index - 1:
                progress.is_probing = False
                progress.next_index = response.received_index + 1
        if response.readiness is not Readiness.RECOVERING:
            progress.counted_index = max(progress.counted_index, response.match_index)
            progress.counted_read_sequence = max(progress.counted_read_sequence, response.read_sequence)
            self.advance_commit()

    def _handle_rejection(self, progress: Progress, response: AppendResponse, rejected_index: int) -> None:
        if progress.is_probing and rejected_index != progress.next_index - 1:
            return
        if not progress.is_probing and rejected_index <= progress.match_index:
            return
        hint_term, hint_index = response.hint
        previous_index = self._log.find_possible_match(min(hint_index, rejected_index - 1), hint_term)
        progress.is_probing = True
        progress.is_heartbeat_due |= previous_index < rejected_index
        progress.next_index = previous_index + 1

    def advance_commit(self) -> None:
        state = self._state
        index = self._get_quorum_value(self._log.durable_index, lambda progress: progress.counted_index)
        if index >= self.first_index and index > state.commit_index:  # Raft paper, section 5.4.2.
            state.commit_index = index
        if self.confirmed_read_sequence < self.read_sequence:
            sequence = self._get_quorum_value(self.read_sequence, lambda p: p.counted_read_sequence)
            self.confirmed_read_sequence = max(self.confirmed_read_sequence, sequence)

    def _get_quorum_value(self, own_value: int, get_value: Callable[[Progress], int]) -> int:
        voters, name = self._log.membership.voters, self._state.name
        values = sorted(
            [own_value if voter == name else get_value(self.followers[voter]) for voter in voters]
        )
        return values[(len(values) - 1) // 2]

    def is_deferral_delaying(self) -> bool:
        """Tell whether an uncommitted entry or an unconfirmed read is kept from a deferred follower."""
        return bool(self.deferred_peers) and (
            max(self._state.commit_index, self._due_index) < self._log.last_index
            or max(self.confirmed_read_sequence, self._due_read_sequence) < self.read_sequence
        )

    def has_undeferred_majority(self, index: int, read_sequence: int) -> bool:
        """Tell whether the leader and every follower that is not deferred have reached both values."""
        return self._log.durable_index >= index and all(
            progress.counted_index >= index and progress.counted_read_sequence >= read_sequence
            for peer, progress in self.followers.items()
            if peer not in self.deferred_peers
        )

    def end_deferral(self) -> None:
        """Make `send_requests` send all entries and reads so far to the deferred followers too."""
        self._due_index, self._due_read_sequence = self._log.last_index, self.read_sequence

    def send_requests(self) -> None:
        log, settings = self._log, self._settings
        if self._state.is_promotion_unsynced:
            return
        for peer, progress in self.followers.items():
            if (
                peer in self.deferred_peers
                and not progress.is_heartbeat_due
                and progress.next_index > self._due_index
                and progress.sent_read_sequence >= self._due_read_sequence
                and log.count_bytes(progress.next_index - 1, log.last_index) < _MAX_DEFERRED_BYTES
            ):
                continue
            if progress.next_index <= log.base.index:
                progress.next_index, progress.is_probing = log.base.index + 1, True
            while (
                not progress.is_probing
                and progress.next_index <= log.last_index
                and log.count_bytes(progress.match_index, progress.next_index - 1)
                < settings.max_in_flight_bytes
                and (
                    entries := log.get_entries(progress.next_index, log.last_index, settings.max_append_bytes)
                )
            ):
                self._send_append(peer, progress, entries)
            if progress.is_heartbeat_due or progress.sent_read_sequence < self.read_sequence:
                self._send_append(peer, progress, [])
                progress.is_heartbeat_due = False
        if self.transfer_target is not None and not self._is_timeout_sent:
            # Waiting for the local apply gives every accepted proposal its result first. It needs the
            # local disk, which may be the reason for the transfer.
            state = self._state
            is_drained = state.applied_index == log.last_index or state.is_disk_stalled or state.is_degraded
            # A degraded leader may be losing packets, so it saves the round trip: `TimeoutNow` follows the
            # entries on their connection. If those are lost, the target loses its election, which is safe.
            target = self.followers[self.transfer_target]
            is_sent = state.is_degraded and not target.is_probing and target.next_index > log.last_index
            if is_drained and (is_sent or target.counted_index == log.last_index):
                self._state.send_message(self.transfer_target, TimeoutNow(self.term))
                self._is_timeout_sent = True

    def _send_append(self, peer: str, progress: Progress, entries: list[Entry]) -> None:
        state, previous_index = self._state, progress.next_index - 1
        has_checked_branch = progress.counted_index and progress.silent_ticks <= state.max_heartbeat_gap_ticks
        request = AppendRequest(
            self.term,
            previous_index,
            self._log.get_term(previous_index),
            previous_index == self._log.base.index,
            entries,
            state.fence.epoch,
            state.commit_index,
            self.read_sequence,
            None if has_checked_branch else state.get_branch(),
            self._announced_retained_index,
        )
        state.send_message(peer, request)
        progress.next_index += len(entries)
        progress.sent_read_sequence = self.read_sequence

    def handle_tick(self, tick_count: int) -> bool:
        """Return whether the group is idle: every follower is in sync, and there is nothing to reconcile."""
        settings, is_reconciled = self._settings, self._is_reconciled()
        is_idle = is_reconciled
        self._measure_follower_writes()
        for peer, progress in self.followers.items():
            progress.silent_ticks += 1
            is_behind = progress.match_index < self._log.durable_index
            progress.stalled_ticks = progress.stalled_ticks + 1 if is_behind and self._is_active(peer) else 0
            if self._is_in_sync(progress, peer in self.deferred_peers):
                is_ready = progress.readiness >= Readiness.COLD
            else:
                is_idle = False
                progress.is_heartbeat_due |= tick_count % settings.heartbeat_ticks == 0
                is_ready = progress.readiness >= Readiness.COLD and self._is_caught_up(progress)
            progress.ready_ticks = progress.ready_ticks + 1 if is_ready else 0
        self._recent_commit_indexes.append(max(self._state.commit_index, self.first_index))
        self._commit_index_history.append(self._state.commit_index)
        self._announced_retained_index = None if is_idle else self.get_retained_index()
        if not is_reconciled or not settings.max_deferral_ticks:
            self.deferred_peers = []
        elif tick_count % settings.max_deferral_ticks == 0:
            if any(self.followers[peer].next_index <= self._log.last_index for peer in self.deferred_peers):
                self.end_deferral()
                is_idle = False
            self._choose_deferred_peers()
        elif not is_idle:
            self._choose_deferred_peers()
        return is_idle

    def _measure_follower_writes(self) -> None:
        age_ticks, durable_index = self._state.write_age_ticks, self._log.durable_index
        if age_ticks and all(progress.match_index <= durable_index for progress in self.followers.values()):
            self._follower_write_ticks = age_ticks
        elif age_ticks <= 1:
            self._follower_write_ticks = 0

    def _estimate_write_ticks(self) -> int:
        return max(self._follower_write_ticks, *self._state.recent_write_ticks)

    def _is_write_outlier(self) -> bool:
        """Tell whether the outstanding write is far slower than the followers' and than earlier ones."""
        max_ticks = self._settings.disk_stall_ticks + _WRITE_SPREAD_FACTOR * self._estimate_write_ticks()
        return self._state.write_age_ticks >= max_ticks

    def _choose_deferred_peers(self) -> None:
        """The first successors are not deferred, so that they have the log to win an election."""
        ready_peers = [peer for peer in self._state.desired_voters[1:] if self.followers[peer].ready_ticks]
        self.deferred_peers = ready_peers[self._log.membership.majority_count - 1 :]

    def handle_heartbeat(self, peer: str, heartbeat: Heartbeat) -> None:
        """It shows that the follower is alive, and counts toward no quorum."""
        if (progress := self.followers.get(peer)) is not None:
            progress.silent_ticks, progress.readiness = 0, heartbeat[2]

    def _is_in_sync(self, progress: Progress, is_deferred: bool) -> bool:
        """A follower that has acknowledged all that it is due needs only its process's `Heartbeat`."""
        if progress.is_probing:  # It gets no entries until it answers, and the probe may have been lost.
            return False
        if is_deferred:
            due_values = progress.next_index - 1, progress.sent_read_sequence
        else:
            due_values = self._log.last_index, self.read_sequence
        is_heard = progress.silent_ticks <= self._state.max_heartbeat_gap_ticks
        return is_heard and (progress.counted_index, progress.counted_read_sequence) == due_values

    def _is_reconciled(self) -> bool:
        state, membership = self._state, self._log.membership
        return (
            self.transfer_target is None
            and not (state.is_retiring or state.is_degraded or state.is_disk_stalled)
            and state.desired_voters[:1] == (state.name,)
            and (state.desired_voters == membership.voters or {*state.desired_voters} == {*membership.voters})
            and not membership.learners
            and not self._is_upgrade_due()
        )

    def _is_upgrade_due(self) -> bool:
        membership = self._log.membership
        return (
            self._state.is_log_adopted
            and not membership.is_upgraded
            and all(progress.counted_index >= self.first_index for progress in self.followers.values())
        )

    def reconcile_group(self) -> None:
        """Once per tick, advance a transfer of leadership or a change of membership."""
        state = self._state
        if self.transfer_target is not None:
            self._transfer_ticks += 1
            self._is_timeout_sent = False
            target = self.followers[self.transfer_target]
            # The target must finish its outstanding write, and then one for the rest of the log.
            drain_ticks = 2 * min(self._estimate_write_ticks(), self._settings.disk_stall_ticks)
            timeout_ticks = self._settings.election_ticks + drain_ticks
            if self._transfer_ticks > timeout_ticks or target.readiness < Readiness.DEGRADED:
                target.ready_ticks = 0
                self.transfer_target = None
        elif self._is_write_outlier():
            # If no follower's disk is ahead, they are all slow and another leader would gain nothing.
            self.start_transfer(minimum_index=self._log.durable_index + 1)
        else:
            if state.is_retiring:
                self.start_transfer()
            elif state.is_degraded:  # If every voter is, another leader would gain nothing.
                ready_peers = (peer for peer, p in self.followers.items() if p.readiness >= Readiness.COLD)
                self.start_transfer(candidates=tuple(ready_peers))
            # One change at a time, and none before an entry of this term is committed: otherwise the
            # majorities of two concurrent changes may be disjoint (thesis, section 4.1, and its erratum).
            is_settled = state.commit_index >= max(self.first_index, self._log.membership_index)
            if is_settled and state.desired_voters and self.transfer_target is None:
                self._reconcile_membership(state.desired_voters)

    def _is_caught_up(self, progress: Progress) -> bool:
        is_responsive = progress.silent_ticks <= self._settings.heartbeat_ticks + _CATCH_UP_TICKS
        return is_responsive and progress.counted_index >= self._recent_commit_indexes[0]

    def _is_active(self, member: str) -> bool:
        progress = self.followers.get(member)
        return progress is None or (
            progress.silent_ticks <= self._settings.election_ticks
            and progress.readiness > Readiness.RECOVERING
        )

    def is_answering(self, member: str) -> bool:
        """Unlike `_is_active`, this needs an acknowledgement in this term, and a recent heartbeat."""
        progress = self.followers.get(member)
        return progress is None or (
            progress.counted_index > 0 and progress.silent_ticks <= self._state.max_heartbeat_gap_ticks
        )

    def has_active_majority(self, membership: Membership) -> bool:
        return sum(map(self._is_active, membership.voters)) >= membership.majority_count

    def is_blocking_majority(self) -> bool:
        """Tell whether commits wait for stalled followers, while another voter may reach enough others."""
        membership, has_committed = self._log.membership, self._state.commit_index >= self.first_index
        max_ticks = _MAX_STALLED_TICKS if has_committed else _MAX_INITIAL_STALLED_TICKS
        stalled_peers = [peer for peer, p in self.followers.items() if p.stalled_ticks > max_ticks]
        voters = [voter for voter in membership.voters if voter not in stalled_peers]
        return 1 < sum(map(self._is_active, voters)) < membership.majority_count <= len(voters)

    def list_lagging_peers(self) -> tuple[str, ...]:
        min_index = self._commit_index_history[0]
        return tuple(peer for peer, progress in self.followers.items() if progress.match_index < min_index)

    def has_successor(self) -> bool:
        return any(
            self._is_active(peer) and progress.readiness >= Readiness.DEGRADED
            for peer, progress in self.followers.items()
            if peer in self._log.membership.voters
        )

    def start_transfer(self, minimum_index: int = 0, candidates: tuple[str, ...] | None = None) -> None:
        """Pick the best voter that can lead, if there is one, and refuse proposals until it does."""
        desired_voters = self._state.desired_voters
        ranks = {
            voter: (progress.readiness, voter in desired_voters, progress.counted_index)
            for voter in self._log.membership.voters
            if (candidates is None or voter in candidates)
            and (progress := self.followers.get(voter)) is not None
            and progress.readiness >= Readiness.DEGRADED
            and progress.counted_index >= minimum_index
            and self._is_caught_up(progress)
        }
        if ranks and self.transfer_target is None:
            self.transfer_target = max(ranks, key=ranks.__getitem__)
            self._transfer_ticks = 0
            self._is_timeout_sent = False
            self.deferred_peers = []

    def _reconcile_membership(self, desired_voters: tuple[str, ...]) -> None:
        """Take one step: set the learners, promote one, remove one voter, or hand over leadership."""
        voters, name = self._log.membership.voters, self._state.name
        learners = tuple(member for member in desired_voters if member not in voters)
        if (is_upgrade_due := self._is_upgrade_due()) or learners != self._log.membership.learners:
            self._append_internal_entry(Membership(voters, learners, is_upgraded=is_upgrade_due))
            return
        if (learner := self._choose_promoted_learner()) is not None:
            # A dead voter goes first: among four voters, a restarted one would wait for it.
            dead_voters = [
                v for v in self._rank_surplus_voters((*voters, learner))[:1] if not self._is_active(v)
            ]
            if not (len(voters) == 3 and self._remove_one_voter(dead_voters)):
                self._append_internal_entry(Membership((*voters, learner), _remove_member(learners, learner)))
            return
        if len(voters) > len(desired_voters):
            if self._remove_one_voter(self._rank_surplus_voters(voters)):
                return
            if name not in desired_voters:
                self.start_transfer(candidates=desired_voters)
        preferred = self.followers.get(desired_voters[0])
        wait_factor = _BACKLOG_WAIT_FACTOR if self._state.has_backlog else 1
        if (
            preferred is not None
            and preferred.readiness is Readiness.READY
            and preferred.ready_ticks >= wait_factor * self._settings.preferred_leader_ticks
        ):
            self.start_transfer(candidates=desired_voters[:1])

    def _choose_promoted_learner(self) -> str | None:
        """In a growing group no removal follows, so learners wait for each other if fewer would be unsafe."""
        state, voters, learners = self._state, self._log.membership.voters, self._log.membership.learners
        ready_learners = [learner for learner in learners if self._is_caught_up(self.followers[learner])]
        new_voters = (*voters, *ready_learners)
        is_partial_growth = len(new_voters) <= len(state.desired_voters) and len(ready_learners) < len(
            learners
        )
        if is_partial_growth and loses_fault_tolerance(state.failure_domains, voters, new_voters):
            return None
        return next(iter(ready_learners), None)

    def _rank_surplus_voters(self, voters: tuple[str, ...]) -> list[str]:
        """Return those to remove before the leader, which hands over so that its successor removes it."""
        state = self._state
        ranked_voters = sorted(
            (voter for voter in voters if voter not in state.desired_voters),
            key=lambda voter: (
                count_domain_voters(state.failure_domains, _remove_member(voters, voter)),
                self._is_active(voter),
                voter == state.name,
            ),
        )
        return list(itertools.takewhile(lambda voter: voter != state.name, ranked_voters))

    def _remove_one_voter(self, candidates: list[str]) -> bool:
        current = self._log.membership
        for voter in candidates:
            membership = Membership(
                _remove_member(current.voters, voter), current.learners, removed_voter=voter
            )
            if self.has_active_majority(membership):
                self._append_internal_entry(membership)
                return True
        return False

    def _append_internal_entry(self, membership: Membership | None) -> None:
        log, markers = self._log, self._log.membership.markers
        if membership is not None:
            index, changes_voters = log.last_index + 1, membership.voters != log.membership.voters
            if changes_voters or index == self.first_index:
                random_id = self._state.incarnation ^ self.term
                markers += (BranchMarker(index, random_id, changes_voters, self._state.is_recovery_forced),)
            is_upgraded = membership.is_upgraded or log.membership.is_upgraded
            membership = replace(membership, markers=markers, is_upgraded=is_upgraded)
        log.append_entries((Entry(self.term, None, membership),))
        self._update_followers()

    def _update_followers(self) -> None:
        membership = self._log.membership
        self.followers = {
            member: self.followers.get(member) or Progress(self._log.last_index + 1)
            for member in membership.voters + membership.learners
            if member != self._state.name
        }

    def get_retained_index(self) -> int:
        """Return the index after which a follower still needs the log."""
        log, state, indexes = self._log, self._state, [self._log.last_index]
        for progress in self.followers.values():
            # A follower that has not answered in this term may need all that the previous leader kept.
            index = progress.match_index or self._initial_base_index
            if progress.silent_ticks < self._settings.follower_retention_ticks or (
                index >= log.base.index
                and log.count_bytes(index, log.last_index) < state.snapshot_bytes
                and (log.last_index - index) * _MEMORY_BYTES_PER_RETAINED_ENTRY <= state.memory_bytes
            ):
                indexes.append(index)
        return min(indexes)


def _remove_member(members: tuple[str, ...], removed: str) -> tuple[str, ...]:
    return tuple(member for member in members if member != removed)
