"""The rule by which the ledger's leader refuses an outlier.

The log has its decisions, so it may change in any release (journal/logged-decisions.md). The limits below are
those of the default `max_ratio`, and the operator's value scales all of them.
benchmarks/aggregation_quality/honest_norms.py measures how near honest training comes to them.
"""

import math
from collections.abc import Mapping

import numpy as np

from bodega.ledger.weights.outliers import (
    MIN_OTHER_MEMBER_COUNT,
    NormSample,
    NormSamples,
    SampleTable,
    scale_norm,
    scale_norms,
)
from bodega.migrations.ledger.format_4_outliers import Format4OutlierRule
from bodega.protocol.model.model_metadata import has_lora_tensors
from bodega.protocol.model.outliers import LimitKind, ModelNorms, NormLimits, Outlier
from bodega.protocol.run.manifest import TensorSpec
from bodega.protocol.tensors import CONSTANT_INTEGER_SUFFIX, FLOAT_DTYPE_NAMES

_DEFAULT_RATIO = NormLimits().max_ratio

# The *model limit* bounds the norm of an update that no other member's sample supports.
_MAX_MODEL_RATIO = 4.0  # To the initial model's norm. One long task from scratch has reached 1.7.
_MIN_LIMIT_RMS = 0.05  # Adapters and untrained networks start with small weights, and outgrow them.
# A model with few weights, such as a regression, may change by the smaller of these two.
_SMALL_MODEL_LIMIT_NORM = 64.0
_SMALL_MODEL_LIMIT_RMS = 3.0
_MAX_ZERO_MODEL_RMS = 0.002  # Up to this, the initial model does not show the scale of trained weights.
_ZERO_MODEL_LIMIT_RMS = 10.0

# These two apply until there is a median.
_MAX_EARLY_RATIO = 4.0  # To another member's accepted update, for a norm above the model limit.
_MIN_EARLY_MODEL_FRACTION = 0.5  # This fraction of the initial model's norm always passes.

# Honest norms have differed 10,000-fold by optimizer and record length, so small deltas always pass.
_SMALL_UPDATE_FRACTION = 0.02  # Of the initial model's norm.
_SMALL_ADAPTER_UPDATE_RMS = 0.005  # For a LoRA adapter, whose norm lacks the frozen weights.

# Widens the limit on buffers before there is a median, and on integers whose tokens are not stated.
_UNCERTAINTY_FACTOR = 32.0

# The assumed range of the tokens per record of an update that states none.
_MIN_UNSTATED_TOKENS = 16
_MAX_UNSTATED_TOKENS = 2**13
_MIN_TOKEN_COUNTER_RATE = 4.0  # Integers that change by this much per record may be counting tokens.
_BATCH_COUNTER_SUFFIX = "num_batches_tracked"  # Of PyTorch's BatchNorm.
_KNOWN_INTEGER_SUFFIXES = (_BATCH_COUNTER_SUFFIX, CONSTANT_INTEGER_SUFFIX)


