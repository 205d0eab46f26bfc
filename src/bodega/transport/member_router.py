"""A member's router: key services are called directly, and everything else through one gateway.

Timeouts measure progress, not a call's total time. A call is repeated only after a failure, or after
a timeout in which its gateway has not mentioned it and no long frame has moved on the member's link.
"""

import asyncio
import contextlib
import dataclasses
import math
from typing import Any

import msgspec

from bodega.protocol.errors import (
    BodegaError,
    OutcomeUnknownError,
    RequestRefusedError,
    RetryableError,
    UnreachableError,
)
from bodega.protocol.process_messages import GetTopology
from bodega.protocol.request import GroupRequest, Request, ResponseT
from bodega.protocol.topology import ProcessInfo, ProcessRole, Topology
from bodega.runtime.environment import Runtime
from bodega.transport.channel import Channel, FutureCall
from bodega.transport.framing import (
    MIN_PROGRESS_INTERVAL_SECONDS,
    FrameKind,
    compute_progress_interval,
    encode_prefix,
)
from bodega.transport.gateway_links import GatewayLink, GatewayLinks
from bodega.transport.retry import compute_backoff
from bodega.transport.router import CALL_TIMEOUT_SECONDS, MAX_SILENCE_SECONDS, Router

_CHECK_INTERVAL_SECONDS = 0.25
# While a group has no leader, every gateway says so. Asking this many bounds a member's connections.
_MAX_ASKED_GATEWAY_COUNT = 4
_MAX_OUTAGE_BACKOFF_SECONDS = 1.0
_DIRECT_ROLES = (ProcessRole.KEY_SERVICE, ProcessRole.AGGREGATOR)

_encode_request = msgspec.msgpack.Encoder().encode


@dataclasses.dataclass(slots=True)
class _Attempt:
    channel: Channel
    link: GatewayLink | None  # None for a direct call.
    start_time: float
    due_time: float  # From when an answer or a progress report is expected.
    timeout_seconds: float


