"""An event loop on a thread of its own, which the application's blocking calls cannot stall."""

import asyncio
import concurrent.futures
import contextlib
import threading
from collections.abc import Awaitable, Callable

import uvloop


class LoopThread:
    def __init__(self, name: str, close_resources: Callable[[], Awaitable[None]]) -> None:
        """`close_resources` runs on the loop after `request_stop`, and nothing cancels it."""
        self.loop = uvloop.new_event_loop()
        self.completion: concurrent.futures.Future[None] = concurrent.futures.Future()
        self.completion.set_running_or_notify_cancel()
        self._close_resources = close_resources
        self._stop_event = asyncio.Event()
        self._stop_lock = threading.Lock()  # The first `request_stop` takes it for good.
        self._thread = threading.Thread(target=self._run_loop, name=name, daemon=True)
        self._thread.start()

    def request_stop(self) -> None:
        if self._stop_lock.acquire(blocking=False):
            self.loop.call_soon_threadsafe(self._stop_event.set)

    def join(self) -> None:
        self._thread.join()
        self.completion.result()

    def _run_loop(self) -> None:
        async def close_after_stop() -> None:
            await self._stop_event.wait()
            await self._close_resources()

        try:
            with asyncio.Runner(loop_factory=lambda: self.loop) as runner:
                main_task = runner.get_loop().create_task(close_after_stop())
                while not main_task.done():
                    with contextlib.suppress(SystemExit, KeyboardInterrupt):  # A task's awaiter gets it too.
                        self.loop.run_until_complete(main_task)
        except BaseException as error:
            self.completion.set_exception(error)
        else:
            self.completion.set_result(None)
