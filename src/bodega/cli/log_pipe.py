"""Keeps a command running after `tee` has exited, its terminal has closed or its log's disk is full."""

import contextlib
import os
import select
import stat
import sys
import threading
from collections.abc import Iterator
from typing import Any, TextIO, cast

_READ_BYTES = 65536


class _LogStream:
    def __init__(self, stream: TextIO) -> None:
        self._stream = stream

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def write(self, text: str) -> int:
        with self._ignore_write_error():
            self._stream.write(text)
        return len(text)

    def flush(self) -> None:
        with self._ignore_write_error():
            self._stream.flush()

    @contextlib.contextmanager
    def _ignore_write_error(self) -> Iterator[None]:
        try:
            yield
        except BrokenPipeError:
            _redirect_to_null(self._stream)
        except OSError:
            pass  # The descriptor stays, so that the log resumes after a temporary error such as ENOSPC.


def _redirect_to_null(stream: TextIO) -> None:
    descriptor = stream.fileno()
    descriptors = [descriptor, 1] if os.path.sameopenfile(descriptor, 1) else [descriptor]
    with open(os.devnull, "wb") as null_file:
        for broken_descriptor in descriptors:
            os.dup2(null_file.fileno(), broken_descriptor)


def _flush_or_discard(stream: TextIO) -> None:
    """Python exits with 120 if it cannot flush standard error."""
    with contextlib.suppress(ValueError):  # The trainer may have closed the stream.
        try:
            stream.flush()
        except OSError:
            _redirect_to_null(stream)


def _replace_reader(log_descriptor: int, stop_descriptor: int) -> None:
    """Once a pipe has no reader, discard its content, since a worker's descriptor cannot be redirected."""
    with contextlib.suppress(OSError):  # Another user's pipe cannot be opened.
        try:
            (poller := select.poll()).register(log_descriptor, select.POLLERR)
            poller.register(stop_descriptor, select.POLLIN)
            if stop_descriptor in dict(poller.poll()):
                return
            read_descriptor = os.open(f"/proc/self/fd/{log_descriptor}", os.O_RDONLY)
        finally:
            os.close(log_descriptor)
            os.close(stop_descriptor)
        while os.read(read_descriptor, _READ_BYTES):
            pass


@contextlib.contextmanager
def ignore_log_errors() -> Iterator[None]:
    """Ignore failed writes to `sys.stderr`. For a broken pipe, also discard native and workers' output."""
    with contextlib.ExitStack() as stack:
        if sys.__stderr__ and stat.S_ISFIFO(os.fstat(2).st_mode):
            stack.callback(os.close, stop_descriptor := os.eventfd(0))
            stack.callback(os.eventfd_write, stop_descriptor, 1)
            threading.Thread(
                target=_replace_reader, args=[os.dup(2), os.dup(stop_descriptor)], daemon=True
            ).start()
        if sys.stderr:  # Both streams are None if descriptor 2 was closed at the start.
            stack.callback(_flush_or_discard, sys.stderr)
            stack.enter_context(contextlib.redirect_stderr(cast(TextIO, _LogStream(sys.stderr))))
        yield
