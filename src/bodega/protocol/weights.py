"""The weight that the ledger gives an update of a `mean` run, and the aggregator applies."""

import msgspec

_MIN_ESTIMATE_PROGRESS = 0.7  # The mean of a round's first updates is noisy, so the estimate is scaled down.


class UpdateWeight(msgspec.Struct, array_like=True, gc=False):
    """A round is a sequence of updates whose shares add up to about 1: one task of each training session."""

    share: float  # The update's records over the records that were trained concurrently, its own included.
    round_index: int
    round_progress: float  # The sum of the round's shares, up to and including this one.
    pending_share: float  # The shares that running tasks are expected to add to this round.
    total_record_count: int  # Of the weighted updates, up to and including this one.
    clip_factor: float = 1.0  # Scales the deltas.
    buffer_clip_factor: float = 1.0  # Scales the weight of the buffer values.

    @property
    def ends_round(self) -> bool:
        return self.round_progress > 1 - 1e-6  # Shares that add up to 1 may round to less.

    @property
    def extrapolation(self) -> float:
        """The step that the running tasks are expected to add, as a multiple of the round's step so far."""
        return self.pending_share / max(self.round_progress, _MIN_ESTIMATE_PROGRESS)

    @property
    def predicted_round_count(self) -> float:
        """How many rounds a version that ends with this update contains, its look-ahead included."""
        return self.round_index + (1.0 if self.ends_round else self.round_progress * (1 + self.extrapolation))

    @property
    def is_clipped(self) -> bool:
        return min(self.clip_factor, self.buffer_clip_factor) < 1
