"""Decompression and text decoding, shared by the sequential formats."""

import codecs
import gzip
import io
from collections.abc import Iterable, Iterator
from typing import Any, BinaryIO, TextIO, cast

import msgspec

from bodega.client.sources.options import SourceOptions
from bodega.client.sources.payloads import (
    BLOCK_BYTES,
    UNDECODABLE_REASON,
    PayloadBlock,
)

# An undecodable sequence becomes a lone surrogate, which invalidates only the record that contains it.
_ERROR_HANDLER = "bodega-lone-surrogate"
codecs.register_error(_ERROR_HANDLER, lambda error: ("\udcff", cast(UnicodeDecodeError, error).end))

_BYTE_ORDER_MARKS = (
    (codecs.BOM_UTF8, "utf-8"),
    (codecs.BOM_UTF32_LE, "utf-32"),
    (codecs.BOM_UTF32_BE, "utf-32"),
    (codecs.BOM_UTF16_LE, "utf-16"),
    (codecs.BOM_UTF16_BE, "utf-16"),
)


class InvalidFileError(Exception):
    """The rest of a file cannot be divided into records, so `skip_invalid` does not apply."""

    def __init__(self, line: int, reason: str) -> None:
        super().__init__(reason)
        self.line = line


def open_binary(file: io.BufferedReader, compression: str | None, options: SourceOptions) -> BinaryIO:
    stream: Any = file
    if compression == "gzip":
        stream = gzip.GzipFile(fileobj=file)
    elif compression == "zstd":
        import pyarrow

        stream = io.BufferedReader(pyarrow.CompressedInputStream(file, "zstd"))
    prefix = stream.peek(4)
    declared_encoding = next((name for mark, name in _BYTE_ORDER_MARKS if prefix.startswith(mark)), None)
    if declared_encoding and not codecs.lookup(options.encoding).name.startswith(declared_encoding):
        raise InvalidFileError(
            1,
            f"the byte-order mark contradicts encoding={options.encoding!r}; "
            f"pass --encoding {declared_encoding}",
        )
    return cast(BinaryIO, stream)


def open_text(stream: BinaryIO, options: SourceOptions, newline: str | None) -> TextIO:
    return io.TextIOWrapper(stream, options.encoding, _ERROR_HANDLER, newline)


def encode_rows(rows: Iterable[tuple[int, dict[str, Any] | str]]) -> Iterator[PayloadBlock]:
    """Serialize (line, row) pairs. A string instead of a row is the reason to reject that line."""
    encode_row = msgspec.msgpack.Encoder(enc_hook=str).encode
    payloads: list[bytes] = []
    lines: list[int] = []
    rejections: list[tuple[int, str]] = []
    byte_count = 0
    for line, row in rows:
        try:
            payload = encode_row(row)
        except UnicodeEncodeError:
            row, payload = UNDECODABLE_REASON, UNDECODABLE_REASON.encode()
        if isinstance(row, str):
            rejections.append((line, row))
        else:
            payloads.append(payload)
            lines.append(line)
        byte_count += len(payload)
        if byte_count >= BLOCK_BYTES:
            yield PayloadBlock(payloads, lines, rejections=rejections)
            payloads, lines, rejections, byte_count = [], [], [], 0
    yield PayloadBlock(payloads, lines, rejections=rejections)
