"""Offers a cluster with rate-limited links more tasks than it can serve. It needs root.

    python -m benchmarks.model_overload --rate 15 --uploads dense

Tasks end at random times, `--rate` per second. A member then uploads its update and downloads the next base
version, as a production client does, but it neither encodes nor decodes. A task that would end while all
active members are still transferring is not offered. See journal/admission.md.
"""

import argparse
import asyncio
import collections
import contextlib
import itertools
import json
import logging
import random
import tempfile
import time
from pathlib import Path
from typing import Self

import msgspec
import numpy as np
import uvloop
from safetensors.numpy import save_file

from bodega.bench.isolated_hosts import IsolatedHosts, check_requirements
from bodega.bench.model_deltas import EXACT_TENSOR_NAME, StandInModel
from bodega.bench.model_members import open_passive_sessions
from bodega.bench.options import BenchOptions
from bodega.bench.testbed import Testbed, read_peak_mebibytes, start_testbed
from bodega.bench.workers import start_workers
from bodega.client.models.model_copy import wait_for_base_version
from bodega.client.session import Session
from bodega.cluster.health.status import poll_cluster
from bodega.codec.deltas import rotate_deltas
from bodega.codec.sampling import sample_update
from bodega.protocol.blobs import BlobKind
from bodega.protocol.config import Credentials
from bodega.protocol.errors import NotFoundError
from bodega.protocol.ledger_messages import GetAggregationState, GetLedgerSummary, GetModelVersion, ReportTask
from bodega.protocol.model.sampled_blocks import UNSAMPLED, Sampling
from bodega.protocol.records.tags import compute_shards
from bodega.protocol.stores.buffers import BlobData
from bodega.protocol.tensors import view_update
from bodega.protocol.topology import ProcessRole
from bodega.transport.blobs import ByteRange
from bodega.transport.version_reader import VersionReader

RECORDS_PER_TASK = 100
STEP_BYTES_PER_PARAMETER = 0.266  # A returning member also downloads the step of one round.
WORKER_COUNT = 2


class Load(msgspec.Struct):
    members: list[Credentials]
    active_count: int
    parameter_count: int
    tasks_per_second: float
    is_dense: bool


class Cycle(msgspec.Struct):
    member_index: int
    start_time: float
    acceptance_time: float
    download_start_time: float
    end_time: float
    is_accepted: bool


