"""ristretto255. The steps and the names of the variables are those of RFC 9496."""

import functools
import operator
from collections.abc import Sequence

from bodega.tagging.kernel.edwards import CompletedPoint, D, Point, extend_point
from bodega.tagging.kernel.field import (
    SQRT_M1,
    Element,
    compute_sqrt_ratio,
    pack_limbs,
    unpack_limbs,
    unpack_words,
)
from bodega.tagging.kernel.targets import P
from bodega.tagging.kernel.words import Word

# Section 4.1.
SQRT_AD_MINUS_ONE = 25063068953384623474111414158702152701244531502492656460079210482610430750235
INVSQRT_A_MINUS_D = 54469307008909316920995813868745141605393597292927456921205312896311721017578
ONE_MINUS_D_SQ = (1 - D * D) % P
D_MINUS_ONE_SQ = (D - 1) ** 2 % P


def is_canonical(words: Sequence[Word]) -> Word:
    """Whether the 256-bit integer is below P."""
    differences = map(operator.xor, unpack_limbs(words), unpack_words(words).canonical_limbs)
    return functools.reduce(operator.or_, differences, words[-1] >> 63).is_zero()


def decode_point(words: Sequence[Word]) -> tuple[Word, Point]:
    """Section 4.3.1. Return whether the encoding is valid and, as RFC 9497 requires, not the identity."""
    s = unpack_words(words)
    one = s.make_constant(1)
    ss = s.square()
    u1 = one - ss
    u2 = one + ss
    u2_sqr = u2.square()
    v = -(u1.square() * D + u2_sqr)
    was_square, invsqrt = compute_sqrt_ratio(one, v * u2_sqr)
    den_x = invsqrt * u2
    den_y = invsqrt * den_x * v
    x = abs((s + s) * den_x)
    y = u1 * den_y
    t = x * y
    is_rejected = s.is_negative() | t.is_negative() | y.is_zero() | s.is_zero()
    return is_canonical(words) & was_square & (is_rejected ^ 1), Point(x, y, one, t)


def encode_point(point: Point, invsqrt: Element | None = None) -> list[Word]:
    """Section 4.3.2. `invsqrt` is either square root of 1 / (u1 u2^2), if the caller knows one."""
    x0, y0, z0, t0 = point
    u1 = (z0 + y0) * (z0 - y0)
    u2 = x0 * y0
    if invsqrt is None:
        _, invsqrt = compute_sqrt_ratio(x0.make_constant(1), u1 * u2.square())
    den1 = invsqrt * u1
    den2 = invsqrt * u2
    z_inv = den1 * den2 * t0
    rotate = (t0 * z_inv).is_negative()
    x = x0.replace_if(rotate, y0 * SQRT_M1)
    y = y0.replace_if(rotate, x0 * SQRT_M1)
    den_inv = den2.replace_if(rotate, den1 * INVSQRT_A_MINUS_D)
    y = y.replace_if((x * z_inv).is_negative(), -y)
    return pack_limbs(abs(den_inv * (z0 - y)).canonical_limbs)


def compute_doubled_root(doubled: CompletedPoint) -> Element:
    """Return r such that u1 u2^2 = (-1 - D) r^2, for the result of `double_point` on the curve.

    So encoding it needs an inversion, which a batch can share, in place of a square root. r is zero only
    for the identity element.
    """
    e, f, g, h = doubled
    return (e * g).square() * (f * h)


def map_to_point(words: Sequence[Word]) -> Point:
    """MAP of section 4.3.4."""
    t = unpack_words(words)
    one = t.make_constant(1)
    r = t.square() * SQRT_M1
    u = (r + 1) * ONE_MINUS_D_SQ
    v = -(r * D + 1) * (r + D)
    was_square, s = compute_sqrt_ratio(u, v)
    s = (-abs(s * t)).replace_if(was_square, s)
    c = r.replace_if(was_square, -1)
    n = c * (r - 1) * D_MINUS_ONE_SQ - v
    ss = s.square()
    w0, w1, w2, w3 = (s + s) * v, n * SQRT_AD_MINUS_ONE, one - ss, one + ss
    return extend_point(CompletedPoint(e=w0, f=w3, g=w1, h=w2))
