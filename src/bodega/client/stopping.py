"""The events that stop a client in a batch queue: a signal or a deadline (journal/batch-queues.md)."""

import contextlib
import datetime
import multiprocessing.util
import numbers
import os
import signal
import threading
from collections.abc import Callable, Iterator
from typing import Any, TypeAlias

from bodega.protocol.errors import InputError, check_argument_type

Deadline: TypeAlias = datetime.datetime | float

WARNING_SIGNAL = signal.SIGUSR1  # By convention, what `sbatch --signal` sends before the time limit.
STOP_SIGNALS = (signal.SIGTERM, WARNING_SIGNAL)

# A smaller number is a duration or a monotonic time, and a larger one is in milliseconds.
_MIN_UNIX_TIME, _MAX_UNIX_TIME = 1e9, 1e11


def convert_deadline(deadline: Deadline) -> float:
    """Return `deadline` as a Unix time. A datetime without a time zone is in local time."""
    check_argument_type("deadline", deadline, datetime.datetime, numbers.Real)
    if isinstance(deadline, datetime.datetime):
        return deadline.timestamp()
    if not _MIN_UNIX_TIME < deadline < _MAX_UNIX_TIME:
        raise InputError(f"{deadline=} is not a Unix time in seconds; add a duration to the current time")
    return float(deadline)


@contextlib.contextmanager
def mask_warning_signal(how: signal.Sigmasks = signal.SIG_BLOCK) -> Iterator[None]:
    """Change this thread's mask within the block. Unlike a handler, a child's mask survives `exec`."""
    previous_mask = signal.pthread_sigmask(how, [WARNING_SIGNAL])
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)


@contextlib.contextmanager
def decorate_function(owner: object, name: str, decorator: Callable[[Any], Any]) -> Iterator[None]:
    """Replace a function within the block. `multiprocessing` has no hook for the start of a worker."""
    function = getattr(owner, name)
    setattr(owner, name, decorator(function))
    try:
        yield
    finally:
        setattr(owner, name, function)


@contextlib.contextmanager
def handle_stop_signals(request_stop: Callable[[], object]) -> Iterator[None]:
    """Call `request_stop` on each of STOP_SIGNALS within the block, and restore the handlers after it."""
    if threading.current_thread() is not threading.main_thread():
        raise InputError(
            "stop_on_signals=True needs the main thread; elsewhere, call client.stop() from your own handler"
        )
    owner_pid = os.getpid()

    def handle_signal(signal_number: int, _: object) -> None:
        if os.getpid() == owner_pid:
            request_stop()
        elif signal_number == signal.SIGTERM:  # A forked worker inherits the handler, and must be terminable.
            signal.signal(signal_number, signal.SIG_DFL)
            signal.raise_signal(signal_number)

    previous_handlers = {number: signal.signal(number, handle_signal) for number in STOP_SIGNALS}
    try:
        # Spawned workers and a fork server inherit no handler, so they start with the warning blocked. This
        # process may be such a worker itself.
        with (
            decorate_function(multiprocessing.util, "spawnv_passfds", mask_warning_signal()),
            mask_warning_signal(signal.SIG_UNBLOCK),
        ):
            yield
    finally:
        for number, handler in previous_handlers.items():
            signal.signal(number, handler or signal.SIG_DFL)  # None stands for a handler of native code.
