"""Requests to the leader of the ledger, and the events that it feeds to shards."""

import enum
import functools
import itertools
from typing import TYPE_CHECKING, Annotated, Any, ClassVar, TypeAlias

import msgspec

from bodega.protocol.blobs import (
    SHA256_BYTES,
    BlobKind,
    BlobLocation,
    BlobReceipt,
    format_model_blob_name,
    format_update_blob_name,
)
from bodega.protocol.errors import ErrorBody
from bodega.protocol.history import START_MARK, HistoryMark
from bodega.protocol.identity import Role
from bodega.protocol.limits import MAX_UPDATE_RECORDS
from bodega.protocol.model.anchors import Anchor, StoredSlice, locate_slices
from bodega.protocol.model.backlog_reports import BacklogReport, SessionBacklog
from bodega.protocol.model.outliers import Limit, LimitKind, ModelNorms, NormLimits, Outlier
from bodega.protocol.model.sampled_blocks import SAMPLE_DIVISORS, Sampling
from bodega.protocol.model.weights import UpdateWeight
from bodega.protocol.records.contributions import LostLease, MemberTotals
from bodega.protocol.records.exclusions import ExclusionPolicy
from bodega.protocol.request import (
    EVERYONE,
    MEMBERS,
    NODES,
    OPERATORS,
    Count,
    Digest,
    GroupRequest,
    ResponseT,
    UpdateId,
    WaitSeconds,
)
from bodega.protocol.run.features import FeatureName, FeatureNames, ReleaseName
from bodega.protocol.run.steering import Directive
from bodega.protocol.shard_messages import ClaimReceipt
from bodega.protocol.stores.store_messages import BlobKey
from bodega.protocol.topology import LEDGER_GROUP, ControlState, ProcessInfo, Topology
from bodega.protocol.versions import LATEST_CLUSTER_VERSION, UNREPORTED_RELEASE

CertificateChain: TypeAlias = Annotated[str, msgspec.Meta(max_length=16_384)]  # PEM.
if TYPE_CHECKING:  # A sender sets any value, and a receiver gets its encoding.
    _RawMetrics: TypeAlias = Any
else:
    _RawMetrics = msgspec.Raw
HistoryMarks: TypeAlias = Annotated[list[HistoryMark], msgspec.Meta(max_length=1024)]


class LedgerRequest(GroupRequest[ResponseT]):
    @property
    def group(self) -> str:
        return LEDGER_GROUP


class OrderedChange(LedgerRequest[ResponseT], kw_only=True):
    """Sets a value, so a late copy must not override a later request. Send it with `send_change`.

    Fails with ConflictError if the value may have been set since `seen_index`.
    """

    roles = OPERATORS
    subject: ClassVar[str]  # Requests with the same subject override each other.
    seen_index: Count | None = None  # A log index that the caller has just read. None skips the check.


# Sessions

MAX_CLOCK_DRIFT = 0.005  # How much faster than a client's clock the ledger's may run.


class Lease(msgspec.Struct):
    session_id: int
    lease_seconds: float  # From `ledger_time_ms`, or from a renewal's `send_time_ms` if that is earlier.
    mark: HistoryMark = START_MARK
    ledger_time_ms: int = 0  # When the request was applied.
    required_features: tuple[str, ...] = ()  # See features.py.
    progress_timeout_seconds: float = 0.0
    directive: Directive | None = None  # None until a schedule, a pause or a waiting exclusion.
    topology_version: int = 0


class OpenSession(LedgerRequest[Lease]):
    """Fails with TagKeyMismatchError unless `test_tag` is the manifest's.

    Fails with InputError if `features` lacks one that the run requires.
    """

    roles = MEMBERS
    test_tag: bytes
    opening_id: Count = 0  # Random. Unless it is 0, a retry returns the same session while that is open.
    certificate: CertificateChain = ""  # The member's. It shows the ledger that the operator admitted it.
    features: FeatureNames = ()  # Those that the client implements.
    release: ReleaseName = UNREPORTED_RELEASE


