"""The digest of a blob names its algorithm: 32 bytes are SHA-256, and 33 are _BLAKE3_PREFIX and BLAKE3.

This release writes BLAKE3, which takes a fifth of the time. Earlier ones stored SHA-256.
"""

import hashlib
from collections.abc import Callable

import blake3

from bodega.protocol.blobs import SHA256_BYTES
from bodega.protocol.stores.buffers import BlobData, wrap_buffer

_BLAKE3_PREFIX = b"\x03"


class BlobHasher:
    def __init__(self, expected_digest: bytes = b"") -> None:
        """Use the algorithm of `expected_digest`, by default BLAKE3."""
        is_sha256 = len(expected_digest) == SHA256_BYTES
        self._prefix = b"" if is_sha256 else _BLAKE3_PREFIX
        self._hasher = hashlib.sha256() if is_sha256 else blake3.blake3()
        self.add_bytes: Callable[[bytes | memoryview], object] = self._hasher.update

    def compute_digest(self) -> bytes:
        return self._prefix + self._hasher.digest()


def hash_blob(data: BlobData, expected_digest: bytes = b"") -> bytes:
    hasher = BlobHasher(expected_digest)
    for part in [data] if isinstance(data, bytes) else wrap_buffer(data).iter_parts():
        hasher.add_bytes(part)
    return hasher.compute_digest()
