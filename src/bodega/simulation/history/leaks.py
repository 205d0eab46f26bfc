"""Searches bytes for records and their common unkeyed hashes (P7)."""

import base64
import hashlib
import itertools
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from bodega.runtime.paths import is_regular_file, list_descendants
from bodega.simulation.history.report import CheckReport, Promise

_HASH_NAMES = ("md5", "sha1", "sha256", "sha512", "sha3_256", "blake2b", "blake2s")
_HASH_PREFIX_BYTES = 12
_TEXT_PREFIX_BYTES = 48
_MIN_DISTINCT_TEXT_BYTES = 12  # A shorter or more repetitive record could occur by chance.
_MIN_TEXT_BYTES = 24
_FILTER_BITS = 24
_FILTER_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_CHUNK_BYTES = 2**18


class LeakScanner:
    """Finds any of many patterns in one pass, through a filter on their first 8 bytes."""

    def __init__(self, texts: Iterable[str]) -> None:
        self._patterns: dict[bytes, list[tuple[bytes, str]]] = {}
        for data in map(str.encode, texts):
            if (
                len(data) >= _MIN_TEXT_BYTES
                and len(set(data[:_TEXT_PREFIX_BYTES])) >= _MIN_DISTINCT_TEXT_BYTES
            ):
                self._add_pattern(data[:_TEXT_PREFIX_BYTES], "a record")
            digests = {name: hashlib.new(name, data).digest() for name in _HASH_NAMES}
            digests["blake2b-128"] = hashlib.blake2b(data, digest_size=16).digest()
            for name, digest in digests.items():
                prefix = digest[:_HASH_PREFIX_BYTES]
                for pattern in (prefix, prefix.hex().encode(), base64.b64encode(prefix)):
                    self._add_pattern(pattern, f"the {name} hash of a record")
        self._filter = np.zeros(2**_FILTER_BITS, dtype=np.bool_)
        self._filter[_hash_words(np.frombuffer(b"".join(self._patterns), np.uint64))] = True

    def find_leak(self, data: bytes) -> str | None:
        """Return what was found first, or None."""
        for chunk_start in range(0, len(data) - 7, _CHUNK_BYTES):
            word_count = min(_CHUNK_BYTES, len(data) - 7 - chunk_start)
            if not np.frombuffer(data, np.uint8, word_count + 7, chunk_start).any():
                continue  # Preallocated space.
            words = np.ndarray(word_count, np.uint64, data, offset=chunk_start, strides=1)
            for position in (np.flatnonzero(self._filter[_hash_words(words)]) + chunk_start).tolist():
                for pattern, description in self._patterns.get(data[position : position + 8], ()):
                    if data.startswith(pattern, position):
                        return description
        return None

    def check_data(self, report: CheckReport, source: str, data: bytes) -> None:
        leak = self.find_leak(data)
        report.require(Promise.P7, leak is None, f"{source} contains {leak}")

    def check_directories(self, report: CheckReport, directories: Iterable[Path]) -> None:
        for path in itertools.chain.from_iterable(list_descendants(directory) for directory in directories):
            if is_regular_file(path):
                self.check_data(report, str(path), path.read_bytes())

    def _add_pattern(self, pattern: bytes, description: str) -> None:
        self._patterns.setdefault(pattern[:8], []).append((pattern, description))


def _hash_words(words: np.typing.NDArray[np.uint64]) -> np.typing.NDArray[np.int64]:
    return ((words * _FILTER_MULTIPLIER) >> np.uint64(64 - _FILTER_BITS)).view(np.int64)
