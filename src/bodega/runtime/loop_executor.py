"""The default executor of a server's event loop.

A busy server hands thousands of log writes a second to threads. With ThreadPoolExecutor each costs two
chained futures and five locks, mostly in the worker, which holds the GIL meanwhile. Here only the event
loop keeps state, so there are no locks (journal/claim-path-roofline.md).
"""

import asyncio
import collections
import queue
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

_Call = tuple[asyncio.Future[Any], Callable[..., Any], tuple[Any, ...]]
_Inbox = queue.SimpleQueue[_Call | None]


class LoopExecutor(ThreadPoolExecutor):
    """Only for `run_in_executor` of the loop that created it. `set_default_executor` needs the base class."""

    def __init__(self, max_thread_count: int) -> None:
        self._loop = asyncio.get_running_loop()
        self._max_thread_count = max_thread_count
        self._workers: dict[_Inbox, threading.Thread] = {}
        self._idle_inboxes: list[_Inbox] = []  # A stack, so that the thread with warm caches is reused.
        self._backlog: collections.deque[_Call] = collections.deque()

    def submit(self, function: Callable[..., Any], /, *arguments: Any) -> Any:  # type: ignore[override]
        """Return an asyncio future. Cancelling it stops only a call that waits for a free thread."""
        future = self._loop.create_future()
        call = future, function, arguments
        if self._idle_inboxes:
            self._idle_inboxes.pop().put(call)
        elif len(self._workers) < self._max_thread_count:
            inbox = _Inbox()
            thread = threading.Thread(target=self._run_calls, args=(inbox,), daemon=True)
            thread.start()
            self._workers[inbox] = thread
            inbox.put(call)
        else:
            self._backlog.append(call)
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """Let the running calls finish. The loop calls this once all of its tasks have ended."""
        workers = self._workers.copy()
        for inbox in workers:
            inbox.put(None)
        if wait:
            for thread in workers.values():
                thread.join()

    def _run_calls(self, inbox: _Inbox) -> None:
        while self._run_call(inbox, inbox.get()):
            pass

    def _run_call(self, inbox: _Inbox, call: _Call | None) -> bool:
        """A separate frame, so that an idle thread keeps no reference to the last call."""
        if call is None:
            return False
        future, function, arguments = call
        try:
            result = function(*arguments)
        except BaseException as error:
            self._loop.call_soon_threadsafe(self._finish_call, inbox, future, None, error)
            del call, future  # Otherwise the traceback would be part of a reference cycle.
        else:
            self._loop.call_soon_threadsafe(self._finish_call, inbox, future, result, None)
        return True

    def _finish_call(
        self, inbox: _Inbox, future: asyncio.Future[Any], result: Any, error: BaseException | None
    ) -> None:
        while self._backlog and self._backlog[0][0].cancelled():
            self._backlog.popleft()
        if self._backlog:
            inbox.put(self._backlog.popleft())
        else:
            self._idle_inboxes.append(inbox)
        if future.cancelled():
            return
        if error is None:
            future.set_result(result)
        else:
            future.set_exception(error)
