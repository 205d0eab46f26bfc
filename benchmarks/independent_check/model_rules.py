"""The model that each prefix of the accepted updates must give, from the members' own deltas."""

import math
from collections.abc import Iterator

import numpy as np
from history import History
from uploads import compute_quantized_moments
from workload import (
    BUFFER_NAME,
    BUFFER_RANGE,
    COPIES_NAME,
    OPTIMUM,
    SAMPLED_COPY_INDEXES,
    TENSOR_LENGTH,
    TENSOR_NAME,
    WEIGHT_COUNT,
    WEIGHTS_NAME,
)

FLOAT_TOLERANCE = 1e-4  # The service computes in F32, and this module in F64.
INTEGER_TOLERANCE = 4  # Under `mean`: rounding, and the error of F64 sums of up to 2**50.
OPTIMUM_TOLERANCE = 0.5  # Five standard deviations of one member's noise.
BF16_RELATIVE_ERROR = 2**-8
# The next two are relative to the root mean square of the quantized values.
MAX_QUANTIZATION_ERROR = 0.39  # The standard deviation of 2 bits with an unbiased scale is 0.367.
BIAS_TOLERANCE = 0.02  # Of the copies' mean in a version's difference: at most 0.016 in 13,000 deltas.
# One upload's blocks share their inner signs, so that mean's error has heavy tails: 0.058 in 200,000 seeds.
MAX_MEAN_ERROR = 0.08
MAX_ENCODER_ERROR = 2e-3  # Between two encoders with one seed, which may round a few codes differently.
MAX_SCALE_ERROR = 1e-3  # An upload's error is orthogonal to its delta. The least-error scale would give 0.12.
MAX_REBASED_SCALE_ERROR = 0.01  # Only the second quantization's error has a component along the delta.
MAX_POOLED_ERROR = 0.04  # Ten standard errors of the sum over n uploads, divided by the square root of n.
MAX_DIFFERENCE_ERROR = 0.21  # Like MAX_QUANTIZATION_ERROR, for the 3 bits of a version's difference: 0.197.
WORK_RELATIVE_ERROR = 1 / 16
MAX_LATENESS_DIVISOR = 49  # This and the following are from docs/operator-guide.md.
OUTER_MOMENTUM = 0.9
MIN_LEARNING_RATE = 0.45
MAX_LOOKAHEAD_GAIN = 1.2


def get_learning_rate(weight: dict) -> float:
    return step["learning_rate"] if (step := weight.get("outer_step")) else 1.0


def compute_momentum_factor(weight: dict) -> float:
    if weight.get("outer_step"):
        return OUTER_MOMENTUM
    if weight["round_index"] == 0 or weight["nominal_share"] > 0.4:
        return 0.0
    return min(0.7, round(1 - math.sqrt(weight["nominal_share"]), 1))


def find_weight_errors(history: History) -> Iterator[tuple[str, str]]:
    """Yield each broken bound with its update's id."""
    round_index, progress, total_works = 0, 0.0, [0]
    stated_work = stated_record_count = 0
    for update_id, entry in history.accepted.items():
        if (weight := entry["weight"]) is None:
            return
        base_number = history.run.ledger["versions"][entry["base_version"]]["last_update_number"]
        work, token_count = entry["work"], history.updates[update_id].submission["token_count"]
        if abs(work - token_count) > WORK_RELATIVE_ERROR * token_count:
            yield "an update's work is not its tokens", update_id
        if work:
            stated_work, stated_record_count = stated_work + work, stated_record_count + entry["record_count"]
        else:
            work = math.ceil(
                entry["record_count"] * (stated_work / stated_record_count if stated_work else 1)
            )
        stale_work = total_works[-1] - total_works[min(base_number, len(total_works) - 1)]
        total_works.append(total_works[-1] + work)
        max_share = min(work / (work + stale_work / 4), weight["nominal_share"])
        if (
            not max_share / MAX_LATENESS_DIVISOR - 1e-12 <= weight["share"] <= max_share + 1e-12
            or max_share <= 0
        ):
            yield "a share is out of bounds", update_id
        if entry["rebased_version"] and weight["share"] > work / (work + stale_work) + 1e-12:
            yield "a rebased share exceeds its part of the work", update_id
        if (weight["clip_factor"], weight["buffer_clip_factor"]) != (1, 1):
            yield "an accepted update is scaled down", update_id
        progress += weight["share"]
        if (weight["round_index"], weight["round_progress"]) != (round_index, progress):
            yield "a round is not the sum of its shares", update_id
        step, learning_rate = weight.get("outer_step"), get_learning_rate(weight)
        if step and not (round_index and MIN_LEARNING_RATE <= learning_rate <= 0.8 + 0.2 / round_index):
            yield "an outer learning rate is out of bounds", update_id
        max_gain = MAX_LOOKAHEAD_GAIN * learning_rate if step else round_index == 0
        if not 0 <= weight["lookahead_factor"] * progress <= max_gain * (max(0, 1 - progress) + 1e-12):
            yield "a look-ahead passes its round", update_id
        if progress > 1 - 1e-6:
            round_index, progress = round_index + 1, 0.0


