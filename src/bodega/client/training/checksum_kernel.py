"""Computes the checksums and samples of many tensors in host memory with one call. It loads Numba."""

from typing import Any

import numba
import numpy as np
from numpy.typing import NDArray

from bodega.runtime.kernel_compiler import compile_kernel, define_intrinsic


@define_intrinsic
def _cast_to_pointer(typing_context: Any, address: Any) -> Any:
    def emit_cast(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(numba.types.voidptr))

    return numba.types.voidptr(address), emit_cast


@compile_kernel
def scan_memory(
    addresses: NDArray[np.int64],
    value_counts: NDArray[np.int64],
    multipliers: NDArray[np.int64],
    sample_stride: int,
    checksums: NDArray[np.int64],
    samples: NDArray[Any],
) -> None:
    """Fill `samples`, and `checksums` unless it is empty, as checksums.py defines them.

    Each address has contiguous values of the width of `samples`, whose dtype is a signed integer.
    """
    for row in range(len(addresses)):
        value_count = value_counts[row]
        values = numba.carray(_cast_to_pointer(addresses[row]), value_count, samples.dtype)
        if len(checksums):
            checksum = 0
            if value_count <= len(multipliers):
                for index in range(value_count):
                    checksum += values[index] * multipliers[index]
            else:
                block_length = 2
                while block_length <= value_count // len(multipliers):
                    block_length *= 2
                for block_index in range(-(-value_count // block_length)):
                    block, block_sum = values[block_index * block_length :][:block_length], 0
                    for index in range(len(block)):
                        block_sum += block[index]
                    checksum += samples.dtype.type(block_sum) * multipliers[block_index]
            checksums[row] = checksum
        index, stride = 0, sample_stride % max(value_count, 1)
        for column in range(samples.shape[1]):
            samples[row, column] = values[index]
            index += stride - value_count * (index + stride >= value_count)
