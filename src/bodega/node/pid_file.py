"""A pid file counts only while its process holds a lock on it, so a reused pid is never reported."""

import contextlib
import fcntl
import os
import time
from collections.abc import Iterator
from pathlib import Path

from bodega.protocol.errors import InputError

_LOCK_ATTEMPT_COUNT = 50  # `read_running_pid` holds the lock for a moment too.
_RETRY_SECONDS = 0.01
_NAMESPACE_SUFFIX = ".namespace"  # A pid has a meaning only in its pid namespace, and until a reboot.


def lock_pid_file(path: Path) -> None:
    """Write this process's pid to `path` and hold the lock until the process exits."""
    descriptor = _acquire_lock(path)
    with contextlib.suppress(OSError):  # A process must start on a full disk too.
        (namespace_path := path.with_suffix(_NAMESPACE_SUFFIX)).touch(0o600)
        namespace_path.write_text(f"{os.getpid()} {_identify_pid_namespace()}")
    _write_pid(descriptor, os.getpid())


def _write_pid(descriptor: int, pid: int) -> None:
    """Overwrite in place, since a full disk has no new block. A `pid` of 0 means none."""
    os.pwrite(descriptor, f"{pid:<10}\n".encode(), 0)


def _identify_pid_namespace() -> str:
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return f"{boot_id}/{os.stat('/proc/self/ns/pid').st_ino}"


def read_local_pid(path: Path) -> int | None:
    """Like `read_running_pid`, but raise InputError for a pid that names another process here."""
    if (pid := read_running_pid(path)) is None:
        return None
    with contextlib.suppress(FileNotFoundError):  # The process may not have written the file yet.
        recorded_pid, _, namespace = path.with_suffix(_NAMESPACE_SUFFIX).read_text().partition(" ")
        if recorded_pid == str(pid) and namespace != _identify_pid_namespace():
            raise InputError(
                f"{path.stem} of {path.parent.parent} runs in another container or on another host, so it "
                "cannot be signalled from here; run the command there"
            )
    return pid


@contextlib.contextmanager
def prevent_start(path: Path) -> Iterator[None]:
    """Hold the lock of a stopped process without a pid. Raise InputError if that process is running."""
    try:
        descriptor = _acquire_lock(path)
    except InputError as error:
        raise InputError(f"{error}; stop it first") from None
    try:
        _write_pid(descriptor, 0)
        yield
    finally:
        os.close(descriptor)


def _acquire_lock(path: Path) -> int:
    path.parent.mkdir(mode=0o700, exist_ok=True)
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    for _ in range(_LOCK_ATTEMPT_COUNT):
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            time.sleep(_RETRY_SECONDS)
        else:
            return descriptor
    os.close(descriptor)
    if (pid := read_running_pid(path)) is None:
        raise InputError(f"another command, such as `bodega migrate`, has locked {path}")
    raise InputError(f"{path.stem} is already running with pid {pid}")


def read_running_pid(path: Path) -> int | None:
    """Return the pid of the process that holds `path`, running or paused, or None."""
    try:
        with path.open("rb", buffering=0) as pid_file:
            try:
                fcntl.flock(pid_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return int(pid_file.read() or 0) or None
            # The next owner must not be mistaken for the last one. A read-only file gets no next owner.
            if not pid_file.read().startswith(b"0"):
                with contextlib.suppress(OSError), path.open("r+b", buffering=0) as stale_file:
                    _write_pid(stale_file.fileno(), 0)
    except FileNotFoundError:
        pass
    return None
