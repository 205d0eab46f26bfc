"""Decides from trials whether this node is slow, and then makes all of its processes report a defect.

Members, uploads and leaderships leave such a node. A node that was only busy passes the next trials, and gets
its work back. One that fails them without its load is slow, and `status` names it for as long as that lasts.
See journal/trials-of-a-node.md.
"""

import asyncio
import contextlib
import logging
import math
from typing import NamedTuple

from bodega.node.trial import SUFFICIENT_VALUES, Trials
from bodega.protocol.errors import BodegaError, OutcomeUnknownError
from bodega.protocol.health_messages import (
    LINK_RESOURCES,
    SLOWDOWN_METRICS,
    AvoidNode,
    MeasureResource,
    ReportLag,
    Resource,
    TrialLength,
)
from bodega.protocol.identity import Peer
from bodega.runtime.tasks import cancel_futures
from bodega.transport.server import Handlers
from bodega.transport.service import ServiceContext

logger = logging.getLogger(__name__)

# How many times worse than its peers a node must be: for the first verdict, and to stay avoided. The
# second also applies to a first verdict on the CPU, whose trial uses only four cores.
_FIRST_RATIO, _LATER_RATIO = 4.0, 3.0
_MIN_PEER_COUNT, _REFERENCE_COUNT = 2, 3
_REFERENCE_TIMEOUT_SECONDS = 10.0
_REFERENCE_LIFETIME_SECONDS = {TrialLength.SHORT: 20.0, TrialLength.LONG: 60.0}
_NAMING_REFERENCE_SECONDS = 3.0  # The maximum age of the reference with which a node is first named.
_TRIAL_INTERVAL_SECONDS = 0.75  # While the node is avoided, until the trials agree.
_CONFIRMED_INTERVAL_SECONDS = 4.0  # A trial costs CPU time, and fills a slow link.
_BACKOFF_RANGE_SECONDS = (0.25, 8.0)  # After a trial that the node has passed.
# Reports from this many nodes within the window end a backoff, but only once per interval.
_MANY_REPORTER_COUNT, _REPORT_WINDOW_SECONDS, _EARLY_TRIAL_INTERVAL_SECONDS = 3, 1.0, 30.0
_HOLD_RANGE_SECONDS = (10.0, 60.0)
_CONFIRMED_HOLD_RANGE_SECONDS = (35.0, 560.0)  # A fault that comes and goes moves the load only once.
RELAPSE_SECONDS = 30.0  # A verdict this soon after the last one continues its series.
_CONFIRMATION_TRIAL_COUNT = 2


class Slowdown(NamedTuple):
    resource: Resource
    value: float
    reference_value: float


def _may_be_slow(resource: Resource, value: float, reference_value: float | None, ratio: float) -> bool:
    """Tell whether `value` is insufficient, and `ratio` times worse than a known `reference_value`."""
    if resource == Resource.DELAY:
        return value > max(SUFFICIENT_VALUES[resource], ratio * (reference_value or 0.0))
    return value < min(SUFFICIENT_VALUES[resource], (reference_value or math.inf) / ratio)


