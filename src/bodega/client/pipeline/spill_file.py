"""An unlinked file in the state directory, for data that can stay in memory while the disk fails."""

import contextlib
import logging
import mmap
import tempfile
from pathlib import Path
from typing import IO

from bodega.client.state_directory import open_unlinked_file
from bodega.protocol.errors import InvariantError
from bodega.runtime.disk import Disk

logger = logging.getLogger(__name__)


class SpillFile:
    def __init__(self, directory: Path | None) -> None:
        self._directory = directory
        self._file: IO[bytes] | None = None
        self._byte_count = 0
        self._has_warned = False

    def append_bytes(self, data: bytearray) -> int | None:
        """Return the offset of `data`, or None if the caller must keep it."""
        offset = self._byte_count
        try:
            self._file = self._file or open_unlinked_file(self._directory)
            # Not through a mapping, where a full disk would raise SIGBUS.
            Disk().write_at(self._file.fileno(), data, offset)
        except OSError as error:
            if not self._has_warned:
                location = self._directory or tempfile.gettempdir()
                logger.warning(
                    "cannot write to %s, so the record queues use more memory: %s", location, error
                )
            self._has_warned = True
            if self._file is not None:
                with contextlib.suppress(OSError):
                    self._file.truncate(offset)  # Frees the space of a partial write.
            return None
        self._byte_count += len(data)
        return offset

    def create_mapping(self) -> mmap.mmap:
        """Map all data that was appended, which must not be empty."""
        if self._file is None:
            raise InvariantError("the spill file is empty or closed")
        return mmap.mmap(self._file.fileno(), self._byte_count)

    def close(self) -> None:
        """Remove all data."""
        if self._file is not None:
            self._file.close()
        self._file, self._byte_count = None, 0
