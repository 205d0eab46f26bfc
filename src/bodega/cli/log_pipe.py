"""Keeps a command running after the reader of its standard error has exited, as `tee` does on Ctrl-C."""

import contextlib
import os
import sys
from collections.abc import Iterator
from typing import Any, TextIO, cast


class _LogStream:
    def __init__(self, stream: TextIO) -> None:
        self._stream = stream

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def write(self, text: str) -> int:
        with self._discard_if_broken():
            self._stream.write(text)
        return len(text)

    def flush(self) -> None:
        with self._discard_if_broken():
            self._stream.flush()

    @contextlib.contextmanager
    def _discard_if_broken(self) -> Iterator[None]:
        try:
            yield
        except BrokenPipeError:
            descriptor = self._stream.fileno()
            descriptors = [descriptor, 1] if os.path.sameopenfile(descriptor, 1) else [descriptor]
            with open(os.devnull, "wb") as null_file:
                for broken_descriptor in descriptors:
                    os.dup2(null_file.fileno(), broken_descriptor)


def ignore_broken_log_pipe() -> contextlib.AbstractContextManager[object]:
    """Discard all further output to that pipe, including native code's, instead of raising."""
    return contextlib.redirect_stderr(cast(TextIO, _LogStream(sys.stderr)))
