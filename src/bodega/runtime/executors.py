"""Keeps the client's blocking calls out of a default executor whose threads wait for the client."""

import asyncio
import contextvars
import functools
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import ParamSpec, TypeVar

Parameters = ParamSpec("Parameters")
ResultT = TypeVar("ResultT")

_executors = weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, ThreadPoolExecutor]()


def use_private_executor() -> None:
    """Leave the running loop's default executor to the application, for the lifetime of the loop."""
    if get_private_executor() is None:
        _executors[asyncio.get_running_loop()] = ThreadPoolExecutor(thread_name_prefix="bodega-worker")


def get_private_executor() -> ThreadPoolExecutor | None:
    """None selects the default executor in `run_in_executor`."""
    return _executors.get(asyncio.get_running_loop())


async def run_in_thread(
    function: Callable[Parameters, ResultT], /, *arguments: Parameters.args, **options: Parameters.kwargs
) -> ResultT:
    """Like `asyncio.to_thread`, but on the private executor if the running loop has one."""
    call = functools.partial(function, *arguments, **options)
    return await asyncio.get_running_loop().run_in_executor(
        get_private_executor(), contextvars.copy_context().run, call
    )
