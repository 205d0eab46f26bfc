"""One training member: a production client whose trainer waits instead of computing."""

import array
import asyncio
import dataclasses
import functools
import logging
import shutil
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path

import numpy as np

from benchmarks.full_size.pacing import TaskSchedule
from benchmarks.full_size.plan import Plan
from benchmarks.full_size.record_sets import MemberRecords, pack_bitmaps
from benchmarks.full_size.results import LoadLog, TaskSample, WaitKind
from benchmarks.full_size.stand_in import StandInDownloader
from bodega.bench.crowd_clients import CrowdLog, TimingRouter
from bodega.bench.crowd_corpus import CorpusSpec, TaggedCorpus, draw_record_ids, write_text_corpus
from bodega.bench.lagging_anchors import LaggingAnchorCache
from bodega.bench.member_link import MemberLink
from bodega.bench.model_deltas import EXACT_TENSOR_NAME, StandInModel
from bodega.bench.model_replay import SentEncoding
from bodega.bench.workload import compute_tags
from bodega.client.async_client import AsyncClient
from bodega.client.models.model import Model
from bodega.client.models.model_copy import fetch_version, wait_for_base_version
from bodega.client.task import AsyncTask
from bodega.protocol.config import Credentials
from bodega.protocol.ledger_messages import GetModelVersion, ModelVersion
from bodega.protocol.records.tags import TagArray
from bodega.protocol.stores.buffers import BlobData
from bodega.protocol.tensors import Tensors, read_update_header
from bodega.protocol.topology import Topology
from bodega.runtime.environment import Runtime
from bodega.runtime.memory_limit import read_memory_limit
from bodega.transport.tls import bind_to_run, create_runtime

logger = logging.getLogger(__name__)

SHARED_FRACTION = 1 / 3
_PRELOADED_FRACTION = 0.2  # With a preloaded index, this part of a corpus is done at the start.
_BATCHES_PER_TASK = 4
_MIN_TASK_COUNT = 3
_CHUNK_RECORD_COUNT = 2**20


def plan_corpus(plan: Plan, number: int) -> CorpusSpec:
    """The first trainers have corpora of different sizes, so that their successors join at an even rate."""
    task_count = max(_MIN_TASK_COUNT, plan.corpus_task_count * min(1.0, number / plan.trainer_count))
    records_per_task = plan.model_options.records_per_task
    pool_size = plan.member_count * plan.corpus_task_count * records_per_task
    fraction = _PRELOADED_FRACTION if plan.preload_count else 0.0
    record_count = round(task_count * records_per_task)
    return CorpusSpec(record_count, pool_size, SHARED_FRACTION - fraction, 0, plan.preload_count, fraction)


def _decode_without_arrays(model: Model) -> Tensors:
    """Decode every value of a model that does not fit the memory, and keep only its exact tensor."""
    _ = model.quantizable_schema
    return {EXACT_TENSOR_NAME: model.tensors[EXACT_TENSOR_NAME]}


class _ChunkedCorpus(TaggedCorpus):
    """Like a source that is being tagged, it lets a large member register and train before its end."""

    async def iter_tags(self) -> AsyncIterator[TagArray]:
        for start in range(0, len(self._record_ids), _CHUNK_RECORD_COUNT):
            yield compute_tags(self._record_ids[start : start + _CHUNK_RECORD_COUNT], self._shard_count)
            await asyncio.sleep(0)


@dataclasses.dataclass
class MemberEnvironment:
    """What the members of one process share."""

    plan: Plan
    model: StandInModel
    directory: Path
    log: LoadLog = dataclasses.field(default_factory=LoadLog)
    skips_downloads: bool = False


