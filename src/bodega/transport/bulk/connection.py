"""One end of a bulk connection: moves the records of records.py over a non-blocking socket.

Ciphertext exists only in a scratch buffer that all connections share. So apart from the kernel's copy,
the cipher is the only pass over a blob's bytes.
"""

import asyncio
import collections
import contextlib
import socket
import struct
import sys
import threading
from collections.abc import Iterable, Iterator
from typing import Any

from bodega.protocol.stores.buffers import BlobData
from bodega.runtime.buffer_pool import BufferPool
from bodega.transport.bulk.records import RECORD_OVERHEAD_BYTES, RecordDecoder, RecordEncoder
from bodega.transport.framing import HEADER, FramedConnection
from bodega.transport.listener import check_socket_error

_SCRATCH_BYTES = 2**20 + 2**10  # A chunk with its frame. A connection moves one such piece per callback.
# Within a record, a receiver waits for this many bytes, but no longer than the interval, which is below
# SLOW_TRANSFER_SECONDS. Otherwise each packet of a member's link would wake the event loop.
_MAX_LOW_WATER_BYTES = 2**20 if sys.platform == "linux" else 1
_POLL_INTERVAL_SECONDS = 0.1
_MIN_PIECE_BYTES = 2**15
_SO_MEMINFO = 55
_SEND_MEMORY = struct.Struct("12xI4xI")  # Linux's SK_MEMINFO_SNDBUF and SK_MEMINFO_WMEM_QUEUED.
_PAYLOAD_FRACTION = 0.98  # Of a send buffer, which also counts the kernel's own structures.
_HIGH_WATER_BYTES = 2**16
_MAX_QUEUED_FRAMES = 1024  # Four times the calls that a connection may have, so its peer is not reading.


class ThreadBuffers(threading.local):
    """Shared by the bulk connections of one event loop."""

    def __init__(self) -> None:
        self.pool = BufferPool()
        self.send_scratch = memoryview(bytearray(_SCRATCH_BYTES))
        self.receive_scratch = memoryview(bytearray(_SCRATCH_BYTES))


