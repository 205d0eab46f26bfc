"""The entries of the ledger's Raft log. The leader has checked their receipts and formats.

An entry's first byte is its format version, which is the cluster version that it needs. A command has format
6 if release 0.6.0 lacks its type, or if it sets a field that was appended since. That does not cover the
fields of nested structs, such as Opening: their writers must check the cluster version.
"""

import msgspec

from bodega.protocol.access.access_messages import AccessRecords, Change
from bodega.protocol.errors import check_format_version
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.model.outliers import LimitKind, ModelNorms, Outlier
from bodega.protocol.model.weights import WeightDecision
from bodega.protocol.records.exclusions import ExclusionPolicy
from bodega.protocol.records.statement_messages import Statement
from bodega.protocol.run.backup_messages import BackupRecord
from bodega.protocol.run.curves import Evaluation
from bodega.protocol.run.run_settings import (
    RunSettings,
)
from bodega.protocol.run.steering import Schedule
from bodega.protocol.topology import Topology
from bodega.protocol.versions import (
    CLUSTER_VERSION_5,
    CLUSTER_VERSION_6,
    LATEST_CLUSTER_VERSION,
)

# An entry of an earlier version may lack the fields that have defaults.
COMMAND_FORMAT_VERSION = LATEST_CLUSTER_VERSION


class Opening(msgspec.Struct, array_like=True, tag=0):
    member_number: int
    member_name: str
    opening_id: int = 0


class Renewal(msgspec.Struct, array_like=True, tag=1):
    session_id: int
    member_number: int
    progress: int
    send_time_ms: int | None = None  # See RenewSession.


class TickCommand(msgspec.Struct, array_like=True, tag=0):
    """Advances ledger time, then starts and renews leases, then expires the overdue ones.

    Leases start only here, so none is charged for time that passed before its request arrived.
    """

    elapsed_ms: int
    lease_requests: list[Opening | Renewal]
    feed_cursors: dict[int, int]  # Shard -> the position that it has committed.
    unix_time: int = 0


class CloseCommand(msgspec.Struct, array_like=True, tag=1):
    session_id: int
    member_number: int


class AcceptCommand(msgspec.Struct, array_like=True, tag=2):
    session_id: int
    member_number: int
    update_id: str
    base_version: int
    record_count: int
    digest: bytes
    shard_ranges: dict[int, bytes]
    norm: float = 0.0
    buffer_norm: float = 0.0
    receipt_stores: tuple[str, ...] = ()
    work: int = 0
    integer_norm: float = 0.0
    # These two serve only the curves.
    loss: float | None = None  # NaN if the member's value was invalid.
    learning_rate: float | None = None  # The schedule's at the proposal.


class DecidedAcceptCommand(AcceptCommand, tag=30):
    """An update of a `mean` run with the leader's decision."""

    rebased_version: int = 0  # See AcceptUpdate.
    sample_norm: float = 0.0  # Replaces `norm` in the member's sample.
    outlier: Outlier | None = None  # Exactly one of `outlier` and `weight` is set.
    weight: WeightDecision | None = None
    sample_learning_rate: float = 0.0  # The schedule's rate for the task, or 0 if it is unknown.


class PublishCommand(msgspec.Struct, array_like=True, omit_defaults=True, tag=3):
    model: ModelVersion
    max_retained_bytes: int = 4 * 2**30  # The default is the limit of release 0.2.0.
    min_retained_count: int = 4  # Another value needs cluster version 6.


class TopologyCommand(msgspec.Struct, array_like=True, tag=4):
    topology: Topology


class RevokeCommand(msgspec.Struct, array_like=True, tag=5):
    member_number: int


class RevokeIdsCommand(msgspec.Struct, array_like=True, tag=102):
    revocation_ids: list[int]


class TaskCommand(msgspec.Struct, array_like=True, tag=6):
    session_id: int
    member_number: int
    update_id: str
    record_count: int
    task_number: int = 0
    slot_id: int = 0


class DiscardCommand(msgspec.Struct, array_like=True, tag=12):
    update_number: int


class ForgetVersionCommand(msgspec.Struct, array_like=True, tag=40):
    version: int


class TimelineCommand(msgspec.Struct, array_like=True, tag=16):
    timeline_id: int  # See protocol/history.py.
    rule_version: int = 2  # The cluster version at the start of the term, whose first entry this is.


class EnrollCommand(msgspec.Struct, array_like=True, tag=17):
    member_number: int
    public_key: bytes


class MemberNamesCommand(msgspec.Struct, array_like=True, tag=18):
    names: dict[int, str]  # By member number.


class LoggedCommand(msgspec.Struct, array_like=True, tag=100):
    """Applies the encoded `command`, and adds `change` to the change log unless it is refused."""

    change: Change  # Its number is assigned when it is applied.
    command: bytes


class AccessRecordsCommand(msgspec.Struct, array_like=True, tag=101):
    records: AccessRecords


class BackupRecordCommand(msgspec.Struct, array_like=True, tag=77):
    change: BackupRecord


