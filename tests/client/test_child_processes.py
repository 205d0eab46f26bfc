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
