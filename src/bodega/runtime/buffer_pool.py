"""Page-aligned buffers that are reused, because faulting in new pages costs more than filling them."""

import collections
import weakref
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    import numpy as np
    import numpy.typing as npt

ALIGNMENT_BYTES = 4096  # Sufficient for O_DIRECT.

_SIZE_STEP_BYTES = 2**17
_MAX_POOLED_BUFFER_BYTES = 9 * _SIZE_STEP_BYTES  # Fits a chunk of a blob with its frame.
_MAX_FREE_BUFFERS_PER_SIZE = 32


class BufferPool:
    """A buffer returns to the pool when its last view is deleted, in any thread."""

    def __init__(self) -> None:
        self._free_buffers: dict[int, collections.deque[npt.NDArray[np.uint8]]] = {
            capacity: collections.deque(maxlen=_MAX_FREE_BUFFERS_PER_SIZE)
            for capacity in range(_SIZE_STEP_BYTES, _MAX_POOLED_BUFFER_BYTES + 1, _SIZE_STEP_BYTES)
        }

    def allocate_buffer(self, byte_count: int) -> memoryview:
        """Return `byte_count` writable, uninitialized bytes at a multiple of ALIGNMENT_BYTES."""
        capacity = byte_count + -byte_count % _SIZE_STEP_BYTES
        if (free_buffers := self._free_buffers.get(capacity)) is None:
            return _allocate_aligned_array(byte_count).data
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
