"""Decides in which passes the scrub reads a large blob's file (journal/idle-cost.md)."""

from collections.abc import Iterable
from pathlib import Path

_AGE_FACTOR = 8  # Between two reads of a file, its age grows by this factor.
_MAX_PASS_INTERVAL = 120  # By default an hour, plus the time of the reads.


class ScrubSchedule:
    """A bad write shows at the first read, and later damage is rare, so the intervals grow with age."""

    def __init__(self) -> None:
        self._ages: dict[Path, int] = {}  # In passes.
        self._due_ages: dict[Path, int] = {}
        self._lost_blob_count = 0

    def select_due_files(self, paths: Iterable[Path], lost_blob_count: int) -> set[Path]:
        """Call once per pass with all files. If `lost_blob_count` has changed, all count as new."""
        if lost_blob_count != self._lost_blob_count:
            self._lost_blob_count, self._ages, self._due_ages = lost_blob_count, {}, {}
        self._ages = {path: self._ages.get(path, 0) + 1 for path in paths}
        self._due_ages = {path: self._due_ages.get(path, 1) for path in self._ages}
        due_paths = {path for path, age in self._ages.items() if age >= self._due_ages[path]}
        for path in due_paths:
            self._due_ages[path] = min(_AGE_FACTOR * self._ages[path], self._ages[path] + _MAX_PASS_INTERVAL)
        return due_paths

    def restart_file(self, path: Path) -> None:
        """Make a file whose read has failed due in the next pass."""
        self._due_ages[path] = self._ages[path] = 0
