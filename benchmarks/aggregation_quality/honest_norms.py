"""How near honest updates of uneven members come to the outlier limits.

Each kind of member trains one task from the initial model. Its update is then checked after 0 to 3 members
of each kind have submitted theirs. The output has the largest norm over its limit, so 1 means a refusal.
"""

import argparse
import itertools
import json
from pathlib import Path

import language_models
import problems
import torch
from simulate import OutlierCheck, compute_norms

from bodega.ledger.weights.outliers import UpdateNorms
from bodega.protocol.model.outliers import NormLimits

# By problem: the rows of a short task, and the learning rates of AdamW and of SGD with momentum.
SETTINGS = {
    "least-squares": (256, 0.1, 0.01),
    "least-squares-near-zero": (256, 0.1, 0.01),
    "batch-norm": (256, 3e-3, 0.003),
    "recurrent": (256, 3e-3, 1.0),
    "text": (256, 1e-3, 0.01),
    "distilgpt2-f32": (8, 5e-5, 1e-4),
    "distilgpt2-lora": (8, 1e-3, 0.01),
}
LONG_RECORD_ROWS = 200
PROBE_FACTOR = (
    1e-9  # With `max_ratio` scaled by this, every update is refused, and the refusal has its limit.
)


def create_problem(name, data_directory, row_count):
    if name.partition("-")[0] in language_models.MODEL_NAMES:
        return language_models.create_problem(name, data_directory, row_count)
    problem = problems.create_problem(name.removesuffix("-near-zero"), data_directory, row_count)
    if name.endswith("-near-zero"):
        problem.initial_weights = {name: 1e-4 * values for name, values in problem.initial_weights.items()}
    return problem


def measure_norms(problem, record_count, rows_per_record):
    rows = problem.rows[: record_count * rows_per_record]
    update = problem.train_weights(problem.initial_weights, rows)
    for name in update.keys() - problem.buffer_names:
        update[name] -= problem.initial_weights[name]
    return record_count, rows.numel(), compute_norms(update, problem.buffer_names)


def compute_limit_fraction(problem, earlier_norms, norms):
    """Return the largest of the three norms, each as a fraction of its limit."""
    check, fractions = OutlierCheck(problem), []
    for member, other_norms in enumerate(earlier_norms, 1):
        check.submit_norms(member, other_norms)
    check.samples.state.limits = NormLimits(max_ratio=PROBE_FACTOR * NormLimits().max_ratio)
    for field in ("norm", "buffer_norm", "integer_norm"):
        fields = {"norm": 0.0, field: getattr(norms, field)}
        if outlier := check.rule.find_outlier(0, UpdateNorms(norms.record_count, norms.work, **fields)):
            fractions.append((round(PROBE_FACTOR * outlier.norm / outlier.max_norm, 3), field))
    return max(fractions)


def print_fractions(name, data_directory):
    record_count, adam_rate, sgd_rate = SETTINGS[name]
    problem, results = create_problem(name, data_directory, record_count * LONG_RECORD_ROWS), {}
    optimizers = {
        "adamw": problems.create_adam(adam_rate),
        "sgd": lambda parameters: torch.optim.SGD(parameters, sgd_rate, 0.9),
    }
    for optimizer, (length, row_count) in itertools.product(
        optimizers, [("short", 1), ("long", LONG_RECORD_ROWS)]
    ):
        problem.create_optimizer = optimizers[optimizer]
        results[f"{optimizer}-{length}"] = measure_norms(problem, record_count, row_count)
    model_norm = compute_norms(problem.initial_weights, problem.buffer_names)[0]
    print(json.dumps({"problem": name, "model_norm": model_norm, "records_tokens_norms": results}))
    for states_tokens, mixes_optimizers in itertools.product([True, False], [False, True]):
        kinds = {
            kind: UpdateNorms(record_count, token_count * states_tokens, *norms)
            for kind, (record_count, token_count, norms) in results.items()
        }
        worst_case = max(
            (
                *compute_limit_fraction(problem, [kinds[other]] * count, kinds[kind]),
                f"{kind} after {count} {other}",
            )
            for kind, other, count in itertools.product(kinds, kinds, range(4))
            if mixes_optimizers or kind.split("-")[0] == other.split("-")[0]
        )
        print(f"  {states_tokens=}, {mixes_optimizers=}:", *worst_case, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("problems", nargs="+", choices=SETTINGS)
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    arguments = parser.parse_args()
    for name in arguments.problems:
        print_fractions(name, arguments.data_directory)


if __name__ == "__main__":
    main()
