"""Delays a fork until the library's threads have finished loading code.

A child has no thread that could finish a load or release its locks, so its client would hang.
The child repeats an import that the fork has not waited for. That is only the fallback, since some extension
modules cannot be initialized twice.
"""

import contextlib
import importlib._bootstrap
import itertools
import os
import sys
import threading
import time
import traceback

LOAD_LOCK = threading.Lock()  # Held during a load that is more than an import.

_LOADER_MODULE_NAMES = ("importlib", "importlib._bootstrap", "numba.core.dispatcher")
# An import never ends if it waits for a module that the forking thread is importing.
_LOAD_TIMEOUT_SECONDS = 30.0
_POLL_SECONDS = 0.01

_held_locks = contextlib.ExitStack()  # Guarded by LOAD_LOCK.


def _has_load_in_other_thread() -> bool:
    """Whether the library itself has called a loader. An import of a member's code may wait for this fork."""
    for thread_id, top_frame in sys._current_frames().items():
        names = [str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_stack(top_frame)]
        if thread_id != threading.get_ident() and any(
            callee in _LOADER_MODULE_NAMES and caller.partition(".")[0] == "bodega"
            for callee, caller in itertools.pairwise(names)
        ):
            return True
    return False


def _wait_for_loads() -> None:
    LOAD_LOCK.acquire()
    deadline = time.monotonic() + _LOAD_TIMEOUT_SECONDS
    while _has_load_in_other_thread() and time.monotonic() < deadline:
        time.sleep(_POLL_SECONDS)
    # No compilation can begin between this check and the fork.
    compiler_lock = getattr(sys.modules.get("numba.core.compiler_lock"), "global_compiler_lock", None)
    if (lock := getattr(compiler_lock, "_lock", None)) and lock.acquire(timeout=_LOAD_TIMEOUT_SECONDS):
        _held_locks.callback(lock.release)


def _release_locks() -> None:
    _held_locks.close()
    LOAD_LOCK.release()


def _discard_interrupted_imports() -> None:
    """In the child, undo the other threads' imports, as an exception in them would have."""
    module_locks = importlib._bootstrap._module_locks  # type: ignore[attr-defined]
    own_names = {
        name
        for name, reference in list(module_locks.items())
        if getattr(reference(), "owner", None) == threading.get_ident()
    }
    for name in module_locks.keys() - own_names:
        module_locks.pop(name, None)
        if getattr(getattr(sys.modules.get(name), "__spec__", None), "_initializing", False):
            # A submodule that stayed loaded would not become an attribute of the new package.
            for loaded_name in sys.modules.keys() - own_names:
                if f"{loaded_name}.".startswith(f"{name}."):
                    del sys.modules[loaded_name]


os.register_at_fork(before=_wait_for_loads, after_in_parent=_release_locks, after_in_child=_release_locks)
os.register_at_fork(after_in_child=_discard_interrupted_imports)
