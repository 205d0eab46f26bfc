"""The life of one task, from its first batch to its verdict. AsyncTask and Task are views of it."""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Callable, Iterator
from typing import Any

import msgspec

from bodega.client.corpus import RecordBatch, WouldBlockError
from bodega.client.models.model import DamagedModelError, EncodedModel, Model
from bodega.client.pipeline.backlog import split_by_shard
from bodega.client.pipeline.claimer import Claimer
from bodega.client.pipeline.engine import Engine
from bodega.client.pipeline.record_queue import Entries
from bodega.client.pipeline.task_claims import TaskClaims
from bodega.client.session import Session
from bodega.client.training.batch import Batch, TaskRecords
from bodega.client.training.pending_update import PendingUpdate
from bodega.client.training.range_budget import RangeBudget
from bodega.client.training.rebase import rebase_update
from bodega.client.training.step_counter import count_process_steps
from bodega.client.training.time_limit import TimeLimit
from bodega.client.training.update_encoding import WeightChange
from bodega.client.training.update_norm import compute_trimmed_update_norm
from bodega.client.training.work import create_outlier_error, round_work
from bodega.protocol.errors import AccessDeniedError, BodegaError, InputError, OutcomeUnknownError
from bodega.protocol.ledger_messages import GetRebaseVersion, Rejection, Verdict
from bodega.protocol.run.manifest import Aggregation, WorkUnit
from bodega.protocol.tensors import Tensors
from bodega.runtime.executors import run_in_thread

logger = logging.getLogger(__name__)

_READ_GROWTH_FACTOR = 32
_DEMAND_GROWTH_FACTOR = 2
_REPORTED_GROWTH_FACTOR = 2
_GROWTH_POLL_SECONDS = 0.1
_SLACK_FRACTION = 0.1  # Of the duration of a task, for its submission.
_MIN_SLACK_TASK_SECONDS = 2.0
_MAX_TRIMMED_NORM_FRACTION = 0.5  # From this fraction, an update's total norm limits it nearly as well.
# How long a stopping client waits in an outage. A verdict gets longer, since its task is complete.
_STOP_LEASE_TIMEOUT_SECONDS = 5.0
_STOP_VERDICT_TIMEOUT_SECONDS = 30.0
_EXPIRED_VERDICT = Verdict(accepted=False, rejection=Rejection.SESSION_EXPIRED)


class SubmitResult(msgspec.Struct, frozen=True):
    accepted: bool
    update_id: str
    record_count: int  # The records that the update covers. If it is rejected, they are queued again.
    update_number: int = 0  # From 1, in the order in which the ledger accepted updates.
    # "session_expired", "no_records", "below_minimum", "damaged_model" or "offsets_already_accepted".
    rejection: str | None = None


