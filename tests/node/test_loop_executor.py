import asyncio
import threading
import weakref

import pytest
import uvloop

from bodega.runtime.loop_executor import LoopExecutor
from tests.waiting import wait_until


def run_with_executor(scenario, max_thread_count):
    async def run():
        asyncio.get_running_loop().set_default_executor(LoopExecutor(max_thread_count))
        return await asyncio.wait_for(scenario(), 60)

    return uvloop.run(run())


def test_results_and_errors_reach_their_callers_through_the_backlog():
    async def scenario():
        calls = [asyncio.to_thread(divmod, 100, divisor) for divisor in range(20)]
        error, *results = await asyncio.gather(*calls, return_exceptions=True)
        assert isinstance(error, ZeroDivisionError)
        assert results == [divmod(100, divisor) for divisor in range(1, 20)]

    run_with_executor(scenario, max_thread_count=2)


def test_blocked_calls_do_not_delay_others():
    async def scenario():
        barrier = threading.Barrier(8, timeout=60)
        assert sorted(await asyncio.gather(*(asyncio.to_thread(barrier.wait) for _ in range(8)))) == [
            *range(8)
        ]

    run_with_executor(scenario, max_thread_count=8)


def test_cancellation_skips_a_waiting_call_and_shutdown_awaits_a_running_one():
    finished_calls = []

    async def scenario():
        loop, is_released = asyncio.get_running_loop(), threading.Event()
        running = loop.run_in_executor(None, is_released.wait, 60)
        waiting = loop.run_in_executor(None, finished_calls.append, "waiting")
        assert running.cancel()
        assert waiting.cancel()
        is_released.set()
        await asyncio.to_thread(finished_calls.append, "next")
        loop.run_in_executor(None, lambda: threading.Event().wait(0.05) or finished_calls.append("last"))

    run_with_executor(scenario, max_thread_count=1)
    assert finished_calls == ["next", "last"]


@pytest.mark.parametrize("function", [id, len])
def test_idle_thread_releases_the_arguments(function):
    async def scenario():
        argument = threading.Event()
        reference = weakref.ref(argument)
        await asyncio.gather(asyncio.to_thread(function, argument), return_exceptions=True)
        del argument
        await wait_until(lambda: reference() is None)

    run_with_executor(scenario, max_thread_count=1)
