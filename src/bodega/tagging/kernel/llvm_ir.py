"""The backend that writes LLVM IR, with loops and memory access.

Secret values exist only as vectors (`Word`). Loop counts and addresses are scalars (`Index`), and no
operation turns a vector into a scalar.
"""

from __future__ import annotations

import dataclasses
import itertools
from collections.abc import Callable, Sequence
from typing import Any

from bodega.tagging.kernel.field import Element, flatten_elements, group_limbs
from bodega.tagging.kernel.targets import Target
from bodega.tagging.kernel.words import WORD_MAX, Backend, Operation, Word, WordFunction

_PURE = "nounwind willreturn memory(none)"  # LLVM removes such a call if its result is not used.
_INSTRUCTIONS = {
    Operation.ADD: "add",
    Operation.SUBTRACT: "sub",
    Operation.MULTIPLY: "mul",
    Operation.AND: "and",
    Operation.OR: "or",
    Operation.XOR: "xor",
    Operation.SHIFT_LEFT: "shl",
    Operation.SHIFT_RIGHT: "lshr",
}
_DOUBLE_INSTRUCTIONS = {
    Operation.ADD_DOUBLES: "fadd",
    Operation.ADD_ROUNDING: "fadd",
    Operation.SUBTRACT_DOUBLES: "fsub",
    Operation.MULTIPLY_ADD_DOUBLES: "fma",
    Operation.MULTIPLY_ADD_ROUNDING: "fma",
}
_INTRINSICS = {
    Operation.PERMUTE: "@llvm.x86.avx512.vpermi2var.q.512",
    Operation.MULTIPLY_ADD_LOW_52: "@llvm.x86.avx512.vpmadd52l.uq.512",
    Operation.MULTIPLY_ADD_HIGH_52: "@llvm.x86.avx512.vpmadd52h.uq.512",
}


class Module:
    def __init__(self, target: Target) -> None:
        self.target = target
        self.definitions: dict[str, str] = {}  # By symbol.
        self.result_bounds: dict[str, list[int]] = {}  # Of the shared functions, by symbol.

    def format_text(self) -> str:
        return "\n".join(self.definitions.values())


@dataclasses.dataclass(frozen=True)
class Index:
    """A public 64-bit integer that is known only at run time."""

    function: Function
    name: str

    def __str__(self) -> str:
        return self.name

    def __add__(self, other: Index | int) -> Index:
        return self.function.compute_index("add", self, other)

    def __rsub__(self, other: Index | int) -> Index:
        return self.function.compute_index("sub", other, self)

    def __sub__(self, other: Index | int) -> Index:
        return self.function.compute_index("sub", self, other)

    def __mul__(self, other: int) -> Index:
        return self.function.compute_index("mul", self, other)

    def __floordiv__(self, divisor: int) -> Index:
        return self.function.compute_index("udiv", self, divisor)

    def __mod__(self, divisor: int) -> Index:
        return self.function.compute_index("urem", self, divisor)


