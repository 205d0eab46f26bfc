"""Reuses the memory of large buffers, because the kernel zeroes each page of a new one."""

import collections
import weakref

import numpy as np
from numpy.typing import NDArray

_MAX_IDLE_BYTES = 128 * 2**20  # Per pool.


class BufferPool:
    """Thread-safe. It keeps up to `max_idle_count` buffers that nothing refers to any more."""

    def __init__(self, max_idle_count: int) -> None:
        self._max_byte_count = _MAX_IDLE_BYTES // max_idle_count
        self._idle_buffers = collections.deque[NDArray[np.uint8]](maxlen=max_idle_count)

    def acquire_buffer(self, byte_count: int) -> memoryview:
        """Return uninitialized memory. It returns to the pool when its last view is deleted."""
        try:
            buffer = self._idle_buffers.pop()
        except IndexError:
            buffer = None
        if buffer is None or len(buffer) != byte_count:
            buffer = np.empty(byte_count, np.uint8)
        # NumPy makes a view of a view refer to the owner directly, except through a memoryview.
        view = np.frombuffer(buffer.data, np.uint8)
        if byte_count <= self._max_byte_count:
            weakref.finalize(view, self._idle_buffers.append, buffer)
        return view.data
