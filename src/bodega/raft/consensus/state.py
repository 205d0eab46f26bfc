"""What a replica knows in every role. `Leader` and `Recovery` work on it; `RaftCore` adds the transitions."""

import sys
from collections import deque

from bodega.protocol.errors import InvariantError
from bodega.raft.consensus.failure_domains import FailureDomains
from bodega.raft.consensus.fence import RestartFence
from bodega.raft.consensus.log import Log
from bodega.raft.messages import (
    AnyMessage,
    AppendResponse,
    Branch,
    LogSlice,
    VoteRequest,
    VoteResponse,
)
from bodega.raft.settings import RaftSettings

_WRITE_SAMPLE_COUNT = 8


class ReplicaState:
    def __init__(self, name: str, log: Log, term: int, settings: RaftSettings, incarnation: int) -> None:
        self.name = name
        self.log = log
        self.settings = settings
        # A heartbeat may wait one tick for a payload to join, and the two ends' ticks are not aligned.
        self.max_heartbeat_gap_ticks = settings.heartbeat_ticks + 2
        self.incarnation = incarnation  # Random for each start. It is the nonce of this replica's polls.
        self.fence = RestartFence(incarnation)
        # Invariant: durable_term <= term. Neither decreases.
        self.term = self.durable_term = term
        # Invariant: log.base.index <= applied_index <= commit_index <= log.last_index.
        self.commit_index = log.base.index
        self.leader_name: str | None = None  # Of `term`, until it has been silent for an election timeout.
        self.snapshot_source: str | None = None  # The peer from which the driver should fetch a snapshot.
        # Since the last message from a leader, this replica has started, or a peer has without a proof.
        self.has_seen_restart = True

        # Set by the driver.
        self.applied_index = log.base.index
        self.desired_voters: tuple[str, ...] = ()
        self.failure_domains: FailureDomains = {}
        # Processes outside the group that may still report other desired voters.
        self.awaited_witnesses: tuple[str, ...] = ()
        self.has_polled_witnesses = True  # Each has answered or failed once.
        self.is_recovery_forced = False  # By the operator, and no leader has recorded that yet.
        self.is_log_adopted = False  # A release that stored no run id created the log.
        self.is_state_machine_open = False
        self.is_retiring = False
        self.is_degraded = False  # Its disk is slow or nearly full, or its link loses packets.
        self.has_backlog = False  # Requests queue at this process, and a transfer would fail them.
        self.is_prepared = True  # To take over as the preferred leader.
        self.log_budget_bytes = settings.max_retained_log_bytes  # The disk space for lagging followers.
        self.memory_bytes = sys.maxsize  # This replica's equal share of its process's memory budget.
        self.snapshot_bytes = 0  # The size of the state machine's files.

        self.recent_write_ticks = deque([0], maxlen=_WRITE_SAMPLE_COUNT)  # Durations of completed writes.
        self._write_ticks: int | None = None  # Age of the outstanding write.
        self._messages: list[tuple[str, AnyMessage]] = []
        # Per peer and type, the latest message that waits for the term to become durable.
        self._messages_awaiting_sync: dict[tuple[str, type], AnyMessage] = {}

    @property
    def write_age_ticks(self) -> int:
        return self._write_ticks or 0

    @property
    def is_disk_stalled(self) -> bool:
        return self.write_age_ticks >= self.settings.disk_stall_ticks

    @property
    def is_promotion_unsynced(self) -> bool:
        """Then no entry may be sent: a second voter takes its promotion as committed."""
        return self.log.committed_membership_index > max(self.log.durable_index, self.commit_index)

    def get_branch(self, is_recovering: bool = False) -> Branch:
        commit_index = max(self.commit_index, self.log.committed_membership_index)
        return Branch(self.log.membership, commit_index, is_recovering)

    def send_message(self, peer: str, message: AnyMessage) -> None:
        """A vote or acknowledgement promises to refuse older terms, so it waits until the term is durable."""
        if self.durable_term < self.term and isinstance(message, VoteRequest | VoteResponse | AppendResponse):
            self._messages_awaiting_sync[peer, type(message)] = message
        else:
            self._messages.append((peer, message))

    def merge_entries(self, peer: str, source: LogSlice) -> bool:
        """Append the entries, replacing any that conflict. Return False if the preceding one differs."""
        log = self.log
        if not log.has_entry(source.previous_index, source.previous_term):
            if source.is_log_start:
                self.snapshot_source = peer
            return False
        self.snapshot_source = None
        for offset, entry in enumerate(source.entries):
            index = source.previous_index + 1 + offset
            if not log.has_entry(index, entry.term):
                if index <= self.commit_index:
                    raise InvariantError(f"{peer} sent another entry at {index=}; {self.commit_index=}")
                if index <= log.last_index:
                    log.truncate_after(index - 1)
                log.append_entries(source.entries[offset:])
                break
        return True
