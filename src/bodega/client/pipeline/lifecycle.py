"""Starts, stops and closes a client's background work, and passes its failure on to every waiter."""

import abc
import asyncio
import time
from collections.abc import Callable, Coroutine
from typing import Any

from bodega.protocol.errors import (
    InputError,
)
from bodega.runtime.waiting import ChangeSignal


class Lifecycle(abc.ABC):
    """A client that is *stopping* seeks no more work, but still runs until it is closed or fails."""

    def __init__(self, changed: ChangeSignal) -> None:
        self.changed = changed
        self.is_stop_requested = False
        self.deadline_time: float | None = None  # A Unix time. The client calls `request_stop` then.
        self._stoppable_tasks: list[asyncio.Task[None]] = []
        self._pipeline: asyncio.Task[None] | None = None
        self._shutdown: asyncio.Task[None] | None = None
        self._error: BaseException | None = None

    @property
    def is_running(self) -> bool:
        return self._pipeline is not None and not self._pipeline.done() and self._shutdown is None

    @property
    def is_stopping(self) -> bool:
        """Safe on any thread, and current even while a step blocks the event loop."""
        return self.is_stop_requested or (
            self.deadline_time is not None and time.time() >= self.deadline_time
        )

    def start(self) -> None:
        self._pipeline = asyncio.create_task(self._run_pipeline())
        self._pipeline.add_done_callback(lambda _: self.changed.notify_waiters())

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

    def start_until_stop(
        self, tasks: asyncio.TaskGroup, stage: Coroutine[Any, Any, None]
    ) -> asyncio.Task[None]:
        self._stoppable_tasks.append(task := tasks.create_task(stage))
        task.add_done_callback(self._stoppable_tasks.remove)
        if self.is_stopping:
            task.cancel()
        return task

    def request_stop(self) -> None:
        self.is_stop_requested = True
        for task in self._stoppable_tasks:
            task.cancel()

    @abc.abstractmethod
    async def _run_pipeline(self) -> None:
        """Return only after a failure, which is stored in `_error`."""

    @abc.abstractmethod
    async def _shut_down(self) -> None:
        """This must end `_pipeline`."""
