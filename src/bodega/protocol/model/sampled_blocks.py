"""The format of a sampled update, which has only some of its rotated blocks (journal/sampled-uploads.md).

The blocks of a tensor form *groups* of `divisor` consecutive ones. The update has one block of each group,
with its scale multiplied by `divisor`, and the others decode to 0. The block of group g has the index

    g * divisor + (offset + SHIFTS[(crc32(name) + g) % SHIFT_PERIOD_GROUPS]) % divisor

An index beyond the tensor's end has a block of zeros. The `divisor` offsets cover each block exactly once.
"""

import hashlib
from typing import NamedTuple

SAMPLE_DIVISORS = (1, 2, 4, 8, 16, 32)
# With a constant shift, an update would have the same columns of every row of a matrix.
SHIFT_PERIOD_GROUPS = 1021
SHIFTS = hashlib.shake_128(b"sampled-uploads").digest(SHIFT_PERIOD_GROUPS)


class Sampling(NamedTuple):
    divisor: int  # One of SAMPLE_DIVISORS.
    offset: int  # At least 0, and below `divisor`.


UNSAMPLED = Sampling(1, 0)


def count_groups(item_count: int, group_size: int) -> int:
    return -(-item_count // group_size)
