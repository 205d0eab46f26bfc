"""Log entries and the messages between replicas. Field order is the wire and disk format."""

import enum
from typing import TypeAlias

import msgspec

# (term, index) of a log's last entry. Tuple order is Raft's "more up to date".
LogPosition: TypeAlias = tuple[int, int]

ENTRY_OVERHEAD_BYTES = 128


class BranchMarker(msgspec.Struct, frozen=True, array_like=True):
    """Identifies an entry that changes the voters, or that starts the first term after a restart."""

    index: int
    random_id: int
    changes_voters: bool
    is_forced: bool = False  # The operator gave up whatever this log lacked.


class Membership(msgspec.Struct, frozen=True, array_like=True):
    voters: tuple[str, ...] = ()
    learners: tuple[str, ...] = ()
    markers: tuple[BranchMarker, ...] = ()  # All since the group began, oldest first.
    is_upgraded: bool = False  # The group began without markers, and since then every voter has held one.
    removed_voter: str | None = None  # By the change that led to this membership.

    @property
    def majority_count(self) -> int:
        return len(self.voters) // 2 + 1


class Branch(msgspec.Struct, frozen=True, array_like=True):
    """Which history a replica's log belongs to; see consensus/branches.py."""

    membership: Membership = Membership()
    commit_index: int = 0
    is_recovering: bool = False


class Entry(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A command, a membership change or, with neither, the first entry of a term."""

    term: int
    command: bytes | None = None
    membership: Membership | None = None

    @property
    def byte_count(self) -> int:
        return ENTRY_OVERHEAD_BYTES + len(self.command or b"")


class LogBase(msgspec.Struct, frozen=True, array_like=True):
    """The last entry that the log no longer holds, and the membership as of that entry."""

    index: int = 0
    term: int = 0
    membership: Membership = Membership()


class WriteBatch(msgspec.Struct, array_like=True, gc=False):
    """The current term, and entries that replace the log from first_index on."""

    term: int
    first_index: int
    entries: list[Entry]
    committed_membership_index: int = 0


class Readiness(enum.IntEnum):
    RECOVERING = 0  # Its acknowledgements do not count.
    VOTING = 1  # It cannot lead now: its disk or state machine is behind, or it is shutting down.
    DEGRADED = 2  # It can lead, but should only if no other voter is ready.
    COLD = 3  # The preferred leader, until it has loaded its caches; see driver/leadership_return.py.
    READY = 4


# (term, commit index, readiness). A leader and its followers send each other one per heartbeat interval,
# without a reply. It is a tuple because a process sends those of all its groups in one list.
Heartbeat: TypeAlias = tuple[int, int, Readiness]


class Damage(msgspec.Struct, frozen=True, array_like=True):
    """A replica moved its data aside. `position` is the end of the lost log, if it was readable."""

    position: LogPosition | None
    is_io_error: bool = False  # No check of the content has failed, so the data may be intact.


class MarkedPositions(msgspec.Struct, frozen=True, array_like=True):
    """How far a replica's log was durable and committed before its restart, by its high-water mark."""

    durable: LogPosition = (0, 0)
    committed: LogPosition = (0, 0)


class Message(msgspec.Struct, array_like=True, gc=False):
    pass


class TermMessage(Message):
    term: int


class VoteRequest(TermMessage, tag=1):
    """A pre-vote carries the sender's current term and asks about the next one."""

    is_pre_vote: bool
    epoch: int
    position: LogPosition
    branch: Branch = Branch()


class VoteResponse(TermMessage, tag=2):
    is_pre_vote: bool
    epoch: int
    restart_token: int
    is_granted: bool


class LogSlice(TermMessage):
    previous_index: int
    previous_term: int
    # The sender has compacted everything up to previous_index, so a mismatch needs a snapshot.
    is_log_start: bool
    entries: list[Entry]


class AppendRequest(LogSlice, tag=3):
    epoch: int
    commit_index: int
    read_sequence: int
    branch: Branch | None  # Omitted once the follower has acknowledged a request of this epoch.
    # The log after this index is kept for a lagging peer, also by the next leader.
    retained_index: int | None = None


class AppendResponse(TermMessage, tag=4):
    epoch: int
    restart_token: int
    readiness: Readiness
    read_sequence: int
    # The log equals the leader's up to received_index, and is durable up to match_index.
    match_index: int
    received_index: int
    # The previous_index that did not match, and the last entry that still may.
    rejected_index: int | None = None
    hint: LogPosition = (0, 0)


class TimeoutNow(TermMessage, tag=5):
    pass


class PollRequest(Message, tag=6):
    nonce: int
    lineage: int | None  # Of the sender's high-water mark, if its log reaches that mark.


class LineageRequest(Message, tag=16):
    """Asks for a PollResponse without announcing a restart."""

    nonce: int


class PollResponse(TermMessage, tag=7):
    nonce: int
    position: LogPosition
    membership: Membership
    lineage: int | None  # The sender's own. None while it is recovering.
    is_lineage_confirmed: bool  # The request's lineage is the latest that the sender knows.
    damage: Damage | None
    commit_index: int = 0
    # These two positions of the array are unused.
    reserved_digests: tuple[object, ...] = ()
    reserved_summary: object = None
    marked_positions: MarkedPositions = MarkedPositions()  # Set only while the sender is recovering.

    @property
    def branch(self) -> Branch:
        return Branch(self.membership, self.commit_index, self.is_recovering)

    @property
    def is_recovering(self) -> bool:
        return self.lineage is None


class FetchRequest(Message, tag=8):
    nonce: int
    previous_index: int
    # If not 0, the response has no entries. It shows that the earlier request with this number was lost.
    probed_number: int = 0


class FetchResponse(LogSlice, tag=9):
    nonce: int
    requested_index: int
    position: LogPosition
    branch: Branch
    probed_number: int = 0


class BranchNotice(Message, tag=15):
    """The reply to any message from a replica whose log the sender's supersedes."""

    branch: Branch


class LagNotice(Message, tag=17):
    """The receiver acknowledges far later than the other followers of the sender. From cluster version 6."""


class SnapshotMessage(Message):
    transfer_id: int


class SnapshotRequest(SnapshotMessage, tag=10):
    pass


class SnapshotManifest(SnapshotMessage, tag=11):
    """`base` is None while the export is still running."""

    base: LogBase | None
    file_sizes: list[tuple[str, int]]
    export_id: int  # A repeated request can start a second export for one transfer. They must not mix.
    has_all_voters: bool = False  # The sender leads, and every other voter answers it.


class ChunkRequest(SnapshotMessage, tag=12):
    file_index: int
    offset: int
    byte_count: int
    export_id: int


class ChunkResponse(SnapshotMessage, tag=13):
    file_index: int
    offset: int
    checksum: int
    data: bytes


class SnapshotClose(SnapshotMessage, tag=14):
    pass


AnyMessage: TypeAlias = (
    VoteRequest
    | VoteResponse
    | AppendRequest
    | AppendResponse
    | TimeoutNow
    | PollRequest
    | LineageRequest
    | PollResponse
    | FetchRequest
    | FetchResponse
    | BranchNotice
    | LagNotice
    | SnapshotRequest
    | SnapshotManifest
    | ChunkRequest
    | ChunkResponse
    | SnapshotClose
)