class ExclusionCommand(msgspec.Struct, array_like=True):
    """The base class of the commands that exclusions.py applies."""


class ExclusionPoliciesCommand(ExclusionCommand, tag=110):
    policies: tuple[ExclusionPolicy, ...]
    is_initial: bool  # Existing policies stay as they are. Otherwise they get the new quota.


class LiftCommand(ExclusionCommand, tag=111):
    member_number: int
    generation: int


class FinishExclusionCommand(ExclusionCommand, tag=112):
    member_number: int
    generation: int


class SuspendExclusionsCommand(ExclusionCommand, tag=113):
    is_suspended: bool


class NormLimitsCommand(msgspec.Struct, array_like=True, tag=20):
    changes: dict[LimitKind, float]


class ClusterVersionCommand(msgspec.Struct, array_like=True, tag=21):
    version: int
    optional_buffer_names: tuple[str, ...] | None = None  # See RaiseClusterVersion.
    settings: RunSettings | None = None  # The manifest's, which no replica reads after this entry.
    model_norms: ModelNorms | None = None  # See RaiseClusterVersion.


class SettingsCommand(msgspec.Struct, array_like=True, tag=60):
    changes: dict[str, int | float]  # By field of RunSettings.


class FeatureCommand(msgspec.Struct, array_like=True, tag=22):
    name: str


class EvaluationCommand(msgspec.Struct, array_like=True, tag=120):
    member_number: int
    evaluation: Evaluation


class ScheduleCommand(msgspec.Struct, array_like=True, tag=121):
    schedule: Schedule | None


class PauseCommand(msgspec.Struct, array_like=True, tag=122):
    is_paused: bool


class FinishCommand(msgspec.Struct, array_like=True, tag=123):
    expires_sessions: bool


class StatementCommand(msgspec.Struct, array_like=True, tag=124):
    member_number: int
    unix_time: int
    statement: Statement | None


Command = (
    TickCommand
    | CloseCommand
    | AcceptCommand
    | DecidedAcceptCommand
    | PublishCommand
    | TopologyCommand
    | RevokeCommand
    | RevokeIdsCommand
    | TaskCommand
    | DiscardCommand
    | ForgetVersionCommand
    | TimelineCommand
    | EnrollCommand
    | MemberNamesCommand
    | LoggedCommand
    | AccessRecordsCommand
    | BackupRecordCommand
    | ExclusionPoliciesCommand
    | LiftCommand
    | FinishExclusionCommand
    | SuspendExclusionsCommand
    | NormLimitsCommand
    | EvaluationCommand
    | ScheduleCommand
    | PauseCommand
    | FinishCommand
    | StatementCommand
    | SettingsCommand
    | ClusterVersionCommand
    | FeatureCommand
)

# The commands of release 0.6.0. Never change this table.
_FORMAT_5_FIELD_COUNTS: dict[type[Command], int] = {
    TickCommand: 4,
    CloseCommand: 2,
    AcceptCommand: 14,
    DecidedAcceptCommand: 19,
    PublishCommand: 2,
    TopologyCommand: 1,
    RevokeCommand: 1,
    RevokeIdsCommand: 1,
    TaskCommand: 6,
    DiscardCommand: 1,
    ForgetVersionCommand: 1,
    TimelineCommand: 2,
    EnrollCommand: 2,
    MemberNamesCommand: 1,
    LoggedCommand: 2,
    AccessRecordsCommand: 1,
    BackupRecordCommand: 1,
    ExclusionPoliciesCommand: 2,
    LiftCommand: 2,
    FinishExclusionCommand: 2,
    SuspendExclusionsCommand: 1,
    NormLimitsCommand: 1,
    EvaluationCommand: 2,
    ScheduleCommand: 1,
    PauseCommand: 1,
    SettingsCommand: 1,
    ClusterVersionCommand: 4,
    FeatureCommand: 1,
}

_decoder: msgspec.msgpack.Decoder[Command] = msgspec.msgpack.Decoder(Command)


def encode_command(command: Command) -> bytes:
    """Use the earliest format that can represent `command`."""
    if isinstance(command, ClusterVersionCommand):  # A release without that version must not apply it.
        return bytes([command.version]) + msgspec.msgpack.encode(command)
    if isinstance(command, PublishCommand) and command.model.log:
        return bytes([CLUSTER_VERSION_6]) + msgspec.msgpack.encode(command)
    if field_count := _FORMAT_5_FIELD_COUNTS.get(type(command)):
        values = msgspec.structs.astuple(command)
        if len(values) == field_count or command == type(command)(*values[:field_count]):
            tag = command.__struct_config__.tag
            return bytes([CLUSTER_VERSION_5]) + msgspec.msgpack.encode((tag, *values[:field_count]))
    return bytes([CLUSTER_VERSION_6]) + msgspec.msgpack.encode(command)


def decode_command(data: bytes) -> Command:
    check_format_version("a ledger log entry", data[0], COMMAND_FORMAT_VERSION, oldest_version=1)
    return _decoder.decode(memoryview(data)[1:])
