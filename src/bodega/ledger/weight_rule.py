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
from bodega.protocol.weights import CountedWork


class WeightRule(Format4WeightRule):
    # Stated tokens count for as many of the others' tasks as run beside the update, but at least for these.
    min_task_limit = 6
    min_task_limit_among_few = 16  # If fewer than MIN_OTHER_MEMBER_COUNT other members have stated tokens.
    # An update is rebased if it reaches all three (journal/k42-one-long-task.md).
    min_rebased_round_count = 1.99  # Rounds since its base version. Their shares may round to less than 2.
    min_rebased_share = 0.1  # Its part of the work since its base version.
    min_rebased_size_ratio = 4.0  # Its work over the mean work of the updates since its base version.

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
