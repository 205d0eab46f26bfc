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


def write_checked_file(disk: Disk, path: Path, value: object, format_version: int) -> None:
    body = _VERSION.pack(format_version) + msgspec.msgpack.encode(value)
    disk.replace_file(path, _CHECKSUM.pack(xxhash.xxh3_64_intdigest(body)) + body)


def read_checked_file(path: Path, value_type: type[ValueT], format_version: int) -> ValueT:
    """Raise FileNotFoundError, CorruptionError or FormatVersionError if `path` cannot be used."""
    data = memoryview(path.read_bytes())
    body = data[_CHECKSUM.size :]
    if len(body) < _VERSION.size or _CHECKSUM.unpack_from(data)[0] != xxhash.xxh3_64_intdigest(body):
        raise CorruptionError(f"{path} does not match its checksum")
    check_format_version(str(path), _VERSION.unpack_from(body)[0], format_version)
    return msgspec.msgpack.decode(body[_VERSION.size :], type=value_type)
