"""The metrics that members report, and the ledger's bounded history of them (docs/steering.md)."""

import math

import msgspec

from bodega.protocol.ledger_messages import CertificateChain, LedgerRequest
from bodega.protocol.request import MEMBERS, OPERATORS, Count

MAX_METRICS_BYTES = 4096  # Decoding nested arrays takes 64 bytes of memory per byte.
MAX_LOSS = 1e12  # In magnitude. Sums of such values stay finite.


class CurvePoint(msgspec.Struct, array_like=True, gc=False, frozen=True):
    """The counts are totals since the start of the run, so any two points give an exact rate."""

    time_ms: int = 0  # Ledger time, which stands still during an outage and while no session is open.
    unix_time: int = 0
    model_version: int = 0
    update_count: int = 0
    record_count: int = 0
    work: int = 0  # See `LiveState.accepted_work`.
    refused_update_count: int = 0
    # These two are medians over the members.
    loss: float | None = None
    staleness: float | None = None  # The versions published between an update's base and its acceptance.
    loss_member_count: int = 0
    learning_rate: float | None = None


class Evaluation(msgspec.Struct, array_like=True, gc=False, frozen=True):
    """One member's mean loss on its held-out records."""

    model_version: int
    loss: float


class CurveHistory(msgspec.Struct):
    points: list[CurvePoint] = []  # Oldest first.
    open_point: CurvePoint | None = None  # Covers the updates after the last of `points`.
    # These two are by member number, without revoked members.
    member_losses: dict[int, float] = {}
    evaluations: dict[int, list[Evaluation]] = {}  # In ascending order of versions.
    invalid_metric_count: int = 0


class GetCurves(LedgerRequest[CurveHistory]):
    roles = OPERATORS


class ReportEvaluation(LedgerRequest[bool]):
    """Replaces the member's earlier report on that version. False if the ledger follows enough members."""

    roles = MEMBERS
    model_version: Count
    loss: float
    certificate: CertificateChain = ""  # See OpenSession.


def is_valid_loss(loss: float) -> bool:
    return abs(loss) <= MAX_LOSS


def read_loss(metrics: object) -> float | None:
    """Return the loss in `AcceptUpdate.metrics`: None if there is none, and NaN if it is invalid."""
    if isinstance(metrics, msgspec.Raw):
        try:
            metrics = msgspec.msgpack.decode(metrics) if len(metrics) <= MAX_METRICS_BYTES else math.nan
        except (ValueError, TypeError, RecursionError, msgspec.DecodeError):
            return math.nan
    if not isinstance(metrics, dict):
        return None if metrics is None else math.nan
    if (loss := metrics.get("loss")) is None:
        return None
    return float(loss) if type(loss) in (int, float) and is_valid_loss(loss) else math.nan
