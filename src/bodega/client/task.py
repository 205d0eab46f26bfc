"""Tasks as the trainer sees them."""

import asyncio
import concurrent.futures
import contextlib
import functools
import os
import sys
import traceback
from collections.abc import AsyncIterator, Collection, Coroutine, Generator, Iterable
from typing import Any, NoReturn, SupportsFloat, TypeVar

from bodega.client.training.batch import (
    Batch,
    Mark,
    check_owner_process,
    check_token_count,
    create_process_error,
)
from bodega.client.training.task_state import SubmitResult, TaskState
from bodega.client.training.trainer_thread import TrainerThread
from bodega.client.training.update_encoding import BlockEncoder, Delta
from bodega.client.training.weight_change import SubmitArguments, create_weight_change
from bodega.protocol.errors import InputError
from bodega.protocol.tensors import Tensors
from bodega.runtime.executors import use_private_executor

ResultT = TypeVar("ResultT")

DEFAULT_BATCH_SIZE = 32

_FETCHER_MODULE = "torch.utils.data._utils.fetch"

# After a slow step, which may have blocked the event loop, the loop gets time for several iterations.
_SLOW_STEP_SECONDS = 0.1
_SLOW_STEP_PAUSE_SECONDS = 0.001


def _is_running_loop(loop: asyncio.AbstractEventLoop) -> bool:
    with contextlib.suppress(RuntimeError):
        return asyncio.get_running_loop() is loop
    return False


def call_on_loop(
    loop: asyncio.AbstractEventLoop, owner_pid: int, coroutine: Coroutine[Any, Any, ResultT]
) -> ResultT:
    """Run `coroutine` on another thread's event loop. KeyboardInterrupt cancels it."""
    future = _start_on_loop(loop, owner_pid, coroutine)
    try:
        return future.result()
    finally:
        future.cancel()


async def await_on_loop(
    loop: asyncio.AbstractEventLoop, owner_pid: int, coroutine: Coroutine[Any, Any, ResultT]
) -> ResultT:
    if _is_running_loop(loop):
        return await coroutine
    return await asyncio.wrap_future(_start_on_loop(loop, owner_pid, coroutine))


def _start_on_loop(
    loop: asyncio.AbstractEventLoop, owner_pid: int, coroutine: Coroutine[Any, Any, ResultT]
) -> concurrent.futures.Future[ResultT]:
    if loop.is_closed() or os.getpid() != owner_pid:
        coroutine.close()
        check_owner_process(owner_pid)
        raise InputError("the client is closed")
    if _is_running_loop(loop):
        coroutine.close()
        raise InputError(
            "a blocking call on the client's event loop thread, as in a callback of submit_in_background's "
            "Future, would deadlock; make the call from another thread"
        )
    return asyncio.run_coroutine_threadsafe(coroutine, loop)


def check_positive_integer(name: str, value: int) -> None:
    if not hasattr(value, "__index__") or value < 1:
        raise InputError(f"{name}={value!r} must be a positive integer")


def _check_caller_keeps_records() -> None:
    """Refuse a DataLoader that drops records. It regroups them, so a step may follow every batch anyway."""
    for frame, _ in traceback.walk_stack(sys._getframe()) if _FETCHER_MODULE in sys.modules else ():
        if frame.f_globals.get("__name__") == _FETCHER_MODULE and frame.f_locals["self"].drop_last:
            raise InputError(
                "a DataLoader with drop_last=True reads iter_batches, so the records that it drops would "
                "count as trained; use iter_steps(TaskDataset(task), optimizer, drop_last=True, ...) from "
                "bodega.integrations.pytorch"
            )


