"""The model scenario's load processes: production clients that download, wait for a while and upload."""

import asyncio
import contextlib
import functools
import logging
import random
import tempfile
import time
from collections.abc import Awaitable
from pathlib import Path
from typing import Self

import msgspec
import numpy as np

from bodega.bench.crowd_clients import CrowdLog, TimingRouter
from bodega.bench.crowd_corpus import CorpusSpec, TaggedCorpus
from bodega.bench.lagging_anchors import discard_downloads
from bodega.bench.member_link import MemberLink
from bodega.bench.model_deltas import StandInModel
from bodega.bench.model_replay import SentEncoding
from bodega.bench.options import BenchOptions
from bodega.bench.population import open_sessions
from bodega.client.async_client import AsyncClient
from bodega.client.session import Session
from bodega.client.task import AsyncTask
from bodega.client.training.task_state import SubmitResult
from bodega.protocol.config import Credentials
from bodega.protocol.errors import BodegaError
from bodega.protocol.ledger_messages import ReportTask
from bodega.protocol.stores.buffers import BlobData
from bodega.protocol.tensors import read_update_header
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

_BATCHES_PER_TASK = 10
MAX_SPEED_RATIO = 3.0  # Of the fastest member to the slowest.


class MemberSlot(msgspec.Struct):
    """A member, and optionally the one that joins when it is killed."""

    credentials: dict[int, Credentials]  # By corpus number.
    kill_seconds: float | None = None  # After the start of the measurement.


class ModelConfig(msgspec.Struct):
    options: BenchOptions
    corpus: CorpusSpec
    directory: str
    slots: list[MemberSlot]
    passive_members: list[Credentials]  # They only keep a task open, as most members do at any moment.


class Cycle(msgspec.Struct, array_like=True):
    """From the start of one task's training to that of the next: one download and one upload."""

    seconds: float
    training_seconds: float
    sent_byte_count: int
    received_byte_count: int
    idle_received_byte_count: int = 0  # Of those, after the end of the training.


class ModelLog(msgspec.Struct):
    records: CrowdLog
    cycles: list[Cycle] = []  # Those that ended during the measurement.
    cpu_seconds: float = 0.0
    encodings: dict[bytes, SentEncoding] = {}  # Of every upload, by digest.
    # Monotonic start and end times: from `submit` to the verdict, and from there to the next loaded model.
    uploads: list[tuple[float, float]] = []
    downloads: list[tuple[float, float]] = []


