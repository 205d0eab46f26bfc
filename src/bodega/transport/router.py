"""Sends each request of a server or an operator to the process that can answer it.

It follows redirects, failures and moves. Members use the subclass in member_router.py.
"""

import asyncio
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
from bodega.protocol.process_messages import GetTopology
from bodega.protocol.request import GroupRequest, Request, ResponseT
from bodega.protocol.topology import ProcessInfo, ProcessRole, Topology
from bodega.runtime.environment import Runtime
from bodega.runtime.tasks import cancel_futures, cancel_tasks
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.channel import Channel
from bodega.transport.health import HealthTable
from bodega.transport.retry import MAX_BACKOFF_SECONDS, compute_backoff

logger = logging.getLogger(__name__)

CALL_TIMEOUT_SECONDS = limits.CALL_TIMEOUT_SECONDS
HEDGE_DELAY_SECONDS = 1.0  # No election ends sooner.
# A busy server is silent too, and each new connection costs it a handshake.
MAX_SILENCE_SECONDS = 14.0
_TOPOLOGY_REFRESH_SECONDS = 2.0  # Longer than an election.
_TOPOLOGY_SOURCE_COUNT = 3


class Router:
    """One process's connections to the cluster. Use it from one event loop, and close it."""

    def __init__(self, runtime: Runtime, topology: Topology) -> None:
        self.runtime = runtime
        self.topology = topology
        self.topology_changed = ChangeSignal()
        self.health = HealthTable(self._get_zone)
        self.last_error: RetryableError | None = None  # Why a group call is retrying; None after a success.
        self._is_closed = False
        self._channels: dict[str, Channel] = {}
        self._leaders: dict[str, str] = {}
        self._refresh_task: asyncio.Task[None] | None = None
        self._next_refresh_time = -math.inf
        self._background_tasks: dict[asyncio.Task[Any], None] = {}

    def update_topology(self, topology: Topology) -> None:
        if topology.version > self.topology.version:
            self.topology = topology
            self.topology_changed.notify_waiters()
            for name, channel in self._channels.items():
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
        successor if it is paused or cut off.
        """
        if request.group not in self.topology.replicas:
            raise InputError(f"the cluster has no group {request.group}")
        if timeout_seconds is None:
            return await self._call_until_answered(request, hedge_delay_seconds, slack_seconds)
        try:
            async with asyncio.timeout(timeout_seconds):
                return await self._call_until_answered(request, hedge_delay_seconds, slack_seconds)
        except TimeoutError:
            raise OutcomeUnknownError(
                f"{request.group} did not answer {type(request).__name__} within {timeout_seconds:g} s"
                + (f": {self.last_error}" if self.last_error else "")
            ) from None

    def start_background_task(self, coroutine: Coroutine[Any, Any, ResponseT]) -> asyncio.Task[ResponseT]:
        """Run calls that outlive their caller. `close` cancels them."""
        task = asyncio.create_task(coroutine)
        self._background_tasks[task] = None
        task.add_done_callback(self._background_tasks.pop)
        return task

    async def close(self) -> None:
        self._is_closed = True
        await cancel_tasks(self._background_tasks)
        for channel in self._channels.values():
            channel.close(OutcomeUnknownError("the router was closed"))
        if self._refresh_task is not None:
            self._refresh_task.cancel()
            await asyncio.wait([self._refresh_task])

    async def _call_until_answered(
        self, request: GroupRequest[ResponseT], hedge_delay: float, slack_seconds: float
    ) -> ResponseT:
        group = request.group
        target = self._leaders.get(group) or self.topology.replicas[group][0]
        attempts: dict[str, asyncio.Future[ResponseT]] = {}
        delay = hedge_delay + getattr(request, "wait_seconds", 0.0)
        failure_count = 0
        loop = asyncio.get_running_loop()
        refresh_time = loop.time() + _TOPOLOGY_REFRESH_SECONDS
        needed_time = loop.time() + slack_seconds
        try:
            while not self._is_closed:
                if target not in attempts:
                    attempts[target] = self.start_call(
                        target, request, CALL_TIMEOUT_SECONDS, slack_seconds=needed_time - loop.time()
                    )
                await _wait_for_any(attempts, delay)
                delay = hedge_delay
                finished_name = next((name for name, attempt in attempts.items() if attempt.done()), None)
                if finished_name is None:
                    target = self._choose_next_host(group, target, attempts)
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

    def _get_zone(self, process_name: str) -> str:
        process = self.topology.processes.get(process_name)
        return process.zone if process else ""

    def schedule_topology_refresh(self) -> None:
        loop = asyncio.get_running_loop()
        if loop.time() >= self._next_refresh_time and (not self._refresh_task or self._refresh_task.done()):
            self._next_refresh_time = loop.time() + _TOPOLOGY_REFRESH_SECONDS
            self._refresh_task = loop.create_task(self.refresh_topology())

    def list_channels(self) -> list[Channel]:
        return list(self._channels.values())

    def get_channel(self, process_name: str) -> Channel:
        channel = self._channels.get(process_name)
        if channel is None or channel.is_closed:
            channel = Channel(self.runtime.network, self._describe_process(process_name))
            self._channels[process_name] = channel
        return channel

    def _describe_process(self, process_name: str) -> ProcessInfo:
        return self.topology.processes[process_name]

    def start_call(
        self,
        process_name: str,
        request: Request[ResponseT],
        timeout_seconds: float,
        *,
        slack_seconds: float = 0.0,
    ) -> asyncio.Future[ResponseT]:
        """Send at once, as `call_process` does. Cancel the future to give up."""
        loop = asyncio.get_running_loop()
        if process_name not in self.topology.processes or self._is_closed:
            return self._refuse_call(process_name)
        channel = self.get_channel(process_name)
        report_outcome = self.runtime.observe_call(request) if self.runtime.observe_call else None
        timeout_seconds += getattr(request, "wait_seconds", 0.0)
        attempt = channel.start_call(request, timeout_seconds, slack_seconds=slack_seconds)

        def expire_attempt() -> None:
            error = OutcomeUnknownError(f"{process_name} did not answer within {timeout_seconds:g} s")
            if channel.record_silence(loop.time() - timeout_seconds) >= MAX_SILENCE_SECONDS:
                channel.close(error)  # TCP may back off for minutes after a partition.
            elif not attempt.done():
                attempt.set_exception(error)

        def finish_attempt(_: object) -> None:
            timer.cancel()
            if report_outcome is not None and not attempt.cancelled():
                report_outcome(attempt.exception() or attempt.result())

        timer = loop.call_later(timeout_seconds, expire_attempt)
        attempt.add_done_callback(finish_attempt)
        return attempt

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
