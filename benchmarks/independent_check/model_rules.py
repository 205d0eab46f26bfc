"""The model that each prefix of the accepted updates must give, from the members' own deltas."""

import math
from collections.abc import Iterator

import numpy as np
from history import History
from workload import (
    BUFFER_NAME,
    BUFFER_RANGE,
    OPTIMUM,
    TENSOR_LENGTH,
    TENSOR_NAME,
    WEIGHT_COUNT,
    WEIGHTS_NAME,
)

FLOAT_TOLERANCE = 1e-4  # The service computes in F32, and this module in F64.
INTEGER_TOLERANCE = 4  # Under `mean`: rounding, and the error of F64 sums of up to 2**50.
OPTIMUM_TOLERANCE = 0.5  # Five standard deviations of one member's noise.


def compute_momentum_factor(weight: dict) -> float:
    if weight["round_index"] == 0 or weight["nominal_share"] > 0.4:
        return 0.0
    return min(0.7, round(1 - math.sqrt(weight["nominal_share"]), 1))


def find_weight_errors(history: History) -> Iterator[tuple[str, str]]:
    """Yield each broken bound with its update's id. The members state no tokens, so their work is records."""
    round_index, progress, record_counts = 0, 0.0, [0]
    for update_id, entry in history.accepted.items():
        if (weight := entry["weight"]) is None:
            return
        base_number = history.run.ledger["versions"][entry["base_version"]]["last_update_number"]
        stale_count = record_counts[-1] - record_counts[: base_number + 1][-1]
        record_counts.append(record_counts[-1] + entry["record_count"])
        max_share = min(
            entry["record_count"] / (entry["record_count"] + stale_count / 4), weight["nominal_share"]
        )
        if not 0 < weight["share"] <= max_share + 1e-12:
            yield "a share is out of bounds", update_id
        if (weight["clip_factor"], weight["buffer_clip_factor"]) != (1, 1):
            yield "an accepted update is scaled down", update_id
        progress += weight["share"]
        if (weight["round_index"], weight["round_progress"]) != (round_index, progress):
            yield "a round is not the sum of its shares", update_id
        if (
            not 0
            <= weight["lookahead_factor"] * progress
            <= (0 if round_index else max(0, 1 - progress) + 1e-12)
        ):
            yield "a look-ahead passes the first round", update_id
        if progress > 1 - 1e-6:
            round_index, progress = round_index + 1, 0.0


def compute_expected_models(history: History) -> list[dict[str, np.ndarray]]:
    """Element n contains the first n updates. Under `mean`, `find_weight_errors` bounds the factors."""
    model = {TENSOR_NAME: np.zeros(TENSOR_LENGTH, np.int64)}
    if WEIGHTS_NAME in history.run.model:
        model[WEIGHTS_NAME] = np.zeros(WEIGHT_COUNT)
    models, weights, round_sum, momentum = [model], 0.0, 0.0, 0.0
    for update_id, entry in history.accepted.items():
        submission, weight = history.updates[update_id].submission, entry["weight"]
        delta = np.frombuffer(submission["delta"], np.int64)
        if weight is None:
            model = {TENSOR_NAME: model[TENSOR_NAME] + delta}
        else:
            factor, beta = weight["share"], compute_momentum_factor(weight)
            step = factor * np.frombuffer(submission["weight_delta"], np.float32).astype(float)
            weights = weights + (1 + beta) * step + beta * weight["share"] * momentum
            round_sum = round_sum + step
            if weight["round_progress"] > 1 - 1e-6:
                round_sum, momentum = 0.0, beta * (round_sum + momentum)
            model = {
                TENSOR_NAME: model[TENSOR_NAME] + factor * delta,
                WEIGHTS_NAME: weights + weight["lookahead_factor"] * round_sum,
            }
        models.append(model)
    return models


def find_model_errors(model: dict, expected_model: dict, is_final: bool) -> Iterator[str]:
    is_mean = WEIGHTS_NAME in model
    for name, tolerance in (TENSOR_NAME, INTEGER_TOLERANCE * is_mean), (WEIGHTS_NAME, FLOAT_TOLERANCE):
        if name in model and not (np.abs(model[name] - expected_model[name]) <= tolerance).all():
            yield f"differs in {name}"
    if is_mean:
        if not np.allclose(model[BUFFER_NAME], model[BUFFER_NAME].clip(*BUFFER_RANGE)):
            yield "has a buffer outside the members' values"
        if is_final and not (np.abs(model[WEIGHTS_NAME] - OPTIMUM) <= OPTIMUM_TOLERANCE).all():
            yield "is far from the optimum"