def compute_root_mean_square(values: np.ndarray) -> float:
    return math.sqrt(np.square(values, dtype=float).mean())


def compute_difference_tolerances(history: History, models: list[dict]) -> list[np.ndarray]:
    """Return, for each version, the error that its download as a difference may add to the copies' summary.

    That error is proportional to the version's distance from its anchor, which moves when a round ends.
    """
    if WEIGHTS_NAME not in history.run.model:
        return [np.zeros(1)] * len(history.run.ledger["versions"])
    factors = np.repeat(
        [7 * MAX_DIFFERENCE_ERROR] * len(SAMPLED_COPY_INDEXES) + [BIAS_TOLERANCE], WEIGHT_COUNT
    )
    ends_round = [entry["weight"]["round_progress"] > 1 - 1e-6 for entry in history.accepted.values()]
    tolerances, anchor_target, step_error, previous_count = [], None, 0.0, 0
    for version in history.run.ledger["versions"]:
        update_count = min(version["last_update_number"], len(history.accepted))
        copies, distance = models[update_count][COPIES_NAME][:-WEIGHT_COUNT], 0.0
        if not any(part[5] for part in version.get("slices", ())):  # It has no BF16 copy.
            anchor_target = copies if anchor_target is None else anchor_target
            rounding_error = BF16_RELATIVE_ERROR * compute_root_mean_square(copies)
            distance = compute_root_mean_square(copies - anchor_target) + step_error + rounding_error
            if any(ends_round[previous_count:update_count]):
                anchor_target, step_error = copies, MAX_QUANTIZATION_ERROR * distance
                distance = step_error + rounding_error
        tolerances.append(distance * factors)
        previous_count = update_count
    return tolerances


def find_upload_errors(history: History) -> Iterator[tuple[str, str]]:
    """Compare the quantized values that each accepted update sent with its trainer's delta."""
    models = compute_expected_models(history)
    tolerances, mean_errors, seeds = compute_difference_tolerances(history, models), [], set()
    for update_id in history.accepted if WEIGHTS_NAME in history.run.model else ():
        update = history.updates[update_id]
        if (seed := update.upload["seed"]) in seeds:
            yield "two uploads share a rotation seed", update_id
        seeds.add(seed)
        if history.accepted[update_id].get("rebased_version"):
            yield from find_rebase_errors(history, models, tolerances, update_id)
            continue
        delta = np.frombuffer(update.submission["weight_delta"], np.float32)
        copies, deviations = (
            np.frombuffer(update.upload[name], np.float32).reshape(-1, WEIGHT_COUNT)
            for name in ("copies", "deviations")
        )
        magnitude = compute_root_mean_square(delta)
        expected_means, expected_deviations = compute_quantized_moments(delta.tobytes(), seed)
        if not (deviations <= expected_deviations + magnitude * MAX_ENCODER_ERROR).all():
            yield "the quantization error is too large", update_id
        if not np.abs(copies[-1] - expected_means).max() <= magnitude * MAX_ENCODER_ERROR:
            yield "an upload is not the encoding of its delta", update_id
        mean_errors.append(errors := (copies[-1] - delta) / magnitude)
        scale_error = np.mean(errors * delta) / magnitude
        if not (abs(scale_error) <= MAX_SCALE_ERROR and np.abs(errors).max() <= MAX_MEAN_ERROR):
            yield "quantization is biased", update_id
    if not np.abs(np.sum(mean_errors, axis=0)).max() <= MAX_POOLED_ERROR * math.sqrt(len(mean_errors)):
        yield "quantization errors accumulate", f"{len(mean_errors)} updates"


