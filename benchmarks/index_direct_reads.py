"""The floor for a cold lookup: random O_DIRECT reads, submitted in batches with Linux AIO (x86-64 only).

taskset -c 0 python -m benchmarks.index_direct_reads /data/index/done-00000009.run
"""

import ctypes
import mmap
import os
import time

import click
import numpy as np

from benchmarks.index_cpu import print_results

IO_SETUP, IO_GETEVENTS, IO_SUBMIT = 206, 208, 209
READ_BYTES = 4096
READS_PER_BATCH = 250
BATCH_COUNT = 400
LIBC = ctypes.CDLL(None, use_errno=True)


def call_kernel(*arguments):
    if LIBC.syscall(*map(ctypes.c_long, arguments)) < 0:
        raise OSError(ctypes.get_errno(), f"system call {arguments[0]} failed")


@click.command(help=__doc__)
@click.argument("path", type=click.Path(exists=True, dir_okay=False))
def main(path):
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    context = ctypes.c_long(0)
    call_kernel(IO_SETUP, READS_PER_BATCH, ctypes.addressof(context))
    buffer = np.frombuffer(mmap.mmap(-1, READS_PER_BATCH * READ_BYTES), np.uint8)
    requests = np.zeros((READS_PER_BATCH, 8), np.int64)  # struct iocb
    requests[:, 2] = descriptor << 32
    requests[:, 3] = buffer.ctypes.data + READ_BYTES * np.arange(READS_PER_BATCH)
    requests[:, 4] = READ_BYTES
    pointers = requests.ctypes.data + 64 * np.arange(READS_PER_BATCH)
    events = np.zeros((READS_PER_BATCH, 4), np.int64)  # struct io_event
    generator, page_count = np.random.default_rng(), os.path.getsize(path) // READ_BYTES
    start, cpu_start = time.perf_counter(), time.process_time()
    for _ in range(BATCH_COUNT):
        requests[:, 5] = generator.integers(page_count, size=READS_PER_BATCH) * READ_BYTES
        call_kernel(IO_SUBMIT, context.value, READS_PER_BATCH, pointers.ctypes.data)
        call_kernel(IO_GETEVENTS, context.value, READS_PER_BATCH, READS_PER_BATCH, events.ctypes.data, 0)
        if (events[:, 2] != READ_BYTES).any():
            raise SystemExit(f"a read of {path} returned {events[:, 2].min()}")
    read_count = BATCH_COUNT * READS_PER_BATCH
    print_results(
        {
            "reads_per_second": read_count / (time.perf_counter() - start),
            "cpu_ns_per_read": (time.process_time() - cpu_start) / read_count * 1e9,
        }
    )


if __name__ == "__main__":
    main()
