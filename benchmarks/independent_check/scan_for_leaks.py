"""Searches a server's files for record text and unkeyed hashes (P7): `scan_for_leaks.py PATH...`."""

import functools
import hashlib
import sys
from pathlib import Path

from workload import MARKER, format_text

HASH_NAMES = ("sha256", "sha512", "sha1", "md5", "blake2b")
RECORD_COUNT = 3  # Every text job holds the records with the lowest ids.


@functools.cache
def list_patterns() -> list[bytes]:
    texts = [format_text(record_id).encode() for record_id in range(RECORD_COUNT)]
    prefixes = [hashlib.new(name, text).digest()[:8] for name in HASH_NAMES for text in texts]
    return [MARKER.encode(), *prefixes, *(prefix.hex().encode() for prefix in prefixes)]


def find_leaks(data: bytes) -> list[bytes]:
    return list(filter(data.__contains__, list_patterns()))


def main() -> None:
    leaks_by_digest, byte_count, leak_count = {}, 0, 0  # Several stores hold each blob.
    for path in (path for root in sys.argv[1:] for path in Path(root).rglob("*") if path.is_file()):
        data = path.read_bytes()
        byte_count += len(data)
        if (digest := hashlib.sha1(data).digest()) not in leaks_by_digest:
            leaks_by_digest[digest] = find_leaks(data)
        for pattern in leaks_by_digest[digest]:
            leak_count += 1
            print(f"{path} contains {pattern!r}")
    print(f"P7: {leak_count} leaks in {byte_count:,} bytes")
    sys.exit(leak_count > 0 or byte_count == 0)


if __name__ == "__main__":
    main()
