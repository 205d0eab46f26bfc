"""Seeded schedules of a `mean` run in which every task moves the one weight from its value to 1.

    python -m tests.aggregation.mean_schedules SEED_COUNT

They drive the production weighting and folding. Each task starts from the newest version.
"""

import heapq
import random
import sys
from typing import NamedTuple

import numpy as np

from bodega.aggregation.folding import UpdateAccumulator
from bodega.ledger.weights.weight_rule import WeightRule
from bodega.ledger.weights.weighting import Weighting
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.simulation.history.mean_model import check_weights, is_mean_of_deltas
from bodega.simulation.history.report import CheckReport, Promise

ROUND_COUNT = 16  # Each has the work of one task of every member.
MAX_FINAL_ERROR = 0.1


class Member(NamedTuple):
    record_count: int
    tokens_per_record: int
    states_work: bool
    task_seconds: float


def create_members(generator):
    size_ratio, length_ratio, speed_ratio = (generator.choice([1, ratio]) for ratio in (16, 32, 10))
    stating_fraction, members = generator.choice([0, 0.5, 1, 1]), []
    for _ in range(generator.choice([1, 2, 2, 3, 3, 4, 5, 8, 12, 32])):
        size, length, slowdown = (
            ratio ** generator.random() for ratio in (size_ratio, length_ratio, speed_ratio)
        )
        states_work = generator.random() < stating_fraction
        members.append(Member(int(32 * size), int(100 * length), states_work, size * length * slowdown))
    return members


def run_schedule(seed):
    """Return the accepted updates, and the weight after each number of them."""
    generator, weighting = random.Random(seed), Weighting()
    members, rule = create_members(generator), WeightRule(weighting)
    start_spread, jitter, loss_probability = (
        generator.choice(pair) for pair in ((0, 1), (0.01, 0.2), (0, 0.1))
    )
    remaining_work = ROUND_COUNT * sum(member.record_count * member.tokens_per_record for member in members)
    # Of (time, member, base version). No base version means that the member has not started.
    events = sorted((start_spread * generator.random(), number, None) for number in range(len(members)))
    updates, models, state = [], [{"weight": np.zeros(1)}], {}
    while events:
        time, number, base_version = heapq.heappop(events)
        member = members[number]
        work = member.record_count * member.tokens_per_record
        if base_version is not None and generator.random() < loss_probability:
            weighting.end_session(number)
            remaining_work += work
        elif base_version is not None:
            update = AcceptedUpdate(
                len(models),
                number,
                "",
                number,
                base_version,
                member.record_count,
                b"",
                work=work * member.states_work,
            )
            base = updates[base_version - 1] if base_version else None
            if rule.is_rebase_due(update, base, updates[-1] if updates else None):
                update.rebased_version = base_version = len(updates)
            _, update.weight = rule.add_update(update, base)
            updates.append(update)
            accumulator = UpdateAccumulator(models[-1], state)
            accumulator.add_update({"weight": 1 - models[base_version]["weight"]}, update.weight)
            model, state = accumulator.compute_version()
            models.append(model)
        if remaining_work > 0:
            remaining_work -= work
            weighting.start_task(number, "", number, member.record_count)
            end_time = time + member.task_seconds * generator.lognormvariate(0, jitter)
            heapq.heappush(events, (end_time, number, len(updates)))
    return updates, [model["weight"] for model in models]


def check_schedule(seed):
    """Return the report, and the final weight's distance from 1."""
    updates, values = run_schedule(seed)
    report, error = CheckReport(), abs(values[-1][0] - 1)
    versions = [ModelVersion(number, b"", number) for number in range(len(values))]
    check_weights(report, updates, versions)
    deltas = [1 - values[update.base_version] for update in updates]
    report.require(
        Promise.P1, is_mean_of_deltas(values[-1], updates, deltas, versions), "not the weighted mean"
    )
    report.require(Promise.P1, error <= MAX_FINAL_ERROR, f"the weight ends at {values[-1][0]:.3f}")
    return report, error


if __name__ == "__main__":
    reports, errors = zip(*map(check_schedule, range(int(sys.argv[1]))), strict=True)
    failed_seeds = [seed for seed, report in enumerate(reports) if report.violation_count]
    print(f"error at p50, p99 and p100: {np.percentile(errors, [50, 99, 100]).round(4)}; {failed_seeds=}")
    sys.exit(bool(failed_seeds))
