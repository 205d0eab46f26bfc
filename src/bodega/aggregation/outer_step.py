"""The coefficients of the `mean` rule: rounds of FedAvg with Nesterov momentum, without a barrier.

With D the sum of share * delta over a round, and M the momentum at its start, the round adds
(1 + beta) * D + beta * M to the weights, and leaves the momentum beta * (D + M).

A member that finishes early in a round must not start from weights that lack most of it: it would repeat
the work of the others, and the model would overshoot. So a version holds the weights plus a *look-ahead*:
the step that the running tasks are expected to add, estimated from the round's updates so far. The
look-ahead is taken out again before the next update is added. journal/aggregation-rule.md has the figures.
"""

from bodega.protocol.weights import UpdateWeight

MOMENTUM = 0.7


def get_momentum(weight: UpdateWeight) -> float:
    """Return beta. The first round has none: if one task nearly converges, that round reaches the optimum."""
    return min(MOMENTUM, round(1 - weight.share**0.5, 1)) if weight.round_index else 0.0


def compute_lookahead_factors(weight: UpdateWeight) -> tuple[float, float]:
    """Return the factors of D and of M in the look-ahead of a version that ends with this update."""
    beta = get_momentum(weight)
    return weight.extrapolation * (1 + beta), weight.pending_share * beta


def compute_buffer_fraction(weight: UpdateWeight) -> float:
    """Return how far a buffer moves toward the update's value. The first round gives the exact mean."""
    window = weight.round_progress if weight.round_index == 0 else max(0.5, weight.share)
    return weight.buffer_clip_factor * weight.share / window
