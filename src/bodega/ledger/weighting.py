"""The shares of the updates of a `mean` run (journal/aggregation-rule.md, journal/weighting-by-work.md).

An update's *work* is what its member states, in the manifest's unit. If it states none, its records count
at the mean work per record of those that do, or at 1, so its share is its part of the records.

A share depends on how much work ran concurrently, never on when a version was published. All inputs
come from log entries, and the arithmetic is IEEE 754 addition, multiplication and division in a fixed
order, so every replica computes the same weights. Entries of a `rule_version` below 4 are replayed without
the limits on stated work and task sizes.
"""

import bisect
import math
import operator

import msgspec

from bodega.ledger.commands import COMMAND_FORMAT_VERSION
from bodega.ledger.stated_work import WorkStatements, limit_stated_work
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.weights import UpdateWeight

# An update whose base version lacks part of an earlier round repeats that part of its step. With a full
# share it would make the model overshoot and oscillate wherever one task nearly converges.
# Among few members each reduced update is a visible part of the data, so the penalty is the member count.
MIN_LATENESS_PENALTY = 6.0
MAX_LATENESS_PENALTY = 20.0

# A base version counts as at most this multiple of the mean staleness, and at least this part of its own.
_TYPICAL_STALENESS_RATIO = 1.3
_MIN_STALENESS_FRACTION = 0.25
_MIN_ESTIMATE_PROGRESS = 0.3  # The mean of a round's first updates is noisy, so it is scaled down.
_STALENESS_WINDOW = 16  # Updates.
_REMEMBERED_TASK_COUNT = 3
_MAX_SAMPLE_COUNT = 31
_SAMPLE_LIFETIME_ROUNDS = 8  # Members that have left stop setting the size of a task.
_MAX_PEAK_COUNT = 4096
# Other tasks count as at most this multiple of the largest recent update, whatever size they report.
_MAX_TASK_SIZE_RATIO = 4


class Task(msgspec.Struct, array_like=True, gc=False, frozen=True):
    """Its size is an upper bound, since a trainer may stop early."""

    update_id: str
    member_number: int
    record_count: int
    work: int = 0  # Estimated from its member's last update. 0 if that stated none: the task is *unrated*.
    reported_count: int = 0  # If `record_count` is less, because its member's last task stopped early.

    @property
    def unrated_record_count(self) -> int:
        return 0 if self.work else self.record_count


class Peak(msgspec.Struct, array_like=True, gc=False, frozen=True):
    """The sums over the tasks that were running when an update was accepted, that update's included."""

    update_number: int
    unrated_record_count: int
    task_count: int
    work: int = 0


class Sample(msgspec.Struct, array_like=True, gc=False, frozen=True):
    """The size of an update."""

    work: int
    norm: float = 0.0  # Only format_2_replay.py uses the two norms.
    buffer_norm: float = 0.0
    reported_work: int = 0  # If it had trained every record that its task reported.
    round_index: int = 0


class MemberSizes(msgspec.Struct, array_like=True, gc=False):
    """Of one member's updates since rule version 4."""

    max_record_count: int = 0
    has_stopped_early: bool = False  # Its last task trained fewer records than it reported.
    stated_work: int = 0  # This and the next are its part of the sums in Weighting.
    stated_record_count: int = 0


_STORED_NAMES = {
    "unrated_record_count": "reported_count",
    "concurrent_works": "concurrent_counts",
    "total_work": "record_count",
    "mean_stale_work": "mean_stale_count",
}


