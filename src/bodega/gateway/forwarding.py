"""Passes members' requests to the leaders and stores, and their replies back, as bytes.

A request is sent at most once. When its outcome is unknown the member is told so and repeats it, so a
history recorded at the members has every attempt. While a group has no leader, its requests wait here.
"""

import asyncio
import collections
import math
from typing import TypeAlias

import msgspec

from bodega.gateway.fair_queue import DownloadQueue, FairQueue, PacedQueue, RoundRobinPacer
from bodega.gateway.leaders import LeaderTable
from bodega.protocol.errors import (
    AccessDeniedError,
    BodegaError,
    InputError,
    OutcomeUnknownError,
    RequestRefusedError,
    RetryableError,
    UnreachableError,
    encode_error,
)
from bodega.protocol.identity import Role
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.request import Count, WaitSeconds
from bodega.protocol.tags import TAG_BYTES
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole, format_shard_group
from bodega.transport.call_times import ENCODED_TIMES, decode_times
from bodega.transport.channel import Channel
from bodega.transport.framing import (
    CONNECTION_CALL_ID,
    MIN_PROGRESS_INTERVAL_SECONDS,
    FrameKind,
    compute_progress_interval,
    encode_frame,
    encode_prefix,
    join_frame,
    split_prefix,
)
from bodega.transport.router import MAX_SILENCE_SECONDS, Router
from bodega.transport.server import ServerConnection

_CHECK_INTERVAL_SECONDS = 0.25
_BULK_TIMEOUT_SECONDS = 15.0  # A lookup may wait in a deep queue for the disk.
_MAX_TIMEOUT_SECONDS = 60.0
# Beyond this, a connection may have only one request waiting here. So memory is bounded by one frame per
# connection, and no member is locked out.
_MAX_HELD_BYTES = 256 * 2**20
_OVERLOAD_RETRY_SECONDS = 2.0

# Costs, in tags. The limits of a registry process are divided among its groups and among the gateways.
_REQUEST_COST = 500  # The fixed work of a request.
_PROCESS_CLAIM_COST = 400_000  # About 0.2 s of work.
_PROCESS_BULK_COST_PER_SECOND = 600_000  # While claims run: a fifth of a core.
_MIN_RUNNING_COST = 35_000  # Two requests of the largest size, so that a shard never waits for the network.
_STORE_RUNNING_COST = 16 * MAX_BLOB_CHUNK_BYTES // TAG_BYTES

_CLAIM_TYPES = frozenset({"ClaimTags", "AcceptUpdate"})
_BULK_TYPES = frozenset({"RegisterTags", "LookUpTags"})
# Renewals wait for the ledger's next tick anyway, so they are sent in batches.
_SEND_DELAYS = {"RenewSession": 0.025}
_MAX_UNPACED_READ_BYTES = 2**16


class _Envelope(msgspec.Struct, gc=False):
    """The fields of a request that decide where and when it is sent. Decoding skips the others."""

    type: str
    shard: Count | None = None
    session_id: Count = 0
    wait_seconds: WaitSeconds = 0.0
    max_byte_count: Count = MAX_BLOB_CHUNK_BYTES

    @property
    def reply_byte_count(self) -> int:
        return min(self.max_byte_count, MAX_BLOB_CHUNK_BYTES) if self.type == "ReadChunk" else 0


_decode_envelope = msgspec.msgpack.Decoder(_Envelope).decode
_decode_addressee = msgspec.msgpack.Decoder(str).decode

_CallSet: TypeAlias = "dict[_Call, None]"


class _Destination:
    """A Raft group, or one named process."""

    def __init__(self, forwarder: "Forwarder", name: str, is_group: bool) -> None:
        self.name = name
        self.is_group = is_group
        self.claims: FairQueue[_Call] = FairQueue(forwarder.start_call)
        self.bulk: PacedQueue[_Call] = PacedQueue(forwarder.start_call)
        self.downloads: DownloadQueue[_Call] = DownloadQueue(forwarder.start_call, forwarder.download_pacer)
        self.started_calls: _CallSet = {}  # Out of the queues: sent, or waiting for a leader.


