"""The curve v^2 = u^3 + A u^2 + u, which is birationally equivalent to that of `edwards` (RFC 7748).

A ladder multiplies a point by its u coordinate alone, so it needs no square root to decode the point.
"""

from collections.abc import Callable, Sequence
from typing import Any

from bodega.tagging.kernel.edwards import CompletedPoint
from bodega.tagging.kernel.field import Element, compute_sqrt_ratio, invert, repeat
from bodega.tagging.kernel.words import Word

A = 486662
SQRT_MINUS_A_MINUS_2 = 6853475219497561581579357271197624642482790079785650197046958215289687604742
LADDER_STEP_COUNT = 256


def multiply_by_ladder(u: Element, load_swap: Callable[[Any], Word]) -> list[Element]:
    """Return x and z of s * P, then of (s + 1) * P, for an even s. Swap i is bit i of s XOR bit i + 1."""

    def run_step(index: Any, state: list[Element]) -> Sequence[Element]:
        swap, (a, b, c, d) = load_swap(LADDER_STEP_COUNT - 1 - index), state
        return double_and_add(u, state, a.replace_if(swap, c), b.replace_if(swap, d))

    one = u.make_constant(1)
    a, b, c, d = repeat(LADDER_STEP_COUNT, run_step, [one, one, u + 1, u - 1], is_hot=True)
    return [a + b, a - b, c + d, c - d]


def double_and_add(
    u: Element, state: Sequence[Element], x_plus_z: Element, x_minus_z: Element
) -> list[Element]:
    """A step of RFC 7748, section 5. `state` has x + z and x - z of two points whose difference has `u`.

    Their sum is symmetric, so the RFC's swap decides only which of them is doubled. The order puts other
    work between each product, its carry (`operand`) and its use, which saves a tenth of the time.
    """
    a, b, c, d = state
    da, cb, aa = d * a, c * b, x_plus_z.square()
    difference, total = (da - cb).operand, (da + cb).operand
    bb, z_factor = x_minus_z.square(), difference.square()
    e, aa, bb = (aa - bb).operand, aa.operand, bb.operand
    x_sum, z_factor = total.square(), z_factor.operand
    e_factor, x_double = aa.add_multiple(e, (A - 2) // 4), aa * bb
    e_factor, z_sum = e_factor.operand, u * z_factor
    z_double = e * e_factor
    c, d = (x_sum + z_sum).operand, (x_sum - z_sum).operand
    return [x_double + z_double, x_double - z_double, c, d]


def compute_v_squared(u: Element) -> Element:
    return u * (u * (u + A) + 1)


def compute_v_product(u_1: Element, u_2: Element, u_sum: Element) -> Element:
    """Return 2 v_1 v_2 of two points, from the u of each and of their sum (Okeya and Sakurai, 2001)."""
    return (u_1 * u_2 + 1) * (u_1 + u_2 + 2 * A) - ((u_1 - u_2).square() * u_sum + 2 * A)


def convert_from_edwards(point: CompletedPoint) -> tuple[Element, Element, Element]:
    """Return the numerators of u and of v, and their denominator."""
    e, f, g, h = point
    return (f + h) * e, (f + h) * g * SQRT_MINUS_A_MINUS_2, (f - h) * e


def convert_to_edwards(u: Element, v: Element) -> CompletedPoint:
    """For v other than 0."""
    return CompletedPoint(e=u * SQRT_MINUS_A_MINUS_2, f=u + 1, g=v, h=u - 1)


def map_to_coordinate(r: Element) -> Element:
    """Elligator 2 with the non-square 2 (Bernstein, Hamburg, Krasnova and Lange, 2013, section 5.5)."""
    rr = r.square()
    w = invert(rr + rr + 1) * -A
    is_on_curve, _ = compute_sqrt_ratio(compute_v_squared(w), r.make_constant(1))
    return (-(w + A)).replace_if(is_on_curve, w)
