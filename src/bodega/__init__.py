"""Bodega: a private dedup-while-training claim registry.

The exports are imported on first use, so that servers and the lease renewal process do not load the client.
"""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from bodega.client.async_client import AsyncClient
    from bodega.client.attestation import attest_records, attest_records_async
    from bodega.client.attestation_file import Attestation, VerificationError, verify_attestation
    from bodega.client.blocking_client import Client, download_model
    from bodega.client.evaluation import EvaluationResult, evaluate_model, iter_evaluations
    from bodega.client.exclusion import ExclusionReport, exclude_records, exclude_records_async
    from bodega.client.settings import ClientSettings
    from bodega.client.sources.sequence_source import Texts
    from bodega.client.statistics import Statistics
    from bodega.client.task import AsyncTask, Task
    from bodega.client.training.batch import Batch
    from bodega.client.training.task_state import SubmitResult
    from bodega.cluster.run_control import RunControl
    from bodega.protocol.errors import (
        AccessDeniedError,
        BodegaError,
        FormatVersionError,
        HistoryLostError,
        InputError,
        OutcomeUnknownError,
        QuotaExceededError,
        TagKeyMismatchError,
    )

_EXPORT_MODULES = {
    "AccessDeniedError": "bodega.protocol.errors",
    "AsyncClient": "bodega.client.async_client",
    "AsyncTask": "bodega.client.task",
    "Batch": "bodega.client.training.batch",
    "BodegaError": "bodega.protocol.errors",
    "Client": "bodega.client.blocking_client",
    "ClientSettings": "bodega.client.settings",
    "EvaluationResult": "bodega.client.evaluation",
    "ExclusionReport": "bodega.client.exclusion",
    "FormatVersionError": "bodega.protocol.errors",
    "HistoryLostError": "bodega.protocol.errors",
    "InputError": "bodega.protocol.errors",
    "OutcomeUnknownError": "bodega.protocol.errors",
    "QuotaExceededError": "bodega.protocol.errors",
    "RunControl": "bodega.cluster.run_control",
    "Statistics": "bodega.client.statistics",
    "SubmitResult": "bodega.client.training.task_state",
    "TagKeyMismatchError": "bodega.protocol.errors",
    "Task": "bodega.client.task",
    "Texts": "bodega.client.sources.sequence_source",
    "attest_records": "bodega.client.attestation",
    "attest_records_async": "bodega.client.attestation",
    "Attestation": "bodega.client.attestation_file",
    "VerificationError": "bodega.client.attestation_file",
    "verify_attestation": "bodega.client.attestation_file",
    "download_model": "bodega.client.blocking_client",
    "evaluate_model": "bodega.client.evaluation",
    "iter_evaluations": "bodega.client.evaluation",
    "exclude_records": "bodega.client.exclusion",
    "exclude_records_async": "bodega.client.exclusion",
}

__all__ = [
    "AccessDeniedError",
    "AsyncClient",
    "AsyncTask",
    "Attestation",
    "Batch",
    "BodegaError",
    "Client",
    "ClientSettings",
    "EvaluationResult",
    "ExclusionReport",
    "FormatVersionError",
    "HistoryLostError",
    "InputError",
    "OutcomeUnknownError",
    "QuotaExceededError",
    "RunControl",
    "Statistics",
    "SubmitResult",
    "TagKeyMismatchError",
    "Task",
    "Texts",
    "VerificationError",
    "attest_records",
    "attest_records_async",
    "download_model",
    "evaluate_model",
    "exclude_records",
    "exclude_records_async",
    "iter_evaluations",
    "verify_attestation",
]


def __getattr__(name: str) -> object:
    if name not in _EXPORT_MODULES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(_EXPORT_MODULES[name]), name)


def __dir__() -> list[str]:
    return sorted({*globals(), *__all__})
