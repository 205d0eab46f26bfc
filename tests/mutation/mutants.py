"""Finds the mutants in the syntax tree, and compiles all of them into each module behind a switch.

In every package of SOURCES, a mutant removes one sync, one `if` that raises, or one call of a check.
In STATE_MACHINES it also removes one early exit, or one operand of a condition.
In ALGORITHM it also forces any one branch, keeps one argument of `min` or `max`, or skips one assignment.
Numba's kernels are left out, since their cache would outlive a mutant.
"""

import ast
import collections
import importlib.machinery
import re
from fnmatch import fnmatch
from pathlib import Path

ROOT = Path(__file__).parents[2] / "src" / "bodega"
SOURCES = [
    "raft/*",
    "ledger/*",
    "shard/*",
    "index/*",
    "store/*",
    "runtime/disk.py",
    "runtime/checked_file.py",
]
ALGORITHM = ["raft/consensus/*"]
STATE_MACHINES = [
    *ALGORITHM,
    "raft/driver/leadership.py",
    "raft/segments.py",
    "ledger/state.py",
    "shard/state.py",
]

_SYNC_NAME = re.compile(r"sync_file|sync_directory|fsync|fdatasync")
_CHECK_NAME = re.compile(r"_?(check|verify|validate)_\w+|confirm_leadership|save_mark")


class Switch:
    """The mutants' names, the one that is active, and those that would have changed the run so far."""

    def __init__(self):
        self.names = []
        self.active_number = None
        self.reached_numbers = set()

    def choose_value(self, number, original, mutated):
        if original != mutated:
            self.reached_numbers.add(number)
        return mutated if number == self.active_number else original

    def choose_condition(self, number, original, mutated):
        if bool(original) == mutated:
            return original
        self.reached_numbers.add(number)
        return mutated if number == self.active_number else original

    def choose_extreme(self, number, function, *arguments):
        """Mutant `number + i` keeps only argument i."""
        result = function(arguments)
        for index, argument in enumerate(arguments):
            if self.choose_value(number + index, result, argument) != result:
                return argument
        return result


SWITCH = Switch()


