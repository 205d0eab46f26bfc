"""The client for asyncio."""

import asyncio
import contextlib
import numbers
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from pathlib import Path
from types import NoneType
from typing import Self

import msgspec

from bodega.client.connection.saved_topology import add_saved_addresses
from bodega.client.corpus import Corpus
from bodega.client.models.model_export import ExportedModel, export_model
from bodega.client.opening import PathArgument, get_credentials_path, load_credentials, open_member_corpus
from bodega.client.passages.corpus import PassageCorpus
from bodega.client.passages.engine import PassageEngine
from bodega.client.passages.segment_task import SegmentTaskState
from bodega.client.pipeline.engine import Engine
from bodega.client.pipeline.record_queue import decode_entries
from bodega.client.recipe import check_training_fields, create_source_options
from bodega.client.settings import ClientSettings
from bodega.client.sources.source import Source
from bodega.client.state_directory import compute_slot_id, get_default_state_directory
from bodega.client.statistics import Statistics
from bodega.client.stopping import Deadline, convert_deadline, handle_stop_signals
from bodega.client.tag_cache.cached_corpus import CachedCorpus
from bodega.client.task import AsyncTask, await_on_loop, check_positive_integer
from bodega.client.training.record_filter import RecordFilter
from bodega.client.training.step_counter import count_process_steps
from bodega.client.training.task_state import TaskState
from bodega.client.training.time_limit import check_max_seconds
from bodega.protocol.config import Credentials
from bodega.protocol.errors import InputError, check_argument_type
from bodega.protocol.limits import DEFAULT_MAX_RECORDS, MAX_UPDATE_RECORDS
from bodega.protocol.topology import Topology
from bodega.runtime.environment import Runtime
from bodega.runtime.executors import run_in_thread
from bodega.runtime.loop_thread import LoopThread
from bodega.transport.certificates import check_identity
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

# Well above the 16 steps that a gradient scaler skips to get from its initial scale to 1.
_MAX_UNPRODUCTIVE_TASK_COUNT = 100


