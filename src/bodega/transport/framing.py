"""Frames: a 10-byte header, then one MessagePack value.

The header holds the body length (uint32), the protocol version (uint8), the kind (uint8) and the
call id (uint32), little-endian.
"""

import asyncio
import enum
import struct
from typing import cast

import msgspec

from bodega.protocol.errors import BodegaError, FormatVersionError, InputError, encode_error

PROTOCOL_VERSION = 1
HEADER = struct.Struct("<IBBI")
CONNECTION_CALL_ID = 0  # An error with this id ends the connection and fails all of its calls.

_encode_into = msgspec.msgpack.Encoder().encode_into


class FrameKind(enum.IntEnum):
    REQUEST = 0
    RESPONSE = 1
    ERROR = 2
    NOTIFICATION = 3  # A request that gets no reply.


def encode_frame(kind: FrameKind, call_id: int, body: object) -> bytearray:
    frame = bytearray(HEADER.size)
    _encode_into(body, frame, HEADER.size)
    HEADER.pack_into(frame, 0, len(frame) - HEADER.size, PROTOCOL_VERSION, kind, call_id)
    return frame


class FramedConnection(asyncio.Protocol):
    """Splits a byte stream into frames. Subclasses implement `receive_frame`."""

    def __init__(self, max_frame_bytes: int) -> None:
        self.max_frame_bytes = max_frame_bytes
        self.received_chunk_count = 0  # Lets owners tell a silent connection from a live one.
        self.transport: asyncio.Transport | None = None
        self._chunks: list[bytes] = []
        self._missing_byte_count = 0

    def receive_frame(self, kind: int, call_id: int, body: memoryview) -> None:
        raise NotImplementedError

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.transport = None
        self._chunks = []

    def data_received(self, data: bytes) -> None:
        self.received_chunk_count += 1
        if self._chunks:
            self._chunks.append(data)
            self._missing_byte_count -= len(data)
            if self._missing_byte_count > 0:
                return
            data = b"".join(self._chunks)
            self._chunks = []
        view = memoryview(data)
        start = 0
        while start < len(data) and self.transport is not None:
            end = start + HEADER.size
            if end <= len(data):
                body_length, version, kind, call_id = HEADER.unpack_from(data, start)
                if version != PROTOCOL_VERSION:
                    self.fail_connection(
                        FormatVersionError(
                            f"frame has protocol version {version}, expected {PROTOCOL_VERSION}"
                        )
                    )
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
                self._chunks = [data[start:]]
                self._missing_byte_count = end - len(data)
                return
            self.receive_frame(kind, call_id, view[start + HEADER.size : end])
            start = end

    def send_frame(self, kind: FrameKind, call_id: int, body: object) -> None:
        if self.transport is not None and not self.transport.is_closing():
            self.transport.write(encode_frame(kind, call_id, body))

    def fail_connection(self, error: BodegaError) -> None:
        """Tell the peer why, then close."""
        self.send_frame(FrameKind.ERROR, CONNECTION_CALL_ID, encode_error(error))
        if self.transport is not None:
            self.transport.close()
            self.transport = None

    def abort_connection(self) -> None:
        if self.transport is not None:
            self.transport.abort()
            self.transport = None
