"""Shared memory through which the runner blocks traffic and catches a client in a phase."""

import mmap
import time
from pathlib import Path
from typing import Self, get_args

import msgspec

from bodega.simulation.workload import Phase

_NAMES_FILE_NAME = "participants.json"
_TABLE_FILE_NAME = "fault-table"
_NO_REQUEST = 0
_PHASE_REQUESTS = {phase: number for number, phase in enumerate(get_args(Phase), start=1)}
_PHASE_REACHED = 255
_MAX_HOLD_SECONDS = 1.0
PHASE_POLL_SECONDS = 0.002


class FaultTable:
    """Per participant, one byte for the requested phase and one per destination for blocked traffic."""

    def __init__(self, directory: Path) -> None:
        names = msgspec.json.decode((directory / _NAMES_FILE_NAME).read_bytes(), type=list[str])
        self._indexes = {name: index for index, name in enumerate(names)}
        with (directory / _TABLE_FILE_NAME).open("r+b") as table_file:
            self._table = mmap.mmap(table_file.fileno(), 0)

    @classmethod
    def create(cls, directory: Path, names: list[str]) -> Self:
        (directory / _NAMES_FILE_NAME).write_bytes(msgspec.json.encode(names))
        (directory / _TABLE_FILE_NAME).write_bytes(bytes(len(names) * (len(names) + 1)))
        return cls(directory)

    def is_blocked(self, source: str, destination: str) -> bool:
        return destination in self._indexes and bool(self._table[self._locate_link(source, destination)])

    def set_blocked(self, source: str, destination: str, is_blocked: bool) -> None:
        self._table[self._locate_link(source, destination)] = is_blocked

    def set_isolated(self, name: str, is_isolated: bool) -> None:
        for other_name in self._indexes:
            self.set_blocked(name, other_name, is_isolated)
            self.set_blocked(other_name, name, is_isolated)

    def request_phase(self, name: str, phase: Phase | None) -> None:
        """Ask the client to hold still in `phase`; None lets it continue."""
        self._table[self._indexes[name]] = _NO_REQUEST if phase is None else _PHASE_REQUESTS[phase]

    def has_reached_phase(self, name: str) -> bool:
        return self._table[self._indexes[name]] == _PHASE_REACHED

    def hold_if_requested(self, name: str, phase: Phase) -> None:
        """In the client: block until the runner has acted, if it is waiting for `phase`."""
        if self._table[self._indexes[name]] == _PHASE_REQUESTS[phase]:
            self._table[self._indexes[name]] = _PHASE_REACHED
            deadline = time.monotonic() + _MAX_HOLD_SECONDS
            while self.has_reached_phase(name) and time.monotonic() < deadline:
                time.sleep(PHASE_POLL_SECONDS)

    def _locate_link(self, source: str, destination: str) -> int:
        return (self._indexes[source] + 1) * len(self._indexes) + self._indexes[destination]
