"""Decompression of files that may consist of several concatenated streams."""

import bz2
import gzip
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
_DECOMPRESSOR_FACTORIES: dict[str, Callable[[], Any]] = {
    "bzip2": bz2.BZ2Decompressor,
    "xz": lzma.LZMADecompressor,
    # Public dumps use `zstd --long=31`, whose window exceeds the decoder's default limit of 128 MiB.
    "zstd": lambda: zstd.ZstdDecompressor(options={zstd.DecompressionParameter.window_log_max: 31}),
}


def open_decompressed(file: io.BufferedReader, compression: str | None) -> io.BufferedReader:
    if compression is None:
        return file
    if compression == "gzip":
        raw: Any = gzip.GzipFile(fileobj=file)
    else:
        raw = _ConcatenatedStreams(file, _DECOMPRESSOR_FACTORIES[compression])
    return io.BufferedReader(raw, _BUFFER_BYTES)


class _ConcatenatedStreams(io.RawIOBase):
    """`bz2.open` and `lzma.open` take a later stream whose start is damaged for the end of the file."""

    def __init__(self, file: io.BufferedReader, create_decompressor: Callable[[], Any]) -> None:
        self._file = file
        self._create_decompressor = create_decompressor
        self._decompressor = create_decompressor()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        output = b""
        while not output:
            data = b""
            if self._decompressor.eof:
                data = self._decompressor.unused_data
                while not (data := data.lstrip(b"\0")):  # The xz format allows padding between streams.
                    if not (data := self._file.read(_BUFFER_BYTES)):
                        return 0
                self._decompressor = self._create_decompressor()
            elif self._decompressor.needs_input and not (data := self._file.read(_BUFFER_BYTES)):
                raise EOFError("the compressed file is truncated")
            output = self._decompressor.decompress(data, len(buffer))
        buffer[: len(output)] = output
        return len(output)
