"""Memory that is reused, because the first write to a fresh page costs more than the work done in it."""

import numpy as np
import numpy.typing as npt

from bodega.index.kernel import WordArray


class ScratchBuffer:
    """Each call returns uninitialized memory that overlaps the previous result."""

    def __init__(self) -> None:
        self._bytes = np.empty(0, np.uint8)

    def get_bytes(self, size: int) -> npt.NDArray[np.uint8]:
        if size > len(self._bytes):
            self._bytes = np.empty(size + size // 8, np.uint8)
        return self._bytes[:size]

    def get_rows(self, row_count: int, word_count: int) -> WordArray:
        return self.get_bytes(8 * row_count * word_count).view(np.uint64).reshape(row_count, word_count)
