"""Sends each request of a server or an operator to the process that can answer it.

It follows redirects, failures and moves. Members use the subclass in member_router.py.
"""

import asyncio
import dataclasses
import logging
import math
from collections.abc import Coroutine
from typing import Any

from bodega.protocol import limits
from bodega.protocol.errors import (
    BodegaError,
    InputError,
    NotLeaderError,
    OutcomeUnknownError,
    RequestRefusedError,
    RetryableError,
)
from bodega.protocol.health_messages import HealthReport
from bodega.protocol.process_messages import GetProcessStatus, GetTopology
from bodega.protocol.request import GroupRequest, Request, ResponseT
from bodega.protocol.stores.store_messages import FindBlobs
from bodega.protocol.timeouts import ELECTION_TIMEOUT_SECONDS
from bodega.protocol.topology import ProcessInfo, ProcessRole, Topology
from bodega.runtime.batch_interval import BATCH_INTERVAL_SECONDS
from bodega.runtime.environment import Runtime
from bodega.runtime.tasks import cancel_futures, cancel_tasks
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.bulk.channels import TRANSFER_TYPES, BulkChannel, BulkChannels
from bodega.transport.channel import Channel, FutureCall, encode_request
from bodega.transport.framing import FrameKind
from bodega.transport.health import CHECK_INTERVAL_SECONDS, HealthTable
from bodega.transport.peer_authentication import PeerConnector
from bodega.transport.peer_monitor import MAX_SILENCE_SECONDS, PeerMonitor
from bodega.transport.progress import ProgressTable
from bodega.transport.retry import MAX_BACKOFF_SECONDS, compute_backoff
from bodega.transport.transfer_meter import TransferMeter

logger = logging.getLogger(__name__)

CALL_TIMEOUT_SECONDS = limits.CALL_TIMEOUT_SECONDS
HEDGE_DELAY_SECONDS = ELECTION_TIMEOUT_SECONDS
_TOPOLOGY_REFRESH_SECONDS = 2 * ELECTION_TIMEOUT_SECONDS
_TOPOLOGY_SOURCE_COUNT = 3
_ROUNDING_TOLERANCE = 1e-6


@dataclasses.dataclass(slots=True)
class Attempt:
    channel: Channel
    start_time: float
    slack_seconds: float
    due_time: float  # From when an answer or a progress report is expected.
    timeout_seconds: float
    store: str | None  # The addressee, if the caller can turn to another store.
    was_store_reported: bool  # Then the caller had no better one, so the report does not end the call.
    is_large: bool
    # With `was_store_reported`, the other stores that were suspect. The call ends once one has recovered.
    suspect_stores: tuple[str, ...] = ()


