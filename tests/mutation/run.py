"""The mutation run: python -m tests.mutation.run [--jobs N] [PATTERN ...]

It runs each test once to learn which mutants would change it. Then it runs each mutant against those
tests, fastest first, in a fork. It fails if a mutant survives that harmless.toml does not explain,
or if that file names a mutant that does not exist.
Only tests that run the servers in their own process can see a mutant.
"""

import argparse
import collections
import json
import os
import shutil
import signal
import sys
import tempfile
import time
import tomllib
from pathlib import Path

import pytest
from _pytest.runner import runtestprotocol

from tests.mutation.mutants import ROOT, SWITCH, install_mutants

TEST_PATHS = [
    *(f"tests/{name}" for name in ("raft", "ledger", "shard", "index", "store", "aggregation", "durability")),
    *(
        f"tests/simulation/test_{name}.py"
        for name in (
            "attestation_scenarios",
            "consensus_scenarios",
            "deterministic",
            "restore",
            "slow_stores",
            "store_scenarios",
        )
    ),
]
# These plant bugs of their own, or run no code of the product in the test's process.
EXCLUDED_TESTS = (
    "not planted and not restart_model and not kernel_cache and not warmup and not seed_determines"
)
# These are slow but kill the most, so they run directly after the tests within --seconds-per-mutant.
ESSENTIAL_TESTS = ("tests/durability/", "test_random_fault_schedules")
_BASELINE_TIMEOUT_SECONDS = 600
_CLEANUP_SECONDS = 5


class MutationRun:
    """A pytest plugin that replaces the loop over the collected tests."""

    def __init__(self, options):
        self._options = options
        self.unexplained_count = 0

    def pytest_runtestloop(self, session):
        if session.testsfailed:
            raise session.Interrupted("collection failed")
        self._session = session
        harmless = read_harmless_mutants()
        tests_by_mutant = self._run_baseline(harmless)
        numbers = [n for n, name in enumerate(SWITCH.names) if self._is_selected(name)]
        # A survivor costs the most time, so one that is known to be harmless runs only on request.
        skipped = {n for n in numbers if SWITCH.names[n] in harmless and not self._options.include_harmless}
        tasks = [(n, tests_by_mutant[n]) for n in numbers if n not in skipped]
        counts = collections.Counter(harmless=len(skipped))
        for (number, tests), result in self._run_forks(self._run_mutant, tasks):
            name, outcome = SWITCH.names[number], result or "killed"  # No result: the fork crashed.
            if outcome == "survived" and name in harmless:
                outcome = "harmless"
            elif outcome == "survived":
                print(f"SURVIVED ({len(tests)} tests reach it): {name}", flush=True)
            elif name in harmless:
                print(f"listed as harmless, but {outcome}: {name}", flush=True)
            counts[outcome] += 1
        for name in sorted(filter(self._is_selected, harmless.keys() - SWITCH.names)):
            print(f"listed as harmless, but no longer in the code: {name}")
            self.unexplained_count += 1
        print(f"{len(numbers)} mutants: {dict(counts)}")
        self.unexplained_count += counts["survived"]
        return True

    def _is_selected(self, name):
        return not self._options.patterns or any(pattern in name for pattern in self._options.patterns)

    def _run_baseline(self, harmless):
        """Return, by mutant, the (seconds, test) that reach it, in the order to run them.

        Only a harmless mutant skips the slow tests. Otherwise the machine's load would decide what survives.
        """
        items, reaching_tests = self._session.items, collections.defaultdict(list)
        chunks = [range(start, min(start + 8, len(items))) for start in range(0, len(items), 8)]
        for chunk, results in self._run_forks(self._trace_tests, chunks):
            for index, result in zip(chunk, results or [None] * len(chunk), strict=True):
                if result is None:
                    print(f"FAILS WITHOUT A MUTANT: {items[index].nodeid}", flush=True)
                    self.unexplained_count += 1
                    continue
                for number in result["reached"]:
                    reaching_tests[number].append((result["seconds"], index))
        selected_tests = collections.defaultdict(list)
        for number, tests in reaching_tests.items():
            total_seconds, slow_tests = 0.0, []
            for seconds, index in sorted(tests):
                item = items[index]
                is_essential = any(part in item.nodeid for part in ESSENTIAL_TESTS)
                if is_essential or total_seconds < self._options.seconds_per_mutant:
                    selected_tests[number].append((seconds, item))
                elif SWITCH.names[number] not in harmless:
                    slow_tests.append((seconds, item))
                total_seconds += seconds
            selected_tests[number] += slow_tests
        return selected_tests

    def _trace_tests(self, indexes):
        signal.alarm(_BASELINE_TIMEOUT_SECONDS)
        results = []
        for index in indexes:
            SWITCH.reached_numbers.clear()
            start_time = time.monotonic()
            has_passed = run_test(self._session.items[index])
            result = {"seconds": time.monotonic() - start_time, "reached": sorted(SWITCH.reached_numbers)}
            results.append(result if has_passed else None)
        return results

    def _run_mutant(self, task):
        SWITCH.active_number, tests = task
        for seconds, item in tests:
            signal.alarm(10 + round(4 * seconds))
            if not run_test(item):
                return "killed"
        return "survived"

    def _run_forks(self, function, tasks):
        """Yield (task, result) as the forks end. A timeout is the result "timed out"."""
        running, pending = {}, collections.deque(tasks)
        while running or pending:
            while pending and len(running) < self._options.jobs:
                task, directory = pending.popleft(), Path(tempfile.mkdtemp(prefix="mutant-"))
                if not (pid := os.fork()):
                    self._run_in_fork(function, task, directory)
                running[pid] = task, directory
            task, directory = running.pop(os.wait()[0])
            result_path = directory / "result.json"
            result = json.loads(result_path.read_text()) if result_path.exists() else None
            shutil.rmtree(directory, ignore_errors=True)
            yield task, None if result == "timed out" and function == self._trace_tests else result

    def _run_in_fork(self, function, task, directory):
        result_path = directory / "result.json"

        def interrupt_test(*_):
            result_path.write_text(json.dumps("timed out"))
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(_CLEANUP_SECONDS)
            raise KeyboardInterrupt

        try:
            signal.signal(signal.SIGALRM, interrupt_test)
            for descriptor in (1, 2):
                os.dup2(os.open(os.devnull, os.O_WRONLY), descriptor)
            self._session.config._tmp_path_factory._basetemp = directory
            result = function(task)
            if not result_path.exists():
                result_path.write_text(json.dumps(result))
        finally:
            os._exit(0)


def run_test(item):
    return not any(report.failed for report in runtestprotocol(item, log=False))


def read_harmless_mutants():
    groups = tomllib.loads(Path(__file__).with_name("harmless.toml").read_text())["harmless"]
    return {name: group["reason"] for group in groups for name in group["mutants"]}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", help="run the mutants whose names contain one of these")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--tests", nargs="+", default=TEST_PATHS)
    parser.add_argument("--seconds-per-mutant", type=float, default=15.0)
    parser.add_argument("--include-harmless", action="store_true")
    options = parser.parse_args()
    sys.path.insert(0, str(ROOT.parent))
    install_mutants()
    run = MutationRun(options)
    arguments = [
        "-q",
        "-s",
        "--tb=no",
        "-p",
        "no:cacheprovider",
        "-p",
        "no:faulthandler",
        "-k",
        EXCLUDED_TESTS,
        *options.tests,
    ]
    return int(pytest.main(arguments, plugins=[run]) != pytest.ExitCode.OK or run.unexplained_count > 0)


if __name__ == "__main__":
    sys.exit(main())
