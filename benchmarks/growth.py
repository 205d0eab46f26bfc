"""Measures how the servers' disk and memory grow per session, update and model version.

Production clients train a small `mean` model on real server processes, without pauses. Each round has one
phase with mostly sessions, one with mostly updates and one with a version per update. A least-squares fit
over the phases separates the three costs. The caches and logs that have settings are made small, so that the
first round fills them; the fit leaves that round out. journal/growth.md lists those that are still filling.
"""

import argparse
import asyncio
import collections
import contextlib
import itertools
import json
import logging
import re
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

from bodega.bench.crowd_corpus import CorpusSpec, TaggedCorpus
from bodega.bench.member_link import MemberLink
from bodega.bench.model_deltas import StandInModel
from bodega.bench.options import BenchOptions
from bodega.bench.testbed import Testbed, start_testbed
from bodega.client.async_client import AsyncClient
from bodega.client.session import Session
from bodega.cluster.health.status import fetch_status
from bodega.node import layout
from bodega.protocol.ledger_messages import ReportTask
from bodega.protocol.process_messages import GetProcessStatus
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

CAUSES = ("sessions", "updates", "versions")
CLIENT_COUNT = 8
RECORDS_PER_TASK = 10
IDLE_TASK_COUNT = 800  # So a version has 50 updates.
SETTLE_SECONDS = 15.0  # Longer than the stores keep a superseded version.
SETTINGS: dict[str, dict[str, object]] = {
    "ledger": {"cached_update_count": 256, "segment_update_count": 1024, "checkpoint_log_bytes": 2**15},
    "shard": {"checkpoint_log_bytes": 2**18, "freed_tag_retention_seconds": 2.0},
    "store": {"segment_bytes": 2**18},
    "raft": {"segment_bytes": 2**18, "min_retained_log_bytes": 2**18, "entry_cache_bytes": 2**15},
}


class GrowthLoad:
    def __init__(self, testbed: Testbed, model: StandInModel, member_count: int) -> None:
        self._testbed = testbed
        self._model = model
        self._members = itertools.cycle(testbed.create_members(member_count))
        self._session_count = 0
        self._accepted_record_count = 0

    async def run_sessions(self, slot: int, session_count: int, task_count: int) -> None:
        """Each session is another member's, and ends with open claims. Every second one loses its lease."""
        for _ in range(session_count):
            self._session_count += 1
            number, credentials = self._session_count, next(self._members)
            spec = CorpusSpec((task_count + 2) * RECORDS_PER_TASK, 1, 0.0, seed=0)
            corpus = TaggedCorpus(number, spec, credentials.manifest.shard_count)
            runtime = create_runtime(bind_to_run(credentials))
            link = MemberLink(runtime.network, None)
            directory = self._testbed.cluster.path / "members" / str(slot)
            directory.mkdir(parents=True, exist_ok=True)
            client = AsyncClient.from_parts(credentials, corpus, runtime, state_directory=directory)
            await self._train_tasks(client, task_count)
            if is_killed := number % 2:
                link.cut()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(client.close(), 0.1 if is_killed else None)

    @contextlib.asynccontextmanager
    async def open_idle_tasks(self) -> AsyncIterator[None]:
        credentials = next(self._members)
        router = MemberRouter(create_runtime(bind_to_run(credentials)), credentials.topology)
        sessions = [Session(router, credentials.manifest.tags.test_tag) for _ in range(IDLE_TASK_COUNT)]
        self._session_count += len(sessions)
        await asyncio.gather(*(session.open() for session in sessions))
        reports = (ReportTask(session.session_id, "idle", RECORDS_PER_TASK, 1) for session in sessions)
        await asyncio.gather(*map(router.call_leader, reports))
        yield
        await asyncio.gather(*(session.close() for session in sessions))
        await router.close()

    async def take_sample(self) -> dict[str, float]:
        """Wait until every session has ended, and check that the done tags are the accepted records."""
        cluster, router = self._testbed.cluster, self._testbed.router
        while (await fetch_status(cluster)).session_count != 0:
            await asyncio.sleep(1)
        await asyncio.sleep(SETTLE_SECONDS)
        status = await fetch_status(cluster)
        if status.done_tag_count != self._accepted_record_count:
            raise RuntimeError(f"{status.done_tag_count=} differs from {self._accepted_record_count=}")
        counts = self._session_count, status.accepted_update_count or 0, status.model_version or 0
        sample: dict[str, float] = dict(zip(CAUSES, counts, strict=True))
        for name, process in router.topology.processes.items():
            reply = await router.call_process(name, GetProcessStatus(includes_resource_usage=True))
            for metric in ("resident_memory_bytes", "allocated_block_count", "open_file_count"):
                sample[f"{name} {metric}"] = reply.metrics[metric]
            node_directory = cluster.get_node_directory(process.node)
            sample[f"{name} log_file_bytes"] = layout.get_log_path(node_directory, name).stat().st_size
            sample |= measure_files(name, layout.get_data_directory(node_directory, name))
        return sample | measure_files("member", cluster.path / "members" / "0")

    async def _train_tasks(self, client: AsyncClient, task_count: int) -> None:
        async for task in client.iter_tasks(RECORDS_PER_TASK):
            await task.load_model()
            record_count = sum([len(batch.texts) async for batch in task.iter_batches(RECORDS_PER_TASK)])
            if not task_count:
                return
            task_count -= 1
            if (await task.submit(self._model.get_delta(task.update_id))).accepted:
                self._accepted_record_count += record_count