class Member:
    def __init__(
        self, environment: MemberEnvironment, credentials: Credentials, number: int, corpus: CorpusSpec
    ) -> None:
        self.number, self.record_count = number, corpus.record_count
        self.has_anchor = False  # If so, a stand-in's first download is like its later ones.
        self.has_model = False  # If so, a stand-in's first task needs no download.
        self.has_vanished = self.has_failed = False
        self.has_left_slot = asyncio.Event()  # It has no full task left, or has ended.
        self._plan, self._model, self._load_log = environment.plan, environment.model, environment.log
        self._environment, self._credentials = environment, credentials
        self._directory = Path(tempfile.mkdtemp(dir=environment.directory))
        self._log = CrowdLog(corpus)
        self._link: MemberLink | None = None
        self._downloader: StandInDownloader | None = None
        self._byte_counts = (0, 0)
        self._task_count = 0
        self._idle_seconds = 0.0  # Of the current task.
        self._ready_time = time.time()
        self._upload_start: tuple[float, str] | None = None  # The time and the gateway's node.

    def create_tagged_client(self, slot: int = 0, downloader: StandInDownloader | None = None) -> None:
        """With a `downloader`, the member is a stand-in."""

        def create_router(runtime: Runtime, topology: Topology) -> TimingRouter:
            """A few hundred random choices of a gateway would be less even than those of all members."""
            gateways = (router := TimingRouter(self._log, runtime, topology)).gateways
            link = sorted(gateways.links, key=lambda link: link.name)[slot % len(gateways.links)]
            gateways.links.remove(link)
            gateways.links.insert(0, link)
            gateways._first_link = link
            return router

        runtime = create_runtime(bind_to_run(self._credentials))
        runtime.observe_update = self._record_upload_start
        self._link, self._downloader = MemberLink(runtime.network), downloader
        self.client = AsyncClient.from_parts(
            self._credentials,
            _ChunkedCorpus(self.number, self._log.corpus, self._credentials.manifest.shard_count),
            runtime,
            state_directory=self._directory,
            create_router=create_router,
        )

    def create_text_client(self, downloader: StandInDownloader | None) -> None:
        self._downloader = downloader
        path, shard_count = self._directory / "corpus.jsonl", self._credentials.manifest.shard_count
        write_text_corpus(path, draw_record_ids(self.number, self._log.corpus, shard_count))
        self.client = AsyncClient(self._credentials, [path], self._directory / "state")

    def cut_link(self) -> None:
        self._link.cut()

    async def run(self, schedule: TaskSchedule) -> None:
        try:
            async with self.client:
                self._instrument_client()
                async for task in self.client.iter_tasks(self._plan.model_options.records_per_task):
                    await self._run_task(task, schedule)
        except Exception as error:
            self.has_failed = True
            logger.exception("member %d has failed", self.number)
            self._load_log.errors.append(f"member {self.number}: {error!r}")
        finally:
            self.has_left_slot.set()
            self._close_log()

    def _instrument_client(self) -> None:
        models = self.client._get_engine().models
        router, anchors = models._router, models._anchors
        if not self._link:
            router.runtime.observe_update = self._record_encoding
            if not self._downloader:
                return
        # A substitute step is not applied during the task, so those of a large model would fill the disk.
        if self._plan.trainer_count < self._plan.member_count and self._model.has_distinct_values:
            anchors = LaggingAnchorCache(router, models._directory)
        models._anchors = anchors

        async def download_version(version: ModelVersion) -> Model:
            """Each task stands for that of another member, whose previous download is one round old."""
            start_time, node = time.time(), self._get_gateway_node()
            is_first = not (self._task_count or self.has_anchor)
            is_skipped = self._environment.skips_downloads or (self.has_model and not self._task_count)
            if self._downloader and is_skipped:
                return self._downloader.create_model(version)
            if self._downloader:
                model = await self._downloader.fetch_version(router, version, is_first)
            else:
                model = await fetch_version(
                    router, models._directory, version, None, False, anchors, models._files
                )
                if 2 * model.byte_count > read_memory_limit():
                    model.create_arrays = functools.partial(_decode_without_arrays, model)
            kind = WaitKind.FIRST_DOWNLOAD if is_first else WaitKind.DOWNLOAD
            self._load_log.add_wait(kind, start_time, time.time() - start_time, node)
            return model

        async def download_newest_version() -> Model:
            version = await wait_for_base_version(router, lambda: models.is_stopping)
            models.is_model_outdated = version is None
            return await download_version(version or await router.call_leader(GetModelVersion()))

        async def skip_rebase(_: object) -> None:
            pass

        models._fetch_version = download_version
        if self._downloader:  # It has no prefetch, and no values to which it could rebase an update.
            models.fetch_newest_model, models.fetch_rebase_model = download_newest_version, skip_rebase

    async def _run_task(self, task: AsyncTask, schedule: TaskSchedule) -> None:
        self._idle_seconds = 0.0
        self._record_wait(WaitKind.RECORDS)
        await self._load_model(task)
        self._record_wait(WaitKind.MODEL)
        record_ids = await self._train_task(task, schedule)
        self._log.record_ids[task.update_id] = record_ids.tobytes()
        result = await task.submit(self._model.get_delta(task.update_id))
        self._record_wait(WaitKind.SUBMISSION)
        if self._upload_start:
            (start_time, node), self._upload_start = self._upload_start, None
            self._load_log.add_wait(WaitKind.UPLOAD, start_time, time.time() - start_time, node)
        if result.accepted and record_ids:
            self._log.accepted_update_ids.append(result.update_id)
            self._record_task(len(record_ids))
        self._task_count += 1
        self._record_claims()
        statistics = self.client.get_statistics()
        if (
            statistics.remaining_record_count - statistics.contested_record_count
            < self._plan.model_options.records_per_task
        ):
            self.has_left_slot.set()

    async def _load_model(self, task: AsyncTask) -> None:
        if weights := await task.load_model():  # A stand-in gets none.
            self._load_log.loaded_models.append((task.model_version, weights[EXACT_TENSOR_NAME].tobytes()))

    async def _train_task(self, task: AsyncTask, schedule: TaskSchedule) -> array.array:
        """A member that has left its slot to a successor trains its last records at once."""
        record_count, clock = self._plan.model_options.records_per_task, schedule.clock
        start_position = clock.get_position()
        duration = 0.0 if self.has_left_slot.is_set() else schedule.take_due_position() - start_position
        record_ids = array.array("Q")
        async for batch in task.iter_batches(-(-record_count // _BATCHES_PER_TASK)):
            self._record_wait(WaitKind.RECORDS)
            record_ids.extend(map(int, batch.texts))
            await clock.wait_until(start_position + duration * len(record_ids) / record_count)
            self._ready_time = time.time()
        self._record_wait(WaitKind.RECORDS)
        return record_ids

    def _get_gateway_node(self) -> str:
        return self.client._get_engine().models._router.gateways.current.process.node

    def _record_upload_start(self, digest: bytes, update: BlobData) -> None:
        self._upload_start = self._upload_start or (time.time(), self._get_gateway_node())
        self._record_encoding(digest, update)

    def _record_encoding(self, digest: bytes, update: BlobData) -> None:
        header = read_update_header(update)
        self._load_log.encodings.append((digest, SentEncoding(header.rotation_seed, header.sampling)))

    def _record_wait(self, kind: WaitKind) -> None:
        """At the end of its corpus, a member waits for other members' tasks, which is no stall."""
        start_time, self._ready_time = self._ready_time, time.time()
        if self._link and not self.has_left_slot.is_set():
            self._idle_seconds += (seconds := self._ready_time - start_time)
            self._load_log.add_wait(kind if self._task_count else WaitKind.START, start_time, seconds)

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

    def _record_claims(self) -> None:
        log, clock_offset = self._log, time.time() - time.monotonic()
        for kind, start_times, latencies in [
            (WaitKind.CLAIM, log.claim_start_times, log.claim_latencies),
            (WaitKind.URGENT_CLAIM, log.urgent_claim_start_times, log.urgent_claim_latencies),
        ]:
            while start_times:
                self._load_log.add_wait(kind, start_times.pop() + clock_offset, latencies.pop())

    def _close_log(self) -> None:
        log, statistics = self._log, self.client.get_statistics()
        shard_count = self._credentials.manifest.shard_count
        self._record_claims()
        self._load_log.members.append(
            MemberRecords(
                self.number,
                log.corpus,
                # The check of a restore needs the records of each update.
                pack_bitmaps(log, self.number, shard_count, merges_updates=not self._plan.is_rehearsal),
                log.accepted_update_ids,
                statistics.is_complete,
                statistics.trained_record_count + statistics.skipped_record_count,
                statistics.lost_session_count,
            )
        )
        shutil.rmtree(self._directory, ignore_errors=True)
