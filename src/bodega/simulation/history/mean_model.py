"""Checks a `mean` run, with none of the ledger's or the aggregator's code.

The recorded shares, outer steps and look-ahead factors must be within the documented bounds.
Rounds are derived from the shares, and the expected model one update at a time.
"""

import itertools
import math
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

from bodega.client.fake_trainer import FAKE_TENSOR_NAME, TILED_TENSOR_NAME
from bodega.protocol.errors import InvariantError
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.protocol.model.weights import OuterStep
from bodega.protocol.tensors import Tensors
from bodega.simulation.history.report import CheckReport, Promise

_TOLERANCE = 1e-9
_MAX_ENCODING_ERROR = 0.6  # Relative. A single upload of 2 bits per value has about 0.36.


class _RoundPosition(NamedTuple):
    round_index: int
    progress: float
    ends_round: bool


def check_weights(
    report: CheckReport, updates: Sequence[AcceptedUpdate], versions: Sequence[ModelVersion]
) -> None:
    works = list(_iter_works(updates))
    total_works = [0, *itertools.accumulate(works)]
    for update, work, position in zip(updates, works, _iter_round_positions(updates), strict=True):
        if (weight := update.weight) is None:
            report.require(Promise.P1, False, f"update {update.update_id} has no weight")
            continue
        base_number = versions[update.base_version].last_update_number
        stale_work = total_works[update.update_number - 1] - total_works[base_number]
        # At most four times the update's part of the work since its base version.
        max_share = min(work / (work + stale_work / 4), weight.nominal_share)
        # An outer step adds 1.9 times the round's sum, so a gain of 1.2 does not pass the round's end.
        step = weight.outer_step
        max_gain = 1.2 * step.learning_rate if step else float(position.round_index == 0)
        max_lookahead = max_gain * max(0.0, 1 - position.progress)
        is_valid = (
            0 < weight.share <= max_share * (1 + _TOLERANCE)
            and weight.nominal_share <= 1
            and (step is None or _is_valid_outer_step(step, position.round_index))
            and weight.clip_factor == weight.buffer_clip_factor == 1
            and 0 <= weight.lookahead_factor * position.progress <= max_lookahead * (1 + _TOLERANCE)
            and (weight.round_index, weight.round_progress) == position[:2]
        )
        description = (
            f"update {update.update_id} has {weight}, but {max_share=}, {max_lookahead=} and {position}"
        )
        report.require(Promise.P1, is_valid, description)


def check_tiled_tensor(weights: Tensors) -> None:
    """The tensor that travels in lossy encodings must stay close to the exact one that it repeats."""
    if (tiled := weights.get(TILED_TENSOR_NAME)) is not None:
        expected = np.resize(weights[FAKE_TENSOR_NAME], tiled.shape)
        error_norm, norm = np.linalg.norm(tiled - expected), np.linalg.norm(expected)
        if not error_norm <= _MAX_ENCODING_ERROR * norm:
            raise InvariantError(f"{TILED_TENSOR_NAME} has {error_norm=} at {norm=}")


def is_mean_of_deltas(
    values: npt.NDArray[Any],
    updates: Sequence[AcceptedUpdate],
    deltas: Sequence[npt.NDArray[Any]],
    versions: Sequence[ModelVersion] = (),
) -> bool:
    """Whether the F64 `values`, which started at zero, contain each delta once with its update's share."""
    return bool(np.allclose(values, replay_mean(values.shape, updates, deltas, versions), rtol=1e-10))


def replay_mean(
    shape: tuple[int, ...],
    updates: Sequence[AcceptedUpdate],
    deltas: Iterable[npt.NDArray[Any]],
    versions: Sequence[ModelVersion] = (),
) -> npt.NDArray[np.float64]:
    """Return the change of a tensor by `updates`; NaN if one of them has no weight.

    `deltas` are the trainers' own. `versions`, from version 0, are needed if an update was rebased.
    """
    weights = round_sum = momentum = lookahead = np.zeros(shape)
    # The values of the versions that rebased updates refer to, by their last update number.
    models = {
        versions[version].last_update_number: weights
        for update in updates
        if update.rebased_version
        for version in (update.base_version, update.rebased_version)
    }
    for update, delta, position in zip(updates, deltas, _iter_round_positions(updates), strict=True):
        if (weight := update.weight) is None:
            return np.full(shape, np.nan)
        has_momentum = position.round_index and weight.nominal_share <= 0.4
        beta = min(0.7, round(1 - math.sqrt(weight.nominal_share), 1)) if has_momentum else 0.0
        factor = weight.share
        if weight.outer_step:
            beta, factor = weight.outer_step.momentum, weight.outer_step.learning_rate * weight.share
        step = factor * delta
        if update.rebased_version:
            old, new = (versions[version] for version in (update.base_version, update.rebased_version))
            step = step - factor * (models[new.last_update_number] - models[old.last_update_number])
        weights = weights + (1 + beta) * step + beta * weight.share * momentum
        round_sum = round_sum + step
        lookahead = weight.lookahead_factor * round_sum
        if update.update_number in models:
            models[update.update_number] = weights + lookahead
        if position.ends_round:
            round_sum, momentum = np.zeros(shape), beta * (round_sum + momentum)
    return weights + lookahead


def _is_valid_outer_step(step: OuterStep, round_index: int) -> bool:
    return round_index > 0 and step.momentum == 0.9 and 0.45 <= step.learning_rate <= 0.8 + 0.2 / round_index


def _iter_works(updates: Sequence[AcceptedUpdate]) -> Iterator[int]:
    """An update that states no work has the mean work per record of the earlier ones that do."""
    stated_work = stated_record_count = 0
    for update in updates:
        stated_work += update.work
        stated_record_count += update.record_count if update.work else 0
        work_per_record = stated_work / stated_record_count if stated_work else 1
        yield update.work or math.ceil(update.record_count * work_per_record)


def _iter_round_positions(updates: Sequence[AcceptedUpdate]) -> Iterator[_RoundPosition]:
    round_index, progress = 0, 0.0
    for update in updates:
        progress += update.weight.share if update.weight else 0.0
        yield (position := _RoundPosition(round_index, progress, progress > 1 - 1e-6))
        if position.ends_round:
            round_index, progress = round_index + 1, 0.0
