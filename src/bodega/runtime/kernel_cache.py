"""The on-disk cache of compiled kernels.

Numba's own cache validates a kernel against its own source file only, although the machine code also
contains the functions and constants of other files, and it trusts the bytes of files that it never synced.
After an upgrade, kernels could therefore disagree on a hash and report done tags as absent.

Here a file is a checksum and a payload. The checksum also covers the source of the kernel's module and of
every module of the package that this imports, directly or not. So a stale file and a damaged one both fail
the same test, and the kernel is compiled again.

Compiling all kernels takes over 10 s, so the files are synced, and a process that misses one locks it:
processes that start together compile each kernel once.
"""

import ast
import contextlib
import fcntl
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

from bodega.protocol.errors import InputError
from bodega.runtime.disk import Disk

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
        try:
            super().__init__(function)
        except RuntimeError as error:  # Numba's "no locator available".
            raise InputError(
                "Numba can write its kernel cache neither to site-packages nor to the user's cache "
                "directory; set NUMBA_CACHE_DIR to a writable directory"
            ) from error
        self._compilation_lock = contextlib.ExitStack()  # Held from a miss until the result is saved.
        self._kernel_name = f"{function.__module__}.{function.__qualname__}"
        self._source_digest = _compute_source_digest(function.__module__)

    def load_overload(self, signature: Any, target_context: Any) -> Any:
        target_context.refresh()
        path = self._get_path(signature, target_context.codegen())
        if (result := self._load_file(path, target_context)) is None:
            self._compilation_lock.close()  # After a compilation that failed.
            with contextlib.suppress(OSError):  # Without the lock, each process compiles for itself.
                lock_file = self._compilation_lock.enter_context(path.with_suffix(".lock").open("a"))
                fcntl.flock(lock_file, fcntl.LOCK_EX)
            if (result := self._load_file(path, target_context)) is not None:
                self._compilation_lock.close()
        return result

    def save_overload(self, signature: Any, result: Any) -> None:
        with self._compilation_lock:
            if self._impl.check_cachable(result):
                self._save_file(self._get_path(signature, result.codegen), result)

    def _load_file(self, path: Path, target_context: Any) -> Any:
        try:
            data = path.read_bytes()
        except OSError:
            return None
        checksum, payload = data[:_CHECKSUM_BYTES], data[_CHECKSUM_BYTES:]
        if checksum != self._compute_checksum(payload):
            return None
        return self._impl.rebuild(target_context, pickle.loads(payload))

    def _save_file(self, path: Path, result: Any) -> None:
        temporary_path = path.with_suffix(f".{secrets.token_hex(8)}.tmp")
        payload, disk = serialize.dumps(self._impl.reduce(result)), Disk()
        with contextlib.suppress(OSError):  # On a full disk the next process compiles again.
            try:
                with temporary_path.open("wb") as file:
                    disk.write_at(file.fileno(), self._compute_checksum(payload) + payload, 0)
                    disk.sync_file(file.fileno())
                os.replace(temporary_path, path)
                disk.sync_directory(path.parent)
            finally:
                temporary_path.unlink(missing_ok=True)

    def _get_path(self, signature: Any, codegen: Any) -> Path:
        """`magic_tuple` names the CPU and its features."""
        key = repr((signature, codegen.magic_tuple(), sys.implementation.cache_tag))
        return Path(self.cache_path, f"{self._kernel_name}.{xxhash.xxh3_64_hexdigest(key.encode())}.kernel")

    def _compute_checksum(self, payload: bytes) -> bytes:
        return xxhash.xxh3_128_digest(self._source_digest + payload)
