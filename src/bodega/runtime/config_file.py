"""Reading and writing the TOML files of credentials and node configuration."""

import os
import tomllib
import zlib
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from bodega.protocol.config import CONFIG_FORMAT_VERSION, LATEST_CONFIG_FORMAT_VERSION
from bodega.protocol.errors import InputError, check_format_version
from bodega.protocol.model.model_metadata import decode_compressed, encode_compressed
from bodega.protocol.run.manifest import TensorSpec
from bodega.runtime.disk import Disk
from bodega.runtime.paths import path_exists
from bodega.runtime.temporary_files import open_output_file

ConfigT = TypeVar("ConfigT", bound=msgspec.Struct)

_MAX_PLAIN_TENSOR_COUNT = 1024  # Python parses TOML at about 15,000 tensors per second, in every process.
_COMPRESSED_SCHEMA_KEY = "compressed_model_schema"


class _Versioned(msgspec.Struct):
    format_version: int = CONFIG_FORMAT_VERSION


class _ModelSchema(msgspec.Struct):
    tensors: dict[str, TensorSpec]


def read_config_file(path: Path, config_type: type[ConfigT]) -> ConfigT:
    try:
        document = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        format_version = msgspec.convert(document, _Versioned).format_version
        check_format_version(str(path), format_version, LATEST_CONFIG_FORMAT_VERSION, CONFIG_FORMAT_VERSION)
        if isinstance(plan := document.get("plan", document), dict) and _COMPRESSED_SCHEMA_KEY in plan:
            plan["model_schema"] = decode_compressed(
                str(plan.pop(_COMPRESSED_SCHEMA_KEY)), _ModelSchema
            ).tensors
        return msgspec.convert(document, config_type)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except (ValueError, msgspec.DecodeError, zlib.error) as error:
        raise InputError(f"{path} is not a valid {config_type.__name__} file: {error}") from error


def write_config_file(path: Path, config: msgspec.Struct) -> None:
    """Write atomically, with mode 0600. The owner stays, so that a service can read what root has changed."""
    try:
        owner = path.stat() if path_exists(path) else None
        with open_output_file(path.resolve()) as descriptor:
            Disk().write_at(descriptor, _encode_config(config), 0)
            if owner is not None and owner.st_uid != os.geteuid():
                os.fchown(descriptor, owner.st_uid, owner.st_gid)
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from error


def _encode_config(config: msgspec.Struct) -> bytes:
    """Compress a large model schema."""
    document: dict[str, Any] = msgspec.to_builtins(config, str_keys=True)
    plan = document.get("plan", document)
    if len(plan.get("model_schema", ())) > _MAX_PLAIN_TENSOR_COUNT:
        plan[_COMPRESSED_SCHEMA_KEY] = encode_compressed(_ModelSchema(plan.pop("model_schema")))
    return msgspec.toml.encode(document)


def create_config_file(path: Path, config: msgspec.Struct) -> None:
    create_private_file(path, msgspec.toml.encode(config))


def create_private_file(path: Path, data: bytes) -> None:
    """Write atomically and durably, with mode 0600, unless `path` exists."""
    try:
        with open_output_file(path, may_replace=False) as descriptor:
            Disk().write_at(descriptor, data, 0)
    except FileExistsError as error:
        raise InputError(f"{path} already exists; it was not overwritten") from error
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from error
