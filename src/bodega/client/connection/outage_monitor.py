"""Tells the user when the service does not answer. The calls themselves retry for ever."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Callable

from bodega.protocol.errors import RequestRefusedError
from bodega.tagging.tagger import Tagger
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_CHECK_SECONDS = 1.0
_FIRST_LOG_CHECK_COUNT = 2  # A change of leader is over sooner.
_REPEAT_LOG_CHECK_COUNT = 30


class OutageMonitor:
    """`describe_effect` returns what the caller cannot do at the moment, or None."""

    def __init__(
        self, router: Router, tagger: Tagger | None, describe_effect: Callable[[], str | None] = lambda: None
    ) -> None:
        self.outage: str | None = None
        self.is_run_paused = False  # Refused claims are then no outage.
        self._router = router
        self._tagger = tagger
        self._describe_effect = describe_effect

    def reset_for_stop(self) -> None:
        """Forget the failures of the calls that a stop has cancelled, and those of the key service."""
        self._tagger = self.outage = self._router.last_error = None

    async def run(self) -> None:
        check_count = 0
        while True:
            await asyncio.sleep(_CHECK_SECONDS)
            error = self._router.get_current_error()
            parts = [
                self._describe_effect(),
                None if self.is_run_paused and isinstance(error, RequestRefusedError) else error,
                self._tagger and self._tagger.wait_reason,
            ]
            outage = "; ".join(str(part) for part in parts if part)
            check_count = check_count + 1 if outage else 0
            if check_count % _REPEAT_LOG_CHECK_COUNT == _FIRST_LOG_CHECK_COUNT:
                logger.warning("the service is unreachable or busy: %s; retrying", outage)
            if self.outage and not outage:
                logger.info("the service answers again")
            self.outage = outage if check_count >= _FIRST_LOG_CHECK_COUNT else None


@contextlib.asynccontextmanager
async def log_outages(router: Router, tagger: Tagger | None) -> AsyncIterator[None]:
    monitoring = asyncio.create_task(OutageMonitor(router, tagger).run())
    try:
        yield
    finally:
        monitoring.cancel()
        await asyncio.wait([monitoring])