class _VerdictSeries:
    """Verdicts that follow each other closely. Each return of the slowdown makes the next one last longer."""

    def __init__(self) -> None:
        self.end_time = -math.inf  # Until then, the node is avoided.
        self.slowdown: Slowdown | None = None  # What `status` shows.
        self._verdict_count = 0
        self._return_count = 0  # Of a confirmed slowdown, after trials that the node had passed.
        self._failed_count = 0  # In the current verdict.
        self._passed_count = 0  # Since the last failure.
        self._is_confirmed = False

    @property
    def is_settled(self) -> bool:
        return (self._passed_count or self._failed_count) >= _CONFIRMATION_TRIAL_COUNT

    @property
    def is_next_failure_named(self) -> bool:
        return self.slowdown is None and (
            self._is_confirmed or self._failed_count + 1 >= _CONFIRMATION_TRIAL_COUNT
        )

    def record_verdict(self, now: float, slowdown: Slowdown) -> None:
        self._verdict_count += 1
        self._failed_count = self._passed_count = 0
        if self._is_confirmed:
            self._return_count += 1
            self.slowdown = slowdown
        self._extend_hold(now)

    def record_failure(self, now: float, slowdown: Slowdown) -> None:
        """A single failure may be a stall of a healthy node."""
        self._return_count += self._is_confirmed and self._passed_count >= _CONFIRMATION_TRIAL_COUNT
        self._failed_count, self._passed_count = self._failed_count + 1, 0
        if self._is_confirmed or self._failed_count >= _CONFIRMATION_TRIAL_COUNT:
            self._is_confirmed, self.slowdown = True, slowdown
        self._extend_hold(now)

    def record_pass(self) -> None:
        self._passed_count += 1
        if self._passed_count >= _CONFIRMATION_TRIAL_COUNT * 4**self._return_count:
            self.slowdown = None

    def _extend_hold(self, now: float) -> None:
        min_seconds, max_seconds = (
            _CONFIRMED_HOLD_RANGE_SECONDS if self._is_confirmed else _HOLD_RANGE_SECONDS
        )
        exponent = self._return_count if self._is_confirmed else self._verdict_count - 1
        seconds = min_seconds * 2 ** min(exponent, math.log2(max_seconds / min_seconds))
        self.end_time = max(self.end_time, now + seconds)


