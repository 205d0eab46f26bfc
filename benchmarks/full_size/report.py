"""Combines the machines' results into text: the figures of each window, and the outcome of the checks."""

import collections
import itertools
import math
from collections.abc import Sequence
from typing import Any

from benchmarks.full_size.checks import find_violations
from benchmarks.full_size.figures import Figures, describe_servers, describe_window
from benchmarks.full_size.results import MachineResult
from benchmarks.full_size.windows import Window, WindowSamples


def list_phases(results: list[MachineResult]) -> list[Window]:
    """The last phase of an unfinished run ends with the samples of the machine that was saved first."""
    start_times: dict[str, float] = {}
    for time, name in sorted((time, name) for result in results for name, time in result.phase_times.items()):
        start_times.setdefault(name, time)
    start_times.setdefault("end", min(max(result.usage.times, default=0.0) for result in results))
    return [
        Window(name, start_time, end_time)
        for (name, start_time), (_, end_time) in itertools.pairwise(start_times.items())
        if start_time < end_time
    ]


def summarize_run(results: list[MachineResult]) -> dict[str, Any]:
    plan, loads = results[0].plan, [result.load for result in results]
    missing_hosts = {*plan.server_hosts, *plan.load_hosts} - {result.name for result in results}
    return {
        "scale": (
            f"{len(plan.server_hosts)} servers and {plan.member_count:,} members, for which "
            f"{plan.trainer_count:,} train and {plan.production_trainer_count:,} decode; "
            f"{plan.parameter_count:,} parameters; tasks of {plan.model_options.records_per_task:,} records; "
            f"the index starts with {plan.preload_count:,} tags"
        ),
        "accepted_update_count": sum(len(load.tasks) for load in loads),
        "accepted_record_count": sum(task.record_count for load in loads for task in load.tasks),
        "finished_member_count": sum(member.is_complete for load in loads for member in load.members),
        "killed_member_count": sum(len(load.killed_numbers) for load in loads),
        "joiner_count": sum(len(load.joiner_numbers) for load in loads),
        "violations": find_violations(results),
        "errors": [error for part in (*results, *loads) for error in part.errors]
        + [f"no result of host {host}" for host in sorted(missing_hosts)],
    }


def format_figures(results: list[MachineResult], windows: list[Window]) -> str:
    """Return one table of all windows, and for each window its servers and what `status` reported."""
    samples = {window.name: WindowSamples(results, window) for window in windows}
    columns = {name: describe_window(part) for name, part in samples.items()}
    sections = [_format_table(_transpose_table(columns))]
    for name, part in samples.items():
        polls = [problems for time, problems in part.operator.problems if part.contains(time)]
        counts = collections.Counter(problem for problems in polls for problem in problems)
        lines = [f"{name}, from {part.start_time:.0f}:", _format_table(describe_servers(part))]
        lines += [f"In {count} of {len(polls)} polls: {problem}" for problem, count in counts.items()]
        sections.append("\n".join(lines))
    return "\n\n".join(sections)


def _transpose_table(columns: dict[str, Figures]) -> dict[str, Figures]:
    row_names = next(iter(columns.values()), ())
    return {row: {name: column[row] for name, column in columns.items()} for row in row_names}


def _format_table(rows: dict[str, Figures]) -> str:
    cells = [["", *next(iter(rows.values()), ())]]
    cells += [[name, *map(_format_numbers, row.values())] for name, row in rows.items()]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    return "\n".join(" | ".join(map(str.ljust, line, widths)).rstrip() for line in cells)


def _format_numbers(numbers: Sequence[float]) -> str:
    return " ".join(
        "-" if math.isnan(number) else f"{number:.0f}" if abs(number) >= 100 else f"{round(number, 3):.3g}"
        for number in numbers
    )