class _BaseTask:
    def __init__(self, state: TaskState, loop: asyncio.AbstractEventLoop) -> None:
        self._state = state
        self._loop = loop  # The client's.

    def __reduce__(self) -> NoReturn:
        raise create_process_error()

    @property
    def update_id(self) -> str:
        """Unique in the cluster, and known before `submit`."""
        return self._state.update_id

    @property
    def session_id(self) -> int:
        """It changes if the task goes on in a new session after a lost lease."""
        return self._state.session.session_id

    @property
    def record_count(self) -> int:
        """The number of records that `submit` would cover now."""
        return self._state.records.trained_count

    @property
    def model_version(self) -> int | None:
        """The version that `load_model` returns; None before its first call."""
        return self._state.model.version if self._state.model else None

    @property
    def model_metadata(self) -> dict[str, str]:
        """The entries named `bodega.*` in the safetensors metadata of the run's initial model."""
        return dict(self._state.manifest.model_metadata)

    @property
    def learning_rate(self) -> float | None:
        """The value of the run's schedule for this task, or None if the operator has set no schedule."""
        return self._state.records.learning_rate

    @property
    def is_lease_valid(self) -> bool:
        """For a trainer that prefetches: whether a training step may start now."""
        return self._state.check_lease()

    @property
    def is_over(self) -> bool:
        """For a trainer that prefetches: whether the task was stopped or submitted, or its client stopped."""
        self._state.loop_delays.pause_trainer()  # Such a trainer asks this between its steps.
        return self._state.is_over()

    def mark_trained(self, task_indexes: Iterable[int], token_count: int | None = None) -> None:
        """State that the delta contains these records, named by values from `batch.task_indexes`.

        See `add_trained_tokens` for `token_count`.
        """
        check_token_count(token_count or 0)
        self._state.records.mark_records(task_indexes, Mark.TRAINED)
        if token_count is not None:
            self.add_trained_tokens(token_count)

    def mark_untrained(self, task_indexes: Iterable[int]) -> None:
        """Revoke any mark of these records, including a decline. Their tokens are not subtracted."""
        self._state.records.mark_records(task_indexes, Mark.UNTRAINED)

    def mark_partly_trained(self, task_indexes: Iterable[int]) -> None:
        """State that the delta has some windows of these records. `submit` refuses until `mark_trained`."""
        self._state.records.mark_records(task_indexes, Mark.PARTLY_TRAINED)

    def mark_declined(self, task_indexes: Iterable[int]) -> None:
        """State that this client will never train these records. They stay available to other members.

        They stay claimed until another holder is idle or for ten leases, and then until the running task
        ends. So prefer `record_filter`.
        """
        self._state.records.mark_records(task_indexes, Mark.DECLINED)

    def add_trained_tokens(self, token_count: int) -> None:
        """State that the delta contains this many more tokens, after truncation and without padding.

        A `mean` run weights the update by their sum. Without any call, it is weighted by its records.
        """
        self._state.records.add_tokens(token_count)

    def add_loss(self, loss: SupportsFloat, weight: SupportsFloat = 1) -> None:
        """Add a step's mean loss over `weight` tokens or items. The update reports the weighted mean.

        A tensor is read only at `submit`, so the step does not wait for its device. No value affects
        whether the update is accepted.
        """
        self._state.records.metrics.add_loss(loss, weight)

    def stop(self) -> None:
        """End `iter_batches` after the current batch, which is covered. Use this instead of `break`."""
        self._state.is_stopped = True

    def restart_attempt(self) -> None:
        """State that training starts again from the initial weights, as after an error.

        All records become untrained and the tokens and losses are reset. Declines stay.
        """
        self._state.records.restart_attempt()

    def abandon_attempt(self, reason: str) -> None:
        """State that the weights match no set of records. `submit` raises `reason` until a restart."""
        self._state.records.abandon_attempt(reason)