class RenewSession(LedgerRequest[Lease]):
    """Fails with SessionExpiredError or NoProgressError.

    The client changes `progress` whenever it has finished a batch, holds no claims or is blocked by
    the service.

    `send_time_ms` is an upper bound of the ledger time at which the request was first sent: an earlier
    `Lease.ledger_time_ms`, plus the client's elapsed time since it sent that request, plus MAX_CLOCK_DRIFT
    of it. The new lease starts no later, so a delayed renewal does not extend the lease of a dead client.
    """

    roles = MEMBERS
    session_id: Count
    progress: Count
    send_time_ms: Count | None = None
    release: ReleaseName = UNREPORTED_RELEASE
    backlog: BacklogReport | None = None  # None keeps the session's previous report.


class CloseSession(LedgerRequest[None]):
    """Expire the session at once."""

    roles = MEMBERS
    session_id: Count


class VerifyHistory(LedgerRequest[HistoryMark]):
    """Return the current mark, or fail with HistoryLostError unless the history contains all `marks`."""

    roles = MEMBERS
    marks: HistoryMarks


# Updates


class ReportTask(LedgerRequest[None]):
    """In a `mean` run, state that the session is training at most `record_count` records for this update.

    Acceptance of the update, expiry, the session's next report and a `record_count` of 0 end the task.
    `task_number` rises with each task of the session, so that a delayed report cannot start a task again.
    """

    roles = MEMBERS
    session_id: Count
    update_id: UpdateId
    record_count: Count
    task_number: Annotated[int, msgspec.Meta(ge=1, lt=2**53)]
    # Unless it is 0, the tasks of the member's earlier sessions with this value end: their client has died.
    slot_id: Count = 0
    has_grown: bool = False  # The task has trained over twice the records of the client's largest update.


class ShardClaims(msgspec.Struct, omit_defaults=True):
    shard: Count
    ranges: bytes  # Ascending, disjoint, non-empty [start, stop) offset ranges as uint32 pairs.
    receipt: ClaimReceipt
    offsets: bytes = b""  # In a run of passages, instead of `ranges`: ascending uint32 offsets.


class Rejection(enum.StrEnum):
    SESSION_EXPIRED = "session_expired"
    OFFSETS_ALREADY_ACCEPTED = "offsets_already_accepted"
    OUTLIER = "outlier"


class Verdict(msgspec.Struct):
    accepted: bool
    update_number: int = 0  # From 1, without gaps, in ledger order.
    ledger_position: int = 0  # The update is saved on a shard that has reached this position.
    rejection: Rejection | None = None
    mark: HistoryMark = START_MARK
    share: float = 0.0  # In a `mean` run, its part of the work in training: 1 for a member alone.
    outlier: Outlier | None = None  # With Rejection.OUTLIER.
    directive: Directive | None = None  # As in a Lease. It is the current one, even in a repeated verdict.


class AcceptUpdate(LedgerRequest[Verdict]):
    """A retry with the same `update_id` gets the first verdict, even after the session has expired.

    Fails with InputError if the accepted update with this id has another digest or other claims.
    Fails with ConflictError if `blob_receipts` are valid but not from a quorum (`Topology.is_blob_quorum`),
    or if their stores have lost the blob since or cannot confirm it: upload again and retry.
    Fails with SampleRefusedError only if `sample_divisor` is above 1: retry with the unsampled update.
    """

    roles = MEMBERS
    session_id: Count
    update_id: UpdateId
    base_version: Count
    claims: list[ShardClaims]  # In ascending shard order.
    digest: Digest
    blob_receipts: list[BlobReceipt]
    marks: HistoryMarks = msgspec.field(default_factory=list)  # Checked first, as by VerifyHistory.
    work: Count = 0  # The tokens that were trained, or 0 if unknown. Ignored unless that is the run's unit.
    # Unless it is 0, the float deltas are the trained weights minus this version. See GetRebaseVersion.
    rebased_version: Count = 0
    features: FeatureNames = ()  # Checked as by OpenSession, unless the update already has a verdict.
    metrics: _RawMetrics = None  # See `curves.read_loss`. No value makes the request invalid.
    learning_rate: float = 0.0  # Of the task's Directive, or 0 if it had none. It scales the outlier limit.
    # Of the float deltas of the weights with a magnitude of up to 2, or 0 if unknown.
    trimmed_norm: float = 0.0
    sample_divisor: Annotated[int, msgspec.Meta(ge=1, le=max(SAMPLE_DIVISORS))] = 1  # Of the update's header.
    # Of the sample that this update replaces. A delayed request may still have that sample accepted.
    sample_digest: Digest | None = None

    def __post_init__(self) -> None:
        if isinstance(self.metrics, msgspec.Raw):
            self.metrics = self.metrics.copy()  # It is a view of the connection's buffer.


