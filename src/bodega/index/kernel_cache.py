"""The on-disk cache of compiled kernels.

Numba's own cache validates a kernel against its own source file only, although the machine code also
contains the functions and constants of other files, and it trusts the bytes of files that it never synced.
After an upgrade, kernels could therefore disagree on a hash and report done tags as absent.

Here a file is a checksum and a payload. The checksum also covers the source of the kernel's module and of
every module of the package that this imports, directly or not. So a stale file and a damaged one both fail
the same test, and the kernel is compiled again.
"""

import ast
import contextlib
import functools
import os
import pickle
import secrets
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import llvmlite
import numba
import numpy as np
import xxhash
from numba.core import caching, serialize

_CHECKSUM_BYTES = 16
_COMPILER_VERSIONS = (sys.version, numba.__version__, llvmlite.__version__, np.__version__)


@functools.cache
def _read_module(name: str) -> tuple[bytes, list[str]]:
    """Return the source of a loaded module, and the names in its package that it imports at top level."""
    source = Path(str(sys.modules[name].__file__)).read_bytes()
    imported_names = []
    for statement in ast.parse(source).body:
        if isinstance(statement, ast.Import):
            imported_names += [alias.name for alias in statement.names]
        elif isinstance(statement, ast.ImportFrom):  # Each name may be a submodule.
            imported_names += [str(statement.module)]
            imported_names += [f"{statement.module}.{alias.name}" for alias in statement.names]
    package = name.partition(".")[0]
    return source, [other for other in imported_names if other.partition(".")[0] == package]


def _compute_source_digest(module_name: str) -> bytes:
    digest = xxhash.xxh3_128(repr(_COMPILER_VERSIONS).encode())
    names = [module_name]
    for name in names:  # A breadth-first search: the list grows.
        source, imported_names = _read_module(name)
        digest.update(source)
        names += [
            other for other in dict.fromkeys(imported_names) if other in sys.modules and other not in names
        ]
    return digest.digest()


class KernelCache(caching.FunctionCache):  # type: ignore[misc]
    """Uses Numba's directory. The digest is taken at import, so it describes the loaded source."""

    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function)
        self._kernel_name = f"{function.__module__}.{function.__qualname__}"
        self._source_digest = _compute_source_digest(function.__module__)

    def load_overload(self, signature: Any, target_context: Any) -> Any:
        target_context.refresh()
        try:
            data = self._get_path(signature, target_context.codegen()).read_bytes()
        except OSError:
            return None
        checksum, payload = data[:_CHECKSUM_BYTES], data[_CHECKSUM_BYTES:]
        if checksum != self._compute_checksum(payload):
            return None
        return self._impl.rebuild(target_context, pickle.loads(payload))

    def save_overload(self, signature: Any, result: Any) -> None:
        if not self._impl.check_cachable(result):
            return
        path = self._get_path(signature, result.codegen)
        temporary_path = path.with_suffix(f".{secrets.token_hex(8)}.tmp")
        payload = serialize.dumps(self._impl.reduce(result))
        with contextlib.suppress(OSError):  # On a full disk the next process compiles again.
            try:
                temporary_path.write_bytes(self._compute_checksum(payload) + payload)
                os.replace(temporary_path, path)
            finally:
                temporary_path.unlink(missing_ok=True)

    def _get_path(self, signature: Any, codegen: Any) -> Path:
        """`magic_tuple` names the CPU and its features."""
        key = repr((signature, codegen.magic_tuple(), sys.implementation.cache_tag))
        return Path(self.cache_path, f"{self._kernel_name}.{xxhash.xxh3_64_hexdigest(key.encode())}.kernel")

    def _compute_checksum(self, payload: bytes) -> bytes:
        return xxhash.xxh3_128_digest(self._source_digest + payload)