class _Call:
    __slots__ = (
        *("arrival_time", "body", "byte_count", "channel", "connection", "cost", "deadline", "destination"),
        *("forwarder", "member_call_id", "progress_time", "queue", "report_time", "send_delay_seconds"),
        *("needed_time", "timeout_seconds", "upstream_call_id"),
    )

    def __init__(
        self,
        forwarder: "Forwarder",
        connection: ServerConnection,
        member_call_id: int,
        byte_count: int,
        body: memoryview,
        destination: _Destination,
        slack_seconds: float,
        timeout_seconds: float,
    ) -> None:
        self.forwarder = forwarder
        self.connection = connection
        self.member_call_id = member_call_id
        self.byte_count = byte_count  # Of the member's frame.
        self.body: memoryview | None = body  # None once it is sent.
        self.destination = destination
        self.timeout_seconds = timeout_seconds
        self.arrival_time = self.progress_time = connection.receive_time
        self.needed_time = self.arrival_time + slack_seconds
        self.report_time = self.arrival_time + MIN_PROGRESS_INTERVAL_SECONDS  # Of the next PROGRESS frame.
        self.queue: FairQueue[_Call] | None = None
        self.cost = 0
        self.send_delay_seconds = 0.0
        self.channel: Channel | None = None
        self.upstream_call_id = 0
        self.deadline = math.inf

    def receive_reply(self, kind: int, body: memoryview) -> None:
        self.forwarder.finish_call(self, join_frame(kind, self.member_call_id, b"", body))

    def fail(self, error: BodegaError) -> None:
        if not isinstance(error, RetryableError):  # It is about the gateway's connection, not the member.
            error = OutcomeUnknownError(str(error), retry_after_seconds=1.0)
        if self.channel is not None:
            self.channel.forget_call(self.upstream_call_id)
        self.forwarder.finish_call(
            self, encode_frame(FrameKind.ERROR, self.member_call_id, encode_error(error))
        )


