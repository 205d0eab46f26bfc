"""Loads and isolates the functions that a command's options name."""

import contextlib
import ctypes
import inspect
import os
import pkgutil
import sys
from collections.abc import Callable, Iterator
from typing import Any, cast

from bodega.protocol.errors import InputError


@contextlib.contextmanager
def redirect_stdout_to_stderr() -> Iterator[None]:
    """Keep a trainer's output out of the result, including that of native code and subprocesses."""
    saved_descriptor = os.dup(1)
    os.dup2(2, 1)
    try:
        with contextlib.redirect_stdout(sys.stderr):
            yield
    finally:
        ctypes.CDLL(None).fflush(None)  # Otherwise C's buffer is written at exit, after the result.
        os.dup2(saved_descriptor, 1)
        os.close(saved_descriptor)


def load_function(option: str, name: str, *parameters: str) -> Callable[..., Any]:
    sys.path.append(os.getcwd())
    try:
        function = pkgutil.resolve_name(name)
    except (ImportError, AttributeError, ValueError, SyntaxError) as error:
        raise InputError(f"cannot load {option} {name!r}, expected module:function: {error}") from error
    if not callable(function):
        raise InputError(f"{option} {name!r} is not a function; expected module:function")
    try:
        with contextlib.suppress(ValueError):  # An extension function may have no signature.
            inspect.signature(function).bind(*parameters)
    except TypeError as error:
        raise InputError(f"{option} {name!r} must accept ({', '.join(parameters)}): {error}") from error
    if inspect.iscoroutinefunction(function):
        raise InputError(f"{option} {name!r} is async; expected a plain function")
    return cast(Callable[..., Any], function)
