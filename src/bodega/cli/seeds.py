"""The simulate-seeds command."""

import collections
import concurrent.futures
import functools
import gc
import os
import sys
from typing import TextIO

import click

from bodega.cli.options import json_option, print_json, print_progress
from bodega.shard.warmup import compile_kernels
from bodega.simulation.deterministic.restores import run_restore_seed
from bodega.simulation.deterministic.runner import RunResult, run_seed

_PROGRESS_INTERVAL = 500
_COLLECTION_THRESHOLD = 500_000  # With the default one, garbage collection takes 12% of a seed's CPU time.


def _run_and_collect(has_restore: bool, seed: int, log_stream: TextIO | None = None) -> RunResult:
    result = (run_restore_seed if has_restore else run_seed)(seed, log_stream)
    gc.collect()  # The simulated disks of one seed hold over 1,000 file descriptors.
    return result


@click.command()
@click.option("--first", "first_seed", type=int, default=0, show_default=True)
@click.option("--count", "seed_count", type=click.IntRange(min=1), default=100, show_default=True)
@click.option("--jobs", "job_count", type=click.IntRange(min=1), help="Default: one per core.")
@click.option("--log", "prints_log", is_flag=True, help="Run in this process, and print every log line.")
@click.option(
    "--restore", "has_restore", is_flag=True, help="Back up during the faults, then run a restore too."
)
@json_option
def run_seeds(
    first_seed: int,
    seed_count: int,
    job_count: int | None,
    prints_log: bool,
    has_restore: bool,
    as_json: bool,
) -> None:
    """Run the servers and clients in the deterministic simulator under random faults, once per seed."""
    compile_kernels()
    gc.freeze()
    gc.set_threshold(_COLLECTION_THRESHOLD)
    run_one = functools.partial(_run_and_collect, has_restore)
    seeds = range(first_seed, first_seed + seed_count)
    failures: dict[int, list[str]] = {}
    seed_counts: collections.Counter[str] = collections.Counter()
    with concurrent.futures.ProcessPoolExecutor(job_count or len(os.sched_getaffinity(0))) as pool:
        results = (run_one(seed, sys.stderr) for seed in seeds) if prints_log else pool.map(run_one, seeds)
        for finished_count, result in enumerate(results, start=1):
            seed_counts.update(result.counters.keys())
            if result.failures:
                failures[result.seed] = result.failures
                print_progress(f"seed {result.seed} failed: {result.failures[0]}")
            if finished_count % _PROGRESS_INTERVAL == 0:
                print_progress(f"{finished_count} of {seed_count} seeds done")
    if as_json:
        print_json({"seed_count": seed_count, "failures": failures, "seeds_by_branch": seed_counts})
    else:
        for branch, count in sorted(seed_counts.items()):
            click.echo(f"{count:>8} seeds reached {branch}")
        click.echo(f"{seed_count - len(failures)} seeds passed, {len(failures)} failed: {list(failures)}")
    sys.exit(1 if failures else 0)