def measure_files(owner: str, directory: Path) -> dict[str, float]:
    """Sum the sizes of the files whose paths differ only in their numbers."""
    sizes: dict[str, float] = collections.defaultdict(float)
    for path in filter(Path.is_file, directory.rglob("*")):
        pattern = re.sub(r"[0-9a-f]{8,}|\d+", "N", str(path.relative_to(directory)))
        with contextlib.suppress(FileNotFoundError):
            sizes[f"{owner} {pattern}"] += path.stat().st_size
    return sizes


def print_growth(samples: list[dict[str, float]]) -> None:
    counts = np.array([[1, *(sample[cause] for cause in CAUSES)] for sample in samples])
    print(" " * 70, *(f"{title:>13}" for title in ("first", "last", "per session", "update", "version")))
    for name in sorted({name for sample in samples for name in sample}):
        values = [sample.get(name, 0) for sample in samples]
        slopes = np.linalg.lstsq(counts, values, rcond=None)[0][1:]
        print(f"{name:<70} {values[0]:13,.0f} {values[-1]:13,.0f}", *(f"{slope:13.2f}" for slope in slopes))


async def measure_growth(arguments: argparse.Namespace, directory: Path) -> None:
    async def record_sample() -> None:
        samples.append(await load.take_sample())
        arguments.output.write_text(json.dumps(samples))

    samples: list[dict[str, float]] = []
    model = StandInModel(arguments.parameter_count, 1, 0)
    save_file(model.create_initial_weights(), model_path := directory / "model.safetensors")
    options = BenchOptions(lease_seconds=10.0, registry_process_count=1, settings=SETTINGS)
    async with start_testbed(options, model_path=model_path) as testbed:
        load = GrowthLoad(testbed, model, arguments.member_count)
        share = arguments.member_count // CLIENT_COUNT
        for _ in range(arguments.round_count):
            await asyncio.gather(*(load.run_sessions(slot, share, 0) for slot in range(CLIENT_COUNT)))
            await record_sample()
            async with load.open_idle_tasks():
                await asyncio.gather(*(load.run_sessions(slot, 1, share) for slot in range(CLIENT_COUNT)))
            await record_sample()
            await load.run_sessions(0, 1, arguments.member_count // 2)
            await record_sample()
    print_growth(samples[len(CAUSES) - 1 :])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--member-count", type=int, default=4000, help="Also the updates per phase.")
    parser.add_argument("--round-count", type=int, choices=range(2, 1000), default=4, metavar="N")
    parser.add_argument("--parameter-count", type=int, default=300_000, help="Over 1 MiB uses anchors.")
    parser.add_argument("--output", type=Path, default=Path("growth.json"), help="Receives the samples.")
    logging.getLogger("bodega.client").setLevel(logging.ERROR)  # Killed clients report an outage.
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(measure_growth(parser.parse_args(), Path(directory)))


if __name__ == "__main__":
    main()
