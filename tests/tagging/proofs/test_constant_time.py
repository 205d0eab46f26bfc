"""Checks LLVM's x86-64 output for branches and addresses that could depend on a secret.

Branches depend only on the flags, and addresses only on general registers. Those start out public: a stage
gets a count and pointers. So it is enough that no instruction moves data into them from a vector register,
a mask register or memory, other than the reload of a spilled general register, and that no memory access
is masked or indexed by a vector.
"""

import platform
import re

import pytest

from bodega.tagging.kernel.llvm_ir import Function, Module
from bodega.tagging.kernel.object_code import create_target_machine, parse_module
from bodega.tagging.kernel.stages import generate_module
from bodega.tagging.kernel.targets import TARGETS

pytestmark = [
    pytest.mark.skipif(platform.machine() != "x86_64", reason="the checker reads x86-64 assembly"),
    pytest.mark.parametrize("target", TARGETS, ids=lambda target: target.name),
]

# Instructions whose time does not depend on their data, and that set no flags. For doubles that holds because
# every operand is zero or a normal number (`kernel.doubles`).
VECTOR_MNEMONIC = re.compile(
    r"v?(mov(aps|ups|apd|dqa|dqu|dqa64|dqu64|q|d|ddup|sd)|p(add|sub)q|pmul(u?dq|lq|ld)|pmadd52[lh]uq"
    r"|p(and|andn|or|xor)[dq]?|(and|andn|or|xor)ps|pternlog[dq]|p(sll|srl|sra)v?[dq]|pcmp(eq|gt)[dq]|p(rol|ror)q|pshuf[dbl]w?|pshufhw"
    r"|pbroadcast[dq]|broadcasts[sd]|p?blend[dw]|punpck[lh]qdq|shufps|zeroupper"
    r"|perm[it]2(q|pd)|(add|sub|mul|and|andn|or|xor|movu)pd|fn?m(add|sub)(132|213|231)pd)"
)
SCALAR_MNEMONIC = re.compile(
    r"(mov|movabs|movzb|lea|add|sub|inc|dec|neg|not|i?mul|and|or|xor|shl|shr|cmp|test|push|pop|call|ret)[bwlq]?"
    r"|j[a-z]+"
)
VECTOR_REGISTER = re.compile(r"%[xyz]mm\d+")


def find_leaks(module_text, target):
    machine = create_target_machine(target)
    machine.set_asm_verbosity(True)  # Its comments mark spills and reloads.
    lines = machine.emit_assembly(parse_module(module_text, machine)).splitlines()
    instructions = [line.strip() for line in lines if re.match(r"\t[a-z]", line)]
    assert instructions
    return [instruction for instruction in instructions if not is_safe(instruction)]


def is_safe(instruction):
    code, _, comment = instruction.partition("#")
    mnemonic, _, operands = code.strip().partition("\t")
    addresses = re.findall(r"\([^)]*\)", operands)
    if "%k" in operands or "*" in operands or any(map(VECTOR_REGISTER.search, addresses)):
        return False
    destination = re.sub(r"\([^)]*\)", "()", operands).rpartition(",")[2]
    if VECTOR_MNEMONIC.fullmatch(mnemonic) and (VECTOR_REGISTER.search(operands) or not operands):
        return not destination or "()" in destination or bool(VECTOR_REGISTER.search(destination))
    if not SCALAR_MNEMONIC.fullmatch(mnemonic) or VECTOR_REGISTER.search(operands):
        return False
    is_store = mnemonic.startswith("mov") and "()" in destination
    is_spill_slot = re.match(r" [48]-byte (Folded )?(Reload|Spill)", comment)
    return not addresses or mnemonic.startswith("lea") or is_store or bool(is_spill_slot)


def test_no_secret_reaches_a_branch_or_an_address(target):
    assert find_leaks(generate_module(target), target) == []


def branch_on_secret(function, array, secret):
    lane = function.emit_instruction(f"extractelement {function.vector_type} {secret.value[0]}, i32 1")
    function.repeat(
        function.compute_index("and", lane, 15), lambda index, _: store_secret(array, index, secret)
    )


def index_by_secret(function, array, secret):
    lane = function.emit_instruction(f"extractelement {function.vector_type} {secret.value[0]}, i32 1")
    store_secret(array, function.compute_index("and", lane, 15), secret)


def index_by_loaded_secret(function, array, secret):
    store_secret(array, function.emit_instruction(f"load i64, ptr {array.skip_rows(1).pointer}"), secret)


def store_secret(array, row, secret):
    array.skip_rows(row).store_words([secret])
    return []


@pytest.mark.parametrize("emit_leak", [branch_on_secret, index_by_secret, index_by_loaded_secret])
def test_planted_leak_is_found(target, emit_leak):
    module = Module(target)
    function = Function(module, 1)
    function.define_exported(
        "leak", 1, lambda count, array: emit_leak(function, array, array.load_word(0) ^ 5)
    )
    assert find_leaks(module.format_text(), target)
