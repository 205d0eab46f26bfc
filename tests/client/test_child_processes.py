"""Processes that a member's program or its client starts."""

import subprocess
import sys

import pytest

from bodega.runtime.subprocesses import start_module

FORK_DURING_LOAD_SOURCE = """
import os, signal, sys, threading
from bodega.tagging import oprf

def load_until_fork(scheme):
    is_loading.set()
    is_forking.wait()

is_loading, is_forking, oprf._load_tested_suite = threading.Event(), threading.Event(), load_until_fork
sys.setswitchinterval(60)  # The thread continues only if the fork waits for it.
threading.Thread(target=oprf.load_suite, args=[None]).start()
is_loading.wait()
is_forking.set()
if not os.fork():
    signal.alarm(10)
    oprf.load_suite(None)
    os._exit(0)
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""


def test_process_that_is_forked_while_a_suite_loads_can_tag():
    subprocess.run([sys.executable, "-c", FORK_DURING_LOAD_SOURCE], check=True)


FORK_DURING_IMPORT_SOURCE = """
import os, signal, sys, threading
import bodega.client.async_client

is_importing, is_forking = threading.Event(), threading.Event()
sys.setswitchinterval(60)  # The thread continues only if the fork waits for it.
threading.Thread(target=exec, args=["import slow_dependency", {"__name__": "bodega.lazy"}]).start()
is_importing.wait()
is_forking.set()
if not os.fork():
    signal.alarm(10)
    import slow_dependency
    os._exit(0)
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""


def test_process_that_is_forked_during_a_lazy_import_can_import_the_module(tmp_path):
    source = "import __main__; __main__.is_importing.set(); __main__.is_forking.wait()"
    (tmp_path / "slow_dependency.py").write_text(source)
    subprocess.run([sys.executable, "-c", FORK_DURING_IMPORT_SOURCE], check=True, cwd=tmp_path)


# The parent's thread stays in the import of `blocked_name`, and only the child can complete it.
FORK_DURING_BLOCKED_IMPORT_SOURCE = """
import importlib.machinery, os, signal, sys, threading

class BlockingLoader(importlib.machinery.SourceFileLoader):
    def exec_module(self, module):
        if os.getpid() == parent_pid:
            is_importing.set()
            may_continue.wait()
        super().exec_module(module)

class BlockingFinder:
    def find_spec(self, name, path, target=None):
        if name == {blocked_name!r}:
            spec = importlib.machinery.PathFinder.find_spec(name, path)
            spec.loader = BlockingLoader(name, spec.origin)
            return spec

def start_load(module_name):
    arguments = [{statement!r}, {{"__name__": module_name}}]
    threading.Thread(target=exec, args=arguments, daemon=True).start()
    is_importing.wait()

parent_pid, is_importing, may_continue = os.getpid(), threading.Event(), threading.Event()
sys.meta_path.insert(0, BlockingFinder())
{setup}
if not os.fork():
    signal.alarm({timeout_seconds})
    exec({statement!r})
    os._exit(0)
os._exit(os.wait()[1] != 0)
"""
CLIENT_ACCESS_SOURCE = "import bodega; bodega.Client"


def fork_during_import(directory, blocked_name, statement, setup, timeout_seconds=60):
    source = FORK_DURING_BLOCKED_IMPORT_SOURCE.format(
        blocked_name=blocked_name, statement=statement, setup=setup, timeout_seconds=timeout_seconds
    )
    assert subprocess.run([sys.executable, "-c", source], cwd=directory).returncode == 0


@pytest.mark.parametrize(
    "setup",
    [
        pytest.param("import bodega.client; start_load('dependency')", id="by-a-dependency"),
        pytest.param(  # Hooks run in the reverse order of their registration.
            "os.register_at_fork(before=lambda: start_load('bodega.lazy')); import bodega.client",
            id="after-the-check",
        ),
    ],
)
def test_forked_process_repeats_an_import_that_the_fork_did_not_wait_for(tmp_path, setup):
    (package := tmp_path / "package").mkdir()
    (package / "__init__.py").write_text("import package.first, package.second\nvalue = first.value\n")
    (package / "first.py").write_text("value = 1\n")
    (package / "second.py").touch()
    fork_during_import(tmp_path, "package.second", "from package import value", setup)


