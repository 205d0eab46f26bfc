"""Small files that hold one versioned, checksummed MessagePack value and are replaced atomically.

Layout: XXH3-64 of the rest of the file, format version (both little-endian), then the value.
"""

import struct
from pathlib import Path
from typing import TypeVar

import msgspec
import xxhash

from bodega.protocol.errors import CorruptionError, check_format_version
from bodega.runtime.disk import Disk

_CHECKSUM = struct.Struct("<Q")
_VERSION = struct.Struct("<I")

ValueT = TypeVar("ValueT")


def encode_checked_value(value: object, format_version: int) -> bytes:
    body = _VERSION.pack(format_version) + msgspec.msgpack.encode(value)
    return _CHECKSUM.pack(xxhash.xxh3_64_intdigest(body)) + body


def decode_checked_value(
    data: bytes, value_type: type[ValueT], format_version: int, description: str
) -> ValueT:
    body = memoryview(data)[_CHECKSUM.size :]
    if len(body) < _VERSION.size or _CHECKSUM.unpack_from(data)[0] != xxhash.xxh3_64_intdigest(body):
        raise CorruptionError(f"{description} does not match its checksum")
    check_format_version(description, _VERSION.unpack_from(body)[0], format_version)
    return msgspec.msgpack.decode(body[_VERSION.size :], type=value_type)


def write_checked_file(disk: Disk, path: Path, value: object, format_version: int) -> None:
    disk.replace_file(path, encode_checked_value(value, format_version))


def read_checked_file(path: Path, value_type: type[ValueT], format_version: int) -> ValueT:
    """Raise FileNotFoundError, CorruptionError or FormatVersionError if `path` cannot be used."""
    return decode_checked_value(path.read_bytes(), value_type, format_version, str(path))