class Weighting(msgspec.Struct, rename=_STORED_NAMES):
    """Part of the ledger's replicated state."""

    tasks: dict[int, Task] = {}  # By session id; a session runs one task at a time.
    unrated_record_count: int = 0  # This and the next are sums over `tasks`.
    running_work: int = 0
    # Update numbers ascend and sizes descend, so the first peak after an update is the largest.
    peaks: list[Peak] = []
    samples: dict[int, Sample] = {}  # Each recent member's last update, by member number, oldest first.
    # By session id: the work that was in training beside each of its last tasks. A share rises only
    # after them, or the last members to finish a run would pull the model toward their own data.
    concurrent_works: dict[int, tuple[float, ...]] = {}
    round_index: int = 0
    round_progress: float = 0.0
    total_work: int = 0
    mean_stale_work: float = 0.0
    work_per_record: dict[int, float] = {}  # Of each member's last update, if that stated its work.
    stated_work: int = 0  # This and the next are sums over the updates that stated their work.
    stated_record_count: int = 0
    statements: WorkStatements = {}
    member_sizes: dict[int, MemberSizes] = {}

    def start_task(self, session_id: int, update_id: str, member_number: int, record_count: int) -> None:
        self.end_task(session_id)
        sizes, reported_count = self.member_sizes.get(member_number), 0
        if sizes and sizes.has_stopped_early and record_count > sizes.max_record_count:
            record_count, reported_count = sizes.max_record_count, record_count
        work = math.ceil(record_count * self.work_per_record.get(member_number, 0.0))
        self.tasks[session_id] = task = Task(update_id, member_number, record_count, work, reported_count)
        self.unrated_record_count += task.unrated_record_count
        self.running_work += task.work

    def end_task(self, session_id: int, update_id: str | None = None) -> None:
        """With `update_id`, leave a later task of the session running."""
        task = self.tasks.get(session_id)
        if task is not None and update_id in (None, task.update_id):
            del self.tasks[session_id]
            self.unrated_record_count -= task.unrated_record_count
            self.running_work -= task.work

    def end_session(self, session_id: int) -> None:
        self.end_task(session_id)
        self.concurrent_works.pop(session_id, None)

    def remove_member(self, member_number: int) -> None:
        """Remove what a revoked member has stated, and the remembered concurrency, which includes it."""
        for session_id in [key for key, task in self.tasks.items() if task.member_number == member_number]:
            self.end_task(session_id)
        self.samples.pop(member_number, None)
        self.statements.pop(member_number, None)
        if self.work_per_record.pop(member_number, None):
            self.concurrent_works.clear()
        sizes = self.member_sizes.pop(member_number, MemberSizes())
        self.stated_work -= sizes.stated_work
        self.stated_record_count -= sizes.stated_record_count

    def add_update(
        self, update: AcceptedUpdate, base: AcceptedUpdate | None, rule_version: int = COMMAND_FORMAT_VERSION
    ) -> UpdateWeight:
        """Return the weight of `update`. `base` is the last update that its base version contains."""
        if update.session_id not in self.tasks:
            self.start_task(update.session_id, update.update_id, update.member_number, update.record_count)
        if rule_version >= 4:
            update = self._limit_work(update)
        elif update.work:
            self.stated_work += update.work
            self.stated_record_count += update.record_count
        work = self._record_work(update)
        concurrent_work = self._measure_concurrency(update, base.update_number if base else 0, rule_version)
        self.end_task(update.session_id, update.update_id)

        nominal_work = work + concurrent_work
        base_weight = base.weight if base else None
        stale_work, lateness = self._measure_staleness(base_weight, concurrent_work)
        if rule_version >= 4 and stale_work < work:
            # Rounds of small tasks have passed during a large one, but less than one round of its own size.
            lateness = min(lateness, stale_work / work)
            stale_work = self.total_work - (base_weight.total_work if base_weight else 0)
        penalty = min(max(nominal_work / work, MIN_LATENESS_PENALTY), MAX_LATENESS_PENALTY)
        penalty *= (lateness * lateness) * (lateness * lateness)
        share = work / max(nominal_work * (1 + penalty), work + stale_work)
        self.total_work += work
        self.round_progress += share
        weight = UpdateWeight(
            work / nominal_work, share, self.round_index, self.round_progress, self.total_work
        )
        if weight.ends_round:
            self.round_index += 1
            self.round_progress = 0.0
        elif self.round_index == 0:
            # The first step is the largest, and a member that restarts without most of it would repeat it.
            # In later rounds a look-ahead makes the momentum unstable.
            running_size = self._compute_size(self._create_peak(0))
            running_work = self._estimate_work(running_size, len(self.tasks), rule_version)
            pending_share = min(1 - self.round_progress, running_work / nominal_work)
            weight.lookahead_factor = pending_share / max(self.round_progress, _MIN_ESTIMATE_PROGRESS)
        return weight

    def _limit_work(self, update: AcceptedUpdate) -> AcceptedUpdate:
        """Return `update` with the work that counts. Work that was reduced stays out of the run's mean."""
        task = self.tasks[update.session_id]
        sizes = self.member_sizes.setdefault(update.member_number, MemberSizes())
        sizes.max_record_count = max(sizes.max_record_count, update.record_count)
        sizes.has_stopped_early = update.record_count < (task.reported_count or task.record_count)
        work = limit_stated_work(self.statements, update)
        if work == update.work > 0:
            self.stated_work += work
            self.stated_record_count += update.record_count
            sizes.stated_work += work
            sizes.stated_record_count += update.record_count
        return msgspec.structs.replace(update, work=work)

    def _record_work(self, update: AcceptedUpdate) -> int:
        """Return the update's work, and learn from it how large tasks are."""
        member_number, record_count = update.member_number, update.record_count
        if update.work:
            self.work_per_record[member_number] = update.work / record_count
        else:
            self.work_per_record.pop(member_number, None)
        work = update.work or math.ceil(record_count * self._get_mean_work_per_record())
        reported_count = max(self.tasks[update.session_id].record_count, record_count)
        samples = self.samples
        samples.pop(member_number, None)
        samples[member_number] = Sample(
            work, reported_work=work * reported_count // record_count, round_index=self.round_index
        )
        while (
            len(samples) > _MAX_SAMPLE_COUNT
            or next(iter(samples.values())).round_index < self.round_index - _SAMPLE_LIFETIME_ROUNDS
        ):
            del samples[next(iter(samples))]
        return work

    def _measure_concurrency(
        self, update: AcceptedUpdate, base_update_number: int, rule_version: int
    ) -> float:
        """Return the most work that other sessions had in training during this session's last tasks."""
        self._add_peak(self._create_peak(update.update_number))
        peak_index = bisect.bisect_right(
            self.peaks,
            min(base_update_number, update.update_number - 1),
            key=operator.attrgetter("update_number"),
        )
        # The order of the peaks may have changed with the mean work per record.
        peak = max(self.peaks[peak_index], self.peaks[-1], key=self._compute_size)
        task = self.tasks[update.session_id]
        other_work = max(0.0, self._compute_size(peak) - self._compute_size(task))
        estimate = remembered_work = self._estimate_work(other_work, peak.task_count - 1, rule_version)
        if update.work and not task.work:
            # A member's first estimate may rest on its own long records alone, so it is not kept above
            # what the others have really submitted.
            submitted_work = sum(sample.work for sample in self.samples.values()) - update.work
            remembered_work = min(estimate, float(submitted_work))
        works = self.concurrent_works.get(update.session_id, ())
        self.concurrent_works[update.session_id] = (*works, remembered_work)[-_REMEMBERED_TASK_COUNT:]
        return max((*works, estimate))

    def _measure_staleness(
        self, base_weight: UpdateWeight | None, concurrent_work: float
    ) -> tuple[float, float]:
        """Return the work that the base version lacks, and how much of earlier rounds, from 0 to 1.

        A slow member's base counts as only typically old. Stability depends on the mean staleness, and
        weighting each update by its own would leave the data of slow members almost out of the model.
        """
        own_work, base_round_count = self.total_work, 0.0
        if base_weight is not None:
            own_work -= base_weight.total_work
            base_progress = base_weight.round_progress * (1 + base_weight.lookahead_factor)
            base_round_count = base_weight.round_index + min(base_progress, 1.0)
        self.mean_stale_work += (own_work - self.mean_stale_work) / _STALENESS_WINDOW
        if not own_work:
            return 0.0, 0.0
        typical_work = (
            _TYPICAL_STALENESS_RATIO * max(self.mean_stale_work, concurrent_work)
            if concurrent_work
            else own_work
        )
        fraction = min(max(typical_work / own_work, _MIN_STALENESS_FRACTION), 1.0)
        missing_round_count = fraction * (self.round_index + self.round_progress - base_round_count)
        return fraction * own_work, min(max(missing_round_count - self.round_progress, 0.0), 1.0)

    def _get_mean_work_per_record(self) -> float:
        return self.stated_work / self.stated_record_count if self.stated_work else 1.0

    def _compute_size(self, tasks: Task | Peak) -> float:
        return tasks.work + tasks.unrated_record_count * self._get_mean_work_per_record()

    def _estimate_work(self, reported_work: float, task_count: int, rule_version: int) -> float:
        """Scale what `task_count` tasks have reported by the fraction that recent tasks really trained."""
        samples = list(self.samples.values())
        min_work, max_work = 0.0, _MAX_TASK_SIZE_RATIO * task_count * max(sample.work for sample in samples)
        if rule_version >= 4:  # One member's large bound must not make the others' tasks count as small.
            samples = samples[:-1] or samples  # The last is the accepted update's own.
            min_work = min(reported_work, task_count * sum(sample.work for sample in samples) / len(samples))
        fraction = sum(sample.work for sample in samples) / sum(sample.reported_work for sample in samples)
        return min(max(fraction * reported_work, min_work), float(max_work))

    def _create_peak(self, update_number: int) -> Peak:
        return Peak(update_number, self.unrated_record_count, len(self.tasks), self.running_work)

    def _add_peak(self, peak: Peak) -> None:
        size = self._compute_size(peak)
        while self.peaks and self._compute_size(self.peaks[-1]) <= size:
            self.peaks.pop()
        self.peaks.append(peak)
        if len(self.peaks) > _MAX_PEAK_COUNT:
            del self.peaks[0]
