"""Blocking calls and tasks that never outlive their caller, and the errors of task groups."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine, Iterable, Iterator
from typing import Any, TypeVar

from bodega.protocol.errors import RetryableError
from bodega.runtime.executors import get_private_executor

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")


async def run_blocking(
    function: Callable[..., ResultT], *arguments: Any, on_cancel: Callable[[], object] | None = None
) -> ResultT:
    """Run `function` in a worker thread. If cancelled, wait for it, so that its files can be closed."""
    future = asyncio.get_running_loop().run_in_executor(get_private_executor(), function, *arguments)
    return await wait_uninterrupted(future, on_cancel)


class WorkerThreads:
    """Unlike with `run_blocking`, a cancelled caller returns at once; the files' owner waits instead."""

    def __init__(self) -> None:
        self._futures: set[asyncio.Future[Any]] = set()

    async def run_function(self, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        future = asyncio.get_running_loop().run_in_executor(None, function, *arguments)
        self._futures.add(future)
        future.add_done_callback(self._futures.discard)
        return await asyncio.shield(future)

    async def wait_until_idle(self) -> None:
        if self._futures:
            await asyncio.wait(self._futures)


async def run_subtask(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Run `coroutine` as a task that is cancelled at most once, and never swallows a cancellation.

    A cancelled TaskGroup whose cleanup fails raises only the failure, which a retry loop would survive.
    """
    task = asyncio.create_task(coroutine)
    return await wait_uninterrupted(task, task.cancel)


async def wait_uninterrupted(
    future: asyncio.Future[ResultT], on_cancel: Callable[[], object] | None = None
) -> ResultT:
    """Await `future`. A cancellation of the caller calls `on_cancel`, and takes effect once it is done."""
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        if on_cancel is not None:
            on_cancel()
        await wait_until_done(future)
        raise


async def wait_until_done(future: asyncio.Future[Any]) -> None:
    """Wait for `future` during cleanup, ignoring further cancellations."""
    while not future.done():
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.wait([future])
    if not future.cancelled() and (error := future.exception()) is not None:
        # A call that is interrupted by the same shutdown, as at the end of a term, fails as retryable.
        is_expected = all(isinstance(leaf, RetryableError) for leaf in list_leaf_errors(error))
        logger.log(logging.DEBUG if is_expected else logging.WARNING, "error during shutdown: %r", error)


async def cancel_tasks(tasks: Iterable[asyncio.Task[Any]]) -> None:
    """Wait until the tasks have ended, and discard their errors."""
    tasks = list(tasks)
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


def cancel_futures(futures: Iterable[asyncio.Future[Any]]) -> None:
    for future in futures:
        if not future.cancel() and not future.cancelled():
            future.exception()  # Marks it as retrieved.


def chain_futures(call: asyncio.Future[Any], result: asyncio.Future[Any]) -> None:
    """Give `result` the outcome of `call`. Cancelling either cancels the other."""

    def copy_outcome(_: object) -> None:
        if result.done() or call.cancelled():
            result.cancel()
        elif (error := call.exception()) is not None:
            result.set_exception(error)
        else:
            result.set_result(call.result())

    call.add_done_callback(copy_outcome)
    result.add_done_callback(lambda _: call.cancel())


def list_leaf_errors(error: BaseException) -> list[BaseException]:
    if isinstance(error, BaseExceptionGroup):
        return [leaf for inner in error.exceptions for leaf in list_leaf_errors(inner)]
    return [error]


@contextlib.contextmanager
def unwrap_exception_group() -> Iterator[None]:
    """Raise the first error of a task group itself, with its own cause, so that callers can catch it."""
    try:
        yield
    except ExceptionGroup as group:
        error = list_leaf_errors(group)[0]
        raise error from error.__cause__