class AsyncClient:
    """Trains one member's records so that each distinct record of the run enters the model once.

    Use it with `async with`, which returns once a session is open. `source` is a list of files,
    directories or globs, a sequence of mappings such as a Hugging Face dataset, or `Texts`.
    `state_directory` caches tags, and is by default under the user's cache directory. Losing it
    costs time and key quota. `record_filter` gets each record's fields, on a worker thread, and returns
    whether to train it; the others are never registered or claimed. `text_field` is by default that of the
    run's recipe, or else "text".

    `stop` is called at `deadline`, a datetime or a Unix time. With `stop_on_signals`, SIGTERM and SIGUSR1
    call it too, within the `with` block. That is off by default because handlers are global to the process;
    turn it on in a batch queue, where it saves the running task (journal/batch-queues.md).
    """

    def __init__(
        self,
        credentials: PathArgument | Credentials,
        source: Source,
        state_directory: PathArgument | None = None,
        *,
        text_field: str | Sequence[str] | None = None,
        encoding: str = "utf-8",
        format: str | None = None,
        skip_invalid: bool = False,
        record_filter: RecordFilter | None = None,
        tagging_worker_count: int | None = None,
        settings: ClientSettings | None = None,
        deadline: Deadline | None = None,
        stop_on_signals: bool = False,
    ) -> None:
        check_argument_type("credentials", credentials, str, os.PathLike, Credentials)
        check_argument_type("state_directory", state_directory, str, os.PathLike, NoneType)
        check_argument_type("tagging_worker_count", tagging_worker_count, numbers.Integral, NoneType)
        check_argument_type("settings", settings, ClientSettings, NoneType)
        check_argument_type("stop_on_signals", stop_on_signals, bool)
        self._deadline_time = None if deadline is None else convert_deadline(deadline)
        self._stop_on_signals = stop_on_signals
        self._signal_handlers = contextlib.ExitStack()
        if record_filter is not None and not callable(record_filter):
            raise InputError(f"{record_filter=} must be a function of a record's fields")
        self.credentials = load_credentials(credentials)
        credentials_path = get_credentials_path(credentials)
        self._state_root = None if state_directory is None else Path(state_directory).absolute()
        self._cached_corpus: CachedCorpus | None = None
        check_training_fields(text_field, self.credentials.manifest)
        options = create_source_options(
            text_field,
            self.credentials.manifest,
            is_training=True,
            encoding=encoding,
            format=format,
            skip_invalid=skip_invalid,
        )
        self._source_options = options

        async def create_engine(resources: contextlib.AsyncExitStack) -> Engine:
            member = await resources.enter_async_context(
                open_member_corpus(
                    self.credentials, source, options, state_directory, tagging_worker_count, credentials_path
                )
            )
            self._cached_corpus = member.corpus
            return _get_engine_type(member.corpus)(
                self.credentials,
                member.corpus,
                member.router,
                settings or ClientSettings(),
                member.tagger,
                member.state_directory,
                use_renewal_process=True,
                record_filter=record_filter,
                slot_id=compute_slot_id(member.state_directory),
                field_paths=options.field_paths,
            )

        self._create_engine: Callable[[contextlib.AsyncExitStack], Awaitable[Engine]] = create_engine
        self._resources = contextlib.AsyncExitStack()
        self._resources_lock = asyncio.Lock()
        self._engine: Engine | None = None
        self._thread: LoopThread | None = None
        self._needs_thread = True
        self._has_recipe_size = False  # `max_records` is not the member's choice, so it may be exceeded.
        self._lifetime: asyncio.Task[object] | None = None
        self._pid = os.getpid()
        self._is_opened = False
        self.is_stopping = False
        self._excluded_entries = decode_entries(
            b""
        )  # Records that the Flower mod's earlier clients declined.
        self._task: TaskState | None = None
        self._task_count = 0
        self._timed_record_count = MAX_UPDATE_RECORDS  # What fits into `max_seconds` at the last known rate.
        self._initial_step_count = 0

    @classmethod
    def from_parts(
        cls,
        credentials: Credentials,
        corpus: Corpus,
        runtime: Runtime,
        *,
        settings: ClientSettings | None = None,
        state_directory: Path | None = None,
        use_renewal_process: bool = False,
        record_filter: RecordFilter | None = None,
        create_router: Callable[[Runtime, Topology], MemberRouter] = MemberRouter,
    ) -> Self:
        """Build a client for records that are already tagged, on any Runtime. The caller closes `corpus`.

        It runs on the caller's event loop, which must never be blocked. By default it
        starts no process, and takes time from the loop and randomness from `runtime`.
        """

        async def create_engine(resources: contextlib.AsyncExitStack) -> Engine:
            router = create_router(runtime, credentials.topology)
            resources.push_async_callback(router.close)
            return _get_engine_type(corpus)(
                credentials,
                corpus,
                router,
                settings or ClientSettings(),
                None,
                state_directory,
                use_renewal_process,
                record_filter,
            )

        client = cls(credentials, source=[])
        client._create_engine, client._needs_thread = create_engine, False
        return client

    async def __aenter__(self) -> Self:
        with self._install_signal_handlers():
            await self.open()
        return self

    async def __aexit__(self, *_: object) -> None:
        with self._signal_handlers:
            await self.close()

    @contextlib.contextmanager
    def _install_signal_handlers(self) -> Iterator[None]:
        """Unless the block raises, the handlers stay until `_signal_handlers` is closed."""
        with contextlib.ExitStack() as handlers:
            if self._stop_on_signals:
                handlers.enter_context(handle_stop_signals(self.stop))
            yield
            self._signal_handlers.push(handlers.pop_all())

    async def open(self) -> None:
        """Start tagging, and wait for a session. An unreachable service is logged and retried for ever."""
        if self._is_opened:
            return
        if self._needs_thread and self._thread is None:
            thread = self._start_thread()
            # `asyncio.run` cancels this task at its end, so a client that is left open frees its claims.
            self._lifetime = asyncio.create_task(asyncio.Event().wait())
            self._lifetime.add_done_callback(lambda _: thread.request_stop())
        try:
            await await_on_loop(self._get_loop(), self._pid, self._open_engine())
        except BaseException:
            await self.close()
            raise

    def _start_thread(self) -> LoopThread:
        """Give the client its own event loop, so that takeovers go on while a step blocks the caller's."""
        self._thread = self._thread or LoopThread("bodega-client", self._close_engine)
        return self._thread

    def _get_loop(self) -> asyncio.AbstractEventLoop:
        return self._thread.loop if self._thread else asyncio.get_running_loop()

    async def _open_engine(self) -> None:
        if self._is_opened:
            return
        self._is_opened = True
        try:
            async with self._resources_lock:
                self._engine = engine = await self._create_engine(self._resources)
                self._resources.push_async_callback(engine.close)
                engine.loader.excluded_entries = self._excluded_entries
                engine.deadline_time = self._deadline_time
                engine.start()
                if self._deadline_time is not None:
                    timer = asyncio.get_running_loop().call_later(
                        self._deadline_time - time.time(), self.stop
                    )
                    self._resources.callback(timer.cancel)
            if self.is_stopping:
                engine.request_stop()
            await engine.wait_until_connected()
        except BaseException:
            await self._close_engine()
            raise

    async def close(self) -> None:
        """Wait a bounded time for pending verdicts, then close the session, which frees its claims."""
        if self._thread is None:
            await self._close_engine()
        elif os.getpid() == self._pid:
            try:
                await asyncio.sleep(0)  # Lets a submission that was passed to create_task start.
            finally:
                self._thread.request_stop()
                if self._lifetime is not None:
                    self._lifetime.cancel()
                await asyncio.wrap_future(self._thread.completion)

    async def _close_engine(self) -> None:
        self._is_opened = True
        if self._task is not None:
            self._task.records.steps.close()
        try:
            await asyncio.sleep(0)  # Lets a submission that was passed to create_task start.
        finally:
            async with self._resources_lock:
                await self._resources.aclose()

    async def iter_tasks(
        self, max_records: int = DEFAULT_MAX_RECORDS, *, max_seconds: float | None = None
    ) -> AsyncIterator[AsyncTask]:
        """Yield a task whenever there is work, until every record of this member is done or declined.

        It also ends when the operator finishes the run; `get_statistics` then has `is_run_finished`.

        A client has one open task: asking for the next abandons one whose `submit` has not been called.

        A task starts once it can have `ClientSettings.min_update_records` records, or `max_records` if that
        is smaller, or all that remain. If the service shortens it below that, `submit` returns its records.

        With `max_seconds`, a task ends at the first step boundary after that much training, and gets only as
        many records as fit into that time at the previous task's rate.
        """
        _check_max_records(max_records)
        await self.open()
        loop = self._get_loop()
        while True:
            await asyncio.sleep(0)  # Lets a submission that was passed to create_task seal its task.
            state = await await_on_loop(loop, self._pid, self._start_next_task(max_records, max_seconds))
            if state is None:
                return
            yield AsyncTask(state, loop)

    async def _start_next_task(self, max_records: int, max_seconds: float | None) -> TaskState | None:
        _check_max_records(max_records)
        check_max_seconds(max_seconds)
        await self._open_engine()
        engine = self._get_engine()
        expected_count = max_records = int(max_records)
        if self._task is not None:
            self._task.abandon()
            if max_seconds is not None:
                predicted_count = self._task.time_limit.predict_record_count(max_seconds)
                self._timed_record_count = predicted_count or self._timed_record_count
                max_records = min(max_records, self._timed_record_count)
            expected_count = self._task.predict_next_count(max_records)
            self._task = None
        if (task_count := engine.progress.unproductive_task_count) >= _MAX_UNPRODUCTIVE_TASK_COUNT:
            engine.record_failure(
                InputError(
                    f"the last {task_count} tasks trained and declined no record, or "
                    "were abandoned or failed in submit, so the run would never end; leave out records "
                    "with the client's record_filter, or decline them with mark_declined"
                )
            )
        claimer = await engine.wait_for_work(expected_count)
        if claimer is None:
            return None
        if not self._task_count:
            self._initial_step_count = count_process_steps()
        self._task_count += 1
        max_records = engine.choose_task_size(max_records, self._has_recipe_size and max_seconds is None)
        expected_count = min(expected_count, max_records)
        update_id = f"{claimer.session.session_id}-{self._task_count}"
        task_type = SegmentTaskState if isinstance(engine, PassageEngine) else TaskState
        self._task = task_type(
            engine, claimer, update_id, max_records, expected_count, self._initial_step_count, max_seconds
        )
        return self._task

    def stop(self) -> None:
        """End `iter_batches` after the current batch and `iter_tasks` after the current task."""
        self.is_stopping = True
        if (engine := self._engine) is None:
            return
        if self._thread is None:
            engine.request_stop()
        elif not self._thread.loop.is_closed():
            engine.is_stop_requested = True  # The trainer's thread sees this at once.
            self._thread.loop.call_soon_threadsafe(engine.request_stop)

    def _is_blocked_by_outage(self) -> bool:
        return self._engine is not None and self._engine.calls.is_blocked_by_outage

    async def download_model(
        self, output_path: PathArgument, *, allow_incomplete: bool = False
    ) -> ExportedModel:
        """Write the model with every update accepted so far. The client need not be open.

        If aggregation has stalled, raise NotFoundError, or with `allow_incomplete` write the newest version.
        """
        state_root = self._state_root or get_default_state_directory(self.credentials)
        credentials = await run_in_thread(add_saved_addresses, self.credentials, state_root)
        router = MemberRouter(create_runtime(bind_to_run(credentials)), credentials.topology)
        async with contextlib.AsyncExitStack() as cleanup:
            cleanup.push_async_callback(router.close)
            check_identity(self.credentials.tls)
            return await export_model(
                router,
                Path(output_path),
                self.credentials.manifest.model_metadata,
                allow_incomplete=allow_incomplete,
            )

    def get_statistics(self) -> Statistics:
        statistics = self._engine.get_statistics() if self._engine else Statistics()
        if (corpus := self._cached_corpus) is None:
            return statistics
        return msgspec.structs.replace(
            statistics,
            # This blocks once, when no record is left to claim or to train.
            is_complete=statistics.is_complete and not corpus.has_unread_data(),
            fraction_read=corpus.fraction_read,
            cached_record_count=corpus.cached_record_count,
            invalid_record_count=corpus.invalid_record_count,
        )

    async def count_distinct_records(self) -> int:
        """Wait until every record is tagged, and count the distinct ones."""
        engine = self._get_engine()
        return await await_on_loop(self._get_loop(), self._pid, engine.count_distinct_records())

    def _get_engine(self) -> Engine:
        if self._engine is None:
            raise InputError("the client is not open")
        return self._engine


def _get_engine_type(corpus: Corpus) -> type[Engine]:
    return PassageEngine if isinstance(corpus, PassageCorpus) else Engine


def _check_max_records(max_records: int) -> None:
    check_positive_integer("max_records", max_records)
    if max_records > MAX_UPDATE_RECORDS:
        raise InputError(f"{max_records=} exceeds the limit of {MAX_UPDATE_RECORDS} records per update")
