"""Integers in IEEE 754 doubles, one per lane, each with an affine form that contains its value.

An operation whose result a double might not hold exactly raises BoundError while the code is generated,
unless the method's name says that it rounds. Rounding is to nearest. Every result is an integer, so no
subnormal number occurs, on which the time of an instruction could depend.

A form is a center plus a sum of unknowns in [-1, 1], each with a coefficient. Unlike an interval, it shows
that a * b - round(a * b) is small: both terms have the same unknown, and only the rounding error remains.
"""

from __future__ import annotations

import dataclasses
import functools
import math
from collections.abc import Hashable
from fractions import Fraction

from bodega.tagging.kernel.words import Backend, BoundError, Operation, Word

SIGNIFICAND_BITS = 53

_MAX_MAGNITUDE = 2**1000  # Far from an overflow to infinity.
_INTEGER_OFFSET = 2**52  # For 0 <= n < 2^52, the low 52 bits of the double 2^52 + n are n.


@dataclasses.dataclass(frozen=True, eq=False)
class AffineForm:
    center: int | Fraction
    coefficients: dict[Hashable, int]  # By unknown.
    exponent: int  # The value is a multiple of 2^exponent.

    @functools.cached_property
    def radius(self) -> int:
        return sum(map(abs, self.coefficients.values()))

    @property
    def magnitude(self) -> int:
        return math.ceil(self.center_magnitude) + self.radius

    @property
    def center_magnitude(self) -> int | Fraction:
        return max(self.center, -self.center)

    def add_multiple(self, other: AffineForm, sign: int = 1) -> AffineForm:
        coefficients = dict(self.coefficients)
        for unknown, coefficient in other.coefficients.items():
            coefficients[unknown] = coefficients.get(unknown, 0) + sign * coefficient
        return AffineForm(self.center + sign * other.center, coefficients, min(self.exponent, other.exponent))

    def __mul__(self, other: AffineForm) -> AffineForm:
        radius = self.center_magnitude * other.radius + (other.center_magnitude + other.radius) * self.radius
        return AffineForm(
            self.center * other.center, {(self, other): math.ceil(radius)}, self.exponent + other.exponent
        )

    def round_to_double(self) -> AffineForm:
        """The error is at most half the largest spacing of doubles in the range; the smallest divides it."""
        error = (1 << self.magnitude.bit_length()) >> SIGNIFICAND_BITS + 1
        min_magnitude = max(0, math.floor(self.center_magnitude) - self.radius)
        exponent = max(self.exponent, min_magnitude.bit_length() - SIGNIFICAND_BITS)
        return AffineForm(self.center, {**self.coefficients, object(): error}, exponent)


class Double:
    def __init__(self, bits: Word, form: AffineForm) -> None:
        self.bits, self.form = bits, form

    @classmethod
    def from_constant(cls, backend: Backend, value: int | Fraction) -> Double:
        if float(value) != value:
            raise BoundError(f"{value} is not a double")
        lowest_bit = value.numerator & -value.numerator or _MAX_MAGNITUDE
        exponent = lowest_bit.bit_length() - value.denominator.bit_length()
        return cls(Word(backend, backend.emit_double(value)), AffineForm(value, {}, exponent))

    @classmethod
    def from_limb(cls, limb: Word) -> Double:
        """A limb has a double's bits, and the bound of its magnitude as `high`. Selections keep both."""
        return cls(limb, AffineForm(0, {object(): limb.high}, 0))

    def convert_to_limb(self) -> Word:
        return Word(self.bits.backend, self.bits.value, self.form.magnitude)

    def __add__(self, other: Double) -> Double:
        return self._apply(Operation.ADD_DOUBLES, [other], self.form.add_multiple(other.form))

    def __sub__(self, other: Double) -> Double:
        return self._apply(Operation.SUBTRACT_DOUBLES, [other], self.form.add_multiple(other.form, -1))

    def add_product(self, a: Double, b: Double) -> Double:
        return self._apply(Operation.MULTIPLY_ADD_DOUBLES, [a, b], self.form.add_multiple(a.form * b.form))

    def add_rounding(self, other: Double) -> Double:
        return self._apply(Operation.ADD_ROUNDING, [other], self.form.add_multiple(other.form))

    def add_product_rounding(self, a: Double, b: Double) -> Double:
        return self._apply(Operation.MULTIPLY_ADD_ROUNDING, [a, b], self.form.add_multiple(a.form * b.form))

    def _apply(self, operation: Operation, others: list[Double], form: AffineForm) -> Double:
        """`form` is that of the result before rounding."""
        if form.exponent < 0 or form.magnitude > _MAX_MAGNITUDE:
            raise BoundError(
                f"a multiple of 2^{form.exponent} up to {form.magnitude} is not a finite integer"
            )
        if operation in (Operation.ADD_ROUNDING, Operation.MULTIPLY_ADD_ROUNDING):
            form = form.round_to_double()
        elif form.magnitude > 1 << SIGNIFICAND_BITS + form.exponent:
            raise BoundError(f"a multiple of 2^{form.exponent} up to {form.magnitude} may not be a double")
        backend = self.bits.backend
        value = backend.emit_operation(operation, self.bits, *(other.bits for other in others))
        return Double(Word(backend, value), form)


def convert_to_integer(limb: Word, addend: int) -> Word:
    """Return a limb's value plus `addend`, as an unsigned integer."""
    limb.check_bound(min(addend, _INTEGER_OFFSET - 1 - addend))
    total = Double.from_limb(limb) + Double.from_constant(limb.backend, _INTEGER_OFFSET + addend)
    return Word(limb.backend, (total.bits & _INTEGER_OFFSET - 1).value, limb.high + addend)


def convert_from_integer(word: Word) -> Word:
    """Return an unsigned integer as a limb."""
    word.check_bound(_INTEGER_OFFSET - 1)
    offset = Double.from_constant(word.backend, _INTEGER_OFFSET)
    total = Double(offset.bits | word, AffineForm(_INTEGER_OFFSET, {object(): word.high}, 0))
    return (total - offset).convert_to_limb()
