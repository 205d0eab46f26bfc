"""Measures the unit costs under the claim path, and adds them up to its floor per record.

Usage: python benchmarks/claim_roofline.py DIRECTORY. The counts per record are those of `bodega bench`.
"""

import mmap
import os
import socket
import sys
import tempfile
import time
from collections.abc import Callable

import numba
import numpy as np
import xxhash
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

WON_FRACTION = 0.75
REPLICA_COUNT = 3
TAG_BYTES = 16
CLAIM_SIZE = 1000
CLAIMS_PER_BATCH = 4
RECORDS_PER_UPDATE = 10_000 / WON_FRACTION
RUN_COUNT = 2  # The average during a default run.
BUCKET_LINE_COUNT = 9
BLOCK_BYTES = 16_384


def measure_ns(operation: Callable[[], object], unit_count: int, repeat_count: int) -> float:
    """Return CPU nanoseconds per unit, the best of five rounds."""
    rounds = []
    for _ in range(5):
        start = time.process_time_ns()
        for _ in range(repeat_count):
            operation()
        rounds.append((time.process_time_ns() - start) / repeat_count / unit_count)
    return min(rounds)


@numba.njit
def increment_words(table: np.ndarray, indexes: np.ndarray) -> None:
    for index in indexes:
        table[index] += 1


def measure_loopback_ns(byte_count: int) -> float:
    data, buffer = bytes(byte_count), bytearray(byte_count)
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as sender,
    ):
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with server.accept()[0] as receiver:
            return measure_ns(
                lambda: (sender.sendall(data), receiver.recv_into(buffer, 0, socket.MSG_WAITALL)), 1, 2000
            )


def measure_sync_ns(directory: str, byte_count: int) -> float:
    with tempfile.NamedTemporaryFile(dir=directory) as file, mmap.mmap(-1, byte_count) as block:
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT)
        try:
            return measure_ns(lambda: (os.pwrite(descriptor, block, 0), os.fdatasync(descriptor)), 1, 100)
        finally:
            os.close(descriptor)


def main() -> None:
    block, cipher = os.urandom(BLOCK_BYTES), AESGCM(bytes(32))
    table = np.ones(2**24, np.uint64)
    indexes = np.random.default_rng(0).integers(len(table), size=2**21)
    source, target = np.ones(2**26, np.uint8), np.ones(2**26, np.uint8)
    log_bytes = WON_FRACTION * TAG_BYTES
    batch_size = CLAIM_SIZE * CLAIMS_PER_BATCH
    wire_bytes = (
        TAG_BYTES + 1 + 4 * WON_FRACTION + 2 * (REPLICA_COUNT - 1) * log_bytes
    )  # Per server endpoint.
    flushed_entries = WON_FRACTION * REPLICA_COUNT
    # Name: (units per record, nanoseconds per unit).
    costs = {
        "bytes encrypted or decrypted": (
            wire_bytes,
            measure_ns(lambda: cipher.encrypt(bytes(12), block, None), BLOCK_BYTES, 2000),
        ),
        "bytes checksummed (log, runs)": (
            REPLICA_COUNT * log_bytes + 18 * flushed_entries,
            measure_ns(lambda: xxhash.xxh3_64_intdigest(block), BLOCK_BYTES, 2000),
        ),
        "bytes copied (sockets, log, sort, runs)": (
            2 * wire_bytes + REPLICA_COUNT * log_bytes + (2 * 24 + 18) * flushed_entries,
            measure_ns(lambda: np.copyto(target, source), len(source), 2),
        ),
        "overlapped cache misses (table, filters, buckets, sort)": (
            1 + RUN_COUNT + (1 - WON_FRACTION) * BUCKET_LINE_COUNT + 2 * flushed_entries,
            measure_ns(lambda: increment_words(table, indexes), len(indexes), 2),
        ),
        "messages, one send and one receive each": (
            1 / CLAIM_SIZE + 2 * (REPLICA_COUNT - 1) / batch_size + 6 / RECORDS_PER_UPDATE,
            measure_loopback_ns(BLOCK_BYTES),
        ),
        "direct writes with fdatasync": (
            REPLICA_COUNT / batch_size + 2 * REPLICA_COUNT / RECORDS_PER_UPDATE / 4,
            measure_sync_ns(sys.argv[1], 3 * BLOCK_BYTES),
        ),
    }
    for name, (unit_count, unit_ns) in costs.items():
        print(f"{name:<58}{unit_count:9.4f} x {unit_ns:10.3f} ns = {unit_count * unit_ns:6.1f} ns")
    floor_ns = sum(unit_count * unit_ns for unit_count, unit_ns in costs.values())
    print(f"floor: {floor_ns / 1000:.3f} CPU-s per million records")


if __name__ == "__main__":
    main()
