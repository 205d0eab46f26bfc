"""The part of the ledger's state that stays in memory. Its size does not grow with the run's length."""

import msgspec

from bodega.ledger.curves import Curves
from bodega.ledger.history import UpdateEntry
from bodega.ledger.ranges import AcceptedRanges
from bodega.ledger.retained_models import RetainedModels
from bodega.ledger.statements import MemberStatements
from bodega.ledger.weights.outliers import OutlierState
from bodega.ledger.weights.weighting import Sample, Weighting
from bodega.protocol.access.access_messages import AccessRecords, Change
from bodega.protocol.history import HistoryMark
from bodega.protocol.ledger_messages import AcceptedUpdate, LedgerEvent, ModelVersion
from bodega.protocol.model.outliers import ModelNorms, Outlier
from bodega.protocol.model.weights import UpdateWeight
from bodega.protocol.records.contributions import LostLease, MemberTotals
from bodega.protocol.records.exclusions import ExclusionPolicies
from bodega.protocol.run.backup_messages import BackupRecord
from bodega.protocol.run.run_settings import (
    RunSettings,
)
from bodega.protocol.run.steering import Steering
from bodega.protocol.topology import ControlState, Membership, Topology
from bodega.protocol.versions import CLUSTER_VERSION_4


class Session(msgspec.Struct, array_like=True, gc=False):
    member_number: int
    member_name: str
    deadline_ms: int
    progress_time_ms: int  # When `progress` last changed.
    progress: int = 0
    accepted_record_count: int = 0
    accepted_ranges: dict[int, AcceptedRanges] = {}  # By shard. Never mutated: checkpoints share it.
    opening_id: int = 0
    last_task_number: int = 0
    # The largest (length, id) of its accepted updates; None if an earlier release opened it. Ids usually
    # count upward, so a new one needs no lookup in the history.
    update_id_bound: tuple[int, str] | None = None
    slot_id: int = 0  # See ReportTask.


class Feed(msgspec.Struct, array_like=True):
    cursor: int = 0  # The shard has committed every event up to this position.
    events: list[tuple[int, LedgerEvent]] = []  # Those after `cursor`, with their positions.


class Refusal(msgspec.Struct, array_like=True, frozen=True):
    session_id: int
    update_id: str
    outlier: Outlier


class DeferredUpdate(msgspec.Struct, array_like=True, frozen=True):
    """See format_2_replay.py."""

    entry: UpdateEntry
    weight: UpdateWeight  # Without its clip factors.
    sample: Sample
    time_ms: int
    matches_previous_norms: bool  # Its norms are like those of its member's previous update.


class LiveState(msgspec.Struct):
    feeds: list[Feed]
    applied_index: int = 0
    time_ms: int = 0
    position: int = 0  # Of the last event.
    sessions: dict[int, Session] = {}  # Unexpired ones. Any other id up to `position` has ended.
    update_count: int = 0
    record_count: int = 0
    timed_out_session_count: int = 0
    model: ModelVersion | None = None
    control: Membership | None = None
    timeline_id: int = 0
    # Earlier timeline id -> its last log index; one per election. Never mutated, like `accepted_ranges`.
    timeline_ends: dict[int, int] = {}
    unix_time: int = 0  # Of the last tick. It is only reported, and decides nothing.
    members: dict[int, MemberTotals] = {}  # By member number.
    lost_leases: list[LostLease] = []  # The most recent ones, oldest first.
    retained_models: RetainedModels = ()
    weighting: Weighting = msgspec.field(default_factory=Weighting)
    deferred_updates: list[DeferredUpdate] = []  # The history lacks these. Empty from `rule_version` 3.
    lost_update_numbers: tuple[int, ...] = ()  # Discarded by the operator.
    enrolled_keys: dict[int, bytes] = {}  # The public key that used each member's token. Never mutated.
    rule_version: int = 2  # Of the last TimelineCommand or ClusterVersionCommand.
    outliers: OutlierState = msgspec.field(default_factory=OutlierState)
    refusals: dict[int, tuple[Refusal, ...]] = {}  # By member number, oldest first.
    closed_opening_ids: dict[int, tuple[int, ...]] = {}  # The last ones by member number, oldest first.
    settings: RunSettings | None = None
    # Earlier settings that open sessions were opened with, each after the last position at which it applied.
    superseded_settings: tuple[tuple[int, RunSettings], ...] = ()
    backup_record: BackupRecord = BackupRecord()
    curves: Curves = msgspec.field(default_factory=Curves)
    steering: Steering | None = None  # None until the operator first changes it.
    exclusions: ExclusionPolicies = ExclusionPolicies()
    access_records: AccessRecords = AccessRecords()
    changes: tuple[Change, ...] = ()  # See change_log.py.
    optional_buffer_names: tuple[str, ...] | None = None  # See RaiseClusterVersion.
    enabled_features: tuple[str, ...] = ()  # See protocol/run/features.py.
    member_names: dict[int, str] = {}  # By member number. Never mutated.
    sample_learning_rates: dict[int, float] = {}  # Of `outliers.delta_samples`, where they are known.
    model_norms: ModelNorms | None = None  # See RaiseClusterVersion.
    # Append the fields of cluster version 6 here. They must keep their defaults until that version starts,
    # because a checkpoint of version 5 omits them.
    has_finish_command: bool = False  # Since the last resumption.
    statements: dict[int, MemberStatements] = {}  # By member number.

    @property
    def cluster_version(self) -> int:
        """It differs from `rule_version` only while the entries of releases before 0.4.0 are replayed."""
        return max(self.rule_version, CLUSTER_VERSION_4)

    @property
    def is_paused(self) -> bool:
        return self.steering is not None and self.steering.is_paused

    @property
    def is_finished(self) -> bool:
        """A restore can end the pause by replacing `steering`."""
        return self.has_finish_command and self.is_paused

    @property
    def accepted_work(self) -> int:
        """In the run's work unit. Tokens count as for the weights, which limits an overstated number."""
        return self.weighting.total_work or self.record_count

    @property
    def final_update_count(self) -> int:
        return self.update_count - len(self.deferred_updates)

    @property
    def has_left_format_1(self) -> bool:
        """False while entries of format 1 are replayed; a later release starts its term with a timeline.

        A replica that saved its state after those entries has no weights or lost leases for them, so a
        replica that replays them must compute none.
        """
        return self.timeline_id != 0

    def get_totals(self, member_number: int) -> MemberTotals:
        if member_number not in self.members:
            self.members[member_number] = MemberTotals()
        return self.members[member_number]

    def count_update(self, update: AcceptedUpdate) -> None:
        totals = self.get_totals(update.member_number)
        totals.record_count += update.record_count
        totals.update_count += 1

    def get_mark(self) -> HistoryMark:
        return HistoryMark(self.timeline_id, self.applied_index)

    def contains_mark(self, mark: HistoryMark) -> bool:
        if mark.timeline_id == self.timeline_id:
            return mark.log_index <= self.applied_index
        return mark.log_index <= self.timeline_ends.get(mark.timeline_id, -1)

    def get_control_state(self) -> ControlState | None:
        if self.control is None:
            return None
        return ControlState(
            self.control.topology,
            self.control.revoked_members,
            cluster_version=self.cluster_version,
            enabled_features=self.enabled_features,
            limits=self.settings.get_limits() if self.settings else {},
            is_paused=self.is_paused,
            is_finished=self.is_finished,
        )

    def get_topology(self, default: Topology) -> Topology:
        return default if self.control is None else self.control.topology
