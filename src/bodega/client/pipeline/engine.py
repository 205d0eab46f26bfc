"""Builds the pipeline (tag, register, claim, watch) from its parts, and gives the trainer its work."""

import asyncio
import collections
import contextlib
import functools
import itertools
import logging
import math
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from bodega.client.connection.directives import DirectiveFollower
from bodega.client.connection.history import HistoryVerifier
from bodega.client.connection.outage_monitor import OutageMonitor
from bodega.client.corpus import Corpus
from bodega.client.model_cache import ModelCache
from bodega.client.models.model import Model
from bodega.client.pipeline.backlog import Backlog
from bodega.client.pipeline.claimer import Claimer
from bodega.client.pipeline.exclusion_check import ExclusionCheck
from bodega.client.pipeline.lifecycle import Lifecycle
from bodega.client.pipeline.lift_watcher import LiftWatcher, wait_for_saved_position
from bodega.client.pipeline.minimum_size import MinimumSize, balance_task_size
from bodega.client.pipeline.progress import Progress
from bodega.client.pipeline.record_queue import BlockStore
from bodega.client.pipeline.record_states import RecordStates
from bodega.client.pipeline.registrar import Registrar
from bodega.client.pipeline.service_calls import ServiceCalls
from bodega.client.pipeline.session_runner import SessionParts, SessionRunner
from bodega.client.pipeline.source_loader import SourceLoader
from bodega.client.pipeline.statement_sender import StatementSender
from bodega.client.pipeline.surplus import Surplus
from bodega.client.pipeline.task_claims import TaskClaims
from bodega.client.pipeline.training_pace import TrainingPace
from bodega.client.pipeline.watcher import ClaimWatcher
from bodega.client.session import Session
from bodega.client.settings import ClientSettings
from bodega.client.statistics import Statistics
from bodega.client.training.loop_delays import LoopDelays
from bodega.client.training.record_filter import RecordFilter, match_records
from bodega.protocol.config import Credentials
from bodega.protocol.errors import (
    BodegaError,
    NotFoundError,
)
from bodega.protocol.ledger_messages import ReportTask
from bodega.protocol.run.manifest import Aggregation
from bodega.runtime.executors import run_in_thread
from bodega.runtime.tasks import cancel_tasks, list_leaf_errors
from bodega.tagging.tagger import Tagger
from bodega.transport.certificates import read_peer
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run

logger = logging.getLogger(__name__)


