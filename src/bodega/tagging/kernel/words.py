"""Unsigned 64-bit words, one per lane, each with an interval that contains its value for every input.

An operation whose result could wrap, or whose operand the hardware would truncate, raises BoundError
while the code is generated. So the generated arithmetic is exact integer arithmetic, unless a method's
name says otherwise.
"""

from __future__ import annotations

import abc
import enum
import functools
import struct
from collections.abc import Callable, Sequence
from fractions import Fraction
from typing import Any, TypeAlias

from bodega.protocol.errors import InvariantError
from bodega.tagging.kernel.targets import Target

WORD_MAX = 2**64 - 1

WordFunction: TypeAlias = Callable[[list["Word"]], list["Word"]]


class BoundError(InvariantError):
    """The generator cannot show that a value fits."""


class Operation(enum.Enum):
    ADD = enum.auto()
    SUBTRACT = enum.auto()
    MULTIPLY = enum.auto()  # The low 64 bits of the product.
    MULTIPLY_32 = enum.auto()  # The product of the operands' low 32 bits.
    MULTIPLY_ADD_LOW_52 = enum.auto()  # a + (b * c) mod 2^52, of the low 52 bits of b and c.
    MULTIPLY_ADD_HIGH_52 = enum.auto()  # a + floor(b * c / 2^52), likewise.
    AND = enum.auto()
    OR = enum.auto()
    XOR = enum.auto()
    SHIFT_LEFT = enum.auto()
    SHIFT_RIGHT = enum.auto()
    COPY = enum.auto()
    PERMUTE = enum.auto()  # Lane (b mod 16) of the 16 lanes of a and c.
    # On the bits of doubles. `doubles` shows that the first three are exact.
    ADD_DOUBLES = enum.auto()
    SUBTRACT_DOUBLES = enum.auto()
    MULTIPLY_ADD_DOUBLES = enum.auto()  # a + b * c, fused.
    ADD_ROUNDING = enum.auto()
    MULTIPLY_ADD_ROUNDING = enum.auto()


class Backend(abc.ABC):
    """Gives the operations a meaning: instructions for the product, formulas for the proofs."""

    def __init__(self, target: Target) -> None:
        self.target = target

    @abc.abstractmethod
    def emit_constant(self, value: int) -> Any: ...

    @abc.abstractmethod
    def emit_operation(self, operation: Operation, *operands: Word) -> Any: ...

    def emit_double(self, value: int | Fraction) -> Any:
        return self.emit_constant(int.from_bytes(struct.pack(">d", value)))

    def make_constant(self, value: int) -> Word:
        return Word(self, self.emit_constant(value), value, value)

    def call_function(self, function: WordFunction, arguments: list[Word], bounds: list[int]) -> list[Word]:
        """Return `function(arguments)`. A backend may share one copy, generated for `bounds`."""
        return function(arguments)

    def repeat(
        self,
        count: Any,
        body: Callable[[Any, list[Word]], list[Word]],
        state: Sequence[Word] = (),
        bounds: Sequence[int] = (),
        is_hot: bool = False,
    ) -> list[Word]:
        """Run `state = body(index, state)` for a public `count` >= 1. `bounds` is the loop invariant.

        `is_hot` marks an inner loop that is worth inlining its multiplications.
        """
        words = list(state)
        for index in range(count):
            words = body(index, words)
        return words


