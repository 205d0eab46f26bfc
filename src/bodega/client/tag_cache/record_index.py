"""Where each record is: one frame per window, with the records' entries followed by spooled payloads.

The index lets a restart skip parsing. It is valid up to the first file that has changed; rebuilding the
rest costs a scan but no OPRF work.
"""

from collections.abc import Callable, Iterator
from itertools import chain
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import numpy.typing as npt
import xxhash

from bodega.client.sources.range_reads import read_equal_ranges
from bodega.client.sources.records import INDEX_ENTRY_DTYPE, IndexEntries, SourcePosition
from bodega.client.tag_cache.chunking import Chunk
from bodega.client.tag_cache.frame_log import FrameBody, FrameLog
from bodega.protocol.errors import CorruptionError

_VERIFICATION_READ_BYTES = 2**19
_SIGNATURE_BYTES = 8  # The end of a frame's metadata, which is its `body_checksum`.


class Window(msgspec.Struct, frozen=True, array_like=True):
    chunk_digests: list[bytes]
    record_count: int
    end: SourcePosition
    fraction_read: float
    is_last: bool
    source_fingerprint: int | None  # Of the files up to `end`; of all files if `is_last`.
    body_checksum: int = 0


class RecordIndex:
    """One thread adds windows while any thread reads entries."""

    def __init__(self, directory: Path, max_resident_entries: int) -> None:
        self._log = FrameLog(directory / "records.log", Window)
        # Per window: first record index, offset of the entries, offset of the spooled payloads, signature.
        self._window_table = np.empty((4, 0), np.int64)
        self.record_count = 0
        # A copy of the entries, which saves one of a record's two reads. Dropped as soon as the
        # record count, extrapolated to the whole source, exceeds its capacity.
        self._resident_entries: IndexEntries | None = np.empty(max_resident_entries, INDEX_ENTRY_DTYPE)

    def get_spool_descriptor(self) -> int:
        return self._log.get_descriptor()

    def replay_windows(self, is_reusable: Callable[[Window], bool]) -> Iterator[Window]:
        """Adopt and yield stored windows up to the first that is damaged or not reusable."""
        for window, body in self._log.iter_frames():
            if not is_reusable(window) or self._compute_checksum(body) != window.body_checksum:
                return
            self._log.keep_frame(body)
            self._register_window(window, body)
            yield window

    def _compute_checksum(self, body: FrameBody) -> int:
        hasher = xxhash.xxh3_64()
        for start in range(0, body.length, _VERIFICATION_READ_BYTES):
            length = min(_VERIFICATION_READ_BYTES, body.length - start)
            hasher.update(self._log.read_bytes(body.offset + start, length))
        return hasher.intdigest()

    def append_window(self, window: Window, chunks: list[Chunk]) -> None:
        entries = np.frombuffer(
            bytearray().join(chunk.entries.tobytes() for chunk in chunks), INDEX_ENTRY_DTYPE
        )
        payloads = list(chain.from_iterable(chunk.spooled_payloads for chunk in chunks))
        spool = b"".join(payloads)
        if spool:
            lengths = np.fromiter(map(len, payloads), np.int64, len(payloads))
            np.copyto(entries["offset"], np.cumsum(lengths) - lengths, where=lengths > 0)
        body = entries.tobytes() + spool
        window = msgspec.structs.replace(window, body_checksum=xxhash.xxh3_64_intdigest(body))
        self._register_window(window, self._log.append_frame(window, body))

    def _register_window(self, window: Window, body: FrameBody) -> None:
        spool_offset = body.offset + window.record_count * INDEX_ENTRY_DTYPE.itemsize
        signature = np.frombuffer(msgspec.msgpack.encode(window)[-_SIGNATURE_BYTES:], np.int64).item()
        column = [[self.record_count], [body.offset], [spool_offset], [signature]]
        self._window_table = np.append(self._window_table, column, axis=1)
        start, self.record_count = self.record_count, self.record_count + window.record_count
        if (
            self._resident_entries is None
            or self.record_count > len(self._resident_entries) * window.fraction_read
        ):
            self._resident_entries = None
        else:
            data = self._log.read_bytes(body.offset, spool_offset - body.offset)
            self._resident_entries[start : self.record_count] = np.frombuffer(data, INDEX_ENTRY_DTYPE)

    def read_entries(self, record_indexes: npt.NDArray[np.int64]) -> tuple[IndexEntries, npt.NDArray[Any]]:
        """Return the entries, and the spool offset of each one's window."""
        first_indexes, entry_offsets, spool_offsets, signatures = self._window_table
        windows = first_indexes.searchsorted(record_indexes, "right") - 1
        if (resident_entries := self._resident_entries) is not None:
            return resident_entries.take(record_indexes), spool_offsets[windows]
        offsets = (
            entry_offsets[windows] + (record_indexes - first_indexes[windows]) * INDEX_ENTRY_DTYPE.itemsize
        )
        data = read_equal_ranges(self._log.get_descriptor(), offsets, INDEX_ENTRY_DTYPE.itemsize)
        if len(data) != len(offsets) * INDEX_ENTRY_DTYPE.itemsize:
            raise CorruptionError(f"{self._log.path} was truncated while in use; restart to rebuild it")
        # Another index's entries match its payloads. A copy writes the signature first, so it is read last.
        read_windows = np.unique(windows)
        offsets = entry_offsets[read_windows] - _SIGNATURE_BYTES
        stored_signatures = read_equal_ranges(self._log.get_descriptor(), offsets, _SIGNATURE_BYTES)
        if stored_signatures != signatures[read_windows].tobytes():
            raise CorruptionError(f"{self._log.path} was overwritten while in use; restart to rebuild it")
        return np.frombuffer(data, INDEX_ENTRY_DTYPE), spool_offsets[windows]

    def close(self) -> None:
        self._log.close()