class Router:
    """One process's connections to the cluster. Use it from one event loop, and close it."""

    def __init__(self, runtime: Runtime, topology: Topology, *, is_server: bool = False) -> None:
        self.runtime = runtime
        self._connector = PeerConnector(runtime.network, None if is_server else self._list_peers)
        self.topology = topology
        self.topology_changed = ChangeSignal()
        self.health = HealthTable(lambda name: self.topology.processes.get(name))
        self.progress = ProgressTable(lambda name: self.topology.processes.get(name))
        self.last_error: RetryableError | None = None  # Why a group call is retrying; None after a success.
        self._is_closed = False
        self._channels: dict[tuple[str, bool], Channel] = {}  # By process name and `is_bulk`.
        self.bulk_channels = BulkChannels(self)
        self.transfer_meter = TransferMeter(lambda: self.topology)
        self._monitor = PeerMonitor(self.health, self._find_channel, self._list_open_channels)
        self._attempts: dict[FutureCall, Attempt] = {}
        self._check_timer: asyncio.TimerHandle | None = None
        self._check_time = 0.0  # Of `_check_timer`.
        self._leaders: dict[str, str] = {}
        self._refresh_task: asyncio.Task[None] | None = None
        self._next_refresh_time = -math.inf
        self._background_tasks: dict[asyncio.Task[Any], None] = {}

    def update_topology(self, topology: Topology) -> None:
        if topology.version > self.topology.version:
            self.topology = topology
            self.topology_changed.notify_waiters()
            for (name, _), channel in list(self._channels.items()):
                if name not in topology.processes or self._describe_process(name) != channel.process:
                    channel.close(OutcomeUnknownError(f"{name} has moved or left the cluster"))

    async def refresh_topology(self) -> None:
        """Ask a few processes for a newer topology. Failures are ignored."""

        async def ask_process(name: str) -> bool:
            try:
                self.update_topology(await self.call_process(name, GetTopology(), _TOPOLOGY_REFRESH_SECONDS))
            except BodegaError:
                return False
            return True

        names = self.topology.get_process_names(ProcessRole.REGISTRY)
        other_names = [name for name in self.topology.processes if name not in names]
        # An old configuration may name only registries that have since been replaced.
        for candidates in (names, other_names):
            sample = self.runtime.random.sample(candidates, min(_TOPOLOGY_SOURCE_COUNT, len(candidates)))
            # The calls go on after the first answer, so a dead process delays no caller.
            for answer in asyncio.as_completed([self.start_background_task(ask_process(n)) for n in sample]):
                if await answer:
                    return

    def send_notification(self, process_name: str, request: Request[None]) -> None:
        if process_name in self.topology.processes and not self._is_closed:
            self.get_channel(process_name).send_notification(request)

    def send_unawaited_call(self, process_name: str, request: Request[None]) -> None:
        """For a process without notification handlers. The outcome is ignored, and no failure is recorded."""
        if (channel := self._find_channel(process_name)) is not None:
            call = channel.start_call(request)
            timer = channel.loop.call_later(CALL_TIMEOUT_SECONDS, call.cancel)
            call.add_done_callback(lambda _: timer.cancel())
            call.add_done_callback(lambda _: cancel_futures([call]))

    async def call_process(
        self,
        process_name: str,
        request: Request[ResponseT],
        timeout_seconds: float = CALL_TIMEOUT_SECONDS,
        *,
        slack_seconds: float = 0.0,
    ) -> ResponseT:
        """Make one attempt. A long poll's `wait_seconds` is added to the timeout.

        `slack_seconds` tells the server how long it is until the answer is needed. 0 is urgent.
        """
        return await self.start_call(process_name, request, timeout_seconds, slack_seconds=slack_seconds)

    async def call_leader(
        self,
        request: GroupRequest[ResponseT],
        timeout_seconds: float | None = None,
        hedge_delay_seconds: float = HEDGE_DELAY_SECONDS,
        *,
        slack_seconds: float = 0.0,
    ) -> ResponseT:
        """Retry until the group's leader answers. Raise OutcomeUnknownError after `timeout_seconds`.

        A slow attempt is not abandoned: after `hedge_delay_seconds` the other replicas are asked too.
        They redirect to the same leader if it is only busy, so load is not duplicated, and to its
        successor if it is paused or cut off. The timeout also waits for a large request on a slow link.
        """
        if request.group not in self.topology.replicas:
            raise InputError(f"the cluster has no group {request.group}")
        if timeout_seconds is None:
            return await self._call_until_answered(request, hedge_delay_seconds, slack_seconds)
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds
        timer: asyncio.TimerHandle

        def check_timeout() -> None:
            nonlocal timer
            end_time = self._get_transfer_time(type(request), deadline) + timeout_seconds
            if end_time > loop.time():
                timer = loop.call_at(end_time, check_timeout)
            else:
                timeout.reschedule(loop.time())

        timer = loop.call_at(deadline, check_timeout)
        try:
            async with asyncio.timeout(None) as timeout:
                return await self._call_until_answered(request, hedge_delay_seconds, slack_seconds)
        except TimeoutError:
            raise OutcomeUnknownError(
                f"{request.group} did not answer {type(request).__name__} within {timeout_seconds:g} s"
                + (f": {self.last_error}" if self.last_error else "")
            ) from None
        finally:
            timer.cancel()

    def _get_transfer_time(self, request_type: type[Request[Any]], max_start_time: float) -> float:
        """Return when a long frame last moved on a connection with an unanswered large request."""
        times = (
            attempt.channel.slow_transfer_time
            for call, attempt in self._attempts.items()
            if attempt.is_large and call.request_type is request_type and attempt.start_time < max_start_time
        )
        return max(times, default=-math.inf)

    def get_current_error(self) -> RetryableError | None:
        """Return `last_error`, unless the call that it ended is known to make progress again."""
        return self.last_error

    def start_background_task(self, coroutine: Coroutine[Any, Any, ResponseT]) -> asyncio.Task[ResponseT]:
        """Run calls that outlive their caller. `close` cancels them."""
        task = asyncio.create_task(coroutine)
        self._background_tasks[task] = None
        task.add_done_callback(self._background_tasks.pop)
        return task

    async def close(self) -> None:
        self._is_closed = True
        await cancel_tasks(self._background_tasks)
        await self._monitor.close()
        if self._check_timer is not None:
            self._check_timer.cancel()
        for channel in self.list_channels():
            channel.close(OutcomeUnknownError("the router was closed"))
        if self._refresh_task is not None:
            self._refresh_task.cancel()
            await asyncio.wait([self._refresh_task])

    async def _call_until_answered(
        self, request: GroupRequest[ResponseT], hedge_delay: float, slack_seconds: float
    ) -> ResponseT:
        group = request.group
        target = self._leaders.get(group) or self.health.rank_peers(self.topology.replicas[group])[0]
        attempts: dict[str, asyncio.Future[ResponseT]] = {}
        delay = hedge_delay + getattr(request, "wait_seconds", 0.0)
        failure_count, hedge_target = 0, ""
        loop = asyncio.get_running_loop()
        refresh_time = loop.time() + _TOPOLOGY_REFRESH_SECONDS
        needed_time = loop.time() + slack_seconds
        try:
            while not self._is_closed:
                # A reply ends the backoff early. Two failing attempts would otherwise restart each other.
                if target not in attempts and not any(attempt.done() for attempt in attempts.values()):
                    attempts[target] = self.start_call(
                        target, request, CALL_TIMEOUT_SECONDS, slack_seconds=needed_time - loop.time()
                    )
                if self.health.has_failed(target):
                    delay = min(delay, CHECK_INTERVAL_SECONDS)
                await _wait_for_any(attempts, delay)
                delay = hedge_delay
                finished_name = next((name for name, attempt in attempts.items() if attempt.done()), None)
                if finished_name is None:
                    # Not the host after `target`: one that redirects there would be asked every time.
                    target = hedge_target = self._choose_next_host(group, hedge_target or target, attempts)
                    continue
                try:
                    response = attempts.pop(finished_name).result()
                except RetryableError as error:
                    self.last_error = error
                    failure_count += 1
                    target = self._choose_retry_target(group, finished_name, error, attempts)
                    if _suggests_old_topology(error, self.topology, loop.time() >= refresh_time):
                        self.schedule_topology_refresh()
                    if backoff := compute_backoff(self.runtime.random, error, failure_count):
                        await _wait_for_any(attempts, backoff)
                else:
                    self._leaders[group] = finished_name
                    self.last_error = None
                    return response
            raise OutcomeUnknownError("the router was closed")
        finally:
            cancel_futures(attempts.values())

    def _choose_retry_target(
        self, group: str, failed_name: str, error: RetryableError, attempts: dict[str, Any]
    ) -> str:
        if isinstance(error, RequestRefusedError) and error.retry_after_seconds:
            return failed_name
        if isinstance(error, NotLeaderError) and error.leader in self.topology.processes:
            self._leaders[group] = error.leader
            return error.leader
        return self._choose_next_host(group, failed_name, attempts)

    def _choose_next_host(self, group: str, previous_name: str, attempts: dict[str, Any]) -> str:
        hosts = self.topology.get_group_hosts(group)
        start = hosts.index(previous_name) + 1 if previous_name in hosts else 0
        return next((name for name in hosts[start:] + hosts[:start] if name not in attempts), previous_name)

    def schedule_topology_refresh(self) -> None:
        loop = asyncio.get_running_loop()
        if loop.time() >= self._next_refresh_time and (not self._refresh_task or self._refresh_task.done()):
            self._next_refresh_time = loop.time() + _TOPOLOGY_REFRESH_SECONDS
            self._refresh_task = loop.create_task(self.refresh_topology())

    def list_silent_peers(self, min_seconds: float) -> list[str]:
        return self._monitor.list_silent_peers(min_seconds)

    def list_channels(self) -> list[Channel]:
        return [*self._channels.values(), *self.bulk_channels.list_channels()]

    def has_queued_call(self, request_type: type[Request[Any]], min_seconds: float) -> bool:
        """Return whether a server has confirmed such a call over `min_seconds` after its start."""
        return any(
            call.request_type is request_type and call.progress_time - attempt.start_time > min_seconds
            for call, attempt in self._attempts.items()
        )

    def get_channel(self, process_name: str, is_bulk: bool = False) -> Channel:
        """`is_bulk` selects a second connection, whose queue delays no call on the first."""
        channel = self._channels.get((process_name, is_bulk))
        if channel is None or channel.is_closed:
            channel = Channel(self._connector, self._describe_process(process_name), self._handle_change)
            self._channels[process_name, is_bulk] = channel
        return channel

    def check_silence(self, channel: Channel, send_time: float, due_time: float, now: float) -> bool:
        """For calls that were started on `channel` itself. See `PeerMonitor.check_silence`."""
        return self._monitor.check_silence(channel, send_time, due_time, now)

    def start_probe(self, process_name: str) -> None:
        """Ping a peer that owes no answer, if there is another reason to doubt it."""
        self._monitor.start_probe(process_name)

    def _find_channel(self, process_name: str) -> Channel | None:
        is_available = process_name in self.topology.processes and not self._is_closed
        return self.get_channel(process_name) if is_available else None

    def _list_open_channels(self, process_name: str) -> list[Channel]:
        channels = [self._channels.get((process_name, is_bulk)) for is_bulk in (False, True)]
        channels += [c for c in self.bulk_channels.list_channels() if c.process.name == process_name]
        return [channel for channel in channels if channel is not None and not channel.is_closed]

    def _handle_change(self, channel: Channel) -> None:
        name = channel.process.name
        sources = self._list_open_channels(name) if channel.is_closed else [channel]
        report = sources[0].report if sources else HealthReport()
        self.health.record_defects(name, report.defects)
        if channel.process.role == ProcessRole.STORE:
            self.health.record_pacing(name, report.is_pacing)
        if channel.process.role == ProcessRole.GATEWAY:
            self.health.record_gateway_suspects(name, report.suspects)
            for store in report.suspects:  # If it is dead, a call to it as a last resort then fails sooner.
                self._monitor.start_probe(store)
        if channel.is_closed and channel.has_calls and not self._is_closed:
            self._handle_lost_connection(name)

    def _handle_lost_connection(self, process_name: str) -> None:
        self._monitor.start_probe(process_name)

    def _describe_process(self, process_name: str) -> ProcessInfo:
        return self.topology.processes[process_name]

    def _list_peers(self, role: ProcessRole) -> list[ProcessInfo]:
        processes = self.topology.processes
        return [self._describe_process(name) for name, process in processes.items() if process.role == role]

    def start_call(
        self,
        process_name: str,
        request: Request[ResponseT],
        timeout_seconds: float,
        *,
        slack_seconds: float = 0.0,
    ) -> asyncio.Future[ResponseT]:
        """Send at once, as `call_process` does. Cancel the future to give up."""
        process = self.topology.processes.get(process_name)
        if type(request) in TRANSFER_TYPES and process is not None and not self._is_closed:
            return self.bulk_channels.start_call(process, request, timeout_seconds, slack_seconds)
        return self.start_tls_call(process_name, request, timeout_seconds, slack_seconds)

    def start_tls_call(
        self, process_name: str, request: Request[ResponseT], timeout_seconds: float, slack_seconds: float
    ) -> asyncio.Future[ResponseT]:
        """Like `start_call`, but never on a bulk connection."""
        if (channel := self._find_channel(process_name)) is None:
            return self._refuse_call(process_name)
        return self.start_attempt(channel, channel.process, request, b"", slack_seconds, timeout_seconds)

    def get_first_hop(self, store: ProcessInfo) -> ProcessInfo:
        """Return the process at which a bulk connection to `store` is opened."""
        return store

    def start_attempt(
        self,
        channel: Channel,
        addressee: ProcessInfo,
        request: Request[Any],
        prefix: bytes,
        slack_seconds: float,
        timeout_seconds: float = CALL_TIMEOUT_SECONDS,
    ) -> asyncio.Future[Any]:
        report_outcome = self.runtime.observe_call(request) if self.runtime.observe_call else None
        call, wait_seconds = FutureCall(channel.loop, request), getattr(request, "wait_seconds", 0.0)
        body = encode_request(request)
        call_id = channel.start_encoded_call(
            call,
            FrameKind.ADDRESSED_REQUEST if prefix else FrameKind.REQUEST,
            prefix,
            body,
            slack_seconds=slack_seconds,
            timeout_seconds=timeout_seconds + wait_seconds,
        )
        if prefix:  # The gateway enforces the caller's timeout, so the member's link does not use it up.
            timeout_seconds = CALL_TIMEOUT_SECONDS
        due_time = call.progress_time + wait_seconds + min(max(0.0, slack_seconds), BATCH_INTERVAL_SECONDS)
        is_about_addressee = isinstance(request, GetProcessStatus | FindBlobs)
        store = addressee.name if addressee.role == ProcessRole.STORE and not is_about_addressee else None
        is_reported = store is not None and self.health.is_reported(store)
        self._attempts[call] = Attempt(
            channel,
            call.progress_time,
            max(0.0, slack_seconds),
            due_time,
            timeout_seconds,
            store,
            is_reported,
            len(body) > limits.MAX_UNCREDITED_BYTES,
            tuple(n for n in self.topology.active_stores if n != store and self.health.is_suspect(n))
            if is_reported
            else (),
        )
        self._schedule_check(self._get_first_check_time(self._attempts[call]))

        def finish_attempt(reply: asyncio.Future[Any]) -> None:
            channel.forget_call(call_id)
            del self._attempts[call]
            if reply.cancelled():
                return
            error = reply.exception()
            if store is not None:
                self._record_store_outcome(store, channel, error)
            if report_outcome is not None:
                report_outcome(error or reply.result())

        call.future.add_done_callback(finish_attempt)
        return call.future

    def _record_store_outcome(self, store: str, channel: Channel, error: BaseException | None) -> None:
        """A store that refuses calls, as with a full disk, still answers pings."""
        if not isinstance(error, RetryableError):
            self.health.record_reply(store, 0.0)
        elif not self._is_closed:
            # A gateway or a closed channel also refuses calls to a store that is down.
            is_from_store = channel.process.name == store and not channel.is_closed
            self.health.record_failure(store, is_from_store and isinstance(error, RequestRefusedError))

    def _check_attempts(self) -> None:
        """One timer serves all calls."""
        now = asyncio.get_running_loop().time()
        self.health.record_loop_lag(now - self._check_time)
        self._check_timer = None
        link_time = self._get_link_transfer_time()
        for call, attempt in list(self._attempts.items()):
            progress_time = max(attempt.due_time, call.progress_time, attempt.channel.transfer_due_time)
            # A transfer on another connection delays this one, but does not show that this one works.
            is_delayed = (
                now - link_time < attempt.timeout_seconds and now - progress_time < MAX_SILENCE_SECONDS
            )
            if (
                attempt.store
                and self.health.is_reported(attempt.store)
                and self._has_better_store(attempt, now)
            ):
                call.fail(OutcomeUnknownError(f"{attempt.store} has failed or reports a defect"))
            elif now - progress_time >= attempt.timeout_seconds and not is_delayed:
                error = OutcomeUnknownError(
                    f"{attempt.channel.process.name} did not answer within {attempt.timeout_seconds:g} s"
                )
                # A new bulk connection costs the peer no TLS handshake, so a silent one is not kept.
                is_bulk = isinstance(attempt.channel, BulkChannel)
                max_seconds = attempt.timeout_seconds if is_bulk else MAX_SILENCE_SECONDS
                if attempt.channel.record_silence(progress_time) >= max_seconds:
                    attempt.channel.close(error)
                call.fail(error)
            elif not call.future.done():
                self._check_peer(call, attempt, now)
        if self._attempts and not self._is_closed:
            self._schedule_check(min(map(self._get_first_check_time, self._attempts.values())))

    def _get_first_check_time(self, attempt: Attempt) -> float:
        """Return the time before which a check cannot affect `attempt`. Every process has a long poll."""
        if attempt.store:  # A report about the store ends it at any time.
            return attempt.start_time
        return attempt.due_time + min(attempt.timeout_seconds, CHECK_INTERVAL_SECONDS)

    def _schedule_check(self, min_time: float) -> None:
        """Checks are whole intervals apart. Make sure that the first one from `min_time` on takes place."""
        loop = asyncio.get_running_loop()
        now = loop.time()
        if self._check_timer is None:
            interval_count = math.ceil((min_time - now) / CHECK_INTERVAL_SECONDS - _ROUNDING_TOLERANCE)
            self._check_time = now + max(1, interval_count) * CHECK_INTERVAL_SECONDS
        else:
            excess_count = math.floor((self._check_time - max(min_time, now)) / CHECK_INTERVAL_SECONDS)
            if excess_count < 1:
                return
            self._check_timer.cancel()
            self._check_time -= excess_count * CHECK_INTERVAL_SECONDS
        self._check_timer = loop.call_at(self._check_time, self._check_attempts)

    def _has_better_store(self, attempt: Attempt, now: float) -> bool:
        """A store confirms its queued calls unless its disk hangs, so on a slow one they never time out."""
        if not attempt.was_store_reported:
            return True
        is_waiting = now - max(attempt.due_time, attempt.channel.transfer_due_time) >= attempt.timeout_seconds
        return is_waiting and not all(map(self.health.is_suspect, attempt.suspect_stores))

    def _get_link_transfer_time(self) -> float:
        """Return when a slow transfer last delayed the calls on all connections. A server's link is fast."""
        return -math.inf

    def _check_peer(self, call: FutureCall, attempt: Attempt, now: float) -> None:
        if self.check_silence(attempt.channel, attempt.start_time, attempt.due_time, now) and attempt.store:
            call.fail(OutcomeUnknownError(f"{attempt.store} does not answer"))

    def _refuse_call(self, process_name: str) -> asyncio.Future[Any]:
        refusal = asyncio.get_running_loop().create_future()
        refusal.set_exception(
            RequestRefusedError("the router is closed", retry_after_seconds=MAX_BACKOFF_SECONDS)
            if self._is_closed
            else RequestRefusedError(f"{process_name} is not in the cluster")
        )
        return refusal


def _suggests_old_topology(error: RetryableError, topology: Topology, is_overdue: bool) -> bool:
    if isinstance(error, NotLeaderError) and error.leader is not None:
        return error.leader not in topology.processes
    return is_overdue and not (isinstance(error, RequestRefusedError) and error.retry_after_seconds)


async def _wait_for_any(attempts: dict[str, asyncio.Future[Any]], timeout_seconds: float) -> None:
    if attempts:
        await asyncio.wait(attempts.values(), timeout=timeout_seconds, return_when=asyncio.FIRST_COMPLETED)
    else:
        await asyncio.sleep(timeout_seconds)
