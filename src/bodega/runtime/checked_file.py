"""Files that hold one versioned, checksummed MessagePack value and are replaced atomically.

Layout: XXH3-64 of the rest of the file, format version (both little-endian), then the value.
"""

import functools
import struct
from collections.abc import Iterable
from pathlib import Path
from typing import TypeVar

import msgspec
import xxhash

from bodega.protocol.errors import CorruptionError, check_format_version
from bodega.runtime.disk import Disk

_CHECKSUM = struct.Struct("<Q")
_VERSION = struct.Struct("<I")
_READ_BYTES = 2**20
_SYNC_INTERVAL_BYTES = 8 * 2**20  # Bounds the dirty pages that another file's sync may wait for.

ValueT = TypeVar("ValueT")


def encode_checked_value(value: object, format_version: int) -> bytes:
    body = _VERSION.pack(format_version) + msgspec.msgpack.encode(value)
    return _CHECKSUM.pack(xxhash.xxh3_64_intdigest(body)) + body


def decode_checked_value(
    data: bytes,
    value_type: type[ValueT],
    format_version: int,
    description: str,
    oldest_version: int | None = None,
) -> ValueT:
    body = memoryview(data)[_CHECKSUM.size :]
    if len(body) < _VERSION.size or _CHECKSUM.unpack_from(data)[0] != xxhash.xxh3_64_intdigest(body):
        raise CorruptionError(f"{description} does not match its checksum")
    check_format_version(description, _VERSION.unpack_from(body)[0], format_version, oldest_version)
    return msgspec.msgpack.decode(body[_VERSION.size :], type=value_type)


def write_checked_file(disk: Disk, path: Path, value: object, format_version: int) -> None:
    disk.replace_file(path, encode_checked_value(value, format_version))


def write_checked_parts(disk: Disk, path: Path, parts: Iterable[bytes], format_version: int) -> None:
    """Write a large value, given as consecutive parts of its encoding."""
    version = _VERSION.pack(format_version)
    checksum = xxhash.xxh3_64(version)
    offset = synced_offset = _CHECKSUM.size + _VERSION.size
    with disk.open_replacement(path) as descriptor:
        for part in parts:
            if offset - synced_offset >= _SYNC_INTERVAL_BYTES:
                disk.sync_file(descriptor)
                synced_offset = offset
            checksum.update(part)
            disk.write_at(descriptor, part, offset)
            offset += len(part)
        disk.write_at(descriptor, _CHECKSUM.pack(checksum.intdigest()) + version, 0)


def verify_checked_file(path: Path) -> None:
    """Raise CorruptionError for a wrong checksum. Unlike decoding, this holds the GIL only briefly."""
    checksum = xxhash.xxh3_64()
    with path.open("rb") as file:
        expected = file.read(_CHECKSUM.size)
        for part in iter(functools.partial(file.read, _READ_BYTES), b""):
            checksum.update(part)
    if expected != _CHECKSUM.pack(checksum.intdigest()):
        raise CorruptionError(f"{path} does not match its checksum")


def read_checked_file(
    path: Path, value_type: type[ValueT], format_version: int, oldest_version: int | None = None
) -> ValueT:
    """Raise FileNotFoundError, CorruptionError or FormatVersionError if `path` cannot be used."""
    return decode_checked_value(path.read_bytes(), value_type, format_version, str(path), oldest_version)