def test_process_that_is_forked_during_the_first_access_can_use_the_client(tmp_path):
    setup = "start_load('member'); sys.setswitchinterval(60); may_continue.set()"
    fork_during_import(tmp_path, "bodega.client.blocking_client", CLIENT_ACCESS_SOURCE, setup)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K490: the fork hooks are not installed yet")
def test_process_that_is_forked_as_the_import_of_bodega_begins_can_import_it(tmp_path):
    fork_during_import(tmp_path, "bodega", "import bodega", "start_load('member')", timeout_seconds=2)


def test_module_that_forks_on_import_stays_loaded_in_the_child(tmp_path):
    (tmp_path / "forking_module.py").write_text("import os\npid = os.fork()\n")
    source = "import os, bodega.client, forking_module; assert not forking_module.pid or not os.wait()[1]"
    subprocess.run([sys.executable, "-c", source], check=True, cwd=tmp_path)


def test_fork_does_not_wait_for_the_import_of_a_trainer(tmp_path):
    (tmp_path / "forking_trainer.py").write_text(
        "import os, threading\n"
        "(thread := threading.Thread(target=lambda: os.fork() or os._exit(0), daemon=True)).start()\n"
        "thread.join(10)\n"
        "assert not thread.is_alive()\n"
        "train = abs\n"
    )
    source = "from bodega.cli import train; train.load_function('--trainer', 'forking_trainer:train', 'row')"
    subprocess.run([sys.executable, "-c", source], check=True, cwd=tmp_path)


FORK_DURING_COMPILATION_SOURCE = """
import os, signal, sys, threading
import bodega.client.async_client, numba
from numba.core import event

class CompilationListener(event.Listener):
    def on_start(self, _):
        is_compiling.set()

    def on_end(self, _):
        pass

is_compiling, kernel = threading.Event(), numba.njit(lambda: 1)
event.register("numba:run_pass", CompilationListener())
threading.Thread(target=exec, args=["kernel()", {"__name__": "bodega.lazy", "kernel": kernel}]).start()
is_compiling.wait()
if not os.fork():
    signal.alarm(10)
    os._exit(kernel() - 1)
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""


def test_process_that_is_forked_during_a_compilation_can_call_the_kernel():
    subprocess.run([sys.executable, "-c", FORK_DURING_COMPILATION_SOURCE], check=True)


FORK_AS_COMPILATION_BEGINS_SOURCE = """
import os, signal, sys, threading

def start_compilation():
    thread.start()
    is_compiling.wait(1)  # It times out if the fork keeps the compilation from starting.

os.register_at_fork(before=start_compilation)  # It runs after the library's hook.
import bodega.client, numba
from numba.core.compiler_lock import global_compiler_lock

def hold_compiler_lock():
    with global_compiler_lock:
        is_compiling.set()
        threading.Event().wait()

is_compiling, thread = threading.Event(), threading.Thread(target=hold_compiler_lock, daemon=True)
if not os.fork():
    signal.alarm(60)
    os._exit(numba.njit(lambda: 0)())
is_compiling.wait()
os._exit(os.wait()[1] != 0)
"""


def test_process_that_is_forked_as_a_compilation_begins_can_compile():
    subprocess.run([sys.executable, "-c", FORK_AS_COMPILATION_BEGINS_SOURCE], check=True)


@pytest.mark.parametrize("name", ["types", "logging", "select"])
def test_helper_process_starts_beside_a_project_module_with_a_standard_name(tmp_path, monkeypatch, name):
    (tmp_path / f"{name}.py").write_text("raise ImportError\n")
    monkeypatch.setattr(sys, "path", [str(tmp_path), *sys.path])
    assert start_module("bodega.runtime.tasks", stdin=subprocess.DEVNULL).wait() == 0
