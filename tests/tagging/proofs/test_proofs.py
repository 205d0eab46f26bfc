"""Proves properties of the kernel's generator for all inputs, and shows that each proof rejects mutants.

A proof takes a copy of one module of the generator, so that a mutant is that copy with one edit.
AVX2 and AVX-512 without IFMA have the same arithmetic.
"""

import dataclasses
import functools
import importlib
import inspect
import itertools
import math
import operator
import random
import types

import pytest
import z3

from bodega.tagging.kernel import double_limbs, doubles, montgomery, ristretto, stages
from bodega.tagging.kernel.edwards import D, Point, double_point, extend_point
from bodega.tagging.kernel.field import SQRT_M1, P
from bodega.tagging.kernel.targets import AVX2, IFMA, PORTABLE, TARGETS
from bodega.tagging.kernel.words import WORD_MAX, BoundError, Operation, Word
from tests.tagging.proofs.backends import (
    BitVectorBackend,
    Polynomial,
    PolynomialBackend,
    RationalBackend,
    create_variable,
)


def copy_module(name, old_text="", new_text=""):
    source = inspect.getsource(importlib.import_module(f"bodega.tagging.kernel.{name}"))
    assert not old_text or source.count(old_text) == 1, f"{old_text!r} is not in {name} exactly once"
    module = types.ModuleType(f"bodega.tagging.kernel.{name}")
    exec(source.replace(old_text, new_text), vars(module))
    return module


def sum_limbs(limbs):
    offsets = limbs[0].backend.target.limb_offsets
    return functools.reduce(operator.add, [limb.value * 2**n for limb, n in zip(limbs, offsets, strict=True)])


def join_bit_vectors(words, offsets):
    return sum(z3.ZeroExt(256, word.value) << offset for word, offset in zip(words, offsets, strict=True))


def assert_equal(actual, expected):
    assert not (actual - expected).terms, "the polynomials differ"


# The field.


def prove_field_operations(field, target):
    """The operands have the largest limbs that the generator allows, or are unreduced results."""
    backend = PolynomialBackend(target)
    a, b = (field.Element(backend.create_words(name, target.operand_bounds)) for name in "ab")
    wide_bounds = [2**52 if target.has_double_limbs else 2**62] * target.limb_count
    wide, wider = (field.Element(backend.create_words(name, wide_bounds)) for name in "cd")
    x, y, u, v = (sum_limbs(element.limbs) for element in (a, b, wide, wider))
    cases = [(a * b, x * y), (a.square(), x * x), (a - b, x - y), (a + 5, x + 5), (-a, x * -1)]
    cases.append((wide.add_multiple(b, 2**20 - 1), u + y * (2**20 - 1)))
    for result, expected in [*cases, (wide + wider, u + v), (wide - wider, u - v), (a * -7, x * -7)]:
        assert_equal(sum_limbs(result.operand.limbs), expected)
        assert all(map(operator.le, [limb.high for limb in result.operand.limbs], target.operand_bounds))


def prove_double_limbs(double_limbs, target):
    field = copy_module("field")
    field.double_limbs = double_limbs
    prove_field_operations(field, target)


def prove_canonical_reduction(field, target):
    """It starts with a carry or a conversion, which keeps the value modulo P. This proves the rest."""
    backend = BitVectorBackend(target)
    operand = field.Element(backend.create_words("operand", target.operand_bounds))
    is_converted = target.has_double_limbs
    carried = double_limbs.convert_to_integers(operand.limbs) if is_converted else operand.carry().limbs
    limbs = backend.create_words("limb", [limb.high for limb in carried])
    field.double_limbs = types.SimpleNamespace(convert_to_integers=lambda _: limbs)
    field.Element.carry = lambda element: field.Element(limbs)
    assert [limb.high for limb in operand.canonical_limbs] == [2**width - 1 for width in target.limb_widths]
    value, result = (join_bit_vectors(w, target.limb_offsets) for w in (limbs, operand.canonical_limbs))
    backend.prove_claim(z3.And(z3.ULT(result, P), z3.Or(result == value, result + P == value)))


