"""Page-aligned buffers that are reused, because faulting in new pages costs more than filling them."""

import bisect
import collections
import weakref
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    import numpy as np
    import numpy.typing as npt

ALIGNMENT_BYTES = 4096  # Sufficient for O_DIRECT.

# Each fits a payload whose size is a power of two, with the rest of its frame.
_CAPACITIES = tuple(2**exponent + 2**16 for exponent in range(16, 23))
_MAX_FREE_BYTES_PER_CAPACITY = 40 * 2**20
_MAX_FREE_BUFFERS_PER_CAPACITY = 32


class BufferPool:
    """A buffer returns to the pool when its last view is deleted, in any thread."""

    def __init__(self) -> None:
        self._free_buffers: dict[int, collections.deque[npt.NDArray[np.uint8]]] = {
            capacity: collections.deque(
                maxlen=min(_MAX_FREE_BUFFERS_PER_CAPACITY, _MAX_FREE_BYTES_PER_CAPACITY // capacity)
            )
            for capacity in _CAPACITIES
        }

    def allocate_buffer(self, byte_count: int) -> memoryview:
        """Return `byte_count` writable, uninitialized bytes at a multiple of ALIGNMENT_BYTES."""
        if byte_count > _CAPACITIES[-1]:
            return _allocate_aligned_array(byte_count).data
        capacity = _CAPACITIES[bisect.bisect_left(_CAPACITIES, byte_count)]
        free_buffers = self._free_buffers[capacity]
        try:
            buffer = free_buffers.pop()
        except IndexError:
            buffer = _allocate_aligned_array(capacity)
        exported_array = buffer[:byte_count]
        weakref.finalize(exported_array, free_buffers.append, buffer)
        return exported_array.data


def _allocate_aligned_array(byte_count: int) -> "npt.NDArray[np.uint8]":
    import numpy as np  # Late, to keep the lease renewal process small.

    array = np.empty(byte_count + ALIGNMENT_BYTES, np.uint8)
    start = -array.ctypes.data % ALIGNMENT_BYTES
    return array[start : start + byte_count]
