"""Reading many byte ranges in one call."""

import os
from typing import Any

import numpy.typing as npt


def read_ranges(
    descriptors: npt.NDArray[Any], offsets: npt.NDArray[Any], lengths: npt.NDArray[Any]
) -> list[bytes]:
    return list(map(os.pread, descriptors.tolist(), lengths.tolist(), offsets.tolist()))