class AcceptMemberUpdate(LedgerRequest[Verdict]):
    """From the store that got `acceptance` with a member's UploadChunk."""

    roles = NODES
    member_number: Count
    acceptance: AcceptUpdate
    key_version: Count = 0  # Of the uploader.


class AcceptedUpdate(msgspec.Struct, array_like=True, gc=False):
    update_number: int
    session_id: int
    update_id: str
    member_number: int
    base_version: int
    record_count: int
    digest: bytes
    norm: float = 0.0
    weight: UpdateWeight | None = None  # None in a `sum` run, and if the update was accepted under format 1.
    receipt_stores: tuple[str, ...] = ()
    is_lost: bool = False  # See DiscardUpdate. Only ListUpdates sets it.
    work: int = 0  # 0 unless the member stated it.
    rebased_version: int = 0  # See AcceptUpdate.

    @property
    def location(self) -> BlobLocation:
        return BlobLocation(
            format_update_blob_name(self.session_id, self.update_id), self.digest, self.receipt_stores
        )

    @property
    def blob_key(self) -> BlobKey:
        return format_update_blob_name(self.session_id, self.update_id), self.digest


class ListUpdates(LedgerRequest[list[AcceptedUpdate]]):
    """Return accepted updates in order, waiting for the first if there is none yet."""

    roles = NODES | OPERATORS
    after_update_number: Count
    max_count: Count = 4096
    wait_seconds: WaitSeconds = 0.0
    ends_on_demand: bool = False  # Stop waiting once a GetModelVersion waits for an unpublished update.
    mark: HistoryMark = START_MARK  # Checked first, as by VerifyHistory.


class CountAcceptedUpdates(LedgerRequest[int]):
    roles = MEMBERS | OPERATORS


class DiscardUpdate(LedgerRequest[None]):
    """Let aggregation pass an accepted update that has no copy left. Its tags stay done."""

    roles = OPERATORS
    update_number: Count


class SetNormLimits(OrderedChange[NormLimits]):
    """Change the limits for later updates, and return all of them."""

    subject = "limits"
    changes: dict[LimitKind, Limit]


# Model versions


class ModelSlice(msgspec.Struct, frozen=True, array_like=True):
    digest: Digest
    byte_count: Count
    receipt_stores: tuple[str, ...]
    # Of a second blob, with master weights and optimizer state. Only aggregators read it.
    state_digest: Digest | None = None
    state_stores: tuple[str, ...] = ()
    rounded: StoredSlice | None = None  # The copy that tasks download; see encodings.py.


class RoundState(msgspec.Struct, frozen=True, array_like=True):
    """The part of a slice's state that consecutive versions share; see aggregation/round_state.py."""

    slice_index: Count
    version: Count  # The model version that it was published with.
    blob: StoredSlice

    @property
    def location(self) -> BlobLocation:
        return self.blob.locate_blob(self.version, BlobKind.STATE)


# A segment has at most this many logged versions, which bounds the arithmetic of a replay. It stays in the
# log for as many later versions, unless the log is full.
MAX_LOGGED_VERSION_COUNT = 15
MAX_SEGMENT_COUNT = 3


class LogSegment(msgspec.Struct, frozen=True, array_like=True):
    """A checkpoint and the logged versions after it (journal/model-checkpoints.md)."""

    checkpoint: "ModelVersion"  # Without its anchor, differences and log.
    cuts: tuple[Count, ...]  # The `last_update_number` of each logged version.

    @property
    def versions(self) -> range:
        return range(self.checkpoint.version, self.checkpoint.version + len(self.cuts) + 1)


