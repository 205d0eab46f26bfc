"""Runs the pipeline (tag, register, claim, watch) across sessions, and knows when every record is done."""

import asyncio
import collections
import contextlib
import itertools
import logging
import time
from collections.abc import AsyncGenerator, Callable, Coroutine, Iterable
from pathlib import Path
from typing import Any, TypeVar, cast

import numpy as np

from bodega.client.connection.directives import DirectiveFollower
from bodega.client.connection.history import HistoryVerifier
from bodega.client.connection.outage_monitor import OutageMonitor
from bodega.client.corpus import Corpus
from bodega.client.model_cache import ModelCache
from bodega.client.models.model_copy import Model
from bodega.client.pipeline.backlog import Backlog, Stage
from bodega.client.pipeline.claimer import Claimer
from bodega.client.pipeline.exclusion_check import ExclusionCheck
from bodega.client.pipeline.lift_watcher import LiftWatcher, wait_for_saved_position
from bodega.client.pipeline.minimum_size import MinimumSize, balance_task_size
from bodega.client.pipeline.record_queue import BlockStore, decode_entries
from bodega.client.pipeline.record_states import RecordStates
from bodega.client.pipeline.registrar import Registrar
from bodega.client.pipeline.surplus import Surplus
from bodega.client.pipeline.task_claims import TaskClaims, recover_tasks
from bodega.client.pipeline.training_pace import TrainingPace
from bodega.client.pipeline.watcher import ClaimWatcher
from bodega.client.session import Session
from bodega.client.settings import ClientSettings
from bodega.client.statistics import Statistics
from bodega.client.training.loop_delays import LoopDelays
from bodega.client.training.record_filter import RecordFilter, match_entries, match_records
from bodega.protocol.backlog_reports import BacklogReport
from bodega.protocol.config import Credentials
from bodega.protocol.errors import (
    BodegaError,
    InputError,
    NotFoundError,
    QuotaExceededError,
    SessionExpiredError,
)
from bodega.protocol.ledger_messages import ReportTask
from bodega.protocol.manifest import Aggregation
from bodega.protocol.tags import TagArray, decode_tags
from bodega.runtime.tasks import cancel_tasks, list_leaf_errors
from bodega.tagging.tagger import Tagger
from bodega.transport.certificates import read_peer
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_SAVE_POLL_SECONDS = 5.0
_OUTAGE_POLL_SECONDS = 1.0
# A claim ends only with its session (P5), and each new session is announced to every shard. So a session that
# has other work keeps declined records for this many leases (journal/declined-records.md).
_DECLINED_HOLD_LEASE_COUNT = 10


