"""A cached kernel is used only if it is intact and was compiled from the current sources."""

import fcntl
import importlib
import sys

import pytest

from bodega.runtime import kernel_cache

CALLER_SOURCE = """
from bodega.index.kernel import compile_kernel
from sample_kernels.callee import scale_value

@compile_kernel
def compute_value(value):
    return scale_value(value) + 1
"""
CALLEE_SOURCE = """
from bodega.index.kernel import compile_inner_kernel
from sample_kernels import constants

@compile_inner_kernel
def scale_value(value):
    return value * constants.FACTOR
"""


@pytest.fixture
def package_directory(tmp_path, monkeypatch):
    directory = tmp_path / "sample_kernels"
    directory.mkdir()
    sources = {"__init__": "", "caller": CALLER_SOURCE, "callee": CALLEE_SOURCE, "constants": "FACTOR = 2"}
    for name, source in sources.items():
        (directory / f"{name}.py").write_text(source)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    monkeypatch.setattr("numba.config.CACHE_DIR", "")
    return directory


def import_and_call_kernel():
    """Return the result and whether it came from the cache, as a new process would."""
    for name in [name for name in sys.modules if name.startswith("sample_kernels")]:
        del sys.modules[name]
    kernel_cache._read_module.cache_clear()
    kernel = importlib.import_module("sample_kernels.caller").compute_value
    return kernel(10), bool(kernel.stats.cache_hits)


def test_change_in_an_indirectly_imported_module_invalidates_the_kernel(package_directory):
    assert import_and_call_kernel() == (21, False)
    assert import_and_call_kernel() == (21, True)
    (package_directory / "constants.py").write_text("FACTOR = 3")
    assert import_and_call_kernel() == (31, False)
    assert import_and_call_kernel() == (31, True)


@pytest.mark.parametrize(
    "damage_data",
    [lambda data: b"", lambda data: data[:-1], lambda data: data[:2000] + bytes(512) + data[2512:]],
    ids=["empty", "truncated", "zeroed sector"],
)
def test_damaged_cache_file_is_replaced(package_directory, damage_data):
    import_and_call_kernel()
    (path,) = package_directory.glob("__pycache__/*.kernel")
    path.write_bytes(damage_data(path.read_bytes()))
    assert import_and_call_kernel() == (21, False)
    assert import_and_call_kernel() == (21, True)


def test_process_that_waited_for_the_lock_loads_what_the_holder_compiled(package_directory, monkeypatch):
    import_and_call_kernel()
    (path,) = package_directory.glob("__pycache__/*.kernel")
    with path.with_suffix(".lock").open() as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)  # The compilation has unlocked it.
    saved_path = path.rename(path.with_suffix(".saved"))
    monkeypatch.setattr(fcntl, "flock", lambda *_: saved_path.rename(path))
    assert import_and_call_kernel() == (21, True)
