"""Generates uneven workloads: client sizes over two orders of magnitude, Zipf sharing, mirrors and churn."""

import random
import unicodedata
from pathlib import Path

import msgspec
import numpy as np

from bodega.simulation.workload import (
    ClientSpec,
    Event,
    Phase,
    Schedule,
    format_client_name,
    write_client_texts,
    write_schedule,
)

_WORDS = ("archive", "café", "codex", "folio", "gazette", "naïve", "résumé", "scroll", "書籍", "volume")
_SIZE_RATIO = 100.0
_MIRROR_FRACTION = 0.08
_SLOW_FRACTION = 0.1
_DECOMPOSED_FRACTION = 0.2  # Of clients; they save their files in NFD.
_PHASES: tuple[Phase | None, ...] = (None, "training", "update_in_flight")


class WorkloadOptions(msgspec.Struct, frozen=True):
    client_count: int = 20
    record_count: int = 200_000  # Over all clients, before mirrors replace some files.
    shared_fraction: float = 1 / 3
    duration_seconds: float = 30.0  # Joins and faults fall into this time.
    lease_seconds: float = 5.0
    server_count: int = 3
    client_fault_fraction: float = 0.4
    has_server_faults: bool = True
    seed: int = 0


def generate_workload(directory: Path, options: WorkloadOptions) -> None:
    generator = random.Random(options.seed)
    directory.mkdir(parents=True, exist_ok=True)
    weights = np.array([_SIZE_RATIO ** generator.random() for _ in range(options.client_count)])
    sizes = np.maximum(1, options.record_count * weights / weights.sum()).astype(int).tolist()
    schedule = Schedule({}, [], options.lease_seconds, options.server_count)
    texts: list[str] = []
    for number, size in enumerate(sizes, start=1):
        if not texts or generator.random() >= _MIRROR_FRACTION:
            texts = generate_texts(
                generator, number, size, options.shared_fraction, options.record_count // 8
            )
        if generator.random() < _DECOMPOSED_FRACTION:
            texts = [unicodedata.normalize("NFD", text) for text in texts]
        name = format_client_name(number)
        write_client_texts(directory / f"{name}.jsonl", texts)
        training_seconds = options.duration_seconds * (1.0 if generator.random() < _SLOW_FRACTION else 0.4)
        schedule.clients[name] = ClientSpec(
            file=f"{name}.jsonl",
            training_delay_seconds_per_record=training_seconds / len(texts),
            records_per_update=min(20_000, max(1, len(texts) // generator.choice((3, 10, 30)))),
            clock_offset_seconds=generator.uniform(-300, 300),
        )
        schedule.events += _generate_client_events(generator, name, options)
    if options.has_server_faults:
        schedule.events += _generate_server_events(generator, schedule.get_server_names(), options)
    schedule.events.sort(key=lambda event: event.at_seconds)
    write_schedule(directory, schedule)


def generate_texts(
    generator: random.Random, client_number: int, record_count: int, shared_fraction: float, pool_size: int
) -> list[str]:
    """Mix the client's own records with draws from a common pool whose popularity follows Zipf's law."""
    texts = []
    for index in range(record_count):
        if generator.random() < shared_fraction:
            rank = int((pool_size + 1) ** generator.random())
            texts.append(f"Shared notice {rank}: {_spell_number(rank)}")
        else:
            texts.append(
                f"Record {index} of library {client_number}: {_spell_number(generator.getrandbits(32))}"
            )
    return texts


def _spell_number(number: int) -> str:
    mixed = number * 2_654_435_761
    return " ".join([_WORDS[(mixed >> shift) % len(_WORDS)] for shift in range(0, 32, 4)])


def _generate_client_events(generator: random.Random, name: str, options: WorkloadOptions) -> list[Event]:
    join_time = generator.choice((0.0, generator.uniform(0, options.duration_seconds / 2)))
    events = [Event(join_time, "client", "join", name)]
    if generator.random() < options.client_fault_fraction:
        fault, recovery = generator.choice(
            (("kill", None), ("kill", "restart"), ("pause", "resume"), ("disconnect", "reconnect"))
        )
        fault_time = join_time + generator.uniform(0.1, 0.35) * options.duration_seconds
        events.append(Event(fault_time, "client", fault, name, generator.choice(_PHASES)))
        if recovery is not None:
            recovery_time = fault_time + options.lease_seconds * generator.uniform(0.3, 2.0)
            keep_local_state = recovery != "restart" or generator.random() < 0.5
            events.append(Event(recovery_time, "client", recovery, name, keep_local_state=keep_local_state))
    return events


def _generate_server_events(
    generator: random.Random, servers: list[str], options: WorkloadOptions
) -> list[Event]:
    """Return faults of one server at a time, each followed by time to recover."""
    events = []
    start = generator.uniform(2, 4)
    while (end := start + generator.uniform(1, 5)) < options.duration_seconds:
        server = generator.choice(servers)
        groups = [[server], [other for other in servers if other != server]]
        generator.shuffle(groups)
        kill, restart = Event(start, "server", "kill", server), Event(end, "server", "restart", server)
        faults = [
            [kill, restart],
            [Event(start, "server", "pause", server), Event(end, "server", "resume", server)],
            [
                Event(start, "aggregator", "kill", "aggregator"),
                Event(end, "aggregator", "restart", "aggregator"),
            ],
        ]
        if len(servers) >= 3:
            partition = Event(start, "network", "partition", groups=groups, one_way=generator.random() < 0.5)
            faults.append([partition, Event(end, "network", "heal")])
            faults.append([kill, Event(start + 0.5, "server", "wipe", server), restart])
        events += generator.choice(faults)
        start = end + generator.uniform(3, 6)
    return events