def find_rebase_errors(
    history: History, models: list[dict], tolerances: list[np.ndarray], update_id: str
) -> Iterator[tuple[str, str]]:
    """A rebased upload is the delta minus the change between two downloads, quantized twice."""
    update, entry = history.updates[update_id], history.accepted[update_id]
    versions = history.run.ledger["versions"]
    old, new = (
        models[versions[entry[field]]["last_update_number"]][COPIES_NAME].reshape(-1, WEIGHT_COUNT)
        for field in ("base_version", "rebased_version")
    )
    delta = np.frombuffer(update.submission["weight_delta"], np.float32)
    copies = np.frombuffer(update.upload["copies"], np.float32)
    # The second quantization has 4 bits, and under a third of the error.
    magnitude = math.hypot(compute_root_mean_square(delta), compute_root_mean_square(copies) / 3)
    errors = copies.reshape(old.shape) - (delta - (new - old))
    download_errors = BF16_RELATIVE_ERROR * (np.abs(old) + np.abs(new))
    for field in ("base_version", "rebased_version"):
        download_errors += tolerances[entry[field]].reshape(old.shape)
    excess_errors = (np.abs(errors) - download_errors) / magnitude
    # The first quantization's seed is not sent, so only the limits that hold for any seed apply.
    if not (excess_errors.max() <= 7 * MAX_QUANTIZATION_ERROR and excess_errors[-1].max() <= MAX_MEAN_ERROR):
        yield "a rebased upload is not the delta minus the model's change", update_id
    direction = delta / compute_root_mean_square(delta)
    scale_error = abs(np.mean(errors[-1] * direction)) - np.mean(download_errors[-1] * np.abs(direction))
    if not scale_error <= magnitude * MAX_REBASED_SCALE_ERROR:
        yield "a rebased upload is biased", update_id


def compute_expected_models(history: History) -> list[dict[str, np.ndarray]]:
    """Element n contains the first n updates. Under `mean`, `find_weight_errors` bounds the factors."""
    model = {TENSOR_NAME: np.zeros(TENSOR_LENGTH, np.int64)}
    if WEIGHTS_NAME in history.run.model:
        model[WEIGHTS_NAME] = np.zeros(WEIGHT_COUNT)
        model[COPIES_NAME] = np.zeros((len(SAMPLED_COPY_INDEXES) + 1) * WEIGHT_COUNT)
    models, weights, round_sum, momentum = [model], 0.0, 0.0, 0.0
    for update_id, entry in history.accepted.items():
        submission, weight = history.updates[update_id].submission, entry["weight"]
        delta = np.frombuffer(submission["delta"], np.int64)
        if weight is None:
            model = {TENSOR_NAME: model[TENSOR_NAME] + delta}
        else:
            factor, beta = weight["share"], compute_momentum_factor(weight)
            float_delta = submission["weight_delta"] + history.updates[update_id].upload["copies"]
            float_factor = factor * get_learning_rate(weight)
            step = float_factor * np.frombuffer(float_delta, np.float32).astype(float)
            if entry.get("rebased_version"):
                old, new = (
                    models[history.run.ledger["versions"][entry[field]]["last_update_number"]][WEIGHTS_NAME]
                    for field in ("base_version", "rebased_version")
                )
                step[:WEIGHT_COUNT] -= float_factor * (new - old)
            weights = weights + (1 + beta) * step + beta * weight["share"] * momentum
            round_sum = round_sum + step
            if weight["round_progress"] > 1 - 1e-6:
                round_sum, momentum = 0.0, beta * (round_sum + momentum)
            values = weights + weight["lookahead_factor"] * round_sum
            model = {
                TENSOR_NAME: model[TENSOR_NAME] + factor * delta,
                WEIGHTS_NAME: values[:WEIGHT_COUNT],
                COPIES_NAME: values[WEIGHT_COUNT:],
            }
        models.append(model)
    return models


def find_model_errors(
    model: dict, expected_model: dict, is_final: bool, difference_tolerance: np.ndarray | float = 0.0
) -> Iterator[str]:
    is_mean = WEIGHTS_NAME in model
    tolerances = {TENSOR_NAME: INTEGER_TOLERANCE * is_mean}
    if is_mean:  # A task records the copies as BF16, and an export is exact.
        rounding_errors = 0 if is_final else BF16_RELATIVE_ERROR * np.abs(expected_model[COPIES_NAME])
        tolerances[WEIGHTS_NAME] = FLOAT_TOLERANCE
        tolerances[COPIES_NAME] = FLOAT_TOLERANCE + rounding_errors + difference_tolerance
    for name, tolerance in tolerances.items():
        if not (np.abs(model[name] - expected_model[name]) <= tolerance).all():
            yield f"differs in {name}"
    if is_mean:
        if not np.allclose(model[BUFFER_NAME], model[BUFFER_NAME].clip(*BUFFER_RANGE)):
            yield "has a buffer outside the members' values"
        if is_final and not (np.abs(model[WEIGHTS_NAME] - OPTIMUM) <= OPTIMUM_TOLERANCE).all():
            yield "is far from the optimum"
