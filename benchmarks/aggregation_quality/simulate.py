"""Held-out loss of the `mean` rule beside synchronous FedAvg and DiLoCo, at equal records.

A discrete-event simulation drives the ledger's weighting and the aggregator's folding.
"""

import argparse
import bisect
import collections
import heapq
import json
import math
from pathlib import Path

import numpy as np
from problems import PROBLEMS, RECORD_COUNT, create_problem, summarize_losses

from bodega.aggregation.folding import UpdateAccumulator
from bodega.codec.trimmed_norm import estimate_trimmed_norm
from bodega.ledger.weights.outlier_rule import OutlierRule
from bodega.ledger.weights.outliers import NormSamples, OutlierState, UpdateNorms
from bodega.ledger.weights.weight_rule import WeightRule
from bodega.ledger.weights.weighting import Weighting
from bodega.migrations.ledger.format_4_weights import Format4WeightRule
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.model.outliers import ModelNorms
from bodega.protocol.tensors import describe_tensors

SCENARIOS = {
    "staggered": "members start within one task's duration",
    "together": "members start at once, and their speeds differ by 1%",
    "spread": "speeds differ tenfold, and 10% of the tasks are lost with their member, whom another replaces",
    "foreign": "as spread, but member 1 stays, has the median speed, and trains Russian text",
    "skewed": "half of the members are three times slower, and their quarter of the text is in upper case",
    "mixed": "speeds differ tenfold, and tasks have a quarter to four times the records",
    "long": "member 1 has half of the text, in upper case and in records of LONG_RECORD_ROWS rows",
}
SYNCHRONOUS_RULES = {"fedavg": (1.0, 0.0), "diloco": (0.7, 0.9)}  # The outer learning rate and momentum.
RULES = ["mean", "previous", *SYNCHRONOUS_RULES]
LONG_RECORD_ROWS = 32
TOKENS_PER_ROW = 32
# With these attributes, WeightRule has the momentum, look-ahead and lateness penalty of release 0.4.0.
PREVIOUS_CONSTANTS = {
    "max_outer_step_share": 0.0,
    "lateness_exponent": 4,
    "max_lateness_penalty": Format4WeightRule.max_lateness_penalty,
}


