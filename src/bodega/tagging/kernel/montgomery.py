"""The curve v^2 = u^3 + A u^2 + u, by its u coordinate alone, for the `x25519` tag scheme."""

from collections.abc import Callable, Sequence
from typing import Any

from bodega.tagging.kernel.field import Element, compute_sqrt_ratio, invert, repeat
from bodega.tagging.kernel.words import Word

A = 486662


def multiply_by_ladder(u: Element, load_bit: Callable[[Any], Word]) -> tuple[Element, Element]:
    """The ladder of RFC 7748, section 5, over the scalar's bits 254 to 0. The product is x / z."""

    def run_step(index: Any, state: list[Element]) -> Sequence[Element]:
        bit = load_bit(254 - index)
        x_2, z_2, x_3, z_3 = state
        a, b, c, d = x_2 + z_2, x_2 - z_2, x_3 + z_3, x_3 - z_3
        da, cb = d * a, c * b
        x_sum, z_sum = (da + cb).square(), u * (da - cb).square()
        # The sum is symmetric, so the RFC's swap decides only which point is doubled.
        aa, bb = a.operand.replace_if(bit, c.operand).square(), b.operand.replace_if(bit, d.operand).square()
        e = aa - bb
        x_double, z_double = aa * bb, e * (aa + e * ((A - 2) // 4))
        return [
            x_double.replace_if(bit, x_sum),
            z_double.replace_if(bit, z_sum),
            x_sum.replace_if(bit, x_double),
            z_sum.replace_if(bit, z_double),
        ]

    one, zero = u.make_constant(1), u.make_constant(0)
    x, z, _, _ = repeat(255, run_step, [one, zero, u, one], is_hot=True)
    return x, z


def map_to_coordinate(r: Element) -> Element:
    """Elligator 2 with the non-square 2 (Bernstein, Hamburg, Krasnova and Lange, 2013, section 5.5)."""
    rr = r.square()
    w = invert(rr + rr + 1) * -A
    is_on_curve, _ = compute_sqrt_ratio(w * (w * (w + A) + 1), r.make_constant(1))
    return (-(w + A)).replace_if(is_on_curve, w)
