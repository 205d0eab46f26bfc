"""The entries of the ledger's Raft log. The leader has checked their receipts and formats."""

import msgspec

from bodega.protocol.errors import check_format_version
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.outliers import LimitKind
from bodega.protocol.topology import Topology

COMMAND_FORMAT_VERSION = 4  # An entry of an earlier version may lack the fields that have defaults.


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


class PublishCommand(msgspec.Struct, array_like=True, tag=3):
    model: ModelVersion
    max_retained_bytes: int = 4 * 2**30  # The default is the limit of release 0.2.0.


class TopologyCommand(msgspec.Struct, array_like=True, tag=4):
    topology: Topology


class RevokeCommand(msgspec.Struct, array_like=True, tag=5):
    member_number: int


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
    rule_version: int = 2  # The format of the term's entries. It is the first of them.


class EnrollCommand(msgspec.Struct, array_like=True, tag=17):
    member_number: int
    public_key: bytes


class NormLimitsCommand(msgspec.Struct, array_like=True, tag=20):
    changes: dict[LimitKind, float]


Command = (
    TickCommand
    | CloseCommand
    | AcceptCommand
    | PublishCommand
    | TopologyCommand
    | RevokeCommand
    | TaskCommand
    | DiscardCommand
    | ForgetVersionCommand
    | TimelineCommand
    | EnrollCommand
    | NormLimitsCommand
)

_decoder: msgspec.msgpack.Decoder[Command] = msgspec.msgpack.Decoder(Command)


def encode_command(command: Command) -> bytes:
    return bytes([COMMAND_FORMAT_VERSION]) + msgspec.msgpack.encode(command)


def decode_command(data: bytes) -> Command:
    check_format_version("a ledger log entry", data[0], COMMAND_FORMAT_VERSION, oldest_version=1)
    return _decoder.decode(memoryview(data)[1:])
