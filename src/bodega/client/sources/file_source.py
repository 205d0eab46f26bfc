"""Records in files. Uncompressed UTF-8 JSON is read in place; every other format is spooled."""

import contextlib
import logging
import os
from collections import OrderedDict
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import accumulate, compress
from typing import Any

import msgspec
import numpy as np
import numpy.typing as npt
import xxhash

from bodega.client.sources.changes import ChangeDetector, create_change_error, describe_unread_files
from bodega.client.sources.discovery import FileFinder, SourceFile, anchor_pattern
from bodega.client.sources.file_content import ScanStoppedError
from bodega.client.sources.identity import InvalidRecordError
from bodega.client.sources.options import JSON_FORMATS, PLAIN_TEXT_FORMATS, SourceFormat, SourceOptions
from bodega.client.sources.parsing import add_tail_digest, check_file, iter_payload_blocks
from bodega.client.sources.payloads import (
    BLOCK_BYTES,
    MAX_RECORD_BYTES,
    OVERSIZED_REASON,
    PayloadBlock,
    PayloadDecoder,
)
from bodega.client.sources.range_reads import read_ranges
from bodega.client.sources.records import (
    INDEX_ENTRY_DTYPE,
    IndexEntries,
    RecordBlock,
    ScanProgress,
    SourcePosition,
    compute_checksums,
)
from bodega.client.sources.run_identity import RunIdentityRules
from bodega.client.sources.validation import check_first_records, check_options
from bodega.protocol.errors import CorruptionError, InputError
from bodega.protocol.run.manifest import Normalization

logger = logging.getLogger(__name__)