class LoadWorker:
    """A worker class; see bodega/bench/workers.py."""

    def __init__(self, load: Load) -> None:
        self._load = load
        self._cycles: list[Cycle] = []
        self._task_numbers = itertools.count(2)
        self._random = np.random.default_rng()
        delta = StandInModel(load.parameter_count, load.parameter_count // 10**6, 0).get_delta("update")
        seed, bit_counts = bytes(range(16)), dict.fromkeys(delta.keys() - {EXACT_TENSOR_NAME}, 2)
        self._update = bytes(view_update(delta | rotate_deltas(delta, bit_counts, seed), seed, (), seed))

    async def __aenter__(self) -> Self:
        logging.getLogger("bodega").setLevel(logging.ERROR)
        self._sessions = await open_passive_sessions(self._load.members, RECORDS_PER_TASK)
        self._base_versions = dict.fromkeys(range(self._load.active_count), 0)
        return self

    async def __aexit__(self, *_: object) -> None:
        pass

    async def offer_load(self, seconds: float) -> list[Cycle]:
        training_indexes = collections.deque(self._base_versions)
        tasks, end_time = [], time.monotonic() + seconds

        async def run_cycle(index: int) -> None:
            self._cycles.append(await self._run_cycle(index, self._sessions[index]))
            training_indexes.append(index)

        due_time = time.monotonic()
        while (due_time := due_time + random.expovariate(self._load.tasks_per_second)) < end_time:
            await asyncio.sleep(due_time - time.monotonic())
            if training_indexes:
                tasks.append(asyncio.create_task(run_cycle(training_indexes.popleft())))
        for task in tasks:
            if not task.cancel():
                task.result()
        return self._cycles

    async def _run_cycle(self, index: int, session: Session) -> Cycle:
        router, start_time, number = session._router, time.monotonic(), next(self._task_numbers)
        tags = self._random.integers(0, 2**64, (RECORDS_PER_TASK, 2), np.uint64)
        tags[:, 1] = tags[0, 1]
        shard = int(compute_shards(tags, self._load.members[0].manifest.shard_count)[0])
        offsets = {shard: (await session.claim(shard, tags)).offsets}
        update = self._update if self._load.is_dense else self._encode_sample
        verdict = await session.submit(f"task-{number}", self._base_versions[index], offsets, update)
        acceptance_time = time.monotonic()
        await router.call_leader(ReportTask(session.session_id, f"after-{number}", RECORDS_PER_TASK, number))
        version = await wait_for_base_version(router, lambda: False)
        download_start_time = time.monotonic()
        while True:
            with contextlib.suppress(NotFoundError):
                await self._download_version(router, version)
                break
            version = await router.call_leader(GetModelVersion())
        self._base_versions[index] = version.version
        times = start_time, acceptance_time, download_start_time, time.monotonic()
        return Cycle(index, *times, verdict.accepted)

    async def _encode_sample(self, sampling: Sampling) -> BlobData:
        return self._update if sampling == UNSAMPLED else sample_update(self._update, sampling, bytes(16))

    async def _download_version(self, router, version) -> None:
        ranges = []
        for part in version.differences:
            location = part.locate_blob(version.version, BlobKind.DIFFERENCE)
            step_bytes = int(STEP_BYTES_PER_PARAMETER * self._load.parameter_count / len(version.differences))
            for start in range(0, step_bytes + part.byte_count, part.byte_count):
                stop = min(part.byte_count, step_bytes + part.byte_count - start)
                ranges.append(ByteRange(location, 0, stop))
        reader = VersionReader(router, [part.location for part in ranges], can_restart=True)
        async with reader, contextlib.aclosing(reader.iter_chunks(ranges)) as chunks:
            async for _ in chunks:
                pass


async def sample_backlog(
    testbed: Testbed, samples: list[tuple[float, int, int, int]], is_verbose: bool
) -> None:
    """Each sample has a time, the counts of accepted and of aggregated updates, and the stored bytes."""
    while True:
        state = await testbed.router.call_leader(GetAggregationState())
        statuses = (await poll_cluster(testbed.router)).statuses.values() if len(samples) % 5 == 0 else ()
        stored_bytes = sum(status.metrics.get("stored_bytes", 0) for status in statuses)
        samples.append((time.monotonic(), state.accepted_count, state.aggregated_count, stored_bytes))
        if is_verbose and statuses:
            paced_rate = round(
                sum(status.metrics.get("paced_bytes_per_second", 0) for status in statuses) / 1e6
            )
            seconds = samples[-1][0] - samples[0][0]
            print(f"{seconds:.0f} s: {samples[-1][1:]}, version {state.model.version}, {paced_rate=}")
        await asyncio.sleep(1.0)


def describe_run(cycles: list[Cycle], samples: list[tuple[float, int, int, int]]) -> dict[str, object]:
    """The first third of the run is left out of the rates."""
    times, accepted_counts, aggregated_counts, stored_bytes = np.array(samples).T
    start_time = times[0] + (times[-1] - times[0]) / 3
    cycles = [cycle for cycle in cycles if start_time <= cycle.end_time <= times[-1]]
    publication_times = [times[0], *times[1:][np.diff(aggregated_counts) > 0], times[-1]]

    def describe_seconds(start_field: str, end_field: str) -> list[float]:
        seconds = [getattr(cycle, end_field) - getattr(cycle, start_field) for cycle in cycles]
        return np.percentile(seconds or [np.inf], [50, 99]).round(1).tolist()

    def compute_rate(counts) -> float:
        return round((counts[-1] - np.interp(start_time, times, counts)) / (times[-1] - start_time), 2)

    return {
        "tasks_per_second": round(len(cycles) / (times[-1] - start_time), 2),
        "accepted_per_second": compute_rate(accepted_counts),
        "folded_per_second": compute_rate(aggregated_counts),
        "max_backlog": int((accepted_counts - aggregated_counts).max()),
        "max_version_seconds": round(np.diff(publication_times).max()),
        "max_stored_megabytes": round(stored_bytes.max() / 1e6),
        "upload_seconds": describe_seconds("start_time", "acceptance_time"),
        "wait_seconds": describe_seconds("acceptance_time", "download_start_time"),
        "download_seconds": describe_seconds("download_start_time", "end_time"),
        "rejected_count": sum(not cycle.is_accepted for cycle in cycles),
    }


async def run_benchmark(arguments: argparse.Namespace) -> dict[str, object]:
    options = BenchOptions(
        server_count=arguments.nodes,
        zone_count=3,
        shard_count=3,
        registry_process_count=1,
        settings=json.loads(arguments.settings),
    )
    model = StandInModel(arguments.parameters, arguments.parameters // 10**6, 0)
    with contextlib.ExitStack() as cleanup:
        hosts = IsolatedHosts(arguments.name_prefix, cleanup)
        model_path = Path(cleanup.enter_context(tempfile.TemporaryDirectory()), "model.safetensors")
        save_file(model.create_initial_weights(), model_path)
        async with start_testbed(options, False, model_path, hosts) as testbed:
            await testbed.router.call_leader(GetModelVersion(0, 30.0))
            members, samples = testbed.create_members(arguments.sessions), []
            load = Load(
                [],
                arguments.active_members // WORKER_COUNT,
                arguments.parameters,
                arguments.rate / WORKER_COUNT,
                arguments.uploads == "dense",
            )
            loads = [
                msgspec.structs.replace(load, members=members[i::WORKER_COUNT]) for i in range(WORKER_COUNT)
            ]
            async with start_workers(LoadWorker, loads, None) as workers:
                for node in hosts.addresses:
                    cleanup.enter_context(hosts.limit_link(node, arguments.megabits * 10**6))
                sampling = asyncio.create_task(sample_backlog(testbed, samples, arguments.verbose))
                calls = (worker.call_method(LoadWorker.offer_load, arguments.seconds) for worker in workers)
                cycles = list(itertools.chain(*await asyncio.gather(*calls)))
                sampling.cancel()
                summary = await testbed.router.call_leader(GetLedgerSummary())
            stores = testbed.router.topology.get_process_names(ProcessRole.STORE)
            return describe_run(cycles, samples) | {
                "lost_lease_count": summary.timed_out_session_count,
                "store_peak_mebibytes": max(read_peak_mebibytes(testbed.pids[name]) for name in stores),
            }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rate", type=float, required=True, help="offered tasks per second")
    parser.add_argument("--uploads", choices=("dense", "sampled"), default="sampled")
    parser.add_argument("--seconds", type=float, default=90.0)
    parser.add_argument("--parameters", type=int, default=8_000_000)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--megabits", type=int, default=100, help="of each server's link, in each direction")
    parser.add_argument("--sessions", type=int, default=1024)
    parser.add_argument("--active-members", type=int, default=600)
    parser.add_argument("--settings", default="{}", help="the servers' settings, as JSON")
    parser.add_argument("--name-prefix", default="bodega", help="of the network namespaces and cgroups")
    parser.add_argument("--verbose", action="store_true")
    check_requirements()
    print(json.dumps(uvloop.run(run_benchmark(parser.parse_args()))))


if __name__ == "__main__":
    from benchmarks.model_overload import main  # The workers import LoadWorker by its module's name.

    main()
