"""The rule by which the ledger's leader weights an update.

The log has its decisions, so it may change in any release (journal/logged-decisions.md).
"""

import itertools
import math
from collections.abc import Callable

import msgspec

from bodega.ledger.weights.outliers import MIN_OTHER_MEMBER_COUNT
from bodega.ledger.weights.stated_work import scale_other_statements
from bodega.ledger.weights.weighting import Peak, Task, Weighting, WorkStatements
from bodega.migrations.ledger.format_4_weights import Format4WeightRule
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.limits import DEFAULT_MAX_RECORDS, MAX_UPDATE_RECORDS
from bodega.protocol.model.weights import CountedWork, OuterStep, WeightDecision

_OUTGROWN_RECORD_COUNT = MAX_UPDATE_RECORDS + 1  # As a task's `reported_count`, it cancels the task's limit.


def choose_logged_count(weighting: Weighting, member_number: int, record_count: int, has_grown: bool) -> int:
    """Return the `record_count` of the log entry for a ReportTask."""
    record_count, sizes = min(record_count, MAX_UPDATE_RECORDS), weighting.member_sizes.get(member_number)
    is_limited = sizes and sizes.has_stopped_early and record_count > sizes.max_record_count
    return _OUTGROWN_RECORD_COUNT if has_grown and is_limited else record_count


