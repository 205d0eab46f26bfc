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


def compute_expected_models(history: History) -> list[dict[str, np.ndarray]]:
    """Element n contains the first n updates. Under `mean`, this takes the shares from the ledger."""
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
            factor, beta = weight["share"] * weight["clip_factor"], compute_momentum_factor(weight)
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