MAX_OPEN_FILES = 128  # macOS allows a process 256 descriptors by default.
# Increment when a file would be read differently. That invalidates the index, but not the keys.
_PARSER_VERSION = 9
_FILE_COST_BYTES = 1024  # Bounds the number of files in a block.
_MAX_PRECHECKED_FILES = 1000  # Their first bytes are checked before any record is trained: about 50 ms.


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
    def __init__(
        self,
        patterns: Sequence[str],
        options: SourceOptions,
        normalization: Normalization,
        state_root: str | None,
        identity_version: int,
    ) -> None:
        """Keep the order of `patterns`, and read a file that is named twice once."""
        self._patterns = list(map(anchor_pattern, patterns))  # The trainer may change the working directory.
        self._options = options
        self._normalization = normalization
        self._state_root = state_root
        self._identity_version = identity_version
        self._rules = RunIdentityRules(options, normalization, identity_version)
        finder = FileFinder(options, state_root, normalization == Normalization.PASSAGES)
        files = list(
            {file.path: file for pattern in patterns for file in finder.find_files(pattern)}.values()
        )
        for warning in finder.warnings:
            logger.warning("%s", warning)
        check_options(files, options)
        if options.format == SourceFormat.UNQUOTED_TSV and len(files) > 1:
            files = [msgspec.structs.replace(file, has_siblings=True) for file in files]
        self._files = files = list(map(add_tail_digest, files))
        self._decoders = [PayloadDecoder(options.field_paths, is_json=is_json) for is_json in (False, True)]
        self._is_json = np.array([file.format in JSON_FORMATS for file in files])
        self._is_in_place = self._is_json & [not file.compression for file in files] & options.is_utf8
        self._change_detector = ChangeDetector(files, self._is_in_place, options)
        settings = msgspec.json.encode((options, normalization, identity_version))
        signatures = accumulate(
            (
                f"{file.format} {file.compression} {file.is_dialect_declared} {file.signature}".encode()
                for file in files
            ),
            lambda prefix, signature: xxhash.xxh3_64_intdigest(signature, seed=prefix),
            initial=xxhash.xxh3_64_intdigest(settings, _PARSER_VERSION),
        )
        self._fingerprints = np.fromiter(signatures, np.uint64)[1:]
        self._descriptors: OrderedDict[int, int] = OrderedDict()  # By file index, least recently used first.

    def get_name(self, file_index: int) -> str:
        return self._files[file_index].path

    def find_undeclared_document(self) -> str | None:
        """Return the path of a text file that is one record only by default."""
        paths = (file.path for file in self._files if file.format is SourceFormat.TEXT_FILE)
        return None if self._options.format else next(paths, None)

    def get_fingerprint(self, last_file_index: int | None) -> int | None:
        if last_file_index is None:
            last_file_index = len(self._files) - 1
        return int(self._fingerprints[last_file_index]) if last_file_index < len(self._fingerprints) else None

    def iter_blocks(self, start: SourcePosition, progress: ScanProgress) -> Iterator[RecordBlock]:
        with contextlib.suppress(ScanStoppedError):
            yield from self._scan_files(start, progress)

    def _parse_file(self, file_index: int, progress: ScanProgress) -> Iterator[PayloadBlock]:
        file = self._files[file_index]

        def discard_signature() -> None:
            """Restoring a link or directory would restore the signature, but not the records being read."""
            self._files[file_index] = msgspec.structs.replace(file, signature=None)
            self._fingerprints = self._fingerprints[:file_index]

        return iter_payload_blocks(
            file, self._options, self._identity_version, progress.stop, on_change=discard_signature
        )

    def _scan_files(self, start: SourcePosition, progress: ScanProgress) -> Iterator[RecordBlock]:
        for source_file in self._files[start.file_index + 1 : start.file_index + _MAX_PRECHECKED_FILES]:
            check_file(source_file, self._options)
        if all(file.format is SourceFormat.TEXT_FILE for file in self._files):
            yield from self._iter_document_blocks(start, progress)
            return
        total_bytes = max(sum(file.byte_count for file in self._files), 1)
        finished_bytes = sum(file.byte_count for file in self._files[: start.file_index])
        for file_index in range(start.file_index, len(self._files)):
            source_file = self._files[file_index]
            start_line = start.line if file_index == start.file_index else 0
            has_record, progress.first_rejection = start_line > 0, None
            for payload_block in self._parse_file(file_index, progress):
                read_bytes = finished_bytes + (payload_block.fraction_read or 0) * source_file.byte_count
                progress.fraction_read = max(read_bytes / total_bytes, progress.fraction_read)
                block = self._validate_block(payload_block, file_index, start_line, progress)
                if len(block) and not has_record:
                    check_first_records(block, source_file, self._options)
                    has_record = True
                yield block
            if not has_record:
                if progress.first_rejection:
                    raise InputError(f"{progress.first_rejection}; the file has no valid record")
                logger.warning("%s has no records", source_file.path)
            finished_bytes += source_file.byte_count
        progress.fraction_read = 1.0

    def _iter_document_blocks(self, start: SourcePosition, progress: ScanProgress) -> Iterator[RecordBlock]:
        """With one record per file, a block spans files: its fixed cost is several times a file's."""
        first_index = start.file_index + (start.line > 0)
        payloads: list[bytes] = []
        byte_count = 0
        for file_index in range(first_index, len(self._files)):
            block, *_ = self._parse_file(file_index, progress)
            is_valid = bool(block.payloads) and len(block.payloads[0]) <= MAX_RECORD_BYTES
            if is_valid:
                payloads += block.payloads
                byte_count += len(payloads[-1]) + _FILE_COST_BYTES
            progress.fraction_read = (file_index + 1) / len(self._files)
            if not is_valid or byte_count >= BLOCK_BYTES or file_index + 1 == len(self._files):
                records = self._validate_block(PayloadBlock(payloads, [1] * len(payloads)), 0, 0, progress)
                records.entries["file_index"] = np.arange(first_index, first_index + len(payloads))
                yield records
                first_index, payloads, byte_count = file_index + 1, [], 0
            if not block.payloads and not block.rejections:
                logger.warning("%s has no records", self.get_name(file_index))
            elif not is_valid:
                yield self._validate_block(block, file_index, 0, progress)

    def check_records(self, entries: IndexEntries, may_block: bool = True) -> None:
        self._change_detector.check_records(entries, may_block)

    def describe_unread_data(self) -> list[str]:
        current_files, messages = self._find_current_files()
        return messages + describe_unread_files(self._files, current_files)

    def has_unread_data(self) -> bool:
        read_files = {file.path: file for file in self._files}
        return any(
            _may_have_new_records(file, read_files.get(file.path)) for file in self._find_current_files()[0]
        )

    def _find_current_files(self) -> tuple[list[SourceFile], list[str]]:
        """Return the files that the patterns match now, and a message for each pattern that fails."""
        finder = FileFinder(self._options, self._state_root, self._normalization == Normalization.PASSAGES)
        current_files: list[SourceFile] = []
        messages = []
        for pattern in self._patterns:
            try:
                current_files += finder.find_files(pattern)
            except InputError as error:
                messages.append(f"the source changed during the run: {error}")
        return current_files, messages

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

        try:
            _check_size(max(lengths, default=0))
            texts = self._decode_identities(payloads, file_index)
        except InvalidRecordError:
            texts = []
            is_valid = [True] * len(payloads)
            for index, payload in enumerate(payloads):
                try:
                    _check_size(len(payload) - payload.endswith(b"\n"))
                    texts += self._decode_identities([payload], file_index)
                except InvalidRecordError as error:
                    is_valid[index] = False
                    rejections.append((int(entries["line"][index]), str(error)))
            payloads, entries = list(compress(payloads, is_valid)), entries[np.array(is_valid)]

        entries["checksum"] = compute_checksums(payloads)
        name = self.get_name(file_index)
        return RecordBlock(
            texts,
            [b""] * len(payloads) if self._is_in_place[file_index] else payloads,
            entries,
            progress.reject_records(name, rejections, entries["line"], self._options.skip_invalid),
        )

    def _decode_identities(self, payloads: list[bytes], file_index: int) -> list[bytes]:
        decoder = self._decoders[bool(self._is_json[file_index])]
        has_fields = self._files[file_index].format not in PLAIN_TEXT_FORMATS
        return self._rules.apply_rules(
            decoder.decode_identities(payloads, self._normalization),
            map(decoder.decode_row, payloads) if has_fields else None,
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
            path, line = self.get_name(entry["file_index"]), entry["line"]
            if not self._is_in_place[entry["file_index"]]:
                raise CorruptionError(
                    f"the cached copy of {path}:{line} fails its checksum; restart to rebuild it"
                )
            raise create_change_error(path, line)

        is_json = self._is_json[file_indexes].tolist()
        if len(set(is_json)) == 1:
            texts = self._decoders[is_json[0]].decode_texts(payloads)
        else:
            texts = [
                self._decoders[flag].decode_texts([data])[0]
                for flag, data in zip(is_json, payloads, strict=True)
            ]
        return FileBatch(texts, payloads, is_json, self._decoders)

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


def _may_have_new_records(file: SourceFile, read_file: SourceFile | None) -> bool:
    """A file that was only touched or copied keeps its length and its last bytes."""
    if read_file is None or file.byte_count != read_file.byte_count:
        return file.byte_count > 0
    return file.signature != read_file.signature and (
        read_file.tail_digest is None or add_tail_digest(file).tail_digest != read_file.tail_digest
    )
