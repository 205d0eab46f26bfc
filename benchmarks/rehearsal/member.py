"""One training member: a production client whose trainer waits instead of computing."""

import asyncio
import functools
import shutil
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from benchmarks.rehearsal.plan import Plan
from benchmarks.rehearsal.results import LoadLog, TaskSample, Wait
from bodega.bench.crowd_clients import CrowdLog, TimingRouter
from bodega.bench.crowd_corpus import CorpusSpec, TaggedCorpus, draw_record_ids, write_text_corpus
from bodega.bench.lagging_anchors import LaggingAnchorCache
from bodega.bench.member_link import MemberLink
from bodega.bench.model_deltas import EXACT_TENSOR_NAME, StandInModel
from bodega.client.async_client import AsyncClient
from bodega.client.models.model_copy import fetch_version
from bodega.client.task import AsyncTask
from bodega.protocol.config import Credentials
from bodega.transport.tls import bind_to_run, create_runtime

SHARED_FRACTION = 1 / 3
_BATCHES_PER_TASK = 4
# A trainer stands for many members, whose tasks would not start later because one of them has waited.
# So it shortens its training by its waits, down to this part of its cycle.
_MIN_TRAINING_FRACTION = 0.1


def plan_corpus(plan: Plan, number: int) -> CorpusSpec:
    """The first trainers have corpora of different sizes, so that their successors join at an even rate."""
    full_count = plan.corpus_task_count * plan.model_options.records_per_task
    record_count = round(full_count * min(1.0, 0.2 + 0.8 * number / plan.trainer_count))
    return CorpusSpec(record_count, plan.member_count * full_count, SHARED_FRACTION, seed=0)


class Member:
    def __init__(
        self, plan: Plan, model: StandInModel, load_log: LoadLog, number: int, corpus: CorpusSpec
    ) -> None:
        self.has_left_slot = asyncio.Event()  # It has no full task left, or has ended.
        self._plan, self._model, self._load_log, self._number = plan, model, load_log, number
        self._log = CrowdLog(corpus)
        self._link: MemberLink | None = None
        self._byte_counts = (0, 0)
        self._task_count = 0
        self._idle_seconds = 0.0  # Of the current task.
        self._ready_time = self._training_end_time = time.time()
        load_log.members.append(self._log)

    def create_tagged_client(self, credentials: Credentials, parent_directory: Path) -> None:
        self._directory = Path(tempfile.mkdtemp(dir=parent_directory))
        runtime = create_runtime(bind_to_run(credentials))
        self._link = MemberLink(runtime.network)
        self.client = AsyncClient.from_parts(
            credentials,
            TaggedCorpus(self._number, self._log.corpus, credentials.manifest.shard_count),
            runtime,
            state_directory=self._directory,
            create_router=functools.partial(TimingRouter, self._log),
        )

    def create_text_client(self, credentials: Credentials, parent_directory: Path) -> None:
        self._directory = Path(tempfile.mkdtemp(dir=parent_directory))
        path = self._directory / "corpus.jsonl"
        write_text_corpus(
            path, draw_record_ids(self._number, self._log.corpus, credentials.manifest.shard_count)
        )
        self.client = AsyncClient(credentials, [path], self._directory / "state")

    def cut_link(self) -> None:
        self._link.cut()

    async def run(self, get_cycle_seconds: Callable[[], float]) -> None:
        try:
            async with self.client:
                async for task in self.client.iter_tasks(self._plan.model_options.records_per_task):
                    await self._run_task(task, get_cycle_seconds())
            if self.client.get_statistics().is_complete:
                self._log.finished_numbers.append(self._number)
        except Exception as error:
            self._load_log.errors.append(f"member {self._number}: {error!r}")
        finally:
            self.has_left_slot.set()
            self._close_log()
            shutil.rmtree(self._directory, ignore_errors=True)

    async def _run_task(self, task: AsyncTask, cycle_seconds: float) -> None:
        self._idle_seconds = 0.0
        self._record_wait("records")
        exact_bytes = (await task.load_model())[EXACT_TENSOR_NAME].tobytes()
        self._load_log.loaded_models.add((task.model_version, exact_bytes))
        self._record_wait("download")
        if self._link and not self._task_count and self._plan.trainer_count < self._plan.member_count:
            self._disable_model_reuse()
        record_ids = await self._train_task(task, cycle_seconds)
        self._log.record_ids[task.update_id] = np.sort(np.array(record_ids, np.uint64)).tobytes()
        result = await task.submit(self._model.get_delta(task.update_id))
        self._record_wait("submission")
        if result.accepted and record_ids:
            self._log.accepted_update_ids.append(result.update_id)
            self._record_task(len(record_ids))
        self._task_count += 1
        statistics = self.client.get_statistics()
        if (
            statistics.remaining_record_count - statistics.contested_record_count
            < self._plan.model_options.records_per_task
        ):
            self.has_left_slot.set()

    def _disable_model_reuse(self) -> None:
        """Each further task stands for that of another member, whose previous download is one round old."""
        models = self.client._get_engine().models
        models._anchors = LaggingAnchorCache(models._router, models._directory)
        models._fetch_version = lambda version: fetch_version(
            models._router, models._directory, version, None, False, models._anchors, models._files
        )

    async def _train_task(self, task: AsyncTask, cycle_seconds: float) -> list[int]:
        record_count, start_time = self._plan.model_options.records_per_task, time.time()
        seconds = max(
            self._training_end_time + cycle_seconds - start_time, _MIN_TRAINING_FRACTION * cycle_seconds
        )
        record_ids: list[int] = []
        async for batch in task.iter_batches(-(-record_count // _BATCHES_PER_TASK)):
            self._record_wait("records")
            record_ids += map(int, batch.texts)
            await asyncio.sleep(start_time + seconds * len(record_ids) / record_count - time.time())
            self._ready_time = time.time()
        self._record_wait("records")
        self._training_end_time = time.time()
        return record_ids

    def _record_wait(self, kind: str) -> None:
        """At the end of its corpus, a member waits for other members' tasks, which is no stall."""
        start_time, self._ready_time = self._ready_time, time.time()
        if self._link and not self.has_left_slot.is_set():
            self._idle_seconds += (seconds := self._ready_time - start_time)
            self._load_log.waits.append(
                Wait(kind if self._task_count else "start", start_time, seconds, self._number)
            )

    def _record_task(self, record_count: int) -> None:
        previous_counts, self._byte_counts = (
            self._byte_counts,
            self._link.count_bytes() if self._link else (0, 0),
        )
        is_timed = self._link and self._task_count and not self.has_left_slot.is_set()
        byte_counts = np.subtract(self._byte_counts, previous_counts).tolist()
        self._load_log.tasks.append(
            TaskSample(time.time(), record_count, self._idle_seconds if is_timed else None, *byte_counts)
        )

    def _close_log(self) -> None:
        log, clock_offset = self._log, time.time() - time.monotonic()
        log.lost_lease_count = self.client.get_statistics().lost_session_count
        self._load_log.waits += [
            Wait("claim", start_time + clock_offset, seconds, self._number)
            for start_time, seconds in zip(log.claim_start_times, log.claim_latencies, strict=True)
        ]
        log.claim_start_times, log.claim_latencies = [], []
