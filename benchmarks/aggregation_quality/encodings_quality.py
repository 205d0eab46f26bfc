"""Held-out loss with each encoding of uploads and downloads, beside that of exact ones.

It drives the production codecs (see encoded_run.py), weighting and folding. All variants of a seed share its
schedule and records. See language_models.py for the problems with pretrained models. Each line has a run's
held-out loss, and in the scenario `foreign` also the loss on the language of member 1.
"""

import argparse
import collections
import concurrent.futures
import itertools
import json
import multiprocessing
import time
from pathlib import Path

import language_models
import numpy as np
import problems
import simulate
from encoded_run import DEFAULT_VARIANT, EncodedRun


def measure_loss(case, variant, rule, seed, data_directory, create_run=EncodedRun):
    name, member_count, record_count, task_record_count, scenario = case.split(",")
    arguments = simulate.parse_arguments(
        ["--members", member_count, "--task-records", task_record_count, "--scenario", scenario]
    )
    arguments.seed, arguments.rule = seed, rule
    create_problem = problems.create_problem if name in problems.PROBLEMS else language_models.create_problem
    problem = create_problem(name, data_directory, int(record_count))
    rows = problem.rows[np.random.default_rng(seed).permutation(len(problem.rows))]
    if rule in simulate.SYNCHRONOUS_RULES:
        versions = enumerate(simulate.run_synchronous(problem, rows, arguments), 1)
        [(round_count, weights)] = collections.deque(versions, maxlen=1)
        return {"loss": round(problem.compute_loss(weights), 5), "rounds": round_count}
    run = create_run(problem, rows, arguments, variant)
    [weights] = collections.deque(run.iter_versions(), maxlen=1)
    result = {"loss": round(problem.compute_loss(weights), 5)}
    if scenario == "foreign":
        result["foreign_loss"] = round(problem.compute_loss(weights, run.foreign_held_out_rows), 5)
    return result | {
        "rounds": run.round_count,
        "refusals": len(run.refused_members),
        "updates_by_divisor": dict(sorted(run.divisor_counts.items())),
    }


def main(create_run=EncodedRun):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", metavar="PROBLEM,MEMBERS,RECORDS,TASK_RECORDS,SCENARIO")
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument(
        "--variants",
        nargs="+",
        default=["exact/exact", DEFAULT_VARIANT],
        metavar="UPLOAD/DOWNLOAD",
    )
    parser.add_argument("--rules", nargs="+", choices=simulate.RULES, default=["mean"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--processes", type=int, default=1)
    arguments = parser.parse_args()
    start_time = time.monotonic()
    context = multiprocessing.get_context("spawn")
    with concurrent.futures.ProcessPoolExecutor(arguments.processes, context) as pool:
        keys = itertools.product(arguments.cases, arguments.variants, arguments.rules, arguments.seeds)
        runs = {pool.submit(measure_loss, *key, arguments.data_directory, create_run): key for key in keys}
        for future in concurrent.futures.as_completed(runs):
            line = dict(zip(("case", "variant", "rule", "seed"), runs[future], strict=True)) | future.result()
            print(json.dumps(line | {"seconds": round(time.monotonic() - start_time)}), flush=True)


if __name__ == "__main__":
    main()