class ModelVersion(msgspec.Struct, frozen=True, omit_defaults=True, dict=True):
    version: Count  # 0 is the initial model.
    digest: Digest  # Of the only slice, or of the concatenated digests of the slices.
    last_update_number: Count  # The version contains exactly the updates 1 to last_update_number.
    # Format 1 has no `slices`: `digest` names the whole model, and this its master weights.
    master_digest: Digest | None = None
    slices: tuple[ModelSlice, ...] = ()  # Their concatenation is the model's safetensors file.
    # In a run with DIFFERENCE_DOWNLOADS, tasks download these. The ledger's history omits them.
    anchor: Anchor | None = None
    differences: tuple[StoredSlice, ...] = ()  # From each slice of the anchor to that of this version.
    round_states: tuple[RoundState, ...] = ()  # Oldest first. Only in such a run, and not in the history.
    # In a run with LOGGED_VERSIONS, no store has the weights of a *logged* version, and `slices` has only
    # their digests. A replay of its segment reproduces them. Every other version is a *checkpoint*.
    is_logged: bool = False
    log: tuple[LogSegment, ...] = ()  # Oldest first. The history omits them.

    @property
    def checkpoint(self) -> "ModelVersion":
        """The last version, up to this one, whose weights are stored."""
        return self.log[-1].checkpoint if self.is_logged else self

    @property
    def log_start_number(self) -> int:
        """The stores keep the updates after this one while this version is the newest."""
        return (self.log[0].checkpoint if self.log else self).last_update_number

    def find_segment(self, version: int) -> LogSegment | None:
        return next((segment for segment in self.log if version in segment.versions), None)

    def create_next_log(
        self, last_update_number: int, is_logged: bool, min_start_number: int = 0
    ) -> tuple[LogSegment, ...]:
        """Return the `log` of the next version. Only its own segment may start before `min_start_number`."""
        segments = list(self.log)
        if is_logged:
            checkpoint = msgspec.structs.replace(self.checkpoint, anchor=None, differences=(), log=())
            cuts = segments.pop().cuts if self.is_logged else ()
            segments.append(LogSegment(checkpoint, (*cuts, last_update_number)))
        return tuple(
            segment
            for segment in segments[-MAX_SEGMENT_COUNT:]
            if self.version - segment.versions[-1] < MAX_LOGGED_VERSION_COUNT
            and (
                segment.checkpoint.last_update_number >= min_start_number
                or self.version + 1 in segment.versions
            )
        )

    @functools.cached_property
    def weight_locations(self) -> list[BlobLocation]:
        return [
            self._locate_blob(part.digest, part.receipt_stores, BlobKind.MODEL) for part in self._get_slices()
        ]

    @functools.cached_property
    def state_locations(self) -> list[BlobLocation | None]:
        def choose_kind(digest: bytes) -> BlobKind:  # Release 0.3.0 changed both the name and the digest.
            return BlobKind.MODEL if len(digest) == SHA256_BYTES else BlobKind.STATE

        return [
            self._locate_blob(part.state_digest, part.state_stores, choose_kind(part.state_digest))
            if part.state_digest
            else None
            for part in self._get_slices()
        ]

    @functools.cached_property
    def rounded_locations(self) -> list[BlobLocation]:
        parts = filter(None, (part.rounded for part in self.slices))
        return locate_slices(parts, self.version, BlobKind.ROUNDED)

    @functools.cached_property
    def location_groups(self) -> list[list[BlobLocation]]:
        """Each group has the blobs of one kind and version number."""
        checkpoints = [segment.checkpoint for segment in self.log]
        # Consecutive versions may share a round state, which is listed once.
        round_states = dict.fromkeys(state for part in (*checkpoints, self) for state in part.round_states)
        return [
            [] if self.is_logged else self.weight_locations,
            list(filter(None, self.state_locations)),
            self.rounded_locations,
            locate_slices(self.differences, self.version, BlobKind.DIFFERENCE),
            *(self.anchor.list_location_groups() if self.anchor else ()),
            *(
                [state.location for state in states]
                for _, states in itertools.groupby(round_states, lambda state: state.version)
            ),
            *(part.weight_locations for part in checkpoints),
            *(list(filter(None, part.state_locations)) for part in checkpoints),
        ]

    @property
    def blob_locations(self) -> list[BlobLocation]:
        """The blobs that the stores keep while this version is the newest."""
        return [location for group in self.location_groups for location in group]

    @property
    def new_blob_locations(self) -> list[BlobLocation]:
        """Those of `blob_locations` that were not published with an earlier version."""
        return [location for location in self.blob_locations if f".{self.version}." in location.name]

    @functools.cached_property
    def locations_by_key(self) -> dict[BlobKey, list[BlobLocation]]:
        """Equal slices share one blob, and each of them lists its own receipt stores."""
        locations: dict[BlobKey, list[BlobLocation]] = {}
        for location in self.blob_locations:
            locations.setdefault(location.key, []).append(location)
        return locations

    @functools.cached_property
    def blob_keys(self) -> frozenset[BlobKey]:
        return frozenset(self.locations_by_key)

    def _get_slices(self) -> tuple[ModelSlice, ...]:
        return self.slices or (ModelSlice(self.digest, 0, (), self.master_digest),)

    def _locate_blob(self, digest: bytes, receipt_stores: tuple[str, ...], kind: BlobKind) -> BlobLocation:
        return BlobLocation(format_model_blob_name(self.version, digest, kind), digest, receipt_stores)