class Forwarder:
    def __init__(self, router: Router, leaders: LeaderTable, local_types: frozenset[str]) -> None:
        """Requests whose type is in `local_types` are left to the gateway's own handlers."""
        self.download_pacer = RoundRobinPacer()
        self._router = router
        self._leaders = leaders
        self._local_types = local_types
        self._loop = asyncio.get_running_loop()
        self._destinations: dict[str, _Destination] = {}
        self._calls: _CallSet = {}
        self._held_byte_count = 0  # Of the calls that are not sent yet.
        self._held_call_counts: collections.Counter[ServerConnection] = collections.Counter()
        self._forwarded_count = 0
        self._refused_count = 0

    def forward_request(
        self, connection: ServerConnection, kind: int, call_id: int, frame: memoryview
    ) -> bool:
        slack_seconds, timeout_seconds = decode_times(frame)
        addressee, body = None, frame[ENCODED_TIMES.size :]
        if kind == FrameKind.ADDRESSED_REQUEST:
            prefix, body = split_prefix(body)
            addressee = _decode_addressee(prefix)
        envelope = _decode_envelope(body)
        if addressee is None and (kind != FrameKind.REQUEST or envelope.type in self._local_types):
            return False
        if connection.peer.role != Role.MEMBER:
            raise AccessDeniedError(f"role {connection.peer.role} may not send {envelope.type[:100]}")
        if (
            self._held_byte_count > _MAX_HELD_BYTES
            and connection in self._held_call_counts
            and len(frame) > 1024
        ):
            self._refused_count += 1
            message = f"the gateway holds {self._held_byte_count} bytes of requests"
            raise RequestRefusedError(message, retry_after_seconds=_OVERLOAD_RETRY_SECONDS)

        if addressee is not None:
            destination = self._get_destination(addressee, is_group=False)
        else:
            group = LEDGER_GROUP if envelope.shard is None else format_shard_group(envelope.shard)
            destination = self._get_destination(group, is_group=True)
            if envelope.type in _BULK_TYPES:
                timeout_seconds = _BULK_TIMEOUT_SECONDS
        timeout_seconds = min(_MAX_TIMEOUT_SECONDS + envelope.wait_seconds, timeout_seconds)
        call = _Call(self, connection, call_id, len(frame), body, destination, slack_seconds, timeout_seconds)
        self._calls[call] = None
        self._held_byte_count += len(frame)
        self._held_call_counts[connection] += 1
        call.queue = self._choose_queue(destination, envelope)
        if call.queue is None:
            call.send_delay_seconds = _SEND_DELAYS.get(envelope.type, 0.0)
            self.start_call(call)
        else:
            call.cost = _REQUEST_COST + (len(body) + envelope.reply_byte_count) // TAG_BYTES
            call.queue.add_item(connection.peer.member_number, call.cost, call)
        if call.body is not None:  # The view would retain all frames of the same read while the call waits.
            call.body = memoryview(bytes(call.body))
        return True

    def start_call(self, call: _Call) -> None:
        destination = call.destination
        destination.started_calls[call] = None
        if call.queue is destination.claims:
            destination.bulk.record_claim(call.cost)
        self._send_call(call)

    def finish_call(self, call: _Call, reply_frame: bytes | bytearray | None) -> None:
        del self._calls[call], call.destination.started_calls[call]
        self._drop_body(call)
        call.connection.finish_call(call.byte_count, reply_frame)
        if call.queue is not None:
            call.queue.finish_item(call.cost)

    def handle_leader_change(self, group: str) -> None:
        """Send the waiting calls. A deposed leader may be paused, so its calls are given up."""
        if (destination := self._destinations.get(group)) is None:
            return
        leader = self._leaders.get_leader(group)
        for call in list(destination.started_calls):
            if call not in destination.started_calls:
                continue
            if call.channel is None:
                self._send_call(call)
            elif leader is not None and call.channel.process.name != leader:
                call.fail(OutcomeUnknownError(f"the leader of {group} has changed"))

    async def run(self) -> None:
        """One timer serves all calls."""
        topology = None
        while True:
            if topology is not self._router.topology:
                topology = self._router.topology
                for destination in self._destinations.values():
                    self._size_queues(destination)
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
            self._check_calls(self._loop.time())

    def get_metrics(self) -> dict[str, float]:
        destinations = self._destinations.values()
        return {
            "forwarded_requests_total": self._forwarded_count,
            "refused_requests_total": self._refused_count,
            "held_request_bytes": self._held_byte_count,
            "queued_claim_cost": sum(destination.claims.queued_cost for destination in destinations),
            "queued_bulk_cost": sum(destination.bulk.queued_cost for destination in destinations),
        }

    def _get_destination(self, name: str, is_group: bool) -> _Destination:
        topology = self._router.topology
        if is_group and name not in topology.replicas:
            raise InputError(f"the cluster has no group {name}")
        if not is_group:
            process = topology.processes.get(name)
            if process is None or process.role not in (ProcessRole.STORE, ProcessRole.REGISTRY):
                raise RequestRefusedError(f"the cluster has no store or registry {name[:100]!r}")
            if self._leaders.is_isolated():
                raise UnreachableError("this gateway reaches no leader")
            name = f"process {name}"
        if (destination := self._destinations.get(name)) is None:
            destination = _Destination(self, name.removeprefix("process "), is_group)
            self._destinations[name] = destination
            self._size_queues(destination)
        return destination

    def _size_queues(self, destination: _Destination) -> None:
        topology = self._router.topology
        gateway_count = len(topology.get_process_names(ProcessRole.GATEWAY))
        registry_count = len(topology.get_process_names(ProcessRole.REGISTRY))
        share = 1 / max(3, gateway_count) / max(1.0, (len(topology.replicas) - 1) / registry_count)
        is_store = destination.name in topology.get_process_names(ProcessRole.STORE)
        destination.claims.max_running_cost = (
            _STORE_RUNNING_COST if is_store else max(_MIN_RUNNING_COST, share * _PROCESS_CLAIM_COST)
        )
        destination.downloads.max_running_cost = _STORE_RUNNING_COST
        destination.bulk.max_running_cost = _MIN_RUNNING_COST
        destination.bulk.cost_per_second = share * _PROCESS_BULK_COST_PER_SECOND

    def _choose_queue(self, destination: _Destination, envelope: _Envelope) -> FairQueue[_Call] | None:
        if envelope.type in _BULK_TYPES:
            return destination.bulk
        if envelope.type == "PingStore":  # The calls to a dead store fill its queues.
            return None
        if not destination.is_group:
            is_download = envelope.reply_byte_count > _MAX_UNPACED_READ_BYTES
            return destination.downloads if is_download else destination.claims
        if envelope.type not in _CLAIM_TYPES:
            return None
        # A claim whose session the shard has not heard of waits there for the ledger's feed. It is no
        # work meanwhile, and must not use the capacity of the claims that can run.
        if envelope.shard is not None and envelope.session_id > self._leaders.get_position(envelope.shard):
            return None
        return destination.claims

    def _send_call(self, call: _Call) -> None:
        destination = call.destination
        if call.connection.transport is None or call.body is None:
            self.finish_call(call, None)
            return
        name = self._leaders.get_leader(destination.name) if destination.is_group else destination.name
        if name is None:
            if self._leaders.is_unreachable(destination.name):
                call.fail(UnreachableError(f"this gateway reaches no leader of {destination.name}"))
        elif name not in self._router.topology.processes:
            call.fail(RequestRefusedError(f"{name} has left the cluster"))
        else:
            call.channel = self._router.get_channel(name)
            call.deadline = self._loop.time() + call.timeout_seconds
            call.upstream_call_id = call.channel.start_encoded_call(
                call,
                FrameKind.FORWARDED_REQUEST,
                encode_prefix(call.connection.peer),
                call.body,
                call.send_delay_seconds,
                slack_seconds=call.needed_time - self._loop.time(),
                timeout_seconds=call.timeout_seconds,
            )
            self._drop_body(call)
            self._forwarded_count += 1

    def _drop_body(self, call: _Call) -> None:
        if call.body is not None:
            call.body = None
            self._held_byte_count -= call.byte_count
            self._held_call_counts[call.connection] -= 1
            if not self._held_call_counts[call.connection]:
                del self._held_call_counts[call.connection]

    def _check_calls(self, now: float) -> None:
        reported_ids: dict[ServerConnection, list[int]] = {}
        for call in list(self._calls):
            destination = call.destination
            if call in destination.started_calls:
                if destination.is_group and self._leaders.is_unreachable(destination.name):
                    call.fail(UnreachableError(f"this gateway reaches no leader of {destination.name}"))
                elif call.channel is not None and now >= call.deadline:
                    self._expire_call(call, call.channel)
            if now >= call.report_time and call in self._calls:
                call.report_time = now + compute_progress_interval(now - call.arrival_time)
                reported_ids.setdefault(call.connection, []).append(call.member_call_id)
        for connection, call_ids in reported_ids.items():
            connection.send_frame(FrameKind.PROGRESS, CONNECTION_CALL_ID, call_ids)

    def _expire_call(self, call: _Call, channel: Channel) -> None:
        error = OutcomeUnknownError(
            f"{channel.process.name} did not answer within {call.timeout_seconds:g} s"
        )
        is_dead = channel.record_silence(call.deadline - call.timeout_seconds) >= MAX_SILENCE_SECONDS
        call.fail(error)
        if is_dead:
            channel.close(error)
