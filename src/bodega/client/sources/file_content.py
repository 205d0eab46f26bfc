"""The bytes of a source file that belong to a run: those that it had when the run started."""

import io
import os
import threading
from typing import Any

from bodega.client.sources.compression import ConcatenatedStreams
from bodega.client.sources.discovery import SourceFile
from bodega.client.sources.options import SourceOptions

_BUFFER_BYTES = 2**17


class ScanStoppedError(Exception):
    """The `stop` event was set during a read."""


class FileContent:
    """Any number of independent streams over the first `byte_count` stored bytes of `file`."""

    def __init__(
        self,
        file: io.BufferedReader,
        source_file: SourceFile,
        byte_count: int,
        stop: threading.Event | None = None,
    ) -> None:
        self.file = file
        self.source_file = source_file
        self._byte_count = byte_count
        self._stop = stop
        self._tracked_reader = self._open_stored()

    def _open_stored(self) -> "_PrefixReader":
        return _PrefixReader(self.file.fileno(), self._byte_count, self._stop)

    def open_stream(self, *, is_lookahead: bool = False) -> io.BufferedReader:
        """Return the decompressed bytes. A lookahead does not affect `get_offset`."""
        reader = self._open_stored()
        if not is_lookahead:
            self._tracked_reader = reader
        if (compression := self.source_file.compression) and self._byte_count:
            return io.BufferedReader(ConcatenatedStreams(reader, compression), _BUFFER_BYTES)
        return io.BufferedReader(reader, _BUFFER_BYTES)

    def get_offset(self) -> int:
        """Return the number of stored bytes that the latest stream has read."""
        return self._tracked_reader.tell()

    def verify_checksums(self) -> None:
        """Decompress everything, since a checksum follows its data. Exclude a half-written member."""
        if not self.source_file.compression:
            return
        streams = ConcatenatedStreams(self._open_stored(), self.source_file.compression)
        buffer = bytearray(_BUFFER_BYTES)
        try:
            while streams.readinto(buffer):
                pass
        except EOFError:
            if not self.has_grown():
                raise
            self._byte_count = streams.complete_byte_count

    def has_grown(self) -> bool:
        """If so, an incomplete structure at the end is a write in progress, and not damage."""
        return os.fstat(self.file.fileno()).st_size > self.source_file.byte_count

    def is_whole_file(self) -> bool:
        return os.fstat(self.file.fileno()).st_size == self._byte_count

    def is_last_line_cut(self, options: SourceOptions) -> bool:
        """Whether an unterminated line at the end of a stream may be only the start of a line."""
        if self.is_whole_file():
            return False
        if self.source_file.compression or not options.is_utf8:
            return True
        return not os.pread(self.file.fileno(), 2, self._byte_count).startswith((b"\n", b"\r\n"))


class _PrefixReader(io.RawIOBase):
    def __init__(self, descriptor: int, byte_count: int, stop: threading.Event | None) -> None:
        self._descriptor = descriptor
        self._byte_count = byte_count
        self._stop = stop
        self._offset = 0

    def readable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._offset

    def readinto(self, buffer: Any) -> int:
        if self._stop and self._stop.is_set():
            raise ScanStoppedError
        target = memoryview(buffer)[: self._byte_count - self._offset]
        read_count = os.preadv(self._descriptor, [target], self._offset)
        self._offset += read_count
        return read_count
