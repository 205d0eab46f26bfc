"""Checks the model of a `mean` run against the weights that the ledger recorded.

The expected model is computed one update at a time, with none of the aggregator's code and no versions.
"""

import itertools
from collections.abc import Sequence
from typing import Any

import numpy as np
import numpy.typing as npt

from bodega.aggregation.outer_step import get_momentum
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.simulation.history.report import CheckReport, Promise


def check_weights(
    report: CheckReport, updates: Sequence[AcceptedUpdate], versions: Sequence[ModelVersion]
) -> None:
    """No share may exceed the nominal one, or four times the update's part of the records since its base."""
    record_counts = [0, *itertools.accumulate(update.record_count for update in updates)]
    for update in updates:
        base_count = record_counts[versions[update.base_version].last_update_number]
        stale_count = record_counts[update.update_number - 1] - base_count
        weight = update.weight
        max_share = min(
            update.record_count / (update.record_count + stale_count / 4),
            weight.nominal_share if weight else 0,
        ) * (1 + 1e-12)
        is_valid = weight is not None and 0 < weight.share <= max_share and 0 < weight.clip_factor <= 1
        report.require(Promise.P1, is_valid, f"update {update.update_id} has {weight}, and {max_share=}")


def is_mean_of_deltas(
    values: npt.NDArray[Any], updates: Sequence[AcceptedUpdate], deltas: Sequence[npt.NDArray[Any]]
) -> bool:
    """Whether the F64 `values`, which started at zero, contain each delta once with its update's weight."""
    weights = round_sum = momentum = lookahead = np.zeros(values.shape)
    for update, delta in zip(updates, deltas, strict=True):
        if (weight := update.weight) is None:
            return False
        beta, step = get_momentum(weight), weight.share * weight.clip_factor * delta
        weights = weights + (1 + beta) * step + beta * weight.share * momentum
        round_sum = round_sum + step
        lookahead = weight.lookahead_factor * round_sum
        if weight.ends_round:
            round_sum, momentum = np.zeros(values.shape), beta * (round_sum + momentum)
    return bool(np.allclose(values, weights + lookahead, rtol=1e-10))
