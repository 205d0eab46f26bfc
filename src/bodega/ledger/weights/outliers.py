"""The replicated samples of the members' norms in a `mean` run (journal/outlier-refusal.md).

A member's sample is its largest nonzero norm, even that of a refused update: otherwise three tiny trial runs
would lock out every later member. The rules in outlier_rule.py and format_4_outliers.py only read them.
"""

import math

import msgspec
import numpy as np
import numpy.typing as npt

from bodega.ledger.weights.stated_work import MAX_PLAUSIBLE_TOKENS
from bodega.protocol.model.outliers import REPORTED_NORM_RATIO, NormLimits

MIN_OTHER_MEMBER_COUNT = 3  # With fewer samples, one member would set the median.
MAX_WORK_SCALING = 4.0  # How far stated work scales a sample beyond the ratio of the records, by default.
_MAX_SAMPLE_NORM = 1e100  # Keeps scaled samples finite.
_MAX_REPORTED_MEMBER_COUNT = 256


class NormSample(msgspec.Struct, array_like=True, gc=False, frozen=True):
    norm: float
    work: int  # The work that the member stated for the update, or 0.
    record_count: int

    @property
    def has_plausible_work(self) -> bool:
        return 0 < self.work <= MAX_PLAUSIBLE_TOKENS * self.record_count

    @property
    def max_token_scaling(self) -> float:
        """The `max_work_scaling` with which a plausible token count is believed in full."""
        return math.inf if self.has_plausible_work else MAX_WORK_SCALING


class UpdateNorms(msgspec.Struct, frozen=True):
    """The L2 norms of an update's three kinds of tensors, and the size of its task."""

    record_count: int
    work: int
    norm: float
    buffer_norm: float = 0.0
    integer_norm: float = 0.0

    @property
    def deltas(self) -> NormSample:
        return NormSample(self.norm, self.work, self.record_count)

    @property
    def buffers(self) -> NormSample:
        """Buffers are values, which do not grow with the task."""
        return NormSample(self.buffer_norm, work=0, record_count=1)

    @property
    def integers(self) -> NormSample:
        return NormSample(self.integer_norm, self.work, self.record_count)


class OutlierState(msgspec.Struct):
    """Part of the ledger's replicated state. The samples are by member number."""

    limits: NormLimits = NormLimits()
    delta_samples: dict[int, NormSample] = {}
    buffer_samples: dict[int, NormSample] = {}
    largest_accepted: NormSample | None = None
    integer_samples: dict[int, NormSample] = {}


class NormSamples:
    def __init__(self, state: OutlierState) -> None:
        self.state = state
        self.deltas = SampleTable(state.delta_samples)
        self.buffers = SampleTable(state.buffer_samples)
        self.integers = SampleTable(state.integer_samples)

    def add_float_samples(self, member_number: int, norms: UpdateNorms) -> None:
        self.deltas.add_sample(member_number, norms.deltas)
        self.buffers.add_sample(member_number, norms.buffers)

    def add_integer_sample(self, member_number: int, norms: UpdateNorms, rule_version: int = 4) -> None:
        """A norm of 0 is a sample if the floats have changed: training then leaves the integers constant."""
        allows_zero = rule_version >= 4 and norms.norm > 0
        self.integers.add_sample(member_number, norms.integers, allows_zero)

    def record_acceptance(self, sample: NormSample) -> None:
        largest = self.state.largest_accepted
        if sample.norm > (largest.norm if largest else 0.0):
            self.state.largest_accepted = sample

    def remove_member(self, member_number: int) -> None:
        self.deltas.remove_member(member_number)
        self.buffers.remove_member(member_number)
        self.integers.remove_member(member_number)

    def compute_norm_ratios(self) -> dict[int, float]:
        """Return the ratio to the others' median of each member that reaches REPORTED_NORM_RATIO."""
        ratios = self.buffers.compute_ratios()
        for member_number, ratio in self.deltas.compute_ratios().items():
            ratios[member_number] = max(ratio, ratios.get(member_number, 0.0))
        return ratios


class SampleTable:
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

    def count_others(self, member_number: int) -> int:
        return len(self._samples) - (member_number in self._samples)

    def copy_other_columns(self, member_number: int) -> npt.NDArray[np.float64]:
        """Return the norms, the works and the record counts of the other members' samples."""
        return np.delete(self._columns, self._indexes.get(member_number, []), axis=1)

    def compute_median(
        self, member_number: int, sample: NormSample, max_work_scaling: float = MAX_WORK_SCALING
    ) -> float:
        """Return the upper median of the other members' scaled norms, or infinity if they are too few."""
        own_index = self._indexes.get(member_number)
        other_count = self.count_others(member_number)
        if other_count < MIN_OTHER_MEMBER_COUNT:
            return math.inf
        scaled_norms = scale_norms(self._columns, sample, max_work_scaling)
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
            ratio = sample.norm / self.compute_median(member_number, sample, sample.max_token_scaling)
            if ratio >= REPORTED_NORM_RATIO:
                ratios[member_number] = ratio
        return ratios

    def _load_columns(self) -> None:
        self._indexes = {member_number: index for index, member_number in enumerate(self._samples)}
        rows = np.array(list(map(msgspec.structs.astuple, self._samples.values())), np.float64)
        self._columns = rows.reshape(-1, 3).T.copy()


def scale_norms(
    columns: npt.NDArray[np.float64], sample: NormSample, max_work_scaling: float = MAX_WORK_SCALING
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


def scale_norm(other: NormSample, sample: NormSample, max_work_scaling: float = MAX_WORK_SCALING) -> float:
    columns = np.array([msgspec.structs.astuple(other)], np.float64).T
    return float(scale_norms(columns, sample, max_work_scaling)[0])
