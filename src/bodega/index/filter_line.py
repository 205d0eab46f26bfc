"""Vector operations on one 64-byte line of a blocked Bloom filter.

Word 0 of a line is its header. A key sets one bit in each of the other seven words.
"""

from typing import Any

from llvmlite import ir
from numba import types

from bodega.index.kernel import define_intrinsic

LINE_BYTES = 64

_WORD = ir.IntType(64)
_LINE = ir.VectorType(_WORD, 8)


def _emit_mask(builder: Any, key: Any) -> Any:
    # The keys of a bucket share their top bits; the multiplication moves the other bits there.
    hashed = builder.mul(key, _WORD(0x9E3779B97F4A7C15))
    first_lane = builder.insert_element(_LINE(ir.Undefined), hashed, ir.IntType(32)(0))
    lanes = builder.shuffle_vector(first_lane, first_lane, ir.VectorType(ir.IntType(32), 8)([0] * 8))
    positions = builder.and_(builder.lshr(lanes, _LINE([0, *range(22, 64, 6)])), _LINE([63] * 8))
    return builder.shl(_LINE([0] + [1] * 7), positions)


@define_intrinsic
def add_to_line(typing_context: Any, address: Any, key: Any) -> Any:
    """`add_to_line(address, key)` sets the bits of `key`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = builder.inttoptr(arguments[0], _LINE.as_pointer())
        line = builder.or_(builder.load(pointer, align=1), _emit_mask(builder, arguments[1]))
        builder.store(line, pointer, align=1)

    return types.void(types.int64, types.uint64), generate


@define_intrinsic
def probe_line(typing_context: Any, address: Any, key: Any) -> Any:
    """`probe_line(address, key)` is true if all bits of `key` are set."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        line = builder.load(builder.inttoptr(arguments[0], _LINE.as_pointer()), align=1)
        missing = builder.and_(_emit_mask(builder, arguments[1]), builder.xor(line, _LINE([-1] * 8)))
        lanes = builder.bitcast(builder.icmp_unsigned("!=", missing, _LINE([0] * 8)), ir.IntType(8))
        return builder.icmp_unsigned("==", lanes, ir.IntType(8)(0))

    return types.boolean(types.int64, types.uint64), generate
