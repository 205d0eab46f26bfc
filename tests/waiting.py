"""Polling for a condition that other tasks bring about."""

import asyncio


async def wait_until(predicate, timeout_seconds=60):
    async with asyncio.timeout(timeout_seconds):
        while not (result := predicate()):
            await asyncio.sleep(0.005)
    return result
