"""One parse of a changed file, which stays valid for each record while the bytes around it are the same.

So a file that is appended to all the time is parsed once, and a check costs the same at any file size.
"""

import contextlib
import os

import msgspec
import numpy as np
import numpy.typing as npt
import xxhash

from bodega.client.sources.discovery import SourceFile, compute_signature
from bodega.client.sources.options import SourceOptions
from bodega.client.sources.parsing import compute_tick_wait_seconds, iter_payload_blocks
from bodega.client.sources.records import compute_checksums
from bodega.protocol.errors import InputError

_SEGMENT_BYTES = 2**18


class Rescan:
    def __init__(
        self, file: SourceFile, options: SourceOptions, status: os.stat_result, byte_count: int
    ) -> None:
        """Parse the first `byte_count` bytes of `file`, whose current status is `status`."""
        self._path = file.path
        self._status = status
        self._byte_count = byte_count
        self._segment_states: dict[int, bool] = {}  # Whether each is unchanged at `_verified_signature`.
        self._verified_signature: int | None = None
        # Before parsing, so that a write during it makes a digest differ.
        self._digests = self._compute_digests(list(range(byte_count // _SEGMENT_BYTES + 1)))
        self._block_segments: list[range] = []
        parts = [np.empty(0, np.uint64)]
        file = msgspec.structs.replace(
            file, change_time_ns=status.st_ctime_ns, is_dialect_declared=True, is_rescan=True
        )
        start_offset = previous_offset = 0
        with contextlib.suppress(InputError):  # The records after an error are reported as changed.
            for block in iter_payload_blocks(file, options, byte_count=byte_count):
                parts.append(compute_checksums(block.payloads))
                end_offset = block.read_offset or byte_count
                self._block_segments.append(
                    range(start_offset // _SEGMENT_BYTES, end_offset // _SEGMENT_BYTES + 1)
                )
                if end_offset > previous_offset:  # The next block may start in any of the bytes just read.
                    start_offset, previous_offset = previous_offset, end_offset
        checksums = np.concatenate(parts)
        self._record_count = len(checksums)
        self._checksums, self._record_indexes = np.unique(checksums, return_index=True)
        self._block_ends = np.cumsum(list(map(len, parts[1:])))

    def confirm_records(
        self, checksums: npt.NDArray[np.uint64], status: os.stat_result
    ) -> npt.NDArray[np.bool_]:
        """Return which records are certain to be in the file, whose current status is `status`."""
        if not self._record_count:
            return np.zeros(len(checksums), np.bool_)
        positions = self._checksums.searchsorted(checksums).clip(max=len(self._checksums) - 1)
        is_present: npt.NDArray[np.bool_] = self._checksums[positions] == checksums
        if (signature := compute_signature(status)) == compute_signature(self._status):
            return is_present
        if signature != self._verified_signature:
            self._segment_states = {}
            self._verified_signature = None if compute_tick_wait_seconds(status.st_ctime_ns) else signature
        record_indexes = self._record_indexes[positions]
        if status.st_size != self._status.st_size:  # An append may have extended the last record.
            is_present &= record_indexes < self._record_count - 1
        block_indexes = self._block_ends.searchsorted(record_indexes, "right")
        for block_index in set(block_indexes[is_present].tolist()):
            # Every record also depends on the file's header, and on its footer or final checksum.
            if not self._are_unchanged({0, len(self._digests) - 1, *self._block_segments[block_index]}):
                is_present[block_indexes == block_index] = False
        return is_present

    def _are_unchanged(self, segments: set[int]) -> bool:
        if unverified_segments := sorted(segments.difference(self._segment_states)):
            for segment, digest in self._compute_digests(unverified_segments).items():
                self._segment_states[segment] = digest == self._digests[segment]
        return all(self._segment_states[segment] for segment in segments)

    def _compute_digests(self, segments: list[int]) -> dict[int, int]:
        digests = {}
        with open(self._path, "rb", buffering=0) as file:
            for segment in segments:
                offset = segment * _SEGMENT_BYTES
                data = os.pread(file.fileno(), min(_SEGMENT_BYTES, self._byte_count - offset), offset)
                digests[segment] = xxhash.xxh3_64_intdigest(data)
        return digests
