"""Records in files. Uncompressed UTF-8 JSON Lines is read in place; every other format is spooled."""

import io
import os
import time
import zlib
from collections import OrderedDict
from collections.abc import Iterator
from functools import cached_property
from itertools import accumulate, compress
from typing import Any

import msgspec
import numpy as np
import numpy.typing as npt
import xxhash

from bodega.client.sources.delimited import read_delimited
from bodega.client.sources.discovery import SourceFile
from bodega.client.sources.json_lines import read_json_lines
from bodega.client.sources.options import SourceFormat, SourceOptions
from bodega.client.sources.payloads import (
    MAX_RECORD_BYTES,
    OVERSIZED_REASON,
    InvalidRecordError,
    PayloadBlock,
    PayloadDecoder,
    normalize_texts,
)
from bodega.client.sources.plain_text import read_text_file, read_text_lines
from bodega.client.sources.range_reads import read_ranges
from bodega.client.sources.records import (
    INDEX_ENTRY_DTYPE,
    IndexEntries,
    RecordBlock,
    ScanProgress,
    SourcePosition,
    compute_checksums,
)
from bodega.client.sources.streams import InvalidFileError, open_binary
from bodega.protocol.errors import CorruptionError, InputError

MAX_OPEN_FILES = 128  # macOS allows a process 256 descriptors by default.
# Increment when a file would be read differently. That invalidates the index, but not the keys.
_PARSER_VERSION = 2
_FINE_TIMESTAMP_RESOLUTION_NS = 20_000_000  # Two ticks of a 100 Hz kernel clock.
_COARSE_TIMESTAMP_RESOLUTION_NS = 2_000_000_000  # FAT.


class FileBatch:
    def __init__(
        self, texts: list[str], payloads: list[bytes], is_json: list[bool], decoders: list[PayloadDecoder]
    ):
        self.texts = texts
        self._payloads = payloads
        self._is_json = is_json
        self._decoders = decoders

    @cached_property
    def rows(self) -> list[dict[str, Any]]:
        pairs = zip(self._is_json, self._payloads, strict=True)
        return [self._decoders[is_json].decode_row(payload) for is_json, payload in pairs]


