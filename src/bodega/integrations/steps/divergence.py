"""Decides from the losses of a task's steps whether its training has diverged (journal/diverged-tasks.md).

Each loss is of another batch, so a rise counts only if the variation between batches cannot explain it.
benchmarks/aggregation_quality/diverged_tasks.py counts the detections and the false refusals.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

_MIN_FINAL_STEP_COUNT = 3
_MIN_LATE_REFERENCE_COUNT = 6  # Steps. The largest of fewer losses does not bound their variation.
_MIN_LOSS_RATIO = 3.0
_MIN_SHORT_TASK_LOSS_RATIO = 10.0  # Two or three steps give no estimate of the variation between batches.
# A reference loss counts as at least this. A batch of memorized text has a cross-entropy near 0, and the next
# batch may have 7 at the same weights.
_MIN_REFERENCE_LOSS = 3.0
_MIN_ITEM_REFERENCE_LOSS = 1.0  # A uniform prediction over two classes has a cross-entropy of only 0.7.
# A mean of n squared errors may be near 0 by chance, so the required ratio grows by exp(this / n).
_SMALL_SAMPLE_LOG_RATIO = 18.0
_MIN_STANDARD_DEVIATIONS = 3.0  # Of the log loss between batches, if the reference is a single step.
_MAX_UNIFORM_LOSS = 13.0  # The cross-entropy of a uniform prediction over 440,000 tokens.
_MIN_PLATEAU_STEP_COUNT = 4
_MIN_PLATEAU_RISE = 1.0  # In nats.
_MIN_PLATEAU_DEVIATIONS = 2.0  # This and the next are standard deviations of the plateau's losses.
_MIN_SPIKE_DEVIATIONS = 6.0


class Divergence(NamedTuple):
    initial_loss: float
    final_loss: float  # The median of the last `final_step_count` steps.
    final_step_count: int


def find_divergence(
    losses: NDArray[np.float64],
    sizes: NDArray[np.float64],
    term_counts: NDArray[np.float64],
    previous_loss: float = 0.0,
    *,
    is_token_loss: bool = False,
    is_shuffled: bool = True,
) -> Divergence | None:
    """Compare the last quarter of the steps with the first ones, and the last few with the first half.

    Step i has `sizes[i]` tokens, or else items, and `losses[i]` is a mean of `term_counts[i]` terms.
    `previous_loss` is the typical magnitude in the member's previous task. A loss that is not finite is
    ignored, because FP16 overflow and a batch without labels cause it in correct training.

    Unless `is_shuffled`, the order of the data may cause any trend, as in batches that are sorted by length.
    A rise then counts only if it takes a loss per token beyond that of a uniform prediction.
    """
    is_finite = np.isfinite(losses)
    losses, sizes, term_counts = losses[is_finite], sizes[is_finite], term_counts[is_finite]
    if is_token_loss and (divergence := _find_collapse(losses, sizes, previous_loss)):
        return divergence
    divergence = _find_rise(losses, sizes, term_counts, previous_loss, is_token_loss)
    if divergence is None and is_token_loss:  # The last steps of a regression may have one outlier's windows.
        divergence = _find_late_rise(losses, sizes, term_counts, previous_loss)
    if divergence is None or is_shuffled:
        return divergence
    exceeds_uniform = 0 <= divergence.initial_loss <= _MAX_UNIFORM_LOSS < divergence.final_loss
    return divergence if is_token_loss and exceeds_uniform else None


def _find_collapse(
    losses: NDArray[np.float64], sizes: NDArray[np.float64], previous_loss: float
) -> Divergence | None:
    """Find a spike beyond a uniform prediction, and then a plateau above the first loss.

    A ruined language model relearns the tokens' frequencies in a few steps, so its loss settles at about 7.
    """
    if (step_count := len(losses) // 2) < _MIN_PLATEAU_STEP_COUNT or losses.min() < 0:
        return None
    spike_index, plateau = int(losses[:-step_count].argmax()), losses[-step_count:]
    final_loss, deviation = float(np.median(plateau)), plateau.std(ddof=1)
    reference_loss = max(losses[0], _MIN_REFERENCE_LOSS, previous_loss)
    # The spike of a sum over tokens may be that of a large batch.
    spike_loss = losses[spike_index] * min(1.0, np.median(sizes[-step_count:]) / sizes[spike_index])
    has_collapsed = (
        spike_loss > max(_MAX_UNIFORM_LOSS, final_loss + _MIN_SPIKE_DEVIATIONS * deviation)
        and losses[spike_index:].min() > reference_loss
        and reference_loss + max(_MIN_PLATEAU_RISE, _MIN_PLATEAU_DEVIATIONS * deviation) < final_loss
        and final_loss < _MAX_UNIFORM_LOSS
    )
    return Divergence(float(losses[0]), final_loss, step_count) if has_collapsed else None


def _find_rise(
    losses: NDArray[np.float64],
    sizes: NDArray[np.float64],
    term_counts: NDArray[np.float64],
    previous_loss: float,
    is_token_loss: bool,
) -> Divergence | None:
    final_step_count = max(_MIN_FINAL_STEP_COUNT, len(losses) // 4)
    if len(losses) <= final_step_count:
        # One outlier can multiply a regression's loss by any factor, unlike a cross-entropy over tokens.
        return _find_short_divergence(losses, sizes, term_counts, previous_loss) if is_token_loss else None
    lower_quartile, final_loss = np.quantile(losses[-final_step_count:], [0.25, 0.5], method="lower")
    magnitudes = np.maximum(
        np.abs(losses), _MIN_REFERENCE_LOSS if is_token_loss else _MIN_ITEM_REFERENCE_LOSS
    )
    # A loss that is declared as a mean may still be a sum over tokens, which grows with the batch.
    size_ratios = np.maximum(np.median(sizes[-final_step_count:]) / sizes, 1)
    for exponent in range((len(losses) - final_step_count).bit_length()):
        step_count = 2**exponent
        reference_loss = max((size_ratios * magnitudes)[:step_count].max(), previous_loss)
        if lower_quartile <= _MIN_LOSS_RATIO * reference_loss:
            break
        # The deviation of successive differences excludes an exponential trend.
        deviation = np.diff(np.log(magnitudes[step_count:])).std(ddof=1) / math.sqrt(2)
        min_log_ratio = max(
            _MIN_STANDARD_DEVIATIONS * deviation / math.sqrt(step_count),
            math.log(_MIN_LOSS_RATIO) + _SMALL_SAMPLE_LOG_RATIO / term_counts[:step_count].sum(),
        )
        if math.log(final_loss / reference_loss) > min_log_ratio:
            return Divergence(float(losses[0]), float(final_loss), final_step_count)
    return None


def _find_late_rise(
    losses: NDArray[np.float64],
    sizes: NDArray[np.float64],
    term_counts: NDArray[np.float64],
    previous_loss: float,
) -> Divergence | None:
    """Compare the smallest of the last losses with the largest of the first half, which bounds the noise."""
    if (half_count := len(losses) // 2) < _MIN_LATE_REFERENCE_COUNT:
        return None
    for step_count, min_ratio in [(_MIN_FINAL_STEP_COUNT, _MIN_LOSS_RATIO), (2, _MIN_SHORT_TASK_LOSS_RATIO)]:
        size_ratios = np.maximum(sizes[-step_count:].max() / sizes, 1)
        reference_loss = (size_ratios * np.maximum(np.abs(losses), _MIN_REFERENCE_LOSS))[:half_count].max()
        noise_ratio = math.exp(_SMALL_SAMPLE_LOG_RATIO / term_counts[:half_count].sum())
        if losses[-step_count:].min() > min_ratio * noise_ratio * max(reference_loss, previous_loss):
            return Divergence(float(losses[0]), float(np.median(losses[-step_count:])), step_count)
    return None


def _find_short_divergence(
    losses: NDArray[np.float64],
    sizes: NDArray[np.float64],
    term_counts: NDArray[np.float64],
    previous_loss: float,
) -> Divergence | None:
    """Compare the smallest loss after the first step with that step's, which is of the initial weights."""
    if len(losses) < 2:
        return None
    reference_loss = max(max(abs(losses[0]), _MIN_REFERENCE_LOSS) * sizes.max() / sizes[0], previous_loss)
    min_ratio = _MIN_SHORT_TASK_LOSS_RATIO * math.exp(_SMALL_SAMPLE_LOG_RATIO / term_counts.min())
    if losses[1:].min() <= min_ratio * reference_loss:
        return None
    return Divergence(float(losses[0]), float(np.median(losses[1:])), len(losses) - 1)
