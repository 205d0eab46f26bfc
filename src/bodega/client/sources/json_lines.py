"""JSON Lines. Only LF ends a line; the CR of a CRLF is JSON whitespace."""

import codecs
from collections.abc import Callable, Iterator
from itertools import compress
from typing import BinaryIO

import numpy as np

from bodega.client.sources.options import SourceOptions
from bodega.client.sources.payloads import BLOCK_BYTES, MAX_RECORD_BYTES, UNDECODABLE_REASON, PayloadBlock
from bodega.client.sources.streams import open_text


def read_json_lines(stream: BinaryIO, options: SourceOptions) -> Iterator[PayloadBlock]:
    read_utf8 = _create_utf8_reader(stream, options)
    line, offset = 1, 0
    while data := read_utf8(BLOCK_BYTES, False):
        data += read_utf8(MAX_RECORD_BYTES + 1, True)
        payloads = data.split(b"\n")
        offset_after = offset + len(data)
        if len(payloads[-1]) > MAX_RECORD_BYTES:  # The truncated line is rejected for its size.
            while remainder := read_utf8(BLOCK_BYTES, True):
                offset_after += len(remainder)
                if remainder.endswith(b"\n"):
                    break
        elif not payloads[-1]:
            payloads.pop()
        strides = np.fromiter(map(len, payloads), np.int64, len(payloads)) + 1
        offsets = offset + np.cumsum(strides) - strides
        lines = np.arange(line, line + len(payloads), dtype=np.int64)
        line, offset = line + len(payloads), offset_after

        is_record = np.frombuffer(data + b"\n", np.uint8)[offsets - offsets[0]] == ord("{")
        for index in np.flatnonzero(~is_record).tolist():
            is_record[index] = bool(payloads[index].removeprefix(codecs.BOM_UTF8).strip())
        rejections = []
        if not _is_valid_utf8(data):  # The decoder does not validate the fields that it skips.
            is_valid = np.fromiter(map(_is_valid_utf8, payloads), np.bool_, len(payloads))
            is_valid |= strides > MAX_RECORD_BYTES + 1
            rejections = [(invalid_line, UNDECODABLE_REASON) for invalid_line in lines[~is_valid].tolist()]
            is_record &= is_valid
        if not is_record.all():
            payloads = list(compress(payloads, is_record.tolist()))
        yield PayloadBlock(payloads, lines[is_record], offsets[is_record], rejections)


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