class WeightRule(Format4WeightRule):
    # Stated tokens count for as many of the others' tasks as run beside the update, but at least for these.
    min_task_limit = 6
    min_task_limit_among_few = 16  # If fewer than MIN_OTHER_MEMBER_COUNT other members have stated tokens.
    max_task_growth = 1.25  # Over a member's largest update. Tasks with a time limit vary by less.
    max_assumed_tokens = 256  # Per record, for a task that is far larger than every update so far.
    # An update is rebased if it reaches all three (journal/k42-one-long-task.md).
    min_rebased_round_count = 1.99  # Rounds since its base version. Their shares may round to less than 2.
    min_rebased_share = 0.1  # Its part of the work since its base version.
    min_rebased_size_ratio = 4.0  # Its work over the mean work of the updates since its base version.
    # journal/outer-step.md has the effect of each of the following.
    momentum = 0.9
    max_final_learning_rate = 0.8
    initial_rate_increase = 0.2
    max_outer_step_share = 0.3  # With fewer tasks, averaging removes too little noise for that momentum.
    max_outer_step_size_ratio = 2.0  # Of the largest recent update's work to their mean.
    rebase_decay_round_count = 8
    max_lateness_penalty = 48.0
    lateness_exponent = 6
    # The look-ahead extrapolates a round's sum. Its gain grows with the task count, which reduces its noise.
    min_lookahead_gain = 0.8
    max_lookahead_gain = 1.2
    lookahead_gain_per_task = 0.01
    full_lookahead_progress = 0.35

    def __init__(
        self, weighting: Weighting, count_trained_records: Callable[[int], int] = lambda session_id: 0
    ) -> None:
        """`count_trained_records` returns a lower bound of the size of a session's running task."""
        super().__init__(weighting)
        self._count_trained_records = count_trained_records

    def is_rebase_due(
        self, update: AcceptedUpdate, base: AcceptedUpdate | None, newest: AcceptedUpdate | None
    ) -> bool:
        """Tell whether `update` is of a long task. `newest` is the last update in the newest version.

        Such a delta repeats the progress that the model has made since `base`. Its member therefore submits
        the difference from the newest version, which averages the trained weights with that version's.
        """
        if self._count_rounds(newest) - self._count_rounds(base) < self.min_rebased_round_count:
            return False
        work, stale_work = self._count_work(update, base).work, self._get_work_since(base)
        return (
            work >= self.min_rebased_share * (work + stale_work)
            and work * _count_updates_since(update, base) >= self.min_rebased_size_ratio * stale_work
        )

    def estimate_own_norm(self, update: AcceptedUpdate, base: AcceptedUpdate | None) -> float:
        """A rebased delta also contains the model's change, which must not make it an outlier."""
        if not update.rebased_version:
            return update.norm
        work = self._count_work(update, base).work
        return update.norm * max(work / (work + self._get_work_since(base)), self.min_rebased_share)

    def _decide_weight(
        self, update: AcceptedUpdate, base: AcceptedUpdate | None, counted: CountedWork
    ) -> WeightDecision:
        decision = super()._decide_weight(update, base, counted)
        if (outer_step := self._choose_outer_step(counted.work / decision.nominal_share)) is None:
            return decision
        lookahead_factor = outer_step.learning_rate * self._compute_later_lookahead(decision)
        return msgspec.structs.replace(decision, outer_step=outer_step, lookahead_factor=lookahead_factor)

    def _estimate_work(self, reported_work: float, task_count: int) -> float:
        """The update shows that a task can reach its size, however early the members' last tasks ended."""
        own_work = next(reversed(self._weighting.samples.values())).work
        min_work = min(reported_work, float(task_count * own_work))
        return max(super()._estimate_work(reported_work, task_count), min_work)

    def _measure_concurrency(
        self, update: AcceptedUpdate, base: AcceptedUpdate | None
    ) -> tuple[float, float]:
        """Raise an estimate that rests on short tasks. The session remembers only the original one."""
        concurrent_work, remembered_work = super()._measure_concurrency(update, base)
        peak = self._weighting.find_peak(min(base.update_number if base else 0, update.update_number - 1))
        max_work = (peak.task_count - 1) * self._compute_max_task_work(update)
        if concurrent_work < max_work:
            min_work = self._estimate_unlimited_work(update, base, peak.task_count - 1)
            concurrent_work = max(concurrent_work, min(min_work, max_work))
        return max(concurrent_work, self._estimate_first_concurrency(update, peak)), remembered_work

    def _compute_max_task_work(self, update: AcceptedUpdate) -> float:
        """Return the work of `update`, or if it was stopped, of its whole task up to the default size."""
        weighting = self._weighting
        record_count = min(weighting.tasks[update.session_id].record_count, DEFAULT_MAX_RECORDS)
        return weighting.samples[update.member_number].work * max(1.0, record_count / update.record_count)

    def _estimate_unlimited_work(
        self, update: AcceptedUpdate, base: AcceptedUpdate | None, task_count: int
    ) -> float:
        """Return the work of `task_count` other tasks: the updates since `base`, then the oldest that run.

        After a short task, the ledger limits a task's reported size to its member's largest update. Unless
        that limit is confirmed, the task counts as its report, up to the size of `update`. Each task also
        counts as at least the records that it has already trained.
        """
        weighting = self._weighting
        own_task, own_work = weighting.tasks[update.session_id], weighting.samples[update.member_number].work
        has_grown = update.record_count > self.max_task_growth * own_task.record_count
        reported_works = {
            session_id: weighting.compute_size(task) * task.reported_count / task.record_count
            for session_id, task in weighting.tasks.items()
            if task.reported_count
            and task is not own_task
            and (has_grown or not self._is_limit_confirmed(session_id, task))
        }
        max_task_work = self._compute_max_task_work(update)

        def estimate_task_work(session_id: int, task: Task) -> float:
            size = weighting.compute_size(task)
            trained_count = min(
                self._count_trained_records(session_id), task.reported_count or task.record_count
            )
            trained_work = min(max_task_work, size * trained_count / task.record_count)
            return max(trained_work, min(own_work, reported_works.get(session_id) or size))

        update_count = _count_updates_since(update, base)
        finished_work = self._get_work_since(base) * min(1.0, task_count / max(1, update_count))
        running_count = max(0, task_count - update_count)
        max_count = task_count if reported_works else running_count
        # This loop visits thousands of tasks for each update. One without a limit has trained at most its
        # size, so its progress matters only above `own_work`, and only if `max_task_work` allows more.
        max_plain_size = own_work if own_work < max_task_work else math.inf
        mean_work = weighting.get_mean_work_per_record()
        works = [
            estimate_task_work(session_id, task)
            if task.reported_count or (size := task.work or task.record_count * mean_work) > max_plain_size
            else (size if size < own_work else own_work)
            for session_id, task in itertools.islice(weighting.tasks.items(), max_count + 1)
            if task is not own_task
        ][:max_count]
        return max(finished_work + sum(works[:running_count]), sum(works))

    def _is_limit_confirmed(self, session_id: int, task: Task) -> bool:
        """Tell whether the session has had two updates, and `task` has not outgrown them."""
        update_count = len(self._weighting.concurrent_works.get(session_id, ()))
        return update_count >= 2 and task.reported_count != _OUTGROWN_RECORD_COUNT

    def _estimate_first_concurrency(self, update: AcceptedUpdate, peak: Peak) -> float:
        """Small tasks end first. So while all tasks have reached their reports, the largest is no limit."""
        weighting = self._weighting
        if update.session_id in weighting.concurrent_works or any(
            sample.work < sample.reported_work for sample in weighting.samples.values()
        ):
            return 0.0
        own_size = weighting.compute_size(weighting.tasks[update.session_id])
        work_per_record = min(weighting.get_mean_work_per_record(), self.max_assumed_tokens)
        max_work = (peak.task_count - 1) * DEFAULT_MAX_RECORDS * work_per_record
        return min(weighting.compute_size(peak) - own_size, float(max_work))

    def _get_remembered_work(self, update: AcceptedUpdate) -> float:
        """Earlier estimates may include tasks that ended early or never.

        So they count for at most the other members' largest updates, or else the tasks that run now.
        """
        weighting = self._weighting
        mean_work_per_record = weighting.get_mean_work_per_record()
        works = [
            sizes.max_record_count * weighting.work_per_record.get(number, mean_work_per_record)
            for number, sizes in weighting.member_sizes.items()
            if number != update.member_number
        ]
        other_count = max(len(weighting.member_sizes), len(weighting.concurrent_works)) - 1
        own_size = weighting.compute_size(weighting.tasks[update.session_id])
        running_work = weighting.compute_size(weighting.create_peak(0)) - own_size
        max_work = max(other_count * sum(works) / max(1, len(works)), running_work)
        return min(super()._get_remembered_work(update), max_work)

    def _choose_outer_step(self, nominal_work: float) -> OuterStep | None:
        """Return None for the lower momentum that the aggregator derives from the update's share.

        The learning rate follows the mean of recent updates, so that weights stay proportional to work. It
        starts higher, and falls as the momentum accumulates.
        """
        round_index = self._weighting.round_index
        works = [sample.work for sample in self._weighting.samples.values()]
        mean_work = sum(works) / len(works)
        mean_share = mean_work / nominal_work
        if (
            round_index == 0
            or mean_share > self.max_outer_step_share
            or max(works) > self.max_outer_step_size_ratio * mean_work
            or self._has_long_task(mean_share)
        ):
            return None
        final_rate = min(self.max_final_learning_rate, 1 - math.sqrt(mean_share))
        return OuterStep(self.momentum, final_rate + self.initial_rate_increase / round_index)

    def _has_long_task(self, mean_share: float) -> bool:
        """Tell whether an update was rebased recently, or one of few members is late with its first.

        A high momentum would move the model further from that member's data, and would then multiply the
        rebased delta, which reverses part of that movement.
        """
        weighting = self._weighting
        oldest_task = next(iter(weighting.tasks.values()))
        return (
            mean_share >= self.min_rebased_share and oldest_task.member_number not in weighting.samples
        ) or (
            weighting.rebased_round_index is not msgspec.UNSET
            and weighting.round_index < weighting.rebased_round_index + self.rebase_decay_round_count
        )

    def _compute_later_lookahead(self, decision: WeightDecision) -> float:
        """A round's first updates are few and have the oldest base versions, so they predict little."""
        progress = self._weighting.round_progress + decision.share
        gain = self.lookahead_gain_per_task / decision.nominal_share
        gain = min(max(gain, self.min_lookahead_gain), self.max_lookahead_gain)
        confidence = min(1.0, progress / self.full_lookahead_progress) ** 3
        return gain * confidence * max(0.0, 1 - progress) / progress

    def _compute_penalty_fraction(self, lateness: float) -> float:
        return lateness**self.lateness_exponent

    def _count_work(self, update: AcceptedUpdate, base: AcceptedUpdate | None) -> CountedWork:
        """The first member to state work had no limit, so it is compared with the second one now."""
        counted, statements = super()._count_work(update, base), self._weighting.statements
        if update.work and len(statements) == 1:
            [(member_number, (work, record_count))] = statements.items()
            new_statements = {update.member_number: (update.work, update.record_count)}
            if work > self._compute_max_work(new_statements, member_number, record_count):
                return msgspec.structs.replace(counted, discounted_member=member_number)
        return counted

    def _limit_work(self, update: AcceptedUpdate, base: AcceptedUpdate | None) -> int:
        """Leave the other members about half of the weight (journal/k38-stated-work.md)."""
        work, weighting = super()._limit_work(update, base), self._weighting
        statement = weighting.statements, update.member_number, update.record_count
        if work <= self._compute_max_work(*statement):
            return work
        own_count = max(
            1, sum(task.member_number == update.member_number for task in weighting.tasks.values())
        )
        peak_count = max(
            weighting.find_peak(base.update_number if base else 0).task_count, len(weighting.tasks)
        )
        task_count = max(peak_count, 1 + _count_updates_since(update, base))
        return math.ceil(min(work, self._compute_max_work(*statement, task_count / own_count - 1)))

    def _compute_max_work(
        self, statements: WorkStatements, member_number: int, record_count: int, other_task_count: float = 0.0
    ) -> float:
        """A task counts as the upper quartile of the others' statements. Those of empty texts are ignored."""
        statements = {number: (work, count) for number, (work, count) in statements.items() if work >= count}
        if not (works := sorted(scale_other_statements(statements, member_number, record_count))):
            return math.inf
        min_count = (
            self.min_task_limit if len(works) >= MIN_OTHER_MEMBER_COUNT else self.min_task_limit_among_few
        )
        return max(other_task_count, min_count) * works[3 * len(works) // 4]

    def _compute_share(
        self,
        update: AcceptedUpdate,
        base: AcceptedUpdate | None,
        work: int,
        concurrent_work: float,
        mean_stale_work: float,
    ) -> float:
        if update.rebased_version:  # It repeats no progress, so it needs no penalty for lateness.
            return work / (work + max(concurrent_work, self._get_work_since(base)))
        return super()._compute_share(update, base, work, concurrent_work, mean_stale_work)


def _count_updates_since(update: AcceptedUpdate, base: AcceptedUpdate | None) -> int:
    return update.update_number - 1 - (base.update_number if base else 0)