class Task(_BaseTask):
    """One future update. It is abandoned if the next task is requested before `submit`."""

    def _call_on_loop(self, coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
        return call_on_loop(self._loop, self._state.records.owner_pid, coroutine)

    def load_model(self, *, as_reference: bool = False) -> Tensors:
        """Return new writable arrays of this task's version: the newest, unless a prefetch is late.

        A call in the middle of training needs `as_reference=True` if training goes on with the earlier
        weights, or `restart_attempt` if it starts again from these.
        """
        return self._call_on_loop(self._state.load_model(as_reference))

    def wait_for_lease(self) -> bool:
        """Return whether the lease is valid, waiting while that is unknown.

        If the client is stopped, 5 s of an outage end the wait, and the task's records are given up.
        """
        return self._state.session.is_lease_valid or self._call_on_loop(self._state.wait_for_lease())

    def iter_batches(
        self, batch_size: int = DEFAULT_BATCH_SIZE, *, auto_mark: bool = True
    ) -> Generator[Batch, None, None]:
        """Yield batches until the task is full, no more records are imminent or its records are lost.

        A batch counts as trained when the loop asks for the next one; if the trainer has a PyTorch optimizer,
        a step must have run in between. A trainer that accumulates gradients or prefetches passes
        `auto_mark=False`, and calls `mark_trained` after each optimizer step.
        """
        check_positive_integer("batch_size", batch_size)
        state = self._state
        check_owner_process(state.records.owner_pid)
        if auto_mark:
            _check_caller_keeps_records()
        state.records.continue_training()
        while batch := state.take_buffered_batch(batch_size, auto_mark) or self._call_on_loop(
            state.wait_for_batch(batch_size, auto_mark)
        ):
            state.records.steps.start_batch()
            yield batch
            if auto_mark:
                state.records.finish_batch(batch)
            state.loop_delays.pause_trainer()

    def submit(
        self,
        delta: Delta | None = None,
        *,
        weights: Delta | None = None,
        buffer_names: Collection[str] | None = None,
        buffer_values: Delta | None = None,
        allow_unchanged: bool = False,
        allow_other_weights: bool = False,
    ) -> SubmitResult:
        """Submit the weight change of the trained records, and retry until there is a verdict.

        Pass the trained `weights`, from which the task's version is subtracted, or a `delta` of your own.
        `allow_unchanged` states that the records are trained even if no weight has changed.
        `allow_other_weights` states that the update has the steps of exactly the trained records, although it
        is not the result of the last step of a PyTorch optimizer, as after averaging or adding noise.

        InputError means that nothing was accepted: the delta does not match the model, or it is unclear which
        batches it contains. Correct that and submit again. After a verdict, another call returns that
        verdict and ignores its delta. A `mean` run's refusal of an outlier is a verdict that is raised as
        InputError; a later task gets its records.

        If the service has shortened the task below the member's minimum, nothing is sent: the rejection is
        "below_minimum", and a later task gets the records. The same holds for "damaged_model", if the task's
        version can no longer be read from the state directory; the next task downloads the model again.

        After `Client.stop`, 30 s of an outage raise OutcomeUnknownError.

        The arrays must not change until the verdict. `buffer_names` are the tensors that are statistics
        rather than trained weights. The initial model must declare them, unless they are named like
        BatchNorm's running mean and variance. `buffer_values` has their trained values by name. A `mean` run
        takes those instead of their deltas, since a difference loses a value far below the initial one.
        """
        if self._loop.is_closed() and (result := self._state.get_final_result()) is not None:
            return result
        arguments = SubmitArguments(
            delta, weights, buffer_names, buffer_values, allow_unchanged, allow_other_weights
        )
        change = create_weight_change(self._state, arguments, may_change=False)
        return self._call_on_loop(self._state.submit(change))

    def _submit_encoder(
        self, delta: Delta, encode_blocks: BlockEncoder, buffer_values: Delta
    ) -> SubmitResult:
        """Like `submit`. This thread encodes the tensors that `delta` lacks, once the sample is known."""
        if self._loop.is_closed() and (result := self._state.get_final_result()) is not None:
            return result
        thread = TrainerThread()
        encode_blocks = functools.partial(thread.call_function, encode_blocks)
        arguments = SubmitArguments(
            delta, None, set(buffer_values), buffer_values, True, False, encode_blocks
        )
        submission = self._state.submit(create_weight_change(self._state, arguments, may_change=False))
        return thread.wait_for_result(_start_on_loop(self._loop, self._state.records.owner_pid, submission))

    def submit_in_background(
        self,
        delta: Delta | None = None,
        *,
        weights: Delta | None = None,
        buffer_names: Collection[str] | None = None,
        buffer_values: Delta | None = None,
        allow_unchanged: bool = False,
        allow_other_weights: bool = False,
    ) -> concurrent.futures.Future[SubmitResult]:
        """Like `submit`, but return once `delta` is copied and validated, so the next task can start.

        The refusal of an outlier also fails the client, since nothing may be waiting for the result.
        """
        if self._loop.is_closed() and (result := self._state.get_final_result()) is not None:
            future: concurrent.futures.Future[SubmitResult] = concurrent.futures.Future()
            future.set_result(result)
            return future
        arguments = SubmitArguments(
            delta, weights, buffer_names, buffer_values, allow_unchanged, allow_other_weights
        )
        change = create_weight_change(self._state, arguments, may_change=True)
        submission = self._call_on_loop(self._state.start_submission(change))
        return asyncio.run_coroutine_threadsafe(self._state.wait_for_result(submission), self._loop)


class AsyncTask(_BaseTask):
    """Task for asyncio. To overlap a submission with the next task, pass it to `asyncio.create_task`."""

    async def _await_on_loop(self, coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
        return await await_on_loop(self._loop, self._state.records.owner_pid, coroutine)

    async def load_model(self, *, as_reference: bool = False) -> Tensors:
        """See `Task.load_model`."""
        return await self._await_on_loop(self._state.load_model(as_reference))

    async def iter_batches(
        self, batch_size: int = DEFAULT_BATCH_SIZE, *, auto_mark: bool = True
    ) -> AsyncIterator[Batch]:
        """See `Task.iter_batches`."""
        check_positive_integer("batch_size", batch_size)
        state, loop = self._state, asyncio.get_running_loop()
        state.records.continue_training()
        while batch := state.take_buffered_batch(batch_size, auto_mark) or await self._await_on_loop(
            state.wait_for_batch(batch_size, auto_mark)
        ):
            start_time = loop.time()
            state.records.steps.start_batch()
            yield batch
            if auto_mark:
                state.records.finish_batch(batch)
            await asyncio.sleep(state.loop_delays.take_pause_seconds())
            if loop.time() - start_time > _SLOW_STEP_SECONDS:
                await asyncio.sleep(_SLOW_STEP_PAUSE_SECONDS)

    async def submit(
        self,
        delta: Delta | None = None,
        *,
        weights: Delta | None = None,
        buffer_names: Collection[str] | None = None,
        buffer_values: Delta | None = None,
        allow_unchanged: bool = False,
        allow_other_weights: bool = False,
    ) -> SubmitResult:
        """See `Task.submit`. Cancelling the call does not cancel the submission."""
        if self._loop.is_closed() and (result := self._state.get_final_result()) is not None:
            return result
        arguments = SubmitArguments(
            delta, weights, buffer_names, buffer_values, allow_unchanged, allow_other_weights
        )
        change = create_weight_change(self._state, arguments, may_change=False)
        submission = self._state.submit(change)
        if _is_running_loop(self._loop):
            return await submission
        future = _start_on_loop(self._loop, self._state.records.owner_pid, submission)
        return await asyncio.shield(asyncio.wrap_future(future))  # It may not have started yet.

    def create_blocking_task(self) -> Task:
        """Return this task for a synchronous trainer on another thread, as with `asyncio.to_thread`."""
        use_private_executor()
        return Task(self._state, self._loop)