class Word:
    def __init__(self, backend: Backend, value: Any, high: int = WORD_MAX, low: int = 0) -> None:
        if not 0 <= low <= high <= WORD_MAX:
            raise BoundError(f"the interval [{low}, {high}] does not fit in 64 bits")
        self.backend, self.value, self.high, self.low = backend, value, high, low

    def check_bound(self, bound: int) -> None:
        if self.high > bound:
            raise BoundError(f"high={self.high} exceeds {bound=}")

    def __add__(self, other: Word | int) -> Word:
        other = self._convert_operand(other)
        return self._apply(Operation.ADD, [other], self.high + other.high, self.low + other.low)

    def __sub__(self, other: Word) -> Word:
        return self._apply(Operation.SUBTRACT, [other], self.high - other.low, self.low - other.high)

    def __mul__(self, factor: int) -> Word:
        return self._apply(Operation.MULTIPLY, [factor], self.high * factor)

    def __and__(self, other: Word | int) -> Word:
        other = self._convert_operand(other)
        return self._apply(Operation.AND, [other], min(self.high, other.high))

    def __or__(self, other: Word) -> Word:
        return self._apply(Operation.OR, [other], 2 ** max(self.high, other.high).bit_length() - 1)

    def __xor__(self, other: Word | int) -> Word:
        other = self._convert_operand(other)
        return self._apply(Operation.XOR, [other], 2 ** max(self.high, other.high).bit_length() - 1)

    def __rshift__(self, bit_count: int) -> Word:
        return self._apply(Operation.SHIFT_RIGHT, [bit_count], self.high >> bit_count)

    def copy_opaquely(self) -> Word:
        """Return the same value, at no cost, as one that the compiler knows nothing about."""
        return self._apply(Operation.COPY, [], self.high, self.low)

    def shift_left_wrapping(self, bit_count: int) -> Word:
        return self._apply(Operation.SHIFT_LEFT, [bit_count], WORD_MAX)

    def add_wrapping(self, other: Word) -> Word:
        return self._apply(Operation.ADD, [other], WORD_MAX)

    def multiply_32(self, other: Word) -> Word:
        for operand in (self, other):
            operand.check_bound(2**32 - 1)
        return self._apply(Operation.MULTIPLY_32, [other], self.high * other.high)

    def add_low_product_52(self, a: Word, b: Word) -> Word:
        for operand in (a, b):
            operand.check_bound(2**52 - 1)
        return self._apply(Operation.MULTIPLY_ADD_LOW_52, [a, b], self.high + min(a.high * b.high, 2**52 - 1))

    def add_high_product_52(self, a: Word, b: Word) -> Word:
        for operand in (a, b):
            operand.check_bound(2**52 - 1)
        return self._apply(Operation.MULTIPLY_ADD_HIGH_52, [a, b], self.high + (a.high * b.high >> 52))

    # A condition is a word that is 0 or 1. It is negated with `^ 1`.

    def is_zero(self) -> Word:
        return ((self + (2**63 - 1)) >> 63) ^ 1

    @functools.cached_property
    def mask(self) -> Word:
        """All ones if this condition holds. The opaque zero keeps LLVM from seeing a selection, which it
        could compile to a branch or to a masked load.
        """
        self.check_bound(1)
        return self.backend.make_constant(0).copy_opaquely()._apply(Operation.SUBTRACT, [self], WORD_MAX)

    def select(self, if_true: Word, if_false: Word) -> Word:
        result = if_false ^ ((if_true ^ if_false) & self.mask)
        return Word(self.backend, result.value, max(if_true.high, if_false.high))

    def look_up(self, rows: Sequence[Sequence[Word]]) -> list[Word]:
        """Return `rows[self]`, reading every row."""
        self.check_bound(len(rows) - 1)
        masks = [(self ^ index).is_zero().mask for index in range(len(rows))]
        results = []
        for column in zip(*rows, strict=True):
            result = column[0] & masks[0]
            for word, mask in zip(column[1:], masks[1:], strict=True):
                result |= word & mask
            results.append(Word(self.backend, result.value, max(word.high for word in column)))
        return results

    def permute_lanes(self, first: Word, second: Word) -> Word:
        """Return lane `self` modulo 16 of two vectors of 8 lanes."""
        return first._apply(Operation.PERMUTE, [self, second], max(first.high, second.high))

    def _convert_operand(self, operand: Word | int) -> Word:
        return operand if isinstance(operand, Word) else self.backend.make_constant(operand)

    def _apply(self, operation: Operation, others: Sequence[Word | int], high: int, low: int = 0) -> Word:
        value = self.backend.emit_operation(operation, self, *map(self._convert_operand, others))
        return Word(self.backend, value, high, low)
