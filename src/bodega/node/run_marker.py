"""Ties a registry's or a store's data directory to its run, with empty files named after the run id.

Consecutive runs have the same process names, and their logs the same terms and indexes.
"""

import asyncio
import contextlib
from pathlib import Path

from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import InputError
from bodega.runtime.disk import Disk

_PREFIX = "run-id-"
_SUFFIXES = ("", ".copy")  # Either file is enough.
_CHECK_INTERVAL_SECONDS = 1.0


def write_run_marker(disk: Disk, data_directory: Path, run_id: str) -> None:
    for suffix in _SUFFIXES:
        if not (path := data_directory / f"{_PREFIX}{run_id}{suffix}").exists():
            path.touch(0o600)
            disk.sync_directory(data_directory)


async def maintain_run_marker(disk: Disk, data_directory: Path, run_id: str) -> None:
    """A process whose files are deleted while it runs copies its data again, and must still start on it."""
    while True:
        await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
        with contextlib.suppress(OSError):  # The service reports a failing disk.
            await asyncio.to_thread(write_run_marker, disk, data_directory, run_id)


def claim_data_directory(disk: Disk, data_directory: Path, config: NodeConfig) -> None:
    """Mark the directory for the run of `config`. Raise InputError if it holds another run's data."""
    run_id = config.manifest.run_id
    names = sorted(path.name for path in data_directory.iterdir() if path.name != "lost+found")
    run_ids = [Path(name).stem.removeprefix(_PREFIX) for name in names if name.startswith(_PREFIX)]
    remedy = "Nothing was changed. Move the directory away; the process then copies its data from its peers."
    if other_ids := [other_id for other_id in run_ids if other_id != run_id]:
        raise InputError(f"{data_directory} holds data of run {other_ids[0]}, not of run {run_id}. {remedy}")
    if names and not run_ids and config.requires_run_marker:
        raise InputError(
            f"{data_directory} has no file {_PREFIX}{run_id}, so its data is from another run. {remedy} "
            "If the data is this run's, create that file instead."
        )
    write_run_marker(disk, data_directory, run_id)
