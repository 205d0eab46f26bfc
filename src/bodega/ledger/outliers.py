"""Decides whether an update of a `mean` run is too large to be accepted (journal/outlier-refusal.md).

An update is compared with the median of the other members' samples. A member's sample is its largest nonzero
norm, even that of a refused update: otherwise three tiny trial runs would lock out every later member.
Until there is a median, it is compared with the largest accepted update and with the initial model.
The arithmetic is elementwise IEEE 754, so every replica decides alike.
"""

import math

import msgspec
import numpy as np
import numpy.typing as npt

from bodega.ledger.commands import COMMAND_FORMAT_VERSION
from bodega.ledger.stated_work import MAX_PLAUSIBLE_TOKENS
from bodega.protocol.outliers import REPORTED_NORM_RATIO, LimitKind, NormLimits, Outlier

MIN_OTHER_MEMBER_COUNT = 3  # With fewer samples, one member would set the median.
_MAX_SAMPLE_NORM = 1e100  # Keeps scaled samples finite.
_MAX_REPORTED_MEMBER_COUNT = 256
_MAX_WORK_SCALING = 4.0  # Beyond that by records, since the ledger cannot verify work.
_UNSTATED_TOKENS_PER_RECORD = 2**13  # For the limit on the integers of an update that states no work.
_MIN_MODEL_FRACTION = 1 / 60  # The default ratio then admits half of the initial model's norm.
_MIN_REFERENCE_RMS = 0.1  # For an initial model at or near zero, which does not show the weights' scale.


class NormSample(msgspec.Struct, array_like=True, gc=False, frozen=True):
    norm: float
    work: int  # That the member stated for the update, or 0.
    record_count: int


class OutlierState(msgspec.Struct):
    """Part of the ledger's replicated state. The samples are by member number."""

    limits: NormLimits = NormLimits()
    delta_samples: dict[int, NormSample] = {}
    buffer_samples: dict[int, NormSample] = {}
    largest_accepted: NormSample | None = None
    integer_samples: dict[int, NormSample] = {}


class OutlierDetector:
    def __init__(self, state: OutlierState, element_count: int, model_norm: float = 0.0) -> None:
        """`element_count` and `model_norm` are those of the initial model."""
        self.rule_version = COMMAND_FORMAT_VERSION
        self._model_norm = model_norm
        self._state = state
        self._norm_per_rms = math.sqrt(max(1, element_count))
        self._deltas = _SampleTable(state.delta_samples)
        self._buffers = _SampleTable(state.buffer_samples)
        self._integers = _SampleTable(state.integer_samples)

    def find_outlier(self, member_number: int, sample: NormSample, buffer_norm: float) -> Outlier | None:
        """Return a limit that the update exceeds, if there is one."""
        limits = self._state.limits
        max_scaling = _MAX_WORK_SCALING if self.rule_version >= 4 else math.inf
        median = self._deltas.compute_median(member_number, sample, max_scaling)
        if median == math.inf and self.rule_version >= 4:
            median = self._estimate_median(member_number, sample)
        buffer_median = self._buffers.compute_median(member_number, _create_buffer_sample(buffer_norm))
        for is_buffer, norm, max_norm, kind in (
            (False, sample.norm, limits.max_ratio * median, LimitKind.RATIO),
            (False, sample.norm, limits.max_rms * self._norm_per_rms, LimitKind.RMS),
            (True, buffer_norm, limits.max_ratio * buffer_median, LimitKind.RATIO),
            (True, buffer_norm, limits.max_buffer_rms * self._norm_per_rms, LimitKind.BUFFER_RMS),
        ):
            if norm > max_norm:
                return Outlier(is_buffer, norm, max_norm, kind)
        return None

    def add_sample(self, member_number: int, sample: NormSample, buffer_norm: float) -> None:
        self._deltas.add_sample(member_number, sample)
        self._buffers.add_sample(member_number, _create_buffer_sample(buffer_norm))

    def check_integers(self, member_number: int, sample: NormSample, float_norm: float) -> Outlier | None:
        """Add the sample of an update's integer deltas, and return a limit that it exceeds.

        A norm of 0 is a sample if the floats have changed: training then leaves the integers constant.
        """
        limits = self._state.limits
        self._integers.add_sample(
            member_number, sample, allows_zero=self.rule_version >= 4 and float_norm > 0
        )
        if not sample.norm:
            return None
        # A counter may add 1 per record, whatever the others' batch sizes are. Per token it may add what
        # the others add per record, up to 1, since each of their records has at least one token.
        record_count, median = sample.record_count, self._integers.compute_median(member_number, sample)
        token_count = sample.work or _UNSTATED_TOKENS_PER_RECORD * record_count
        token_count = min(token_count, MAX_PLAUSIBLE_TOKENS * record_count)
        median = max(median, record_count, token_count * min(median / record_count, 1.0))
        for max_norm, kind in (
            (limits.max_ratio * median, LimitKind.RATIO),
            (limits.max_buffer_rms * self._norm_per_rms, LimitKind.BUFFER_RMS),
        ):
            if sample.norm > max_norm:
                return Outlier(True, sample.norm, max_norm, kind)
        return None

    def record_acceptance(self, sample: NormSample) -> None:
        largest = self._state.largest_accepted
        if self.rule_version >= 4 and sample.norm > (largest.norm if largest else 0.0):
            self._state.largest_accepted = sample

    def remove_member(self, member_number: int) -> None:
        self._deltas.remove_member(member_number)
        self._buffers.remove_member(member_number)
        self._integers.remove_member(member_number)

    def compute_norm_ratios(self) -> dict[int, float]:
        """Return the ratio to the others' median of each member that reaches REPORTED_NORM_RATIO."""
        ratios = self._buffers.compute_ratios()
        for member_number, ratio in self._deltas.compute_ratios().items():
            ratios[member_number] = max(ratio, ratios.get(member_number, 0.0))
        return ratios

    def _estimate_median(self, member_number: int, sample: NormSample) -> float:
        """Return the norm that stands for the median while too few members have a sample."""
        min_norm = _MIN_REFERENCE_RMS * self._norm_per_rms
        if (largest := self._state.largest_accepted) is None:
            return max(self._model_norm or self._norm_per_rms, min_norm)
        [scaled_norm] = _scale_norms(np.array([msgspec.structs.astuple(largest)], np.float64).T, sample)
        if self._model_norm and len(self._state.delta_samples.keys() - {member_number}) > 1:
            min_norm = 0.0  # One member's updates may all be trials.
        return max(float(scaled_norm), _MIN_MODEL_FRACTION * self._model_norm, min_norm)


