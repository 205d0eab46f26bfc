"""The decorators and primitives that the Numba kernels of the index and the shards share."""

from typing import Any

import numpy as np
import numpy.typing as npt
from llvmlite import ir
from numba import types

from bodega.runtime.kernel_compiler import compile_inner_kernel as compile_inner_kernel
from bodega.runtime.kernel_compiler import compile_kernel as compile_kernel
from bodega.runtime.kernel_compiler import define_intrinsic as define_intrinsic
from bodega.runtime.kernel_compiler import emit_prefetch

WordArray = npt.NDArray[np.uint64]

_INT64 = ir.IntType(64)
_BYTE_POINTER = ir.IntType(8).as_pointer()


def view_read_only(array: WordArray) -> WordArray:
    """Return `array` as contiguous and read-only, so that a kernel needs only one signature."""
    flags = array.flags
    if flags.c_contiguous and not flags.writeable:
        return array
    view = np.ascontiguousarray(array).view()
    view.setflags(write=False)
    return view


@define_intrinsic
def prefetch(typing_context: Any, array: Any, index: Any) -> Any:
    """`prefetch(array, index)` starts loading `array[index]` (a row, if 2-D) into the CPU cache."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        structure = context.make_array(array)(context, builder, arguments[0])
        offset = builder.mul(arguments[1], builder.extract_value(structure.strides, 0))
        emit_prefetch(builder, builder.gep(builder.bitcast(structure.data, _BYTE_POINTER), [offset]))

    return types.void(array, types.int64), generate


@define_intrinsic
def prefetch_address(typing_context: Any, address: Any) -> Any:
    """`prefetch_address(address)` starts loading one cache line. It never faults."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        emit_prefetch(builder, builder.inttoptr(arguments[0], _BYTE_POINTER))

    return types.void(types.int64), generate


@define_intrinsic
def load_word(typing_context: Any, address: Any) -> Any:
    """`load_word(address)` reads a uint64 at any alignment."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(builder.inttoptr(arguments[0], _INT64.as_pointer()), align=1)

    return types.uint64(types.int64), generate


@define_intrinsic
def store_word(typing_context: Any, address: Any, word: Any) -> Any:
    """`store_word(address, word)` writes a uint64 at any alignment."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        builder.store(arguments[1], builder.inttoptr(arguments[0], _INT64.as_pointer()), align=1)

    return types.void(types.int64, types.uint64), generate


@define_intrinsic
def fold_product(typing_context: Any, left: Any, right: Any) -> Any:
    """`fold_product(left, right)` is the XOR of the two halves of the 128-bit product."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        wide = ir.IntType(128)
        product = builder.mul(builder.zext(arguments[0], wide), builder.zext(arguments[1], wide))
        return builder.trunc(builder.xor(product, builder.lshr(product, wide(64))), _INT64)

    return types.uint64(types.uint64, types.uint64), generate


@define_intrinsic
def count_trailing_zeros(typing_context: Any, word: Any) -> Any:
    """`count_trailing_zeros(word)` is 64 for 0."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.cttz(arguments[0], ir.IntType(1)(0))

    return types.uint64(types.uint64), generate


MIX_MULTIPLIER = 0xD6E8FEB86659FD93


@define_intrinsic
def mix_word(typing_context: Any, word: Any) -> Any:
    """`mix_word(word)` is a bijective hash: three 32-bit xorshifts around two multiplications."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        value = arguments[0]
        for _ in range(2):
            value = builder.mul(builder.xor(value, builder.lshr(value, _INT64(32))), _INT64(MIX_MULTIPLIER))
        return builder.xor(value, builder.lshr(value, _INT64(32)))

    return types.uint64(types.uint64), generate
