"""The disk space that a member needs for the model."""

import contextlib
import shutil
import tempfile
from pathlib import Path

from bodega.client.models.anchor_file import ANCHOR_FILE_NAME
from bodega.codec.differences import STEP_BIT_COUNT
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.model.rotated_blocks import ROTATED_DTYPES, count_rotated_blocks

# Up to this size, a model or an update is simply copied. A mapping costs a file descriptor while it is used.
MAX_COPIED_BYTES = 16 * 2**20

_STAT_BLOCK_BYTES = 512


def count_required_bytes(version: ModelVersion, directory: Path | None) -> int:
    """Return the free space that tasks need, beyond the anchor that `directory` may already have.

    That is one difference, and one step or one update. A download during a task needs as much again.
    """
    if (model_bytes := sum(part.byte_count for part in version.slices)) <= MAX_COPIED_BYTES:
        return 0
    if version.anchor is None:
        return model_bytes
    anchor_bytes = sum(part.byte_count for part in version.anchor.slices)
    step_bytes = count_rotated_blocks(anchor_bytes // 2) * ROTATED_DTYPES[STEP_BIT_COUNT].itemsize
    if directory is not None:
        with contextlib.suppress(OSError):
            allocated_bytes = (directory / ANCHOR_FILE_NAME).stat().st_blocks * _STAT_BLOCK_BYTES
            anchor_bytes = max(0, anchor_bytes - allocated_bytes)
    return anchor_bytes + step_bytes + sum(part.byte_count for part in version.differences)


def has_room_for_download(version: ModelVersion, directory: Path | None) -> bool:
    """Return whether the difference and a step of `version` fit beside those of the versions in use."""
    try:
        if version.anchor is not None:
            check_free_space(version, directory)
    except InputError:
        return False
    return True


def check_free_space(version: ModelVersion, directory: Path | None) -> None:
    """Raise InputError before a member's first download, if a later one would fill the disk."""
    if not (required_bytes := count_required_bytes(version, directory)):
        return
    location = directory or tempfile.gettempdir()
    with contextlib.suppress(OSError):  # The download creates a deleted directory, or reports the error.
        if (free_bytes := shutil.disk_usage(location).free) < required_bytes:
            raise InputError(
                f"the model needs {required_bytes:,} free bytes in {location}, which has {free_bytes:,}; "
                "free some space, or choose a state directory on a larger volume"
            )
