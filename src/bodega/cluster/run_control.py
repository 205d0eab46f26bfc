"""The operator's Python API for the curves, the schedule, the pause, the report and the end of a run."""

import asyncio
import concurrent.futures
import logging
import os
import reprlib
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path

from bodega.cluster.access.operator_file import open_cluster
from bodega.cluster.access.roster_exchange import fetch_merged_roster
from bodega.cluster.curves import RunCurves, build_run_curves
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.report import RunReport, build_run_report
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import GetLedgerSummary, LedgerRequest, OrderedChange
from bodega.protocol.records.statement_messages import GetAccounts
from bodega.protocol.request import ResponseT
from bodega.protocol.run.curves import GetCurves
from bodega.protocol.run.steering import Schedule
from bodega.protocol.run.steering_messages import (
    FinishRun,
    GetSteering,
    SetPaused,
    SetSchedule,
    SteeringReport,
)
from bodega.protocol.timeouts import COMMAND_TIMEOUT_SECONDS
from bodega.transport.ordered_changes import send_change
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

DEFAULT_FINISH_TIMEOUT_SECONDS = 600.0
_SESSION_POLL_SECONDS = 0.5


async def finish_run(router: Router, timeout_seconds: float) -> SteeringReport:
    """Members close their sessions after their last verdicts. Those that remain are expired."""
    loop = asyncio.get_running_loop()
    await send_change(router, FinishRun(expires_sessions=False), COMMAND_TIMEOUT_SECONDS)
    end_time = loop.time() + timeout_seconds
    if sessions := (await router.call_leader(GetLedgerSummary(), COMMAND_TIMEOUT_SECONDS)).sessions:
        logger.info("waiting up to %g s for %d sessions to submit and close", timeout_seconds, len(sessions))
    while sessions and loop.time() < end_time:
        await asyncio.sleep(_SESSION_POLL_SECONDS)
        sessions = (await router.call_leader(GetLedgerSummary(), COMMAND_TIMEOUT_SECONDS)).sessions
    if sessions:
        names = sorted({session.member_name for session in sessions})
        logger.warning("ending the sessions of %s; their running tasks are discarded", reprlib.repr(names))
    return await send_change(router, FinishRun(expires_sessions=True), COMMAND_TIMEOUT_SECONDS)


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

    def fetch_report(self) -> RunReport:
        async def request_report(router: Router) -> RunReport:
            accounts = await router.call_leader(GetAccounts(), COMMAND_TIMEOUT_SECONDS)
            roster = await fetch_merged_roster(self._cluster, router, COMMAND_TIMEOUT_SECONDS)
            return build_run_report(self._cluster.read_config().plan.manifest, roster, accounts)

        return self._run_with_router(request_report)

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
        """End a pause, or reopen a finished run."""
        return self._send_change(SetPaused(False))

    def finish_run(self, timeout_seconds: float = DEFAULT_FINISH_TIMEOUT_SECONDS) -> SteeringReport:
        """End the members' training. Running tasks have `timeout_seconds`; no later update is accepted."""
        if not timeout_seconds >= 0:
            raise InputError(f"{timeout_seconds=} must be at least 0")
        return self._run_with_router(lambda router: finish_run(router, timeout_seconds))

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