def prove_packing(field, target):
    backend = BitVectorBackend(target)
    words = backend.create_words("word", [WORD_MAX] * 4)
    limbs = backend.create_words("limb", [2**width - 1 for width in target.limb_widths])
    word_offsets = range(0, 256, 64)
    unpacked = join_bit_vectors(field.unpack_limbs(words), target.limb_offsets)
    backend.prove_claim(unpacked == join_bit_vectors(words, word_offsets) & 2**255 - 1)
    packed = join_bit_vectors(field.pack_limbs(limbs), word_offsets)
    backend.prove_claim(packed == join_bit_vectors(limbs, target.limb_offsets))


@dataclasses.dataclass
class Power:
    exponent: int

    def __mul__(self, other):
        return Power(self.exponent + other.exponent)

    def square(self):
        return self * self


def prove_exponents(field, target):
    field.square_repeatedly = lambda power, count: Power(power.exponent << count)
    field.raise_to_p58 = field.compute_p58_chain
    assert field.raise_to_p58(Power(1)) == Power((P - 5) // 8)
    assert field.invert(Power(1)) == Power(P - 2)


# Conditions and windows.


def prove_selection(words, target):
    backend = BitVectorBackend(target)
    condition, index, small, *row = (
        words.Word(backend, word.value, word.high)
        for word in backend.create_words("word", [1, 7, 2**63, *[WORD_MAX] * 8])
    )
    backend.make_constant = lambda value: words.Word(backend, backend.emit_constant(value), value, value)
    words.Operation = Operation  # The copy has its own enumeration, which the backend does not know.
    selected = condition.select(row[0], row[1]).value
    backend.prove_claim(selected == z3.If(condition.value == 1, row[0].value, row[1].value))
    backend.prove_claim(small.is_zero().value == z3.If(small.value == 0, backend.emit_constant(1), 0))
    [result] = index.look_up([[word] for word in row])
    backend.prove_claim(
        z3.And([z3.Implies(index.value == n, result.value == row[n].value) for n in range(8)])
    )


def prove_window_digits(edwards, target):
    backend = BitVectorBackend(target)
    [window] = backend.create_words("window", [15])
    is_negative, index = edwards.split_window(window)
    magnitude = 2 * index.value + 1
    backend.prove_claim(z3.If(is_negative.value == 1, -magnitude, magnitude) == 2 * window.value - 15)


# The curve.


def create_point(name):
    x, y, z = (create_variable(coordinate + name) for coordinate in "xyz")
    return x, y, z, Point(x * z, y * z, z, x * y * z)


def reduce_by_curve(polynomial):
    """Replace x^2 y^2 with (y^2 - x^2 - 1) / D until it no longer occurs."""
    x, y, _, _ = create_point("")
    replacement = (y * y - x * x - 1) * pow(D, -1, P)
    while terms := [(m, c) for m, c in polynomial.terms if min(m.count("x"), m.count("y")) >= 2]:
        quotient = Polynomial((m[2 : m.index("y")] + m[m.index("y") + 2 :], c) for m, c in terms)
        polynomial = polynomial - Polynomial(terms) + quotient * replacement
    return polynomial


def prove_group_law(edwards, target):
    """(e, g, h, f) are the numerators and denominators of the affine law, times one nonzero factor."""

    def assert_sum(result, x1, y1, x2, y2, factor):
        product = x1 * x2 * y1 * y2 * D
        expected = [x1 * y2 + y1 * x2, (product - 1) * -1, product + 1, y1 * y2 + x1 * x2]
        for actual, term in zip(result, expected, strict=True):
            assert_equal(reduce_by_curve(actual - term * factor), 0)

    (x, y, z, point), (x2, y2, z2, other) = create_point(""), create_point("2")
    assert_sum(edwards.add_points(point, edwards.prepare_addend(other)), x, y, x2, y2, z * z2 * 2)
    affine_addend = edwards.Addend(y2 + x2, y2 - x2, x2 * y2 * (2 * D))
    assert_sum(edwards.add_points(point, affine_addend), x, y, x2, y2, z * 2)
    assert_sum(edwards.double_point(point), x, y, x, y, z * z)
    assert_equal(edwards.is_on_curve(point), (y * y - x * x - 1 - x * x * y * y * D) * z * z)
    e, f, g, h = map(create_variable, "efgh")
    extended = edwards.extend_point([e, f, g, h])
    for actual, expected in zip(extended, [e * f, h * g, g * f, e * h], strict=True):
        assert_equal(actual, expected)


def prove_doubled_root(ristretto, target):
    doubled = double_point(create_point("")[3])
    x, y, z, _ = extend_point(doubled)
    radicand = (z + y) * (z - y) * (x * y).square()
    assert_equal(reduce_by_curve(radicand - ristretto.compute_doubled_root(doubled).square() * (-1 - D)), 0)


def prove_ladder_step(montgomery, target):
    """Montgomery's formulas (1987) for the double of a point, and for a sum with a known difference."""
    x, z, x2, z2, u = map(create_variable, ["x", "z", "x2", "z2", "u"])
    a, b, c, d = montgomery.double_and_add(u, [x + z, x - z, x2 + z2, x2 - z2], x + z, x - z)
    assert_equal(a + b, (x * x - z * z).square() * 2)
    assert_equal(a - b, x * z * (x * x + x * z * 486662 + z * z) * 8)
    assert_equal(c + d, (x * x2 - z * z2).square() * 8)
    assert_equal(c - d, u * (x * z2 - z * x2).square() * 8)


def prove_v_product(montgomery, target):
    """By the chord rule, (v - v2)^2 = (A + u + u2 + u3) (u - u2)^2, where u3 is that of the sum."""
    u, u2, u3 = map(create_variable, ["u", "u2", "u3"])
    squares = [w * w * w + w * w * 486662 + w for w in (u, u2)]
    assert_equal(montgomery.compute_v_squared(u), squares[0])
    squared_difference = squares[0] + squares[1] - montgomery.compute_v_product(u, u2, u3)
    assert_equal(squared_difference, (u + u2 + u3 + 486662) * (u - u2).square())


PROOFS = {
    prove_ladder_step: "montgomery",
    prove_v_product: "montgomery",
    prove_field_operations: "field",
    prove_double_limbs: "double_limbs",
    prove_canonical_reduction: "field",
    prove_packing: "field",
    prove_exponents: "field",
    prove_selection: "words",
    prove_window_digits: "edwards",
    prove_group_law: "edwards",
    prove_doubled_root: "ristretto",
}

MUTANTS = [
    (prove_field_operations, IFMA, "while scales[k] > factor", "if scales[k] > factor"),
    (prove_field_operations, IFMA, "FOLD_FACTOR * scales[k + 5]", "FOLD_FACTOR"),
    (prove_field_operations, IFMA, "limbs[index + 1] += excess", "limbs[index + 1] += excess >> 1"),
    (prove_field_operations, IFMA, "-(-b.high // prime_limb)", "b.high // prime_limb"),
    (prove_field_operations, IFMA, "return self.carry().operand", "return self"),
    (prove_field_operations, PORTABLE, "i % 2 and j % 2", "i % 2 or j % 2"),
    (prove_field_operations, PORTABLE, "i + j < 10", "i + j <= 10"),
    (prove_field_operations, PORTABLE, "1 if i == j else 2", "1"),
    (prove_field_operations, PORTABLE, "&= 2 ** widths[index] - 1", "&= 2**26 - 1"),
    (prove_field_operations, AVX2, "subtract_limbs(a, b)", "subtract_limbs(b, a)"),
    (prove_double_limbs, AVX2, "2 * _ROUNDING_OFFSET if", "_ROUNDING_OFFSET if"),
    (prove_double_limbs, AVX2, "_MAX_ROUNDED_MAGNITUDE = 2**102", "_MAX_ROUNDED_MAGNITUDE = 9 * 2**99"),
    (prove_double_limbs, AVX2, "-chains[-1].form.center", "chains[-1].form.center"),
    (prove_double_limbs, AVX2, "(offset - previous_offset)", "(offset)"),
    (prove_double_limbs, AVX2, "(start - chains[-1])", "(chains[-1] - start)"),
    (prove_double_limbs, AVX2, "-1 if index else -FOLD_FACTOR", "-1"),
    (prove_double_limbs, AVX2, "negated_excesses[index - 1]", "negated_excesses[index]"),
    (prove_double_limbs, AVX2, "scaled_left[factor]", "left"),
    (prove_double_limbs, AVX2, "(value + centering) % P", "value % P"),
    (prove_canonical_reduction, AVX2, "(FOLD_FACTOR)\n    for", "(20)\n    for"),
    (prove_canonical_reduction, IFMA, "(FOLD_FACTOR)\n    for", "(18)\n    for"),
    (prove_canonical_reduction, PORTABLE, "(FOLD_FACTOR)\n    for", "(20)\n    for"),
    (prove_canonical_reduction, IFMA, "Element(limbs).carry()", "Element(limbs)"),
    (prove_canonical_reduction, PORTABLE, "carry = total >> width", "carry = limb >> width"),
    (prove_packing, IFMA, "wrapping(64 - shift)", "wrapping(63 - shift)"),
    (prove_packing, PORTABLE, "limbs.append(bits & 2**width - 1)", "limbs.append(bits & 2**26 - 1)"),
    (prove_packing, PORTABLE, "limb >> 64 - shift", "limb >> 65 - shift"),
    (prove_exponents, IFMA, "powers[250], 2)", "powers[250], 1)"),
    (prove_exponents, IFMA, "(element.square() * element)", "element.square()"),
    (prove_selection, IFMA, "(2**63 - 1)) >> 63", "(2**63 - 2)) >> 63"),
    (prove_selection, IFMA, "result = if_false ^", "result = if_true ^"),
    (prove_selection, IFMA, "column[0] & masks[0]", "column[0]"),
    (prove_window_digits, IFMA, "(window ^ is_negative.mask)", "window"),
    (prove_group_law, IFMA, "f=d - c, g=d + c", "f=d + c, g=d - c"),
    (prove_group_law, IFMA, "point.t * (2 * D)", "point.t * D"),
    (prove_group_law, IFMA, "f=zz + zz - g", "f=zz - g"),
    (prove_group_law, IFMA, "t.square() * D", "t.square()"),
    (prove_doubled_root, IFMA, "(e * g).square() * (f * h)", "(e * f).square() * (g * h)"),
    (prove_ladder_step, IFMA, "(A - 2) // 4", "(A + 2) // 4"),
    (prove_ladder_step, IFMA, "d * a, c * b", "c * a, d * b"),
    (prove_v_product, IFMA, "u_sum + 2 * A", "u_sum + A"),
]  # fmt: skip


@pytest.mark.parametrize(
    ("prove", "target"),
    [
        pytest.param(prove, target, id=f"{prove.__name__}-{target.name}")
        for prove, target in itertools.product(PROOFS, [IFMA, AVX2, PORTABLE])
        if target.has_double_limbs or prove is not prove_double_limbs
    ],
)
def test_property_holds_for_all_inputs(prove, target):
    prove(copy_module(PROOFS[prove]), target)


@pytest.mark.parametrize(("prove", "target", "old_text", "new_text"), MUTANTS)
def test_proof_rejects_mutant(prove, target, old_text, new_text):
    mutant = copy_module(PROOFS[prove], old_text, new_text)
    with pytest.raises((AssertionError, BoundError)):
        prove(mutant, target)


@pytest.mark.parametrize("target", TARGETS, ids=lambda target: target.name)
def test_limb_bounds_hold_in_every_stage_and_wider_ones_are_refused(target):
    """Generation is the proof: every operation checks its interval, and every loop its invariant."""
    assert "multiply_points" in stages.generate_module(target)

    def generate_with_bounds(bounds):
        wider_target = dataclasses.replace(target)
        vars(wider_target)["operand_bounds"] = bounds
        stages.generate_module(wider_target)

    max_bounds = target.operand_bounds
    if target.has_double_limbs:  # Their bound is what a carry leaves. Products are exact up to 2^51/sqrt(3).
        generate_with_bounds(max_bounds := [math.isqrt(2**102 // 3) - 1] * target.limb_count)
    with pytest.raises(BoundError):
        generate_with_bounds([bound + 1 for bound in max_bounds])


@pytest.mark.parametrize(
    ("operation", "bounds"),
    [
        (Word.__add__, [2**63, 2**63 - 1]),
        (lambda a, b: a + 9 - b, [2**60, 9]),
        (lambda a: a * 19, [WORD_MAX // 19]),
        (lambda a: a >> 7, [1000]),
        *((function, [1000, 77]) for function in [Word.__and__, Word.__or__, Word.__xor__, Word.multiply_32]),
        (Word.add_low_product_52, [5, 2**52 - 1, 2**52 - 1]),
        (Word.add_high_product_52, [5, 2**52 - 1, 1000]),
        (Word.select, [1, 1000, 77]),
        (lambda index, a, b: index.look_up([[a], [b]])[0], [1, 77, 1000]),
    ],
)
def test_interval_contains_the_hardware_result(operation, bounds):
    backend = BitVectorBackend(IFMA)
    result = operation(*backend.create_words("word", bounds))
    backend.prove_claim(z3.And(z3.UGE(result.value, result.low), z3.ULE(result.value, result.high)))


def test_affine_forms_hold_for_extreme_and_random_doubles(monkeypatch):
    """The rules of the forms are not proved. This checks them on every intermediate result."""
    initialize_double = double_limbs.Double.__init__

    def check_form(double, bits, form):
        assert abs(bits.value - form.center) <= form.radius
        assert form.exponent < 0 or bits.value % 2**form.exponent == 0
        initialize_double(double, bits, form)

    monkeypatch.setattr(double_limbs.Double, "__init__", check_form)
    field, backend, generator = copy_module("field"), RationalBackend(AVX2), random.Random(1)
    bound = AVX2.operand_bounds[0]
    draws = [
        lambda: bound - generator.randrange(3),
        lambda: bound - generator.getrandbits(27),
        lambda: generator.choice([-1, 1]) * generator.choice([0, 1, 2**25, 2**50 - 1, 2**50, bound]),
        lambda: generator.randint(-bound, bound),
    ]
    for draw in draws * 50:
        a, b = (field.Element([Word(backend, draw(), bound) for _ in range(5)]) for _ in range(2))
        x, y = sum_limbs(a.limbs), sum_limbs(b.limbs)
        assert (sum_limbs((a * b - a.square()).operand.limbs) - (x * y - x * x)) % P == 0


def test_conversions_of_doubles_are_exact_at_each_power_of_two():
    """Z3 evaluates them. It does not finish a proof for all values."""
    backend, addend = BitVectorBackend(AVX2), 2**51 - 1
    for value in [2**exponent - 1 for exponent in range(52)] + [2**52 - 2]:
        limb = doubles.convert_from_integer(backend.make_constant(value))
        assert z3.is_true(z3.simplify(limb.value == backend.emit_double(value)))
        word = doubles.convert_to_integer(Word(backend, backend.emit_double(value - addend), addend), addend)
        assert z3.simplify(word.value).as_long() == value <= word.high


def test_constants_satisfy_their_definitions():
    assert (D * 121666 + 121665) % P == (SQRT_M1**2 + 1) % P == 0
    assert (ristretto.SQRT_AD_MINUS_ONE**2 + D + 1) % P == 0
    assert ristretto.INVSQRT_A_MINUS_D**2 * (-1 - D) % P == 1
    assert (montgomery.SQRT_MINUS_A_MINUS_2**2 + montgomery.A + 2) % P == 0
    assert pow(D, (P - 1) // 2, P) == P - 1  # So the group law is complete.
