"""The retry policy of every call. Each request is safe to repeat."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from typing import TypeVar

from bodega.protocol.errors import RetryableError

ResultT = TypeVar("ResultT")

_IMMEDIATE_RETRY_COUNT = 2  # Enough to pass a dead replica and follow a redirect.
_MIN_BACKOFF_SECONDS = 0.05
MAX_BACKOFF_SECONDS = 0.3


async def retry_call(generator: random.Random, make_attempt: Callable[[], Awaitable[ResultT]]) -> ResultT:
    """Call `make_attempt` until it raises no RetryableError. Bound the time with `asyncio.timeout`."""
    failure_count = 0
    while True:
        try:
            return await make_attempt()
        except RetryableError as error:
            failure_count += 1
            backoff_seconds = compute_backoff(generator, error, failure_count)
        await asyncio.sleep(backoff_seconds)


def compute_backoff(generator: random.Random, error: RetryableError, failure_count: int) -> float:
    if error.retry_after_seconds:
        return error.retry_after_seconds * generator.uniform(1.0, 1.5)
    if failure_count <= _IMMEDIATE_RETRY_COUNT:
        return 0.0
    exponent = min(failure_count - _IMMEDIATE_RETRY_COUNT - 1, 16)
    return min(MAX_BACKOFF_SECONDS, _MIN_BACKOFF_SECONDS * 2.0**exponent) * generator.uniform(0.5, 1.0)
