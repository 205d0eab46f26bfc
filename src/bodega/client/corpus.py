"""The contract between a member's tagged records and the client that claims and trains them."""

from collections.abc import AsyncIterator, Sequence
from typing import Any, Protocol

import numpy as np
import numpy.typing as npt

from bodega.protocol.records.tags import TagArray


class WouldBlockError(Exception):
    """From the optional `RecordBatch.check_records_without_blocking`: `check_records` needs a thread."""


class RecordBatch(Protocol):
    @property
    def texts(self) -> list[str]:
        """Each record's text after NFC, or the JSON of a structured record."""

    @property
    def rows(self) -> Sequence[dict[str, Any]]:
        """Each record with all of its fields; decoded on first use."""

    def check_records(self, selection: slice) -> None:
        """Raise InputError if one of these records has left the source since it was read."""


class Corpus(Protocol):
    """Records numbered from 0 in source order, duplicates included."""

    def iter_tags(self) -> AsyncIterator[TagArray]:
        """Yield every record's tag in order, in windows that start small, tagging ahead as needed.

        It is called once, waits out an unreachable key service, and raises InputError for a bad
        record before yielding that record's window. Closing the iterator stops the tagging.

        A record for which the key quota did not suffice has a tag of zeros, and QuotaExceededError
        follows the last window.
        """

    def read_records(self, record_indexes: npt.NDArray[np.integer[Any]]) -> RecordBatch:
        """Read records whose tags have been yielded. Blocks; safe on any thread.

        Raises InputError if a source file has changed since it was tagged.
        """

    def count_distinct_records(self) -> int:
        """Count exactly, in bounded memory, after `iter_tags` has ended. Blocks."""

    def close(self) -> None: ...
