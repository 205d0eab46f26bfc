"""Conversions between F32 and the 16-bit float types, for at most one block, inside other kernels.

An array of any of these types is passed as its bytes and a type code, so each kernel has one signature.
The loops use integer arithmetic, because LLVM's F16 conversions call a library on processors without F16C.
"""

from typing import Any

import numpy as np

from bodega.codec.block_intrinsics import PREFETCH_BLOCKS, cast_pointer, get_pointer, prefetch_block
from bodega.protocol.model.rotated_blocks import ROTATED_BLOCK_ELEMENTS
from bodega.runtime.kernel_compiler import compile_inner_kernel

F32_CODE, _BF16_CODE = 0, 1  # Indexes in `rotation.VALUE_DTYPE_NAMES`.

_PREFETCH_ELEMENTS = PREFETCH_BLOCKS * ROTATED_BLOCK_ELEMENTS
_F16_EXPONENT_OFFSET = (127 - 15) << 23  # The difference of the exponent biases, as bits of an F32.
_U32 = np.uint32  # Numba promotes each result to 64 bits, which would halve the vector width.


@compile_inner_kernel
def _widen_f16(bits: Any) -> Any:
    magnitude = _U32(bits & 0x7FFF)
    subnormal = np.float32(np.float32(np.int32(magnitude)) * np.float32(2.0**-24)).view(_U32)
    offset = _U32(_F16_EXPONENT_OFFSET) if magnitude < _U32(0x7C00) else _U32(2 * _F16_EXPONENT_OFFSET)
    wide_bits = subnormal if magnitude < _U32(0x400) else _U32(_U32(magnitude << 13) + offset)
    return _U32(wide_bits | _U32((bits & 0x8000) << 16))


@compile_inner_kernel
def _narrow_to_f16(bits: Any) -> Any:
    magnitude = min(_U32(bits & 0x7FFFFFFF), _U32(0x477FE000))
    normal = _U32(_U32(magnitude - _F16_EXPONENT_OFFSET + 0xFFF + (magnitude >> 13 & 1)) >> 13)
    # The unit in the last place of 0.5 is the smallest subnormal F16, so this addition does the rounding.
    subnormal = _U32(np.float32(_U32(magnitude).view(np.float32) + np.float32(0.5)).view(_U32) & 0x7FF)
    return _U32((subnormal if magnitude < _U32(0x38800000) else normal) | _U32(bits >> 16 & 0x8000))


@compile_inner_kernel
def _narrow_to_bf16(bits: Any) -> Any:
    magnitude = min(_U32(bits & 0x7FFFFFFF), _U32(0x7F7F0000))
    return _U32(_U32(magnitude + 0x7FFF + (magnitude >> 16 & 1)) | bits & 0x80000000) >> 16


@compile_inner_kernel
def load_values(data: Any, type_code: int, start: int, count: int, buffer: Any) -> Any:
    """Return a pointer to `count` F32 values of `data` from index `start`. 16-bit ones go to `buffer`."""
    if type_code == F32_CODE:
        values = cast_pointer(get_pointer(data, 4 * start), np.float32)
        prefetch_block(values, _PREFETCH_ELEMENTS)
        return values
    source, target = cast_pointer(get_pointer(data, 2 * start), np.uint16), cast_pointer(buffer, _U32)
    prefetch_block(source, _PREFETCH_ELEMENTS)
    if type_code == _BF16_CODE:
        for index in range(count):
            target[index] = _U32(source[index] << 16)
    else:
        for index in range(count):
            target[index] = _widen_f16(source[index])
    return buffer


@compile_inner_kernel
def narrow_values(values: Any, count: int, data: Any, type_code: int, start: int) -> None:
    """Write the nearest finite 16-bit values, with ties to even, to `data` from index `start`."""
    source, target = cast_pointer(values, _U32), cast_pointer(get_pointer(data, 2 * start), np.uint16)
    if type_code == _BF16_CODE:
        for index in range(count):
            target[index] = np.uint16(_narrow_to_bf16(source[index]))
    else:
        for index in range(count):
            target[index] = np.uint16(_narrow_to_f16(source[index]))
