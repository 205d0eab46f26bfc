"""A model version as a member keeps it: the slices of an anchor, and a difference for each of them.

No decoded copy is stored (journal/member-model-storage.md). A running task needs its version until it is
submitted, so the anchor cannot advance in place meanwhile. Later steps are *pending*: they are kept beside
the slice, and applied at each read, until no version needs the slice without them. Their result is verified
when it replaces the stored slice, so that no error of the arithmetic outlasts a round.
"""

import bisect
import errno
import functools
import itertools
import threading
import weakref
from collections.abc import Callable, Sequence
from typing import Any, TypeAlias

import numpy as np
import xxhash
from numpy.typing import NDArray

from bodega.client.models.spool import StoredReader
from bodega.codec.differences import Difference
from bodega.codec.rotation import Selection, shift_selection
from bodega.protocol.digests import BlobHasher

SliceWriter: TypeAlias = Callable[[memoryview], StoredReader]  # Stores a copy, and returns its reader.

_CHECKSUM_BYTES = 2**15  # The unit of a read.
_CHECKSUMS_PER_PIECE = 16  # A piece stays in the L2 cache while it is checked, advanced and hashed.
_MAX_PENDING_STEP_COUNT = 8  # They have the size of a second anchor, which is faster to read.


class DamagedSliceError(OSError):
    """The stored bytes of a slice cannot be read, or are no longer those that were verified."""


class AnchorSlice:
    """One slice of the anchor, at each of consecutive *positions* in its chain. Reads may use any thread."""

    def __init__(self, data: memoryview, digest: bytes, read_stored: StoredReader) -> None:
        """`read_stored` returns ranges of a copy of `data`, which has been verified against `digest`."""
        self.byte_count = len(data)
        self.is_damaged = False  # A read has failed.
        self.readers = weakref.WeakSet["VersionSlice"]()
        self._read_stored = read_stored
        self._checksums = _compute_checksums(data)
        self._stored_position = 0
        self._digests = {0: digest}  # By position. A reader's position and the last one have an entry.
        self._steps: list[Difference] = []
        self._lock = threading.Lock()

    @property
    def last_position(self) -> int:
        return self._stored_position + len(self._steps)

    @property
    def digest(self) -> bytes:
        """At the last position."""
        return self._digests[self.last_position]

    @property
    def has_unused_position(self) -> bool:
        """Whether `compact_slice` would store a later position."""
        return self._find_first_used_position() > self._stored_position

    def can_append_steps(self, step_count: int) -> bool:
        """Without a reader, overwriting the slice is cheaper than keeping steps."""
        pending_count = self.last_position - self._find_first_used_position()
        return bool(self.readers) and pending_count + step_count <= _MAX_PENDING_STEP_COUNT

    def append_steps(self, steps: Sequence[Difference], digest: bytes) -> None:
        with self._lock:
            self._steps += steps
            self._digests[self.last_position] = digest

    def read_range(
        self,
        position: int,
        start: int,
        stop: int,
        selection: Selection = None,
        output: memoryview | None = None,
    ) -> memoryview:
        """Return a range in which the selected values are valid, or raise DamagedSliceError.

        A range that consists of whole checksum units may be read into `output`.
        """
        first_index, stop_index = start // _CHECKSUM_BYTES, -(-stop // _CHECKSUM_BYTES)
        offset = first_index * _CHECKSUM_BYTES
        try:
            with self._lock:
                data = self._read_stored(offset, min(stop_index * _CHECKSUM_BYTES, self.byte_count), output)
                checksums = self._checksums[first_index:stop_index]
                steps = self._steps[: position - self._stored_position]
            if _compute_checksums(data) != checksums:
                raise OSError(errno.EIO, "the anchor has changed since it was verified")
            data = data[start - offset : stop - offset]
            if steps and data.readonly:
                data = np.array(data).data
            for step in steps:
                step.advance_range(data, start, selection)
        except OSError as error:
            self.is_damaged = True
            raise DamagedSliceError(*error.args) from error
        return data

    def read_slice(self, output: memoryview) -> bool:
        """Fill `output` with the slice at its last position. Return False if it is damaged."""
        return self._copy_slice(self.last_position, output, lambda _: None)

    def compact_slice(self, buffer: memoryview, store_bytes: SliceWriter) -> bool:
        """Replace the stored position with the first that a version needs, or else only check it.

        Return False if the slice is damaged, or its steps do not lead to the expected digest.
        """
        if (position := self._find_first_used_position()) == self._stored_position:
            return self._copy_slice(position, buffer, lambda _: None)
        hasher, checksums = BlobHasher(self._digests[position]), []

        def hash_piece(piece: memoryview) -> None:
            hasher.add_bytes(piece)
            checksums.extend(_compute_checksums(piece))

        is_read = self._copy_slice(position, buffer, hash_piece)
        if is_valid := is_read and hasher.compute_digest() == self._digests[position]:
            self._store_slice(position, buffer, checksums, store_bytes)
        return is_valid

    def move_slice(self, store_bytes: SliceWriter) -> None:
        """Give the versions in use another copy, so that the present one may be overwritten."""
        position, data = self._find_first_used_position(), np.empty(self.byte_count, np.uint8).data
        if self._copy_slice(position, data, lambda _: None):  # Otherwise the versions get the same error.
            self._store_slice(position, data, _compute_checksums(data), store_bytes)

    def _copy_slice(
        self, position: int, output: memoryview, consume_piece: Callable[[memoryview], None]
    ) -> bool:
        piece_bytes = _CHECKSUMS_PER_PIECE * _CHECKSUM_BYTES
        try:
            for start in range(0, self.byte_count, piece_bytes):
                stop = min(start + piece_bytes, self.byte_count)
                consume_piece(self.read_range(position, start, stop, output=output[start:stop]))
        except DamagedSliceError:
            return False
        return True

    def _store_slice(
        self, position: int, data: memoryview, checksums: list[int], store_bytes: SliceWriter
    ) -> None:
        with self._lock:
            self._read_stored, self._checksums = store_bytes(data), checksums
            del self._steps[: position - self._stored_position]
            self._stored_position = position
            self._digests = {key: digest for key, digest in self._digests.items() if key >= position}

    def _find_first_used_position(self) -> int:
        return min((reader.position for reader in self.readers), default=self.last_position)


