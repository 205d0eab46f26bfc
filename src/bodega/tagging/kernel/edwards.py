"""The curve -x^2 + y^2 = 1 + D x^2 y^2, with the formulas of Hisil, Wong, Carter and Dawson (2008).

-1 is a square and D is not, so the formulas are complete: they hold for every pair of curve points.

A scalar is a string of 4-bit windows. The window w stands for the odd digit 2w - 15, so n windows with
the binary value b stand for 2b - (16^n - 1). No digit is zero, and any bit string is a valid scalar.
The windows for a fixed base are alike, with `Target.base_window_bits` each.
"""

from collections.abc import Sequence
from typing import NamedTuple

from bodega.tagging.kernel.field import Element, flatten_elements, group_limbs
from bodega.tagging.kernel.targets import P
from bodega.tagging.kernel.words import Word

D = -121665 * pow(121666, -1, P) % P
WINDOW_BITS = 4
WINDOW_COUNT = 64  # Of a full scalar.
TABLE_SIZE = 8  # A table has 1, 3, ..., 15 times a point.


class Point(NamedTuple):
    """Extended coordinates: the point is (x / z, y / z), and x y = z t."""

    x: Element
    y: Element
    z: Element
    t: Element


class CompletedPoint(NamedTuple):
    """The result of an addition or doubling, before its last multiplications: (e / g, h / f)."""

    e: Element
    f: Element
    g: Element
    h: Element


class Addend(NamedTuple):
    """The second operand of an addition, from extended coordinates."""

    y_plus_x: Element
    y_minus_x: Element
    t_times_2d: Element
    z_times_2: Element | None = None  # None if z is 1, which saves a multiplication.


def extend_point(point: Sequence[Element]) -> Point:
    """Convert a completed point. A caller that does not use t does not pay for it: it is dead code."""
    e, f, g, h = point
    return Point(e * f, g * h, f * g, e * h)


def prepare_addend(point: Point) -> Addend:
    return Addend(point.y + point.x, point.y - point.x, point.t * (2 * D), point.z + point.z)


def add_points(point: Point, addend: Addend) -> CompletedPoint:
    a = (point.y - point.x) * addend.y_minus_x
    b = (point.y + point.x) * addend.y_plus_x
    c = point.t * addend.t_times_2d
    d = point.z + point.z if addend.z_times_2 is None else point.z * addend.z_times_2
    return CompletedPoint(e=b - a, f=d - c, g=d + c, h=b + a)


def double_point(point: Point) -> CompletedPoint:
    xx, yy, zz = point.x.square(), point.y.square(), point.z.square()
    g, h = yy - xx, yy + xx
    return CompletedPoint(e=(point.x + point.y).square() - h, f=zz + zz - g, g=g, h=h)


def is_on_curve(point: Point) -> Word:
    x, y, z, t = point
    return (y.square() - (x.square() + z.square() + t.square() * D)).is_zero()


def split_window(window: Word) -> tuple[Word, Word]:
    """Return whether the window's digit is negative, and the table index of its magnitude."""
    index_bits = window.high.bit_length() - 1
    is_negative = (window >> index_bits) ^ 1
    return is_negative, (window ^ is_negative.mask) & 2**index_bits - 1


def select_multiple(table: Sequence[Sequence[Element]], window: Word) -> Addend:
    """Return the window's digit times the point whose odd multiples are the addends in `table`."""
    is_negative, index = split_window(window)
    return negate_addend_if(is_negative, group_limbs(index.look_up([*map(flatten_elements, table)])))


def negate_addend_if(is_negative: Word, addend: Sequence[Element]) -> Addend:
    y_plus_x, y_minus_x, t_times_2d, *z_times_2 = addend
    return Addend(
        y_plus_x.replace_if(is_negative, y_minus_x),
        y_minus_x.replace_if(is_negative, y_plus_x),
        t_times_2d.replace_if(is_negative, -t_times_2d),
        *z_times_2,
    )
