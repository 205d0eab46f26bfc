"""Scores published model versions on a member's held-out records. Only the mean loss leaves the machine."""

import asyncio
import contextlib
import logging
import math
import os
import time
from collections.abc import Callable, Generator
from pathlib import Path
from typing import SupportsFloat, TypeAlias

import msgspec

from bodega.client.connection.outage_monitor import log_outages
from bodega.client.connection.saved_topology import add_saved_addresses
from bodega.client.models.model import Model
from bodega.client.models.model_copy import fetch_model
from bodega.client.opening import PathArgument, load_credentials
from bodega.client.state_directory import get_default_state_directory
from bodega.client.task import call_on_loop, check_positive_integer
from bodega.client.training.metrics import MIN_LOSS_RECORD_COUNT
from bodega.protocol.config import Credentials
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import CountAcceptedUpdates, GetModelVersion
from bodega.protocol.run.curves import ReportEvaluation, is_valid_loss
from bodega.protocol.tensors import Tensors
from bodega.runtime.loop_thread import LoopThread
from bodega.runtime.paths import is_directory
from bodega.transport.certificates import check_identity
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

logger = logging.getLogger(__name__)

# From a version's weights to the sum of the losses and the number of tokens or items in that sum.
Scorer: TypeAlias = Callable[[Tensors], tuple[SupportsFloat, SupportsFloat]]

_SIGNIFICANT_DIGIT_COUNT = 4
_POLL_SECONDS = 2.0


class EvaluationResult(msgspec.Struct, frozen=True):
    model_version: int
    loss: float
    token_count: float  # Or items. It is not reported.
    # False with `report=False`, for too few records or a non-finite loss, and if enough others evaluate.
    is_reported: bool


def evaluate_model(
    credentials: PathArgument | Credentials,
    score_weights: Scorer,
    *,
    record_count: int | None = None,
    report: bool = True,
) -> EvaluationResult:
    """Score the newest version's exact weights, and report the mean loss for the run's held-out curve.

    `score_weights(weights)` returns the sum of the losses, and the number of tokens or items in that sum.
    The loss is reported only if `record_count`, the number of distinct records that it scores, is at least
    100, because the loss of fewer could confirm a guess of their text.
    """
    results = iter_evaluations(credentials, score_weights, record_count=record_count, report=report)
    with contextlib.closing(results):
        return next(results)


def iter_evaluations(
    credentials: PathArgument | Credentials,
    score_weights: Scorer,
    *,
    interval_seconds: float = 600.0,
    record_count: int | None = None,
    report: bool = True,
) -> Generator[EvaluationResult, None, None]:
    """Like `evaluate_model`, without end: for a newer version each time, at most once per interval."""
    if not 0 <= interval_seconds < math.inf:
        raise InputError(f"{interval_seconds=} must be finite and at least 0")
    if not callable(score_weights):
        raise InputError(f"{score_weights=} must be a function of the model's weights")
    if record_count is not None:
        check_positive_integer("record_count", record_count)
    if report and (record_count or 0) < MIN_LOSS_RECORD_COUNT:
        report = False
        logger.warning(
            "the held-out loss is not reported: record_count=%s, expected the number of distinct records "
            "that score_weights scores, at least %d",
            record_count,
            MIN_LOSS_RECORD_COUNT,
        )
    member = load_credentials(credentials)
    member = add_saved_addresses(member, state_directory := get_default_state_directory(member))
    check_identity(member.tls)
    resources = contextlib.AsyncExitStack()

    async def open_router() -> MemberRouter:
        router = MemberRouter(create_runtime(bind_to_run(member)), member.topology)
        resources.push_async_callback(router.close)
        await resources.enter_async_context(log_outages(router, None))
        return router

    thread, pid, version = LoopThread("bodega-evaluation", resources.aclose), os.getpid(), -1
    try:
        router = call_on_loop(thread.loop, pid, open_router())
        while True:
            directory = state_directory if is_directory(state_directory) else None
            model = call_on_loop(thread.loop, pid, _fetch_later_model(router, directory, version))
            start_time, version = time.monotonic(), model.version
            loss, token_count = _compute_mean_loss(score_weights(model.create_arrays()))
            request = ReportEvaluation(
                version, float(f"{loss:.{_SIGNIFICANT_DIGIT_COUNT}g}"), member.tls.certificate
            )
            is_reported = report and is_valid_loss(loss)
            is_reported = is_reported and call_on_loop(thread.loop, pid, router.call_leader(request))
            yield EvaluationResult(version, loss, token_count, is_reported)
            time.sleep(max(0.0, start_time + interval_seconds - time.monotonic()))
    finally:
        thread.request_stop()
        thread.join()


async def _fetch_later_model(router: MemberRouter, directory: Path | None, previous_version: int) -> Model:
    """The first version has every accepted update. Later ones are awaited without making a version due."""
    await router.refresh_topology()
    if previous_version < 0:
        update_count = await router.call_leader(CountAcceptedUpdates())
        return await fetch_model(router, directory, update_count, is_exact=True)
    while (newest := await router.call_leader(GetModelVersion())) and newest.version == previous_version:
        await asyncio.sleep(_POLL_SECONDS)
    return await fetch_model(router, directory, is_exact=True)


def _compute_mean_loss(totals: tuple[SupportsFloat, SupportsFloat]) -> tuple[float, float]:
    try:
        loss_sum, token_count = map(float, totals)
    except (TypeError, ValueError) as error:
        raise InputError(
            f"the scoring function returned {totals!r:.80}, expected (loss_sum, token_count)"
        ) from error
    if not 0 < token_count < math.inf:
        raise InputError(f"the held-out records have {token_count=:g}, expected a positive number")
    return loss_sum / token_count, token_count