class GetModelVersion(LedgerRequest[ModelVersion | None]):
    """Return the newest version, waiting for one that contains `min_update_number`. None before version 0.

    Such a wait makes the aggregator publish that update at once. With `starts_task`, it also waits for the
    accepted updates that a task of a `mean` run needs, and returns None instead of a version that lacks any.
    With `is_checkpoint`, logged versions do not count, and a wait makes the aggregator store a version.
    """

    roles = MEMBERS | NODES | OPERATORS
    min_update_number: Count = 0
    wait_seconds: WaitSeconds = 0.0
    starts_task: bool = False
    is_checkpoint: bool = False


class GetRebaseVersion(LedgerRequest[ModelVersion | None]):
    """In a `mean` run, return the newest version if an update with these fields should be relative to it."""

    roles = MEMBERS
    base_version: Count
    record_count: Annotated[int, msgspec.Meta(ge=1, lt=2**53)]
    work: Count = 0


class AssignSampling(LedgerRequest[Sampling]):
    """Return the sample to upload of an update of this size. It is UNSAMPLED without SAMPLED_UPLOADS."""

    roles = MEMBERS
    record_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_UPDATE_RECORDS)]
    work: Count = 0


class AggregationState(msgspec.Struct):
    """One committed prefix of the ledger, which ends at `mark`."""

    model: ModelVersion | None
    accepted_count: int  # For a node, at most the update number of a backup's cut; see ledger/leader/cuts.py.
    mark: HistoryMark = START_MARK
    idle_seconds: float = 0.0  # Since the last publication, report of progress or election.
    skipped_update_numbers: tuple[int, ...] = ()  # See DiscardUpdate. Empty for a node.
    is_version_due: bool = True  # See ledger/version_schedule.py.
    is_checkpoint_due: bool = False  # The next version must be a checkpoint, and needs no new update.
    min_log_start_number: int = 0  # For the `log_start_number` of the next version.
    due_update_count: int = 1  # The next version is due with this many updates, at the latest.
    is_space_low: bool = False  # The next version's log then has no segment but its own.
    lacks_checkpoint_space: bool = False  # During an outage. Only a checkpoint that is due is then attempted.

    @property
    def aggregated_count(self) -> int:
        return self.model.last_update_number if self.model else 0

    @property
    def needs_version(self) -> bool:
        has_backlog = self.accepted_count > self.aggregated_count
        return self.model is None or (has_backlog and self.is_version_due) or self.is_checkpoint_due


class GetAggregationState(LedgerRequest[AggregationState]):
    """The wait ends once an accepted update is in no version."""

    roles = MEMBERS | NODES | OPERATORS
    wait_seconds: WaitSeconds = 0.0
    waits_until_due: bool = False  # Go on waiting until the next version is due.


class ReportAggregationProgress(LedgerRequest[None]):
    """The next version has advanced."""

    roles = NODES


class AggregatorLeaseState(msgspec.Struct):
    holder: str | None
    model_version: int  # The newest one, or -1.


class AcquireAggregatorLease(LedgerRequest[AggregatorLeaseState]):
    """Renew the active aggregator's lease, or wait for it as a standby. From cluster version 6."""

    roles = NODES
    name: str
    lease_seconds: Annotated[float, msgspec.Meta(gt=0)]
    is_incumbent: bool = False  # The sender acts as the holder, which a new leader then confirms.
    has_defect: bool = False
    is_stalled: bool = False  # Its version makes no progress, so any standby should take over.
    is_resigning: bool = False  # A standby without a defect should take over.
    wait_seconds: WaitSeconds = 0.0


class ListModelVersions(LedgerRequest[list[ModelVersion]]):
    roles = NODES | OPERATORS
    first_version: Count
    max_count: Count = 4096
    is_retained: bool = False  # List only the newest version and those that the stores keep or can reproduce.