class _Trainer:
    def __init__(self, worker: "ModelWorker", number: int, credentials: Credentials) -> None:
        self.submitted_count = 0
        self._worker = worker
        self._options = options = worker.config.options
        speed_exponent = random.Random(f"{options.seed} {number}").uniform(-0.5, 0.5)
        self._task_seconds = options.model.task_seconds * MAX_SPEED_RATIO**speed_exponent
        runtime = create_runtime(bind_to_run(credentials))
        runtime.observe_update = self._record_encoding
        self.link = MemberLink(runtime.network, options.model.link_megabits)
        self.client = AsyncClient.from_parts(
            credentials,
            TaggedCorpus(number, worker.config.corpus, credentials.manifest.shard_count),
            runtime,
            settings=options.client,
            state_directory=Path(tempfile.mkdtemp(dir=worker.config.directory)),
            create_router=functools.partial(TimingRouter, worker.log.records),
        )

    async def run(self) -> None:
        worker, previous_totals, training_seconds = self._worker, None, 0.0
        request_time, trained_received_count = time.monotonic(), 0
        async with self.client, asyncio.TaskGroup() as submissions:
            async for task in self.client.iter_tasks(self._options.model.records_per_task):
                await task.load_model()
                worker.log.downloads.append((request_time, time.monotonic()))
                task_model = self.client._get_engine().models.model
                start_time, sent_count, received_count = totals = (time.monotonic(), *self.link.count_bytes())
                if previous_totals and worker.measurement_started.is_set():
                    previous_time, previous_sent_count, previous_received_count = previous_totals
                    byte_counts = (
                        sent_count - previous_sent_count,
                        received_count - previous_received_count,
                        received_count - trained_received_count,
                    )
                    worker.log.cycles.append(
                        Cycle(start_time - previous_time, training_seconds, *byte_counts)
                    )
                if worker.is_stopping:
                    break
                await self._train_task(task)
                previous_totals, training_seconds = totals, time.monotonic() - start_time
                _, trained_received_count = self.link.count_bytes()
                delta = worker.model.get_delta(task.update_id)
                if self._options.model.overlaps_uploads:
                    submissions.create_task(self._record_verdict(task.submit(delta)))
                else:
                    await self._record_verdict(task.submit(delta))
                if worker.config.passive_members:
                    discard_downloads(self.client._get_engine().models, task_model)
                request_time = time.monotonic()
        worker.log.records.lost_lease_count += self.client.get_statistics().lost_session_count

    async def _train_task(self, task: AsyncTask) -> None:
        record_count, start_time = self._options.model.records_per_task, time.monotonic()
        record_ids: list[int] = []
        batch_size, auto_mark = max(1, record_count // _BATCHES_PER_TASK), self._options.model.auto_mark
        async for batch in task.iter_batches(batch_size, auto_mark=auto_mark):
            record_ids += map(int, batch.texts)
            await asyncio.sleep(
                start_time + self._task_seconds * len(record_ids) / record_count - time.monotonic()
            )
            if not auto_mark:
                task.mark_trained(batch.task_indexes)
        self._worker.log.records.record_ids[task.update_id] = np.array(record_ids, np.uint64).tobytes()

    def _record_encoding(self, digest: bytes, update: BlobData) -> None:
        header = read_update_header(update)
        self._worker.log.encodings[digest] = SentEncoding(header.rotation_seed, header.sampling)

    async def _record_verdict(self, submission: Awaitable[SubmitResult]) -> None:
        start_time = time.monotonic()
        if not (result := await submission).accepted:
            raise BodegaError(f"update {result.update_id} was rejected: {result.rejection}")
        if self._worker.log.records.record_ids[result.update_id]:
            self._worker.log.records.accepted_update_ids.append(result.update_id)
        self._worker.log.uploads.append((start_time, time.monotonic()))
        self.submitted_count += 1


async def open_passive_sessions(members: list[Credentials], record_count: int) -> list[Session]:
    """Open a session for each of `members`, with a task of `record_count` records that never ends."""
    sessions = []
    for credentials in members:
        router = MemberRouter(create_runtime(bind_to_run(credentials)), credentials.topology)
        sessions.append((Session(router, credentials.manifest.tags.test_tag), router))
    await open_sessions(sessions, [])
    await asyncio.gather(
        *(
            router.call_leader(ReportTask(session.session_id, "passive", record_count, 1))
            for session, router in sessions
        )
    )
    return [session for session, _ in sessions]


class ModelWorker:
    """A worker class; see workers.py."""

    def __init__(self, config: ModelConfig) -> None:
        shape = config.options.model
        self.config = config
        self.log = ModelLog(CrowdLog(config.corpus))
        self.model = StandInModel(shape.parameter_count, shape.get_tensor_count(), config.options.seed)
        self.measurement_started = asyncio.Event()
        self.is_stopping = False
        self._start_cpu_seconds = 0.0
        self._trainers: list[_Trainer] = []
        self._tasks: list[asyncio.Task[None]] = []
        self._passive_sessions: list[Session] = []

    async def __aenter__(self) -> Self:
        logging.getLogger("bodega.client").setLevel(logging.ERROR)  # Killed clients report an outage.
        record_count = self.config.options.model.records_per_task
        self._passive_sessions = await open_passive_sessions(self.config.passive_members, record_count)
        return self

    async def __aexit__(self, *_: object) -> None:
        for task in self._tasks:
            task.cancel()

    async def warm_up(self) -> None:
        """Return once every member has registered its records and submitted an update."""
        self._tasks = [asyncio.create_task(self._run_slot(slot)) for slot in self.config.slots]
        while True:
            for task in (await asyncio.wait(self._tasks, timeout=0.2))[0]:
                task.result()
            statistics = [trainer.client.get_statistics() for trainer in self._trainers]
            if all(trainer.submitted_count for trainer in self._trainers) and all(
                not part.is_tagging and part.registered_record_count >= part.record_count
                for part in statistics
            ):
                return

    async def start_measurement(self) -> None:
        self._start_cpu_seconds = time.process_time()
        self.measurement_started.set()

    async def finish_measurement(self) -> ModelLog:
        """Return once every member has submitted its running task."""
        self.is_stopping = True
        await asyncio.gather(*self._tasks)
        self.log.cpu_seconds = time.process_time() - self._start_cpu_seconds
        return self.log

    async def _run_slot(self, slot: MemberSlot) -> None:
        for index, (number, credentials) in enumerate(slot.credentials.items()):
            self._trainers.append(trainer := _Trainer(self, number, credentials))
            running = asyncio.create_task(trainer.run())
            if slot.kill_seconds is not None and index == 0:
                await self.measurement_started.wait()
                await asyncio.sleep(slot.kill_seconds)
                trainer.link.cut()
                running.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await running
