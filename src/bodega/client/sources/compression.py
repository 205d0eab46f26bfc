"""Decompression of files that may consist of several concatenated streams."""

import bz2
import io
import lzma
import sys
import zlib
from collections.abc import Callable
from typing import Any

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd


COMPRESSIONS = {
    ".gz": "gzip",
    ".gzip": "gzip",
    ".zst": "zstd",
    ".zstd": "zstd",
    ".bz2": "bzip2",
    ".xz": "xz",
    ".lzma": "xz",
}
DECOMPRESSION_ERRORS = (OSError, EOFError, zlib.error, lzma.LZMAError, zstd.ZstdError)

_BUFFER_BYTES = 2**17


class _GzipDecompressor:
    """One gzip member, with the interface of the other decompressors."""

    def __init__(self) -> None:
        self._inflater = zlib.decompressobj(16 + zlib.MAX_WBITS)
        self.eof = False
        self.needs_input = True
        self.unused_data = b""

    def decompress(self, data: bytes, max_length: int) -> bytes:
        output = self._inflater.decompress(self._inflater.unconsumed_tail + data, max_length)
        self.eof, self.unused_data = self._inflater.eof, self._inflater.unused_data
        self.needs_input = not self._inflater.unconsumed_tail and len(output) < max_length
        return output


_DECOMPRESSOR_FACTORIES: dict[str, Callable[[], Any]] = {
    "gzip": _GzipDecompressor,
    "bzip2": bz2.BZ2Decompressor,
    "xz": lzma.LZMADecompressor,
    # Public dumps use `zstd --long=31`, whose window exceeds the decoder's default limit of 128 MiB.
    "zstd": lambda: zstd.ZstdDecompressor(options={zstd.DecompressionParameter.window_log_max: 31}),
}


class ConcatenatedStreams(io.RawIOBase):
    """`bz2.open` and `lzma.open` take a later stream whose start is damaged for the end of the file, and
    `gzip.open` does not tell where a stream ends.
    """

    def __init__(self, file: io.RawIOBase, compression: str) -> None:
        self.complete_byte_count = 0  # The offset in `file` after the last complete stream.
        self._file = file
        self._create_decompressor = _DECOMPRESSOR_FACTORIES[compression]
        self._decompressor = self._create_decompressor()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        output = b""
        while not output:
            data = b""
            if self._decompressor.eof:
                data = self._decompressor.unused_data
                self.complete_byte_count = self._file.tell() - len(data)
                while not (data := data.lstrip(b"\0")):  # The xz format allows padding between streams.
                    if not (data := self._file.read(_BUFFER_BYTES)):
                        return 0
                self._decompressor = self._create_decompressor()
            elif self._decompressor.needs_input and not (data := self._file.read(_BUFFER_BYTES)):
                raise EOFError("the compressed file is truncated")
            output = self._decompressor.decompress(data, len(buffer))
        buffer[: len(output)] = output
        return len(output)
