"""The field's arithmetic on five signed limbs in doubles, with the radix 2^51.

A sum with 3 * 2^102 is rounded to a multiple of 2^51. So one fused multiply-add gives the high half of a
product, and a second one the exact rest (Emmart, Zheng and Weems, 2018). Here the first one also adds up
the high halves of a column.
"""

import functools
import operator
from collections.abc import Sequence
from fractions import Fraction

from bodega.tagging.kernel.doubles import Double, convert_to_integer
from bodega.tagging.kernel.targets import FOLD_FACTOR, P
from bodega.tagging.kernel.words import Backend, Word

_LIMB_COUNT = 5
_RADIX = 2**51
_ROUNDING_OFFSET = 3 * 2**102
_MAX_ROUNDED_MAGNITUDE = 2**102  # Of a sum that is added to it, or the spacing of the doubles changes.


def make_constant_limbs(backend: Backend, value: int) -> list[Word]:
    centering = sum(_RADIX**index * _RADIX // 2 for index in range(_LIMB_COUNT))
    limbs = backend.target.split_limbs((value + centering) % P)
    return [Double.from_constant(backend, limb - _RADIX // 2).convert_to_limb() for limb in limbs]


def add_limbs(a: Word, b: Word) -> Word:
    return (Double.from_limb(a) + Double.from_limb(b)).convert_to_limb()


def subtract_limbs(a: Word, b: Word) -> Word:
    return (Double.from_limb(a) - Double.from_limb(b)).convert_to_limb()


def carry_limbs(limbs: Sequence[Word]) -> list[Word]:
    values = list(map(Double.from_limb, limbs))
    excesses = list(map(_round_negated, values))
    return _add_carries(list(map(operator.add, values, excesses)), excesses)


def sum_terms(a: list[Word], b: list[Word], terms: list[tuple[int, int, int]]) -> list[Word]:
    """Return the carried sum of factor * a[i] * b[j] over all (i, j, factor), for factors of 1 and 2."""
    make_constant = functools.partial(Double.from_constant, a[0].backend)
    left, right = list(map(Double.from_limb, a)), list(map(Double.from_limb, b))
    scaled_left = {1: left, 2: [limb + limb for limb in left]}
    inverse_radix = make_constant(Fraction(1, _RADIX))
    columns, high = [], None
    for k in range(2 * _LIMB_COUNT - 1):
        products = [(scaled_left[factor][i], right[j]) for i, j, factor in terms if i + j == k]
        # The last column's high half is even, or its fold into the largest column could need 54 bits.
        offset = 2 * _ROUNDING_OFFSET if k == 2 * _LIMB_COUNT - 2 else _ROUNDING_OFFSET
        column, high = _sum_column(products, high, offset)
        columns.append(column)
    assert high is not None
    columns.append(make_constant(-high.form.center // _RADIX).add_product(high, inverse_radix))
    return _carry_sum(columns[:_LIMB_COUNT], columns[_LIMB_COUNT:], FOLD_FACTOR)


def add_multiple(a: list[Word], b: list[Word], factor: int) -> list[Word]:
    return _carry_sum(list(map(Double.from_limb, a)), list(map(Double.from_limb, b)), factor)


def _carry_sum(a: list[Double], b: list[Double], factor: int) -> list[Word]:
    """Return a + factor * b. The sum of two limbs need not be a double: only its excess is taken from it."""
    constant, remainders, excesses = Double.from_constant(a[0].bits.backend, factor), [], []
    for addend, multiplicand in zip(a, b, strict=True):
        excesses.append(_round_negated(addend.add_product_rounding(multiplicand, constant)))
        remainders.append(excesses[-1].add_product(multiplicand, constant) + addend)
    return _add_carries(remainders, excesses)


def _sum_column(
    products: list[tuple[Double, Double]], previous_high: Double | None, offset: int
) -> tuple[Double, Double]:
    """Return the low halves plus the previous column's high ones, and this one's high halves plus an offset.

    A chain of rounded sums has room for three products. A second chain has the opposite offset.
    """
    make_constant = functools.partial(Double.from_constant, products[0][0].bits.backend)
    (a, b), *other_products = products
    chains = [make_constant(offset).add_product_rounding(a, b)]
    previous_offset = previous_high.form.center // _RADIX if previous_high else 0
    if offset == _ROUNDING_OFFSET:  # Then the difference of the offsets is a double.
        column = (make_constant(offset - previous_offset) - chains[0]).add_product(a, b)
    else:
        column = (make_constant(offset) - chains[0] - make_constant(previous_offset)).add_product(a, b)
    if previous_high:
        column = column.add_product(previous_high, make_constant(Fraction(1, _RADIX)))
    for a, b in other_products:
        if chains[-1].form.radius + (a.form * b.form).radius >= _MAX_ROUNDED_MAGNITUDE:
            chains.append(make_constant(-chains[-1].form.center))
        start, chains[-1] = chains[-1], chains[-1].add_product_rounding(a, b)
        column += (start - chains[-1]).add_product(a, b)
    return column, functools.reduce(operator.add, chains)


def _round_negated(value: Double) -> Double:
    """Return minus the nearest multiple of the radix."""
    offset = Double.from_constant(value.bits.backend, _ROUNDING_OFFSET)
    return offset - value.add_rounding(offset)


def _add_carries(remainders: list[Double], negated_excesses: list[Double]) -> list[Word]:
    limbs = []
    for index, remainder in enumerate(remainders):
        scale = Double.from_constant(remainder.bits.backend, Fraction(-1 if index else -FOLD_FACTOR, _RADIX))
        limbs.append(remainder.add_product(negated_excesses[index - 1], scale).convert_to_limb())
    return limbs


def convert_to_integers(limbs: Sequence[Word]) -> list[Word]:
    """Return unsigned limbs of the value plus P."""
    prime_limbs = limbs[0].backend.target.split_limbs(P)
    return list(map(convert_to_integer, limbs, prime_limbs))
