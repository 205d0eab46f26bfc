"""LLVM vector code for one rotated block, which it holds as 16 vectors of 16 values.

With AVX-512 a block stays in registers from its load to its store. LLVM splits the vectors for other
processors. No operation has a fast-math flag and sums have a fixed order, so all give the same bits.
"""

import functools
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from bodega.protocol.model.rotated_blocks import (
    MAX_SCALE,
    MIN_SCALE,
    PLANE_BYTES,
    ROTATED_BLOCK_ELEMENTS,
    SCALE_BYTES,
)
from bodega.runtime.kernel_compiler import define_intrinsic, emit_prefetch

PREFETCH_BLOCKS = 4

_LANE_COUNT = 16
_VECTOR_COUNT = ROTATED_BLOCK_ELEMENTS // _LANE_COUNT
_STRIDES = (1, 2, 4, 8)  # Of the butterflies, between lanes and between vectors.
_FLOAT, _INT32, _INT64 = ir.FloatType(), ir.IntType(32), ir.IntType(64)
_FLOATS, _INTEGERS = ir.VectorType(_FLOAT, _LANE_COUNT), ir.VectorType(_INT32, _LANE_COUNT)
_MASK, _MASK_WORD = ir.VectorType(ir.IntType(1), _LANE_COUNT), ir.IntType(_LANE_COUNT)
_EXPONENT_BITS = 0x7F800000
_EXPONENT_UNIT = 0x00800000


def _list_pointers(builder: Any, pointer: Any, element_type: Any) -> list[Any]:
    first = builder.bitcast(pointer, element_type.as_pointer())
    return [builder.gep(first, [_INT32(index)]) for index in range(_VECTOR_COUNT)]


def _load_vectors(builder: Any, pointer: Any) -> list[Any]:
    return [builder.load(address, align=1) for address in _list_pointers(builder, pointer, _FLOATS)]


def _load_masks(builder: Any, plane: Any) -> list[Any]:
    addresses = _list_pointers(builder, plane, _MASK_WORD)
    return [builder.bitcast(builder.load(address, align=1), _MASK) for address in addresses]


def _get_plane(builder: Any, block: Any, plane_index: Any) -> Any:
    return builder.gep(
        block, [builder.add(builder.mul(plane_index, _INT64(PLANE_BYTES)), _INT64(SCALE_BYTES))]
    )


def _broadcast_scalar(builder: Any, scalar: Any) -> Any:
    vector = builder.insert_element(ir.VectorType(scalar.type, _LANE_COUNT)(ir.Undefined), scalar, _INT32(0))
    return builder.shuffle_vector(vector, vector, _INTEGERS(0))


def _call_intrinsic(builder: Any, name: str, *vectors: Any) -> Any:
    function_type = ir.FunctionType(_FLOATS, [_FLOATS] * len(vectors))
    function = cgutils.get_or_insert_function(builder.module, function_type, f"llvm.{name}.v{_LANE_COUNT}f32")
    return builder.call(function, vectors)


def _select_extreme(builder: Any, operator: str, left: Any, right: Any) -> Any:
    """Return the maximum for the operator ">", and the minimum for "<". For a NaN, return `right`."""
    compare = builder.fcmp_ordered if left.type == _FLOATS else builder.icmp_signed
    return builder.select(compare(operator, left, right), left, right)


def _clamp_vector(builder: Any, vector: Any, minimum: Any, maximum: Any) -> Any:
    return _select_extreme(builder, "<", _select_extreme(builder, ">", vector, minimum), maximum)


def _swap_lanes(builder: Any, vector: Any, stride: int) -> Any:
    return builder.shuffle_vector(vector, vector, _INTEGERS([lane ^ stride for lane in range(_LANE_COUNT)]))


def _reduce_vectors(builder: Any, combine: Callable[[Any, Any], Any], vectors: list[Any]) -> Any:
    """Combine all values as a balanced tree, and return the result in every lane."""
    while len(vectors) > 1:
        vectors = list(map(combine, vectors[::2], vectors[1::2]))
    [result] = vectors
    for stride in _STRIDES:
        result = combine(result, _swap_lanes(builder, result, stride))
    return result


