"""What each machine records. All times are Unix times, so the machines' clocks must agree."""

import gzip
from pathlib import Path

import msgspec

from benchmarks.rehearsal.plan import Plan
from bodega.bench.crowd_clients import CrowdLog
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion


class Wait(msgspec.Struct, array_like=True, gc=False):
    kind: str  # "claim", "records", "download", "submission", "start" or "event_loop".
    start_time: float
    seconds: float
    member_number: int = 0


class TaskSample(msgspec.Struct, array_like=True, gc=False):
    """An accepted update."""

    end_time: float
    record_count: int
    idle_seconds: float | None  # None for a member's first task, and for those at the end of its corpus.
    sent_byte_count: int
    received_byte_count: int


class LoadLog(msgspec.Struct):
    members: list[CrowdLog] = []
    tasks: list[TaskSample] = []
    waits: list[Wait] = []
    loaded_models: set[tuple[int, bytes]] = set()  # Versions, each with the exact tensor that a task got.
    killed_count: int = 0
    joiner_count: int = 0
    expired_passive_count: int = 0
    errors: list[str] = []


class UsageSample(msgspec.Struct, array_like=True):
    time: float
    totals: dict[str, float]  # CPU-seconds of each server role; the host's CPU-seconds and bytes.


class RestoreResult(msgspec.Struct):
    update_count: int
    done_ids: bytes  # The sampled records that the restored cluster answered with DONE.
    won_ids: bytes


class LedgerResult(msgspec.Struct):
    shard_count: int
    updates: list[AcceptedUpdate]
    versions: list[ModelVersion]


class MachineResult(msgspec.Struct):
    plan: Plan
    name: str
    phase_times: dict[str, float] = {}  # When each phase began.
    usage: list[UsageSample] = []
    loads: list[LoadLog] = []
    violations: dict[str, int] = {}
    errors: list[str] = []
    ledger: LedgerResult | None = None  # This and the next are of the operator's machine.
    restore: RestoreResult | None = None


def write_result(path: Path, result: MachineResult) -> None:
    path.write_bytes(gzip.compress(msgspec.msgpack.encode(result), compresslevel=3))


def read_result(path: Path) -> MachineResult:
    return msgspec.msgpack.decode(gzip.decompress(path.read_bytes()), type=MachineResult)
