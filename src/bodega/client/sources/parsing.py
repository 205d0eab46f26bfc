"""Reads one file in its format, and names the file and line in every error."""

import io
import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import msgspec
import xxhash

from bodega.client.sources.compression import DECOMPRESSION_ERRORS
from bodega.client.sources.delimited import read_delimited
from bodega.client.sources.discovery import SourceFile, compute_signature
from bodega.client.sources.file_content import FileContent
from bodega.client.sources.json_lines import read_json
from bodega.client.sources.options import COLUMNAR_FORMATS, JSON_FORMATS, SourceFormat, SourceOptions
from bodega.client.sources.payloads import PayloadBlock
from bodega.client.sources.plain_text import read_text_file, read_text_lines
from bodega.client.sources.streams import InvalidFileError
from bodega.client.sources.validation import (
    PREFIX_BYTES,
    check_content_prefix,
    check_declared_encoding,
    check_stored_prefix,
)
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import IDENTITY_VERSION

_FINE_TIMESTAMP_RESOLUTION_NS = 20_000_000  # Two ticks of a 100 Hz kernel clock.
_COARSE_TIMESTAMP_RESOLUTION_NS = 2_000_000_000  # FAT.
_TAIL_BYTES = 4096
# An older `text-file` is not half written, so a start need not open each of possibly millions.
_MAX_WRITE_PAUSE_NS = 3600 * 10**9


def add_tail_digest(source_file: SourceFile) -> SourceFile:
    """Hash the last bytes. While they stay at their offset, whatever follows them has been appended."""
    if source_file.format is SourceFormat.PARQUET or (
        source_file.format is SourceFormat.TEXT_FILE
        and time.time_ns() - source_file.change_time_ns > _MAX_WRITE_PAUSE_NS
    ):
        return source_file  # Every change counts as a rewrite.
    try:
        with open(source_file.path, "rb", buffering=0) as file:
            digest = _compute_tail_digest(file.fileno(), source_file.byte_count)
    except OSError:
        return source_file  # Parsing reports the error.
    return msgspec.structs.replace(source_file, tail_digest=digest)


def _compute_tail_digest(descriptor: int, end_offset: int) -> int:
    byte_count = min(_TAIL_BYTES, end_offset)
    return xxhash.xxh3_64_intdigest(os.pread(descriptor, byte_count, end_offset - byte_count))


def check_file(source_file: SourceFile, options: SourceOptions) -> None:
    """Raise the errors that the first bytes reveal."""
    with _open_file(source_file, options, [0]):
        pass


def iter_payload_blocks(
    source_file: SourceFile,
    options: SourceOptions,
    identity_version: int = IDENTITY_VERSION,
    stop: threading.Event | None = None,
    byte_count: int | None = None,
    on_change: Callable[[], None] = lambda: None,
) -> Iterator[PayloadBlock]:
    """Read the first `byte_count` bytes, by default all that were not appended during the run.

    `on_change` is called before the first block if the opened file lacks `source_file.signature`.
    Every block has `fraction_read`. Raises ScanStoppedError once `stop` is set.
    """
    if wait_seconds := compute_tick_wait_seconds(source_file.change_time_ns):
        time.sleep(wait_seconds)
    last_line = [0]
    with _open_file(source_file, options, last_line) as file:
        status = os.fstat(file.fileno())
        if compute_signature(status) != source_file.signature:
            on_change()
            digest = _compute_tail_digest(file.fileno(), source_file.byte_count)
            if byte_count is None and source_file.tail_digest != digest:
                byte_count = status.st_size  # A rewrite may have moved records past the starting length.
        byte_count = min(source_file.byte_count if byte_count is None else byte_count, status.st_size)
        content = FileContent(file, source_file, byte_count, stop)
        for block in _parse_file(content, options, identity_version):
            last_line[0] = int(block.lines[-1]) if len(block.lines) else last_line[0]
            block.read_offset = content.get_offset()
            if block.fraction_read is None:
                block.fraction_read = block.read_offset / max(byte_count, 1)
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


def compute_tick_wait_seconds(change_time_ns: int) -> float:
    """Return the time after which any write would change the file's ctime, and therefore its signature."""
    is_coarse = change_time_ns % 10**9 == 0
    resolution_ns = _COARSE_TIMESTAMP_RESOLUTION_NS if is_coarse else _FINE_TIMESTAMP_RESOLUTION_NS
    age_ns = time.time_ns() - change_time_ns
    return (resolution_ns - age_ns) / 1e9 if abs(age_ns) < resolution_ns else 0.0


def _parse_file(
    content: FileContent, options: SourceOptions, identity_version: int
) -> Iterator[PayloadBlock]:
    source_file = content.source_file
    if source_file.format in COLUMNAR_FORMATS:
        from bodega.client.sources import columnar  # Importing pyarrow costs start-up time and memory.

        return columnar.read_columnar(content, options, identity_version)
    if source_file.compression:
        content.verify_checksums()
        check_content_prefix(content.open_stream(is_lookahead=True).read(PREFIX_BYTES), source_file, options)
    if not options.is_utf8:
        check_declared_encoding(content.open_stream(is_lookahead=True), options)
    if source_file.format in JSON_FORMATS:
        return read_json(content, options)
    if source_file.format is SourceFormat.TEXT_LINES:
        return read_text_lines(content, options, identity_version)
    if source_file.format is SourceFormat.TEXT_FILE:
        return read_text_file(content, options)
    return read_delimited(content, options, identity_version)
