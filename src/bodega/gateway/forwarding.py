"""Passes members' requests to the leaders and stores, and their replies back, as bytes.

A request is sent at most once. When its outcome is unknown the member is told so and repeats it, so a
history recorded at the members has every attempt. While a group has no leader, its requests wait here.

Otherwise requests queue at the process that does the work. The gateway only keeps its own event loop short:
it passes on grants of credit and large reads, which both make bulk bytes arrive, as steps of its scheduler.

On a slow link, requests and replies also queue in the connection. So registrations and large reads have
their own, and the timeout of a call in such a queue runs only while the queue does not advance.
"""

import asyncio
import collections
import math
from typing import TypeAlias

import msgspec

from bodega.gateway.batching import RequestBatcher
from bodega.gateway.chunk_cache import ChunkCache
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
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES, MAX_UNCREDITED_BYTES
from bodega.protocol.request import Count, WaitSeconds
from bodega.protocol.stores.bulk_messages import IssueBulkTicket
from bodega.protocol.timeouts import REFUSAL_RETRY_SECONDS
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole, format_shard_group
from bodega.runtime.batch_interval import BATCH_INTERVAL_SECONDS
from bodega.runtime.fair_queue import FairQueue
from bodega.runtime.scheduler import Scheduler, Step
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
from bodega.transport.health import CHECK_INTERVAL_SECONDS
from bodega.transport.router import Router
from bodega.transport.server import ServerConnection

_LOOKUP_TIMEOUT_SECONDS = 15.0  # A lookup may wait in a deep queue for the disk.
_MAX_TIMEOUT_SECONDS = 60.0
# Beyond this, a connection may have only one request waiting here. So memory is bounded by one frame per
# connection, and no member is locked out.
_MAX_HELD_BYTES = 256 * 2**20
_DOWNLOAD_BYTES_PER_STORE = 16 * MAX_BLOB_CHUNK_BYTES  # Asked for and not received yet.
_BYTES_PER_STEP_BYTE = 4  # Passing a byte on is this much cheaper than what a registry does with it.

_LOOKUP_TYPES = frozenset({"RegisterTags", "LookUpTags", "ExcludeTags", "AttestTags"})
_MAX_UNPACED_READ_BYTES = 2**16
_MAX_BATCHED_BYTES = 2**17  # A larger request gains nothing from sharing a wake-up.


class _Envelope(msgspec.Struct, gc=False):
    """The fields of a request that decide where and when it is sent. Decoding skips the others."""

    type: str
    shard: Count | None = None
    byte_count: Count = 0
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
        self.downloads: FairQueue[_Call] = FairQueue(_DOWNLOAD_BYTES_PER_STORE, forwarder.schedule_download)
        self.started_calls: _CallSet = {}  # Sent, or waiting for a leader.