class _SampleTable:
    """Mirrors the replicated `samples` as an array, since each update needs a median over all members."""

    _columns: npt.NDArray[np.float64]  # The fields of NormSample, by `_indexes`.

    def __init__(self, samples: dict[int, NormSample]) -> None:
        self._samples = samples
        self._load_columns()

    def add_sample(self, member_number: int, sample: NormSample, allows_zero: bool = False) -> None:
        previous = self._samples.get(member_number)
        if not (sample.norm or allows_zero) or (previous and sample.norm <= previous.norm):
            return
        sample = msgspec.structs.replace(sample, norm=min(sample.norm, _MAX_SAMPLE_NORM))
        if previous is None:
            self._indexes[member_number] = len(self._samples)
            self._columns = np.concatenate([self._columns, np.zeros((3, 1))], axis=1)
        self._samples[member_number] = sample
        self._columns[:, self._indexes[member_number]] = msgspec.structs.astuple(sample)

    def remove_member(self, member_number: int) -> None:
        if self._samples.pop(member_number, None):
            self._load_columns()

    def compute_median(
        self, member_number: int, sample: NormSample, max_work_scaling: float = _MAX_WORK_SCALING
    ) -> float:
        """Return the upper median of the other members' scaled norms, or infinity if they are too few."""
        own_index = self._indexes.get(member_number)
        other_count = len(self._samples) - (own_index is not None)
        if other_count < MIN_OTHER_MEMBER_COUNT:
            return math.inf
        scaled_norms = _scale_norms(self._columns, sample, max_work_scaling)
        if own_index is not None:
            scaled_norms[own_index] = math.inf
        scaled_norms.partition(other_count // 2)
        return float(scaled_norms[other_count // 2])

    def compute_ratios(self) -> dict[int, float]:
        if len(self._samples) <= MIN_OTHER_MEMBER_COUNT:
            return {}
        norms, member_numbers = self._columns[0], list(self._samples)
        order = np.argsort(norms, kind="stable")
        min_norm = REPORTED_NORM_RATIO * norms[order[(len(order) - 1) // 2]]  # No scaled median is lower.
        ratios = {}
        for index in order[norms[order] >= min_norm][-_MAX_REPORTED_MEMBER_COUNT:]:
            sample = self._samples[member_number := member_numbers[index]]
            if (ratio := sample.norm / self.compute_median(member_number, sample)) >= REPORTED_NORM_RATIO:
                ratios[member_number] = ratio
        return ratios

    def _load_columns(self) -> None:
        self._indexes = {member_number: index for index, member_number in enumerate(self._samples)}
        rows = np.array(list(map(msgspec.structs.astuple, self._samples.values())), np.float64)
        self._columns = rows.reshape(-1, 3).T.copy()


def _scale_norms(
    columns: npt.NDArray[np.float64], sample: NormSample, max_work_scaling: float = _MAX_WORK_SCALING
) -> npt.NDArray[np.float64]:
    """A norm grows at most in proportion to the training, so those of tasks below `sample` are scaled up.

    Two tasks are compared by their work if both state it, and otherwise by their records.
    """
    norms, works, record_counts = columns
    size_ratios = sample.record_count / record_counts
    max_ratios = max_work_scaling * np.maximum(size_ratios, 1.0)
    if sample.work:
        np.divide(sample.work, works, out=size_ratios, where=works > 0)
    scaled_norms: npt.NDArray[np.float64] = norms * np.clip(size_ratios, 1.0, max_ratios)
    return scaled_norms


def _create_buffer_sample(buffer_norm: float) -> NormSample:
    """Buffers are values, which do not grow with the task."""
    return NormSample(buffer_norm, work=0, record_count=1)
