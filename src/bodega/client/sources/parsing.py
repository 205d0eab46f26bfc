"""Reads one file in its format, and names the file and line in every error."""

import io
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager

from bodega.client.sources.compression import DECOMPRESSION_ERRORS, open_decompressed
from bodega.client.sources.delimited import read_delimited
from bodega.client.sources.discovery import SourceFile
from bodega.client.sources.json_lines import read_json
from bodega.client.sources.options import COLUMNAR_FORMATS, JSON_FORMATS, SourceFormat, SourceOptions
from bodega.client.sources.payloads import PayloadBlock
from bodega.client.sources.plain_text import read_text_file, read_text_lines
from bodega.client.sources.streams import InvalidFileError
from bodega.client.sources.validation import PREFIX_BYTES, check_content_prefix, check_stored_prefix
from bodega.protocol.errors import InputError

_FINE_TIMESTAMP_RESOLUTION_NS = 20_000_000  # Two ticks of a 100 Hz kernel clock.
_COARSE_TIMESTAMP_RESOLUTION_NS = 2_000_000_000  # FAT.


def check_file(source_file: SourceFile, options: SourceOptions) -> None:
    """Raise the errors that the first bytes reveal."""
    with _open_file(source_file, options, [0]):
        pass


def iter_payload_blocks(source_file: SourceFile, options: SourceOptions) -> Iterator[PayloadBlock]:
    """Every block has `fraction_read`."""
    _wait_for_timestamp_tick(source_file.change_time_ns)
    last_line = [0]
    with _open_file(source_file, options, last_line) as file:
        for block in _parse_file(file, source_file, options):
            last_line[0] = int(block.lines[-1]) if len(block.lines) else last_line[0]
            if block.fraction_read is None:  # A text wrapper closes the file when it is released.
                offset = source_file.byte_count if file.closed else file.tell()
                block.fraction_read = min(offset / max(source_file.byte_count, 1), 1.0)
            yield block


@contextmanager
def _open_file(
    source_file: SourceFile, options: SourceOptions, last_line: list[int]
) -> Iterator[io.BufferedReader]:
    try:
        with open(source_file.path, "rb") as file:
            check_stored_prefix(os.pread(file.fileno(), PREFIX_BYTES, 0), source_file, options)
            yield file
    except InvalidFileError as error:
        raise InputError(f"{source_file.path}:{error.line}: {error}") from None
    except (*DECOMPRESSION_ERRORS, UnicodeError) as error:
        location = f"{source_file.path}:{last_line[0] + 1}"
        raise InputError(f"{location}: cannot read from this line on: {error}") from error


def _wait_for_timestamp_tick(change_time_ns: int) -> None:
    """Return once any further write would change the file's ctime, and therefore its signature."""
    is_coarse = change_time_ns % 10**9 == 0
    resolution_ns = _COARSE_TIMESTAMP_RESOLUTION_NS if is_coarse else _FINE_TIMESTAMP_RESOLUTION_NS
    age_ns = time.time_ns() - change_time_ns
    if abs(age_ns) < resolution_ns:
        time.sleep((resolution_ns - age_ns) / 1e9)


def _parse_file(
    file: io.BufferedReader, source_file: SourceFile, options: SourceOptions
) -> Iterator[PayloadBlock]:
    if source_file.format in COLUMNAR_FORMATS:
        from bodega.client.sources import columnar  # Importing pyarrow costs start-up time and memory.

        return columnar.read_columnar(file, source_file.format, options)
    stream = open_decompressed(file, source_file.compression)
    if source_file.compression:
        check_content_prefix(stream.peek(), source_file, options)
    if source_file.format in JSON_FORMATS:
        return read_json(stream, options)
    if source_file.format is SourceFormat.TEXT_LINES:
        return read_text_lines(stream, options)
    if source_file.format is SourceFormat.TEXT_FILE:
        return read_text_file(stream, options)
    return read_delimited(stream, options, source_file.format)
