"""The crowd scenario's load processes: production clients with a slow trainer."""

import asyncio
import contextlib
import functools
import gc
import logging
import math
import time
from pathlib import Path
from typing import Any, Self

import msgspec
import numpy as np

from bodega.bench.crowd_corpus import CorpusSpec, TaggedCorpus, draw_record_ids, write_text_corpus
from bodega.bench.member_link import MemberLink
from bodega.bench.workload import IdArray
from bodega.client.async_client import AsyncClient
from bodega.client.fake_trainer import FAKE_TENSOR_NAME, create_fake_model
from bodega.client.settings import ClientSettings
from bodega.client.task import AsyncTask
from bodega.protocol.config import Credentials
from bodega.protocol.ledger_messages import CloseSession, Lease
from bodega.protocol.records.tags import decode_tags
from bodega.protocol.request import GroupRequest, ResponseT
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.shard_messages import ClaimResult, ClaimTags, TagState
from bodega.protocol.topology import Topology
from bodega.runtime.environment import Runtime
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

RECORDS_PER_SECOND = 50.0  # Per client.


class CrowdMember(msgspec.Struct):
    number: int
    credentials: Credentials
    join_seconds: float  # After the start.
    kill_seconds: float | None = None


class CrowdConfig(msgspec.Struct):
    members: list[CrowdMember]
    corpus: CorpusSpec
    update_size: int
    settings: ClientSettings
    # Where the clients keep their JSON Lines files and their state. Without it, their records are pre-tagged.
    text_directory: str | None = None
    records_per_second: float = RECORDS_PER_SECOND
    submit_delay_seconds: float = 0.0  # After each task's last batch. It stands for the rest of a long task.
    round_trip_seconds: float = 0.0  # Added to each call to a leader.
    logs_sessions: bool = False

    def get_source_path(self, member: CrowdMember) -> Path | None:
        return Path(self.text_directory, f"{member.number}.jsonl") if self.text_directory else None


class CrowdProgress(msgspec.Struct):
    registered_count: int
    trained_count: int  # Including the records of tasks that are not submitted yet.
    skipped_count: int
    finished_client_count: int
    registering_client_count: int  # Live clients that have not registered their whole corpus yet.
    contested_count: int
    cpu_seconds: float
    idle_seconds: float  # That trainers waited for a task, its model or a batch, after their first batch.


class SessionLog(msgspec.Struct):
    earliest_end_time: float = math.inf  # When it was closed, or when its last renewed lease ends.
    wins: list[tuple[float, bytes]] = []  # Per answer: its time, and the first word of each won tag.


class CrowdLog(msgspec.Struct):
    corpus: CorpusSpec
    record_ids: dict[str, bytes] = {}  # Of each update that was submitted, by its id.
    accepted_update_ids: list[str] = []
    finished_numbers: list[int] = []  # Of the clients that reached the end of their corpus.
    sessions: dict[int, SessionLog] = {}  # By id, with `logs_sessions`.
    lost_lease_count: int = 0  # Of clients that were not killed.
    claim_start_times: list[float] = []
    claim_latencies: list[float] = []
    urgent_claim_start_times: list[float] = []  # Of the claims without slack.
    urgent_claim_latencies: list[float] = []
    submit_start_times: list[float] = []
    submit_latencies: list[float] = []
    first_batch_seconds: list[float] = []  # From each client's start; infinite if it got no batch.


class TimingRouter(MemberRouter):
    """Logs the time from each claim's first attempt to its answer."""

    def __init__(
        self,
        log: CrowdLog,
        runtime: Runtime,
        topology: Topology,
        round_trip_seconds: float = 0.0,
        logs_sessions: bool = False,
    ) -> None:
        super().__init__(runtime, topology)
        self._round_trip_seconds = round_trip_seconds
        self._logs_sessions = logs_sessions
        self._log = log

    async def call_leader(
        self, request: GroupRequest[ResponseT], *arguments: Any, **options: Any
    ) -> ResponseT:
        start_time = time.monotonic()
        if self._round_trip_seconds:
            await asyncio.sleep(self._round_trip_seconds)
        response = await super().call_leader(request, *arguments, **options)
        if self._logs_sessions:
            self._log_session(start_time, request, response)
        if isinstance(request, ClaimTags):
            self._log.claim_start_times.append(start_time)
            self._log.claim_latencies.append(time.monotonic() - start_time)
            if not options.get("slack_seconds"):
                self._log.urgent_claim_start_times.append(start_time)
                self._log.urgent_claim_latencies.append(self._log.claim_latencies[-1])
        return response

    def _log_session(self, start_time: float, request: GroupRequest[Any], response: object) -> None:
        sessions = self._log.sessions
        if isinstance(response, Lease):
            session = sessions.setdefault(response.session_id, SessionLog())
            session.earliest_end_time = start_time + response.lease_seconds
        elif isinstance(request, CloseSession):
            sessions[request.session_id].earliest_end_time = start_time
        elif isinstance(request, ClaimTags) and isinstance(response, ClaimResult) and response.offsets:
            is_won = np.frombuffer(response.states, np.uint8) == TagState.WON.value
            words = decode_tags(request.tags)[is_won, 0]
            sessions[request.session_id].wins.append((time.monotonic(), words.tobytes()))


