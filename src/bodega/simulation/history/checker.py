"""Checks a run against the promises from what clients sent, got back and trained, and the final model."""

import collections
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import numpy as np
import numpy.typing as npt

from bodega.client.fake_trainer import (
    FAKE_TENSOR_NAME,
    FLOAT_DELTA_SCALE,
    compute_fake_delta,
    create_fake_model,
)
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.simulation.history.calls import Call
from bodega.simulation.history.mean_model import is_mean_of_deltas
from bodega.simulation.history.report import CheckReport, Promise
from bodega.simulation.history.restores import RestoredPrefix, check_restored_updates
from bodega.simulation.history.sessions import check_resubmissions, check_sessions, check_verdicts
from bodega.simulation.history.tags import TagChecker


def check_history(
    history: list[Call],
    outages: Sequence[tuple[float, float]] = (),
    max_clock_skew_seconds: float = 0.0,
    restored: RestoredPrefix | None = None,
    forbids_hoarding: bool = False,
) -> CheckReport:
    """Check P1, P2, P4, P5, P6 and P8.

    `history` must include ListUpdates calls that list every accepted update. `outages` are disjoint
    intervals in which some group may have had no majority. `max_clock_skew_seconds` bounds the difference
    between any two clocks in `history`; calls that are closer than that count as concurrent.
    `forbids_hoarding` needs cluster version 6, and clients that give claims back.
    """
    history = sorted(history, key=lambda call: call.start)
    report = CheckReport()
    if restored:
        history = [*restored.exclusion_calls, *check_restored_updates(history, restored, report)]
    check_resubmissions(history, report)  # It compares only times of one client.
    if max_clock_skew_seconds:
        history = [call.widen_interval(max_clock_skew_seconds / 2) for call in history]
    sessions = check_sessions(history, report)
    updates = check_verdicts(history, sessions, report)
    tag_checker = TagChecker(history, sessions, updates, report, restored.tags if restored else b"")
    tag_checker.check_safety()
    tag_checker.check_takeovers(outages)
    if forbids_hoarding:
        tag_checker.check_hoarding(outages)
    return report


def check_training(
    report: CheckReport,
    accepted_updates: Sequence[AcceptedUpdate],
    trained_texts: Mapping[str, Sequence[str]],
    required_texts: Collection[str],
    model: Mapping[str, npt.NDArray[Any]],
    fake_trainer_seed: bytes,
    versions: Sequence[ModelVersion] = (),
) -> None:
    """Check P1, P2 and P3 on the records themselves, without trusting tags or the registry.

    `trained_texts` maps an update id to what the training step saw. `required_texts` are the distinct
    records of the clients that were live at the end.
    """
    train_counts: collections.Counter[str] = collections.Counter()
    for update in accepted_updates:
        texts = trained_texts.get(update.update_id, ())
        description = (
            f"update {update.update_id} has {update.record_count} tags but {len(texts)} trained records"
        )
        report.require(Promise.P2, update.record_count == len(texts), description)
        train_counts.update(texts)
    repeated_count = sum(count > 1 for count in train_counts.values())
    report.add_result(
        Promise.P2, len(train_counts), repeated_count, f"{repeated_count} records were trained twice"
    )
    missing_count = sum(text not in train_counts for text in required_texts)
    report.add_result(
        Promise.P3, len(required_texts), missing_count, f"{missing_count} records were not trained"
    )

    if any(update.weight for update in accepted_updates):
        deltas = [
            compute_fake_delta(fake_trainer_seed, trained_texts.get(update.update_id, ()))[FAKE_TENSOR_NAME]
            for update in accepted_updates
        ]
        is_mean = is_mean_of_deltas(
            model[FAKE_TENSOR_NAME] / FLOAT_DELTA_SCALE, accepted_updates, deltas, versions
        )
        report.require(Promise.P1, is_mean, "the model is not the weighted mean of the accepted updates")
        return
    delta = compute_fake_delta(fake_trainer_seed, list(train_counts))
    is_exact = all(
        np.array_equal(model[name], initial + delta[name]) for name, initial in create_fake_model().items()
    )
    report.require(Promise.P1, is_exact, "the model is not the sum over the distinct accepted records")
