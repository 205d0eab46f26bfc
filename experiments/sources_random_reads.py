"""Ways to read random 32-byte ranges of a cached file, alone and beside a thread that holds the GIL.

Usage: python experiments/sources_random_reads.py LARGE_FILE. See journal/tag-cache.md.
"""

import mmap
import os
import sys
import threading
import time
from itertools import repeat

import numpy as np
import psutil

RANGE_BYTES = 32
BATCH_SIZE = 4096


def create_numba_reader(descriptor):
    import numba
    from numba import types

    pread = types.ExternalFunction("pread", types.intp(types.intc, types.uintp, types.uintp, types.int64))

    @numba.njit(nogil=True)
    def read_into(descriptor, offsets, output):
        for index in range(len(offsets)):
            pread(descriptor, output.ctypes.data + index * RANGE_BYTES, RANGE_BYTES, offsets[index])

    return lambda offsets: read_into(descriptor, offsets, np.empty(len(offsets) * RANGE_BYTES, np.uint8))


def create_pread_reader(descriptor):
    return lambda offsets: b"".join(map(os.pread, repeat(descriptor), repeat(RANGE_BYTES), offsets.tolist()))


def create_mmap_reader(descriptor):
    mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    entries = np.frombuffer(mapping, f"V{RANGE_BYTES}", len(mapping) // RANGE_BYTES)

    def read_and_unmap(offsets):
        for part in np.split(offsets, BATCH_SIZE // 256):
            entries.take(part // RANGE_BYTES)
            mapping.madvise(mmap.MADV_DONTNEED)  # Mapped pages count as resident.

    return read_and_unmap


def measure_microseconds(read_batch, file_bytes):
    random = np.random.default_rng(0)
    start_time, read_count = time.perf_counter(), 0
    while time.perf_counter() < start_time + 1:
        read_batch(random.integers(file_bytes // RANGE_BYTES, size=BATCH_SIZE) * RANGE_BYTES)
        read_count += BATCH_SIZE
    return (time.perf_counter() - start_time) * 1e6 / read_count


def spin_until(event):
    while not event.is_set():
        pass


def main():
    descriptor = os.open(sys.argv[1], os.O_RDONLY)
    file_bytes = os.fstat(descriptor).st_size
    for create_reader in (create_pread_reader, create_mmap_reader, create_numba_reader):
        start_time, start_bytes = time.perf_counter(), psutil.Process().memory_info().rss
        read_batch = create_reader(descriptor)
        read_batch(np.zeros(BATCH_SIZE, np.int64))
        setup_seconds = time.perf_counter() - start_time
        setup_mb = (psutil.Process().memory_info().rss - start_bytes) / 1e6
        alone_us = measure_microseconds(read_batch, file_bytes)
        stop = threading.Event()
        thread = threading.Thread(target=spin_until, args=(stop,))
        thread.start()
        contended_us = measure_microseconds(read_batch, file_bytes)
        stop.set()
        thread.join()
        print(
            f"{create_reader.__name__}: {setup_seconds=:.2f} {setup_mb=:.0f} "
            f"{alone_us=:.2f} {contended_us=:.2f}"
        )


if __name__ == "__main__":
    main()
