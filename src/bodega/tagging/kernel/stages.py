"""The exported functions. Each takes the column count, then its outputs, then its inputs.

A column is one value of a batch. `library.Kernel` gives the shape of each array.
"""

import inspect
from collections.abc import Callable, Sequence

from bodega.tagging.kernel import edwards, field, montgomery, ristretto, sha512
from bodega.tagging.kernel.edwards import (
    TABLE_SIZE,
    WINDOW_BITS,
    WINDOW_COUNT,
    Addend,
    CompletedPoint,
    Point,
    double_point,
    extend_point,
    prepare_addend,
    select_multiple,
)
from bodega.tagging.kernel.field import ENCODING_WORD_COUNT, Element, repeat
from bodega.tagging.kernel.llvm_ir import Array, Function, Index, Module
from bodega.tagging.kernel.targets import GROUP_SIZE, Target
from bodega.tagging.kernel.words import BoundError, Word

COEFFICIENT_WINDOW_COUNT = 8
SCRATCH_ELEMENT_COUNT = 6


def decode_points(count: Index, points: Array, validity: Array, encodings: Array) -> None:
    def decode_column(points: Array, validity: Array, encodings: Array) -> None:
        is_valid, point = ristretto.decode_point(encodings.load_words(ENCODING_WORD_COUNT))
        validity.store_words([is_valid])
        points.store_elements(point)

    _map_columns(count, decode_column, points, validity, encodings)


def encode_points(count: Index, encodings: Array, points: Array) -> None:
    def encode_column(encodings: Array, points: Array) -> None:
        encodings.store_words(ristretto.encode_point(_load_point(points)))

    _map_columns(count, encode_column, encodings, points)


def encode_doubled_points(count: Index, encodings: Array, scratch: Array, points: Array) -> None:
    """Encode twice each point.

    A result that is not on the curve is encoded as zero, and so is the identity, together with the other
    results of its lane. The caller must refuse a batch that has a zero.
    """

    def double_column(column: Index) -> list[Element]:
        doubled = double_point(_load_point(points.skip_columns(column)))
        return [ristretto.compute_doubled_root(doubled), *doubled]

    def encode_column(column: Index, invsqrt: Element, *doubled: Element) -> None:
        point = extend_point(doubled)
        words, mask = ristretto.encode_point(point, invsqrt), edwards.is_on_curve(point).mask
        encodings.skip_columns(column).store_words([word & mask for word in words])

    _map_with_inverses(count, scratch, double_column, encode_column, ristretto.INVSQRT_A_MINUS_D)


def encode_coordinates(
    count: Index, coordinates: Array, v_values: Array, scratch: Array, points: Array
) -> None:
    """Return u and v of four times each element. That has prime order, whichever point represents it."""

    def convert_column(column: Index) -> list[Element]:
        doubled = extend_point(double_point(_load_point(points.skip_columns(column))))
        u, v, denominator = montgomery.convert_from_edwards(double_point(doubled))
        return [denominator, u, v]

    def encode_column(column: Index, inverse: Element, u: Element, v: Element) -> None:
        coordinates.skip_columns(column).store_words(field.pack_limbs((u * inverse).canonical_limbs))
        v_values.skip_columns(column).store_elements([v * inverse])

    _map_with_inverses(count, scratch, convert_column, encode_column)


def run_ladders(count: Index, states: Array, coordinates: Array, swaps: Array) -> None:
    def multiply_column(states: Array, coordinates: Array, swaps: Array) -> None:
        u = field.unpack_words(coordinates.load_words(ENCODING_WORD_COUNT)).operand
        states.store_elements(montgomery.multiply_by_ladder(u, lambda offset: swaps.load_bits(offset, 1)))

    _map_columns(count, multiply_column, states, coordinates, swaps)