class ForgetModelVersion(LedgerRequest[None]):
    """Stop retaining a superseded version. The stores then delete its weights.

    Fails with InputError if the version is in a log segment, unless `includes_log`. With that flag, every
    segment up to the version leaves the log with the next version. Until then, the outcome is unknown.
    """

    roles = OPERATORS
    version: Count
    includes_log: bool = False
    wait_seconds: WaitSeconds = 0.0


class PublishModelVersion(LedgerRequest[ModelVersion]):
    """Publish `model` if it follows the newest version, and return the newest version either way.

    Fails with ConflictError as AcceptUpdate does.
    """

    roles = NODES
    model: ModelVersion
    blob_receipts: list[list[BlobReceipt]]  # For each of `model.new_blob_locations`, from its stores.
    mark: HistoryMark = START_MARK  # Covers the base version and the updates. Checked as by VerifyHistory.


class BlobRetention(msgspec.Struct):
    """One committed prefix of the ledger, as far as it decides which blobs are needed."""

    model: ModelVersion | None  # Also None if it is the request's `model_version`.
    last_update_number: int
    # The asked sessions that have expired. An update of theirs is needed only if it is accepted and
    # its number is above model.log_start_number; it is then at most `last_update_number`.
    expired_session_ids: list[int]
    # The member number of each open session after `after_session_id`. It saves a GetSessionOwner per store.
    session_owners: dict[int, int] = {}
    downloaded_versions: list[str] = []  # That any store has reported within the last minute.
    # The stores keep the weights of these versions, and `retained_models` has those after `after_version`.
    retained_versions: list[int] = []
    retained_models: list[ModelVersion] = []
    mark: HistoryMark = START_MARK  # The end of the prefix.
    challenge: bytes = b""  # For the store's next request.
    optional_buffer_names: tuple[str, ...] | None = None  # See RaiseClusterVersion.
    is_attempt_abandoned: bool = False  # The store then withdraws its slices of the next version.
    lifts_version_limit: bool = False  # An undersized store then takes as many slices as fit.


class GetBlobRetention(LedgerRequest[BlobRetention]):
    roles = NODES
    session_ids: list[int]
    after_session_id: Count = 0
    # After the answer, no update is accepted on receipts from an earlier incarnation of this store.
    store: str = ""
    incarnation: bytes = b""
    downloaded_versions: list[str] = msgspec.field(default_factory=list)  # Since its last request.
    after_version: int = -1
    # From the previous answer. The mark is checked first, as by VerifyHistory.
    mark: HistoryMark = START_MARK
    challenge: bytes = b""
    is_low_on_space: bool = False  # Then the number of retained versions does not grow, and the log is short.
    topology_version: Count = 0  # The store's. A ledger with a lower one may be from an old disk.
    has_refused_update: bool = False  # Since its last request. A version is then due, which frees updates.
    model_version: int = -1  # The newest that the store knows.
    # If no reachable store has a blob of the log: a checkpoint with this update does without it.
    min_checkpoint_number: Count = 0
    # The same number for the log's start, once every store has confirmed the loss.
    min_log_start_number: Count = 0
    is_undersized: bool = False  # See store/space_limits.py.
    is_log_full: bool = False  # The logged updates take more space than is left for new ones.
    version_free_byte_count: Count = 0  # This store's room for the next version, with what it has of that.
    has_blocked_publication: bool = False  # It has withdrawn its slices, since one found no store with room.


class GetSessionOwner(LedgerRequest[int]):
    """Return the member number of an unexpired session, or fail with SessionExpiredError."""

    roles = NODES
    session_id: Count


# The event feed


class SessionOpened(msgspec.Struct, array_like=True, tag=0):
    session_id: int  # Equals this event's ledger position.
    member_number: int


class UpdateAccepted(msgspec.Struct, array_like=True, tag=1):
    session_id: int
    update_number: int
    ranges: bytes  # This shard's ShardClaims.ranges.


class SessionExpired(msgspec.Struct, array_like=True, tag=2):
    session_id: int


class ExclusionPolicyChanged(msgspec.Struct, array_like=True, tag=110):
    policy: ExclusionPolicy


LedgerEvent = SessionOpened | UpdateAccepted | SessionExpired | ExclusionPolicyChanged