def _compute_inner_product(builder: Any, left: list[Any], right: list[Any]) -> Any:
    return _reduce_vectors(builder, builder.fadd, list(map(builder.fmul, left, right)))


def _apply_signs(builder: Any, vectors: list[Any], plane: Any) -> list[Any]:
    return list(map(builder.select, _load_masks(builder, plane), map(builder.fneg, vectors), vectors))


def _apply_hadamard(builder: Any, vectors: list[Any]) -> list[Any]:
    for stride in _STRIDES:
        # A product with 1 or -1 is exact, so the result is the same whether or not fmuladd is fused.
        signs = _FLOATS([-1.0 if lane & stride else 1.0 for lane in range(_LANE_COUNT)])
        vectors = [
            _call_intrinsic(builder, "fmuladd", vector, signs, _swap_lanes(builder, vector, stride))
            for vector in vectors
        ]
        vectors = [
            (builder.fsub if index & stride else builder.fadd)(vectors[index ^ stride], vector)
            for index, vector in enumerate(vectors)
        ]
    return vectors


def _apply_inner_rotation(builder: Any, vectors: list[Any], inner_signs: Any) -> list[Any]:
    """This is symmetric, and applying it twice multiplies by ROTATED_BLOCK_ELEMENTS squared."""
    return _apply_hadamard(builder, _apply_signs(builder, _apply_hadamard(builder, vectors), inner_signs))


def _store_mask(
    builder: Any, differences: list[Any], minuends: list[Any], only_zeros: Any, plane: Any
) -> Any:
    """Set the bit of each nonzero difference, and with `only_zeros` of each nonzero minuend. Count them."""
    minuend_bits = _broadcast_scalar(builder, builder.sext(only_zeros, _INT32))
    counts = _INTEGERS(0)
    for index, address in enumerate(_list_pointers(builder, plane, _MASK_WORD)):
        difference, minuend = (builder.bitcast(part[index], _INTEGERS) for part in (differences, minuends))
        bits = builder.or_(difference, builder.and_(minuend, minuend_bits))
        mask = builder.fcmp_unordered("!=", builder.bitcast(bits, _FLOATS), _FLOATS(0))
        builder.store(builder.bitcast(mask, _MASK_WORD), address, align=1)
        counts = builder.add(counts, builder.zext(mask, _INTEGERS))
    return builder.extract_element(_reduce_vectors(builder, builder.add, [counts]), _INT32(0))