class Instrumenter(ast.NodeTransformer):
    def __init__(self, relative_path):
        self._path = relative_path
        self._is_algorithm = any(fnmatch(relative_path, pattern) for pattern in ALGORITHM)
        self._is_state_machine = any(fnmatch(relative_path, pattern) for pattern in STATE_MACHINES)
        self._function = None
        self._name_counts = collections.Counter()

    def visit_FunctionDef(self, node):
        if any(re.search("jit|kernel|intrinsic", ast.unparse(item)) for item in node.decorator_list):
            return node
        outer_function, self._function = self._function, self._function or node.name
        self.generic_visit(node)
        self._function = outer_function
        return node

    def visit_AsyncFunctionDef(self, node):
        return self.visit_FunctionDef(node)

    def visit_If(self, node):
        exits_early = isinstance(node.body[-1], ast.Return | ast.Continue | ast.Break)
        if self._is_algorithm:
            values = [False, True]
        elif isinstance(node.body[-1], ast.Raise) or (self._is_state_machine and exits_early):
            values = [False]
        else:
            values = []
        if exits_early or isinstance(node.body[-1], ast.Raise):
            values = values[:1]
        if isinstance(node.test, ast.BoolOp):  # Its operands are forced to the other value one by one.
            values = [value for value in values if value != isinstance(node.test.op, ast.And)]
            if isinstance(node.test.op, ast.Or) and isinstance(node.body[-1], ast.Raise):
                node.test.is_guard = True
        text = ast.unparse(node.test)
        self.generic_visit(node)
        for value in values:
            node.test = self._force_condition(node.test, text, value)
        return node

    def visit_match_case(self, node):
        is_simple = node.guard is not None and not isinstance(node.guard, ast.BoolOp)
        text = f"case {ast.unparse(node.pattern)} if {ast.unparse(node.guard)}" if is_simple else ""
        self.generic_visit(node)
        if is_simple and self._is_state_machine:
            node.guard = self._force_condition(node.guard, text, True)
        return node

    def visit_BoolOp(self, node):
        texts = list(map(ast.unparse, node.values))
        self.generic_visit(node)
        if self._function and (self._is_state_machine or hasattr(node, "is_guard")):
            value = isinstance(node.op, ast.And)
            node.values = [
                self._force_condition(*pair, value) for pair in zip(node.values, texts, strict=True)
            ]
        return node

    def visit_Call(self, node):
        text, texts = ast.unparse(node), list(map(ast.unparse, node.args))
        self.generic_visit(node)
        if self._is_algorithm and text.startswith(("min(", "max(")) and len(texts) > 1:
            numbers = [self._add_mutant(f"{text} -> {argument}") for argument in texts]
            return _call_switch("choose_extreme", numbers[0], node.func, *node.args)
        return node

    def visit_Constant(self, node):
        if self._function and isinstance(node.value, str) and "synchronous = FULL" in node.value:
            mutated = ast.Constant(node.value.replace("synchronous = FULL", "synchronous = OFF"))
            return _call_switch("choose_value", self._add_mutant("synchronous = FULL -> OFF"), node, mutated)
        return node

    def visit_Expr(self, node):
        call = node.value.value if isinstance(node.value, ast.Await) else node.value
        if not (self._function and isinstance(call, ast.Call)):
            return self.generic_visit(node)
        # A blocking function is the first argument of the call that runs it in a thread.
        is_threaded = (
            call is not node.value and call.args and isinstance(call.args[0], ast.Name | ast.Attribute)
        )
        names = [
            ast.unparse(item).rpartition(".")[2] for item in (call.func, *call.args[: bool(is_threaded)])
        ]
        if any(_SYNC_NAME.fullmatch(name) or _CHECK_NAME.fullmatch(name) for name in names):
            return self._skip_statement(node)
        return self.generic_visit(node)

    def visit_Assign(self, node):
        is_state = all(isinstance(target, ast.Attribute | ast.Subscript) for target in node.targets)
        if self._is_algorithm and is_state and self._function not in (None, "__init__", "reset"):
            return self._skip_statement(node)
        return self.generic_visit(node)

    def _skip_statement(self, node):
        number = self._add_mutant(f"{ast.unparse(node)} -> pass")
        condition = _call_switch("choose_value", number, ast.Constant(True), ast.Constant(False))
        return ast.copy_location(ast.If(condition, [self.generic_visit(node)], []), node)

    def _force_condition(self, node, text, value):
        number = self._add_mutant(f"{text} -> {value}")
        return _call_switch("choose_condition", number, node, ast.Constant(value))

    def _add_mutant(self, change):
        """A name has no line number, so that it stays the same while other code changes."""
        name = f"{self._path} {self._function}: {change}"
        self._name_counts[name] += 1
        SWITCH.names.append(name + (f" #{count}" if (count := self._name_counts[name]) > 1 else ""))
        return len(SWITCH.names) - 1


def _call_switch(method, number, *arguments):
    function = ast.Attribute(ast.Name("_mutation_switch", ast.Load()), method, ast.Load())
    return ast.Call(function, [ast.Constant(number), *arguments], [])


def install_mutants():
    """From now on, the modules of SOURCES are imported with their mutants. No file is changed."""
    codes = {}
    for path in sorted(ROOT.rglob("*.py")):
        relative_path = path.relative_to(ROOT).as_posix()
        if any(fnmatch(relative_path, pattern) for pattern in SOURCES):
            tree = Instrumenter(relative_path).visit(ast.parse(path.read_text()))
            codes[str(path)] = compile(ast.fix_missing_locations(tree), path, "exec", dont_inherit=True)
    execute_module = importlib.machinery.SourceFileLoader.exec_module

    def execute_with_mutants(loader, module):
        if (code := codes.get(loader.path)) is None:
            execute_module(loader, module)
        else:
            module._mutation_switch = SWITCH
            exec(code, module.__dict__)

    importlib.machinery.SourceFileLoader.exec_module = execute_with_mutants
