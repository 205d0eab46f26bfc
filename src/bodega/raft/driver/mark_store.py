"""Keeps a replica's high-water mark in memory that outlives the process.

Layout: the record's length (two bytes, little-endian), then a checksummed value. A record that is absent,
torn by a kill or of another version is no mark, which costs only the proof.
"""

import logging
from pathlib import Path

from bodega.protocol.errors import CorruptionError, FormatVersionError
from bodega.raft.consensus.mark import HighWaterMark
from bodega.runtime.checked_file import decode_checked_value, encode_checked_value
from bodega.runtime.disk import Disk

logger = logging.getLogger(__name__)

_FORMAT_VERSION = 1
_LENGTH_BYTES = 2


class MarkStore:
    def __init__(self, disk: Disk, directory: Path) -> None:
        try:
            self._page = disk.open_volatile_page(directory)
        except OSError as error:
            logger.warning(
                "%s has no high-water mark, so a restart will need more peers: %s", directory, error
            )
            self._page = memoryview(bytearray(_LENGTH_BYTES))

    def load_mark(self) -> HighWaterMark:
        end = _LENGTH_BYTES + int.from_bytes(self._page[:_LENGTH_BYTES], "little")
        record = bytes(self._page[_LENGTH_BYTES:end])
        try:
            return decode_checked_value(record, HighWaterMark, _FORMAT_VERSION, "the high-water mark")
        except (CorruptionError, FormatVersionError):
            return HighWaterMark()

    def save_mark(self, mark: HighWaterMark) -> None:
        record = encode_checked_value(mark, _FORMAT_VERSION)
        if _LENGTH_BYTES + len(record) > len(self._page):
            record = b""  # The previous mark must not stay.
        self._page[: _LENGTH_BYTES + len(record)] = len(record).to_bytes(_LENGTH_BYTES, "little") + record
