"""JSON files. In JSON Lines, only LF ends a line; the CR of a CRLF is JSON whitespace."""

import codecs
import io
import re
from collections.abc import Callable, Iterator
from itertools import compress
from typing import BinaryIO

import numpy as np

from bodega.client.sources.file_content import FileContent
from bodega.client.sources.json_tables import check_row_orientation
from bodega.client.sources.json_values import VALUES_START, read_json_values
from bodega.client.sources.options import SourceOptions
from bodega.client.sources.payloads import BLOCK_BYTES, MAX_RECORD_BYTES, UNDECODABLE_REASON, PayloadBlock
from bodega.client.sources.streams import InvalidFileError, open_text

_CR_BETWEEN_OBJECTS = re.compile(rb'[^\n]*?\}[ \t]*\r\s*\{[ \t]*"')


def read_json(content: FileContent, options: SourceOptions) -> Iterator[PayloadBlock]:
    read_utf8 = _create_utf8_reader(content.open_stream(), options)
    data = read_utf8(BLOCK_BYTES, False)
    blocks: Iterator[PayloadBlock]
    if VALUES_START.match(data):
        blocks = read_json_values(data, lambda size: read_utf8(size, False), content.has_grown)
        blocks = map(_reject_invalid_utf8, blocks)
        if data.lstrip(codecs.BOM_UTF8).lstrip().startswith(b"["):
            return blocks
    elif _CR_BETWEEN_OBJECTS.match(data.partition(b"\n")[0]):
        raise InvalidFileError(1, "the lines end with a carriage return (CR); convert the line endings to LF")
    else:
        blocks = _read_lines(data, read_utf8, lambda: content.is_last_line_cut(options))
    return check_row_orientation(blocks, options, content.source_file)


def _read_lines(
    data: bytes, read_utf8: Callable[[int, bool], bytes], is_last_line_cut: Callable[[], bool]
) -> Iterator[PayloadBlock]:
    """A payload includes its LF."""
    line, offset = 1, 0
    while data:
        payloads = io.BytesIO(data).readlines()  # It uses memchr, and `bytes.split` a loop.
        if not data.endswith(b"\n"):
            payloads[-1] += read_utf8(MAX_RECORD_BYTES + 1, True)
        lengths = np.fromiter(map(len, payloads), np.int64, len(payloads))
        starts = np.cumsum(lengths) - lengths
        lines, offsets = np.arange(line, line + len(payloads), dtype=np.int64), offset + starts
        line, offset = line + len(payloads), int(offsets[-1] + lengths[-1])
        remainder = payloads[-1]
        while remainder and not remainder.endswith(b"\n"):  # The truncated line is rejected for its size.
            remainder = read_utf8(BLOCK_BYTES, True)
            offset += len(remainder)
        is_valid_utf8 = (data.isascii() or _is_valid_utf8(data[: starts[-1]])) and _is_valid_utf8(
            payloads[-1]
        )

        is_record = np.frombuffer(data, np.uint8)[starts] == ord("{")
        for index in np.flatnonzero(~is_record).tolist():
            is_record[index] = bool(payloads[index].replace(codecs.BOM_UTF8, b"").strip())
        is_unterminated = not payloads[-1].endswith(b"\n") and len(payloads[-1]) <= MAX_RECORD_BYTES
        if is_unterminated and is_last_line_cut():
            is_record[-1] = False
        if not is_record.all():
            payloads = list(compress(payloads, is_record.tolist()))
        block = PayloadBlock(payloads, lines[is_record], offsets[is_record])
        yield block if is_valid_utf8 else _reject_invalid_utf8(block)
        data = read_utf8(BLOCK_BYTES, False)


def _reject_invalid_utf8(block: PayloadBlock) -> PayloadBlock:
    """The typed decoder does not validate the fields that it skips."""
    is_kept = [len(payload) > MAX_RECORD_BYTES or _is_valid_utf8(payload) for payload in block.payloads]
    mask, lines = np.array(is_kept, np.bool_), np.asarray(block.lines)
    rejections = [(line, UNDECODABLE_REASON) for line in lines[~mask].tolist()]
    payloads = list(compress(block.payloads, is_kept))
    return PayloadBlock(payloads, lines[mask], np.asarray(block.offsets)[mask], rejections)


def _create_utf8_reader(stream: BinaryIO, options: SourceOptions) -> Callable[[int, bool], bytes]:
    """Return `read(size, stop_at_line_end)`, which transcodes to UTF-8 if necessary."""
    if options.is_utf8:
        return lambda size, stop_at_line_end: stream.readline(size) if stop_at_line_end else stream.read(size)
    text_stream = open_text(stream, options, newline="\n")

    def read_transcoded(size: int, stop_at_line_end: bool) -> bytes:
        text = text_stream.readline(size) if stop_at_line_end else text_stream.read(size)
        return text.encode("utf-8", "surrogatepass")

    return read_transcoded


def _is_valid_utf8(data: bytes) -> bool:
    try:
        return data.isascii() or bool(data.decode())
    except UnicodeDecodeError:
        return False
