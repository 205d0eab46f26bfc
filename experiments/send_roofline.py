"""The least CPU time in which a process sends a byte from memory over loopback TCP (journal/send-cost.md).

Usage: python -m experiments.send_roofline
"""

import mmap
import multiprocessing
import os
import socket
import statistics
import time
from collections.abc import Callable

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

SOURCE_BYTES = 2**28  # Far above the CPU's caches.
REPEAT_COUNT = 5


def discard_bytes(address: tuple[str, int]) -> None:
    buffer = bytearray(2**20)
    with socket.create_connection(address) as connection:
        while connection.recv_into(buffer):
            pass


def measure_sender(send_piece: Callable[[socket.socket, int], object], piece_bytes: int) -> float:
    """Return the sender's CPU-ms per MB."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        receiver = multiprocessing.Process(target=discard_bytes, args=[listener.getsockname()])
        receiver.start()
        with listener.accept()[0] as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
            start_seconds = time.thread_time()
            for offset in range(0, SOURCE_BYTES, piece_bytes):
                send_piece(connection, offset)
            cpu_seconds = time.thread_time() - start_seconds
        receiver.join()
    return 1e9 * cpu_seconds / SOURCE_BYTES


def measure_variants(descriptor: int, source: memoryview, piece_bytes: int) -> None:
    scratch = memoryview(bytearray(piece_bytes + 16))
    encryptor = Cipher(algorithms.AES(bytes(32)), modes.GCM(bytes(12))).encryptor()

    def encrypt_piece(offset: int) -> memoryview:
        return scratch[: encryptor.update_into(source[offset : offset + piece_bytes], scratch)]

    variants: dict[str, Callable[[socket.socket, int], object]] = {
        "AES-GCM alone": lambda _, offset: encrypt_piece(offset),
        "send": lambda connection, offset: connection.sendall(source[offset : offset + piece_bytes]),
        "AES-GCM and send": lambda connection, offset: connection.sendall(encrypt_piece(offset)),
        "sendfile": lambda connection, offset: os.sendfile(
            connection.fileno(), descriptor, offset, piece_bytes
        ),
    }
    for name, send_piece in variants.items():
        costs = [measure_sender(send_piece, piece_bytes) for _ in range(REPEAT_COUNT)]
        print(f"{piece_bytes >> 10} KiB, {name}: {statistics.median(costs):.3f}", end=" ")
        print(f"({min(costs):.3f}-{max(costs):.3f}) CPU-ms per MB")


def main() -> None:
    descriptor = os.memfd_create("source")
    os.write(descriptor, os.urandom(SOURCE_BYTES))
    source = memoryview(mmap.mmap(descriptor, SOURCE_BYTES, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE))
    for piece_bytes in (2**16, 2**18, 2**20):
        measure_variants(descriptor, source, piece_bytes)


if __name__ == "__main__":
    main()
