"""Lets a submission read the weights on the trainer's thread, which has its CUDA stream and its ranks."""

import concurrent.futures
import functools
import queue
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

from bodega.protocol.errors import InputError

ResultT = TypeVar("ResultT")


class TrainerThread:
    """Runs the calls of worker threads while the trainer waits in `wait_for_result`, which it does once."""

    def __init__(self) -> None:
        self._calls = queue.SimpleQueue[tuple[Future[Any], Callable[[], Any]] | None]()
        self._end_of_wait = Future[Any]()

    def call_function(self, function: Callable[..., ResultT], *arguments: object) -> ResultT:
        """Raise InputError if the trainer no longer waits, since it may then change its weights."""
        result = Future[ResultT]()
        self._calls.put((result, functools.partial(function, *arguments)))
        concurrent.futures.wait([result, self._end_of_wait], return_when=concurrent.futures.FIRST_COMPLETED)
        if not result.done():
            raise InputError("the submission was interrupted before its weights were encoded")
        return result.result()

    def wait_for_result(self, future: Future[ResultT]) -> ResultT:
        """KeyboardInterrupt cancels `future`."""
        try:
            future.add_done_callback(lambda _: self._calls.put(None))
            for result, function in iter(self._calls.get, None):
                try:
                    result.set_result(function())
                except Exception as error:
                    result.set_exception(error)
            return future.result()
        finally:
            self._end_of_wait.set_result(None)
            future.cancel()
