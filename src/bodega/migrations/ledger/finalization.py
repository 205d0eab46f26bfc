"""Carries the finalization from `bodega migrate` to the ledger's next leader.

Only a leader can add a log entry. So the command leaves a file on each stopped server, and a leader whose
state is at cluster version 4 commits the entry before it handles any request.
"""

from pathlib import Path

from bodega.ledger.commands import ClusterVersionCommand
from bodega.migrations.messages import Finalization
from bodega.protocol.errors import CorruptionError
from bodega.protocol.run.run_settings import RunSettings
from bodega.protocol.versions import create_unfinalized_error
from bodega.runtime.checked_file import read_checked_file, write_checked_file
from bodega.runtime.disk import Disk

_RELATIVE_PATH = "run/finalization"  # Outside data/, so that it outlives a replica's disk.
_FORMAT_VERSION = 1


def save_finalization(node_directory: Path, finalization: Finalization) -> None:
    write_checked_file(Disk(), node_directory / _RELATIVE_PATH, finalization, _FORMAT_VERSION)


def read_finalization(node_directory: Path) -> Finalization | None:
    """Return None if the file is missing or damaged. `bodega migrate` then writes it again."""
    try:
        return read_checked_file(node_directory / _RELATIVE_PATH, Finalization, _FORMAT_VERSION)
    except (FileNotFoundError, CorruptionError):
        return None


def load_finalization(node_directory: Path, settings: RunSettings) -> ClusterVersionCommand:
    """Raise FormatVersionError, which ends the process, unless `bodega migrate` has converted this node."""
    if (saved := read_finalization(node_directory)) is None:
        raise create_unfinalized_error()
    return ClusterVersionCommand(saved.version, saved.optional_buffer_names, settings, saved.model_norms)
