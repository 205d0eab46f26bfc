"""Refuses another run's data directory. Consecutive runs have the same process names, terms and indexes.

The run id is in each log's metadata, without which no frame is readable, and in a store's format file. A file
that is missing or damaged is no evidence: its service repairs it.
"""

import contextlib
from pathlib import Path

from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import CorruptionError, InputError
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.runtime.disk import Disk
from bodega.store.blob_format import FORMAT_FILE_NAME, STORE_FORMAT_VERSION

_RELEASED_FORMAT_TEXT = "bodega update store"  # What releases up to 0.3.0 wrote instead of the run id.


def check_run_id(data_directory: Path, stored_run_id: str, config: NodeConfig) -> None:
    """`stored_run_id` is empty for the data of a release up to 0.3.0."""
    if stored_run_id != config.manifest.run_id and (stored_run_id or config.requires_run_id):
        raise create_foreign_data_error(data_directory, stored_run_id, config)


def create_foreign_data_error(data_directory: Path, stored_run_id: str, config: NodeConfig) -> InputError:
    origin = f"run {stored_run_id}" if stored_run_id else "another run"
    return InputError(
        f"{data_directory} holds data of {origin}, not of run {config.manifest.run_id}. Nothing was changed. "
        "Move the directory away; the process then copies its data from its peers."
    )


def read_store_run_id(data_directory: Path) -> str | None:
    """Return "" if only releases up to 0.3.0 have opened the store, and None without evidence."""
    path = data_directory / FORMAT_FILE_NAME
    with contextlib.suppress(FileNotFoundError, CorruptionError):
        if text := read_checked_file(path, str, STORE_FORMAT_VERSION, oldest_version=1):
            return "" if text == _RELEASED_FORMAT_TEXT else text
    return None


def claim_store_directory(disk: Disk, data_directory: Path, config: NodeConfig) -> None:
    path, run_id = data_directory / FORMAT_FILE_NAME, config.manifest.run_id
    with contextlib.suppress(OSError):  # The store reports a failing disk.
        if (stored_run_id := read_store_run_id(data_directory)) is not None:
            check_run_id(data_directory, stored_run_id, config)
        if stored_run_id != run_id:
            write_checked_file(disk, path, run_id, STORE_FORMAT_VERSION)
