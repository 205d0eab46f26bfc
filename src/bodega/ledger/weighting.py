"""Shares and clip factors of the updates of a `mean` run (journal/aggregation-rule.md).

A share depends on how much work ran concurrently, never on when a version was published. All inputs
come from log entries, and the arithmetic is IEEE 754 addition, multiplication and division in a fixed
order, so every replica computes the same weights.
"""

import bisect
import operator
import statistics

import msgspec

from bodega.protocol.weights import UpdateWeight

# An update whose base version lacks part of an earlier round repeats that part of its step. With a full
# share it would make the model overshoot and oscillate wherever one task nearly converges.
# Among few members each reduced update is a visible part of the data, so the penalty is the member count.
MIN_LATENESS_PENALTY = 6.0
MAX_LATENESS_PENALTY = 20.0
CLIP_RATIO = 4.0  # An update is clipped if its norm is above this multiple of the median.
MIN_SAMPLE_COUNT = 3  # With fewer, the median cannot tell which member is the outlier.

# A base version counts as at most this multiple of the mean staleness, and at least this part of its own.
_TYPICAL_STALENESS_RATIO = 1.3
_MIN_STALENESS_FRACTION = 0.25
_MIN_ESTIMATE_PROGRESS = 0.3  # The mean of a round's first updates is noisy, so it is scaled down.
_STALENESS_WINDOW = 16  # Updates.
_REMEMBERED_TASK_COUNT = 3
_MAX_SAMPLE_COUNT = 31
_SAMPLE_LIFETIME_ROUNDS = 8  # Members that have left stop setting the median.
_MAX_PEAK_COUNT = 4096
# Other tasks count as at most this multiple of the largest recent update, whatever size they report.
_MAX_TASK_SIZE_RATIO = 4


class Task(msgspec.Struct, array_like=True, gc=False, frozen=True):
    update_id: str
    member_number: int
    reported_count: int  # Of records. An upper bound: a trainer may stop early.


class Peak(msgspec.Struct, array_like=True, gc=False, frozen=True):
    """The tasks that were running when an update was accepted, that update's included."""

    update_number: int
    reported_count: int
    task_count: int


class Sample(msgspec.Struct, array_like=True, gc=False, frozen=True):
    """The size of an update."""

    record_count: int
    norm: float
    buffer_norm: float
    reported_count: int = 0
    round_index: int = 0


