"""The rule by which releases 0.3.0 and 0.4.0 refuse an outlier (journal/outlier-refusal.md).

Every replica applies it to the log entries that have no decision, so its results must never change. The
arithmetic is elementwise IEEE 754. To tune the leader's rule, override a method in outlier_rule.py.
"""

import math

from bodega.ledger.weights.outliers import MAX_WORK_SCALING, NormSample, NormSamples, UpdateNorms, scale_norm
from bodega.ledger.weights.stated_work import MAX_PLAUSIBLE_TOKENS
from bodega.protocol.model.outliers import LimitKind, Outlier

_UNSTATED_TOKENS_PER_RECORD = 2**13  # For the limit on the integers of an update that states no work.
_MIN_MODEL_FRACTION = 1 / 60  # The default ratio then admits half of the initial model's norm.
_MIN_REFERENCE_RMS = 0.1  # For an initial model at or near zero, which does not show the weights' scale.


class Format4OutlierRule:
    """A norm may reach `max_ratio` times its *reference*, which is usually the other members' median."""

    def __init__(
        self, samples: NormSamples, element_count: int, model_norm: float, rule_version: int = 4
    ) -> None:
        """`element_count` and `model_norm` are those of the initial model."""
        self._samples = samples
        self._norm_per_rms = math.sqrt(max(1, element_count))
        self._model_norm = model_norm
        self._rule_version = rule_version

    def find_outlier(
        self, member_number: int, norms: UpdateNorms, min_delta_reference: float = 0.0
    ) -> Outlier | None:
        """Return a limit that the update exceeds, if there is one."""
        limits = self._samples.state.limits
        for sample, compute_reference, min_reference, rms_kind in (
            (norms.deltas, self._compute_delta_reference, min_delta_reference, LimitKind.RMS),
            (norms.buffers, self._compute_buffer_reference, 0.0, LimitKind.BUFFER_RMS),
            (norms.integers, self._compute_integer_reference, 0.0, LimitKind.BUFFER_RMS),
        ):
            if not sample.norm:
                continue
            reference = max(compute_reference(member_number, sample), min_reference)
            for max_norm, kind in (
                (limits.max_ratio * reference, LimitKind.RATIO),
                (getattr(limits, rms_kind) * self._norm_per_rms, rms_kind),
            ):
                if sample.norm > max_norm:
                    return Outlier(rms_kind == LimitKind.BUFFER_RMS, sample.norm, max_norm, kind)
        return None

    def _compute_delta_reference(self, member_number: int, sample: NormSample) -> float:
        """Until there is a median, the largest accepted update or the initial model stands for it."""
        deltas, is_limited = self._samples.deltas, self._rule_version >= 4
        median = deltas.compute_median(member_number, sample, MAX_WORK_SCALING if is_limited else math.inf)
        if median < math.inf or not is_limited:
            return median
        min_norm = _MIN_REFERENCE_RMS * self._norm_per_rms
        if (largest := self._samples.state.largest_accepted) is None:
            return max(self._model_norm or self._norm_per_rms, min_norm)
        if self._model_norm and deltas.count_others(member_number) > 1:
            min_norm = 0.0  # One member's updates may all be trials.
        return max(scale_norm(largest, sample), _MIN_MODEL_FRACTION * self._model_norm, min_norm)

    def _compute_buffer_reference(self, member_number: int, sample: NormSample) -> float:
        return self._samples.buffers.compute_median(member_number, sample)

    def _compute_integer_reference(self, member_number: int, sample: NormSample) -> float:
        """A counter may add 1 per record, whatever the others' batch sizes are.

        Per token it may add what the others add per record, up to 1, since each record has a token.
        """
        record_count = sample.record_count
        median = self._samples.integers.compute_median(member_number, sample)
        token_count = sample.work or _UNSTATED_TOKENS_PER_RECORD * record_count
        token_count = min(token_count, MAX_PLAUSIBLE_TOKENS * record_count)
        return max(median, record_count, token_count * min(median / record_count, 1.0))
