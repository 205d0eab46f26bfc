"""What each machine records. All times are Unix times, so the machines' clocks must agree."""

import enum
import lzma
from pathlib import Path

import msgspec

from benchmarks.full_size.plan import Plan
from benchmarks.full_size.record_sets import MemberRecords
from bodega.bench.model_replay import SentEncoding, WeightWindow
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion


class WaitKind(enum.StrEnum):
    START = "start"  # Any wait of a trainer in its first task.
    RECORDS = "records"
    MODEL = "model"  # What a prefetch has not hidden of a download.
    SUBMISSION = "submission"  # The encoding and the upload.
    URGENT_CLAIM = "urgent_claim"  # This and the next are requests, for which a trainer need not wait.
    CLAIM = "claim"  # It includes the delay for batching.
    DOWNLOAD = "download"
    FIRST_DOWNLOAD = "first_download"
    UPLOAD = "upload"  # Until the verdict.
    JOIN = "join"  # Until a joiner has tagged and registered its corpus.
    EVENT_LOOP = "event_loop"  # A delay of the load process itself.


class Wait(msgspec.Struct, array_like=True, gc=False):
    kind: WaitKind
    start_time_ms: int
    milliseconds: int
    gateway_node: str = ""  # At its start.


class TaskSample(msgspec.Struct, array_like=True, gc=False):
    """An accepted update."""

    end_time: float
    record_count: int
    idle_seconds: float | None  # None for a member's first task, and for those at the end of its corpus.
    sent_byte_count: int
    received_byte_count: int


class LoadLog(msgspec.Struct):
    members: list[MemberRecords] = []  # Those that have ended.
    tasks: list[TaskSample] = []
    waits: list[Wait] = []
    loaded_models: list[tuple[int, bytes]] = []  # Versions, each with the exact tensor that a task got.
    encodings: list[tuple[bytes, SentEncoding]] = []  # With the digest of each upload.
    killed_numbers: list[int] = []
    joiner_numbers: list[int] = []  # Of those that have registered their corpus and trained.
    expired_passive_ids: list[int] = []
    errors: list[str] = []

    def move_entries(self, target: "LoadLog") -> "LoadLog":
        for name in self.__struct_fields__:
            getattr(target, name).extend(getattr(self, name))
            getattr(self, name).clear()
        return target

    def add_wait(self, kind: WaitKind, start_time: float, seconds: float, gateway_node: str = "") -> None:
        self.waits.append(Wait(kind, round(1000 * start_time), round(1000 * seconds), gateway_node))


class Series(msgspec.Struct):
    """Samples of named values. Each column has the changes of a value, in thousandths."""

    times: list[float] = []
    columns: dict[str, list[int]] = {}


class RestoreResult(msgspec.Struct):
    update_count: int
    done_ids: bytes  # The sampled records that the restored cluster answered with DONE.
    won_ids: bytes


class LedgerResult(msgspec.Struct):
    shard_count: int
    updates: list[AcceptedUpdate]
    versions: list[ModelVersion]
    weight_windows: list[WeightWindow] = []  # Of the final model, if all updates have the same encoding.


class MachineResult(msgspec.Struct):
    plan: Plan
    name: str
    phase_times: dict[str, float] = {}  # When each phase began.
    usage: Series = msgspec.field(default_factory=Series)
    load: LoadLog = msgspec.field(default_factory=LoadLog)
    violations: dict[str, int] = {}
    errors: list[str] = []
    # The remaining fields are of the operator's machine.
    progress: Series = msgspec.field(default_factory=Series)
    problems: list[tuple[float, list[str]]] = []  # What `status` reported at each time.
    ledger: LedgerResult | None = None
    restore: RestoreResult | None = None


def write_result(path: Path, data: bytes) -> None:
    """Replace `path` with the encoded MachineResult in `data`."""
    (partial_path := path.with_name(f"{path.name}.partial")).write_bytes(lzma.compress(data, preset=1))
    partial_path.replace(path)


def read_result(path: Path) -> MachineResult:
    return msgspec.msgpack.decode(lzma.decompress(path.read_bytes()), type=MachineResult)