def encode_signed_products(
    count: Index, products: Array, validity: Array, scratch: Array, states: Array, coordinates: Array
) -> None:
    """Encode u of each ladder's product, and in the top bit the parity of 2 v v' of point and product.

    A coordinate is valid if it is canonical and not of low order. If all are, a product is zero only if a
    fault has taken it off the curve.
    """

    def validate_column(column: Index) -> list[Element]:
        x, z, next_x, next_z = states.skip_columns(column).load_elements(4)
        denominator = z * next_z
        is_canonical = ristretto.is_canonical(
            coordinates.skip_columns(column).load_words(ENCODING_WORD_COUNT)
        )
        validity.skip_columns(column).store_words([is_canonical & (denominator.is_zero() ^ 1)])
        return [denominator, x * next_z, next_x * z]

    def encode_column(column: Index, inverse: Element, x: Element, next_x: Element) -> None:
        u = field.unpack_words(coordinates.skip_columns(column).load_words(ENCODING_WORD_COUNT))
        product = x * inverse
        v_product = montgomery.compute_v_product(u, product, next_x * inverse)
        expected_square = montgomery.compute_v_squared(u) * montgomery.compute_v_squared(product)
        mask = (-v_product.square()).add_multiple(expected_square, 4).is_zero().mask
        words = field.pack_limbs(product.canonical_limbs)
        words[-1] |= v_product.is_negative().shift_left_wrapping(63)
        products.skip_columns(column).store_words([word & mask for word in words])

    _map_with_inverses(count, scratch, validate_column, encode_column)


def decode_signed_products(
    count: Index, points: Array, validity: Array, products: Array, v_values: Array
) -> None:
    """Invert `encode_signed_products`, given v of each multiplied point. Twice a result is an element."""

    def decode_column(points: Array, validity: Array, products: Array, v_values: Array) -> None:
        *words, last_word = products.load_words(ENCODING_WORD_COUNT)
        words.append(last_word & 2**63 - 1)
        u, [other_v] = field.unpack_words(words), v_values.load_elements(1)
        is_on_curve, v = field.compute_sqrt_ratio(montgomery.compute_v_squared(u), u.make_constant(1))
        validity.store_words([ristretto.is_canonical(words) & is_on_curve & (v.is_zero() ^ 1)])
        v = v.replace_if(((v + v) * other_v).is_negative() ^ (last_word >> 63), -v)
        points.store_elements(extend_point(montgomery.convert_to_edwards(u, v)))

    _map_columns(count, decode_column, points, validity, products, v_values)


def map_to_points(count: Index, points: Array, uniform_words: Array) -> None:
    """Element derivation of RFC 9496, section 4.3.4."""

    def map_column(points: Array, uniform_words: Array) -> None:
        def add_half(index: Index, total: list[Element]) -> CompletedPoint:
            words = uniform_words.skip_rows(index * ENCODING_WORD_COUNT).load_words(ENCODING_WORD_COUNT)
            return _add_to_completed(total, prepare_addend(ristretto.map_to_point(words)))

        points.store_elements(extend_point(repeat(2, add_half, _make_identity(count.function))))

    _map_columns(count, map_column, points, uniform_words)


def multiply_points(count: Index, products: Array, points: Array, scalar: Array) -> None:
    """Multiply every point by one scalar, from its most significant window down."""
    table = count.function.allocate_array(4 * TABLE_SIZE)

    def multiply_column(products: Array, points: Array) -> None:
        _tabulate_multiples(table, _load_point(points))

        def load_addend(window_index: Index) -> Addend:
            window = scalar.view_as_uniform().load_bits(window_index * WINDOW_BITS, WINDOW_BITS)
            return select_multiple(_load_table(table, 4), window)

        products.store_elements(_sum_windows(count.function, WINDOW_COUNT, load_addend))

    _map_columns(count, multiply_column, products, points)


def prepare_addends(count: Index, addends: Array, points: Array) -> None:
    """For points with z = 1, as `decode_points` returns them."""

    def prepare_column(addends: Array, points: Array) -> None:
        addends.store_elements(prepare_addend(_load_point(points))[:3])

    _map_columns(count, prepare_column, addends, points)


def add_base_multiples(count: Index, sums: Array, points: Array, scalars: Array, tables: Array) -> None:
    """Add scalar * B to each point. Column j of table i is the addend (2j + 1) * 2^(i * window_bits) * B."""
    target = count.function.target
    window_bits = target.base_window_bits
    windows_per_word = 64 // window_bits
    tables = Array(count.function, tables.pointer, 2 ** (window_bits - 1))

    def add_column(sums: Array, points: Array, scalars: Array) -> None:
        def add_window(index: Index, total: list[Element]) -> Point:
            offset = index // windows_per_word * 64 + index % windows_per_word * window_bits
            is_negative, column = edwards.split_window(scalars.load_bits(offset, window_bits))
            multiple = tables.skip_elements(index * 3).look_up_elements(3, column)
            addend = edwards.negate_addend_if(is_negative, multiple)
            return extend_point(edwards.add_points(Point(*total), addend))

        sums.store_elements(repeat(target.base_window_count, add_window, _load_point(points), is_hot=True))

    _map_columns(count, add_column, sums, points, scalars)


