"""Reading and writing the TOML files of credentials and node configuration."""

import os
import tomllib
from pathlib import Path
from typing import TypeVar

import msgspec

from bodega.protocol.config import CONFIG_FORMAT_VERSION, LATEST_CONFIG_FORMAT_VERSION
from bodega.protocol.errors import InputError, check_format_version
from bodega.runtime.disk import Disk
from bodega.runtime.temporary_files import open_output_file

ConfigT = TypeVar("ConfigT", bound=msgspec.Struct)


def read_config_file(path: Path, config_type: type[ConfigT]) -> ConfigT:
    try:
        document = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        format_version = document.get("format_version", CONFIG_FORMAT_VERSION)
        check_format_version(str(path), format_version, LATEST_CONFIG_FORMAT_VERSION, CONFIG_FORMAT_VERSION)
        return msgspec.convert(document, config_type)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except (ValueError, msgspec.ValidationError) as error:
        raise InputError(f"{path} is not a valid {config_type.__name__} file: {error}") from error


def write_config_file(path: Path, config: msgspec.Struct) -> None:
    """Write atomically, with mode 0600. The owner stays, so that a service can read what root has changed."""
    try:
        owner = path.stat() if path.exists() else None
        with open_output_file(path.resolve()) as descriptor:
            Disk().write_at(descriptor, msgspec.toml.encode(config), 0)
            if owner is not None and owner.st_uid != os.geteuid():
                os.fchown(descriptor, owner.st_uid, owner.st_gid)
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from error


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
