"""CPU and wall time of one durable log write, for several ways of syncing it.

Usage: python experiments/raft_sync.py DIRECTORY
Thread CPU excludes the file system's journal thread and interrupts, which appending also uses.
"""

import mmap
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

WRITE_COUNT = 200
# Name: (open flags, how the file is prepared).
VARIANTS = {
    "append, fdatasync": (0, None),
    "append, O_DSYNC": (os.O_DSYNC, None),
    "fallocate, fdatasync": (0, "fallocate"),
    "recycled, fdatasync": (0, "write"),
    "append, O_DIRECT, fdatasync": (os.O_DIRECT, None),
    "fallocate, O_DIRECT, fdatasync": (os.O_DIRECT, "fallocate"),
    "recycled, O_DIRECT, fdatasync": (os.O_DIRECT, "write"),
    "recycled, O_DIRECT, O_DSYNC": (os.O_DIRECT | os.O_DSYNC, "write"),
}


def measure_variant(path, flags, preparation, byte_count):
    """Return CPU and wall microseconds per write, including the file's deletion unless it is recycled."""
    data = mmap.mmap(-1, byte_count)
    data.write(os.urandom(byte_count))
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | flags)
    if preparation == "fallocate":
        os.posix_fallocate(descriptor, 0, WRITE_COUNT * byte_count)
    elif preparation == "write":
        for index in range(WRITE_COUNT):
            os.pwrite(descriptor, data, index * byte_count)
    os.fsync(descriptor)
    start_cpu, start_wall = time.thread_time(), time.perf_counter()
    for index in range(WRITE_COUNT):
        os.pwrite(descriptor, data, index * byte_count)
        if not flags & os.O_DSYNC:
            os.fdatasync(descriptor)
    os.close(descriptor)
    if preparation != "write":
        path.unlink()
    times = time.thread_time() - start_cpu, time.perf_counter() - start_wall
    path.unlink(missing_ok=True)
    return [seconds / WRITE_COUNT * 1e6 for seconds in times]


def main():
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory:
        for byte_count in (16 << 10, 64 << 10, 256 << 10):
            samples = {name: [] for name in VARIANTS}
            for _ in range(5):
                for name, variant in VARIANTS.items():
                    samples[name].append(measure_variant(Path(directory) / "log", *variant, byte_count))
            for name, runs in samples.items():
                cpu, wall = map(statistics.median, zip(*runs, strict=True))
                print(f"{byte_count >> 10:4} KiB  {name:32} {cpu:5.0f} us CPU {wall:6.0f} us wall")


if __name__ == "__main__":
    main()