class EventBatch(msgspec.Struct, array_like=True):
    ledger_position: int  # `events` are all of the shard's events after the asked position, up to here.
    events: list[LedgerEvent]
    mark: HistoryMark = START_MARK  # At or after `ledger_position`.

    def estimate_byte_count(self) -> int:
        range_bytes = sum(len(event.ranges) for event in self.events if isinstance(event, UpdateAccepted))
        return 24 * len(self.events) + range_bytes


class FeedCursor(msgspec.Struct, array_like=True, gc=False):
    shard: Count
    saved_position: Count  # The shard has committed the events up to here, so the ledger may drop them.
    read_position: Count  # Its leader has those up to here.
    mark: HistoryMark = START_MARK  # Of the batch that reached `read_position`.


class FeedReply(msgspec.Struct, array_like=True):
    """A shard in neither mapping has no events after its `read_position`, up to `ledger_position`."""

    ledger_position: int
    mark: HistoryMark
    batches: dict[int, EventBatch]
    # HistoryLostError if the shard has events that the ledger lacks. ConflictError if it has reported a
    # `saved_position` past its `read_position`.
    refusals: dict[int, ErrorBody] = {}


class ReadEvents(LedgerRequest[FeedReply]):
    """Return the next events of several shards. Only the expiry of a session ends the wait early."""

    roles = NODES
    cursors: list[FeedCursor]
    wait_seconds: WaitSeconds
    may_relay: bool = False  # A follower then asks its leader, which the caller may be unable to reach.
    topology_version: Count = 0  # The caller's. A ledger that lacks it may continue an old disk, and refuses.


# Control


class WatchControlState(LedgerRequest[ControlState | None]):
    """Wait for a control state without `known_digest`. None if the wait ends without one."""

    roles = EVERYONE - {Role.MEMBER}
    known_digest: int
    wait_seconds: WaitSeconds = 0.0


class SetTopology(LedgerRequest[None]):
    """Fails with ConflictError unless `topology` is the current one or has the next version."""

    roles = NODES | OPERATORS
    topology: Topology


class RaiseClusterVersion(LedgerRequest[None]):
    """Fails with ConflictError if the topology has a process that is not among `pinned_processes`."""

    roles = OPERATORS
    version: Annotated[int, msgspec.Meta(le=LATEST_CLUSTER_VERSION)]
    pinned_processes: list[ProcessInfo]  # They have answered PinClusterVersion.
    # Only for a run whose initial model does not declare all buffers: the further tensors that an update may
    # list as buffers. None keeps the current set, which at first is every tensor.
    optional_buffer_names: tuple[str, ...] | None = None
    model_norms: ModelNorms | None = None  # They replace the manifest's. None keeps the current ones.


class EnableFeature(LedgerRequest[None]):
    """Require a member feature for the rest of the run."""

    roles = OPERATORS
    name: FeatureName


class RevokeMember(LedgerRequest[None]):
    """Refuse the member from now on. Its sessions get no more renewals, and expire."""

    roles = OPERATORS
    member_number: Count  # Or any other revocation id; see revocations.py.


MAX_SUMMARY_SESSION_COUNT = 2**15  # Of more, a summary has each member's newest, so that it fits in a frame.


class SessionSummary(msgspec.Struct):
    session_id: int
    member_number: int
    member_name: str
    accepted_record_count: int
    remaining_lease_seconds: float
    release: str | None = None  # None until the session's first request to this leader.
    backlog: SessionBacklog | None = None  # The last that this leader has received.


class LedgerSummary(msgspec.Struct):
    ledger_position: int
    accepted_update_count: int
    accepted_record_count: int
    timed_out_session_count: int  # Expired without being closed.
    model: ModelVersion | None
    sessions: list[SessionSummary]
    members: dict[int, MemberTotals] = {}  # By member number.
    lost_leases: list[LostLease] = []  # The most recent ones, oldest first.
    # By member number: its largest norm over the others' median, if that reaches REPORTED_NORM_RATIO.
    norm_ratios: dict[int, float] = {}
    enrolled_members: list[int] = []  # The numbers of those that have used their token.

    def get_member_names(self) -> dict[int, str]:
        """Return every member that the ledger has seen, by number. One without a session has the name ""."""
        names = {session.member_number: session.member_name for session in self.sessions}
        return dict.fromkeys([*self.members, *self.enrolled_members], "") | names


class GetLedgerSummary(LedgerRequest[LedgerSummary]):
    roles = NODES | OPERATORS
