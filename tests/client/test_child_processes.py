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


@pytest.mark.parametrize("name", ["types", "logging", "select"])
def test_helper_process_starts_beside_a_project_module_with_a_standard_name(tmp_path, monkeypatch, name):
    (tmp_path / f"{name}.py").write_text("raise ImportError\n")
    monkeypatch.setattr(sys, "path", [str(tmp_path), *sys.path])
    assert start_module("bodega.runtime.tasks", stdin=subprocess.DEVNULL).wait() == 0