class TaskState:
    """`expected_count` is how many records the trainer will probably ask for, up to `max_records`.

    `initial_step_count` is the process's count of optimizer steps when the client's first task began.
    """

    def __init__(
        self,
        engine: Engine,
        claimer: Claimer,
        update_id: str,
        max_records: int,
        expected_count: int,
        initial_step_count: int,
        max_seconds: float | None = None,
    ) -> None:
        self.update_id = update_id
        self._engine = engine
        self.max_records = max_records
        self.records = self._create_records(claimer)
        self._claims = TaskClaims(self.records, claimer, engine.manifest, self._resume_task)
        self._first_session = claimer.session
        self.manifest = engine.manifest
        self.field_paths = engine.field_paths
        self.loop_delays = engine.loop_delays
        self.model: Model | None = None
        self.model_error: DamagedModelError | None = None  # If set, the task's update is never sent.
        self.model_directory = engine.state_directory
        self.records.learning_rate = engine.directives.current.learning_rate
        self.is_stopped = False
        self.time_limit = TimeLimit(max_seconds, asyncio.get_running_loop().time)
        self._range_budget = RangeBudget(engine.shard_count)
        self._expected_count = expected_count
        self._initial_step_count = initial_step_count
        self._is_model_outdated = False
        self._is_exhausted = False
        self._has_ended_batches = False  # The trainer has asked for a batch and got none.
        self._is_interrupted = False  # The trainer has been told that no step may start for lack of a lease.
        self._is_below_minimum = False  # Decided when the task is sealed.
        self._partial_remainder_count = claimer.partial_remainder_count
        self._is_abandoned = False
        self._submission: asyncio.Task[SubmitResult] | None = None
        self._is_encoded = False
        self._recovered_count = 0  # The task's part of the engine's `recovered_record_count`.
        self._start_time = asyncio.get_running_loop().time()
        self._task_number = next(engine.task_numbers)
        engine.add_task(self._claims)
        # The ledger knows only the member's largest update, which may be from before a recurring limit.
        counts = engine.submitted_counts
        is_limited = len(counts) == counts.maxlen and 0 < _REPORTED_GROWTH_FACTOR * max(counts) < max_records
        engine.report_task(
            self.session, update_id, self._task_number, max(counts) if is_limited else max_records
        )
        if self.manifest.aggregation == Aggregation.MEAN:
            self._report_growth()

    def _create_records(self, claimer: Claimer) -> TaskRecords:
        return TaskRecords(self.update_id, claimer.session.report_progress)

    @property
    def session(self) -> Session:
        return self._claims.session

    @property
    def has_lost_lease(self) -> bool:
        """Whether that has ever happened, even if the task has recovered."""
        return self._first_session.has_ended

    @property
    def follows_declined_task(self) -> bool:
        """Whether the client's previous task declined all of its records."""
        return self._claims.claimer.was_task_declined

    @property
    def has_optimizer_steps(self) -> bool:
        """Whether a PyTorch optimizer has stepped since the client's first task began."""
        return count_process_steps() != self._initial_step_count

    def check_lease(self) -> bool:
        """Return whether the lease is valid, to a trainer that may end the task otherwise."""
        is_valid = self.session.is_lease_valid
        self._is_interrupted |= not is_valid
        return is_valid

    async def fetch_model(self) -> Model:
        """Return the task's version without creating its arrays."""
        if self.model is None:
            model = await self._engine.fetch_task_model()
            if self.model is None:  # Otherwise a concurrent call has returned a version already.
                self.model, self._is_model_outdated = model, self._engine.models.is_model_outdated
                self.time_limit.record_start()
        return self.model

    async def load_model(self, as_reference: bool) -> Tensors:
        is_first_load, model = self.model is None, await self.fetch_model()
        if not as_reference:
            self.records.record_load()
        if not isinstance(model, EncodedModel):
            return model.create_arrays()
        with self.time_limit.exclude_wait():
            try:
                return await run_in_thread(model.create_arrays)
            except DamagedModelError as error:
                model = await self.replace_damaged_model(error, is_first_load)
            return await run_in_thread(model.create_arrays)

    async def replace_damaged_model(self, error: DamagedModelError, is_first_load: bool) -> Model:
        """Download the newest version. Unless `is_first_load`, the task's steps may have another base."""
        if self.records.is_sealed:  # A submission may be using `model`.
            raise error
        logger.warning("%s; downloading it again", error)
        if not is_first_load:
            self.model_error = error
        self.model = None
        return await self.fetch_model()

    @contextlib.contextmanager
    def catch_model_damage(self) -> Iterator[None]:
        """Suppress DamagedModelError. The submission then queues the task's records again."""
        try:
            yield
        except DamagedModelError as error:
            self.model_error = error.with_traceback(None)

    def take_buffered_batch(self, batch_size: int, auto_mark: bool) -> Batch | None:
        """Return the next batch if it needs no waiting. This may be called off the event loop."""
        if self.records.buffered_count >= batch_size and self.session.is_lease_valid and not self.is_over():
            with contextlib.suppress(WouldBlockError):
                return self.records.cut_batch(batch_size, auto_mark)
        return None

    async def wait_for_batch(self, batch_size: int, auto_mark: bool) -> Batch | None:
        """Return the next batch, or None at the end of the task."""
        if self.model is not None:
            self._report_progress(auto_mark)
        batch, session = None, None
        while await self._wait_until_trainable():
            if session is self.session:  # A recovery drops the records that were taken before it.
                with contextlib.suppress(WouldBlockError):
                    batch = self.records.cut_batch(batch_size, auto_mark)
                    break
                await run_in_thread(self.records.check_next_batch, batch_size)
                continue
            session = self.session
            if self.records.buffered_count < batch_size:
                await self._take_records(self._claims.claimer, batch_size)
                await self._read_records(session, batch_size)
        self._has_ended_batches = batch is None
        return batch

    def predict_next_count(self, max_records: int) -> int:
        """A trainer that ended this task early will probably end the next, so few records are claimed."""
        handed_count = self.records.handed_count
        is_ended_early = self.is_stopped or not self._has_ended_batches
        if is_ended_early and not self._is_below_minimum and 0 < handed_count < self.max_records:
            return min(max_records, _DEMAND_GROWTH_FACTOR * handed_count)
        return max_records

    async def list_declined_entries(self) -> Entries:
        return await self._claims.claimer.list_declined_entries(self.records)

    def abandon(self) -> None:
        """Return the records for a later task, unless a submission covers them."""
        if not self._is_abandoned:
            self._is_abandoned = True
            self.records.steps.close()
            if self._submission is None:
                self.records.is_sealed = True
                self._return_all_records()

    async def start_submission(self, change: WeightChange) -> asyncio.Task[SubmitResult]:
        """Seal the task without suspending, and return once the delta has been validated and encoded."""
        if self._submission is None:
            await self._engine.check_running()
            if self._is_abandoned:
                raise InputError(
                    f"task {self.update_id} was abandoned, so its records went to a later task; "
                    "call submit before asking for the next task"
                )
            self.records.is_sealed = True
            self._is_below_minimum = self._is_shortened_by_service()
            if not (self._is_below_minimum or self._claims.is_lost):
                self.time_limit.record_end(self.records.trained_count + self.records.declined_count)
            self._engine.submitted_counts.append(self.records.trained_count)
            self._is_encoded = False
            self._engine.models.record_submission(self._compute_size())
            self._engine.models.is_upload_overlapped = change.may_change
            self._submission = self._engine.calls.start_submission(self._submit_change(change))
        submission = self._submission
        await self._engine.changed.wait_until(lambda: self._is_encoded or submission.done())
        if submission.done():
            await self.wait_for_result(submission)
        return submission

    def _is_shortened_by_service(self) -> bool:
        """Whether withheld renewals or grants have ended the task below its size and the member's minimum."""
        engine, records = self._engine, self.records
        required_count = min(self.max_records, engine.settings.min_update_records)
        if engine.is_stopping or self._claims.is_lost or not 0 < records.measure_update() < required_count:
            return False
        is_finished = self._has_ended_batches and records.measure_update() == records.measure_task()
        if self._is_interrupted and not is_finished:
            return True
        has_run_out = self._is_exhausted and records.handed_count == records.taken_count
        if not has_run_out or records.measure_task() >= required_count:
            return False
        if 0 < self._partial_remainder_count <= records.handed_count:
            return False
        has_more_records = bool(self._claims.claimer.hot_queue) or engine.count_unclaimed_records() > 0
        return has_more_records or engine.settings.decline_remainder

    async def wait_for_result(self, submission: asyncio.Task[SubmitResult]) -> SubmitResult:
        if not await self._wait_unless_stopped(submission, _STOP_VERDICT_TIMEOUT_SECONDS):
            raise OutcomeUnknownError(
                f"the client was stopped during an outage, before the verdict on update {self.update_id}"
            )
        if not submission.cancelled() and submission.exception():
            await self._engine.check_running()
        return self._get_result(submission)

    async def _wait_unless_stopped(self, task: asyncio.Task[Any], outage_seconds: float) -> bool:
        """Return whether `task` has finished. It is not cancelled."""
        timeout = asyncio.create_task(self._engine.calls.wait_for_stop_in_outage(outage_seconds))
        try:
            await asyncio.wait([task, timeout], return_when=asyncio.FIRST_COMPLETED)
        finally:
            timeout.cancel()
        return task.done()

    def get_final_result(self) -> SubmitResult | None:
        """Call once the client's event loop is closed. Return None if nothing was submitted."""
        return self._get_result(self._submission) if self._submission else None

    def _get_result(self, submission: asyncio.Task[SubmitResult]) -> SubmitResult:
        if submission.cancelled() or not submission.done():
            raise OutcomeUnknownError(f"the client was closed before the verdict on update {self.update_id}")
        return submission.result()

    async def submit(self, change: WeightChange) -> SubmitResult:
        return await self.wait_for_result(await self.start_submission(change))

    def is_over(self) -> bool:
        if self.time_limit.is_exceeded and self.records.has_marks:  # Every task gets at least one step.
            return True
        engine = self._engine
        return self.is_stopped or self.records.is_sealed or engine.is_stopping or not engine.is_running

    async def wait_for_lease(self) -> bool:
        decision = asyncio.create_task(
            self._engine.changed.wait_until(
                lambda: self.session.is_lease_valid or self._has_lost_claims() or not self._engine.is_running
            )
        )
        try:
            with self.time_limit.exclude_wait():
                is_decided = await self._wait_unless_stopped(decision, _STOP_LEASE_TIMEOUT_SECONDS)
            if not is_decided:
                self._claims.is_lost = True
                await self.session.close()
        finally:
            decision.cancel()
        await self._engine.check_running()
        return not self.session.has_ended

    def _has_lost_claims(self) -> bool:
        return self._claims.is_lost or (self._claims.is_finished and self.session.has_ended)

    def _resume_task(self) -> None:
        self._is_exhausted = False
        previous_count, self._recovered_count = self._recovered_count, self.records.trained_count
        self._engine.progress.recovered_record_count += self._recovered_count - previous_count
        self._engine.report_task(self.session, self.update_id, self._task_number, self.max_records)

    def _report_growth(self) -> None:
        """Poll until the task has outgrown the earlier ones, from which the ledger has predicted its size."""
        engine = self._engine
        min_count = _REPORTED_GROWTH_FACTOR * max(engine.submitted_counts, default=0)
        if not 0 < min_count < self.max_records or self.is_over():
            return
        if self.records.trained_count > min_count:
            self._task_number = next(engine.task_numbers)
            engine.report_task(
                self.session, self.update_id, self._task_number, self.max_records, has_grown=True
            )
        else:
            asyncio.get_running_loop().call_later(_GROWTH_POLL_SECONDS, self._report_growth)

    def _report_progress(self, auto_mark: bool) -> None:
        """A trainer that marks its own records may read all of them before its first step."""
        models = self._engine.models
        if auto_mark or models.is_upload_overlapped or not models.is_download_hidden:
            count = self.records.handed_count if auto_mark else self.records.trained_count
            models.report_task_progress(count / self.max_records)
        else:  # A download during the submission, for which the trainer waits anyway, gets a newer version.
            models.cancel_scheduled_prefetch()

    async def _wait_until_trainable(self) -> bool:
        """Return whether the task may go on, waiting while the state of the lease is unknown."""
        with self.time_limit.exclude_wait():
            await self._engine.wait_until(
                lambda: self.session.is_lease_valid or self._has_lost_claims() or self.is_over()
            )
        return not self.session.has_ended and not self.is_over()

    async def _take_records(self, claimer: Claimer, batch_size: int) -> None:
        """Take a chunk from the hot queue, waiting for a full batch only while more is imminent."""
        engine, records, hot_queue = self._engine, self.records, claimer.hot_queue
        if self._expected_count < min(records.handed_count + batch_size, self.max_records):
            required_count = records.handed_count + batch_size
            self._expected_count = min(self.max_records, _DEMAND_GROWTH_FACTOR * required_count)
            engine.set_demand(self._expected_count)
        chunk_count = max(min(engine.read_record_count, self._expected_count) // batch_size, 1) * batch_size
        chunk_stop = min(records.handed_row_count + chunk_count, self.max_records)
        batch_stop = min(records.handed_row_count + batch_size, self.max_records)

        def has_ended() -> bool:
            return claimer.session.has_ended or self.is_over()

        if records.taken_row_count < chunk_stop and self._claims.replace_declined_rows():
            self._is_exhausted = False
        while records.taken_row_count < chunk_stop and not self._is_exhausted and not has_ended():
            is_full = self._take_rows(claimer, chunk_stop - records.taken_row_count)
            if is_full or records.taken_row_count >= batch_stop:
                return
            claimer.is_batch_incomplete = True
            try:
                with self.time_limit.exclude_wait():
                    await engine.wait_until(
                        lambda: hot_queue or has_ended() or not engine.has_pending_records(),
                        engine.settings.linger_seconds,
                    )
            finally:
                claimer.is_batch_incomplete = False
            self._is_exhausted = not hot_queue and not claimer.session.has_ended

    def _take_rows(self, claimer: Claimer, max_row_count: int) -> bool:
        """Return whether the task can hold no further row."""
        if max_count := self._range_budget.remaining_record_count:
            entries = claimer.take_entries(min(max_count, max_row_count))
            self._range_budget.add_entries(entries)
            self.records.append_entries(entries)
        return not max_count

    def _prepare_read(self, task_indexes: range) -> Callable[[], RecordBatch]:
        """Return a function for another thread, since a recovery may meanwhile drop these rows."""
        return functools.partial(
            self._engine.corpus.read_records, self.records.get_record_indexes(task_indexes)
        )

    async def _read_records(self, session: Session, batch_size: int) -> None:
        engine, records = self._engine, self.records
        unread_count = records.taken_row_count - records.handed_row_count
        if unread_count > batch_size and records.taken_count < self.max_records:
            unread_count -= unread_count % batch_size  # The rest starts the next chunk.
        if unread_count <= records.buffered_count or session.has_ended or self.is_over():
            return
        task_indexes = range(records.handed_row_count, records.handed_row_count + unread_count)

        def read_chunk(read_rows: Callable[[], RecordBatch]) -> tuple[RecordBatch, int]:
            chunk = read_rows()
            return chunk, sum(map(len, chunk.texts))

        try:
            chunk, character_count = await run_in_thread(read_chunk, self._prepare_read(task_indexes))
        except Exception as error:  # The session holds records that it cannot train.
            engine.record_failure(error)
            await engine.close()
            raise
        if not session.has_ended:
            records.set_chunk(task_indexes, chunk)
        engine.read_record_count = min(
            engine.settings.max_read_record_count,
            engine.settings.max_read_character_count * unread_count // (character_count + 1),
            max(engine.read_record_count, unread_count * _READ_GROWTH_FACTOR),
        )

    async def _submit_change(self, change: WeightChange) -> SubmitResult:
        trained_count = self.records.trained_count
        if not trained_count:
            self._return_all_records()
            return SubmitResult(False, self.update_id, 0, rejection="no_records")
        if self._is_below_minimum:
            logger.warning(
                "update %s was not sent: the service ended its task after %d records, below the minimum; "
                "they are queued again",
                self.update_id,
                trained_count,
            )
            self._return_all_records()
            return SubmitResult(False, self.update_id, trained_count, rejection="below_minimum")
        verdict = None
        try:
            if self.model_error is None:
                with self.catch_model_damage():
                    verdict = await self._send_update(change)
        except Exception as error:
            self._submission = None  # Nothing was accepted, or the client has failed.
            if self._is_abandoned:
                logger.warning("update %s failed; its records are queued again: %s", self.update_id, error)
                self._return_all_records()
            else:
                self.records.is_sealed = False
            raise
        if verdict is None:
            logger.warning(
                "update %s was not sent; its records are queued again: %s", self.update_id, self.model_error
            )
            self._return_all_records()
            return SubmitResult(False, self.update_id, trained_count, rejection="damaged_model")
        refusal = verdict.outlier and create_outlier_error(self.update_id, verdict.outlier)
        if refusal and (change.may_change or self._is_abandoned):
            self._engine.record_failure(refusal)  # The trainer would otherwise repeat it for ever.
        if verdict.accepted:
            self._engine.progress.unproductive_task_count = 0
            self._claims.finish_task(is_accepted=True)
        else:
            self._engine.progress.rejected_update_count += 1
            self._claims.is_lost = True
            if self._engine.is_running:  # Otherwise the shutdown closes the session, and opens no other.
                await self.session.close()  # Only a new session can tell which of these records are done.
            self._return_all_records()
        if refusal:
            raise refusal
        return SubmitResult(
            verdict.accepted, self.update_id, trained_count, verdict.update_number, verdict.rejection
        )

    async def _send_update(self, change: WeightChange) -> Verdict:
        engine = self._engine
        if self._claims.is_lost or self._is_model_outdated:
            return _EXPIRED_VERDICT
        if self.model is None and self.manifest.aggregation == Aggregation.MEAN:
            raise InputError(
                f"task {self.update_id} did not call load_model, so the base version of its delta is "
                "unknown, and a `mean` run cannot weight it; start every task from task.load_model()"
            )
        model = self.model or engine.models.model
        model = model or await engine.models.fetch_newest_model()
        update = PendingUpdate(change, model, self.manifest, self.model_directory)
        if not (update.can_encode_later and self.session.may_sample):
            await update.encode_sample()
        self._is_encoded = True
        engine.changed.notify_waiters()
        trimmed_norm = 0.0
        if model.version == 0 and self.manifest.trimmed_norm_fraction < _MAX_TRIMMED_NORM_FRACTION:
            trimmed_norm = await run_in_thread(
                compute_trimmed_update_norm, await update.encode_sample(), model
            )
        rebased_version = await self._rebase_update(update, model)
        verdict = _EXPIRED_VERDICT
        while verdict.rejection == Rejection.SESSION_EXPIRED:
            await engine.changed.wait_until(lambda: not self.session.has_ended or self._claims.is_lost)
            if self._claims.is_lost or not self.records.is_acceptable():
                break
            verdict = await self._request_verdict(
                model.version, rebased_version, update, trimmed_norm, self._compute_slack(change)
            )
        return verdict

    async def _rebase_update(self, update: PendingUpdate, base: Model) -> int:
        """Return the `rebased_version` of `update`, which this may replace."""
        if self.manifest.aggregation == Aggregation.MEAN:
            request = GetRebaseVersion(base.version, self.records.trained_count, self._compute_work())
            newest = await self._engine.models.fetch_rebase_model(request)
            # Downloads of two encodings differ even in a constant tensor, so they must not be subtracted.
            if newest and newest.has_anchor == base.has_anchor:
                whole, directory = await update.encode_sample(), self.model_directory
                update.whole = await run_in_thread(
                    rebase_update, whole, base, newest, self.manifest, directory
                )
                return newest.version
        return 0

    async def _request_verdict(
        self,
        base_version: int,
        rebased_version: int,
        update: PendingUpdate,
        trimmed_norm: float,
        slack_seconds: float,
    ) -> Verdict:
        engine, trained = self._engine, self.records.split_entries().trained
        offsets = {shard: entries["offset"] for shard, entries in split_by_shard(trained, engine.shard_count)}
        is_model_needed = self.model is not None and not (self._is_abandoned or engine.is_stopping)
        self._claims.is_verdict_pending = True
        try:
            with engine.models.prefetch_during_submission() if is_model_needed else contextlib.nullcontext():
                verdict = await self.session.submit(
                    self.update_id,
                    base_version,
                    offsets,
                    update.encode_sample,
                    self._compute_work(),
                    slack_seconds,
                    rebased_version,
                    self.records.metrics.encode_metrics(self.records.trained_document_count)
                    if engine.settings.report_metrics
                    else None,
                    self.records.learning_rate or 0.0,
                    trimmed_norm,
                )
        except BodegaError as error:
            if isinstance(error, AccessDeniedError) or not isinstance(error, InputError):
                engine.record_failure(error)
            raise
        finally:
            self._claims.is_verdict_pending = False
            engine.changed.notify_waiters()
        engine.models.record_verdict(verdict, self._compute_size())
        if verdict.accepted:
            engine.record_acceptance(len(trained), offsets, verdict.ledger_position)
        return verdict

    def _compute_slack(self, change: WeightChange) -> float:
        """Return 0 unless the trainer goes on with another task that does not need this verdict."""
        engine = self._engine
        has_next_task = (
            self._claims.claimer.hot_queue or engine.has_pending_records()
        ) and not engine.is_stopping
        if engine.models.is_sequential or not has_next_task or not (change.may_change or self._is_abandoned):
            return 0.0
        task_seconds = asyncio.get_running_loop().time() - self._start_time
        return _SLACK_FRACTION * task_seconds if task_seconds >= _MIN_SLACK_TASK_SECONDS else 0.0

    def _compute_size(self) -> int:
        return self._compute_work() or self.records.trained_count

    def _compute_work(self) -> int:
        token_count = self.records.token_count
        return (
            0
            if token_count is None or self.manifest.work_unit != WorkUnit.TOKENS
            else round_work(token_count)
        )

    def _return_all_records(self) -> None:
        """Queue the records again, declined ones apart."""
        if self._engine.is_running:
            if self.records.declined_count:
                self._engine.progress.unproductive_task_count = 0
            elif not (self.session.has_ended or self._is_below_minimum):
                self._engine.progress.unproductive_task_count += 1
            self._engine.report_task(self.session, self.update_id, self._task_number, 0)
            self._engine.progress.discarded_record_count += self.records.trained_count
            self._claims.finish_task(is_accepted=False)
