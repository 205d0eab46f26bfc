"""Plain text, with one record per line or per file."""

from collections.abc import Iterator
from typing import BinaryIO

from bodega.client.sources.options import SourceOptions
from bodega.client.sources.payloads import MAX_RECORD_BYTES, PayloadBlock
from bodega.client.sources.streams import encode_rows, iter_lines, open_text


def read_text_lines(stream: BinaryIO, options: SourceOptions) -> Iterator[PayloadBlock]:
    """LF, CRLF and CR end a line. Blank lines are not records."""
    text_field = options.text_field
    # Concatenated files have a byte-order mark at the start of a later line.
    texts = (
        line.removeprefix("\ufeff").rstrip("\n") for line in iter_lines(open_text(stream, options, None))
    )
    return encode_rows((line, {text_field: text}) for line, text in enumerate(texts, 1) if text.strip(" \t"))


def read_text_file(stream: BinaryIO, options: SourceOptions) -> Iterator[PayloadBlock]:
    text = open_text(stream, options, newline="").read(MAX_RECORD_BYTES + 1)
    return encode_rows([(1, {options.text_field: text.removeprefix("\ufeff")})])
