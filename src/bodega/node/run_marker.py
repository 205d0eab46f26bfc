"""Ties a registry's or a store's data directory to its run, with an empty file named after the run id.

Consecutive runs have the same process names, and their logs the same terms and indexes.
"""

from pathlib import Path

from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import InputError
from bodega.runtime.disk import Disk

_PREFIX = "run-id-"


def write_run_marker(disk: Disk, data_directory: Path, run_id: str) -> None:
    (data_directory / (_PREFIX + run_id)).touch(0o600)
    disk.sync_directory(data_directory)


def claim_data_directory(disk: Disk, data_directory: Path, config: NodeConfig) -> None:
    """Mark the directory for the run of `config`. Raise InputError if it holds another run's data."""
    run_id = config.manifest.run_id
    names = sorted(path.name for path in data_directory.iterdir() if path.name != "lost+found")
    run_ids = [name.removeprefix(_PREFIX) for name in names if name.startswith(_PREFIX)]
    remedy = "Nothing was changed. Move the directory away; the process then copies its data from its peers."
    if other_ids := [other_id for other_id in run_ids if other_id != run_id]:
        raise InputError(f"{data_directory} holds data of run {other_ids[0]}, not of run {run_id}. {remedy}")
    if names and not run_ids and config.requires_run_marker:
        raise InputError(
            f"{data_directory} has no file {_PREFIX}{run_id}, so its data is from another run. {remedy} "
            "If the data is this run's, create that file instead."
        )
    if not run_ids:
        write_run_marker(disk, data_directory, run_id)