class SlowNodeCheck:
    """Every process has one, but lags are reported to only one process of a node (lag_reports.py)."""

    def __init__(self, context: ServiceContext) -> None:
        self._node = context.config.name
        self._router = context.router
        self._loop = asyncio.get_running_loop()
        self._trials = Trials(context)
        self._trial_count = 0
        self._has_lagged = asyncio.Event()
        self._has_many_reports = asyncio.Event()
        self._report_times: dict[str, float] = {}  # By node.
        self._next_early_time = -math.inf
        self._series = _VerdictSeries()
        self._references: dict[tuple[Resource, TrialLength], tuple[float, float]] = {}  # Time and value.

    def get_handlers(self) -> Handlers:
        return {ReportLag: self._record_lag, **self._trials.get_handlers()}

    def get_metrics(self) -> dict[str, float]:
        metrics: dict[str, float] = {"trials_total": self._trial_count}
        if (slowdown := self._series.slowdown) is not None:
            metrics.update(zip(SLOWDOWN_METRICS[slowdown.resource], slowdown[1:], strict=True))
        return metrics

    async def run(self) -> None:
        min_seconds, max_seconds = _BACKOFF_RANGE_SECONDS
        backoff_seconds = min_seconds
        while True:
            wait_start_time = self._loop.time()
            await self._has_lagged.wait()
            if self._loop.time() - wait_start_time > max_seconds:
                backoff_seconds = min_seconds
            if slowdown := await self._find_slowdown():
                logger.warning("asking all peers to avoid this node: %s", slowdown)
                await self._avoid_node_while_slow(slowdown)
                logger.info("this node is no longer avoided")
                backoff_seconds = min_seconds
            self._has_lagged.clear()
            await self._wait_for_backoff(backoff_seconds)
            backoff_seconds = min(2 * backoff_seconds, max_seconds)

    async def _wait_for_backoff(self, seconds: float) -> None:
        """Single lags are common, and keep the backoff long. A real slowdown is reported by many nodes."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await asyncio.sleep(max(0.0, self._next_early_time - self._loop.time()))
                self._has_many_reports.clear()
                await self._has_many_reports.wait()
                self._next_early_time = self._loop.time() + _EARLY_TRIAL_INTERVAL_SECONDS

    async def _record_lag(self, peer: Peer, _request: ReportLag) -> None:
        now = self._loop.time()
        self._report_times = {n: t for n, t in self._report_times.items() if now - t < _REPORT_WINDOW_SECONDS}
        self._report_times[peer.name] = now
        self._has_lagged.set()
        if len(self._report_times) >= _MANY_REPORTER_COUNT:
            self._has_many_reports.set()

    def _list_resources(self) -> list[Resource]:
        """Only stores are references, and other machines need less of the other resources."""
        return list(Resource) if self._node in self._router.topology.node_stores else [Resource.DELAY]

    async def _find_slowdown(self) -> Slowdown | None:
        """Run no trial unless half of the stores' nodes would remain to take this one's load."""
        peers = self._trials.rank_peers()
        remaining_count = sum(not self._router.health.has_defect(peer) for peer in peers)
        if remaining_count < max(_MIN_PEER_COUNT, (len(peers) + 1) / 2):
            return None
        self._trial_count += 1
        resources = [resource for resource in self._list_resources() if resource not in LINK_RESOURCES]
        link_screening = asyncio.create_task(self._screen_link())
        screenings = {r: asyncio.create_task(self._screen_resource(r)) for r in resources}
        try:
            for resource, screening in screenings.items():  # Without CPU time, the later ones take seconds.
                if (value := await screening) is not None:
                    if resource == Resource.DELAY:
                        link_screening.cancel()  # Its queues would look like a delay.
                    # The screening of a delay is as long as its trial, and counts as the first measurement.
                    if slowdown := await self._try_resource(
                        resource, value if resource == Resource.DELAY else None
                    ):
                        return slowdown
            direction = await (self._screen_link() if link_screening.cancelling() else link_screening)
            return await self._try_resource(direction) if direction else None
        finally:
            cancel_futures([link_screening, *screenings.values()])

    async def _try_resource(self, resource: Resource, value: float | None = None) -> Slowdown | None:
        try:
            return await self._run_trial(resource, TrialLength.SHORT, value)
        except BodegaError as error:
            logger.debug("a trial of %s has no result: %s", resource, error)
            return None

    async def _screen_link(self) -> Resource | None:
        """Return the worse direction, unless both pass."""
        if Resource.LINK not in self._list_resources():
            return None
        if await self._trials.is_busy():
            try:  # Busy peers refuse, so an overload of all nodes costs no transfer.
                await self._fetch_reference(Resource.LINK, TrialLength.SHORT)
            except BodegaError:
                return None
            return Resource.LINK
        rates = [(await self._screen_resource(resource), resource) for resource in LINK_RESOURCES]
        return min((pair for pair in rates if pair[0] is not None), default=(None, None))[1]

    async def _screen_resource(self, resource: Resource) -> float | None:
        """Return None if the value is sufficient, or if the peers were recently not much better."""
        try:
            value = await self._trials.measure_resource(resource, TrialLength.SCREENING)
        except BodegaError:
            return None
        reference_value = self._get_recent_reference(resource, TrialLength.SHORT)
        return value if _may_be_slow(resource, value, reference_value, _LATER_RATIO) else None

    async def _run_trial(
        self, resource: Resource, length: TrialLength, value: float | None = None
    ) -> Slowdown | None:
        """An old reference can acquit. A verdict or a name needs a new one, as a load may be on all."""
        is_first = length == TrialLength.SHORT
        ratio = _FIRST_RATIO if is_first and resource != Resource.CPU else _LATER_RATIO
        if value is None:
            value = await self._trials.measure_resource(resource, length)
        logger.debug("a %s trial of %s has measured %.4g", length.name, resource, value)
        reference_value = self._get_recent_reference(resource, length)
        if not _may_be_slow(resource, value, reference_value, ratio):
            return None
        needs_new_reference = is_first or (
            self._series.is_next_failure_named
            and self._get_recent_reference(resource, length, _NAMING_REFERENCE_SECONDS) is None
        )
        if reference_value is None or needs_new_reference:
            calls = [asyncio.create_task(self._fetch_reference(resource, length, _FIRST_RATIO * value))]
            # A stall of shared hardware must show on both sides, so this node measures again meanwhile.
            # Transfers would compete for the same peers.
            if is_first and resource not in LINK_RESOURCES:
                calls.append(asyncio.create_task(self._trials.measure_resource(resource, length)))
            try:
                # `gather` would lose a cancellation that coincides with the failure of a call.
                reference_value, *values = [await call for call in calls]
            finally:
                cancel_futures(calls)
            value = (min if resource == Resource.DELAY else max)([value, *values])
        if (
            needs_new_reference
            and resource in LINK_RESOURCES
            and _may_be_slow(resource, value, reference_value, ratio)
        ):
            # A load on all links may have ended before the references began. Among saturated nodes, one
            # node's rates also vary tenfold, so a screening would not do.
            is_noisy = reference_value < SUFFICIENT_VALUES[resource]
            last_length = TrialLength.SHORT if is_noisy else TrialLength.SCREENING
            value = max(value, await self._trials.measure_resource(resource, last_length))
        is_slow = _may_be_slow(resource, value, reference_value, ratio)
        return Slowdown(resource, value, reference_value) if is_slow else None

    def _get_recent_reference(
        self, resource: Resource, length: TrialLength, max_age_seconds: float | None = None
    ) -> float | None:
        sample_time, value = self._references.get((resource, length), (-math.inf, 0.0))
        max_age_seconds = max_age_seconds or _REFERENCE_LIFETIME_SECONDS[length]
        return value if self._loop.time() < sample_time + max_age_seconds else None

    async def _fetch_reference(
        self, resource: Resource, length: TrialLength, target_rate: float = 0.0
    ) -> float:
        """Let three nodes of any zones measure themselves, and return the worse of the first two results."""
        router, peers = self._router, self._trials.rank_peers()
        router.runtime.random.shuffle(peers)
        request = MeasureResource(resource, length, target_rate)
        # These calls bypass the failure detector, which would abort them behind a saturated link.
        calls = [
            router.get_channel(peer).start_call(request, _REFERENCE_TIMEOUT_SECONDS)
            for peer in sorted(peers, key=router.health.is_suspect)[:_REFERENCE_COUNT]
        ]
        values: list[float] = []
        try:
            for call in asyncio.as_completed(calls, timeout=_REFERENCE_TIMEOUT_SECONDS):
                with contextlib.suppress(BodegaError, TimeoutError):
                    values.append(await call)
                if len(values) == _MIN_PEER_COUNT:
                    break
            else:
                raise OutcomeUnknownError(f"{len(values)} nodes have measured their {resource}, but 2 must")
        finally:
            cancel_futures(calls)
        value = max(values) if resource == Resource.DELAY else min(values)
        logger.debug("the peers have measured %s", values)
        self._references[resource, length] = self._loop.time(), value
        if resource in LINK_RESOURCES:  # Behind a very slow link, the next request may time out.
            self._references[resource, TrialLength.LONG] = self._loop.time(), value
        return value

    async def _avoid_node_while_slow(self, slowdown: Slowdown) -> None:
        if self._loop.time() > self._series.end_time + RELAPSE_SECONDS:
            self._series = _VerdictSeries()
        series, resource = self._series, slowdown.resource
        series.record_verdict(self._loop.time(), slowdown)
        self._send_hold()
        try:
            async with asyncio.timeout_at(series.end_time) as hold:
                while True:
                    await asyncio.sleep(
                        _CONFIRMED_INTERVAL_SECONDS if series.is_settled else _TRIAL_INTERVAL_SECONDS
                    )
                    try:
                        result = await self._repeat_trials(resource)
                    except BodegaError as error:  # It is neither passed nor failed, and the hold expires.
                        logger.debug("a trial has no result: %s", error)
                        continue
                    if result is None:
                        series.record_pass()
                    else:
                        resource = result.resource
                        series.record_failure(self._loop.time(), result)
                        hold.reschedule(series.end_time)
                        self._send_hold()
        except TimeoutError:
            series.slowdown = None

    async def _repeat_trials(self, last_resource: Resource) -> Slowdown | None:
        """Without its load, a node may show its fault in another resource: a narrow link has no queue."""
        self._trial_count += 1
        for resource in sorted(self._list_resources(), key=lambda r: r != last_resource):
            try:
                if slowdown := await self._run_trial(resource, TrialLength.LONG):
                    return slowdown
            except BodegaError:
                if resource == last_resource:
                    raise
        return None

    def _send_hold(self) -> None:
        request = AvoidNode(self._series.end_time - self._loop.time())
        for name, process in self._router.topology.processes.items():
            if process.node == self._node:
                self._router.send_unawaited_call(name, request)
