"""Samples the cluster with the operator's credentials, and serves the page on loopback."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
from aiohttp import typedefs, web

from bodega.cluster.access.members import build_member_reports, escape_name
from bodega.cluster.curves import RunCurves, build_run_curves
from bodega.cluster.dashboard.takeovers import TakeoverTable
from bodega.cluster.dashboard.timeline import Snapshot, Timeline
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.status import Observation, iter_observations
from bodega.cluster.planning.machines import LOOPBACK_HOST
from bodega.cluster.report import RunReport, build_run_report
from bodega.node.http import serve_application
from bodega.protocol.errors import BodegaError, RetryableError
from bodega.protocol.records.statement_messages import GetAccounts
from bodega.protocol.run.curves import GetCurves
from bodega.protocol.topology import LEDGER_GROUP, is_loopback_host

_STATIC_DIRECTORY = Path(__file__).with_name("static")
_SAMPLE_INTERVAL_SECONDS = 2.0
_CURVES_TIMEOUT_SECONDS = 2.0
_DEFAULT_PORTS = range(9200, 10_200)  # Below the ports that `bodega init` picks.


class _Reply(msgspec.Struct):
    snapshot: msgspec.Raw
    age_seconds: float  # Since the snapshot was taken.
    error: str  # Why the last attempt to take one failed, if it did.


class _RunHistory:
    def __init__(self, run_id: str) -> None:
        self.run_id = run_id
        self._timeline, self._takeovers = Timeline(), TakeoverTable()
        self._curves: RunCurves | None = None  # The last that the ledger has sent.
        self._curves_time: float | None = None

    async def build_snapshot(self, cluster: ClusterDirectory, observation: Observation) -> Snapshot:
        members = build_member_reports(cluster.read_roster(), observation.ledger)
        for member in members:
            member.name = escape_name(member.name)
        lost_leases = await self._takeovers.list_lost_leases(cluster, observation)
        observation_time = time.time()
        if curves := await _fetch_curves(cluster, observation):
            self._curves, self._curves_time = curves, time.time()
        last_verdict_time = curves.training[-1].unix_time if curves and curves.training else None
        progress = self._timeline.add_observation(observation_time, observation, last_verdict_time)
        stale_time = None if curves else self._curves_time
        report = await _fetch_report(cluster, observation)
        return Snapshot(observation.status, progress, members, lost_leases, self._curves, stale_time, report)


def choose_default_port(cluster: ClusterDirectory) -> int:
    """Return the same port for a run every time, so that an open page finds a restarted command."""
    return _DEFAULT_PORTS[int(cluster.read_config().plan.manifest.run_id, 16) % len(_DEFAULT_PORTS)]


async def serve_dashboard(cluster: ClusterDirectory, port: int, announce_url: Callable[[str], None]) -> None:
    """Serve until cancelled. Port 0 picks a free one."""
    observations = iter_observations(cluster)
    history: _RunHistory | None = None

    async def take_snapshot() -> tuple[msgspec.Raw, float]:
        nonlocal history
        start_time = time.monotonic()
        observation = await anext(observations)
        if history is None or history.run_id != observation.status.run_id:  # `init` may reuse the directory.
            history = _RunHistory(observation.status.run_id)
        snapshot = await history.build_snapshot(cluster, observation)
        return msgspec.Raw(msgspec.json.encode(snapshot)), start_time

    async def send_page(request: web.Request) -> web.FileResponse:
        return web.FileResponse(_STATIC_DIRECTORY / "index.html")

    async def send_snapshot(request: web.Request) -> web.Response:
        reply = _Reply(snapshot, time.monotonic() - snapshot_time, error_message)
        return web.Response(body=msgspec.json.encode(reply), content_type="application/json")

    application = web.Application(middlewares=[_restrict_to_local_pages])
    application.router.add_get("/", send_page)
    application.router.add_get("/snapshot.json", send_snapshot)
    application.router.add_static("/static", _STATIC_DIRECTORY)
    try:
        (snapshot, snapshot_time), error_message = await take_snapshot(), ""
        async with serve_application(application, f"{LOOPBACK_HOST}:{port}") as bound_port:
            announce_url(f"http://{LOOPBACK_HOST}:{bound_port}/")
            while True:
                await asyncio.sleep(_SAMPLE_INTERVAL_SECONDS)
                try:
                    (snapshot, snapshot_time), error_message = await take_snapshot(), ""
                except (BodegaError, OSError) as error:
                    error_message = str(error)
                    await observations.aclose()  # It may have ended with the error.
                    observations = iter_observations(cluster)
    finally:
        # `asyncio.run` would close this generator and the one inside it concurrently, and log an error.
        await observations.aclose()


async def _fetch_curves(cluster: ClusterDirectory, observation: Observation) -> RunCurves | None:
    if leader := observation.poll.find_leader(LEDGER_GROUP):
        async with cluster.connect_as_operator() as router:
            with contextlib.suppress(RetryableError):
                history = await router.call_process(leader.process_name, GetCurves(), _CURVES_TIMEOUT_SECONDS)
                return build_run_curves(cluster, cluster.read_roster(), history)
    return None


async def _fetch_report(cluster: ClusterDirectory, observation: Observation) -> RunReport | None:
    if leader := observation.poll.find_leader(LEDGER_GROUP):
        async with cluster.connect_as_operator() as router:
            with contextlib.suppress(BodegaError):  # A leader of release 0.6.0 refuses the request.
                accounts = await router.call_process(
                    leader.process_name, GetAccounts(), _CURVES_TIMEOUT_SECONDS
                )
                return build_run_report(cluster.read_config().plan.manifest, cluster.read_roster(), accounts)
    return None


@web.middleware
async def _restrict_to_local_pages(request: web.Request, handler: typedefs.Handler) -> web.StreamResponse:
    """Without the Host check, a web site could read member names by pointing its DNS name at loopback."""
    if not is_loopback_host(request.url.host or ""):
        raise web.HTTPForbidden(text="the dashboard answers only to localhost\n")
    response = await handler(request)
    response.headers["Content-Security-Policy"] = "default-src 'self'; img-src data:"
    return response
