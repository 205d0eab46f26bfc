"""Validated records in columnar blocks, and the interface of a source."""

import logging
import threading
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import chain
from typing import Any, Protocol, TypeAlias

import msgspec
import numpy as np
import numpy.typing as npt
import xxhash

from bodega.protocol.errors import InputError

logger = logging.getLogger(__name__)

_MAX_LOGGED_REJECTIONS = 10

# Locates and authenticates one record. `offset` is in the record's file, or else in the spool.
INDEX_ENTRY_DTYPE = np.dtype(
    [("offset", "<i8"), ("checksum", "<u8"), ("line", "<i8"), ("length", "<u4"), ("file_index", "<u4")]
)
IndexEntries: TypeAlias = npt.NDArray[np.void]


class SourcePosition(msgspec.Struct, frozen=True, array_like=True):
    """The point just after a line, from which a scan can resume."""

    file_index: int = 0
    line: int = 0
    invalid_record_count: int = 0


@dataclass(frozen=True)
class RecordBlock:
    texts: list[bytes]  # What is tagged: see `bodega.client.sources.identity`.
    spooled_payloads: list[bytes]  # Empty for a record that can be read in place.
    entries: IndexEntries
    invalid_counts: npt.NDArray[np.int64]  # Of invalid records in the source before each record.

    def __len__(self) -> int:
        return len(self.texts)

    def __getitem__(self, selection: slice) -> "RecordBlock":
        return RecordBlock(
            self.texts[selection],
            self.spooled_payloads[selection],
            self.entries[selection],
            self.invalid_counts[selection],
        )


def concatenate_blocks(blocks: Sequence[RecordBlock]) -> RecordBlock:
    return RecordBlock(
        list(chain.from_iterable(block.texts for block in blocks)),
        list(chain.from_iterable(block.spooled_payloads for block in blocks)),
        np.frombuffer(bytearray().join(block.entries.tobytes() for block in blocks), INDEX_ENTRY_DTYPE),
        np.concatenate([block.invalid_counts for block in blocks]),
    )


def compute_checksums(values: Sequence[bytes]) -> npt.NDArray[np.uint64]:
    return np.fromiter(map(xxhash.xxh3_64_intdigest, values), np.uint64, len(values))


@dataclass
class ScanProgress:
    invalid_record_count: int = 0
    fraction_read: float = 0.0
    first_rejection: str | None = None  # With its location.
    stop: threading.Event = field(default_factory=threading.Event)  # Ends the scan, even within a block.

    def reject_records(
        self,
        name: str,
        rejections: list[tuple[int, str]],
        valid_lines: npt.NDArray[np.int64],
        skip_invalid: bool,
    ) -> npt.NDArray[np.int64]:
        """Raise for the first rejection, or count them. Return the invalid count before each valid line."""
        rejections = sorted(rejections)
        if rejections:
            line, reason = rejections[0]
            if not skip_invalid:
                raise InputError(f"{name}:{line}: {reason} (--skip-invalid skips invalid records)")
            self.first_rejection = self.first_rejection or f"{name}:{line}: {reason}"
        for line, reason in rejections[: max(_MAX_LOGGED_REJECTIONS - self.invalid_record_count, 0)]:
            logger.warning("skipping %s:%d: %s", name, line, reason)
        invalid_counts = (
            np.searchsorted([line for line, _ in rejections], valid_lines) + self.invalid_record_count
        )
        self.invalid_record_count += len(rejections)
        return invalid_counts.astype(np.int64)


class SourceBatch(Protocol):
    @property
    def texts(self) -> list[str]: ...

    @property
    def rows(self) -> list[dict[str, Any]]: ...


class RecordSource(Protocol):
    def get_name(self, file_index: int) -> str: ...

    def get_fingerprint(self, last_file_index: int | None) -> int | None:
        """Identify the options and the files up to `last_file_index` (None: all of them) without reading.

        Return None if only a scan can tell whether the records have changed.
        """

    def iter_blocks(self, start: SourcePosition, progress: ScanProgress) -> Iterator[RecordBlock]:
        """Yield the valid records after `start`, updating `progress`. A block may be empty."""

    def read_batch(
        self, entries: IndexEntries, spool_descriptor: int, spool_offsets: npt.NDArray[Any]
    ) -> SourceBatch:
        """Read and verify records. A spooled record's offset is relative to its `spool_offsets` element."""

    def check_records(self, entries: IndexEntries, may_block: bool = True) -> None:
        """Raise InputError if one of these records has been withdrawn since it was read. Thread-safe."""

    def describe_unread_data(self) -> list[str]:
        """Return a message for each kind of data that has appeared since the source was opened."""

    def has_unread_data(self) -> bool:
        """Return whether records have been added since the source was opened. A mere copy has none."""

    def close(self) -> None: ...
