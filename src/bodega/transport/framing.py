"""Frames: a 10-byte header, then one MessagePack value.

The header holds the body length (uint32), the protocol version (uint8), the kind (uint8) and the
call id (uint32), little-endian. The body of a request starts with its two times (call_times.py). In a
routed frame a prefix follows: its length (uint16) and a MessagePack value. So a gateway passes a request
on without decoding or encoding it.
"""

import asyncio
import enum
import math
import ssl
import struct
import time
from typing import Any, TypeAlias, cast

import msgspec

from bodega.protocol.errors import (
    BodegaError,
    FormatVersionError,
    InputError,
    OutcomeUnknownError,
    encode_error,
)
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS
from bodega.protocol.stores.buffers import BufferList
from bodega.protocol.stores.bulk_messages import MAX_UNIX_TIME
from bodega.transport.call_times import encode_times

PROTOCOL_VERSION = 4
HEADER = struct.Struct("<IBBI")
CONNECTION_CALL_ID = 0  # An error with this id ends the connection and fails all of its calls.
# A frame that takes longer than this to arrive is a slow transfer, which extends the timeouts of calls.
SLOW_TRANSFER_SECONDS = 0.25
MIN_PROGRESS_INTERVAL_SECONDS = 0.5
_MAX_PROGRESS_INTERVAL_SECONDS = CALL_TIMEOUT_SECONDS / 2
_MAX_JOINED_FRAME_BYTES = 2**15  # On average.

Frame: TypeAlias = bytes | bytearray | BufferList

_PREFIX_LENGTH = struct.Struct("<H")
_encode_into = msgspec.msgpack.Encoder().encode_into


class FrameKind(enum.IntEnum):
    REQUEST = 0
    RESPONSE = 1
    ERROR = 2
    NOTIFICATION = 3  # A request that gets no reply.
    ADDRESSED_REQUEST = 4  # From a member to a gateway. The prefix is a process's name.
    FORWARDED_REQUEST = 5  # From a gateway. The prefix is the member's Peer.
    # The ids of calls that are still being worked on, or nil while a request arrives slowly.
    PROGRESS = 6
    CANCEL = 7  # The caller has given up. The call is dropped without a reply, unless it has started.
    HEALTH = 8  # A server's HealthReport, after each change. Until the first one it counts as empty.


def compute_progress_interval(call_age_seconds: float, slack_seconds: float = 0.0) -> float:
    """Return when the next PROGRESS frame is due, after the call's start or a frame at this age.

    The interval grows, since under overload thousands of members wait and each frame is a system call.
    """
    return min(
        max(MIN_PROGRESS_INTERVAL_SECONDS, (call_age_seconds + slack_seconds) / 2),
        _MAX_PROGRESS_INTERVAL_SECONDS,
    )


def encode_frame(kind: FrameKind, call_id: int, body: object, prefix: bytes = b"") -> bytearray:
    frame = bytearray(HEADER.size) + prefix
    _encode_into(body, frame, len(frame))
    HEADER.pack_into(frame, 0, len(frame) - HEADER.size, PROTOCOL_VERSION, kind, call_id)
    return frame


def encode_request_frame(
    call_id: int, request: object, slack_seconds: float = 0.0, timeout_seconds: float = CALL_TIMEOUT_SECONDS
) -> bytearray:
    return encode_frame(FrameKind.REQUEST, call_id, request, encode_times(slack_seconds, timeout_seconds))


def join_frame(kind: int, call_id: int, prefix: bytes, body: bytes | memoryview) -> bytes:
    """Frame a body that is encoded already."""
    return b"".join((HEADER.pack(len(prefix) + len(body), PROTOCOL_VERSION, kind, call_id), prefix, body))


def wrap_frame(kind: int, call_id: int, prefix: bytes, body: BufferList) -> BufferList:
    """Like `join_frame`, without a copy."""
    header = HEADER.pack(len(prefix) + len(body), PROTOCOL_VERSION, kind, call_id)
    return BufferList([header + prefix, *body.iter_parts()])


def encode_prefix(value: object) -> bytes:
    data = msgspec.msgpack.encode(value)
    return _PREFIX_LENGTH.pack(len(data)) + data


def split_prefix(body: memoryview) -> tuple[memoryview, memoryview]:
    """Return the prefix's value and the request, both encoded."""
    end = _PREFIX_LENGTH.size + int.from_bytes(body[: _PREFIX_LENGTH.size], "little")
    return body[_PREFIX_LENGTH.size : end], body[end:]


