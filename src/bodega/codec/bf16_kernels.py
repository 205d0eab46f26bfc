"""Conversions between the bits of BF16 and F32 values, several times as fast as those of ml_dtypes."""

import numpy as np
from numpy.typing import NDArray

from bodega.runtime.kernel_compiler import compile_kernel


@compile_kernel
def widen_bits(source: NDArray[np.uint16], target: NDArray[np.uint32]) -> None:
    for index in range(len(source)):
        target[index] = source[index] << 16


@compile_kernel
def narrow_bits(source: NDArray[np.uint32], target: NDArray[np.uint16]) -> None:
    """Round to the nearest finite value, with ties to even."""
    for index in range(len(source)):
        magnitude = min(np.uint32(source[index] & 0x7FFFFFFF), np.uint32(0x7F7F0000))
        rounded = np.uint32(magnitude + 0x7FFF + (magnitude >> 16 & 1))
        target[index] = np.uint32(rounded | source[index] & 0x80000000) >> 16
