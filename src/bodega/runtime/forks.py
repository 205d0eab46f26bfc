"""Delays a fork until the library's threads have finished loading code.

A child has no thread that could finish a load or release its locks, so its client would hang.
"""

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


def _has_load_in_other_thread() -> bool:
    """Whether the library itself has called a loader. An import of a member's code may wait for this fork."""
    for thread_id, top_frame in sys._current_frames().items():
        names = [str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_stack(top_frame)]
        if thread_id != threading.get_ident() and any(
            callee in _LOADER_MODULE_NAMES and caller.startswith("bodega.")
            for callee, caller in itertools.pairwise(names)
        ):
            return True
    return False


def _wait_for_loads() -> None:
    LOAD_LOCK.acquire()
    deadline = time.monotonic() + _LOAD_TIMEOUT_SECONDS
    while _has_load_in_other_thread() and time.monotonic() < deadline:
        time.sleep(_POLL_SECONDS)


os.register_at_fork(
    before=_wait_for_loads, after_in_parent=LOAD_LOCK.release, after_in_child=LOAD_LOCK.release
)
