"""Follows the operator's learning rate and pause, and waiting exclusions, which leases and verdicts carry."""

import asyncio
import logging
import math
from collections.abc import Callable

from bodega.protocol.limits import MAX_WAIT_SECONDS
from bodega.protocol.run.steering import Directive
from bodega.protocol.run.steering_messages import WaitUntilResumed
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_MAX_CLAIM_RETRY_SECONDS = (
    10.0  # A refusal's retry_after_seconds with its jitter, plus the RetryBudget's delay.
)


class DirectiveFollower:
    def __init__(self, router: Router, on_change: Callable[[], None]) -> None:
        self.current = Directive()
        self.is_finished = False  # It stays true if the run is reopened, since the client has ended.
        self._router = router
        self._resume_time = -math.inf
        self._on_change = on_change
        self._pause_changed = ChangeSignal()

    @property
    def delays_claims(self) -> bool:
        """Whether an unanswered claim may be one that a pause has refused, and so is no outage."""
        resumed_seconds = asyncio.get_running_loop().time() - self._resume_time
        return self.current.is_paused or resumed_seconds < _MAX_CLAIM_RETRY_SECONDS

    def observe_directive(self, directive: Directive | None) -> None:
        """Replies may arrive out of order."""
        if directive is None or directive.log_index < self.current.log_index:
            return
        previous, self.current = self.current, directive
        if directive.is_finished:
            self.record_finish()
            return
        if previous.learning_rate is None and directive.learning_rate is not None:
            logger.info("the run's schedule sets the learning rate, now %.3g", directive.learning_rate)
        if previous.is_paused != directive.is_paused:
            if directive.is_paused:
                logger.warning("the operator has paused the run; the next task waits until it is resumed")
            else:
                logger.warning("the operator has resumed the run")
                self._resume_time = asyncio.get_running_loop().time()
            self._pause_changed.notify_waiters()
        if (
            previous.is_paused != directive.is_paused
            or previous.exclusion_time_ms < directive.exclusion_time_ms
        ):
            self._on_change()

    def record_finish(self) -> None:
        if not self.is_finished:
            logger.warning("the operator has finished the run; no further task starts")
            self.is_finished = True
            self._on_change()

    async def run(self) -> None:
        """Without this poll, the end of a pause would be known only at the next renewal."""
        while True:
            await self._pause_changed.wait_until(lambda: self.current.is_paused and not self.is_finished)
            self.observe_directive(await self._router.call_leader(WaitUntilResumed(MAX_WAIT_SECONDS)))
