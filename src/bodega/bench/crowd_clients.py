"""The crowd scenario's load processes: production clients with pre-tagged records and a slow trainer."""

import asyncio
import contextlib
import dataclasses
import gc
import logging
import time
from collections.abc import AsyncIterator, Callable
from typing import Any, Self

import msgspec
import numpy as np
import numpy.typing as npt

from bodega.bench.workload import IdArray, compute_preloaded_ids, compute_tags
from bodega.client.async_client import AsyncClient
from bodega.client.fake_trainer import FAKE_TENSOR_NAME, create_fake_model
from bodega.client.settings import ClientSettings
from bodega.client.task import AsyncTask
from bodega.protocol.config import Credentials
from bodega.protocol.request import Request
from bodega.protocol.shard_messages import ClaimTags
from bodega.protocol.tags import TagArray
from bodega.protocol.topology import ProcessInfo
from bodega.runtime.network import ProtocolFactory
from bodega.transport.tls import create_runtime

RECORDS_PER_SECOND = 50.0  # Per client.


class CrowdMember(msgspec.Struct):
    number: int
    credentials: Credentials
    join_seconds: float  # After the start.
    kill_seconds: float | None = None


class CrowdConfig(msgspec.Struct):
    members: list[CrowdMember]
    record_count: int  # Per client.
    shared_pool_size: int
    shared_fraction: float
    update_size: int
    seed: int
    settings: ClientSettings
    preloaded_pool_size: int = 0  # Records are also drawn uniformly from this many preloaded ones.
    preloaded_fraction: float = 0.0


class CrowdProgress(msgspec.Struct):
    registered_count: int
    trained_count: int  # Including the records of tasks that are not submitted yet.
    skipped_count: int
    finished_client_count: int
    cpu_seconds: float


class CrowdLog(msgspec.Struct):
    record_ids: dict[str, bytes] = {}  # Of each update that was submitted, by its id.
    accepted_update_ids: list[str] = []
    finished_numbers: list[int] = []  # Of the clients that reached the end of their corpus.
    lost_lease_count: int = 0  # Of clients that were not killed.
    claim_start_times: list[float] = []
    claim_latencies: list[float] = []


@dataclasses.dataclass
class _Records:
    texts: list[str]
    rows: tuple[dict[str, Any], ...] = ()

    def check_records(self, indexes: slice) -> None:
        pass


def draw_record_ids(number: int, config: CrowdConfig, shard_count: int) -> IdArray:
    """Return the corpus of client `number`. Shared records have log-uniform popularity (Zipf's law)."""
    generator = np.random.default_rng([config.seed, number])
    shared_count = int(config.record_count * config.shared_fraction)
    shared_ids = (config.shared_pool_size ** generator.random(shared_count)).astype(np.uint64)
    preloaded_count = int(config.record_count * config.preloaded_fraction)
    pool_size = config.preloaded_pool_size // shard_count * shard_count
    indexes = generator.choice(pool_size, preloaded_count, replace=False, shuffle=False)
    preloaded_ids = compute_preloaded_ids(np.zeros(1, np.int64), 0, shard_count) + indexes.astype(np.uint64)
    unique_count = config.record_count - shared_count - preloaded_count
    unique_ids = np.arange(unique_count, dtype=np.uint64) + np.uint64((number + 1) << 40)
    return generator.permutation(np.concatenate([shared_ids, preloaded_ids, unique_ids]))


class _Corpus:
    """A record's text is its id."""

    def __init__(self, number: int, config: CrowdConfig, shard_count: int) -> None:
        self._record_ids = draw_record_ids(number, config, shard_count)
        self._shard_count = shard_count

    async def iter_tags(self) -> AsyncIterator[TagArray]:
        yield compute_tags(self._record_ids, self._shard_count)

    def read_records(self, record_indexes: npt.NDArray[np.integer[Any]]) -> _Records:
        return _Records(list(map(str, self._record_ids[record_indexes].tolist())))

    def count_distinct_records(self) -> int:
        return len(np.unique(self._record_ids))

    def close(self) -> None:
        pass