class MemberRouter(Router):
    def __init__(self, runtime: Runtime, topology: Topology) -> None:
        super().__init__(runtime, topology)
        self.gateways = GatewayLinks(runtime, topology, self.note_topology_version)
        self._attempts: dict[FutureCall, _Attempt] = {}
        self._check_timer: asyncio.TimerHandle | None = None
        self._failed_process_names: set[str] = set()  # Since the last addressed call that succeeded.

    def update_topology(self, topology: Topology) -> None:
        if topology.version > self.topology.version:
            super().update_topology(topology)
            self.gateways.update_topology(topology)

    def note_topology_version(self, version: int) -> None:
        if version > self.topology.version:
            self.schedule_topology_refresh()

    async def refresh_topology(self) -> None:
        with contextlib.suppress(BodegaError):
            self.update_topology(await self._start_gateway_call(self.gateways.current, GetTopology()))
            return
        for role in _DIRECT_ROLES:  # Old credentials may name only gateways that have been replaced.
            if names := self.topology.get_process_names(role):
                with contextlib.suppress(BodegaError):
                    name = self.runtime.random.choice(names)
                    self.update_topology(await self.call_process(name, GetTopology()))
                    return

    async def call_gateway(
        self, request: Request[ResponseT], link_index: int = 0, *, slack_seconds: float = 0.0
    ) -> ResponseT:
        """Retry until a gateway answers, by itself or for a group's leader.

        The gateway in use has `link_index` 0. A higher one starts with one of the next gateways.
        """
        link = self.gateways.links[link_index % min(len(self.gateways.links), _MAX_ASKED_GATEWAY_COUNT)]
        failure_count = asked_count = 0  # `asked_count` is positive while looking for a gateway with a route.
        loop = asyncio.get_running_loop()
        needed_time = loop.time() + slack_seconds
        while not self._is_closed:
            try:
                response = await self._start_gateway_call(link, request, needed_time - loop.time())
            except RetryableError as error:
                self.last_error = error
                failure_count += 1
                # Only this call's connection tells: an idle one stays open after the gateway's power loss.
                channel = link.channels.get(request.is_bulk)
                is_connected = channel is not None and channel.transport is not None
                if not is_connected and failure_count > len(self.gateways.links):
                    self.schedule_topology_refresh()
                if isinstance(error, UnreachableError) or (asked_count and not is_connected):
                    asked_count += 1
                    link = await self._choose_next_link(link, asked_count)
                else:
                    await asyncio.sleep(compute_backoff(self.runtime.random, error, failure_count))
                    link = link if asked_count and link in self.gateways.links else self.gateways.current
            else:
                self.last_error = None
                if asked_count:
                    self.gateways.select_link(link)
                return response
        raise OutcomeUnknownError("the router was closed")

    def start_call(
        self,
        process_name: str,
        request: Request[ResponseT],
        timeout_seconds: float,
        *,
        slack_seconds: float = 0.0,
    ) -> asyncio.Future[ResponseT]:
        process = self.topology.processes.get(process_name)
        if process is None or self._is_closed:
            return self._refuse_call(process_name)
        if process.role in _DIRECT_ROLES:
            return self._start_attempt(
                self.get_channel(process_name), None, request, b"", slack_seconds, timeout_seconds
            )
        link = self.gateways.current

        def check_reachability(reply: asyncio.Future[ResponseT]) -> None:
            """A gateway that reaches the leaders but no store would block this member's updates."""
            if reply.cancelled() or self._is_closed:
                return
            error = reply.exception()
            if not isinstance(error, RetryableError):
                self._failed_process_names.clear()
            elif not error.retry_after_seconds:
                self._failed_process_names.add(process_name)
                if isinstance(error, UnreachableError):
                    self._failed_process_names.clear()
                    self.gateways.leave_link(link)
                elif len(self._failed_process_names) > 1:
                    self._failed_process_names.clear()
                    self.gateways.leave_working_link(link)

        prefix = encode_prefix(process_name)
        reply = self._start_attempt(
            link.get_channel(is_bulk=True), link, request, prefix, slack_seconds, timeout_seconds
        )
        reply.add_done_callback(check_reachability)
        return reply

    async def close(self) -> None:
        self._is_closed = True
        self.gateways.close(OutcomeUnknownError("the router was closed"))
        await super().close()
        if self._check_timer is not None:
            self._check_timer.cancel()

    async def _call_until_answered(
        self, request: GroupRequest[ResponseT], hedge_delay: float, slack_seconds: float
    ) -> ResponseT:
        return await self.call_gateway(request, slack_seconds=slack_seconds)

    async def _choose_next_link(self, link: GatewayLink, asked_count: int) -> GatewayLink:
        if asked_count % min(len(self.gateways.links), _MAX_ASKED_GATEWAY_COUNT):
            return self.gateways.get_successor(link)
        await asyncio.sleep(_MAX_OUTAGE_BACKOFF_SECONDS * self.runtime.random.uniform(0.25, 1.0))
        return self.gateways.current

    def _describe_process(self, process_name: str) -> ProcessInfo:
        return self.topology.processes[process_name].describe_for_members()

    def _start_gateway_call(
        self, link: GatewayLink, request: Request[ResponseT], slack_seconds: float = 0.0
    ) -> asyncio.Future[ResponseT]:
        if self._is_closed:
            return self._refuse_call(link.process.name)
        return self._start_attempt(link.get_channel(request.is_bulk), link, request, b"", slack_seconds)

    def _start_attempt(
        self,
        channel: Channel,
        link: GatewayLink | None,
        request: Request[Any],
        prefix: bytes,
        slack_seconds: float,
        timeout_seconds: float = CALL_TIMEOUT_SECONDS,
    ) -> asyncio.Future[Any]:
        report_outcome = self.runtime.observe_call(request) if self.runtime.observe_call else None
        call = FutureCall(channel.loop, request)
        kind = FrameKind.ADDRESSED_REQUEST if prefix else FrameKind.REQUEST
        wait_seconds = getattr(request, "wait_seconds", 0.0)
        call_id = channel.start_encoded_call(
            call,
            kind,
            prefix,
            _encode_request(request),
            slack_seconds=slack_seconds,
            timeout_seconds=timeout_seconds + wait_seconds,
        )
        if prefix:  # The gateway enforces the caller's timeout, so the member's link does not use it up.
            timeout_seconds = CALL_TIMEOUT_SECONDS
        due_time = call.progress_time + wait_seconds
        self._attempts[call] = _Attempt(channel, link, call.progress_time, due_time, timeout_seconds)
        if self._check_timer is None:
            self._check_timer = channel.loop.call_later(_CHECK_INTERVAL_SECONDS, self._check_attempts)

        def finish_attempt(reply: asyncio.Future[Any]) -> None:
            channel.forget_call(call_id)
            del self._attempts[call]
            if reply.cancelled():
                return
            error = reply.exception()
            has_failed_to_connect = channel.is_closed and isinstance(error, RequestRefusedError)
            if link is not None and has_failed_to_connect:
                self.gateways.leave_link(link)
            if report_outcome is not None:
                report_outcome(error or reply.result())

        call.future.add_done_callback(finish_attempt)
        return call.future

    def _check_attempts(self) -> None:
        """One timer serves all calls."""
        loop = asyncio.get_running_loop()
        now = loop.time()
        self._check_timer = None
        due_attempts = [item for item in self._attempts.items() if item[1].due_time < now]
        if due_attempts:
            channels = {attempt.channel for attempt in self._attempts.values()}
            # The connections share the member's link, so a slow transfer on one delays the calls of all.
            transfer_time = max((channel.slow_transfer_time for channel in channels), default=-math.inf)
            for call, attempt in due_attempts:
                if not call.future.done():
                    self._check_attempt(call, attempt, transfer_time, now)
        if self._attempts and not self._is_closed:
            self._check_timer = loop.call_later(_CHECK_INTERVAL_SECONDS, self._check_attempts)

    def _check_attempt(self, call: FutureCall, attempt: _Attempt, transfer_time: float, now: float) -> None:
        channel = attempt.channel
        progress_time = max(attempt.due_time, call.progress_time, transfer_time)
        if now - progress_time >= attempt.timeout_seconds:
            error = OutcomeUnknownError(
                f"{channel.process.name} made no progress for {attempt.timeout_seconds:g} s"
            )
            if channel.record_silence(progress_time) >= MAX_SILENCE_SECONDS:
                channel.close(error)  # TCP may back off for minutes after a partition.
            call.fail(error)
        elif attempt.link is not None:
            interval_seconds = compute_progress_interval(call.progress_time - attempt.start_time)
            report_time = call.progress_time + interval_seconds - MIN_PROGRESS_INTERVAL_SECONDS
            self.gateways.check_silence(attempt.link, channel, max(attempt.due_time, report_time), now)
