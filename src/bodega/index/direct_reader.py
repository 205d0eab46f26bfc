"""Batches of O_DIRECT reads through Linux AIO: one system call submits hundreds of them."""

import ctypes
import errno
import mmap
import os
import platform
import weakref
from collections.abc import Callable

import numpy as np
import numpy.typing as npt

from bodega.protocol.errors import CorruptionError, InputError

IntegerArray = npt.NDArray[np.int64]

QUEUE_DEPTH = 512
_ALIGNMENT = 4096
# io_setup, io_destroy, io_submit and io_getevents, which the C library does not wrap.
_SYSTEM_CALL_NUMBERS = {"x86_64": (206, 207, 209, 208), "aarch64": (0, 1, 2, 4)}
_LIBC = ctypes.CDLL(None, use_errno=True)


def _call_kernel(*arguments: int) -> int:
    while (result := int(_LIBC.syscall(*map(ctypes.c_long, arguments)))) < 0:
        if (code := ctypes.get_errno()) != errno.EINTR:
            raise OSError(code, f"Linux AIO, which direct_reads needs, failed: {os.strerror(code)}")
    return result


class DirectReader:
    """For one thread at a time. It blocks, as does dropping it. Do not use it again after an error."""

    def __init__(self) -> None:
        if platform.machine() not in _SYSTEM_CALL_NUMBERS:
            raise InputError(f"direct_reads is not supported on {platform.machine()}")
        self._setup, self._destroy, self._submit, self._get_events = _SYSTEM_CALL_NUMBERS[platform.machine()]
        self._context = 0
        self._buffer = np.empty(0, np.uint8)
        self.report_progress: Callable[[], None] = lambda: None  # Called after each group of reads.
        self._acquire_context()

    def _acquire_context(self) -> bool:
        """Return False while the machine's contexts, which `fs.aio-max-nr` limits, are all in use."""
        if not self._context:
            context = ctypes.c_long(0)
            try:
                _call_kernel(self._setup, QUEUE_DEPTH, ctypes.addressof(context))
            except BlockingIOError:
                return False
            self._context = context.value
            # Runs before the buffer is freed, and waits for the reads that are still in flight.
            weakref.finalize(self, _call_kernel, self._destroy, self._context)
        return True

    def read_ranges(
        self, descriptors: IntegerArray, offsets: IntegerArray, sizes: IntegerArray
    ) -> IntegerArray:
        """Read at most `QUEUE_DEPTH` ranges, and return their addresses, valid until the next call."""
        read_count = len(offsets)
        skipped_bytes = offsets % _ALIGNMENT
        aligned_sizes = (skipped_bytes + sizes + _ALIGNMENT - 1) & -_ALIGNMENT
        ends = aligned_sizes.cumsum()
        if ends[-1] + _ALIGNMENT > len(self._buffer):  # Kernels read a few bytes beyond a range.
            self._buffer = np.frombuffer(mmap.mmap(-1, 2 * int(ends[-1]), mmap.MAP_PRIVATE), np.uint8)
        requests = np.zeros((read_count, 8), np.int64)  # struct iocb; opcode 0 is a read.
        requests[:, 0] = np.arange(read_count)  # Comes back in the event.
        requests[:, 2] = descriptors << 32
        requests[:, 3] = self._buffer.ctypes.data + ends - aligned_sizes
        requests[:, 4] = aligned_sizes
        requests[:, 5] = offsets - skipped_bytes
        if self._acquire_context():
            read_sizes = self._read_concurrently(requests)
        else:
            read_sizes = np.array(
                [
                    os.preadv(descriptor, [self._buffer[end - size : end].data], offset)
                    for descriptor, end, size, offset in zip(
                        descriptors, ends, aligned_sizes, requests[:, 5], strict=True
                    )
                ]
            )
        if (read_sizes < skipped_bytes + sizes).any():
            raise CorruptionError("a run file ends inside a bucket")
        self.report_progress()
        return requests[:, 3] + skipped_bytes

    def _read_concurrently(self, requests: IntegerArray) -> IntegerArray:
        """Return the number of bytes that each request has read."""
        read_count = len(requests)
        pointers = requests.ctypes.data + requests.strides[0] * np.arange(read_count)
        while len(pointers):
            pointers = pointers[
                _call_kernel(self._submit, self._context, len(pointers), pointers.ctypes.data) :
            ]
        events = pending = np.empty((read_count, 4), np.int64)  # struct io_event
        while count := len(pending):
            pending = pending[
                _call_kernel(self._get_events, self._context, count, count, pending.ctypes.data, 0) :
            ]
        if (code := -int(events[:, 2].min())) > 0:
            raise OSError(code, f"a direct read of a run file failed: {os.strerror(code)}")
        read_sizes: IntegerArray = events[events[:, 0].argsort(), 2]
        return read_sizes