def _emit_encoding(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
    minuend, subtrahend, value_count, block, bit_count, inner_signs, outer_signs, *options = arguments
    steps, is_unbiased, masks_only_zeros = options
    minuends = _load_vectors(builder, minuend)
    vectors = list(map(builder.fsub, minuends, _load_vectors(builder, subtrahend)))
    # The levels of an unmasked block overwrite the mask.
    last_plane = _get_plane(builder, block, builder.sub(bit_count, _INT64(1)))
    set_count = _store_mask(builder, vectors, minuends, masks_only_zeros, last_plane)
    is_masked = builder.and_(
        builder.icmp_signed("<", set_count, value_count), builder.icmp_signed(">", bit_count, _INT64(1))
    )
    bit_count = builder.sub(bit_count, builder.zext(is_masked, _INT64))
    step = builder.load(builder.gep(steps, [bit_count]))
    # Dividing by a power of two near the largest magnitude keeps the squares within the range of F32.
    exponents = [
        builder.and_(builder.bitcast(vector, _INTEGERS), _INTEGERS(_EXPONENT_BITS)) for vector in vectors
    ]
    max_exponent = _reduce_vectors(builder, functools.partial(_select_extreme, builder, ">"), exponents)
    exponent = _clamp_vector(
        builder, max_exponent, _INTEGERS(_EXPONENT_UNIT), _INTEGERS(253 * _EXPONENT_UNIT)
    )
    reciprocal = builder.bitcast(builder.sub(_INTEGERS(254 * _EXPONENT_UNIT), exponent), _FLOATS)
    vectors = [builder.fmul(vector, reciprocal) for vector in vectors]
    square_sum = _compute_inner_product(builder, vectors, vectors)
    rotated = _apply_inner_rotation(builder, _apply_signs(builder, vectors, outer_signs), inner_signs)
    deviation = _call_intrinsic(builder, "sqrt", builder.fmul(square_sum, _FLOATS(ROTATED_BLOCK_ELEMENTS)))
    inverse_step = builder.fdiv(_FLOATS(1), builder.fmul(deviation, _broadcast_scalar(builder, step)))
    levels = _store_levels(
        builder, [builder.fmul(vector, inverse_step) for vector in rotated], block, bit_count
    )
    product = _compute_inner_product(builder, levels, rotated)
    decoded_square_sum = builder.fmul(
        _compute_inner_product(builder, levels, levels), _FLOATS(ROTATED_BLOCK_ELEMENTS**2)
    )
    scale = builder.fdiv(
        builder.select(is_unbiased, square_sum, product),
        builder.select(is_unbiased, product, decoded_square_sum),
    )
    scale = builder.fmul(scale, builder.bitcast(exponent, _FLOATS))
    is_normal = builder.fcmp_ordered(">=", scale, _FLOATS(MIN_SCALE))  # False for the 0 / 0 of a zero block.
    scale = _select_extreme(builder, "<", scale, _FLOATS(MAX_SCALE))
    scale = builder.select(is_normal, builder.select(is_masked, builder.fneg(scale), scale), _FLOATS(0))
    is_finite = builder.icmp_signed("!=", max_exponent, _INTEGERS(_EXPONENT_BITS))
    scale = builder.extract_element(builder.select(is_finite, scale, _FLOATS(float("nan"))), _INT32(0))
    builder.store(scale, builder.bitcast(block, _FLOAT.as_pointer()), align=1)


def _store_levels(builder: Any, positions: list[Any], block: Any, bit_count: Any) -> list[Any]:
    """Write the planes of `positions`, which are in units of the quantizer's step, and return the levels."""
    half_count = _broadcast_scalar(
        builder, builder.lshr(builder.shl(_INT32(1), builder.trunc(bit_count, _INT32)), _INT32(1))
    )
    limit = builder.sitofp(half_count, _FLOATS)
    minimum, maximum = builder.fneg(limit), builder.fsub(limit, _FLOATS(1))
    floors = [
        _call_intrinsic(builder, "floor", _clamp_vector(builder, vector, minimum, maximum))
        for vector in positions
    ]
    codes = [builder.add(builder.fptosi(vector, _INTEGERS), half_count) for vector in floors]
    with cgutils.for_range(builder, bit_count) as loop:
        bit = _broadcast_scalar(builder, builder.shl(_INT32(1), builder.trunc(loop.index, _INT32)))
        addresses = _list_pointers(builder, _get_plane(builder, block, loop.index), _MASK_WORD)
        for vector, address in zip(codes, addresses, strict=True):
            mask = builder.icmp_signed("!=", builder.and_(vector, bit), _INTEGERS(0))
            builder.store(builder.bitcast(mask, _MASK_WORD), address, align=1)
    return [_call_intrinsic(builder, "fmuladd", vector, _FLOATS(2), _FLOATS(1)) for vector in floors]


def _load_levels(builder: Any, block: Any, bit_count: Any) -> list[Any]:
    """Apply Horner's rule from the highest plane down."""
    variables = [cgutils.alloca_once_value(builder, _FLOATS(0)) for _ in range(_VECTOR_COUNT)]
    with cgutils.for_range(builder, bit_count) as loop:
        plane = _get_plane(builder, block, builder.sub(builder.sub(bit_count, _INT64(1)), loop.index))
        for variable, mask in zip(variables, _load_masks(builder, plane), strict=True):
            term = builder.select(mask, _FLOATS(1), _FLOATS(-1))
            builder.store(
                _call_intrinsic(builder, "fmuladd", builder.load(variable), _FLOATS(2), term), variable
            )
    return list(map(builder.load, variables))


def _emit_decoding(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
    block, addend, target, bit_count, inner_signs, outer_signs, factor = arguments
    scale = builder.load(builder.bitcast(block, _FLOAT.as_pointer()), align=1)
    is_masked = builder.fcmp_ordered("<", scale, _FLOAT(0))
    bit_count = builder.sub(bit_count, builder.zext(is_masked, _INT64))
    levels = _load_levels(builder, block, bit_count)
    integers = _apply_signs(builder, _apply_inner_rotation(builder, levels, inner_signs), outer_signs)
    scale = builder.select(is_masked, builder.fneg(scale), scale)
    scale = _broadcast_scalar(builder, builder.fmul(scale, factor))
    sources, targets = (_list_pointers(builder, pointer, _FLOATS) for pointer in (addend, target))

    def store_sums(vectors: list[Any]) -> None:
        for vector, source, address in zip(vectors, sources, targets, strict=True):
            values = builder.fadd(builder.fmul(vector, scale), _FLOATS(0))
            builder.store(builder.fadd(builder.load(source, align=1), values), address, align=1)

    with builder.if_else(is_masked, likely=False) as (masked_branch, unmasked_branch):
        with masked_branch:
            masks = _load_masks(builder, _get_plane(builder, block, bit_count))
            store_sums(list(map(builder.select, masks, integers, [_FLOATS(0)] * _VECTOR_COUNT)))
        with unmasked_branch:
            store_sums(integers)


@define_intrinsic
def encode_block(
    typing_context: Any,
    minuend: Any,
    subtrahend: Any,
    value_count: Any,
    block: Any,
    bit_count: Any,
    inner_signs: Any,
    outer_signs: Any,
    steps: Any,
    is_unbiased: Any,
    masks_only_zeros: Any,
) -> Any:
    """Write the block of `minuend - subtrahend`, which have `value_count` values and then zeros.

    Values, block, signs and `steps`, the quantizer's steps by bit count, are pointers.
    """
    options = steps, types.boolean, types.boolean
    signature = types.void(
        minuend, subtrahend, types.int32, block, types.int64, inner_signs, outer_signs, *options
    )
    return signature, _emit_encoding


@define_intrinsic
def decode_block(
    typing_context: Any,
    block: Any,
    addend: Any,
    target: Any,
    bit_count: Any,
    inner_signs: Any,
    outer_signs: Any,
    factor: Any,
) -> Any:
    """Write `addend` plus the values of `block` to `target`. Values, block and signs are pointers."""
    return types.void(
        block, addend, target, types.int64, inner_signs, outer_signs, types.float32
    ), _emit_decoding


@define_intrinsic
def get_pointer(typing_context: Any, array: Any, index: Any) -> Any:
    """`get_pointer(array, index)` points to an element of the flattened array, and counts no reference."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.gep(context.make_array(array)(context, builder, arguments[0]).data, [arguments[1]])

    return types.CPointer(array.dtype)(array, types.int64), generate


@define_intrinsic
def cast_pointer(typing_context: Any, pointer: Any, scalar_type: Any) -> Any:
    """`cast_pointer(pointer, np.uint16)` points to the same address, with that element type."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.bitcast(arguments[0], context.get_value_type(signature.return_type))

    return types.CPointer(scalar_type.instance_type)(pointer, scalar_type), generate


@define_intrinsic
def prefetch_block(typing_context: Any, values: Any, offset: Any) -> Any:
    """Start loading the block that is `offset` values after the pointer `values`. This never faults.

    A block takes more instructions than the processor looks ahead, so each would otherwise wait for memory.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = builder.gep(arguments[0], [arguments[1]])
        line_count = _VECTOR_COUNT * values.dtype.bitwidth // 32
        for address in _list_pointers(builder, pointer, _FLOATS)[:line_count]:
            emit_prefetch(builder, address)

    return types.void(values, types.int64), generate


@define_intrinsic
def allocate_block(typing_context: Any) -> Any:
    """`allocate_block()` points to ROTATED_BLOCK_ELEMENTS zeros on the kernel's stack."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        zeros = cgutils.alloca_once(builder, ir.ArrayType(_FLOATS, _VECTOR_COUNT), zfill=True)
        return builder.bitcast(zeros, _FLOAT.as_pointer())

    return types.CPointer(types.float32)(), generate
