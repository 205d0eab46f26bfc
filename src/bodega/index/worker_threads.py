"""A thread cannot be cancelled, so the index tracks its threads and waits for them when it closes."""

import asyncio
from collections.abc import Callable
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")


class WorkerThreads:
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