class Function(Backend):
    """The value of a word is `vector_count` SSA names. Their instructions alternate, which hides latency."""

    def __init__(self, module: Module, vector_count: int) -> None:
        super().__init__(module.target)
        self.lane_count = vector_count * self.target.lane_count
        self.vector_type = f"<{self.target.lane_count} x i64>"
        self._module = module
        self._vector_count = vector_count
        self._allocations: list[str] = []
        self._lines: list[str] = []
        self._numbers = itertools.count()
        self._block = "entry"
        self._is_inlining = False

    def emit_instruction(self, text: str) -> str:
        name = self._create_name()
        self._lines.append(f"{name} = {text}")
        return name

    def emit_statement(self, text: str) -> None:
        self._lines.append(text)

    def compute_index(self, instruction: str, a: Index | int, b: Index | int) -> Index:
        return Index(self, self.emit_instruction(f"{instruction} i64 {a}, {b}"))

    def broadcast_scalar(self, scalar: str, high: int) -> Word:
        vector = self.vector_type
        first_lane = self.emit_instruction(f"insertelement {vector} poison, i64 {scalar}, i32 0")
        lanes = f"<{self.target.lane_count} x i32> zeroinitializer"
        name = self.emit_instruction(f"shufflevector {vector} {first_lane}, {vector} poison, {lanes}")
        return Word(self, [name] * self._vector_count, high)

    def allocate_array(self, element_count: int) -> Array:
        """Return stack space for this many field elements per lane."""
        name, word_count = self._create_name(), element_count * self.target.limb_count * self.lane_count
        self._allocations.append(f"{name} = alloca [{word_count} x i64], align 64")
        return Array(self, name, self.lane_count)

    def emit_constant(self, value: int) -> list[str]:
        return [self._format_constant(value)] * self._vector_count

    def emit_operation(self, operation: Operation, *operands: Word) -> list[str]:
        vectors = zip(*(operand.value for operand in operands), strict=True)
        return [self._emit_vector_operation(operation, names) for names in vectors]

    def _emit_vector_operation(self, operation: Operation, names: Sequence[str]) -> str:
        vector = self.vector_type
        if symbol := _INTRINSICS.get(operation):
            self._module.definitions[symbol] = f"declare {vector} {symbol}({vector}, {vector}, {vector})"
            return self.emit_instruction(f"call {vector} {symbol}({self._format_arguments(names)})")
        if instruction := _DOUBLE_INSTRUCTIONS.get(operation):
            return self._emit_double_instruction(instruction, names)
        if operation is Operation.COPY:  # Empty assembly. "x" is a vector register on x86-64 and AArch64.
            return self.emit_instruction(f'call {vector} asm "", "=x,0"({vector} {names[0]}) {_PURE}')
        if operation is Operation.MULTIPLY_32:  # LLVM selects one instruction for this pattern.
            mask = self._format_constant(2**32 - 1)
            names = [self.emit_instruction(f"and {vector} {name}, {mask}") for name in names]
            operation = Operation.MULTIPLY
        return self.emit_instruction(f"{_INSTRUCTIONS[operation]} {vector} {names[0]}, {names[1]}")

    def _emit_double_instruction(self, instruction: str, names: Sequence[str]) -> str:
        """Without fast-math flags, LLVM keeps the result of each instruction as IEEE 754 defines it."""
        vector = f"<{self.target.lane_count} x double>"
        a, *others = (self.emit_instruction(f"bitcast {self.vector_type} {n} to {vector}") for n in names)
        if instruction == "fma":
            symbol = f"@llvm.fma.v{self.target.lane_count}f64"
            self._module.definitions[symbol] = f"declare {vector} {symbol}({vector}, {vector}, {vector})"
            arguments = ", ".join(f"{vector} {name}" for name in (*others, a))
            result = self.emit_instruction(f"call {vector} {symbol}({arguments})")
        else:
            result = self.emit_instruction(f"{instruction} {vector} {a}, {others[0]}")
        return self.emit_instruction(f"bitcast {vector} {result} to {self.vector_type}")

    def repeat(
        self,
        count: Index | int,
        body: Callable[[Any, list[Word]], list[Word]],
        state: Sequence[Word] = (),
        bounds: Sequence[int] = (),
        is_hot: bool = False,
    ) -> list[Word]:
        """The body is generated once, for any state within `bounds`, and must return such a state."""
        entry_block, loop_block, exit_block = self._block, self._create_name()[1:], self._create_name()[1:]
        self.emit_statement(f"br label %{loop_block}\n{loop_block}:")
        self._block, header_index = loop_block, len(self._lines) - 1
        index, variables = Index(self, self._create_name()), self._create_variables(bounds)
        was_inlining, self._is_inlining = self._is_inlining, is_hot and self.target.has_ifma
        results = body(index, variables)
        self._is_inlining = was_inlining
        next_index = index + 1
        phis = [(index.name, "i64", "0", next_index.name)]
        for variable, initial, result in zip(variables, state, results, strict=True):
            initial.check_bound(variable.high)
            result.check_bound(variable.high)
            phis += zip(variable.value, itertools.repeat(self.vector_type), initial.value, result.value)
        self._lines[header_index] += "".join(
            f"\n{name} = phi {kind} [{first}, %{entry_block}], [{last}, %{self._block}]"
            for name, kind, first, last in phis
        )
        has_next = self.emit_instruction(f"icmp ult i64 {next_index}, {count}")
        self.emit_statement(f"br i1 {has_next}, label %{loop_block}, label %{exit_block}\n{exit_block}:")
        self._block = exit_block
        return results

    def call_function(self, function: WordFunction, arguments: list[Word], bounds: list[int]) -> list[Word]:
        if self._is_inlining:
            return function(arguments)
        for argument, bound in zip(arguments, bounds, strict=True):
            argument.check_bound(bound)
        symbol = f"@{function.__name__}_{self.lane_count}"
        if symbol not in self._module.definitions:
            Function(self._module, self._vector_count)._define_shared(symbol, function, bounds)
        result_bounds = self._module.result_bounds[symbol]
        result_type = self._format_result_type(len(result_bounds))
        names = self._format_arguments(_list_names(arguments))
        result = self.emit_instruction(f"call fastcc {result_type} {symbol}({names})")
        words = self._create_variables(result_bounds)
        for position, name in enumerate(_list_names(words)):
            self.emit_statement(f"{name} = extractvalue {result_type} {result}, {position}")
        return words

    def define_exported(self, name: str, array_count: int, emit_body: Callable[..., None]) -> None:
        """Define `void name(int64 column_count, uint64 *array, ...)`."""
        column_count = Index(self, "%column_count")
        arrays = [Array(self, f"%array{number}", column_count) for number in range(array_count)]
        emit_body(column_count, *arrays)
        self.emit_statement("ret void")
        parameters = "".join(f", ptr {array.pointer}" for array in arrays)
        self._finish(f"@{name}", f"void @{name}(i64 {column_count}{parameters}) nounwind")

    def _define_shared(self, symbol: str, function: WordFunction, bounds: list[int]) -> None:
        parameters = self._create_variables(bounds)
        results = function(parameters)
        result_type, result = self._format_result_type(len(results)), "poison"
        for position, name in enumerate(_list_names(results)):
            inserted = f"{self.vector_type} {name}, {position}"
            result = self.emit_instruction(f"insertvalue {result_type} {result}, {inserted}")
        self.emit_statement(f"ret {result_type} {result}")
        self._module.result_bounds[symbol] = [word.high for word in results]
        names = self._format_arguments(_list_names(parameters))
        self._finish(symbol, f"internal fastcc {result_type} {symbol}({names}) {_PURE}")

    def _finish(self, symbol: str, signature: str) -> None:
        # This order of instructions is 5% faster on Zen 5 too. It does not change the instruction set.
        tuning = '"tune-cpu"="icelake-server"' if self.target.has_ifma else ""
        lines = [f"define {signature} {tuning} {{", "entry:", *self._allocations, *self._lines, "}"]
        self._module.definitions[symbol] = "\n".join(lines)

    def _create_name(self) -> str:
        return f"%v{next(self._numbers)}"

    def _create_variables(self, bounds: Sequence[int]) -> list[Word]:
        return [Word(self, [self._create_name() for _ in range(self._vector_count)], high) for high in bounds]

    def _format_constant(self, value: int) -> str:
        return "<" + ", ".join([f"i64 {value}"] * self.target.lane_count) + ">"

    def _format_arguments(self, names: Sequence[str]) -> str:
        return ", ".join(f"{self.vector_type} {name}" for name in names)

    def _format_result_type(self, word_count: int) -> str:
        return f"[{word_count * self._vector_count} x {self.vector_type}]"


