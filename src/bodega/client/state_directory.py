"""Gives each running client a slot of the state directory: the directory itself, or a subdirectory."""

import contextlib
import fcntl
import hashlib
import itertools
import logging
import os
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import IO

from bodega.protocol.config import Credentials
from bodega.protocol.errors import InputError
from bodega.runtime.paths import match_paths, path_exists

logger = logging.getLogger(__name__)

TAG_CACHE_NAME = "tag-cache"

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_SLOT_PREFIX = "concurrent-"
_LOCK_FILE_NAME = "client.lock"  # Holds a digest of the source that the slot was last used for.


def get_default_state_directory(credentials: Credentials) -> Path:
    """Return one directory per member and tag key, so that a new run with the same key reuses the tags."""
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    digest = hashlib.sha256(credentials.manifest.tags.public_key + credentials.name.encode())
    return cache_directory / "bodega" / digest.hexdigest()[:16]


@contextlib.contextmanager
def lock_state_directory(root: Path, source: object) -> Iterator[Path]:
    """Yield `root`, or a numbered subdirectory while other clients use it.

    A slot that was last used for the same source is preferred, so each concurrent run finds its own
    cache again, in whatever order they restart.
    """
    source_digest = _compute_source_digest(source)
    with contextlib.ExitStack() as stack:
        try:
            slot = next(slot for slot in _iter_slots(root, source_digest) if _try_lock(slot, stack))
            (slot / _LOCK_FILE_NAME).write_bytes(source_digest)
        except OSError as error:
            raise InputError(f"cannot use state_directory {root}: {error}") from error
        if slot != root:
            logger.info(
                "%s serves another client, so this one shares its tags and keeps its state in %s", root, slot
            )
        yield slot


def open_unlinked_file(slot: Path | None) -> IO[bytes]:
    """Create `slot` again if it was deleted. Without one, use the temporary directory."""
    if slot is not None:
        slot.mkdir(mode=0o700, parents=True, exist_ok=True)
    return tempfile.TemporaryFile(buffering=0, dir=slot)


def compute_slot_id(slot: Path) -> int:
    """Return a number that only the successive holders of one lock share, even if the slot is copied."""
    status, boot_id = (slot / _LOCK_FILE_NAME).stat(), _BOOT_ID_PATH.read_text()
    return int.from_bytes(hashlib.sha256(f"{boot_id} {status.st_dev} {status.st_ino}".encode()).digest()[:6])


def _compute_source_digest(source: object) -> bytes:
    paths = [source] if isinstance(source, str | os.PathLike) else source
    elements = paths if isinstance(paths, Sequence) else []
    names = itertools.takewhile(lambda element: isinstance(element, str | os.PathLike), elements)
    return hashlib.sha256(repr([os.path.abspath(name) for name in names]).encode()).hexdigest().encode()


def list_slot_directories(root: Path) -> list[Path]:
    return [root, *sorted(match_paths(root, f"{_SLOT_PREFIX}*"))]


def list_sibling_slots(slot: Path) -> list[Path]:
    root = slot.parent if slot.name.startswith(_SLOT_PREFIX) else slot
    return [other for other in list_slot_directories(root) if other != slot]


def _iter_slots(root: Path, source_digest: bytes) -> Iterator[Path]:
    for slot in list_slot_directories(root):
        if path_exists(slot / _LOCK_FILE_NAME) and (slot / _LOCK_FILE_NAME).read_bytes() == source_digest:
            yield slot
    yield root
    for number in itertools.count(1):
        yield root / f"{_SLOT_PREFIX}{number}"


def _try_lock(slot: Path, stack: contextlib.ExitStack) -> bool:
    """Lock the directory, since the file may be deleted, and the file, whose lock NFS shares among hosts."""
    slot.mkdir(mode=0o700, parents=True, exist_ok=True)
    with contextlib.ExitStack() as locks:
        for path, flags in [(slot, os.O_RDONLY), (slot / _LOCK_FILE_NAME, os.O_RDWR | os.O_CREAT)]:
            descriptor = os.open(path, flags, 0o600)
            locks.callback(os.close, descriptor)
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return False
            locks.callback(fcntl.flock, descriptor, fcntl.LOCK_UN)  # A forked child may share the descriptor.
        stack.push(locks.pop_all())
    return True
