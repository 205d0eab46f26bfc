"""The blocks of `IndexedQueues` by number, in 32 bytes each. A Python object per block takes 128."""

import array
from collections.abc import Sequence
from typing import TypeAlias

import numpy as np
import numpy.typing as npt

from bodega.client.pipeline.record_queue import BLOCK_ENTRY_COUNT, StoredBlock

QueueId: TypeAlias = tuple[int, int]  # A stage and a shard.

_MASK_BYTES = BLOCK_ENTRY_COUNT // 8


class BlockTable:
    """Bit i of a block's mask is set while its entry i is queued."""

    def __init__(self) -> None:
        self.queue_ids: list[QueueId] = []
        self._masks = bytearray()
        self._file_positions = array.array("q")
        self._resident_blocks: dict[int, bytearray] = {}

    def __len__(self) -> int:
        return len(self.queue_ids)

    def add_block(self, queue_id: QueueId) -> int:
        """Return the number of a new block without entries."""
        self.queue_ids.append(queue_id)
        self._masks += bytes(_MASK_BYTES)
        self._file_positions.append(0)
        return len(self.queue_ids) - 1

    def get_data(self, number: int) -> StoredBlock:
        return self._resident_blocks.get(number, self._file_positions[number])

    def set_data(self, number: int, data: StoredBlock) -> None:
        if isinstance(data, bytearray):
            self._resident_blocks[number] = data
        else:
            self._resident_blocks.pop(number, None)
            self._file_positions[number] = data

    def get_mask(self, number: int) -> int:
        return int.from_bytes(self._get_mask_bytes(number), "little")

    def set_mask(self, number: int, mask: int) -> None:
        self._masks[number * _MASK_BYTES : (number + 1) * _MASK_BYTES] = mask.to_bytes(_MASK_BYTES, "little")

    def unpack_masks(self, numbers: Sequence[int]) -> npt.NDArray[np.bool_]:
        masks = b"".join(map(self._get_mask_bytes, numbers))
        return np.unpackbits(np.frombuffer(masks, np.uint8), bitorder="little").view(np.bool_)

    def _get_mask_bytes(self, number: int) -> bytearray:
        return self._masks[number * _MASK_BYTES : (number + 1) * _MASK_BYTES]


def pack_masks(is_queued: npt.NDArray[np.bool_]) -> list[int]:
    """The inverse of `BlockTable.unpack_masks`."""
    data = np.packbits(is_queued, bitorder="little").tobytes()
    starts = range(0, len(data), _MASK_BYTES)
    return [int.from_bytes(data[start : start + _MASK_BYTES], "little") for start in starts]
