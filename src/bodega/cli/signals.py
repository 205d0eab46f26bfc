"""Running a command that must stop the processes it has started, however it is told to end."""

import asyncio
import signal
from collections.abc import Coroutine
from typing import Any, TypeVar

import click

ResultT = TypeVar("ResultT")


def run_until_signalled(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    """SIGINT, SIGTERM or SIGHUP cancels `coroutine`. Further signals do not interrupt its cleanup."""

    async def run_task() -> ResultT:
        task = asyncio.create_task(coroutine)
        for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            if signal.getsignal(signal_number) != signal.SIG_IGN:  # As under nohup.
                asyncio.get_running_loop().add_signal_handler(signal_number, cancel_once, task)
        return await task

    def cancel_once(task: asyncio.Task[ResultT]) -> None:
        if not task.cancelling():
            task.cancel()

    try:
        return asyncio.run(run_task())
    except asyncio.CancelledError:
        raise click.Abort from None
