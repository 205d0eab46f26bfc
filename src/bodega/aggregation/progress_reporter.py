"""Tells the ledger that a slow version is advancing, so that an export can tell it from a stall."""

import asyncio
import contextlib

from bodega.protocol.errors import BodegaError
from bodega.protocol.ledger_messages import ReportAggregationProgress
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS
from bodega.transport.accepted_updates import call_ledger
from bodega.transport.router import Router

_REPORT_INTERVAL_SECONDS = 1.0


class ProgressReporter:
    """Repeated work is not progress, since attempts at one version may fail for ever."""

    def __init__(self, router: Router) -> None:
        self._router = router
        self._positions: dict[tuple[int, str], int] = {}  # The highest, by slice index and stage.
        self._report_time = asyncio.get_running_loop().time()

    def record_position(self, slice_index: int, stage: str, position: int) -> None:
        if position <= self._positions.get((slice_index, stage), -1):
            return
        self._positions[slice_index, stage] = position
        now = asyncio.get_running_loop().time()
        if now - self._report_time >= _REPORT_INTERVAL_SECONDS:
            self._report_time = now
            self._router.start_background_task(self._send_report())

    async def _send_report(self) -> None:
        with contextlib.suppress(BodegaError):
            await call_ledger(self._router, ReportAggregationProgress(), CALL_TIMEOUT_SECONDS)
