"""The timeout of a replication's local reads adapts to a slow disk."""

import asyncio

import pytest

from bodega.store.read_timeout import ReadTimeout
from tests.virtual_time import run_in_virtual_time


def test_timeout_doubles_after_each_late_read_and_is_reset_by_a_fast_one():
    async def check_timeouts():
        read_timeout, loop = ReadTimeout(), asyncio.get_running_loop()

        async def read_slowly():
            return await asyncio.sleep(12, b"chunk")

        for _ in range(2):
            for expected_seconds in (5, 10):
                start_time = loop.time()
                with pytest.raises(TimeoutError):
                    await read_timeout.run_read(read_slowly)
                assert loop.time() - start_time == pytest.approx(expected_seconds, abs=0.1)
                await asyncio.sleep(12)
            assert await read_timeout.run_read(read_slowly) == b"chunk"
            await read_timeout.run_read(lambda: asyncio.sleep(0))

    run_in_virtual_time(check_timeouts())


def test_read_after_a_timeout_fails_without_waiting():
    async def check_timeouts():
        read_timeout, loop = ReadTimeout(), asyncio.get_running_loop()
        for _ in range(3):
            with pytest.raises(TimeoutError):
                await read_timeout.run_read(loop.create_future)
        assert loop.time() == pytest.approx(5, abs=0.1)
        await asyncio.sleep(5.1)
        assert await read_timeout.run_read(lambda: asyncio.sleep(0, b"chunk")) == b"chunk"

    run_in_virtual_time(check_timeouts())
