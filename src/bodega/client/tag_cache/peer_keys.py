"""Lets the concurrent clients of one state directory tag each chunk once between them.

Each client writes only its own key file, and reads the others'. It locks a chunk before it tags it, so the
others wait for those keys instead of spending the member's quota again. The locks only save work: the kernel
releases those of a client that dies, and the waiting clients move on to another lock if it is paused.
A holder's heartbeat lengthens the range of its lock, which the others can read.
"""

import asyncio
import contextlib
import errno
import fcntl
import io
import os
import struct
import threading
import weakref
from collections.abc import Iterable
from pathlib import Path

from bodega.client.state_directory import list_slot_directories
from bodega.client.tag_cache.frame_log import open_private_file
from bodega.client.tag_cache.key_store import KeyReader, KeyStore

_LOCK_FILE_NAME = "tagging.lock"  # Empty. A chunk's lock starts at a byte that its digest selects.
_FLOCK = struct.Struct("hhqqi0q")  # Linux's struct flock: type, whence, start, length, pid.
_MAX_HEARTBEAT_COUNT = 360  # A holder that is alive may still be unable to reach the key service.

_lock_files: weakref.WeakSet[io.FileIO] = weakref.WeakSet()


def _close_inherited_lock_files() -> None:
    """A forked child's copy of a descriptor would keep the locks of a dead parent."""
    for file in _lock_files:
        file.close()


os.register_at_fork(after_in_child=_close_inherited_lock_files)


class PeerKeys:
    """Thread-safe."""

    def __init__(self, root: Path, key_store: KeyStore) -> None:
        self._root = root
        self._key_store = key_store
        self._readers: dict[Path, KeyReader] = {}
        self._readers_lock = threading.Lock()
        self._lock_file = io.FileIO(open_private_file(root / _LOCK_FILE_NAME), "r+b")
        _lock_files.add(self._lock_file)

    def _set_lock(self, lock_type: int, digest: bytes, attempt: int, length: int = 1) -> None:
        """The lock belongs to the open file. That of `lockf` would be shared by all clients of a process."""
        request = _FLOCK.pack(lock_type, os.SEEK_SET, _get_offset(digest, attempt), length, 0)
        fcntl.fcntl(self._lock_file, fcntl.F_OFD_SETLK, request)

    def lock_chunks(self, digests: Iterable[bytes], attempt: int) -> list[bytes]:
        """Return the digests that no other client has locked with the same `attempt`, now locked."""
        locked_digests = []
        for digest in digests:
            try:
                self._set_lock(fcntl.F_WRLCK, digest, attempt)
            except OSError as error:
                if error.errno not in (errno.EACCES, errno.EAGAIN):
                    raise
            else:
                locked_digests.append(digest)
        return locked_digests

    def unlock_chunks(self, digests: Iterable[bytes], attempt: int) -> None:
        for digest in digests:
            self._set_lock(fcntl.F_UNLCK, digest, attempt, 1 + _MAX_HEARTBEAT_COUNT)

    async def send_heartbeats(self, digests: list[bytes], attempt: int, interval_seconds: float) -> None:
        """Cancel this before `unlock_chunks`."""
        for count in range(1, 1 + _MAX_HEARTBEAT_COUNT):
            await asyncio.sleep(interval_seconds)
            for digest in digests:
                with contextlib.suppress(OSError):  # The locks only save work.
                    self._set_lock(fcntl.F_WRLCK, digest, attempt, 1 + count)

    def read_heartbeats(self, digests: Iterable[bytes], attempt: int) -> list[bytes]:
        """Return a value that changes with each heartbeat of the clients that have locked `digests`."""
        queries = (
            _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, _get_offset(item, attempt), 1, 0) for item in digests
        )
        return [fcntl.fcntl(self._lock_file, fcntl.F_OFD_GETLK, query) for query in queries]

    def copy_keys(self, digests: Iterable[bytes]) -> set[bytes]:
        """Copy the chunks that another client has tagged into this client's file. Return their digests."""
        own_path = self._key_store.path
        keys_by_digest = {}
        with self._readers_lock:
            for slot in list_slot_directories(self._root):
                path = slot / own_path.parent.name / own_path.name
                if path != own_path and path not in self._readers:
                    with contextlib.suppress(FileNotFoundError):
                        self._readers[path] = self._key_store.open_peer(path)
            for reader in self._readers.values():
                reader.load_new_frames()
            for digest in digests:
                candidates = (reader.read_keys(digest) for reader in self._readers.values())
                if keys := next(filter(None, candidates), None):
                    keys_by_digest[digest] = keys
        if keys_by_digest:
            self._key_store.write_keys(keys_by_digest)
        return set(keys_by_digest)

    def close(self) -> None:
        with self._readers_lock:
            for reader in self._readers.values():
                reader.close()
        self._lock_file.close()


def _get_offset(digest: bytes, attempt: int) -> int:
    return int.from_bytes(digest[:7]) + (attempt << 56)
