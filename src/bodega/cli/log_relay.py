"""Routes standard error through a process that discards what the log does not accept.

No write of the command, of native code or of a worker then fails because `tee` has exited, the terminal has
closed or the disk is full. A thread could not relay while a writer holds the GIL, or after a crash.
The process runs this file, which therefore imports only the standard library.
"""

import contextlib
import os
import select
import signal
import socket
import subprocess
import sys
import termios
import threading
import tty
from collections.abc import Callable, Iterator

_INPUT_DESCRIPTOR, _CONTROL_DESCRIPTOR, _LOG_DESCRIPTOR = 0, 1, 2  # In the relay process.
_READ_BYTES = 65536
_MAX_FLUSH_READS = 64  # Empties a pipe or a pseudoterminal, and ends even if a worker keeps writing.


@contextlib.contextmanager
def relay_log() -> Iterator[Callable[[], None]]:
    """Yield a function that waits until the earlier output has been written to the log or discarded."""
    if not sys.__stderr__:  # Descriptor 2 was closed at the start.
        yield lambda: None
        return
    control, relay_control = socket.socketpair()
    read_descriptor, write_descriptor = _open_channel()
    # The relay inherits the mask, so it survives a signal to the whole job. It exits after its last writer.
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    try:
        command = [sys.executable, "-IS", __file__]
        relay = subprocess.Popen(command, stdin=read_descriptor, stdout=relay_control.fileno())
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
        os.close(read_descriptor)
        relay_control.close()

    def flush_log() -> None:
        with contextlib.suppress(OSError, ValueError):  # The trainer may have closed the stream.
            sys.stderr.flush()
        with contextlib.suppress(OSError):
            control.send(b"\0")
            control.recv(1)

    saved_descriptor = os.dup(_LOG_DESCRIPTOR)
    os.dup2(write_descriptor, _LOG_DESCRIPTOR)
    os.close(write_descriptor)
    try:
        yield flush_log
    finally:
        with control:
            flush_log()
        os.dup2(saved_descriptor, _LOG_DESCRIPTOR)
        os.close(saved_descriptor)
        threading.Thread(target=relay.wait, daemon=True).start()  # A worker may outlive the block.


def _open_channel() -> tuple[int, int]:
    """Return a pipe, or a pseudoterminal if the log is a terminal, so that progress bars are drawn."""
    with contextlib.suppress(OSError, termios.error):
        window_size = termios.tcgetwinsize(_LOG_DESCRIPTOR)
        read_descriptor, write_descriptor = os.openpty()
        tty.setraw(write_descriptor)
        termios.tcsetwinsize(write_descriptor, window_size)
        return read_descriptor, write_descriptor
    return os.pipe()


def _copy_chunk() -> None:
    """Raise EOFError once the last writer has closed the channel."""
    try:
        data = os.read(_INPUT_DESCRIPTOR, _READ_BYTES)
    except OSError as error:  # A pseudoterminal reports its end as EIO.
        raise EOFError from error
    if not data:
        raise EOFError
    with contextlib.suppress(OSError, termios.error):
        while data:
            try:
                data = data[os.write(_LOG_DESCRIPTOR, data) :]
            except BlockingIOError:
                select.select([], [_LOG_DESCRIPTOR], [])
        termios.tcsetwinsize(_INPUT_DESCRIPTOR, termios.tcgetwinsize(_LOG_DESCRIPTOR))


def _run_relay() -> None:
    descriptors = [_INPUT_DESCRIPTOR, _CONTROL_DESCRIPTOR]
    while True:
        if _CONTROL_DESCRIPTOR not in select.select(descriptors, [], [])[0]:
            _copy_chunk()
            continue
        for _ in range(_MAX_FLUSH_READS):
            if select.select([_INPUT_DESCRIPTOR], [], [], 0)[0]:
                _copy_chunk()
        with contextlib.suppress(OSError):
            if request := os.read(_CONTROL_DESCRIPTOR, 1):
                os.write(_CONTROL_DESCRIPTOR, request)
                continue
        descriptors.remove(_CONTROL_DESCRIPTOR)


if __name__ == "__main__":
    with contextlib.suppress(EOFError):
        _run_relay()