class Engine:
    _claimer_type: type[Claimer] = Claimer

    def __init__(
        self,
        credentials: Credentials,
        corpus: Corpus,
        router: MemberRouter,
        settings: ClientSettings,
        tagger: Tagger | None,
        state_directory: Path | None,
        use_renewal_process: bool,
        record_filter: RecordFilter | None = None,
        slot_id: int = 0,
        field_paths: tuple[str, ...] = (),
    ) -> None:
        self.corpus = corpus
        self.field_paths = field_paths  # The client's `text_field`.
        self.manifest = credentials.manifest
        self.settings = settings
        self.models = ModelCache(router, state_directory, self.manifest.aggregation)
        self.history = HistoryVerifier(router)
        self.directives = DirectiveFollower(router, self._apply_directive)
        self._router = router
        self._record_filter = record_filter
        self._slot_id = slot_id
        self._outage_monitor = OutageMonitor(router, tagger, self._describe_outage)
        # The tagger checks every batch against this tag, and the ledger checks it against the run's. So a
        # client whose tags are all cached needs no key service.
        self._test_tag = credentials.manifest.tags.test_tag
        self._renewal_identity = bind_to_run(credentials) if use_renewal_process else None

        shard_count = credentials.manifest.shard_count
        owner = (self.manifest.run_id, credentials.name)
        self._states = None
        if state_directory is not None:
            number = read_peer(credentials.tls).member_number
            self._states = RecordStates(state_directory, router.runtime.disk, owner, number, self.history)
        store = BlockStore(state_directory, settings.max_queue_memory_bytes)
        self._backlog, self._registrar = self._create_backlog(store)
        self.changed = self._backlog.changed
        self._watcher = ClaimWatcher(router, self._backlog, settings.unique_first)
        self._lift_watcher = LiftWatcher(router, self._backlog, self._is_settled)
        self._minimum_size = MinimumSize(
            settings.min_update_records,
            self._backlog,
            self._watcher,
            router.runtime.random,
            self.has_unclaimed_records,
        )
        self._pace = TrainingPace()
        self._claimer: Claimer | None = None
        self._surplus: Surplus | None = None  # Of the claimer's session.
        self._exclusion_check: ExclusionCheck | None = None  # Of the claimer's session.
        self._required_positions = [0] * shard_count  # Of this client's last update on each shard.
        self._max_update_records = 0
        self._is_trainer_waiting = False
        self._unblocked_time = asyncio.get_running_loop().time()

        self.is_stop_requested = False
        self.deadline_time: float | None = None  # A Unix time. The client calls `request_stop` then.
        self.loop_delays = LoopDelays()
        self._stoppable_tasks: list[asyncio.Task[None]] = []
        self._needs_all_tags = False
        self.excluded_entries = decode_entries(b"")
        self.unproductive_task_count = 0  # The latest tasks in a row that trained and declined nothing.
        self._tasks: list[TaskClaims] = []
        self._is_session_closing = False  # It starts no task, and is closed once its open ones have finished.
        self.read_record_count = 1  # The size of the next read, adapted to the length of the texts.
        self._pipeline: asyncio.Task[None] | None = None
        self._shutdown: asyncio.Task[None] | None = None
        self._submissions: list[asyncio.Task[Any]] = []
        self.task_numbers = itertools.count(1)
        self.submitted_counts = collections.deque[int](maxlen=2)  # The records of the last updates.
        self._service_calls: list[asyncio.Task[Any]] = []
        self._source_error: Exception | None = None
        self._quota_error: QuotaExceededError | None = None  # Raised once the tagged records are done.
        self._error: BaseException | None = None

        self.discarded_record_count = 0
        self.recovered_record_count = 0
        self.rejected_update_count = 0
        self._trained_record_count = 0
        self._accepted_update_count = 0
        self._unconfirmed_update_count = 0
        self._session_count = self._lost_session_count = 0

    def _create_backlog(self, store: BlockStore) -> tuple[Backlog, Registrar]:
        backlog = Backlog(self.manifest.shard_count, store, self._router.runtime.random, self._states)
        return backlog, Registrar(self._router, backlog, self.settings, self.history)

    @property
    def is_running(self) -> bool:
        return self._pipeline is not None and not self._pipeline.done() and self._shutdown is None

    @property
    def is_stopping(self) -> bool:
        """Safe on any thread, and current even while a step blocks the event loop."""
        return self.is_stop_requested or (
            self.deadline_time is not None and time.time() >= self.deadline_time
        )

    @property
    def is_blocked_by_outage(self) -> bool:
        """Whether a stopping client waits in vain: for a verdict during an outage, or for a download.

        It trains nothing on that download.
        """
        return bool(self._outage_monitor.outage if self._submissions else self._service_calls)

    def start(self) -> None:
        self._pipeline = asyncio.create_task(self._run_pipeline())
        self._pipeline.add_done_callback(lambda _: self.changed.notify_waiters())

    async def wait_until_connected(self) -> None:
        await self.wait_until(lambda: self._session_count or self._source_error or self.is_stopping)
        await self._raise_source_error()

    async def wait_until_tagged(self) -> None:
        self._needs_all_tags = True
        self.changed.notify_waiters()
        await self.wait_until(lambda: not self._backlog.is_tagging)
        await self._raise_source_error()
        if self._quota_error:
            raise self._quota_error

    async def close(self) -> None:
        """Wait briefly for pending verdicts, then close the session."""
        if self._shutdown is None:
            self._shutdown = asyncio.create_task(self._shut_down())
            self.changed.notify_waiters()
        await asyncio.shield(self._shutdown)

    def record_failure(self, error: BaseException) -> None:
        """Stop the pipeline. Every later operation raises `error`, once the session is closed."""
        self._error = self._error or error
        if self.is_running:
            self._shutdown = asyncio.create_task(self._shut_down())
            self.changed.notify_waiters()

    async def check_running(self) -> None:
        if not self.is_running:
            await self.close()
            raise self._error or InputError("the client is closed")

    async def wait_until(self, predicate: Callable[[], object], timeout_seconds: float | None = None) -> None:
        await self.changed.wait_until(lambda: not self.is_running or predicate(), timeout_seconds)
        await self.check_running()

    async def wait_for_stop_in_outage(self, outage_seconds: float) -> None:
        """Return once the client has been stopping for `outage_seconds` of one outage."""
        await self.changed.wait_until(lambda: self.is_stopping)
        elapsed_seconds = 0.0
        while elapsed_seconds < outage_seconds:
            await asyncio.sleep(_OUTAGE_POLL_SECONDS)
            elapsed_seconds = elapsed_seconds + _OUTAGE_POLL_SECONDS if self._outage_monitor.outage else 0.0

    async def call_service(self, call: Coroutine[Any, Any, ResultT]) -> ResultT | None:
        """Await a call that retries for ever, unless the client fails or closes first.

        Return None if the client is stopped during an outage.
        """
        task = asyncio.create_task(call)
        task.add_done_callback(lambda _: self.changed.notify_waiters())
        self._service_calls.append(task)
        try:
            while not task.done():
                if self.is_stopping and self._outage_monitor.outage:
                    return None
                await self.wait_until(task.done, _SAVE_POLL_SECONDS)
            self._unblocked_time = asyncio.get_running_loop().time()
            return task.result()
        finally:
            self._service_calls.remove(task)
            await cancel_tasks([task])

    async def fetch_task_model(self) -> Model:
        if self.models.is_sequential:
            await self._wait_for_submissions()
        if (model := await self.call_service(self.models.fetch_newest_model())) is None:
            self.models.is_model_outdated = True
            if (model := self.models.model) is None:
                raise NotFoundError(
                    "the client was stopped during an outage, before it had downloaded the model"
                )
        return model

    async def _wait_for_submissions(self) -> None:
        while self._submissions and not (self.is_stopping and self.is_blocked_by_outage):
            await self.wait_until(lambda: not self._submissions, _SAVE_POLL_SECONDS)

    def report_task(
        self, session: Session, update_id: str, task_number: int, record_count: int, has_grown: bool = False
    ) -> None:
        """Tell the ledger of a `mean` run how much this session is training; 0 ends the task."""

        async def send_report() -> None:
            with contextlib.suppress(BodegaError):  # The session's other calls get the same refusal.
                await self._router.call_leader(
                    ReportTask(
                        session.session_id, update_id, record_count, task_number, self._slot_id, has_grown
                    )
                )

        if self.manifest.aggregation == Aggregation.MEAN and not session.has_ended:
            if not self._backlog.is_tagging:
                record_count = min(record_count, self.get_statistics().remaining_record_count)
            self._router.start_background_task(send_report())

    def request_stop(self) -> None:
        """End the search for work, which would compete with the last submission and look like its outage."""
        if not self.models.is_stopping:
            self._outage_monitor.reset_for_stop()
        self.is_stop_requested = self.models.is_stopping = True
        for task in self._stoppable_tasks:
            task.cancel()
        self.set_demand(0)

    def _start_until_stop(
        self, tasks: asyncio.TaskGroup, stage: Coroutine[Any, Any, None]
    ) -> asyncio.Task[None]:
        self._stoppable_tasks.append(task := tasks.create_task(stage))
        task.add_done_callback(self._stoppable_tasks.remove)
        if self.is_stopping:
            task.cancel()
        return task

    def has_pending_records(self) -> bool:
        """Whether more records may be won soon, without waiting for another client or an outage."""
        return self._registrar.is_progressing() or bool(self._claimer and self._claimer.is_progressing())

    def has_unclaimed_records(self) -> bool:
        """Whether a record is still being tagged, or is unsettled and in neither the hot queue nor a task."""
        hot_count = len(self._claimer.hot_queue) if self._claimer else 0
        return self._backlog.is_tagging or self._count_records_outside_tasks() > hot_count

    def _count_records_outside_tasks(self) -> int:
        task_count = sum(task.records.taken_count for task in self._list_open_tasks())
        return self.get_statistics().remaining_record_count - task_count

    def choose_task_size(self, max_records: int) -> int:
        if self._backlog.is_tagging:
            return max_records
        remaining_count = self._count_records_outside_tasks() - self._watcher.record_count
        return balance_task_size(max_records, remaining_count, self.settings.min_update_records)

    def _has_enough_records(self, claimer: Claimer) -> bool:
        """With `decline_remainder`, this declines a last remainder once no verdict can enlarge it."""
        if not self._minimum_size.is_last_remainder(claimer.hot_queue):
            return bool(claimer.hot_queue) and not self._minimum_size.is_blocking(claimer.hot_queue)
        if self.settings.decline_remainder and not self._list_open_tasks():
            logger.warning("declining the last %d records, too few for an update", len(claimer.hot_queue))
            claimer.decline_hot_queue()
        return not self.settings.decline_remainder

    async def wait_for_work(self, max_update_records: int) -> Claimer | None:
        """Return a claimer that has records in its hot queue, or None when done or stopping."""

        def has_work() -> bool:
            claimer = self._claimer
            return bool(
                claimer
                and self._has_enough_records(claimer)
                and claimer.session.is_lease_valid
                and claimer.session.has_current_directive
                and not self._is_session_closing
                and not (self._surplus and self._surplus.is_release_due())
                and self._exclusion_check
                and self._exclusion_check.allows_task
                and not self.directives.current.is_paused
                and len(self._submissions) <= self.settings.max_pending_submissions
            )

        self._pace.finish_task()
        self.set_demand(max_update_records)
        self._is_trainer_waiting = True
        self._minimum_size.start_waiting(max_update_records)
        try:
            await self.wait_until(
                lambda: self.is_stopping or self._source_error or has_work() or self._is_settled()
            )
        finally:
            self._is_trainer_waiting = False
            self._minimum_size.stop_waiting()
        if self._source_error:
            await self._wait_for_submissions()  # The error would cancel them.
        await self._raise_source_error()
        if not self.is_stopping and not self._is_settled():
            if self._claimer:
                self._claimer.start_task()
            return self._claimer
        await self._wait_for_submissions()
        await self.check_running()
        if not self.is_stopping:
            await self.call_service(self._wait_until_saved())
            if not (self._is_settled() or self.is_stopping):  # An exclusion has been lifted.
                return await self.wait_for_work(max_update_records)
            self._source_error = self._quota_error
            await self._raise_source_error()
        return None

    def start_submission(self, submission: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
        """Run `submission` until its verdict, even if its caller is cancelled."""

        def finish_submission(task: asyncio.Task[ResultT]) -> None:
            self._submissions.remove(task)
            if task.cancelled():
                self._unconfirmed_update_count += 1
            else:
                task.exception()  # Marks it as retrieved: the caller may have stopped waiting.
            self.changed.notify_waiters()

        task = asyncio.create_task(submission)
        task.add_done_callback(finish_submission)
        self._submissions.append(task)
        return task

    def record_acceptance(self, record_count: int, shards: Iterable[int], ledger_position: int) -> None:
        self._trained_record_count += record_count
        self._accepted_update_count += 1
        self._unblocked_time = asyncio.get_running_loop().time()
        for shard in shards:
            self._required_positions[shard] = max(self._required_positions[shard], ledger_position)

    def add_task(self, task: TaskClaims) -> None:
        self._tasks = [*self._list_open_tasks(), task]
        self._pace.start_task(task.records)

    def _list_open_tasks(self) -> list[TaskClaims]:
        return [task for task in self._tasks if not (task.is_finished or task.is_lost)]

    @property
    def shard_count(self) -> int:
        return self._backlog.shard_count

    def get_statistics(self) -> Statistics:
        backlog, claimer = self._backlog, self._claimer
        return Statistics(
            is_complete=self._is_settled() and not (self._source_error or self._quota_error),
            is_tagging=backlog.is_tagging,
            record_count=backlog.record_count,
            registered_record_count=backlog.registered_record_count,
            unique_record_count=backlog.total_counts[Stage.UNIQUE],
            shared_record_count=backlog.total_counts[Stage.SHARED],
            contested_record_count=self._watcher.record_count + backlog.total_counts[Stage.FREED],
            hot_record_count=len(claimer.hot_queue) if claimer else 0,
            trained_record_count=self._trained_record_count,
            skipped_record_count=backlog.skipped_record_count,
            declined_record_count=backlog.declined_record_count,
            excluded_record_count=backlog.total_counts[Stage.EXCLUDED],
            taken_over_record_count=backlog.taken_over_record_count,
            discarded_record_count=self.discarded_record_count,
            recovered_record_count=self.recovered_record_count,
            accepted_update_count=self._accepted_update_count,
            rejected_update_count=self.rejected_update_count,
            unconfirmed_update_count=self._unconfirmed_update_count,
            session_count=self._session_count,
            lost_session_count=self._lost_session_count,
            outage=self._outage_monitor.outage,
            is_paused=self.directives.current.is_paused,
        )

    def _describe_backlog(self) -> BacklogReport:
        statistics = self.get_statistics()
        shared_count = statistics.shared_record_count + statistics.contested_record_count
        tasks = self._list_open_tasks()
        declined_count = sum(task.records.declined_count for task in tasks)
        # The ledger would refuse a renewal with a negative count.
        return BacklogReport(
            max(0, statistics.remaining_record_count - shared_count - declined_count),
            max(0, shared_count),
            sum(task.records.trained_count for task in tasks),
            statistics.is_tagging,
        )

    def _is_settled(self) -> bool:
        backlog = self._backlog
        settled_count = (
            self._trained_record_count
            + backlog.skipped_record_count
            + backlog.declined_record_count
            + backlog.total_counts[Stage.EXCLUDED]
        )
        return not backlog.is_tagging and settled_count == backlog.record_count

    def set_demand(self, max_update_records: int) -> None:
        """Claim for updates of this size; with 0, claim nothing."""
        self._max_update_records = 0 if self.is_stopping else max_update_records
        if self._claimer:
            is_paused = self.directives.current.is_paused
            self._claimer.max_update_records = 0 if is_paused else self._max_update_records
        self.changed.notify_waiters()

    def _apply_directive(self) -> None:
        self._outage_monitor.is_run_paused = self.directives.current.is_paused
        self.set_demand(self._max_update_records)

    async def _raise_source_error(self) -> None:
        if self._source_error:
            self.record_failure(self._source_error)
            await self.check_running()

    async def _wait_until_saved(self) -> None:
        # All shards are saving already, so asking one after another adds only round trips.
        for shard, position in enumerate(self._required_positions):
            await wait_for_saved_position(self._router, self._backlog, shard, position)
        await self.history.verify_marks()
        await self._lift_watcher.requeue_lifted_records()

    async def _run_pipeline(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._read_tags())
                self._start_until_stop(tasks, self._watcher.run())
                self._start_until_stop(tasks, self._lift_watcher.run())
                tasks.create_task(self._run_sessions())
                tasks.create_task(self.history.run())
                tasks.create_task(self.directives.run())
                if self._states:
                    tasks.create_task(self._states.run())
                tasks.create_task(self._outage_monitor.run())
                if self._renewal_identity:  # Otherwise nothing may block the event loop.
                    tasks.create_task(self.loop_delays.run())
                # Opening a session proves that the tags are this run's, and not those of an earlier one.
                await self.changed.wait_until(lambda: self._session_count)
                self._start_until_stop(tasks, self._registrar.run())
        except (Exception, SystemExit) as error:  # A `record_filter` may call `sys.exit`.
            self._error = self._error or list_leaf_errors(error)[0]
            for task in self._tasks:
                task.is_lost = True

    async def _shut_down(self) -> None:
        self.set_demand(0)
        # Cancelling the pipeline during a CloseSession would leave declined records claimed for a lease.
        await self.changed.wait_until(
            lambda: not self._submissions and (not self._is_session_closing or self._list_open_tasks()),
            self.settings.close_timeout_seconds,
        )
        await cancel_tasks([*self._submissions, *([self._pipeline] if self._pipeline else [])])
        self._backlog.close()
        if self._states:
            await self._states.save()

    async def _read_tags(self) -> None:
        windows = cast(AsyncGenerator[TagArray, None], self.corpus.iter_tags())
        try:
            async with contextlib.aclosing(windows):
                if self._states:
                    await self._states.load()
                try:
                    async for tags in windows:
                        await self._add_tags(tags, is_last=False)
                        await self.changed.wait_until(lambda: not self.is_stopping or self._needs_all_tags)
                except QuotaExceededError as error:
                    self._quota_error = error
            await self._add_tags(decode_tags(b""), is_last=True)
        except (BodegaError, OSError) as error:
            # Raised when the next task is requested, so that the running one can still be submitted.
            self._source_error = error
        self._backlog.is_tagging = False
        self.changed.notify_waiters()

    async def _add_tags(self, tags: TagArray, is_last: bool) -> None:
        backlog, states = self._backlog, np.zeros(len(tags), np.uint8)
        if self._states:
            tags, states = self._states.match_tags(tags, is_last)
        is_kept = ~match_entries(self.excluded_entries, tags, backlog.record_count)
        is_kept &= (tags[:, 0] | tags[:, 1]) != 0  # See `Corpus.iter_tags`.
        if self._record_filter and len(tags):
            indexes = range(backlog.record_count, backlog.record_count + len(tags))
            is_kept &= await self._filter_records(self._record_filter, indexes)
        backlog.add_tags(tags, states, is_kept)
        await asyncio.sleep(0)

    async def _filter_records(
        self, record_filter: RecordFilter, indexes: range
    ) -> np.typing.NDArray[np.bool_]:
        return await match_records(self.corpus.read_records, record_filter, indexes)

    async def _run_sessions(self) -> None:
        while True:
            async with Session(
                self._router,
                self._test_tag,
                renewal_identity=self._renewal_identity,
                is_waiting=self._is_waiting,
                on_change=self.changed.notify_waiters,
                history=self.history,
                describe_backlog=self._describe_backlog,
                observe_directive=self.directives.observe_directive,
            ) as session:
                self._session_count += 1
                self._claimer = claimer = self._claimer_type(
                    session,
                    self._router,
                    self._backlog,
                    self._watcher,
                    self.settings,
                    self._minimum_size,
                    self._pace,
                    self.corpus,
                )
                self._surplus = surplus = Surplus(claimer, self._watcher, self._pace, self._minimum_size)
                check = ExclusionCheck(self._router, claimer, self.directives, self.changed)
                self._exclusion_check = check
                self.set_demand(self._max_update_records)
                await recover_tasks(self._list_open_tasks(), claimer, self.changed)
                async with asyncio.TaskGroup() as tasks:
                    claiming = self._start_until_stop(tasks, claimer.run())
                    checking = self._start_until_stop(tasks, check.run())
                    releasing = tasks.create_task(
                        self._minimum_size.schedule_release(
                            claimer.hot_queue, claimer.calls, lambda: self.directives.current.is_paused
                        )
                    )
                    signalling = tasks.create_task(surplus.run(self.changed, self.has_pending_records))
                    cause = await self._wait_for_session_end(claimer, check, surplus)
                    signalling.cancel()
                    releasing.cancel()
                    claiming.cancel()
                    checking.cancel()
                self._claimer, self._minimum_size.is_release_due = None, False
                claimer.requeue_records()
            await self.history.verify_marks()  # A restored ledger lacks the session, or has reused its id.
            self._is_session_closing = False
            self.changed.notify_waiters()
            if cause is None:
                await self.changed.wait_until(lambda: not self._is_settled())
                continue
            if not isinstance(cause, SessionExpiredError):
                raise cause
            self._lost_session_count += 1
            reason = "for lack of training progress" if session.lacks_progress else "with its lease"
            if session.was_closed:
                reason = "after a rejected update"
            logger.warning("session %d ended %s; opening a new one", session.session_id, reason)
            if session.lacks_progress and not self._is_trainer_waiting:
                self.set_demand(0)  # Leave the records to others until the trainer asks again.

    async def _wait_for_session_end(
        self, claimer: Claimer, check: ExclusionCheck, surplus: Surplus
    ) -> BodegaError | None:
        """Return why the session ended, or None if it must be closed to free its records."""
        session = claimer.session

        def must_end() -> bool:
            return (
                session.has_ended
                or check.has_excluded_claims
                or self._minimum_size.is_release_due
                or surplus.is_release_due()
            )

        await self.changed.wait_until(lambda: must_end() or claimer.declined_record_count)
        await self.changed.wait_until(
            lambda: (
                must_end() or not (claimer.hot_queue or self._list_open_tasks() or self.has_pending_records())
            ),
            min(
                _DECLINED_HOLD_LEASE_COUNT * session.lease_seconds,
                session.get_progress_timeout_seconds(self.manifest),
            ),
        )
        self._is_session_closing = not session.has_ended
        await self.changed.wait_until(lambda: session.has_ended or not self._list_open_tasks())
        return await session.wait_until_ended() if session.has_ended else None

    def _is_waiting(self) -> bool:
        """Being blocked counts for one progress timeout, since the fault may be this member's alone."""
        claimer, now = self._claimer, asyncio.get_running_loop().time()
        # An unanswered claim may have been granted. At the member's quota, no repetition of it is answered.
        has_stalled_claims = (
            claimer and claimer.calls.stalled_shard_count and not self.directives.delays_claims
        )
        if not claimer or not (claimer.held_record_count or has_stalled_claims):
            self._unblocked_time = now
            return True
        lacks_lease = not claimer.session.is_lease_valid and not claimer.session.lacks_progress
        is_calling = (self._service_calls and not self.unproductive_task_count) or self._submissions
        is_blocked = is_calling or lacks_lease or self._minimum_size.is_blocking(claimer.hot_queue)
        if not is_blocked and claimer.held_record_count:
            self._unblocked_time = now
            return False
        return now - self._unblocked_time < claimer.session.get_progress_timeout_seconds(self.manifest)

    def _describe_outage(self) -> str | None:
        claimer = self._claimer
        if not claimer:
            return None if self._session_count and self._is_settled() else "cannot open a session"
        if not claimer.session.is_lease_valid and not claimer.session.lacks_progress:
            return "cannot renew the lease"
        if (self._submissions or self._service_calls) and self._router.has_stalled_transfers:
            return "no transfer with the stores succeeds"
        if self.directives.delays_claims or self.is_stopping:
            return None
        stalled_count = max(claimer.calls.stalled_shard_count, self._registrar.calls.stalled_shard_count)
        return f"no answer from {stalled_count} of {self.shard_count} shards" if stalled_count else None
