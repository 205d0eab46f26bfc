"""The coefficients of the `mean` rule: rounds of FedAvg with Nesterov momentum, without a barrier.

With D the sum of learning rate * share * delta over a round, and M the momentum at its start, the round adds
(1 + beta) * D + beta * M to the weights, and leaves the momentum beta * (D + M). Each update adds its
share of that at once. The ledger keeps the momentum stable by reducing the shares of late updates.
"""

import math

from bodega.protocol.model.weights import UpdateWeight

MAX_DERIVED_MOMENTUM = 0.7
_MAX_MOMENTUM_SHARE = 0.4


def get_learning_rate(weight: UpdateWeight) -> float:
    return weight.outer_step.learning_rate if weight.outer_step else 1.0


def get_momentum(weight: UpdateWeight) -> float:
    """Return beta. If the ledger has logged none, it is derived as in release 0.4.0.

    The first round has none: if one task nearly converges, that round reaches the optimum. Momentum
    multiplies the step by up to 1 / (1 - beta), which must not exceed the square root of the member count,
    by which averaging has reduced the noise. With one or two members it only adds noise. Rounding lets most
    consecutive updates share one beta.
    """
    if weight.outer_step:
        return weight.outer_step.momentum
    if weight.round_index == 0 or weight.nominal_share > _MAX_MOMENTUM_SHARE:
        return 0.0
    return min(MAX_DERIVED_MOMENTUM, round(1 - math.sqrt(weight.nominal_share), 1))
