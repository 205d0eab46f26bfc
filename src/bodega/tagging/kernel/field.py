"""The field of integers modulo P = 2^255 - 19.

An element is the sum of its limbs times their weights (`Target.limb_offsets`), and is not unique.
Carries are lazy: one is emitted only where the intervals show that an operand is too large.
"""

from __future__ import annotations

import functools
import operator
from collections.abc import Callable, Sequence
from typing import Any

from bodega.tagging.kernel import double_limbs
from bodega.tagging.kernel.doubles import convert_from_integer
from bodega.tagging.kernel.targets import FOLD_FACTOR, Multiplier, P
from bodega.tagging.kernel.words import Backend, BoundError, Word

SQRT_M1 = pow(2, (P - 1) // 4, P)
ENCODING_WORD_COUNT = 4  # 32 bytes, little-endian.


class Element:
    """An `int` as the right operand is a public constant."""

    def __init__(self, limbs: Sequence[Word]) -> None:
        self.limbs = list(limbs)
        self.backend = limbs[0].backend
        self.target = self.backend.target

    def make_constant(self, value: int) -> Element:
        return make_constant(self.backend, value)

    def __add__(self, other: Element | int) -> Element:
        add_limbs = double_limbs.add_limbs if self.target.has_double_limbs else operator.add
        return Element([add_limbs(a, b) for a, b in self._pair_limbs(other)])

    def __sub__(self, other: Element | int) -> Element:
        """Unsigned limbs get the smallest multiple of P's limbs that keeps the difference's nonnegative."""
        if self.target.has_double_limbs:
            return Element([double_limbs.subtract_limbs(a, b) for a, b in self._pair_limbs(other)])
        rows = list(zip(self._pair_limbs(other), self.target.split_limbs(P), strict=True))
        multiple = max(-(-b.high // prime_limb) for (_, b), prime_limb in rows)
        return Element([a + multiple * prime_limb - b for (a, b), prime_limb in rows])

    def __neg__(self) -> Element:
        return self.make_constant(0) - self

    def __mul__(self, other: Element | int) -> Element:
        limbs = self.operand.limbs + self._convert_operand(other).operand.limbs
        return Element(self.backend.call_function(multiply_limbs, limbs, 2 * self.target.operand_bounds))

    def add_multiple(self, other: Element, factor: int) -> Element:
        """Return self + factor * other, for a factor below 2^20."""
        limbs = other.operand.limbs
        if self.target.has_double_limbs:
            return Element(double_limbs.add_multiple(self.operand.limbs, limbs, factor))
        terms = [(index, 0, 1) for index in range(len(limbs))]
        return self + Element(_sum_terms(limbs, [self.backend.make_constant(factor)], terms))

    def square(self) -> Element:
        return Element(
            self.backend.call_function(square_limbs, self.operand.limbs, self.target.operand_bounds)
        )

    def carry(self, indexes: Sequence[int] | None = None) -> Element:
        """Move the excess bits of unsigned limbs, by default of all, to their successors, in parallel."""
        widths = self.target.limb_widths
        indexes = range(len(widths)) if indexes is None else indexes
        limbs = list(self.limbs)
        for index in indexes:
            limbs[index] &= 2 ** widths[index] - 1
        for index in indexes:
            excess = self.limbs[index] >> widths[index]
            if index + 1 < len(limbs):
                limbs[index + 1] += excess
            elif self.target.has_ifma:
                limbs[0] = limbs[0].add_low_product_52(excess, self.backend.make_constant(FOLD_FACTOR))
            else:
                limbs[0] += excess * FOLD_FACTOR
        return Element(limbs)

    @functools.cached_property
    def operand(self) -> Element:
        """The same value within `Target.operand_bounds`."""
        bounds = self.target.operand_bounds
        if all(limb.high <= bound for limb, bound in zip(self.limbs, bounds, strict=True)):
            return self
        if self.target.has_double_limbs:
            return Element(double_limbs.carry_limbs(self.limbs)).operand
        return self.carry().operand

    @functools.cached_property
    def canonical_limbs(self) -> list[Word]:
        """The unsigned limbs of the representative in [0, P), each within its width."""
        return self.backend.call_function(reduce_limbs, self.operand.limbs, self.target.operand_bounds)

    def is_zero(self) -> Word:
        return functools.reduce(operator.or_, self.canonical_limbs).is_zero()

    def is_negative(self) -> Word:
        """RFC 9496, section 2.1: the canonical representative is odd."""
        return self.canonical_limbs[0] & 1

    def replace_if(self, condition: Word, other: Element | int) -> Element:
        return Element([condition.select(new, old) for old, new in self._pair_limbs(other)])

    def __abs__(self) -> Element:
        return self.replace_if(self.is_negative(), -self)

    def _convert_operand(self, operand: Element | int) -> Element:
        return self.make_constant(operand) if isinstance(operand, int) else operand

    def _pair_limbs(self, other: Element | int) -> list[tuple[Word, Word]]:
        return list(zip(self.limbs, self._convert_operand(other).limbs, strict=True))


def make_constant(backend: Backend, value: int) -> Element:
    if backend.target.has_double_limbs:
        return Element(double_limbs.make_constant_limbs(backend, value))
    return Element([backend.make_constant(limb) for limb in backend.target.split_limbs(value % P)])


def flatten_elements(elements: Sequence[Element]) -> list[Word]:
    return [limb for element in elements for limb in element.operand.limbs]


def group_limbs(limbs: Sequence[Word]) -> list[Element]:
    size = limbs[0].backend.target.limb_count
    return [Element(limbs[start : start + size]) for start in range(0, len(limbs), size)]


def repeat(
    count: Any,
    body: Callable[[Any, list[Element]], Sequence[Element]],
    state: Sequence[Element],
    is_hot: bool = False,
) -> list[Element]:
    """`Backend.repeat` with elements as the state."""

    def run_body(index: Any, limbs: list[Word]) -> list[Word]:
        return flatten_elements(body(index, group_limbs(limbs)))

    bounds = len(state) * state[0].target.operand_bounds
    return group_limbs(state[0].backend.repeat(count, run_body, flatten_elements(state), bounds, is_hot))


# Multiplication. A term (i, j, factor) stands for factor * a[i] * b[j].


def multiply_limbs(limbs: list[Word]) -> list[Word]:
    size = len(limbs) // 2
    return _sum_terms(limbs[:size], limbs[size:], [(i, j, 1) for i in range(size) for j in range(size)])


def square_limbs(limbs: list[Word]) -> list[Word]:
    size = len(limbs)
    return _sum_terms(limbs, limbs, [(i, j, 1 if i == j else 2) for i in range(size) for j in range(i, size)])


def _sum_terms(a: list[Word], b: list[Word], terms: list[tuple[int, int, int]]) -> list[Word]:
    functions = {
        Multiplier.INTEGER_52: _sum_terms_52,
        Multiplier.DOUBLE: double_limbs.sum_terms,
        Multiplier.INTEGER_32: _sum_terms_32,
    }
    return functions[a[0].backend.target.multiplier](a, b, terms)


def _sum_terms_52(a: list[Word], b: list[Word], terms: list[tuple[int, int, int]]) -> list[Word]:
    """The low 52 bits of a product belong to column i + j. The high bits belong to the next column, with
    a factor of 2 because the radix is 2^51. Each column adds its halves by descending factor and doubles
    between factors (Horner's rule). Its last factor joins the folding of columns 5 to 9.
    """
    halves = [(2 * factor, i + j + 1, Word.add_high_product_52, i, j) for i, j, factor in terms]
    halves += [(factor, i + j, Word.add_low_product_52, i, j) for i, j, factor in terms]
    columns = [a[0].backend.make_constant(0)] * 10
    scales = [1] * 10  # The value of column k is columns[k] * scales[k].
    for factor, k, add_half, i, j in sorted(halves, key=lambda half: -half[0]):
        while scales[k] > factor:
            columns[k], scales[k] = columns[k] + columns[k], scales[k] // 2
        columns[k], scales[k] = add_half(columns[k], a[i], b[j]), factor
    return [columns[k] * scales[k] + columns[k + 5] * (FOLD_FACTOR * scales[k + 5]) for k in range(5)]


def _sum_terms_32(a: list[Word], b: list[Word], terms: list[tuple[int, int, int]]) -> list[Word]:
    """The weights of two odd limbs multiply to twice the weight of their column. A term beyond the last
    column folds back with a factor of 19, which is applied to its operand.

    The opaque copies keep LLVM from widening a multiplication to 64 bits, and from reordering the sums,
    which would spill the products.
    """
    backend = a[0].backend
    folded_b = [limb.multiply_32(backend.make_constant(FOLD_FACTOR)).copy_opaquely() for limb in b]
    scaled_a = {1: a, 2: [limb + limb for limb in a]}
    scaled_a[4] = [limb + limb for limb in scaled_a[2]]
    columns = [backend.make_constant(0)] * 10
    for i, j, factor in terms:
        left = scaled_a[2 * factor if i % 2 and j % 2 else factor][i]
        product = left.multiply_32(b[j] if i + j < 10 else folded_b[j])
        columns[(i + j) % 10] = (columns[(i + j) % 10] + product).copy_opaquely()
    result = Element(columns)
    for indexes in [(0, 5), (1, 6), (2, 7), (3, 8), (4, 9), (5, 0)]:  # Two interleaved carry chains.
        result = result.carry(indexes)
    return result.limbs


# Canonical form and bytes.


def reduce_limbs(limbs: list[Word]) -> list[Word]:
    """For v < 2P, the quotient floor(v / P) is bit 255 of v + 19. Add 19 times it, and drop bit 255."""
    has_doubles = limbs[0].backend.target.has_double_limbs
    element = Element(double_limbs.convert_to_integers(limbs)) if has_doubles else Element(limbs).carry()
    widths, offsets = element.target.limb_widths, element.target.limb_offsets
    high = sum(limb.high << offset for limb, offset in zip(element.limbs, offsets, strict=True))
    if high >= 2 * P:
        raise BoundError(f"{high=} is not below 2 * P")
    quotient = element.backend.make_constant(FOLD_FACTOR)
    for limb, width in zip(element.limbs, widths, strict=True):
        quotient = (limb + quotient) >> width
    carry = quotient * FOLD_FACTOR
    result = []
    for limb, width in zip(element.limbs, widths, strict=True):
        total = limb + carry
        result.append(total & 2**width - 1)
        carry = total >> width
    return result


def unpack_words(words: Sequence[Word]) -> Element:
    """Return the low 255 bits of an encoding, which may be at least P."""
    limbs = unpack_limbs(words)
    return Element(
        list(map(convert_from_integer, limbs)) if words[0].backend.target.has_double_limbs else limbs
    )


def unpack_limbs(words: Sequence[Word]) -> list[Word]:
    target = words[0].backend.target
    limbs = []
    for offset, width in zip(target.limb_offsets, target.limb_widths, strict=True):
        index, shift = divmod(offset, 64)
        bits = words[index] >> shift
        if shift + width > 64:
            bits |= words[index + 1].shift_left_wrapping(64 - shift)
        limbs.append(bits & 2**width - 1)
    return limbs


def pack_limbs(canonical_limbs: Sequence[Word]) -> list[Word]:
    backend = canonical_limbs[0].backend
    words = [backend.make_constant(0)] * ENCODING_WORD_COUNT
    layout = zip(canonical_limbs, backend.target.limb_offsets, backend.target.limb_widths, strict=True)
    for limb, offset, width in layout:
        limb.check_bound(2**width - 1)
        index, shift = divmod(offset, 64)
        words[index] |= limb.shift_left_wrapping(shift)
        if shift + width > 64:
            words[index + 1] |= limb >> 64 - shift
    return words


# Powers.


def square_repeatedly(element: Element, count: int) -> Element:
    return repeat(count, lambda _, state: [state[0].square()], [element], is_hot=True)[0]


def raise_to_p58(element: Element) -> Element:
    """Return element^((P - 5) / 8), which is element^(2^252 - 3)."""
    bounds = element.target.operand_bounds
    return Element(element.backend.call_function(_raise_limbs_to_p58, element.operand.limbs, bounds))


def _raise_limbs_to_p58(limbs: list[Word]) -> list[Word]:
    return compute_p58_chain(Element(limbs)).limbs


def compute_p58_chain(element: Element) -> Element:
    powers = {1: element}  # n -> element^(2^n - 1)
    for m, n in [
        (1, 1),
        (2, 2),
        (4, 1),
        (5, 5),
        (10, 10),
        (20, 20),
        (40, 10),
        (50, 50),
        (100, 100),
        (200, 50),
    ]:
        powers[m + n] = square_repeatedly(powers[m], n) * powers[n]
    return square_repeatedly(powers[250], 2) * element


def invert(element: Element) -> Element:
    """Return element^(P - 2), which is 0 for 0."""
    return square_repeatedly(raise_to_p58(element), 3) * (element.square() * element)


def compute_sqrt_ratio(u: Element, v: Element) -> tuple[Word, Element]:
    """SQRT_RATIO_M1 of RFC 9496, section 4.2."""
    v3 = v.square() * v
    r = (u * v3) * raise_to_p58(u * (v3.square() * v))
    check = v * r.square()
    correct_sign_sqrt = (check - u).is_zero()
    flipped_sign_sqrt = (check + u).is_zero()
    flipped_sign_sqrt_i = (check + u * SQRT_M1).is_zero()
    r = r.replace_if(flipped_sign_sqrt | flipped_sign_sqrt_i, r * SQRT_M1)
    return correct_sign_sqrt | flipped_sign_sqrt, abs(r)
