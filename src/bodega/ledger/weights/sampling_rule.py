"""The rule by which the ledger's leader assigns and limits samples (journal/sampled-uploads.md).

The noise that a round's samples add is proportional to the sum of divisor * share². So it does not depend on
the number of members if each update's divisor * share is constant. Nothing of this rule is in the log.
"""

import collections

from bodega.ledger.weights.weighting import Weighting
from bodega.protocol.model.sampled_blocks import SAMPLE_DIVISORS, Sampling


class SamplingRule:
    min_updates_per_block = 64  # In a round of equal shares.
    max_share_growth = 1.5  # From the assignment of a sample to the acceptance of its update.

    def __init__(self) -> None:
        self._assignment_counts = collections.Counter[int]()  # By divisor.

    def assign_sampling(self, weighting: Weighting, record_count: int, work: int) -> Sampling:
        """Return the sampling of an update that is about to be uploaded. `work` is 0 if it is not stated.

        Consecutive updates get consecutive offsets, so that all blocks get nearly the same weight.
        """
        update_count = _estimate_update_count(
            weighting, work or record_count * weighting.get_mean_work_per_record()
        )
        max_divisor = max(1, update_count // self.min_updates_per_block)
        divisor = max(divisor for divisor in SAMPLE_DIVISORS if divisor <= max_divisor)
        self._assignment_counts[divisor] += 1
        return Sampling(divisor, self._assignment_counts[divisor] % divisor)

    def is_divisor_allowed(self, divisor: int, nominal_share: float) -> bool:
        return divisor == 1 or divisor * nominal_share * self.min_updates_per_block <= self.max_share_growth


def _estimate_update_count(weighting: Weighting, work: float) -> int:
    """Return how many updates of this `work` the running tasks amount to, at most one each.

    The weight rule also counts tasks that have ended, so its share is at most the reciprocal. Unlike that
    share, this estimate follows the last tasks of a run, whose noise no later updates would average.
    """
    running, samples = weighting.create_peak(0), weighting.samples.values()
    mean_work = sum(sample.work for sample in samples) / len(samples) if samples else work
    running_work = min(weighting.compute_size(running), running.task_count * mean_work)
    return min(running.task_count, round(running_work / work))
