"""Keeps a record that its member has withdrawn from being trained, whatever was cached or read ahead.

A file is looked up by its path, since editors and `sed -i` replace a file instead of writing to it. While its
signature is the same, so are its records. Otherwise each record must still be in it, so that appending,
touching or copying a file does not end a run.
"""

import os
import threading
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
import numpy.typing as npt

from bodega.client.corpus import WouldBlockError
from bodega.client.sources.discovery import SourceFile, compute_signature
from bodega.client.sources.options import SourceOptions
from bodega.client.sources.range_reads import read_ranges
from bodega.client.sources.records import IndexEntries, compute_checksums
from bodega.client.sources.rescan import Rescan
from bodega.protocol.errors import InputError


def create_change_error(path: str, line: int) -> InputError:
    return InputError(f"{path}:{line}: the file has changed since it was tagged; restart to tag it again")


class ChangeDetector:
    """Thread-safe."""

    def __init__(
        self, files: Sequence[SourceFile], is_in_place: npt.NDArray[Any], options: SourceOptions
    ) -> None:
        self._files = files
        self._is_in_place = is_in_place
        self._options = options
        self._rescans: dict[int, Rescan] = {}  # By index of a changed file that is not read in place.
        self._rescan_lock = threading.Lock()

    def check_records(self, entries: IndexEntries, may_block: bool = True) -> None:
        """Raise InputError for a record that its file no longer has."""
        file_indexes = entries["file_index"]
        for file_index in set(file_indexes.tolist()):
            file = self._files[file_index]
            try:
                status = os.stat(file.path)
                if compute_signature(status) == file.signature:
                    continue
                file_entries = entries[file_indexes == file_index]
                if self._is_in_place[file_index]:
                    is_present = _verify_in_place(file.path, file_entries)
                else:
                    is_present = self._verify_by_rescan(
                        file_index, status, file_entries["checksum"], may_block
                    )
            except OSError as error:
                raise InputError(
                    f"cannot reopen {file.path}, which was tagged earlier: {error.strerror}"
                ) from error
            if not is_present.all():
                raise create_change_error(file.path, file_entries["line"][~is_present][0])

    def _verify_by_rescan(
        self, file_index: int, status: os.stat_result, checksums: npt.NDArray[np.uint64], may_block: bool
    ) -> npt.NDArray[np.bool_]:
        file = self._files[file_index]
        if not self._rescan_lock.acquire(blocking=may_block):
            raise WouldBlockError
        try:
            is_present = np.zeros(len(checksums), np.bool_)
            if rescan := self._rescans.get(file_index):
                is_present = rescan.confirm_records(checksums, status)
            # The starting length excludes whatever is being appended. An insertion moves records past it.
            for byte_count in sorted({min(file.byte_count, status.st_size), status.st_size}):
                if not is_present.all():
                    if not may_block:
                        raise WouldBlockError
                    rescan = self._rescans[file_index] = Rescan(file, self._options, status, byte_count)
                    is_present |= rescan.confirm_records(checksums, status)
        finally:
            self._rescan_lock.release()
        return is_present


def _verify_in_place(path: str, entries: IndexEntries) -> npt.NDArray[np.bool_]:
    with open(path, "rb", buffering=0) as file:
        payloads = read_ranges(np.full(len(entries), file.fileno()), entries["offset"], entries["length"])
    is_present: npt.NDArray[np.bool_] = compute_checksums(payloads) == entries["checksum"]
    return is_present


def describe_unread_files(read_files: Iterable[SourceFile], current_files: Iterable[SourceFile]) -> list[str]:
    """Return a message for the files that were added after the start, and one for those that changed."""
    signatures = {file.path: file.signature for file in read_files}
    paths = {file.path: None for file in current_files if signatures.get(file.path) != file.signature}
    groups = {
        "were added during the run and have not been read": [p for p in paths if p not in signatures],
        "changed during the run, and may have records that have not been read": [
            path for path in paths if path in signatures
        ],
    }
    return [
        f"{len(group)} source files {description}; run again to train them: {', '.join(group[:100])}"
        for description, group in groups.items()
        if group
    ]