class Engine(Lifecycle):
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
        self.state_directory = state_directory
        self.models = ModelCache(router, state_directory, self.manifest.aggregation)
        self.history = HistoryVerifier(router)
        self.directives = DirectiveFollower(router, self._apply_directive)
        self.loop_delays = LoopDelays()
        self.read_record_count = 1  # The size of the next read, adapted to the length of the texts.
        self.task_numbers = itertools.count(1)
        self.submitted_counts = collections.deque[int](maxlen=2)  # The records of the last updates.
        self._router = router
        self._slot_id = slot_id
        self._outage_monitor = OutageMonitor(router, tagger, self._describe_outage)
        self._renewal_identity = bind_to_run(credentials) if use_renewal_process else None

        self._states = None
        if state_directory is not None:
            owner, number = (self.manifest.run_id, credentials.name), read_peer(credentials.tls).member_number
            self._states = RecordStates(state_directory, router.runtime.disk, owner, number, self.history)
        store = BlockStore(state_directory, settings.max_queue_memory_bytes)
        self._backlog, self._registrar = self._create_backlog(store)
        super().__init__(self._backlog.changed)
        filter_records = functools.partial(self._filter_records, record_filter) if record_filter else None
        self.loader = SourceLoader(corpus, self._backlog, self._states, filter_records)
        self._watcher = ClaimWatcher(router, self._backlog, settings.unique_first)
        self.progress = Progress(self._backlog, self._watcher)
        self.calls = ServiceCalls(self, self._outage_monitor, self.progress)
        self._statements = StatementSender(
            router, self._backlog, self.progress, self.loader, is_withheld=not settings.report_counts
        )
        self._lift_watcher = LiftWatcher(router, self._backlog, self.progress.is_settled)
        self._minimum_size = MinimumSize(
            settings.min_update_records,
            self._backlog,
            self._watcher,
            router.runtime.random,
            self.count_unclaimed_records,
            settings.decline_remainder,
        )
        self._pace = TrainingPace()
        self._sessions = SessionRunner(
            self,
            self.progress,
            self.calls,
            self.directives,
            self._minimum_size,
            self.manifest,
            self.has_pending_records,
        )

    async def wait_until_connected(self) -> None:
        await self.wait_until(
            lambda: (
                self.progress.session_count
                or self.loader.error
                or self.is_stopping
                or self.directives.is_finished
            )
        )
        await self._raise_source_error()

    async def wait_until_tagged(self) -> None:
        self.loader.needs_all_tags = True
        self.changed.notify_waiters()
        await self.wait_until(lambda: not self._backlog.is_tagging)
        await self._raise_source_error()
        if self.loader.quota_error:
            raise self.loader.quota_error

    async def count_distinct_records(self) -> int:
        await self.wait_until_tagged()
        if self._statements.distinct_record_count is None:
            self._statements.distinct_record_count = await run_in_thread(self.corpus.count_distinct_records)
        return self._statements.distinct_record_count

    async def fetch_task_model(self) -> Model:
        if self.models.needs_verdicts:
            await self.calls.wait_for_submissions()
        if (model := await self.calls.call_service(self.models.fetch_newest_model())) is None:
            self.models.is_model_outdated = True
            if (model := self.models.model) is None:
                raise NotFoundError(
                    "the client was stopped during an outage, before it had downloaded the model"
                )
        return model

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
                record_count = min(record_count, self.progress.count_remaining_records())
            self._router.start_background_task(send_report())

    def request_stop(self) -> None:
        """End the search for work, which would compete with the last submission and look like its outage."""
        if not self.models.is_stopping:
            self._outage_monitor.reset_for_stop()
        self.models.is_stopping = True
        super().request_stop()
        self.set_demand(0)

    def has_pending_records(self) -> bool:
        """Whether more records may be won soon, without waiting for another client or an outage."""
        return self._registrar.is_progressing() or bool(
            self._sessions.claimer and self._sessions.claimer.is_progressing()
        )

    def count_unclaimed_records(self) -> float:
        """Count the unsettled records in neither the hot queue nor a task. It is infinite during tagging."""
        if self._backlog.is_tagging:
            return math.inf
        hot_count = len(self._sessions.claimer.hot_queue) if self._sessions.claimer else 0
        return max(0, self.progress.count_records_outside_tasks() - hot_count)

    def choose_task_size(self, max_records: int, may_grow: bool) -> int:
        if self._backlog.is_tagging:
            return max_records
        remaining_count = self.progress.count_records_outside_tasks() - self._watcher.record_count
        return balance_task_size(max_records, remaining_count, self.settings.min_update_records, may_grow)

    async def wait_for_work(self, max_update_records: int) -> Claimer | None:
        """Return a claimer that has records in its hot queue, or None when done or stopping."""

        def has_work() -> bool:
            claimer = self._sessions.claimer
            return bool(
                claimer
                and self._has_enough_records(claimer)
                and self._sessions.allows_task()
                and len(self.calls.submissions) <= self.settings.max_pending_submissions
            )

        def has_ended() -> bool:
            return self.is_stopping or self.directives.is_finished or self.progress.is_settled()

        self._pace.finish_task()
        self.set_demand(max_update_records)
        self._minimum_size.start_waiting(max_update_records)
        try:
            await self.wait_until(lambda: has_ended() or self.loader.error or has_work())
        finally:
            self._minimum_size.stop_waiting()
        if self.loader.error:
            await self.calls.wait_for_submissions()  # The error would cancel them.
        await self._raise_source_error()
        if not has_ended():
            if self._sessions.claimer:
                self._sessions.claimer.start_task()
            return self._sessions.claimer
        await self.calls.wait_for_submissions()
        await self.check_running()
        if not self.is_stopping and (self.progress.is_settled() or not self.directives.is_finished):
            await self.calls.call_service(self._wait_until_saved())
            if not (self.progress.is_settled() or self.is_stopping):  # An exclusion has been lifted.
                return await self.wait_for_work(max_update_records)
            self.loader.error = self.loader.quota_error
            await self._raise_source_error()
            if self.settings.report_counts and self._backlog.skipped_record_count and not self.is_stopping:
                await self.count_distinct_records()  # Separates the source's own duplicates.
            await self._statements.send_statement()
        return None

    @property
    def shard_count(self) -> int:
        return self._backlog.shard_count

    def set_demand(self, max_update_records: int) -> None:
        """Claim for updates of this size; with 0, claim nothing."""
        self._sessions.set_demand(max_update_records)

    def add_task(self, task: TaskClaims) -> None:
        self.progress.add_task(task)
        self._pace.start_task(task.records)

    def record_acceptance(self, record_count: int, shards: Iterable[int], ledger_position: int) -> None:
        self.progress.record_acceptance(record_count, shards, ledger_position)
        self.calls.unblocked_time = asyncio.get_running_loop().time()

    def get_statistics(self) -> Statistics:
        claimer = self._sessions.claimer
        return self.progress.create_statistics(
            bool(self.loader.error or self.loader.quota_error),
            len(claimer.hot_queue) if claimer else 0,
            self._outage_monitor.outage,
            self.directives,
        )

    def _create_backlog(self, store: BlockStore) -> tuple[Backlog, Registrar]:
        backlog = Backlog(self.manifest.shard_count, store, self._router.runtime.random, self._states)
        return backlog, Registrar(self._router, backlog, self.settings, self.history)

    def _create_session(self) -> Session:
        # The tagger checks every batch against the test tag, and the ledger checks it against the run's. So a
        # client whose tags are all cached needs no key service.
        return Session(
            self._router,
            self.manifest.tags.test_tag,
            renewal_identity=self._renewal_identity,
            is_waiting=self._sessions.is_waiting,
            on_change=self.changed.notify_waiters,
            history=self.history,
            describe_backlog=self.progress.describe_backlog,
            observe_directive=self.directives.observe_directive,
        )

    def _create_session_parts(self, session: Session) -> SessionParts:
        claimer = self._claimer_type(
            session,
            self._router,
            self._backlog,
            self._watcher,
            self.settings,
            self._minimum_size,
            self._pace,
            self.corpus,
        )
        return SessionParts(
            claimer,
            Surplus(claimer, self._watcher, self._pace, self._minimum_size),
            ExclusionCheck(self._router, claimer, self.directives, self.changed),
        )

    def _has_enough_records(self, claimer: Claimer) -> bool:
        """With `decline_remainder`, this declines a last remainder once no verdict can enlarge it."""
        if not self._minimum_size.is_remainder_due(claimer.hot_queue, claimer.session.session_id):
            return bool(claimer.hot_queue) and not self._minimum_size.is_blocking(claimer.hot_queue)
        if self.settings.decline_remainder and not self.progress.list_open_tasks():
            logger.warning("declining the last %d records, too few for an update", len(claimer.hot_queue))
            claimer.decline_hot_queue()
        return not self.settings.decline_remainder

    def _apply_directive(self) -> None:
        self._outage_monitor.is_run_paused = self.directives.current.is_paused
        self._sessions.apply_demand()

    async def _raise_source_error(self) -> None:
        if self.loader.error:
            self.record_failure(self.loader.error)
            await self.check_running()

    async def _wait_until_saved(self) -> None:
        # All shards are saving already, so asking one after another adds only round trips.
        for shard, position in enumerate(self.progress.required_positions):
            await wait_for_saved_position(self._router, self._backlog, shard, position)
        await self.history.verify_marks()
        await self._lift_watcher.requeue_lifted_records()

    async def _run_pipeline(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.loader.run(self))
                self.start_until_stop(tasks, self._watcher.run())
                self.start_until_stop(tasks, self._lift_watcher.run())
                tasks.create_task(
                    self._sessions.run(
                        self._create_session,
                        self._create_session_parts,
                        lambda: self._statements.send_final_statement(self._watcher.contested, self.history),
                    )
                )
                tasks.create_task(self.history.run())
                tasks.create_task(self.directives.run())
                if self._states:
                    tasks.create_task(self._states.run())
                tasks.create_task(self._outage_monitor.run())
                if self._renewal_identity:  # Otherwise nothing may block the event loop.
                    tasks.create_task(self.loop_delays.run())
                # Opening a session proves that the tags are this run's, and not those of an earlier one.
                await self.changed.wait_until(lambda: self.progress.session_count)
                self.start_until_stop(tasks, self._registrar.run())
                self.start_until_stop(tasks, self._statements.run())
        except (Exception, SystemExit) as error:  # A `record_filter` may call `sys.exit`.
            self._error = self._error or list_leaf_errors(error)[0]
            self.progress.mark_tasks_lost()

    async def _shut_down(self) -> None:
        self.set_demand(0)
        # Cancelling the pipeline during a CloseSession would leave declined records claimed for a lease.
        await self.changed.wait_until(
            lambda: (
                not self.calls.submissions
                and (not self._sessions.is_closing or self.progress.list_open_tasks())
            ),
            self.settings.close_timeout_seconds,
        )
        claimer = self._sessions.claimer
        if claimer and claimer.session.is_lease_valid and not self._outage_monitor.outage:
            await self._statements.send_statement()
        await cancel_tasks([*self.calls.submissions, *([self._pipeline] if self._pipeline else [])])
        self._backlog.close()
        if self._states:
            await self._states.save()

    async def _filter_records(
        self, record_filter: RecordFilter, indexes: range
    ) -> np.typing.NDArray[np.bool_]:
        return await match_records(self.corpus.read_records, record_filter, indexes)

    def _describe_outage(self) -> str | None:
        claimer = self._sessions.claimer
        if not claimer:
            return (
                None
                if self.directives.is_finished or (self.progress.session_count and self.progress.is_settled())
                else "cannot open a session"
            )
        if not claimer.session.is_lease_valid and not claimer.session.lacks_progress:
            return "cannot renew the lease"
        if (self.calls.submissions or self.calls.other_calls) and self._router.has_stalled_transfers:
            return "no transfer with the stores succeeds"
        if self.directives.delays_claims or self.is_stopping:
            return None
        stalled_count = max(claimer.calls.stalled_shard_count, self._registrar.calls.stalled_shard_count)
        return f"no answer from {stalled_count} of {self.shard_count} shards" if stalled_count else None