def _list_names(words: Sequence[Word]) -> list[str]:
    return [name for word in words for name in word.value]


@dataclasses.dataclass(frozen=True)
class Array:
    """Rows of 64-bit words, with one column per lane. A field element takes one row per limb.

    Elements in memory are within `Target.operand_bounds`: stores enforce that, and loads assume it.
    """

    function: Function
    pointer: str
    row_stride: Index | int
    is_uniform: bool = False  # It has one column, which every lane reads.

    def view_as_uniform(self) -> Array:
        return Array(self.function, self.pointer, 1, is_uniform=True)

    def skip_columns(self, column_count: Index | int) -> Array:
        pointer = self.function.emit_instruction(f"getelementptr i64, ptr {self.pointer}, i64 {column_count}")
        return dataclasses.replace(self, pointer=pointer)

    def skip_rows(self, row_count: Index | int) -> Array:
        return self.skip_columns(self.function.compute_index("mul", row_count, self.row_stride))

    def skip_elements(self, element_count: Index | int) -> Array:
        return self.skip_rows(element_count * self.function.target.limb_count)

    def load_word(self, row: Index | int, high: int = WORD_MAX) -> Word:
        function = self.function
        if self.is_uniform:
            scalar = function.emit_instruction(f"load i64, ptr {self.skip_rows(row).pointer}")
            return function.broadcast_scalar(scalar, high)
        loads = [
            f"load {function.vector_type}, ptr {pointer}, align 8" for pointer in self._list_pointers(row)
        ]
        return Word(function, [function.emit_instruction(load) for load in loads], high)

    def load_words(self, row_count: int) -> list[Word]:
        return [self.load_word(row) for row in range(row_count)]

    def load_bits(self, offset: Index, bit_count: int) -> Word:
        """Read from a little-endian integer. The bits must be in one word."""
        word = self.load_word(offset // 64)
        shift = self.function.broadcast_scalar((offset % 64).name, 63)
        shifted = Word(self.function, self.function.emit_operation(Operation.SHIFT_RIGHT, word, shift))
        return shifted & (1 << bit_count) - 1

    def look_up_elements(self, element_count: int, column: Word) -> list[Element]:
        """Give each lane the elements in its own secret `column`, reading every column.

        AVX-512 selects among 16 columns with one permutation of registers.
        """
        function, column_count = self.function, column.high + 1
        bounds = element_count * function.target.operand_bounds
        if not function.target.has_permutation:
            words = self.view_as_uniform()
            starts = range(0, len(bounds) * column_count, column_count)
            entries = [
                [words.load_word(start + index, high) for start, high in zip(starts, bounds, strict=True)]
                for index in range(column_count)
            ]
            return group_limbs(column.look_up(entries))
        conditions = [(column >> bit) & 1 for bit in range(4, column.high.bit_length())]
        parts = [self.skip_columns(start) for start in range(0, column_count, function.lane_count)]
        limbs = []
        for row, high in enumerate(bounds):
            vectors = [part.load_word(row, high) for part in parts]
            candidates = list(map(column.permute_lanes, vectors[::2], vectors[1::2]))
            for condition in conditions:
                candidates = list(map(condition.select, candidates[1::2], candidates[::2]))
            limbs += candidates
        return group_limbs(limbs)

    def load_elements(self, element_count: int) -> list[Element]:
        bounds = element_count * self.function.target.operand_bounds
        return group_limbs([self.load_word(row, high) for row, high in enumerate(bounds)])

    def store_words(self, words: Sequence[Word]) -> None:
        for row, word in enumerate(words):
            for name, pointer in zip(word.value, self._list_pointers(row), strict=True):
                self.function.emit_statement(
                    f"store {self.function.vector_type} {name}, ptr {pointer}, align 8"
                )

    def store_elements(self, elements: Sequence[Element]) -> None:
        self.store_words(flatten_elements(elements))

    def _list_pointers(self, row: Index | int) -> list[str]:
        start = self.skip_rows(row)
        columns = range(0, self.function.lane_count, self.function.target.lane_count)
        return [start.skip_columns(column).pointer for column in columns]
