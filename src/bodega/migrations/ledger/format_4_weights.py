"""The rule by which releases up to 0.4.0 weight an update (journal/aggregation-rule.md).

Every replica applies it to the log entries that have no decision, so its results must never change. The
arithmetic is IEEE 754 addition, multiplication and division in a fixed order. To tune the leader's rule,
override a method or an attribute in weight_rule.py.

A share depends on how much work ran concurrently, never on when a version was published.
"""

import math
import statistics

from bodega.ledger.weights.stated_work import MAX_PLAUSIBLE_TOKENS, scale_other_statements
from bodega.ledger.weights.weighting import Peak, Weighting
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.model.weights import CountedWork, UpdateWeight, WeightDecision


class Format4WeightRule:
    # An update whose base version lacks part of an earlier round repeats that part of its step. With a full
    # share it would make the model overshoot and oscillate wherever one task nearly converges. Among few
    # members each reduced update is a visible part of the data, so the penalty is the member count.
    min_lateness_penalty = 6.0
    max_lateness_penalty = 20.0
    # A base version's staleness counts as at most this multiple of the mean, and at least this fraction.
    typical_staleness_ratio = 1.3
    min_staleness_fraction = 0.25
    staleness_window_updates = 16
    min_estimate_progress = 0.3  # The mean of a round's first updates is noisy, so it is scaled down.
    # Other tasks count as at most this multiple of the largest recent update, whatever size they report.
    max_task_size_ratio = 4
    max_work_ratio = 64  # Of an update's stated work to the median of the other members' statements.
    min_token_limit = 2**10  # Per record. Members with empty texts must not limit the others.
    max_uncompared_tokens = 2**13  # Per record, until another member has stated work.

    def __init__(self, weighting: Weighting, rule_version: int = 4) -> None:
        """A `rule_version` below 4 has no limits on stated work and task sizes."""
        self._weighting = weighting
        self._rule_version = rule_version

    def add_update(
        self, update: AcceptedUpdate, base: AcceptedUpdate | None
    ) -> tuple[WeightDecision, UpdateWeight]:
        """Decide on `update`, and record the decision. `base` is the last update in its base version."""
        counted = self._count_work(update, base)
        self._weighting.record_work(update, counted, self._rule_version)
        decision = self._decide_weight(update, base, counted)
        return decision, self._weighting.record_shares(update, decision)

    def _decide_weight(
        self, update: AcceptedUpdate, base: AcceptedUpdate | None, counted: CountedWork
    ) -> WeightDecision:
        concurrent_work, remembered_work = self._measure_concurrency(update, base)
        mean_stale_work = self._weighting.mean_stale_work
        mean_stale_work += (self._get_work_since(base) - mean_stale_work) / self.staleness_window_updates
        nominal_work = counted.work + concurrent_work
        share = self._compute_share(update, base, counted.work, concurrent_work, mean_stale_work)
        lookahead_factor = self._compute_lookahead(update, share, nominal_work)
        return WeightDecision(
            counted, counted.work / nominal_work, share, lookahead_factor, remembered_work, mean_stale_work
        )

    def _count_work(self, update: AcceptedUpdate, base: AcceptedUpdate | None) -> CountedWork:
        """Without stated work, records count at the run's mean, so the share is their part of the records."""
        if work := self._limit_work(update, base) if update.work and self._rule_version >= 4 else update.work:
            return CountedWork(work, is_stated=True)
        work = math.ceil(update.record_count * self._weighting.get_mean_work_per_record())
        return CountedWork(work, is_stated=False)

    def _limit_work(self, update: AcceptedUpdate, base: AcceptedUpdate | None) -> int:
        """Return how much of the update's stated work counts, or 0 to weight it by its records."""
        work, record_count = update.work, update.record_count
        other_works = scale_other_statements(self._weighting.statements, update.member_number, record_count)
        if not other_works:
            return work if work <= self.max_uncompared_tokens * record_count else 0
        max_work = max(
            math.ceil(self.max_work_ratio * statistics.median_high(other_works)),
            self.min_token_limit * record_count,
        )
        return 0 if work > max(max_work, MAX_PLAUSIBLE_TOKENS * record_count) else min(work, max_work)

    def _measure_concurrency(
        self, update: AcceptedUpdate, base: AcceptedUpdate | None
    ) -> tuple[float, float]:
        """Return the most work that other sessions trained during this session's last tasks, and this one."""
        weighting = self._weighting
        peak = weighting.find_peak(min(base.update_number if base else 0, update.update_number - 1))
        # The order of the peaks may have changed with the mean work per record.
        peak = max(peak, weighting.peaks[-1], key=weighting.compute_size)
        task = weighting.tasks[update.session_id]
        other_work = max(0.0, weighting.compute_size(peak) - weighting.compute_size(task))
        estimate = remembered_work = self._estimate_work(other_work, peak.task_count - 1)
        if update.member_number in weighting.work_per_record and not task.work:
            # A member's first estimate may rest on its own long records alone, so it is not kept above
            # what the others have really submitted.
            submitted_work = sum(
                sample.work for number, sample in weighting.samples.items() if number != update.member_number
            )
            remembered_work = min(estimate, float(submitted_work))
        return max(self._get_remembered_work(update), estimate), remembered_work

    def _get_remembered_work(self, update: AcceptedUpdate) -> float:
        return max(self._weighting.concurrent_works.get(update.session_id, ()), default=0.0)

    def _compute_share(
        self,
        update: AcceptedUpdate,
        base: AcceptedUpdate | None,
        work: int,
        concurrent_work: float,
        mean_stale_work: float,
    ) -> float:
        nominal_work = work + concurrent_work
        stale_work, lateness = self._measure_staleness(base, concurrent_work, mean_stale_work)
        if self._rule_version >= 4 and stale_work < work:
            # Rounds of small tasks have passed during a large one, but less than one round of its own size.
            lateness = min(lateness, stale_work / work)
            stale_work = self._get_work_since(base)
        penalty = min(max(nominal_work / work, self.min_lateness_penalty), self.max_lateness_penalty)
        penalty *= self._compute_penalty_fraction(lateness)
        return work / max(nominal_work * (1 + penalty), work + stale_work)

    def _compute_penalty_fraction(self, lateness: float) -> float:
        return (lateness * lateness) * (lateness * lateness)

    def _measure_staleness(
        self, base: AcceptedUpdate | None, concurrent_work: float, mean_stale_work: float
    ) -> tuple[float, float]:
        """Return the work that the base version lacks, and how much of earlier rounds, from 0 to 1.

        A slow member's base counts as only typically old. Stability depends on the mean staleness, and
        weighting each update by its own would leave the data of slow members almost out of the model.
        """
        if not (own_work := self._get_work_since(base)):
            return 0.0, 0.0
        typical_work = (
            self.typical_staleness_ratio * max(mean_stale_work, concurrent_work)
            if concurrent_work
            else own_work
        )
        fraction = min(max(typical_work / own_work, self.min_staleness_fraction), 1.0)
        progress = self._weighting.round_progress
        missing_round_count = fraction * (self._weighting.round_index + progress - self._count_rounds(base))
        return fraction * own_work, min(max(missing_round_count - progress, 0.0), 1.0)

    def _compute_lookahead(self, update: AcceptedUpdate, share: float, nominal_work: float) -> float:
        """The first step is the largest, and a member that restarts without most of it would repeat it.

        In later rounds such a look-ahead makes the momentum unstable.
        """
        weighting = self._weighting
        if weighting.round_index or (progress := weighting.round_progress + share) >= 1:
            return 0.0
        running = weighting.create_peak(0)
        if (task := weighting.tasks[update.session_id]).update_id == update.update_id:
            unrated_record_count = running.unrated_record_count - task.unrated_record_count
            running = Peak(0, unrated_record_count, running.task_count - 1, running.work - task.work)
        running_work = self._estimate_work(weighting.compute_size(running), running.task_count)
        return min(1 - progress, running_work / nominal_work) / max(progress, self.min_estimate_progress)

    def _estimate_work(self, reported_work: float, task_count: int) -> float:
        """Scale what `task_count` tasks have reported by the fraction that recent tasks really trained."""
        samples = list(self._weighting.samples.values())
        min_work = 0.0
        max_work = self.max_task_size_ratio * task_count * max(sample.work for sample in samples)
        if (
            self._rule_version >= 4
        ):  # One member's large bound must not make the others' tasks count as small.
            samples = samples[:-1] or samples  # The last is the accepted update's own.
            min_work = min(reported_work, task_count * sum(sample.work for sample in samples) / len(samples))
        fraction = sum(sample.work for sample in samples) / sum(sample.reported_work for sample in samples)
        return min(max(fraction * reported_work, min_work), float(max_work))

    def _get_work_since(self, base: AcceptedUpdate | None) -> int:
        return self._weighting.total_work - (base.weight.total_work if base and base.weight else 0)

    def _count_rounds(self, last_update: AcceptedUpdate | None) -> float:
        """Return the rounds in the version that ends with `last_update`, its look-ahead included."""
        if last_update is None or (weight := last_update.weight) is None:
            return 0.0
        return weight.round_index + min(weight.round_progress * (1 + weight.lookahead_factor), 1.0)
