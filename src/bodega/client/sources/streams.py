"""Text decoding and row serialization, shared by the formats."""

import codecs
import io
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, BinaryIO, TextIO, TypeAlias, cast

import msgspec

from bodega.client.sources.options import SourceOptions
from bodega.client.sources.payloads import BLOCK_BYTES, UNDECODABLE_REASON, PayloadBlock

NUL_REASON = (
    "the text has NUL bytes, so the file is binary, zero-filled by a crash, or at least partly UTF-16; for "
    "UTF-16, pass --encoding utf-16-le or utf-16-be; store records that contain NUL as JSON Lines"
)

# An undecodable sequence becomes a lone surrogate, which invalidates only the record that contains it.
_ERROR_HANDLER = "bodega-lone-surrogate"
codecs.register_error(_ERROR_HANDLER, lambda error: ("\udcff", cast(UnicodeDecodeError, error).end))

# A line, and its row. A string instead of a row is the reason to reject that line.
NumberedRow: TypeAlias = tuple[int, dict[str, Any] | str]


class InvalidFileError(Exception):
    """The rest of a file cannot be divided into records, so `skip_invalid` does not apply."""

    def __init__(self, line: int, reason: str) -> None:
        super().__init__(reason)
        self.line = line


def open_text(stream: BinaryIO, options: SourceOptions, newline: str | None) -> TextIO:
    return io.TextIOWrapper(stream, options.encoding, _ERROR_HANDLER, newline)


def rename_repeated_columns(names: Sequence[str]) -> list[str]:
    """Make `names` usable as keys. The last column of each name keeps it."""
    last_indexes = {name: index for index, name in enumerate(names)}
    unique_names = []
    for index, name in enumerate(names):
        while last_indexes.get(name, index) != index:
            name = f"{name} (column {index + 1})"
        unique_names.append(name)
    return unique_names


class RowEncoder:
    """Collects serialized rows into a block."""

    def __init__(self) -> None:
        self.byte_count = 0
        self._block = PayloadBlock()
        self._encode_row = msgspec.msgpack.Encoder(enc_hook=str).encode

    def add_rows(self, rows: Iterable[NumberedRow], max_byte_count: float = float("inf")) -> bool:
        """Return True if `max_byte_count` was reached, and False at the end of `rows`."""
        block, encode_row = self._block, self._encode_row
        for line, row in rows:
            try:
                payload = encode_row(row)
            except UnicodeEncodeError:
                row, payload = UNDECODABLE_REASON, UNDECODABLE_REASON.encode()
            except (OverflowError, RecursionError) as error:  # A JSON column may exceed MessagePack's limits.
                row, payload = f"a value cannot be converted ({error})", b""
            if isinstance(row, str):
                block.rejections.append((line, row))
            else:
                block.payloads.append(payload)
                block.lines.append(line)  # type: ignore[union-attr]
            self.byte_count += len(payload)
            if self.byte_count >= max_byte_count:
                return True
        return False

    def take_block(self, fraction_read: float | None = None) -> PayloadBlock:
        block, self._block, self.byte_count = self._block, PayloadBlock(), 0
        block.fraction_read = fraction_read
        return block


def encode_rows(rows: Iterator[NumberedRow]) -> Iterator[PayloadBlock]:
    encoder = RowEncoder()
    while encoder.add_rows(rows, BLOCK_BYTES):
        yield encoder.take_block()
    yield encoder.take_block()