class FileSource:
    def __init__(self, files: list[SourceFile], options: SourceOptions) -> None:
        self._files = files
        self._options = options
        self._decoders = [PayloadDecoder(options.text_field, is_json=is_json) for is_json in (False, True)]
        self._is_json = np.array([file.format is SourceFormat.JSON_LINES for file in files])
        self._is_in_place = self._is_json & [not file.compression for file in files] & options.is_utf8
        signatures = accumulate(
            (file.signature for file in files),
            lambda prefix, signature: xxhash.xxh3_64_intdigest(signature.to_bytes(8), seed=prefix),
            initial=xxhash.xxh3_64_intdigest(msgspec.json.encode(options), seed=_PARSER_VERSION),
        )
        self._fingerprints = np.fromiter(signatures, np.uint64)[1:]
        self._descriptors: OrderedDict[int, int] = OrderedDict()  # By file index, least recently used first.

    def get_name(self, file_index: int) -> str:
        return self._files[file_index].path

    def get_fingerprint(self, last_file_index: int | None) -> int | None:
        if last_file_index is None:
            return int(self._fingerprints[-1])
        return int(self._fingerprints[last_file_index]) if last_file_index < len(self._files) else None

    def iter_blocks(self, start: SourcePosition, progress: ScanProgress) -> Iterator[RecordBlock]:
        total_bytes = max(sum(file.byte_count for file in self._files), 1)
        finished_bytes = sum(file.byte_count for file in self._files[: start.file_index])
        for file_index in range(start.file_index, len(self._files)):
            source_file = self._files[file_index]
            start_line = start.line if file_index == start.file_index else 0
            for payload_block, byte_position in self._iter_payload_blocks(source_file):
                progress.fraction_read = max(
                    (finished_bytes + byte_position) / total_bytes, progress.fraction_read
                )
                yield self._validate_block(payload_block, file_index, start_line, progress)
            finished_bytes += source_file.byte_count
        progress.fraction_read = 1.0

    def _iter_payload_blocks(self, source_file: SourceFile) -> Iterator[tuple[PayloadBlock, float]]:
        _wait_for_timestamp_tick(source_file.change_time_ns)
        line = 0
        try:
            with open(source_file.path, "rb") as file:
                for block in _parse_file(file, source_file, self._options):
                    line = block.lines[-1] if len(block.lines) else line
                    if block.fraction_read is not None:
                        yield block, block.fraction_read * source_file.byte_count
                    elif file.closed:  # A text wrapper closes the file when it is released.
                        yield block, source_file.byte_count
                    else:
                        yield block, min(file.tell(), source_file.byte_count)
        except InvalidFileError as error:
            raise InputError(f"{source_file.path}:{error.line}: {error}") from None
        except (OSError, EOFError, zlib.error, UnicodeError) as error:
            raise InputError(
                f"{source_file.path}:{line + 1}: cannot read from this line on: {error}"
            ) from error

    def _validate_block(
        self, block: PayloadBlock, file_index: int, start_line: int, progress: ScanProgress
    ) -> RecordBlock:
        first_index = int(np.searchsorted(block.lines, start_line, "right")) if start_line else 0
        payloads = block.payloads[first_index:]
        rejections = [rejection for rejection in block.rejections if rejection[0] > start_line]
        lengths = list(map(len, payloads))
        entries = np.zeros(len(payloads), INDEX_ENTRY_DTYPE)
        entries["line"] = block.lines[first_index:]
        entries["length"] = lengths
        entries["file_index"] = file_index
        if block.offsets is not None:
            entries["offset"] = block.offsets[first_index:]

        decoder = self._decoders[bool(self._is_json[file_index])]
        try:
            _check_size(max(lengths, default=0))
            texts = decoder.decode_texts(payloads)
        except InvalidRecordError:
            texts = []
            is_valid = [True] * len(payloads)
            for index, payload in enumerate(payloads):
                try:
                    _check_size(len(payload))
                    texts.append(decoder.decode_text(payload))
                except InvalidRecordError as error:
                    is_valid[index] = False
                    rejections.append((int(entries["line"][index]), str(error)))
            payloads, entries = list(compress(payloads, is_valid)), entries[np.array(is_valid)]

        entries["checksum"] = compute_checksums(payloads)
        name = self.get_name(file_index)
        return RecordBlock(
            list(map(str.encode, normalize_texts(texts))),
            [b""] * len(payloads) if self._is_in_place[file_index] else payloads,
            entries,
            progress.reject_records(name, rejections, entries["line"], self._options.skip_invalid),
        )

    def read_batch(
        self, entries: IndexEntries, spool_descriptor: int, spool_offsets: npt.NDArray[Any]
    ) -> FileBatch:
        file_indexes = entries["file_index"]
        offsets = entries["offset"] + np.where(self._is_in_place[file_indexes], 0, spool_offsets)
        payloads = self._read_payloads(file_indexes, entries["length"], offsets, spool_descriptor)
        is_changed = compute_checksums(payloads) != entries["checksum"]
        if is_changed.any():
            entry = entries[is_changed][0]
            location = f"{self.get_name(entry['file_index'])}:{entry['line']}"
            if not self._is_in_place[entry["file_index"]]:
                raise CorruptionError(
                    f"the cached copy of {location} fails its checksum; restart to rebuild it"
                )
            raise InputError(f"{location}: the file has changed since it was tagged; restart to tag it again")

        is_json = self._is_json[file_indexes].tolist()
        if len(set(is_json)) == 1:
            texts = self._decoders[is_json[0]].decode_texts(payloads)
        else:
            texts = [
                self._decoders[flag].decode_text(data) for flag, data in zip(is_json, payloads, strict=True)
            ]
        return FileBatch(normalize_texts(texts), payloads, is_json, self._decoders)

    def _read_payloads(
        self,
        file_indexes: npt.NDArray[Any],
        lengths: npt.NDArray[Any],
        offsets: npt.NDArray[Any],
        spool_descriptor: int,
    ) -> list[bytes]:
        def get_descriptor(file_index: int) -> int:
            return self._open_file(file_index) if self._is_in_place[file_index] else spool_descriptor

        distinct_indexes, inverse_indexes = np.unique(file_indexes, return_inverse=True)
        if len(distinct_indexes) > MAX_OPEN_FILES:  # Grouped by file, so that each is opened once.
            payloads = [b""] * len(file_indexes)
            for index in file_indexes.argsort(kind="stable").tolist():
                payloads[index] = os.pread(
                    get_descriptor(int(file_indexes[index])), lengths[index], offsets[index]
                )
            return payloads
        descriptors = np.fromiter(map(get_descriptor, distinct_indexes.tolist()), np.intp)
        return read_ranges(descriptors[inverse_indexes], offsets, lengths)

    def _open_file(self, file_index: int) -> int:
        if file_index not in self._descriptors:
            if len(self._descriptors) >= MAX_OPEN_FILES:
                os.close(self._descriptors.popitem(last=False)[1])
            path = self.get_name(file_index)
            try:
                self._descriptors[file_index] = os.open(path, os.O_RDONLY)
            except OSError as error:
                raise InputError(
                    f"cannot reopen {path}, which was tagged earlier: {error.strerror}"
                ) from error
        self._descriptors.move_to_end(file_index)
        return self._descriptors[file_index]

    def close(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])


def _check_size(byte_count: int) -> None:
    if byte_count > MAX_RECORD_BYTES:
        raise InvalidRecordError(OVERSIZED_REASON)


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
    if source_file.format in (SourceFormat.PARQUET, SourceFormat.ARROW):
        from bodega.client.sources import columnar  # Importing pyarrow costs start-up time and memory.

        if source_file.format is SourceFormat.PARQUET:
            return columnar.read_parquet(file, options)
        return columnar.read_arrow(file, options)
    stream = open_binary(file, source_file.compression, options)
    if source_file.format is SourceFormat.JSON_LINES:
        return read_json_lines(stream, options)
    if source_file.format is SourceFormat.TEXT_LINES:
        return read_text_lines(stream, options)
    if source_file.format is SourceFormat.TEXT_FILE:
        return read_text_file(stream, options)
    return read_delimited(stream, options, source_file.format)
