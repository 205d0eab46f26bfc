"""The file in which a member keeps its anchor between tasks and across restarts.

It is the concatenation of the anchor's slices, which are overwritten in place and never synced. A slice is
identified only by its digest, so one that is torn, corrupt, or from another run or history is never used.
"""

import contextlib
import logging
import os
import tempfile
import threading
import weakref
from pathlib import Path
from typing import IO

from bodega.client.models.spool import StoredReader, read_file_range
from bodega.client.state_directory import list_sibling_slots
from bodega.runtime.disk import Disk

logger = logging.getLogger(__name__)

ANCHOR_FILE_NAME = "model-anchor"


class AnchorFile:
    """The methods block. Only the reads of `create_reader` raise an I/O error."""

    def __init__(self, directory: Path | None) -> None:
        """Without a `directory`, the file is temporary."""
        self.has_write_failed = False  # The last write.
        self._directory = directory
        self._file: IO[bytes] | None = None
        self._lock = threading.Lock()

    def list_sibling_paths(self) -> list[Path]:
        """Return the anchor files of the member's other clients."""
        slots = list_sibling_slots(self._directory) if self._directory else []
        return [slot / ANCHOR_FILE_NAME for slot in slots]

    def read_slice(self, buffer: memoryview, offset: int, sibling_path: Path | None = None) -> bool:
        """Return whether `buffer` was filled."""
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            file = stack.enter_context(sibling_path.open("rb")) if sibling_path else self._open_file()
            return os.preadv(file.fileno(), [buffer], offset) == len(buffer)
        return False

    def create_reader(self, offset: int) -> StoredReader:
        """Return a reader of this client's slice at `offset`. It survives the deletion of the file."""
        return lambda start, stop, output=None: read_file_range(
            self._open_file(), offset + start, offset + stop, output
        )

    def write_slice(self, data: memoryview, offset: int) -> bool:
        """Return whether all of `data` was written."""
        try:
            Disk().write_at(self._open_file().fileno(), data, offset)
        except OSError as error:
            if not self.has_write_failed:
                location = self._directory or tempfile.gettempdir()
                logger.warning(
                    "cannot keep the model's anchor in %s, so downloads are larger: %s", location, error
                )
            self.has_write_failed = True
            return False
        self.has_write_failed = False
        return True

    def _open_file(self) -> IO[bytes]:
        with self._lock:
            if self._file is None:
                if self._directory is None:
                    self._file = tempfile.TemporaryFile()  # noqa: SIM115
                else:
                    descriptor = os.open(self._directory / ANCHOR_FILE_NAME, os.O_RDWR | os.O_CREAT, 0o600)
                    self._file = os.fdopen(descriptor, "r+b")
                weakref.finalize(self, self._file.close)
            return self._file
