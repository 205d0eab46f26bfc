"""Backends that run the kernel's generator over formulas instead of instructions."""

import collections
import itertools

import z3

from bodega.tagging.kernel.field import P
from bodega.tagging.kernel.words import Backend, Operation, Word


class Polynomial:
    """Has coefficients modulo P. It also stands in for a field element in the curve formulas."""

    def __init__(self, terms):
        """`terms` has pairs of a monomial, which is a sorted tuple of variable names, and a coefficient."""
        sums = collections.Counter()
        for monomial, coefficient in terms:
            sums[monomial] += coefficient
        self.terms = frozenset((monomial, value % P) for monomial, value in sums.items() if value % P)

    def __add__(self, other):
        return Polynomial([*self.terms, *convert_to_polynomial(other).terms])

    def __sub__(self, other):
        return self + convert_to_polynomial(other) * -1

    def __mul__(self, other):
        other_terms = convert_to_polynomial(other).terms
        return Polynomial((tuple(sorted(m + n)), a * b) for m, a in self.terms for n, b in other_terms)

    def square(self):
        return self * self

    def add_multiple(self, other, factor):
        return self + other * factor

    @property
    def operand(self):
        return self

    def is_zero(self):
        """Return the expression that the kernel compares with zero."""
        return self


def convert_to_polynomial(value):
    return value if isinstance(value, Polynomial) else Polynomial([((), value)])


def create_variable(name):
    return Polynomial([((name,), 1)])


class PolynomialBackend(Backend):
    """Words are unbounded integers, which the intervals justify: they exclude wrapping and truncation.

    Each distinct quotient and each rounded result is a free variable, so an identity holds for any carries.
    """

    def __init__(self, target):
        super().__init__(target)
        self._quotient_numbers = {}
        self._rounding_numbers = itertools.count()

    def emit_operation(self, operation, a, b=None, c=None):
        match operation:
            case Operation.COPY:
                return a.value
            case Operation.ADD | Operation.ADD_DOUBLES:
                return a.value + b.value
            case Operation.SUBTRACT | Operation.SUBTRACT_DOUBLES:
                return a.value - b.value
            case Operation.MULTIPLY_ADD_DOUBLES:
                return a.value + b.value * c.value
            case Operation.ADD_ROUNDING | Operation.MULTIPLY_ADD_ROUNDING:
                return create_variable(f"rounded{next(self._rounding_numbers)}")
            case Operation.MULTIPLY | Operation.MULTIPLY_32:
                return a.value * b.value
            case Operation.SHIFT_RIGHT:
                return self.divide_floor(a.value, 2**b.high)
            case Operation.AND if b.low == b.high == 2 ** b.high.bit_length() - 1:
                return a.value - self.divide_floor(a.value, b.high + 1) * (b.high + 1)
            case Operation.MULTIPLY_ADD_HIGH_52:
                return a.value + self.divide_floor(b.value * c.value, 2**52)
            case Operation.MULTIPLY_ADD_LOW_52 if b.high * c.high < 2**52:
                return a.value + b.value * c.value
            case Operation.MULTIPLY_ADD_LOW_52:
                return a.value + b.value * c.value - self.divide_floor(b.value * c.value, 2**52) * 2**52
        raise NotImplementedError(operation)

    def emit_constant(self, value):
        return convert_to_polynomial(value)

    def emit_double(self, value):
        return convert_to_polynomial(value.numerator * pow(value.denominator, -1, P))

    def divide_floor(self, value, divisor):
        number = self._quotient_numbers.setdefault((value.terms, divisor), len(self._quotient_numbers))
        return create_variable(f"quotient{number}")

    def create_words(self, name, bounds):
        return [Word(self, create_variable(f"{name}{index}"), high) for index, high in enumerate(bounds)]


class BitVectorBackend(Backend):
    """Words behave exactly as in the hardware, whatever their intervals say. Z3 proves claims about them."""

    def __init__(self, target):
        super().__init__(target)
        self.assumptions = []

    def prove_claim(self, claim, logic="QF_BV"):
        solver = z3.SolverFor(logic)
        solver.add(*self.assumptions)
        assert solver.check() == z3.sat, "the assumptions contradict each other"
        solver.add(z3.Not(claim))
        assert solver.check() == z3.unsat, "the claim has a counterexample"

    def emit_constant(self, value):
        return z3.BitVecVal(value, 64)

    def emit_operation(self, operation, *operands):
        a, b, c = (word.value for word in (operands * 3)[:3])
        product_52 = z3.ZeroExt(76, z3.Extract(51, 0, b)) * z3.ZeroExt(76, z3.Extract(51, 0, c))
        x, y, z = (z3.fpBVToFP(value, z3.Float64()) for value in (a, b, c))
        double_sum, fused_sum = map(z3.fpToIEEEBV, [z3.fpAdd(z3.RNE(), x, y), z3.fpFMA(z3.RNE(), y, z, x)])
        return {
            Operation.ADD_DOUBLES: double_sum,
            Operation.ADD_ROUNDING: double_sum,
            Operation.SUBTRACT_DOUBLES: z3.fpToIEEEBV(z3.fpSub(z3.RNE(), x, y)),
            Operation.MULTIPLY_ADD_DOUBLES: fused_sum,
            Operation.MULTIPLY_ADD_ROUNDING: fused_sum,
            Operation.COPY: a,
            Operation.ADD: a + b,
            Operation.SUBTRACT: a - b,
            Operation.MULTIPLY: a * b,
            Operation.MULTIPLY_32: (a & 2**32 - 1) * (b & 2**32 - 1),
            Operation.MULTIPLY_ADD_LOW_52: a + z3.ZeroExt(12, z3.Extract(51, 0, product_52)),
            Operation.MULTIPLY_ADD_HIGH_52: a + z3.Extract(115, 52, product_52),
            Operation.AND: a & b,
            Operation.OR: a | b,
            Operation.XOR: a ^ b,
            Operation.SHIFT_LEFT: a << b,
            Operation.SHIFT_RIGHT: z3.LShR(a, b),
        }[operation]

    def create_words(self, name, bounds):
        words = [Word(self, z3.BitVec(f"{name}{index}", 64), high) for index, high in enumerate(bounds)]
        self.assumptions += [z3.ULE(word.value, word.high) for word in words]
        return words


class RationalBackend(Backend):
    """Doubles are concrete fractions. Each operation asserts what `doubles` has shown of it."""

    def emit_double(self, value):
        return value

    def emit_constant(self, value):
        raise NotImplementedError

    def emit_operation(self, operation, a, b, c=None):
        addend = b.value if c is None else b.value * c.value
        exact = a.value - addend if operation is Operation.SUBTRACT_DOUBLES else a.value + addend
        assert exact.denominator == 1
        rounded = int(float(exact))  # To nearest, with ties to even.
        assert rounded == exact or operation in (Operation.ADD_ROUNDING, Operation.MULTIPLY_ADD_ROUNDING)
        return rounded
