"""Blocking calls and tasks that never outlive their caller, and the kinds of their errors."""

import asyncio
import contextlib
import errno
import logging
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from bodega.protocol.errors import CorruptionError

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_RESOURCE_ERRNOS = frozenset({errno.ENOSPC, errno.EDQUOT, errno.EMFILE, errno.ENFILE, errno.ENOMEM})


async def run_blocking(function: Callable[..., ResultT], *arguments: Any) -> ResultT:
    """Run `function` in a worker thread. If cancelled, wait for it, so that its files can be closed."""
    return await wait_uninterrupted(asyncio.get_running_loop().run_in_executor(None, function, *arguments))


async def wait_uninterrupted(future: asyncio.Future[ResultT]) -> ResultT:
    """Await `future`. A cancellation of the caller takes effect only once it is done."""
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        await wait_until_done(future)
        raise


async def run_subtask(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Run `coroutine` as a task that is cancelled at most once, and never swallows a cancellation.

    A cancelled TaskGroup whose cleanup fails raises only the failure, which a retry loop would survive.
    """
    task = asyncio.create_task(coroutine)
    try:
        return await asyncio.shield(task)
    except asyncio.CancelledError:
        task.cancel()
        await wait_until_done(task)
        raise


async def wait_until_done(future: asyncio.Future[Any]) -> None:
    """Wait for `future` during cleanup, ignoring further cancellations."""
    while not future.done():
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.wait([future])
    if not future.cancelled() and (error := future.exception()) is not None:
        logger.warning("error during shutdown: %r", error)


def is_resource_error(error: BaseException) -> bool:
    """Tell whether the machine ran out of something, which leaves the stored data intact."""
    return isinstance(error, OSError) and error.errno in _RESOURCE_ERRNOS


def is_damage_error(error: BaseException) -> bool:
    """Tell whether stored data can no longer be trusted."""
    if isinstance(error, TimeoutError | ConnectionError | PermissionError):  # Subclasses of OSError.
        return False
    return isinstance(error, CorruptionError | OSError) and not is_resource_error(error)


def list_leaf_errors(error: BaseException) -> list[BaseException]:
    if isinstance(error, BaseExceptionGroup):
        return [leaf for inner in error.exceptions for leaf in list_leaf_errors(inner)]
    return [error]