def parse_arguments(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--problem", choices=PROBLEMS, default="least-squares")
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument("--rule", choices=RULES, default="mean")
    parser.add_argument(
        "--scenario", choices=SCENARIOS, default="staggered", help=str(SCENARIOS).replace("%", "%%")
    )
    parser.add_argument("--members", type=int, default=32)
    parser.add_argument("--records", type=int, default=RECORD_COUNT)
    parser.add_argument("--task-records", type=int, default=128)
    parser.add_argument("--prefetch", type=float, default=0.0, help="age of a loaded version, in tasks")
    parser.add_argument("--outlier", type=float, default=1.0, help="multiplies the deltas of member 1")
    parser.add_argument(
        "--work-unit", choices=["records", "tokens"], default="records", help="that members state"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--constants", type=json.loads, default={}, help="WeightRule's attributes, as JSON")
    parser.add_argument("--min-rebased-share", type=float, default=WeightRule.min_rebased_share)
    parser.add_argument("--min-task-limit", type=float, default=WeightRule.min_task_limit)
    parser.add_argument("--overstatement", type=int, default=1, help="multiplies the tokens of member 1")
    parser.add_argument("--long-fraction", type=float, default=0.5, help="of the text, in long records")
    parser.add_argument("--long-speedup", type=float, default=1.0, help="with 1, all members end together")
    return parser.parse_args(arguments)


def convert_to_upper_case(rows):
    return rows - 32 * ((rows >= ord("a")) & (rows <= ord("z")))


def iter_synchronous_rounds(rows, arguments):
    """Yield each round's tasks. With long records, the others train until member 1 has finished its task."""
    if arguments.scenario == "long":
        long_count = LONG_RECORD_ROWS * arguments.task_records
        for round_rows in rows.split(round(long_count / arguments.long_fraction)):
            long_rows, other_rows = round_rows.tensor_split([int(len(round_rows) * arguments.long_fraction)])
            yield [convert_to_upper_case(long_rows), *other_rows.chunk(arguments.members - 1)]
        return
    for round_rows in rows.split(arguments.task_records * arguments.members):
        tasks = list(round_rows.split(arguments.task_records))
        if arguments.scenario == "skewed":
            tasks[::4] = map(convert_to_upper_case, tasks[::4])
        yield tasks


def run_synchronous(problem, rows, arguments):
    rate, beta = SYNCHRONOUS_RULES[arguments.rule]
    weights = problem.initial_weights
    momentum = dict.fromkeys(weights, 0.0)
    for tasks in iter_synchronous_rounds(rows, arguments):
        results = [problem.train_weights(weights, task) for task in tasks]
        weights = weights.copy()
        for name, values in weights.items():
            mean = np.average([result[name] for result in results], 0, list(map(len, tasks))) - values
            momentum[name] = beta * momentum[name] + mean
            step = mean if name in problem.buffer_names else rate * (mean + beta * momentum[name])
            weights[name] = (values + step).astype(values.dtype)
        yield weights


def compute_norms(tensors, buffer_names):
    """Return the norms of the floats that are no buffers, of the buffers and of the integers."""
    squares = [0.0, 0.0, 0.0]
    for name, values in tensors.items():
        index = 2 if values.dtype.kind in "biu" else int(name in buffer_names)
        squares[index] += np.einsum("i,i->", values, values, dtype=float)
    return list(map(math.sqrt, squares))


class OutlierCheck:
    """The ledger's samples and its leader's rule."""

    def __init__(self, problem):
        self.samples, weights = NormSamples(OutlierState()), problem.initial_weights
        model_norm = compute_norms(weights, problem.buffer_names)[0]
        parameters = [values for name, values in weights.items() if name not in problem.buffer_names]
        norms = ModelNorms(model_norm, min(model_norm, estimate_trimmed_norm(parameters)))
        self.rule = OutlierRule(self.samples, describe_tensors(weights), norms)

    def submit_norms(self, member, norms):
        """Return the limit that `norms` exceed, or None."""
        outlier = self.rule.find_outlier(member, norms)
        self.samples.add_float_samples(member, norms)
        self.samples.add_integer_sample(member, norms)
        if outlier is None:
            self.samples.record_acceptance(norms.deltas)
        return outlier


class AsynchronousRun:
    """Every update is published as a version of its own."""

    def __init__(self, problem, rows, arguments):
        self.problem, self.rows, self.arguments = problem, rows, arguments
        self.random = np.random.default_rng(arguments.seed)
        self.weighting = Weighting()
        self.rule = WeightRule(self.weighting)
        vars(self.rule).update(
            PREVIOUS_CONSTANTS if arguments.rule == "previous" else {}, **arguments.constants
        )
        self.outliers = OutlierCheck(problem)
        self.refused_members = []
        self.events = []  # Of (time, member, task). No task means that the member starts one.
        self.durations = {}
        self.state = {}
        self.updates = [None]  # By update number.
        self.versions = [(-math.inf, 0, 0, problem.initial_weights)]  # Time, updates, records and weights.
        self.issued_count = 0
        self.member_row_counts = collections.Counter()
        if arguments.scenario == "foreign":
            split_rows = problem.read_foreign_rows().tensor_split([len(problem.held_out_rows)])
            self.foreign_held_out_rows, self.foreign_rows = split_rows
        self.must_wait = {}  # By member: whether it waits for its own update, as the client does.

    def iter_versions(self):
        for _ in range(self.arguments.members):
            self.add_member(self.random.random() if self.arguments.scenario == "staggered" else 0.0)
        while self.events:
            time, member, task = heapq.heappop(self.events)
            if task is None:
                self.start_task(time, member)
            elif self.is_task_lost(member):
                self.weighting.end_task(member)
                self.issued_count -= task[0]
                self.add_member(time)
            elif weights := self.finish_task(time, member, *task):  # A refused member stops.
                yield weights
                heapq.heappush(self.events, (time, member, None))

    def is_task_lost(self, member):
        has_churn = self.arguments.scenario in ("spread", "foreign") and not self.is_foreign(member)
        return has_churn and self.random.random() < 0.1

    def is_foreign(self, member):
        return (self.arguments.scenario, member) == ("foreign", 1)

    def add_member(self, time):
        member = len(self.durations) + 1
        is_spread = self.arguments.scenario in ("spread", "mixed", "foreign")
        self.durations[member] = 10 ** self.random.random() if is_spread else 1.0
        if self.is_foreign(member):
            self.durations[member] = 10**0.5
        if self.arguments.scenario == "skewed" and member % 2:
            self.durations[member] = 3.0
        if self.count_rows_per_record(member) > 1:
            self.durations[member] = (
                (1 / self.arguments.long_fraction - 1)
                / (self.arguments.members - 1)
                / self.arguments.long_speedup
            )
        heapq.heappush(self.events, (time, member, None))

    def count_rows_per_record(self, member):
        return LONG_RECORD_ROWS if (self.arguments.scenario, member) == ("long", 1) else 1

    def start_task(self, time, member):
        arguments = self.arguments
        size = (
            4.0 ** (member % 3 - 1) if arguments.scenario == "mixed" else self.count_rows_per_record(member)
        )
        row_count = min(int(size * arguments.task_records), len(self.rows) - self.issued_count)
        if arguments.scenario == "long":  # Each member has rows of its own.
            long_count = int(len(self.rows) * arguments.long_fraction)
            own_count = (
                long_count if member == 1 else (len(self.rows) - long_count) // (arguments.members - 1)
            )
            row_count = min(row_count, own_count - self.member_row_counts[member])
            self.member_row_counts[member] += row_count
        if not row_count:
            return
        self.issued_count += row_count
        del self.versions[: bisect.bisect_right(self.versions, (time - arguments.prefetch, math.inf)) - 1]
        base = self.download_version(member)
        self.weighting.start_task(
            member, "", member, math.ceil(row_count / self.count_rows_per_record(member))
        )
        jitter = self.random.lognormal(0, 0.01 if arguments.scenario == "together" else 0.2)
        end_time = time + self.durations[member] * size * jitter
        heapq.heappush(self.events, (end_time, member, (row_count, *base)))

    def download_version(self, member):
        """Return the last update number and the weights of the version that a task starts from."""
        _, update_count, _, weights = self.versions[-1 if self.must_wait.get(member) else 0]
        return update_count, weights

    def upload_delta(self, delta, update):
        """Return `delta` as the aggregator gets it, and its norms as the ledger gets them."""
        return delta, compute_norms(delta, self.problem.buffer_names)

    def fold_update(self, delta, weight):
        """Return the weights of the newest version."""
        accumulator = UpdateAccumulator(self.versions[-1][-1], self.state)
        accumulator.add_update(delta, weight, self.problem.buffer_names)
        weights, self.state = accumulator.compute_version()
        return weights

    def finish_task(self, time, member, row_count, base_update_number, base_weights):
        _, update_count, accepted_count, weights = self.versions[-1]
        rows = self.rows[accepted_count : accepted_count + row_count]
        if (self.arguments.scenario == "skewed" and member % 2) or self.count_rows_per_record(member) > 1:
            rows = convert_to_upper_case(rows)
        if self.is_foreign(member):
            rows = self.foreign_rows[self.member_row_counts[member] :][:row_count]
            self.member_row_counts[member] += row_count
        update = self.problem.train_weights(base_weights, rows)
        record_count = math.ceil(row_count / self.count_rows_per_record(member))
        work = row_count * TOKENS_PER_ROW if self.arguments.work_unit == "tokens" else 0
        work *= self.arguments.overstatement if member == 1 else 1
        accepted = AcceptedUpdate(update_count + 1, member, "", member, 0, record_count, b"", work=work)
        base = self.updates[base_update_number]
        if self.rule.is_rebase_due(accepted, base, self.updates[-1]):
            accepted.rebased_version = update_count
        for name, values in update.items():
            is_float = values.dtype.kind == "f"
            if name not in self.problem.buffer_names:
                values -= (weights if accepted.rebased_version and is_float else base_weights)[name]
            if is_float and member == 1:
                values *= self.arguments.outlier
        update, (accepted.norm, *other_norms) = self.upload_delta(update, accepted)
        norms = UpdateNorms(record_count, work, self.rule.estimate_own_norm(accepted, base), *other_norms)
        if self.outliers.submit_norms(member, norms):
            self.weighting.end_session(member)
            self.issued_count -= row_count
            self.refused_members.append(member)
            return None
        accepted.weight = weight = self.rule.add_update(accepted, base)[1]
        self.updates.append(accepted)
        self.must_wait[member] = weight.nominal_share > 0.1
        weights = self.fold_update(update, weight)
        self.versions.append((time, update_count + 1, accepted_count + row_count, weights))
        return weights


def measure_losses(arguments, create_run=AsynchronousRun):
    WeightRule.min_rebased_share = arguments.min_rebased_share
    WeightRule.min_task_limit = arguments.min_task_limit
    problem = create_problem(arguments.problem, arguments.data_directory, arguments.records)
    rows = problem.rows[np.random.default_rng(arguments.seed).permutation(len(problem.rows))]
    if arguments.scenario == "skewed":
        problem.held_out_rows[::4] = convert_to_upper_case(problem.held_out_rows[::4])
    task_count = math.ceil(len(rows) / arguments.task_records)
    run = create_run(problem, rows, arguments)
    if arguments.rule not in SYNCHRONOUS_RULES:
        versions = run.iter_versions()
    else:
        versions, task_count = run_synchronous(problem, rows, arguments), task_count // arguments.members
    stride = max(1, task_count // (16 if arguments.problem in ("text", "recurrent") else 1024))
    losses = [problem.compute_loss(problem.initial_weights)]
    for index, weights in enumerate(versions, 1):
        if index % stride == 0:
            losses.append(problem.compute_loss(weights))
    losses.append(problem.compute_loss(weights))
    if arguments.scenario == "long":
        problem.held_out_rows = convert_to_upper_case(problem.held_out_rows)
        return {
            "long_loss": round(problem.compute_loss(weights), 4),
            "other_loss": round(losses[-1], 4),
            "rebased_count": sum(bool(update.rebased_version) for update in run.updates[1:]),
            "refused_members": run.refused_members,
        }
    norm_ratios = {
        member: round(ratio, 1) for member, ratio in run.outliers.samples.compute_norm_ratios().items()
    }
    return summarize_losses(losses) | {"refused_members": run.refused_members, "norm_ratios": norm_ratios}


if __name__ == "__main__":
    print(json.dumps(measure_losses(parse_arguments())))