class OutlierRule(Format4OutlierRule):
    def __init__(self, samples: NormSamples, schema: Mapping[str, TensorSpec], norms: ModelNorms) -> None:
        """Floors follow `norms.trimmed`. Ceilings follow `norms.total`, as weight decay does."""
        super().__init__(samples, sum(math.prod(spec.shape) for spec in schema.values()), norms.total)
        integer_names = [
            name for name, spec in schema.items() if spec.dtype not in {*FLOAT_DTYPE_NAMES, "BOOL"}
        ]
        self._has_unknown_integers = not all(name.endswith(_KNOWN_INTEGER_SUFFIXES) for name in integer_names)
        self._has_batch_counters = any(name.endswith(_BATCH_COUNTER_SUFFIX) for name in schema)
        self._small_update_norm = (
            _SMALL_ADAPTER_UPDATE_RMS * self._norm_per_rms
            if has_lora_tensors(schema)
            else _SMALL_UPDATE_FRACTION * norms.trimmed
        )
        self._trimmed_norm = norms.trimmed
        self._model_limit = self._compute_model_limit(norms.total)
        self._trimmed_model_limit = min(self._model_limit, self._compute_model_limit(norms.trimmed))

    def _is_near_zero(self, model_norm: float) -> bool:
        return model_norm <= _MAX_ZERO_MODEL_RMS * self._norm_per_rms

    def _compute_model_limit(self, model_norm: float) -> float:
        min_rms = _ZERO_MODEL_LIMIT_RMS if self._is_near_zero(model_norm) else _MIN_LIMIT_RMS
        return max(
            _MAX_MODEL_RATIO * model_norm,
            min(_SMALL_MODEL_LIMIT_NORM, _SMALL_MODEL_LIMIT_RMS * self._norm_per_rms),
            min_rms * self._norm_per_rms,
        )

    def find_rms_outlier(self, delta_norm: float) -> Outlier | None:
        """The operator's absolute limit holds for a whole rebased delta, not for its estimated part."""
        max_norm = self._samples.state.limits.max_rms * self._norm_per_rms
        return Outlier(False, delta_norm, max_norm, LimitKind.RMS) if delta_norm > max_norm else None

    def find_first_outlier(self, trimmed_norm: float) -> Outlier | None:
        """In the first update, only the member's `trimmed_norm` tells divergence from a mask's decay."""
        state = self._samples.state
        max_norm = state.limits.max_ratio * self._trimmed_model_limit / _DEFAULT_RATIO
        is_outlier = state.largest_accepted is None and trimmed_norm > max_norm
        return Outlier(False, trimmed_norm, max_norm, LimitKind.RATIO) if is_outlier else None

    def compute_rate_reference(
        self, member_number: int, sample: NormSample, learning_rate: float, sample_rates: Mapping[int, float]
    ) -> float:
        """Return the others' median, with samples of lower scheduled rates scaled up to `learning_rate`.

        Rates are not verified, so they raise the limit only up to the model limit.
        """
        norms = scale_norms(self._samples.deltas.copy_other_columns(member_number), sample).tolist()
        other_numbers = (number for number in self._samples.state.delta_samples if number != member_number)
        scaled_norms = sorted(
            norm * max(1.0, learning_rate / sample_rates.get(number, learning_rate))
            for number, norm in zip(other_numbers, norms, strict=True)
        )
        if len(scaled_norms) < MIN_OTHER_MEMBER_COUNT:
            return 0.0
        return min(float(scaled_norms[len(scaled_norms) // 2]), self._model_limit / _DEFAULT_RATIO)

    def _compute_delta_reference(self, member_number: int, sample: NormSample) -> float:
        """Records are verified and tokens are not, so tokens raise the limit only up to the model limit."""
        deltas = self._samples.deltas
        if deltas.count_others(member_number) < MIN_OTHER_MEMBER_COUNT:
            return self._compute_early_limit(member_number, sample) / _DEFAULT_RATIO
        median = deltas.compute_median(member_number, sample)
        if sample.norm <= self._samples.state.limits.max_ratio * median:
            return median  # The common case needs no second median.
        return max(
            median,
            min(_compute_token_median(deltas, member_number, sample), self._model_limit / _DEFAULT_RATIO),
            self._small_update_norm / _DEFAULT_RATIO,
        )

    def _compute_early_limit(self, member_number: int, sample: NormSample) -> float:
        """Return the limit on the deltas while there is no median. Own updates cannot raise its ceiling."""
        deltas, largest = self._samples.deltas, self._samples.state.largest_accepted
        if largest is None:
            return self._model_limit
        other_norm = float(scale_norms(deltas.copy_other_columns(member_number), sample).max(initial=0.0))
        # The others' samples include refused updates, which the largest accepted one bounds.
        supported_norm = _MAX_EARLY_RATIO * min(other_norm, scale_norm(largest, sample))
        floor = max(_MIN_EARLY_MODEL_FRACTION * self._trimmed_norm, self._small_update_norm)
        may_be_trials = deltas.count_others(member_number) < 2
        if may_be_trials or self._is_near_zero(self._trimmed_norm):
            floor = max(floor, _SMALL_MODEL_LIMIT_RMS * self._norm_per_rms)
        limit = _DEFAULT_RATIO * scale_norm(largest, sample, sample.max_token_scaling)
        floor = min(floor, max(self._trimmed_model_limit, supported_norm))
        return min(max(limit, floor), max(self._model_limit, supported_norm))

    def _compute_buffer_reference(self, member_number: int, sample: NormSample) -> float:
        """One or two samples may be of trials, whose running statistics have hardly left their start."""
        buffers = self._samples.buffers
        has_median = buffers.count_others(member_number) >= MIN_OTHER_MEMBER_COUNT
        return _compute_token_median(buffers, member_number, sample) * (
            1 if has_median else _UNCERTAINTY_FACTOR
        )

    def _compute_integer_reference(self, member_number: int, sample: NormSample) -> float:
        """A counter grows with the batches, the records or the tokens of a task."""
        if not (self._has_unknown_integers or self._has_batch_counters):
            return 0.0  # No training changes position_ids.
        integers, record_count = self._samples.integers, sample.record_count
        token_count = sample.work if sample.has_plausible_work else _MAX_UNSTATED_TOKENS * record_count
        if not integers.count_others(member_number):
            # An unknown tensor may be a checksum or a quantized weight, whose scale nothing shows yet.
            return math.inf if self._has_unknown_integers else max(token_count, record_count)
        median = _compute_token_median(integers, member_number, sample)
        if not sample.work:
            may_count_tokens = median >= _MIN_TOKEN_COUNTER_RATE * record_count
            median = max(_UNCERTAINTY_FACTOR * median, token_count if may_count_tokens else 0)
        # A batch may have one record, and the other members may have frozen their BatchNorm layers.
        return max(median, record_count if median or self._has_batch_counters else 1)


def _compute_token_median(table: SampleTable, member_number: int, sample: NormSample) -> float:
    """Return the upper median of any other samples, scaled up to the tokens of `sample`, or infinity."""
    _, works, record_counts = columns = table.copy_other_columns(member_number)
    if sample.has_plausible_work:
        np.copyto(works, _MIN_UNSTATED_TOKENS * record_counts, where=works == 0)
    norms = scale_norms(columns, sample, sample.max_token_scaling)
    return float(np.partition(norms, len(norms) // 2)[len(norms) // 2]) if len(norms) else math.inf
