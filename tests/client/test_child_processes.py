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
    signal.alarm(2)
    exec({statement!r})
    os._exit(0)
os._exit(os.wait()[1] != 0)
"""


def fork_during_import(directory, blocked_name, statement, setup):
    source = FORK_DURING_BLOCKED_IMPORT_SOURCE.format(
        blocked_name=blocked_name, statement=statement, setup=setup
    )
    assert subprocess.run([sys.executable, "-c", source], cwd=directory).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K490: the child inherits a module's lock")
@pytest.mark.parametrize(
    "setup",
    [
        pytest.param("import bodega.runtime.forks; start_load('dependency')", id="by-a-dependency"),
        pytest.param(  # Hooks run in the reverse order of their registration.
            "os.register_at_fork(before=lambda: start_load('bodega.lazy')); import bodega.runtime.forks",
            id="after-the-check",
        ),
    ],
)
def test_forked_process_can_import_a_module_that_the_fork_did_not_wait_for(tmp_path, setup):
    (package := tmp_path / "package").mkdir()
    (package / "__init__.py").write_text("import package.first, package.second\nvalue = first.value\n")
    (package / "first.py").write_text("value = 1\n")
    (package / "second.py").touch()
    fork_during_import(tmp_path, "package.second", "from package import value", setup)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K490: the fork hooks are not installed yet")
def test_process_that_is_forked_as_the_import_of_bodega_begins_can_import_it(tmp_path):
    fork_during_import(tmp_path, "bodega", "import bodega", "start_load('member')")


# The load needs the locks that the fork hooks of `logging` and `concurrent.futures.thread` acquire.
FORK_DURING_LOGGING_LOAD_SOURCE = """
from bodega import Client
import concurrent.futures, logging, os, signal, sys, threading, time
from bodega.runtime import forks

def load_code():
    with forks.LOAD_LOCK:
        is_loading.set()
        main_id = threading.main_thread().ident
        while sys._current_frames()[main_id].f_code is not forks._wait_for_loads.__code__:
            time.sleep(0.01)
        logging.getLogger("kernel")
        concurrent.futures.ThreadPoolExecutor().submit(int).result()

is_loading = threading.Event()
threading.Thread(target=load_code).start()
is_loading.wait()
signal.alarm(30)
os._exit(os.fork() and os.wait()[1] != 0)
"""


def test_fork_holds_no_lock_of_the_standard_library_while_it_waits_for_a_load():
    subprocess.run([sys.executable, "-c", FORK_DURING_LOGGING_LOAD_SOURCE], check=True)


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


@pytest.mark.parametrize("name", ["types", "logging", "select"])
def test_helper_process_starts_beside_a_project_module_with_a_standard_name(tmp_path, monkeypatch, name):
    (tmp_path / f"{name}.py").write_text("raise ImportError\n")
    monkeypatch.setattr(sys, "path", [str(tmp_path), *sys.path])
    assert start_module("bodega.runtime.tasks", stdin=subprocess.DEVNULL).wait() == 0
