"""Names the temporary directory in errors, which otherwise read as if the user's own directory were full."""

import contextlib
import tempfile
from collections.abc import Iterator

from bodega.protocol.errors import InputError


@contextlib.contextmanager
def explain_temporary_file_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        location = (
            f" in {tempfile.tempdir}" if tempfile.tempdir else ""
        )  # Otherwise `error` lists those tried.
        raise InputError(
            f"cannot write a temporary file{location}: {error.strerror}; free space there, or set TMPDIR"
        ) from error
