"""How a ledger replica's start, snapshot and lookups depend on the length of its history.

Writes the updates of a `mean` run of 4,000 members, whose sessions last 10 hours, through the production
database; all but the last few segments bypass SQLite. At each size it reopens
the production state machine with a cold page cache.
"""

import argparse
import asyncio
import contextlib
import hashlib
import json
import os
import random
import shutil
import statistics
import tempfile
import time
from pathlib import Path

from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.ledger.history import UpdateEntry
from bodega.ledger.service import LedgerService
from bodega.ledger.storage.segments import MODELS, UPDATES
from bodega.protocol.config import NodeConfig
from bodega.protocol.history import HistoryMark
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelSlice, ModelVersion
from bodega.protocol.model.weights import UpdateWeight
from bodega.runtime.config_file import read_config_file
from bodega.transport.service import ServiceContext
from bodega.transport.tls import create_runtime

MEMBER_COUNT = 4000
UPDATES_PER_SESSION = 1200
UPDATES_PER_VERSION = 32
UPDATES_PER_CHECKPOINT = 65_536
LOOKUP_COUNT = 1000
STORES = ("server-11-store", "server-12-store")


def create_entry(number):
    task_number, member = divmod(number, MEMBER_COUNT)
    first_task_number = max(0, task_number - (task_number + member) % UPDATES_PER_SESSION)
    session_id = 1 + first_task_number * MEMBER_COUNT + member
    digest = hashlib.blake2b(number.to_bytes(8), digest_size=33).digest()
    share = 1 / (
        MEMBER_COUNT + number % 997 / 7
    )  # Digests and floats must not compress better than real ones.
    update = AcceptedUpdate(
        update_number=number,
        session_id=session_id,
        update_id=f"{session_id}-{task_number}",
        member_number=member,
        base_version=number // UPDATES_PER_VERSION,
        record_count=4096,
        digest=digest,
        norm=1000 * share,
        weight=UpdateWeight(share, 0.9 * share, task_number, member * share, 4096 * number),
        receipt_stores=STORES,
        work=2**20,
    )
    return UpdateEntry(update, number, HistoryMark(2**52, number))


def create_model(version):
    slices = (ModelSlice(bytes(32), 2**20, STORES, bytes(32), STORES),)
    return ModelVersion(version, bytes(32), version * UPDATES_PER_VERSION + 1, slices=slices)


def create_rows(table, numbers):
    return list(map(create_entry if table is UPDATES else create_model, numbers))


async def preload_segments(service, update_count):
    """Write whole segments directly. That is several times faster than through SQLite."""
    database, live, segments = service._database, service._state.live, service._database.segments
    while (numbers := segments.manifest.get_next_numbers(UPDATES)).stop <= update_count:
        await database._save_manifest(await segments.write_segment(UPDATES, create_rows))
        while manifest := await segments.merge_key_runs():
            await database._save_manifest(manifest)
        live.update_count = numbers[-1]
    version_count = live.update_count // UPDATES_PER_VERSION
    while (versions := segments.manifest.get_next_numbers(MODELS)).stop <= version_count:
        await database._save_manifest(await segments.write_segment(MODELS, create_rows))
    for version in range(versions.start, version_count):
        database.add_model(create_model(version))


async def extend_history(service, update_count):
    database, live = service._database, service._state.live
    sealing_seconds, first_count = 0.0, live.update_count
    for number in range(first_count + 1, update_count + 1):
        live.update_count = live.position = number
        database.add_update(entry := create_entry(number))
        live.count_update(entry.update)
        if number % UPDATES_PER_VERSION == 1:
            live.model = create_model(number // UPDATES_PER_VERSION)
            database.add_model(live.model)
        if number % UPDATES_PER_CHECKPOINT == 0 or number == update_count:
            await service.save_checkpoint()
            sealing_seconds -= time.process_time()
            await database.seal_rows()
            sealing_seconds += time.process_time()
    return {"sealing_cpu_microseconds": 1e6 * sealing_seconds / (update_count - first_count)}


def measure_lookups(service, update_count):
    """Ask for the verdicts of random accepted updates, and of unknown ones of the same expired sessions."""
    figures = {}
    for kind, suffix in (("accepted", ""), ("unknown", "x")):
        durations = []
        for number in random.Random(kind).sample(range(1, update_count), LOOKUP_COUNT):
            update, start_time = create_entry(number).update, time.perf_counter()
            verdict = service._state.find_verdict(
                update.session_id, update.member_number, update.update_id + suffix
            )
            durations.append(1000 * (time.perf_counter() - start_time))
            if verdict.update_number != (0 if suffix else number):
                raise RuntimeError(f"update {number} with {suffix=} has {verdict}")
        figures |= {f"{kind}_median_ms": statistics.median(durations), f"{kind}_max_ms": max(durations)}
    return figures


def evict_files(directory):
    for path in directory.iterdir():
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


async def measure_sizes(directory, update_counts):
    cluster = initialize_cluster(directory / "cluster", ClusterOptions())
    config = read_config_file(cluster.path / "nodes/server-1/node.toml", NodeConfig)
    context = ServiceContext("", config, create_runtime(config.tls), None, directory, directory)

    @contextlib.contextmanager
    def record_seconds(name):
        start_time = time.perf_counter()
        yield
        figures[name] = time.perf_counter() - start_time

    for update_count in update_counts:
        (state_directory := directory / str(update_count)).mkdir()
        service = await LedgerService.open(context, state_directory)
        await preload_segments(service, update_count - 3 * UPDATES_PER_CHECKPOINT)
        figures = {"update_count": update_count} | await extend_history(service, update_count)
        await service.close()
        figures["bytes_per_update"] = (
            sum(path.stat().st_size for path in state_directory.iterdir()) / update_count
        )
        for _ in range(3):
            evict_files(state_directory)
            (export_directory := directory / "export").mkdir()
            with record_seconds("start_seconds"):
                service = await LedgerService.open(context, state_directory)
            with record_seconds("snapshot_seconds"):
                await service.export_snapshot(export_directory)
            figures |= measure_lookups(service, update_count)
            with record_seconds("audit_seconds"):
                await service.compute_state_digest()
            await service.close()
            shutil.rmtree(export_directory)
            print(json.dumps({name: round(value, 3) for name, value in figures.items()}), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("update_counts", type=int, nargs="*", default=[10**6, 30 * 10**6])
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(measure_sizes(Path(temporary_directory), arguments.update_counts))
