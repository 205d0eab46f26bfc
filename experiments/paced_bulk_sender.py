"""The CPU time of a bulk connection's sender whose receivers are slower than it is (journal/send-cost.md).

Usage: python -m experiments.paced_bulk_sender SEND_BUFFER_BYTES
"""

import asyncio
import multiprocessing
import os
import socket
import sys
import time

import uvloop

from bodega.protocol.stores.buffers import BufferList
from bodega.transport.bulk.connection import BulkTransport, ThreadBuffers
from bodega.transport.framing import FramedConnection

CONNECTION_COUNT = 8
BYTES_PER_SECOND = 12.5e6  # Of each receiver.
FRAME_BYTES, FRAME_COUNT = 2**22, 8


def read_slowly(address: tuple[str, int]) -> None:
    connections = [socket.socket() for _ in range(CONNECTION_COUNT)]
    for connection in connections:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**17)
        connection.connect(address)
    buffer, start_time = bytearray(2**16), time.monotonic()
    for byte_count in range(0, FRAME_COUNT * FRAME_BYTES, len(buffer)):
        time.sleep(max(0.0, start_time + byte_count / BYTES_PER_SECOND - time.monotonic()))
        for connection in connections:
            connection.recv_into(buffer, len(buffer), socket.MSG_WAITALL)


async def measure_sender(send_buffer_bytes: int) -> float:
    """Return the CPU-ms per MB. Linux limits `send_buffer_bytes` to twice `net.core.wmem_max`."""
    source, buffers = memoryview(os.urandom(FRAME_COUNT * FRAME_BYTES)), ThreadBuffers()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        receiver = multiprocessing.Process(target=read_slowly, args=[listener.getsockname()])
        receiver.start()
        sockets = [listener.accept()[0] for _ in range(CONNECTION_COUNT)]
    start_seconds = time.thread_time()
    for tcp_socket in sockets:
        tcp_socket.setblocking(False)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if send_buffer_bytes:
            tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, send_buffer_bytes // 2)
        transport = BulkTransport(tcp_socket, FramedConnection(0), bytes(32), {}, buffers, is_store=True)
        transport.writelines(
            BufferList([source[start : start + FRAME_BYTES]]) for start in range(0, len(source), FRAME_BYTES)
        )
    await asyncio.to_thread(receiver.join)
    return 1e9 * (time.thread_time() - start_seconds) / (CONNECTION_COUNT * len(source))


if __name__ == "__main__":
    print(f"{uvloop.run(measure_sender(int(sys.argv[1]))):.3f} CPU-ms per MB")
