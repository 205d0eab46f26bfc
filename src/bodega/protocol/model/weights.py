"""The weight that the ledger gives an update of a `mean` run, and the aggregator applies."""

import msgspec

# A task starts from a version with every update of its member whose nominal share is above this. Otherwise
# much of the model's progress would be missing from its start.
MAX_CONCURRENT_SHARE = 0.1


class OuterStep(msgspec.Struct, array_like=True, gc=False, frozen=True):
    """The outer optimizer's coefficients for one update. The ledger logs them from cluster version 5."""

    momentum: float
    learning_rate: float  # Scales the deltas of float tensors.


class UpdateWeight(msgspec.Struct, array_like=True, gc=False):
    """A round is a sequence of updates whose shares add up to about 1: one task of each training session."""

    nominal_share: float  # The update's work over the work that was in training with it, its own included.
    share: float  # Less than that if its base version is old.
    round_index: int
    round_progress: float  # The sum of the round's shares, up to and including this one.
    total_work: int  # Of the weighted updates, up to and including this one.
    # These scale the deltas, and the weight of the buffer values. Only release 0.2.0 recorded less than 1.
    clip_factor: float = 1.0
    buffer_clip_factor: float = 1.0
    # A version that ends with this update also holds this multiple of the round's sum so far, as an
    # estimate of what the rest of the round will add. The next version takes it out again.
    lookahead_factor: float = 0.0
    outer_step: OuterStep | None = None  # With None, aggregation/outer_step.py derives the coefficients.

    @property
    def ends_round(self) -> bool:
        return self.round_progress > 1 - 1e-6  # Shares that add up to 1 may round to less.

    @property
    def is_clipped(self) -> bool:
        return min(self.clip_factor, self.buffer_clip_factor) < 1


class CountedWork(msgspec.Struct, array_like=True, gc=False, frozen=True):
    work: int
    is_stated: bool  # Otherwise `work` is an estimate from the update's records.
    discounted_member: int | None = None  # The work that this member has stated so far stops counting.


class WeightDecision(msgspec.Struct, array_like=True, gc=False, frozen=True):
    """What a weight rule decides about an update. The UpdateWeight follows from it and the earlier shares."""

    counted: CountedWork
    nominal_share: float
    share: float
    lookahead_factor: float
    # The ledger stores these two estimates for later decisions.
    concurrent_work: float
    mean_stale_work: float
    outer_step: OuterStep | None = None
