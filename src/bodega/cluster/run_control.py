"""The operator's Python API for the curves, the schedule and the pause."""

import asyncio
import concurrent.futures
import os
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path

from bodega.cluster.access.operator_file import open_cluster
from bodega.cluster.access.roster_exchange import fetch_merged_roster
from bodega.cluster.curves import RunCurves, build_run_curves
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.curves import GetCurves
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import LedgerRequest, OrderedChange
from bodega.protocol.request import ResponseT
from bodega.protocol.steering import Schedule
from bodega.protocol.steering_messages import GetSteering, SetPaused, SetSchedule, SteeringReport
from bodega.protocol.timeouts import COMMAND_TIMEOUT_SECONDS
from bodega.transport.ordered_changes import send_change
from bodega.transport.router import Router


class RunControl:
    """`cluster` is the cluster directory or a named operator's file. Each method waits for the ledger."""

    def __init__(self, cluster: str | os.PathLike[str] | ClusterDirectory) -> None:
        self._cluster = cluster if isinstance(cluster, ClusterDirectory) else open_cluster(Path(cluster))

    def fetch_curves(self) -> RunCurves:
        async def request_curves(router: Router) -> RunCurves:
            history = await router.call_leader(GetCurves(), COMMAND_TIMEOUT_SECONDS)
            roster = await fetch_merged_roster(self._cluster, router, COMMAND_TIMEOUT_SECONDS)
            return build_run_curves(self._cluster, roster, history)

        return self._run_with_router(request_curves)

    def fetch_steering(self) -> SteeringReport:
        return self._call_ledger(GetSteering())

    def set_schedule(
        self, points: Iterable[tuple[float, float]], *, cosine_decay: bool = False
    ) -> SteeringReport:
        """`points` are pairs of accepted tokens and learning rate. Later tasks use the new schedule."""
        try:
            schedule = Schedule(
                tuple((round(work), float(rate)) for work, rate in points), bool(cosine_decay)
            )
        except (TypeError, ValueError, OverflowError) as error:
            raise InputError(f"{points=} must be pairs of a token count and a learning rate") from error
        schedule.validate_points()
        return self._send_change(SetSchedule(schedule))

    def clear_schedule(self) -> SteeringReport:
        """Let each member use its own learning rate again."""
        return self._send_change(SetSchedule(None))

    def pause_run(self) -> SteeringReport:
        """Refuse new claims, and suspend the progress timeout. Updates are still accepted."""
        return self._send_change(SetPaused(True))

    def resume_run(self) -> SteeringReport:
        return self._send_change(SetPaused(False))

    def _call_ledger(self, request: LedgerRequest[ResponseT]) -> ResponseT:
        return self._run_with_router(lambda router: router.call_leader(request, COMMAND_TIMEOUT_SECONDS))

    def _send_change(self, request: OrderedChange[ResponseT]) -> ResponseT:
        return self._run_with_router(lambda router: send_change(router, request, COMMAND_TIMEOUT_SECONDS))

    def _run_with_router(self, call: Callable[[Router], Awaitable[ResponseT]]) -> ResponseT:
        async def send_request() -> ResponseT:
            async with self._cluster.connect_as_operator() as router:
                return await call(router)

        self._cluster.check_started()
        with concurrent.futures.ThreadPoolExecutor(1) as executor:  # A notebook's thread has an event loop.
            return executor.submit(asyncio.run, send_request()).result()
