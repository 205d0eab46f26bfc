"""Plain text, with one record per line or per file."""

from collections.abc import Iterator
from functools import partial

from bodega.client.sources.byte_order_marks import (
    BYTE_ORDER_MARK,
    MARK_REMOVAL_IDENTITY_VERSION,
    RETAINED_MARK_REASON,
    UTF8_PART_REASON,
    describe_inner_mark,
    list_misread_marks,
)
from bodega.client.sources.file_content import FileContent
from bodega.client.sources.options import SourceOptions
from bodega.client.sources.payloads import MAX_RECORD_BYTES, OVERSIZED_REASON, PayloadBlock
from bodega.client.sources.streams import NUL_REASON, InvalidFileError, NumberedRow, encode_rows, open_text
from bodega.tagging.normalization import WHITE_SPACE

_BLANK_CHARACTERS = f"{WHITE_SPACE}\x1a"  # DOS ends a file with Ctrl-Z.


def read_text_lines(
    content: FileContent, options: SourceOptions, identity_version: int
) -> Iterator[PayloadBlock]:
    """LF, CRLF and CR end a line. Blank lines are not records."""
    return encode_rows(_iter_rows(content, options, identity_version))


def _iter_rows(content: FileContent, options: SourceOptions, identity_version: int) -> Iterator[NumberedRow]:
    stream, text_field = open_text(content.open_stream(), options, newline=None), options.field_paths[0]
    read_line = partial(stream.readline, MAX_RECORD_BYTES + 1)
    misread_marks = list_misread_marks(options.encoding)
    is_declared = content.source_file.is_dialect_declared
    for line_number, line in enumerate(iter(read_line, ""), 1):
        if "\0" in line:
            raise InvalidFileError(line_number, NUL_REASON)
        if misread_marks and line.startswith(misread_marks):
            raise InvalidFileError(line_number, UTF8_PART_REASON)
        if len(line) > MAX_RECORD_BYTES:
            yield line_number, OVERSIZED_REASON
            while line and not line.endswith("\n"):
                line = read_line()
        elif line[-1] != "\n" and content.is_last_line_cut(options):
            return
        # Each part of a concatenated file may start with a mark, so an empty part leaves two in a row.
        elif (text := line.lstrip(BYTE_ORDER_MARK).rstrip("\n")).strip(_BLANK_CHARACTERS):
            if not is_declared and (BYTE_ORDER_MARK in text or (misread_marks and misread_marks[0] in text)):
                renaming = "give the file the extension .txt and " if options.format else ""
                raise InvalidFileError(line_number, describe_inner_mark(f"{renaming}pass --format text"))
            if identity_version < MARK_REMOVAL_IDENTITY_VERSION and line.startswith(2 * BYTE_ORDER_MARK):
                yield line_number, RETAINED_MARK_REASON
            else:
                yield line_number, {text_field: text}


def read_text_file(content: FileContent, options: SourceOptions) -> Iterator[PayloadBlock]:
    """An empty file has no record, and neither has one that is still being written."""
    stream = open_text(content.open_stream(), options, newline="")
    text = stream.read(MAX_RECORD_BYTES + 1).removeprefix(BYTE_ORDER_MARK)
    rows: list[NumberedRow] = [(1, NUL_REASON if "\0" in text else {options.field_paths[0]: text})]
    return encode_rows(iter(rows if text and content.is_whole_file() else []))
