"""A member's router: key services are called directly, and everything else through one gateway.

Timeouts measure progress, not a call's total time. A call is repeated only after a failure, or after
a timeout in which its gateway has not mentioned it and no long frame has moved on the member's link.
"""

import asyncio
import contextlib
import logging
import math
from typing import TYPE_CHECKING, Any

import msgspec

from bodega.protocol.errors import (
    BodegaError,
    OutcomeUnknownError,
    RetryableError,
    UnreachableError,
)
from bodega.protocol.health_messages import Ping
from bodega.protocol.ledger_messages import LedgerRequest
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS, MAX_BLOB_CHUNK_BYTES, MAX_UNCREDITED_BYTES
from bodega.protocol.process_messages import GetTopology
from bodega.protocol.request import GroupRequest, Request, ResponseT
from bodega.protocol.shard_messages import ShardRequest
from bodega.protocol.stores.bulk_messages import IssueBulkTicket
from bodega.protocol.stores.cache_messages import GetCacheKeys
from bodega.protocol.topology import ProcessInfo, ProcessRole, Topology
from bodega.runtime.environment import Runtime
from bodega.transport.bulk.channels import TRANSFER_TYPES, BulkChannel
from bodega.transport.channel import Channel, FutureCall
from bodega.transport.framing import (
    MIN_PROGRESS_INTERVAL_SECONDS,
    compute_progress_interval,
    encode_prefix,
)
from bodega.transport.gateway_links import GatewayLink, GatewayLinks
from bodega.transport.retry import retry_call
from bodega.transport.retry_budget import RetryBudget
from bodega.transport.router import Attempt, Router

if TYPE_CHECKING:
    from bodega.transport.cache_reader import CacheReader

logger = logging.getLogger(__name__)

_DIRECT_ROLES = (ProcessRole.KEY_SERVICE, ProcessRole.AGGREGATOR)
_BULK_SILENCE_SECONDS = 0.5
_TRANSFER_STALL_SECONDS = 5.0
_TRANSFER_RETRY_SECONDS = 15.0  # A transfer that is still needed fails again within this time.
_MIN_REPORTED_WAIT_SECONDS, _WAIT_WARNING_INTERVAL_SECONDS = 20.0, 60.0


def _is_large(request: Request[Any]) -> bool:
    """Tell whether the request has a large payload, or belongs to a blob of several chunks."""
    payload = getattr(request, "data", b"") or getattr(request, "tags", b"")
    return len(payload) > MAX_UNCREDITED_BYTES or getattr(request, "offset", 0) >= MAX_BLOB_CHUNK_BYTES