class _CrowdClient:
    def __init__(self, member: CrowdMember, config: CrowdConfig, log: CrowdLog) -> None:
        self.trained_count = 0
        self._config = config
        self._log = log
        self._is_killed = False
        self._connections: list[Any] = []
        runtime = create_runtime(member.credentials.tls)
        runtime.observe_call = self._time_claim
        self._open_connection = runtime.network.connect
        runtime.network.connect = self._connect_unless_killed  # type: ignore[method-assign]
        corpus = _Corpus(member.number, config, member.credentials.manifest.shard_count)
        self.client = AsyncClient.from_parts(member.credentials, corpus, runtime, settings=config.settings)

    async def run(self) -> None:
        async with self.client, asyncio.TaskGroup() as submissions:
            due_time = time.monotonic()
            async for task in self.client.iter_tasks(self._config.update_size):
                await task.load_model()
                due_time = max(due_time, time.monotonic() - 1)  # A longer wait for records is lost time.
                record_ids: list[int] = []
                async for batch in task.iter_batches(int(RECORDS_PER_SECOND)):
                    due_time += len(batch) / RECORDS_PER_SECOND
                    await asyncio.sleep(due_time - time.monotonic())
                    record_ids += map(int, batch.texts)
                    self.trained_count += len(batch)
                submissions.create_task(self._submit_task(task, np.array(record_ids, np.uint64)))
        self._log.lost_lease_count += self.client.get_statistics().session_count - 1

    def kill(self) -> None:
        """Drop the connections without closing the session, as the kernel does for a killed process."""
        self._is_killed = True
        for connection in self._connections:
            connection.abort_connection()

    async def _submit_task(self, task: AsyncTask, record_ids: IdArray) -> None:
        delta = create_fake_model()
        delta[FAKE_TENSOR_NAME].view(np.uint64)[:2] = len(record_ids), record_ids.sum()
        self._log.record_ids[task.update_id] = record_ids.tobytes()
        if (await task.submit(delta)).accepted and len(record_ids):
            self._log.accepted_update_ids.append(task.update_id)

    async def _connect_unless_killed(self, process: ProcessInfo, protocol_factory: ProtocolFactory) -> None:
        if self._is_killed:
            await asyncio.Future()
        self._connections.append(connection := protocol_factory())
        await self._open_connection(process, lambda: connection)

    def _time_claim(self, request: Request[Any]) -> Callable[[object], None]:
        start_time = time.monotonic()

        def record_latency(outcome: object) -> None:
            if isinstance(request, ClaimTags) and not self._is_killed:
                self._log.claim_start_times.append(start_time)
                self._log.claim_latencies.append(time.monotonic() - start_time)

        return record_latency


class CrowdWorker:
    """A worker class; see workers.py."""

    def __init__(self, config: CrowdConfig) -> None:
        self._config = config
        self._log = CrowdLog()
        self._clients: list[_CrowdClient] = []
        self._tasks: list[asyncio.Task[None]] = []
        self._is_stopping = False

    async def __aenter__(self) -> Self:
        logging.getLogger("bodega.client").setLevel(logging.ERROR)  # Killed clients report an outage.
        gc.set_threshold(200_000, 20, 1000)  # A real client's heap holds one client, and has no long pauses.
        return self

    async def __aexit__(self, *_: object) -> None:
        for task in self._tasks:
            task.cancel()

    async def start_clients(self) -> None:
        self._tasks = [asyncio.create_task(self._run_member(member)) for member in self._config.members]

    async def get_progress(self) -> CrowdProgress:
        for task in self._tasks:
            if task.done():
                task.result()
        statistics = [client.client.get_statistics() for client in self._clients]
        return CrowdProgress(
            sum(part.registered_record_count for part in statistics),
            sum(client.trained_count for client in self._clients),
            sum(part.skipped_record_count for part in statistics),
            len(self._log.finished_numbers),
            time.process_time(),
        )

    async def stop_clients(self) -> CrowdLog:
        self._is_stopping = True
        for client in self._clients:
            client.client.stop()
        await asyncio.gather(*self._tasks)
        return self._log

    async def _run_member(self, member: CrowdMember) -> None:
        start_time = time.monotonic()
        while (
            not self._is_stopping
            and (delay_seconds := start_time + member.join_seconds - time.monotonic()) > 0
        ):
            await asyncio.sleep(min(delay_seconds, 1.0))
        if self._is_stopping:
            return
        self._clients.append(client := _CrowdClient(member, self._config, self._log))
        running = asyncio.create_task(client.run())
        life_seconds = None if member.kill_seconds is None else member.kill_seconds - member.join_seconds
        await asyncio.wait([running], timeout=life_seconds)
        if not running.done():
            client.kill()
            running.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await running
            if not self._is_stopping:
                self._log.finished_numbers.append(member.number)
