"""Resets a tensor's momentum when a round's step opposes it. Not adopted: journal/outlier-refusal.md.

    momentum_reset.py [--reset] [OPTIONS]

Without other options, every task moves the weights from 0 to 1, and this prints how far from 1 the model
ends. With them, it runs benchmarks/aggregation_quality/simulate.py, whose directory must be on PYTHONPATH.
"""

import itertools
import sys

import numpy as np
import simulate

from bodega.aggregation import folding


class FixedPointProblem:
    buffer_names = ()

    def __init__(self):
        self.initial_weights = {"weight": np.zeros(1, np.float32)}

    def train_weights(self, weights, rows):
        return {"weight": np.ones(1, np.float32)}


def enable_reset():
    apply_total = folding._FloatTensor.apply_total

    def apply_total_with_reset(tensor, beta, share, ends_round):
        old_momentum = tensor._momentum
        apply_total(tensor, beta, share, ends_round)
        if ends_round and beta and old_momentum is not None:
            round_sum = tensor._momentum / beta - old_momentum
            if round_sum @ old_momentum < 0:
                tensor._momentum = None

    folding._FloatTensor.apply_total = apply_total_with_reset


def print_fixed_point_errors():
    scenarios = ("staggered", "together", "spread", "mixed")
    for prefetch, round_count in itertools.product((0, 1), (4, 16)):
        errors = []
        for scenario, member_count, seed in itertools.product(scenarios, (2, 3, 5, 12, 32), range(3)):
            options = f"--scenario {scenario} --members {member_count} --seed {seed} --prefetch {prefetch}"
            rows = range((224 if scenario == "mixed" else 128) * member_count * round_count)
            run = simulate.AsynchronousRun(
                FixedPointProblem(), rows, simulate.parse_arguments(options.split())
            )
            *_, weights = run.iter_versions()
            errors.append(abs(weights["weight"][0] - 1))
        print(f"{prefetch=} {round_count=}: median {np.median(errors):.3f}, max {max(errors):.3f}")


if __name__ == "__main__":
    if "--reset" in sys.argv:
        sys.argv.remove("--reset")
        enable_reset()
    if sys.argv[1:]:
        print(simulate.measure_losses(simulate.parse_arguments()))
    else:
        print_fixed_point_errors()