def combine_points(count: Index, sums: Array, points: Array, coefficients: Array) -> None:
    """Set sums[j] to the sum of coefficients[i] * points[i] over all i = j modulo GROUP_SIZE.

    Each window of the coefficients has its own accumulator, so the doublings are paid once per lane.
    """
    function = count.function
    table = function.allocate_array(4 * TABLE_SIZE)
    accumulators = function.allocate_array(4 * COEFFICIENT_WINDOW_COUNT)

    def combine_lanes(sums: Array, points: Array, coefficients: Array) -> None:
        def clear_accumulator(index: Index) -> None:
            accumulators.skip_elements(index * 4).store_elements(_make_identity(function))

        def add_group(group_index: Index) -> None:
            def add_window(index: Index) -> None:
                accumulator = accumulators.skip_elements(index * 4)
                addend = select_multiple(
                    _load_table(table, 4), windows.load_bits(index * WINDOW_BITS, WINDOW_BITS)
                )
                accumulator.store_elements(_add_to_completed(accumulator.load_elements(4), addend))

            windows = coefficients.skip_columns(group_index * GROUP_SIZE)
            _tabulate_multiples(table, _load_point(points.skip_columns(group_index * GROUP_SIZE)))
            _run_loop(function, COEFFICIENT_WINDOW_COUNT, add_window, is_hot=True)

        def load_addend(index: Index) -> Addend:
            return prepare_addend(extend_point(accumulators.skip_elements(index * 4).load_elements(4)))

        _run_loop(function, COEFFICIENT_WINDOW_COUNT, clear_accumulator)
        _run_loop(function, count // GROUP_SIZE, add_group)
        sums.store_elements(_sum_windows(function, COEFFICIENT_WINDOW_COUNT, load_addend, is_hot=False))

    _map_columns(GROUP_SIZE, combine_lanes, Array(function, sums.pointer, GROUP_SIZE), points, coefficients)


def compress_blocks(count: Index, new_states: Array, states: Array, blocks: Array, constants: Array) -> None:
    def compress_column(new_states: Array, states: Array, blocks: Array) -> None:
        state, block = (
            states.load_words(len(sha512.INITIAL_STATE)),
            blocks.load_words(sha512.BLOCK_WORD_COUNT),
        )
        new_states.store_words(sha512.compress_block(state, block, constants.view_as_uniform().load_word))

    _map_columns(count, compress_column, new_states, states, blocks)


def encode_products(count: Index, products: Array, states: Array) -> None:
    """Encode u of each ladder's product, as X25519 does."""

    def encode_column(products: Array, states: Array) -> None:
        x, z = states.load_elements(2)
        products.store_words(field.pack_limbs((x * field.invert(z)).canonical_limbs))

    _map_columns(count, encode_column, products, states)


def map_to_coordinates(count: Index, coordinates: Array, hashes: Array) -> None:
    """Apply Elligator 2 to the low 254 bits of each hash."""

    def map_column(coordinates: Array, hashes: Array) -> None:
        *words, last_word = hashes.load_words(ENCODING_WORD_COUNT)
        u = montgomery.map_to_coordinate(field.unpack_words([*words, last_word & 2**62 - 1]))
        coordinates.store_words(field.pack_limbs(u.canonical_limbs))

    _map_columns(count, map_column, coordinates, hashes)


# Each stage, and the vectors that it interleaves with five limbs. A square root is one long dependency chain.
STAGES: dict[Callable[..., None], int] = {
    decode_points: 2,
    encode_points: 2,
    encode_doubled_points: 1,
    map_to_points: 2,
    multiply_points: 1,
    prepare_addends: 1,
    add_base_multiples: 1,
    combine_points: 1,
    compress_blocks: 1,
    encode_coordinates: 1,
    run_ladders: 1,
    encode_signed_products: 1,
    decode_signed_products: 2,
    encode_products: 2,
    map_to_coordinates: 2,
}


def generate_module(target: Target) -> str:
    module = Module(target)
    for stage, vector_count in STAGES.items():
        function = Function(module, vector_count if target.limb_count == 5 else 1)
        function.define_exported(stage.__name__, len(inspect.signature(stage).parameters) - 1, stage)
    return module.format_text()


def _run_loop(
    function: Function, count: Index | int, body: Callable[[Index], None], is_hot: bool = False
) -> None:
    def run_body(index: Index, state: list[Word]) -> list[Word]:
        body(index)
        return state

    function.repeat(count, run_body, is_hot=is_hot)


def _map_columns(count: Index | int, body: Callable[..., None], *arrays: Array) -> None:
    function = arrays[0].function
    step = function.lane_count
    _run_loop(function, count // step, lambda index: body(*(a.skip_columns(index * step) for a in arrays)))


def _map_with_inverses(
    count: Index,
    scratch: Array,
    prepare_column: Callable[[Index], list[Element]],
    finish_column: Callable[..., None],
    numerator: int = 1,
) -> None:
    """Pass the results of `prepare_column` to `finish_column`, the first as `numerator` divided by it.

    Each lane needs one inversion (Montgomery's trick), so one zero makes all quotients of its lane zero.
    """
    step, other_count = count.function.lane_count, 0

    def multiply_denominators(index: Index, state: list[Element]) -> list[Element]:
        nonlocal other_count
        denominator, *others = prepare_column(index * step)
        other_count = len(others)
        if 2 + other_count > SCRATCH_ELEMENT_COUNT:
            raise BoundError(f"{other_count=} does not fit in the scratch array")
        scratch.skip_columns(index * step).store_elements([state[0], denominator, *others])
        return [state[0] * denominator]

    def finish_last_column(index: Index, state: list[Element]) -> list[Element]:
        column = count - (index + 1) * step
        earlier_product, denominator, *others = scratch.skip_columns(column).load_elements(2 + other_count)
        finish_column(column, state[0] * earlier_product, *others)
        return [state[0] * denominator]

    [product] = repeat(count // step, multiply_denominators, [field.make_constant(count.function, 1)])
    repeat(count // step, finish_last_column, [field.invert(product) * numerator])


def _load_point(array: Array) -> Point:
    return Point(*array.load_elements(4))


def _load_table(array: Array, coordinate_count: int) -> list[list[Element]]:
    starts = range(0, TABLE_SIZE * coordinate_count, coordinate_count)
    return [array.skip_elements(start).load_elements(coordinate_count) for start in starts]


def _make_identity(function: Function) -> CompletedPoint:
    return CompletedPoint(*(field.make_constant(function, value) for value in (0, 1, 1, 1)))


def _add_to_completed(point: Sequence[Element], addend: Addend) -> CompletedPoint:
    return edwards.add_points(extend_point(point), addend)


def _tabulate_multiples(table: Array, point: Point) -> None:
    def store_multiple(index: Index | int, multiple: Point) -> None:
        table.skip_elements(index * 4).store_elements(list(filter(None, prepare_addend(multiple))))

    def add_twice_the_point(index: Index, previous: list[Element]) -> Point:
        multiple = extend_point(edwards.add_points(Point(*previous), twice_the_point))
        store_multiple(index + 1, multiple)
        return multiple

    store_multiple(0, point)
    twice_the_point = prepare_addend(extend_point(double_point(point)))
    repeat(TABLE_SIZE - 1, add_twice_the_point, point, is_hot=True)


def _sum_windows(
    function: Function, window_count: int, load_addend: Callable[[Index], Addend], is_hot: bool = True
) -> Point:
    """Return the sum of 16^i * load_addend(i), by Horner's rule."""

    def add_window(index: Index, total: list[Element]) -> CompletedPoint:
        total = repeat(WINDOW_BITS, lambda _, point: double_point(extend_point(point)), total, is_hot)
        return _add_to_completed(total, load_addend(window_count - 2 - index))

    top = _add_to_completed(_make_identity(function), load_addend(Index(function, str(window_count - 1))))
    return extend_point(repeat(window_count - 1, add_window, top, is_hot))
