"""The demo's workload: a client and the leading server are killed, and a client joins late."""

import random
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path

from bodega.cluster.initialize import ClusterOptions
from bodega.simulation.generator import generate_texts
from bodega.simulation.processes.results import Summary
from bodega.simulation.processes.runner import ScheduleRunner
from bodega.simulation.processes.simulate import simulate_workload
from bodega.simulation.workload import (
    LEADER_NAME,
    ClientSpec,
    Event,
    Schedule,
    format_client_name,
    write_client_texts,
    write_schedule,
)

_GENERATED_RECORD_COUNTS = (6000, 9000, 3000, 7000, 2000, 4000)
_LEASE_SECONDS = 3.0
_TRAINING_SECONDS = 10.0  # Per client, so that the faults fall into the run whatever its size.
_UPDATES_PER_CLIENT = 8


def generate_demo_corpus() -> list[list[str]]:
    generator = random.Random(0)
    return [
        generate_texts(generator, number, record_count, shared_fraction=0.5, pool_size=4000)
        for number, record_count in enumerate(_GENERATED_RECORD_COUNTS, start=1)
    ]


async def simulate_demo(
    client_texts: Sequence[list[str]], observe_runner: Callable[[ScheduleRunner], None]
) -> Summary:
    with tempfile.TemporaryDirectory(prefix="bodega-demo-") as name:
        _write_demo_workload(Path(name), client_texts)
        return await simulate_workload(Path(name), Path(name) / "output", ClusterOptions(), observe_runner)


def _write_demo_workload(directory: Path, client_texts: Sequence[list[str]]) -> None:
    """The killed client restarts after its lease has expired, so every record must be trained."""
    schedule = Schedule({}, [], _LEASE_SECONDS)
    for number, texts in enumerate(client_texts, start=1):
        name = format_client_name(number)
        write_client_texts(directory / f"{name}.jsonl", texts)
        distinct_count = max(1, len(set(texts)))
        schedule.clients[name] = ClientSpec(
            file=f"{name}.jsonl",
            training_delay_seconds_per_record=min(0.5, _TRAINING_SECONDS / distinct_count),
            records_per_update=min(10_000, 1 + distinct_count // _UPDATES_PER_CLIENT),
        )
        is_late = number == len(client_texts) > 1
        schedule.events.append(Event(6.0 if is_late else 0.0, "client", "join", name))
    schedule.events += [
        Event(2.5, "client", "kill", format_client_name(1), phase="training"),
        Event(4.0, "server", "kill", LEADER_NAME),
        Event(9.0, "client", "restart", format_client_name(1)),
        Event(10.0, "server", "restart", LEADER_NAME),
    ]
    write_schedule(directory, schedule)