class _CrowdClient:
    def __init__(self, member: CrowdMember, config: CrowdConfig, log: CrowdLog) -> None:
        self.trained_count = 0
        self.idle_seconds = 0.0
        self._is_sum = member.credentials.manifest.aggregation == Aggregation.SUM
        self._config = config
        self._log = log
        self._stopped = asyncio.Event()
        self.link: MemberLink | None = None
        if path := config.get_source_path(member):
            self.client = AsyncClient(
                member.credentials, [path], path.with_suffix(""), settings=config.settings
            )
            return
        runtime = create_runtime(bind_to_run(member.credentials))
        self.link = MemberLink(runtime.network)
        corpus = TaggedCorpus(member.number, config.corpus, member.credentials.manifest.shard_count)
        self.client = AsyncClient.from_parts(
            member.credentials,
            corpus,
            runtime,
            settings=config.settings,
            create_router=functools.partial(
                TimingRouter,
                log,
                round_trip_seconds=config.round_trip_seconds,
                logs_sessions=config.logs_sessions,
            ),
        )

    async def run(self) -> None:
        ready_time, log_index = time.monotonic(), len(self._log.first_batch_seconds)
        self._log.first_batch_seconds.append(math.inf)
        async with self.client, asyncio.TaskGroup() as submissions:
            due_time = time.monotonic()
            async for task in self.client.iter_tasks(self._config.update_size):
                await task.load_model()
                due_time = max(due_time, time.monotonic() - 1)  # A longer wait for records is lost time.
                record_ids: list[int] = []
                async for batch in task.iter_batches(max(1, int(self._config.records_per_second))):
                    if self.trained_count:
                        self.idle_seconds += time.monotonic() - ready_time
                    else:
                        self._log.first_batch_seconds[log_index] = time.monotonic() - ready_time
                    due_time += len(batch) / self._config.records_per_second
                    await asyncio.sleep(due_time - time.monotonic())
                    record_ids += map(int, batch.texts)
                    self.trained_count += len(batch)
                    ready_time = time.monotonic()
                if self._config.submit_delay_seconds:
                    with contextlib.suppress(TimeoutError):
                        await asyncio.wait_for(self._stopped.wait(), self._config.submit_delay_seconds)
                submissions.create_task(self._submit_task(task, np.array(record_ids, np.uint64)))
        self._log.lost_lease_count += self.client.get_statistics().lost_session_count

    def stop(self) -> None:
        """End the current task without its `submit_delay_seconds`."""
        self._stopped.set()
        self.client.stop()

    @property
    def is_killed(self) -> bool:
        return self.link is not None and self.link.is_cut

    async def _submit_task(self, task: AsyncTask, record_ids: IdArray) -> None:
        delta = create_fake_model()
        # A `mean` run would refuse a sum of ids as an outlier.
        delta[FAKE_TENSOR_NAME].view(np.uint64)[:2] = len(record_ids), record_ids.sum() if self._is_sum else 0
        self._log.record_ids[task.update_id] = record_ids.tobytes()
        start_time = time.monotonic()
        if (await task.submit(delta)).accepted and len(record_ids):
            self._log.accepted_update_ids.append(task.update_id)
        self._log.submit_start_times.append(start_time)
        self._log.submit_latencies.append(time.monotonic() - start_time)


class CrowdWorker:
    """A worker class; see workers.py."""

    def __init__(self, config: CrowdConfig) -> None:
        self._config = config
        self._log = CrowdLog(config.corpus)
        self._clients: list[_CrowdClient] = []
        self._tasks: list[asyncio.Task[None]] = []
        self._is_stopping = False
        self._kill_request: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def __aenter__(self) -> Self:
        logging.getLogger("bodega.client").setLevel(logging.ERROR)  # Killed clients report an outage.
        gc.set_threshold(200_000, 20, 1000)  # A real client's heap holds one client, and has no long pauses.
        for member in self._config.members:
            if path := self._config.get_source_path(member):
                shard_count = member.credentials.manifest.shard_count
                write_text_corpus(path, draw_record_ids(member.number, self._config.corpus, shard_count))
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
        registered_client_count = sum(
            client.is_killed or (not part.is_tagging and part.registered_record_count >= part.record_count)
            for client, part in zip(self._clients, statistics, strict=True)
        )
        return CrowdProgress(
            sum(part.registered_record_count for part in statistics),
            sum(client.trained_count for client in self._clients),
            sum(part.skipped_record_count for part in statistics),
            len(self._log.finished_numbers),
            len(self._tasks) - registered_client_count,
            sum(part.contested_record_count for part in statistics),
            time.process_time(),
            sum(client.idle_seconds for client in self._clients),
        )

    async def kill_clients(self) -> None:
        self._kill_request.set_result(None)

    async def stop_clients(self) -> CrowdLog:
        self._is_stopping = True
        for client in self._clients:
            client.stop()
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
        await asyncio.wait(
            [running, self._kill_request], timeout=life_seconds, return_when=asyncio.FIRST_COMPLETED
        )
        if not running.done():
            if client.link:
                client.link.cut()
            running.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await running
            if not self._is_stopping:
                self._log.finished_numbers.append(member.number)