class FramedConnection(asyncio.Protocol):
    """Splits a byte stream into frames. Subclasses implement `receive_frame`."""

    loop: asyncio.AbstractEventLoop

    def __init__(self, max_frame_bytes: int) -> None:
        self.max_frame_bytes = max_frame_bytes
        self.receive_time = -math.inf  # Lets owners tell a silent connection from a live one.
        self.transport: asyncio.Transport | None = None
        self.is_bulk_connection = False
        self.incomplete_byte_count = 0  # The full size of the frame that is arriving.
        self._chunks: list[bytes | memoryview] = []
        self._missing_byte_count = 0
        self._queued_frames: list[Any] = []
        self._is_flush_scheduled = self._is_encrypted = False
        self._slow_transfer_time = math.inf  # From when the incomplete frame counts as slow.
        # When the incomplete frame's first bytes arrived, and how many were missing then.
        self._frame_start = (math.inf, 0)
        self.expiry_unix_time = MAX_UNIX_TIME  # Of the peer's certificate.

    def handle_slow_transfer(self) -> None:
        """Called once per SLOW_TRANSFER_SECONDS while bytes of one frame keep arriving."""

    def receive_frame(self, kind: int, call_id: int, body: memoryview) -> None:
        raise NotImplementedError

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.loop = asyncio.get_running_loop()
        self.transport = cast(asyncio.Transport, transport)
        self._is_encrypted = transport.get_extra_info("ssl_object") is not None
        self.is_bulk_connection = transport.get_extra_info("bulk_peer") is not None
        self.expiry_unix_time = transport.get_extra_info("expiry_unix_time") or MAX_UNIX_TIME
        if certificate := transport.get_extra_info("peercert"):
            self.expiry_unix_time = ssl.cert_time_to_seconds(certificate["notAfter"])

    def connection_lost(self, exc: Exception | None) -> None:
        self.transport = None
        self.discard_incomplete_frame()

    def estimate_frame_seconds(self) -> float:
        """Return how long the whole incomplete frame takes at its rate so far, or 0 if that is unknown."""
        start_time, start_byte_count = self._frame_start
        if not self._chunks or (byte_count := start_byte_count - self._missing_byte_count) <= 0:
            return 0.0
        return (self.receive_time - start_time) * self.incomplete_byte_count / byte_count

    def discard_incomplete_frame(self) -> None:
        self._chunks, self.incomplete_byte_count = [], 0

    def record_incomplete_frame(self, byte_count: int) -> None:
        """A bulk connection assembles each frame itself. It reports the size after each read, or 0."""
        if self._chunks:
            self.fail_connection(InputError("a record of the bulk connection ended inside a frame"))
            return
        self.receive_time = now = self.loop.time()
        if not self.incomplete_byte_count:
            self._slow_transfer_time = now + SLOW_TRANSFER_SECONDS
        self._check_slow_transfer(now)
        self.incomplete_byte_count = byte_count

    def _check_slow_transfer(self, now: float) -> None:
        if now >= self._slow_transfer_time:
            self._slow_transfer_time = now + SLOW_TRANSFER_SECONDS
            self.handle_slow_transfer()

    def data_received(self, data: bytes | memoryview) -> None:
        if self.expiry_unix_time < MAX_UNIX_TIME and time.time() > self.expiry_unix_time:
            date = time.strftime("%Y-%m-%d", time.gmtime(self.expiry_unix_time))
            # Retryable: this clock may be wrong, and the next handshake may bring a renewed certificate.
            self.fail_connection(OutcomeUnknownError(f"the connection's certificate expired on {date}"))
            return
        self.receive_time = now = self.loop.time()
        if self._chunks:
            self._check_slow_transfer(now)
            self._chunks.append(data)
            self._missing_byte_count -= len(data)
            if self._missing_byte_count > 0:
                return
            data = b"".join(self._chunks)
            self._chunks, self.incomplete_byte_count = [], 0
        view = memoryview(data)
        start = 0
        while start < len(data) and self.transport is not None:
            end = start + HEADER.size
            if end <= len(data):
                body_length, version, kind, call_id = HEADER.unpack_from(data, start)
                if version != PROTOCOL_VERSION:
                    self._refuse_version(version)
                    return
                if body_length > self.max_frame_bytes:
                    self.fail_connection(
                        InputError(
                            f"frame of {body_length} bytes exceeds the limit of {self.max_frame_bytes}"
                        )
                    )
                    return
                end += body_length
            if end > len(data):
                self._chunks, self.incomplete_byte_count = [data[start:]], end - start
                self._missing_byte_count = end - len(data)
                self._frame_start = now, self._missing_byte_count
                self._slow_transfer_time = now + SLOW_TRANSFER_SECONDS
                return
            self.receive_frame(kind, call_id, view[start + HEADER.size : end])
            start = end

    def send_frame(self, kind: FrameKind, call_id: int, body: object) -> None:
        self.write_frame(encode_frame(kind, call_id, body))

    def write_frame(self, frame: Frame) -> None:
        """The frames of one event loop iteration share a system call, most of a small frame's cost."""
        if self.transport is None:
            return
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self.loop.call_soon(self.flush_frames)
        if type(frame) is BufferList and not self.is_bulk_connection:
            frame = bytes(frame)
        self._queued_frames.append(frame)

    def flush_frames(self) -> None:
        frames, self._queued_frames, self._is_flush_scheduled = self._queued_frames, [], False
        if frames and self.transport is not None and not self.transport.is_closing():
            # TLS makes a record of each buffer, which costs both ends more than copying a small frame.
            if self._is_encrypted and sum(map(len, frames)) <= _MAX_JOINED_FRAME_BYTES * len(frames):
                self.transport.write(b"".join(frames))
            else:
                self.transport.writelines(frames)

    def fail_connection(self, error: BodegaError, version: int = PROTOCOL_VERSION) -> None:
        """Tell the peer why, in a frame of the protocol `version` that it reads. Then close."""
        body = msgspec.msgpack.encode(encode_error(error))
        self.write_frame(HEADER.pack(len(body), version, FrameKind.ERROR, CONNECTION_CALL_ID) + body)
        self.flush_frames()
        if self.transport is not None:
            self.transport.close()
            self.transport = None

    def _refuse_version(self, version: int) -> None:
        message = (
            f"one end of the connection speaks protocol version {min(version, PROTOCOL_VERSION)} and the "
            f"other version {max(version, PROTOCOL_VERSION)}; upgrade bodega to the cluster's version"
        )
        self.fail_connection(FormatVersionError(message), version)

    def abort_connection(self) -> None:
        if self.transport is not None:
            self.transport.abort()
            self.transport = None
