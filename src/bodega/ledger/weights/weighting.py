"""The replicated facts from which the share of a `mean` run's update is decided.

They are the running tasks, the sizes of recent updates and the position in the round. A rule
(weight_rule.py) reads them and returns a WeightDecision, and every replica records that decision here. A new
leader therefore has all that its predecessor had. This module is part of the log's format: a change to its
results needs a new cluster version, whereas a change to the rule does not.

An update's *work* is its size in the manifest's unit.
"""

import bisect
import copy
import math
import operator
from typing import Self, TypeAlias

import msgspec

from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.model.weights import CountedWork, UpdateWeight, WeightDecision

# By member number, oldest first: the work and the record count of its last update that stated work.
WorkStatements: TypeAlias = dict[int, tuple[int, int]]

_REMEMBERED_TASK_COUNT = 3
_MAX_SAMPLE_COUNT = 31
_MAX_STATEMENT_COUNT = 31
_SAMPLE_LIFETIME_ROUNDS = 8  # Members that have left stop setting the size of a task.
_MAX_PEAK_COUNT = 4096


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


class MemberSizes(msgspec.Struct, array_like=True, gc=False, frozen=True):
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
    """Part of the ledger's replicated state. The values in its containers are immutable."""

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
    rebased_round_index: int | msgspec.UnsetType = msgspec.UNSET  # Of the last rebased update.

    def create_copy(self) -> Self:
        return type(self)(*map(copy.copy, msgspec.structs.astuple(self)))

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
        if self.work_per_record.get(member_number):
            self.concurrent_works.clear()
        self._remove_work(member_number)
        self.statements.pop(member_number, None)

    def apply_decision(self, update: AcceptedUpdate, decision: WeightDecision) -> UpdateWeight:
        self.record_work(update, decision.counted)
        return self.record_shares(update, decision)

    def record_work(self, update: AcceptedUpdate, counted: CountedWork, rule_version: int = 4) -> None:
        """Record the size of `update`, and of the tasks that run with it. `record_shares` must follow."""
        member_number, record_count = update.member_number, update.record_count
        if counted.discounted_member is not None:
            self._discount_member(counted.discounted_member)
        if update.session_id not in self.tasks:
            self.start_task(update.session_id, update.update_id, member_number, record_count)
        # Work that the rule has reduced stays out of the run's mean.
        is_in_mean = counted.is_stated and counted.work == update.work
        if is_in_mean:
            self.stated_work += update.work
            self.stated_record_count += record_count
        if rule_version >= 4:
            self._record_statement(update, is_in_mean)
        if counted.is_stated:
            self.work_per_record[member_number] = counted.work / record_count
        else:
            self.work_per_record.pop(member_number, None)
        if update.rebased_version:
            self.rebased_round_index = self.round_index
        self._add_sample(update, counted.work)
        self._add_peak(self.create_peak(update.update_number))

    def record_shares(self, update: AcceptedUpdate, decision: WeightDecision) -> UpdateWeight:
        """End the update's task, and advance the round by its share."""
        self.end_task(update.session_id, update.update_id)
        works = (*self.concurrent_works.get(update.session_id, ()), decision.concurrent_work)
        self.concurrent_works[update.session_id] = works[-_REMEMBERED_TASK_COUNT:]
        self.mean_stale_work = decision.mean_stale_work
        self.total_work += decision.counted.work
        self.round_progress += decision.share
        weight = UpdateWeight(
            decision.nominal_share, decision.share, self.round_index, self.round_progress, self.total_work
        )
        weight.outer_step = decision.outer_step
        if weight.ends_round:
            self.round_index += 1
            self.round_progress = 0.0
        else:
            weight.lookahead_factor = decision.lookahead_factor
        return weight

    def get_mean_work_per_record(self) -> float:
        return self.stated_work / self.stated_record_count if self.stated_work else 1.0

    def compute_size(self, tasks: Task | Peak) -> float:
        return tasks.work + tasks.unrated_record_count * self.get_mean_work_per_record()

    def create_peak(self, update_number: int) -> Peak:
        return Peak(update_number, self.unrated_record_count, len(self.tasks), self.running_work)

    def find_peak(self, after_update_number: int) -> Peak:
        """Return the largest peak after that update, or the running tasks if it is the last update."""
        index = bisect.bisect_right(self.peaks, after_update_number, key=operator.attrgetter("update_number"))
        return self.peaks[index] if index < len(self.peaks) else self.create_peak(0)

    def _remove_work(self, member_number: int) -> None:
        self.samples.pop(member_number, None)
        self.work_per_record.pop(member_number, None)
        sizes = self.member_sizes.pop(member_number, MemberSizes())
        self.stated_work -= sizes.stated_work
        self.stated_record_count -= sizes.stated_record_count

    def _discount_member(self, member_number: int) -> None:
        """Remove the member's work from all estimates, which makes its running tasks unrated."""
        self._remove_work(member_number)
        for session_id, task in list(self.tasks.items()):
            if task.member_number == member_number:
                self.start_task(session_id, task.update_id, member_number, task.record_count)

    def _record_statement(self, update: AcceptedUpdate, is_in_mean: bool) -> None:
        task, record_count = self.tasks[update.session_id], update.record_count
        sizes = self.member_sizes.get(update.member_number, MemberSizes())
        self.member_sizes[update.member_number] = MemberSizes(
            max(sizes.max_record_count, record_count),
            record_count < (task.reported_count or task.record_count),
            sizes.stated_work + is_in_mean * update.work,
            sizes.stated_record_count + is_in_mean * record_count,
        )
        if update.work:
            self.statements.pop(update.member_number, None)
            self.statements[update.member_number] = update.work, record_count
            if len(self.statements) > _MAX_STATEMENT_COUNT:
                del self.statements[next(iter(self.statements))]

    def _add_sample(self, update: AcceptedUpdate, work: int) -> None:
        reported_count = max(self.tasks[update.session_id].record_count, update.record_count)
        samples = self.samples
        samples.pop(update.member_number, None)
        samples[update.member_number] = Sample(
            work, reported_work=work * reported_count // update.record_count, round_index=self.round_index
        )
        while (
            len(samples) > _MAX_SAMPLE_COUNT
            or next(iter(samples.values())).round_index < self.round_index - _SAMPLE_LIFETIME_ROUNDS
        ):
            del samples[next(iter(samples))]

    def _add_peak(self, peak: Peak) -> None:
        size = self.compute_size(peak)
        while self.peaks and self.compute_size(self.peaks[-1]) <= size:
            self.peaks.pop()
        self.peaks.append(peak)
        if len(self.peaks) > _MAX_PEAK_COUNT:
            del self.peaks[0]