class Weighting(msgspec.Struct):
    """Part of the ledger's replicated state."""

    tasks: dict[int, Task] = {}  # By session id; a session runs one task at a time.
    reported_count: int = 0  # The sum over `tasks`.
    # Update numbers ascend and reported counts descend, so the first peak after an update is the largest.
    peaks: list[Peak] = []
    samples: dict[int, Sample] = {}  # Each recent member's last update, by member number, oldest first.
    # By session id: the records that were in training beside each of its last tasks. A share rises only
    # after them, or the last members to finish a run would pull the model toward their own data.
    concurrent_counts: dict[int, tuple[float, ...]] = {}
    round_index: int = 0
    round_progress: float = 0.0
    record_count: int = 0
    mean_stale_count: float = 0.0

    def start_task(self, session_id: int, task: Task) -> None:
        self.end_task(session_id)
        self.tasks[session_id] = task
        self.reported_count += task.reported_count

    def end_task(self, session_id: int, update_id: str | None = None) -> None:
        """With `update_id`, leave a later task of the session running."""
        task = self.tasks.get(session_id)
        if task is not None and update_id in (None, task.update_id):
            self.reported_count -= self.tasks.pop(session_id).reported_count

    def end_session(self, session_id: int) -> None:
        self.end_task(session_id)
        self.concurrent_counts.pop(session_id, None)

    def add_update(
        self,
        *,
        update_number: int,
        session_id: int,
        update_id: str,
        member_number: int,
        sample: Sample,
        base_update_number: int,
        base_weight: UpdateWeight | None,
    ) -> UpdateWeight:
        """Return the update's weight, without its clip factors.

        The update's base version ends with update `base_update_number`, whose weight is `base_weight`.
        """
        record_count = sample.record_count
        if session_id not in self.tasks:
            self.start_task(session_id, Task(update_id, member_number, record_count))
        own_count = self.tasks[session_id].reported_count
        self._add_peak(Peak(update_number, self.reported_count, len(self.tasks)))
        self._add_sample(member_number, sample, max(own_count, record_count))
        peak_index = bisect.bisect_right(
            self.peaks, min(base_update_number, update_number - 1), key=operator.attrgetter("update_number")
        )
        peak = self.peaks[peak_index]
        concurrent_count = self._estimate_records(peak.reported_count - own_count, peak.task_count - 1)
        self.end_task(session_id, update_id)
        counts = (*self.concurrent_counts.get(session_id, ()), concurrent_count)
        self.concurrent_counts[session_id] = counts[-_REMEMBERED_TASK_COUNT:]
        concurrent_count = max(counts)

        nominal_count = record_count + concurrent_count
        stale_count, lateness = self._measure_staleness(base_weight, concurrent_count)
        penalty = min(max(nominal_count / record_count, MIN_LATENESS_PENALTY), MAX_LATENESS_PENALTY)
        penalty *= (lateness * lateness) * (lateness * lateness)
        share = record_count / max(nominal_count * (1 + penalty), record_count + stale_count)
        self.record_count += record_count
        self.round_progress += share
        weight = UpdateWeight(
            record_count / nominal_count, share, self.round_index, self.round_progress, self.record_count
        )
        if weight.ends_round:
            self.round_index += 1
            self.round_progress = 0.0
        elif self.round_index == 0:
            # The first step is the largest, and a member that restarts without most of it would repeat it.
            # In later rounds a look-ahead makes the momentum unstable.
            running_share = self._estimate_records(self.reported_count, len(self.tasks)) / nominal_count
            pending_share = min(1 - self.round_progress, running_share)
            weight.lookahead_factor = pending_share / max(self.round_progress, _MIN_ESTIMATE_PROGRESS)
        return weight

    def compute_clip_factors(self, sample: Sample) -> tuple[float, float]:
        """Return the factors of the deltas and of the buffer values."""
        # A norm grows at most in proportion to the records, so a larger task is not an outlier. A delta of
        # zero says nothing about the scale.
        norms = [
            other.norm * max(1, sample.record_count / other.record_count)
            for other in self.samples.values()
            if other.norm
        ]
        buffer_norms = [other.buffer_norm for other in self.samples.values()]
        return _compute_clip_factor(sample.norm, norms), _compute_clip_factor(
            sample.buffer_norm, buffer_norms
        )

    def has_comparable_sample(self, member_number: int, sample: Sample) -> bool:
        """Whether another member's norm is in the median that `sample` is clipped against."""
        return any(
            number != member_number and (other.norm or not sample.norm)
            for number, other in self.samples.items()
        )

    def expects_more_samples(self) -> bool:
        """Whether the median rests on too few members, and another member is training."""
        return len(self.samples) < MIN_SAMPLE_COUNT and any(
            task.member_number not in self.samples for task in self.tasks.values()
        )

    def _measure_staleness(
        self, base_weight: UpdateWeight | None, concurrent_count: float
    ) -> tuple[float, float]:
        """Return the records that the base version lacks, and how much of earlier rounds, from 0 to 1.

        A slow member's base counts as only typically old. Stability depends on the mean staleness, and
        weighting each update by its own would leave the data of slow members almost out of the model.
        """
        own_count, base_round_count = self.record_count, 0.0
        if base_weight is not None:
            own_count -= base_weight.total_record_count
            base_progress = base_weight.round_progress * (1 + base_weight.lookahead_factor)
            base_round_count = base_weight.round_index + min(base_progress, 1.0)
        self.mean_stale_count += (own_count - self.mean_stale_count) / _STALENESS_WINDOW
        if not own_count:
            return 0.0, 0.0
        typical_count = (
            _TYPICAL_STALENESS_RATIO * max(self.mean_stale_count, concurrent_count)
            if concurrent_count
            else own_count
        )
        fraction = min(max(typical_count / own_count, _MIN_STALENESS_FRACTION), 1.0)
        missing_round_count = fraction * (self.round_index + self.round_progress - base_round_count)
        return fraction * own_count, min(max(missing_round_count - self.round_progress, 0.0), 1.0)

    def _estimate_records(self, reported_count: int, task_count: int) -> float:
        """Scale what `task_count` tasks have reported by the fraction that recent tasks really trained."""
        record_counts = [sample.record_count for sample in self.samples.values()]
        fraction = sum(record_counts) / sum(sample.reported_count for sample in self.samples.values())
        return min(fraction * reported_count, _MAX_TASK_SIZE_RATIO * task_count * max(record_counts))

    def _add_peak(self, peak: Peak) -> None:
        while self.peaks and self.peaks[-1].reported_count <= peak.reported_count:
            self.peaks.pop()
        self.peaks.append(peak)
        if len(self.peaks) > _MAX_PEAK_COUNT:
            del self.peaks[0]

    def _add_sample(self, member_number: int, sample: Sample, reported_count: int) -> None:
        samples = self.samples
        samples.pop(member_number, None)
        samples[member_number] = msgspec.structs.replace(
            sample, reported_count=reported_count, round_index=self.round_index
        )
        while (
            len(samples) > _MAX_SAMPLE_COUNT
            or next(iter(samples.values())).round_index < self.round_index - _SAMPLE_LIFETIME_ROUNDS
        ):
            del samples[next(iter(samples))]


def _compute_clip_factor(norm: float, recent_norms: list[float]) -> float:
    if not recent_norms or norm <= (max_norm := CLIP_RATIO * statistics.median_low(recent_norms)):
        return 1.0
    # Squared, so that the further an update is from the others, the less it moves the model.
    return (max_norm / norm) * (max_norm / norm)
