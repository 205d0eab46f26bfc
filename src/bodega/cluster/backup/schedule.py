"""Repeats a backup at a fixed interval."""

import asyncio
import itertools
import logging
from collections.abc import Awaitable, Callable

from bodega.protocol.errors import BodegaError, InputError

logger = logging.getLogger(__name__)

_RETRY_SECONDS = 300.0


async def repeat_backup(run_backup: Callable[[], Awaitable[None]], interval_seconds: float) -> None:
    """Run until cancelled, or until an InputError that no retry resolves.

    An unusable path is bad input in the first attempt, and an outage of its volume afterwards.
    """
    loop = asyncio.get_running_loop()
    for attempt in itertools.count():
        next_time = loop.time() + interval_seconds
        try:
            await run_backup()
        except (BodegaError, OSError) as error:
            if isinstance(error, InputError) and not (attempt and isinstance(error.__cause__, OSError)):
                raise
            logger.warning("the backup has failed, and will be repeated: %s", error)
            next_time = min(next_time, loop.time() + _RETRY_SECONDS)
        await asyncio.sleep(next_time - loop.time())