class VersionSlice:
    """Keeps `anchor` readable at its present last position, until this object is closed or deleted."""

    def __init__(self, anchor: AnchorSlice, difference: Difference) -> None:
        self.byte_count = difference.output_byte_count
        self.position = anchor.last_position
        self._anchor = anchor
        self._difference = difference
        anchor.readers.add(self)

    def close(self) -> None:
        self._anchor.readers.discard(self)

    def decode_range(self, output: memoryview, offset: int, selection: Selection) -> None:
        read_anchor = functools.partial(self._anchor.read_range, self.position)
        self._difference.decode_range(output, offset, read_anchor, selection)


class EncodedVersion:
    """Decodes ranges of a version's safetensors file. They must consist of whole values."""

    def __init__(self, slices: Sequence[VersionSlice]) -> None:
        self._slices = slices
        self._offsets = [0, *itertools.accumulate(part.byte_count for part in slices)]

    def __len__(self) -> int:
        return self._offsets[-1]

    def close(self) -> None:
        for part in self._slices:
            part.close()

    def decode_range(self, values: NDArray[Any], offset: int, selection: Selection = None) -> None:
        """Fill the flat `values` from byte `offset`. Raise OSError if a local file has been damaged."""
        index, output = bisect.bisect_right(self._offsets, offset) - 1, values.view(np.uint8).data
        while output:
            byte_count = min(len(output), self._offsets[index + 1] - offset)
            self._slices[index].decode_range(output[:byte_count], offset - self._offsets[index], selection)
            output, offset, index = output[byte_count:], offset + byte_count, index + 1
            selection = shift_selection(selection, byte_count // values.itemsize)


def _compute_checksums(data: memoryview) -> list[int]:
    offsets = range(0, len(data), _CHECKSUM_BYTES)
    return [xxhash.xxh3_64_intdigest(data[offset : offset + _CHECKSUM_BYTES]) for offset in offsets]