class BulkTransport(asyncio.Transport):
    """Each end first sends an empty record, which proves that it has the key.

    `write` takes exactly one frame, whose buffers must not change until it is sent.
    """

    def __init__(
        self,
        tcp_socket: socket.socket,
        protocol: FramedConnection,
        connection_key: bytes,
        extra_info: dict[str, object],
        buffers: ThreadBuffers,
        *,
        is_store: bool,
    ) -> None:
        super().__init__({"socket": tcp_socket, **extra_info})
        self._loop = asyncio.get_running_loop()
        self._socket = tcp_socket
        self._protocol: FramedConnection | None = protocol  # None once the connection is closed.
        self._send_scratch, self._receive_scratch = buffers.send_scratch, buffers.receive_scratch
        self._encoder = RecordEncoder(connection_key, is_store)
        self._decoder = RecordDecoder(connection_key, not is_store, buffers.pool)
        self._frames: collections.deque[BlobData] = collections.deque()
        self._pieces: Iterator[memoryview] = iter(())  # Of the records that are being sent.
        self._unsent_piece = memoryview(b"")
        self._unsent_byte_count = 0
        self._is_waiting_to_send = self._is_protocol_paused = self._is_authenticated = False
        self._handshake_ended = asyncio.Event()
        self._low_water_bytes = 1  # SO_RCVLOWAT.
        self._is_poll_scheduled = False

    async def perform_handshake(self) -> None:
        """Call the protocol's `connection_made`, or close the socket and raise ConnectionError."""
        try:
            self._loop.add_reader(self._socket.fileno(), self._receive_piece)
            self.write(b"")
            await self._handshake_ended.wait()
            if not self._is_authenticated:
                raise ConnectionError("the bulk connection ended before the peer had authenticated")
        except BaseException:
            self.abort()
            raise

    def is_closing(self) -> bool:
        return self._protocol is None

    def get_write_buffer_size(self) -> int:
        return self._unsent_byte_count

    def write(self, data: Any) -> None:
        self.writelines([data])

    def writelines(self, list_of_data: Iterable[Any]) -> None:
        if self._protocol is None:
            return
        if len(self._frames) > _MAX_QUEUED_FRAMES:
            self.abort()
            return
        for frame in list_of_data:
            self._frames.append(frame)
            self._unsent_byte_count += len(frame) + RECORD_OVERHEAD_BYTES
        if self._is_waiting_to_send:
            self._update_flow_control()
        else:
            self._send_piece()

    def abort(self) -> None:
        """Frames that the socket has not taken are dropped, so a revoked member gets no further chunk."""
        protocol, self._protocol = self._protocol, None
        if protocol is None:
            return
        self._loop.remove_reader(self._socket.fileno())
        self._loop.remove_writer(self._socket.fileno())
        self._socket.close()
        self._frames.clear()
        self._pieces = iter(())
        self._handshake_ended.set()
        if self._is_authenticated:
            self._loop.call_soon(protocol.connection_lost, None)

    close = abort

    def _send_piece(self) -> None:
        piece = self._unsent_piece or next(self._pieces, memoryview(b""))
        if not piece and self._frames:
            self._pieces = self._encoder.iter_pieces(self._frames, self._send_scratch, self._count_free_bytes)
            piece = next(self._pieces)
        if piece:
            try:
                byte_count = self._socket.send(piece)
            except BlockingIOError:
                byte_count = 0
            except OSError:
                self.abort()
                return
            self._unsent_byte_count -= byte_count
            rest = piece[byte_count:]
            # Another connection overwrites the scratch buffer next.
            self._unsent_piece = rest if rest and self._unsent_piece else memoryview(bytes(rest))
        if not self._unsent_byte_count:
            self._pieces = iter(())  # The generator retains its frame.
        self._update_flow_control()

    def _count_free_bytes(self) -> int:
        """Return how much the socket probably takes now. The rest of a larger piece would need a copy."""
        if self._unsent_byte_count <= _MIN_PIECE_BYTES or sys.platform != "linux":
            return _SCRATCH_BYTES
        limit, used = _SEND_MEMORY.unpack(
            self._socket.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _SEND_MEMORY.size)
        )
        return max(_MIN_PIECE_BYTES, int(_PAYLOAD_FRACTION * (limit - used)))

    def _update_flow_control(self) -> None:
        if self._is_waiting_to_send != bool(self._unsent_byte_count):
            self._is_waiting_to_send = not self._is_waiting_to_send
            if self._is_waiting_to_send:
                self._loop.add_writer(self._socket.fileno(), self._send_piece)
            else:
                self._loop.remove_writer(self._socket.fileno())
        if self._protocol and self._is_protocol_paused != (self._unsent_byte_count > _HIGH_WATER_BYTES):
            self._is_protocol_paused = not self._is_protocol_paused
            if self._is_protocol_paused:
                self._protocol.pause_writing()
            else:
                self._protocol.resume_writing()

    def _receive_piece(self) -> None:
        scratch = self._receive_scratch
        try:
            with contextlib.suppress(BlockingIOError):
                if not (byte_count := self._socket.recv_into(scratch)):
                    raise ConnectionError("the peer closed the bulk connection")
                self._decode_frames(scratch[:byte_count])
            check_socket_error(self._socket)
            self._set_low_water_mark()
        except OSError:
            self.abort()
        except BaseException:
            self.abort()
            raise

    def _set_low_water_mark(self) -> None:
        byte_count = max(1, min(self._decoder.missing_byte_count, _MAX_LOW_WATER_BYTES))
        if byte_count != self._low_water_bytes:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count)
            self._low_water_bytes = byte_count
        if byte_count > 1 and not self._is_poll_scheduled:
            self._is_poll_scheduled = True
            self._loop.call_later(_POLL_INTERVAL_SECONDS, self._poll_socket)

    def _poll_socket(self) -> None:
        self._is_poll_scheduled = False
        if self._protocol is not None and self._low_water_bytes > 1:
            self._receive_piece()

    def _decode_frames(self, data: memoryview) -> None:
        while data and (protocol := self._protocol) is not None:
            max_frame_bytes = protocol.max_frame_bytes + HEADER.size if self._is_authenticated else 0
            frame, data = self._decoder.decode_frame(data, max_frame_bytes)
            if self._is_authenticated:
                protocol.record_incomplete_frame(self._decoder.incomplete_byte_count)
                if frame is not None:
                    protocol.data_received(frame)
            elif frame is not None:
                self._is_authenticated = True
                self._handshake_ended.set()
                protocol.connection_made(self)