class _Call:
    __slots__ = (
        *("arrival_time", "body", "bulk_byte_count", "byte_count", "cache_key", "channel", "connection"),
        *("destination", "forwarder", "is_credit", "member_call_id", "needed_time", "progress_time"),
        *("report_time", "step", "timeout_seconds", "upstream_call_id", "wait_seconds", "is_bulk"),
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
        self.report_time = self.arrival_time + compute_progress_interval(0.0, slack_seconds)
        self.bulk_byte_count = 0  # Of the credit or the chunk that it asks for.
        self.channel: Channel | None = None
        self.upstream_call_id = 0
        self.cache_key = b""  # The encoded request, if it reads a chunk.
        self.is_credit = False
        self.is_bulk = False  # It uses the second connection.
        self.step: Step | None = None  # In the scheduler, to start the download or pass the grant on.
        self.wait_seconds = 0.0  # How long the destination may hold it on purpose.

    def receive_reply(self, kind: int, body: memoryview) -> None:
        if self.cache_key and kind == FrameKind.RESPONSE:
            self.forwarder.chunks.add_reply(self.cache_key, body, self.connection.loop.time())
            self.forwarder.record_relayed_bytes(self.destination.name, True, len(body))
        reply_frame = join_frame(kind, self.member_call_id, b"", body)
        if self.is_credit and kind == FrameKind.RESPONSE:
            self.forwarder.schedule_grant(self, reply_frame)
        else:
            self.forwarder.finish_call(self, reply_frame)

    def fail(self, error: BodegaError) -> None:
        if not isinstance(error, RetryableError):  # It is about the gateway's connection, not the member.
            error = OutcomeUnknownError(str(error), retry_after_seconds=1.0)
        self.abandon(encode_frame(FrameKind.ERROR, self.member_call_id, encode_error(error)))

    def abandon(self, reply_frame: bytearray | None) -> None:
        if self.channel is not None:
            self.channel.forget_call(self.upstream_call_id, sends_cancel=True)
        self.forwarder.finish_call(self, reply_frame)


class Forwarder:
    def __init__(
        self, router: Router, leaders: LeaderTable, scheduler: Scheduler, local_types: frozenset[str]
    ) -> None:
        """Requests whose type is in `local_types` are left to the gateway's own handlers."""
        self.chunks = ChunkCache()
        self.record_relayed_bytes = router.transfer_meter.record_relayed_bytes
        self._scheduler = scheduler
        self._router = router
        self._leaders = leaders
        self._local_types = local_types
        self._loop = asyncio.get_running_loop()
        self._batcher = RequestBatcher(router.runtime.get_unix_time, self.start_call)
        self._destinations: dict[str, _Destination] = {}
        self._calls: dict[ServerConnection, _CallSet] = {}
        self._next_check_times: dict[ServerConnection, float] = {}  # Of those that only wait for credit.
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
            raise RequestRefusedError(message, retry_after_seconds=REFUSAL_RETRY_SECONDS)

        if envelope.type == "ReadChunks":  # Nothing here would pace its reply.
            raise InputError("ReadChunks needs a bulk connection")
        if envelope.type == "IssueBulkTicket":
            body = memoryview(msgspec.msgpack.encode(IssueBulkTicket(connection.expiry_unix_time)))
        if addressee is not None:
            destination = self._get_destination(addressee, is_group=False)
        else:
            group = LEDGER_GROUP if envelope.shard is None else format_shard_group(envelope.shard)
            destination = self._get_destination(group, is_group=True)
            if envelope.type in _LOOKUP_TYPES:
                timeout_seconds = _LOOKUP_TIMEOUT_SECONDS
        timeout_seconds = min(_MAX_TIMEOUT_SECONDS + envelope.wait_seconds, timeout_seconds)
        call = _Call(self, connection, call_id, len(frame), body, destination, slack_seconds, timeout_seconds)
        call.wait_seconds = envelope.wait_seconds
        self._calls.setdefault(connection, {})[call] = None
        self._next_check_times.pop(connection, None)
        self._held_byte_count += len(frame)
        self._held_call_counts[connection] += 1
        if envelope.type in ("ClaimTags", "RenewSession"):
            is_urgent = envelope.type == "ClaimTags" and not slack_seconds
            self._scheduler.record_claim(connection.peer.member_number, is_urgent)
        elif envelope.type == "ReadChunk":
            call.cache_key = bytes(body)
        elif envelope.type == "UploadChunk":
            self.record_relayed_bytes(destination.name, False, len(body))
        elif envelope.type == "RequestCredit":
            call.is_credit, call.bulk_byte_count = True, envelope.byte_count
        elif envelope.type in _LOOKUP_TYPES:
            call.is_bulk = slack_seconds > 0 or len(frame) > MAX_UNCREDITED_BYTES
        is_small = len(frame) <= _MAX_BATCHED_BYTES and not (call.is_credit or envelope.type in _LOOKUP_TYPES)
        if envelope.reply_byte_count > _MAX_UNPACED_READ_BYTES:
            call.is_bulk, call.bulk_byte_count = True, envelope.reply_byte_count
            destination.downloads.add_item(call, connection.peer.member_number, call.bulk_byte_count)
        elif is_small and (
            release_time := self._batcher.hold_call(call, slack_seconds, envelope.type == "ClaimTags")
        ):
            # A member allows for one short batch interval before it takes a gateway for silent.
            hold_end_time = min(release_time, call.arrival_time + BATCH_INTERVAL_SECONDS)
            call.report_time = min(
                release_time + MIN_PROGRESS_INTERVAL_SECONDS,
                max(call.report_time, hold_end_time + MIN_PROGRESS_INTERVAL_SECONDS),
            )
        else:
            self.start_call(call)
        if call.body is not None:  # The view would retain all frames of the same read while the call waits.
            call.body = memoryview(bytes(call.body))
        return True

    def cancel_call(self, connection: ServerConnection, call_id: int) -> None:
        for call in [call for call in self._calls.get(connection, ()) if call.member_call_id == call_id]:
            call.abandon(None)

    def schedule_download(self, call: _Call) -> None:
        self._add_step(call, lambda: self.start_call(call))

    def schedule_grant(self, call: _Call, reply_frame: bytes) -> None:
        del call.destination.started_calls[call]
        self._add_step(call, lambda: self.finish_call(call, reply_frame))

    def start_call(self, call: _Call) -> None:
        if self._is_open(call):
            call.destination.started_calls[call] = None
            self._send_call(call)

    def finish_call(self, call: _Call, reply_frame: bytes | bytearray | None) -> None:
        if not self._is_open(call):
            return
        del self._calls[call.connection][call]
        if not self._calls[call.connection]:
            del self._calls[call.connection]
            self._next_check_times.pop(call.connection, None)
        call.destination.started_calls.pop(call, None)
        self._drop_body(call)
        call.connection.finish_call(call.byte_count, reply_frame)
        if (step := call.step) is not None:
            call.step = None
            self._scheduler.cancel_step(step)
        if call.bulk_byte_count:
            call.destination.downloads.remove_item(call)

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
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            self._check_calls(self._loop.time())
            self.chunks.evict_entries(self._loop.time())

    def get_metrics(self) -> dict[str, float]:
        return {
            "forwarded_requests_total": self._forwarded_count,
            "refused_requests_total": self._refused_count,
            "cached_replies_total": self.chunks.hit_count,
            "held_request_bytes": self._held_byte_count,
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
        return destination

    def _is_open(self, call: _Call) -> bool:
        return call in self._calls.get(call.connection, ())

    def _add_step(self, call: _Call, step: Step) -> None:
        call.step, is_urgent = step, call.needed_time <= call.arrival_time
        self._scheduler.add_step(
            step, call.bulk_byte_count // _BYTES_PER_STEP_BYTE, call.connection.peer.member_number, is_urgent
        )

    def _send_call(self, call: _Call) -> None:
        destination = call.destination
        if call.connection.transport is None or call.body is None:
            self.finish_call(call, None)
            return
        may_use_cache = call.cache_key and destination.name not in self._router.health.pacing_peers
        if may_use_cache and (reply := self.chunks.find_reply(call.cache_key)):
            self.finish_call(call, join_frame(FrameKind.RESPONSE, call.member_call_id, b"", reply))
            return
        name = self._leaders.get_leader(destination.name) if destination.is_group else destination.name
        if name is None:
            if self._leaders.is_unreachable(destination.name):
                call.fail(UnreachableError(f"this gateway reaches no leader of {destination.name}"))
        elif name not in self._router.topology.processes:
            call.fail(RequestRefusedError(f"{name} has left the cluster"))
        else:
            call.channel = self._router.get_channel(name, call.is_bulk)
            call.progress_time = self._loop.time()
            call.upstream_call_id = call.channel.start_encoded_call(
                call,
                FrameKind.FORWARDED_REQUEST,
                encode_prefix(call.connection.peer),
                call.body,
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
        for connection, calls in list(self._calls.items()):
            # Under overload most calls wait for credit, and are checked only when they are reported on.
            if not calls or now < self._next_check_times.get(connection, now):
                continue
            if not (due_calls := [call for call in calls if now >= call.report_time or not call.is_credit]):
                self._next_check_times[connection] = min(call.report_time for call in calls)
                continue
            is_report_due = any(now >= call.report_time for call in due_calls)
            for call in list(calls) if is_report_due else due_calls:
                destination = call.destination
                if connection.transport is None:
                    call.abandon(None)
                elif call in destination.started_calls:
                    if destination.is_group and self._leaders.is_unreachable(destination.name):
                        call.fail(UnreachableError(f"this gateway reaches no leader of {destination.name}"))
                    elif call.channel is not None:
                        self._check_sent_call(call, call.channel, now)
            if is_report_due and calls:  # One frame for all, or each call would cause frames of its own.
                if any(call.bulk_byte_count for call in calls):
                    self._scheduler.record_bulk_members((connection.peer.member_number,))
                for call in calls:
                    call.report_time = now + compute_progress_interval(
                        now - call.arrival_time, call.needed_time - call.arrival_time
                    )
                connection.send_frame(
                    FrameKind.PROGRESS, CONNECTION_CALL_ID, [call.member_call_id for call in calls]
                )

    def _check_sent_call(self, call: _Call, channel: Channel, now: float) -> None:
        transfer_time = -math.inf
        if call.is_bulk or not call.destination.is_group:
            replied_call_id, reply_time = channel.last_reply
            if replied_call_id < call.upstream_call_id:
                call.progress_time = max(call.progress_time, reply_time)
            # The frame may belong to a later call, so this extension needs a bound.
            transfer_time = min(channel.transfer_due_time, call.progress_time + _MAX_TIMEOUT_SECONDS)
        name, send_time = channel.process.name, call.progress_time
        is_silent = self._router.check_silence(channel, send_time, send_time + call.wait_seconds, now)
        if now >= max(send_time, transfer_time) + call.timeout_seconds:
            call.fail(OutcomeUnknownError(f"{name} did not answer within {call.timeout_seconds:g} s"))
        elif is_silent and not call.destination.is_group:  # A group's calls wait until it has a new leader.
            call.fail(OutcomeUnknownError(f"{name} does not answer"))