class MemberRouter(Router):
    def __init__(self, runtime: Runtime, topology: Topology) -> None:
        super().__init__(runtime, topology)
        self._wait_warning_time = -math.inf
        self.gateways = GatewayLinks(
            runtime, self._connector, topology, self.health, self.schedule_topology_refresh
        )
        self._retry_budget = RetryBudget()
        self._has_received_response = False
        self._cache_reader: CacheReader | None = None
        # The times of the first and the last failed call of a transfer since one succeeded.
        self._transfer_failure_times: tuple[float, float] | None = None
        self._transfer_error: BaseException | None = None  # Of the last failed call of a transfer.
        self._transfer_error_time = math.inf

    @property
    def has_stalled_transfers(self) -> bool:
        """Whether downloads and uploads keep failing. Neither a slow link nor a store's queue counts."""
        if self._transfer_failure_times is None:
            return False
        now, (first_time, last_time) = asyncio.get_running_loop().time(), self._transfer_failure_times
        stalled_seconds = now - max(first_time, self._get_link_transfer_time())
        return stalled_seconds >= _TRANSFER_STALL_SECONDS and now - last_time < _TRANSFER_RETRY_SECONDS

    def get_current_error(self) -> RetryableError | None:
        is_retry_moving = self._get_link_transfer_time() > self._transfer_error_time
        return None if is_retry_moving and self.last_error is self._transfer_error else self.last_error

    def start_call(
        self,
        process_name: str,
        request: Request[ResponseT],
        timeout_seconds: float,
        *,
        slack_seconds: float = 0.0,
    ) -> asyncio.Future[ResponseT]:
        call = super().start_call(process_name, request, timeout_seconds, slack_seconds=slack_seconds)
        if type(request) in TRANSFER_TYPES or isinstance(request, GetCacheKeys):
            call.add_done_callback(self._record_transfer_outcome)
        return call

    def _record_transfer_outcome(self, call: asyncio.Future[Any]) -> None:
        if call.cancelled():
            return
        now, times = call.get_loop().time(), self._transfer_failure_times
        if not isinstance(error := call.exception(), RetryableError):
            self._transfer_failure_times = None
        else:
            self._transfer_error, self._transfer_error_time = error, now
            is_retry = times is not None and now - times[1] < _TRANSFER_RETRY_SECONDS
            self._transfer_failure_times = (times[0] if times and is_retry else now, now)

    def get_cache_reader(self) -> "CacheReader | None":
        if self._cache_reader is None and self.runtime.model_cache_url and not self._is_closed:
            from bodega.transport.cache_reader import CacheReader  # Late, because aiohttp is slow to import.

            self._cache_reader = CacheReader(self, self.runtime.model_cache_url)
        return self._cache_reader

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
        loop = asyncio.get_running_loop()
        start_time, has_failed, failure_scope = loop.time(), False, contextlib.ExitStack()
        keeps_slack = (
            request.is_bulk and slack_seconds > 0
        )  # Otherwise a failure would make a whole join urgent.
        tried_links: list[GatewayLink] = []

        async def make_attempt() -> list[ResponseT]:
            nonlocal link_index, has_failed
            if has_failed and (
                seconds := self._retry_budget.compute_max_delay(loop.time() - start_time, keeps_slack)
            ):
                await asyncio.sleep(seconds * self.runtime.random.uniform(0.25, 1.0))
            remaining_slack_seconds = slack_seconds - (0.0 if keeps_slack else loop.time() - start_time)
            if self._is_closed:
                return []
            gateways = self.gateways
            link = gateways.get_link(link_index) if link_index else gateways.choose_untried_link(tried_links)
            link_index, was_current = 0, link is gateways.current
            try:
                response = await self._start_gateway_call(link, request, remaining_slack_seconds)
            except RetryableError as error:
                self.last_error = error
                if isinstance(request, ShardRequest) and not has_failed:
                    has_failed = True
                    failure_scope.enter_context(self._retry_budget.count_failing_call())
                # A partial partition may leave no gateway that reaches all leaders.
                if isinstance(error, UnreachableError) or not (was_current or error.retry_after_seconds):
                    tried_links.append(link)
                if (
                    isinstance(error, UnreachableError)
                    and tried_links[1:]
                    and not self._has_received_response
                ):
                    self.schedule_topology_refresh()  # Old credentials may name only removed gateways.
                raise
            # Transfers use only the current gateway, and only stores on the ledger's side take uploads.
            if (
                isinstance(request, LedgerRequest)
                and gateways.current in tried_links
                and gateways.current.report.defects
            ):
                gateways.select_link(link)
            return [response]

        with failure_scope:
            responses = await retry_call(self.runtime.random, make_attempt)
        if not responses:
            raise OutcomeUnknownError("the router was closed")
        self.last_error, self._has_received_response = None, True
        return responses[0]

    def start_tls_call(
        self, process_name: str, request: Request[ResponseT], timeout_seconds: float, slack_seconds: float
    ) -> asyncio.Future[ResponseT]:
        process = self.topology.processes.get(process_name)
        if process is None or self._is_closed:
            return self._refuse_call(process_name)
        if process.role in _DIRECT_ROLES:
            return super().start_tls_call(process_name, request, timeout_seconds, slack_seconds)
        is_bulk = not isinstance(request, IssueBulkTicket | Ping)
        channel = self.gateways.get_channel(self.gateways.current, is_bulk, _is_large(request))
        prefix = encode_prefix(process_name)
        return self.start_attempt(channel, process, request, prefix, slack_seconds, timeout_seconds)

    def get_first_hop(self, store: ProcessInfo) -> ProcessInfo:
        """Return the gateway in use, under its name in the health table."""
        link = self.gateways.current
        return msgspec.structs.replace(link.process, name=link.name)

    async def close(self) -> None:
        self._is_closed = True
        self.gateways.close(OutcomeUnknownError("the router was closed"))
        await super().close()
        if self._cache_reader is not None:
            await self._cache_reader.close()

    async def _call_until_answered(
        self, request: GroupRequest[ResponseT], hedge_delay: float, slack_seconds: float
    ) -> ResponseT:
        return await self.call_gateway(request, slack_seconds=slack_seconds)

    def _describe_process(self, process_name: str) -> ProcessInfo:
        return self.topology.processes[process_name].describe_for_members()

    def _start_gateway_call(
        self, link: GatewayLink, request: Request[ResponseT], slack_seconds: float = 0.0
    ) -> asyncio.Future[ResponseT]:
        if self._is_closed:
            return self._refuse_call(link.process.name)
        if request.is_bulk and slack_seconds > 0:  # A registration: this member is joining.
            self.gateways.postpone_standbys()
        channel = self.gateways.get_channel(link, request.is_bulk, _is_large(request))
        return self.start_attempt(channel, link.process, request, b"", slack_seconds)

    def _handle_lost_connection(self, process_name: str) -> None:
        self.health.record_failure(process_name)  # Pings from thousands of members would be a load.

    def _record_store_outcome(self, store: str, channel: Channel, error: BaseException | None) -> None:
        """A failure of the gateway says nothing about the store, where an upload should then resume."""
        is_gateway_fit = not channel.is_closed and (
            isinstance(channel, BulkChannel) or channel in self.gateways.current.channels.values()
        )
        if is_gateway_fit and not isinstance(error, UnreachableError):
            super()._record_store_outcome(store, channel, error)

    def _get_link_transfer_time(self) -> float:
        return max((a.channel.slow_transfer_time for a in self._attempts.values()), default=-math.inf)

    def _get_first_check_time(self, attempt: Attempt) -> float:
        """The checks also measure the event loop's lag, and watch connections that are still opening."""
        return attempt.start_time

    def _check_peer(self, call: FutureCall, attempt: Attempt, now: float) -> None:
        queued_seconds = call.progress_time - attempt.start_time
        if attempt.store and queued_seconds >= _MIN_REPORTED_WAIT_SECONDS and now >= self._wait_warning_time:
            self._wait_warning_time = now + _WAIT_WARNING_INTERVAL_SECONDS
            logger.warning(
                "a transfer has waited %.0f s for its turn at %s; the session and its task are kept",
                queued_seconds,
                attempt.store,
            )
        if isinstance(attempt.channel, BulkChannel):
            self._check_bulk_channel(attempt.channel, attempt.due_time, now)
        elif attempt.due_time < now or attempt.channel.transport is None:
            interval_seconds = compute_progress_interval(
                call.progress_time - attempt.start_time, attempt.slack_seconds
            )
            report_time = call.progress_time + interval_seconds - MIN_PROGRESS_INTERVAL_SECONDS
            self.gateways.check_silence(attempt.channel, max(attempt.due_time, report_time), now)

    def _check_bulk_channel(self, channel: BulkChannel, due_time: float, now: float) -> None:
        """Ping the store of a silent connection through the gateway, which does not see the relayed calls.

        That starts the failure detection of both: this member's of the gateway, and its of the store.
        """

        def close_if_unanswered(probe: asyncio.Future[Any]) -> None:
            if not probe.cancelled() and (error := probe.exception()) and channel.receive_time < now:
                channel.close(OutcomeUnknownError(str(error)))

        is_replaced = not channel.is_direct and channel.hop.name != self.gateways.current.name
        activity_time = max(due_time, channel.receive_time, channel.transfer_due_time)
        silent_seconds = now - self.health.local_delay_seconds - activity_time
        is_silent = silent_seconds >= _BULK_SILENCE_SECONDS
        if is_replaced and (is_silent or self.health.is_reported(channel.hop.name)):
            channel.close(OutcomeUnknownError(f"{channel.hop.name} does not respond or reports a defect"))
        elif (
            is_silent
            and now - channel.probe_time >= _BULK_SILENCE_SECONDS
            and (channel.probe is None or channel.probe.done())
        ):
            channel.probe_time = now
            channel.probe = self.start_tls_call(channel.process.name, Ping(), CALL_TIMEOUT_SECONDS, 0.0)
            channel.probe.add_done_callback(close_if_unanswered)
