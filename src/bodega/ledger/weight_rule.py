"""The rule by which the ledger's leader weights an update, from cluster version 5.

The log has its decisions, so it may change in any release (journal/logged-decisions.md).
"""

import math

import msgspec

from bodega.ledger.format_4_weights import Format4WeightRule
from bodega.ledger.outliers import MIN_OTHER_MEMBER_COUNT
from bodega.ledger.stated_work import scale_other_statements
from bodega.ledger.weighting import WorkStatements
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.weights import CountedWork, OuterStep, WeightDecision


class WeightRule(Format4WeightRule):
    # Stated tokens count for as many of the others' tasks as run beside the update, but at least for these.
    min_task_limit = 6
    min_task_limit_among_few = 16  # If fewer than MIN_OTHER_MEMBER_COUNT other members have stated tokens.
    max_task_growth = 1.25  # Over a member's largest update. Tasks with a time limit vary by less.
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
        """After an early stop, the ledger limits a task's reported size to its member's largest update.

        That suits a time limit, but not a single stop. So a limit is no evidence in a session's first two
        tasks. Nor is any other, if `update` has exceeded its own limit by far.
        """
        concurrent_work, remembered_work = super()._measure_concurrency(update, base)
        weighting = self._weighting
        own_task, own_work = weighting.tasks[update.session_id], weighting.samples[update.member_number].work
        has_grown = update.record_count > self.max_task_growth * own_task.record_count
        is_first = update.session_id not in weighting.concurrent_works  # Later updates remember its estimate.
        peak = weighting.find_peak(min(base.update_number if base else 0, update.update_number - 1))
        max_work = (peak.task_count - 1) * own_work
        if concurrent_work >= max_work or not (has_grown or is_first):
            return concurrent_work, remembered_work
        running_work = sum(
            min(own_work, weighting.compute_size(task) * max(1, task.reported_count / task.record_count))
            for session_id, task in weighting.tasks.items()
            if task is not own_task and (has_grown or self._is_unproven(session_id))
        )
        round_count = weighting.round_index + weighting.round_progress - self._count_rounds(base)
        min_work = min(running_work + self._get_work_since(base) / max(1.0, round_count), float(max_work))
        if own_task.work or update.member_number not in weighting.work_per_record:
            # Otherwise `min_work` may rest on this member's long records alone.
            remembered_work = max(remembered_work, min_work)
        return max(concurrent_work, min_work), remembered_work

    def _is_unproven(self, session_id: int) -> bool:
        """Tell whether the session has had too few updates to show the size of its tasks."""
        return len(self._weighting.concurrent_works.get(session_id, ())) < 2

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
