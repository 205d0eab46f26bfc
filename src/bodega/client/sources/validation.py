"""Refuses files and options that would be read without an error, but not as their owner means them."""

import codecs
import csv
import json
import re
from collections.abc import Sequence

from bodega.client.sources.discovery import EXTRACTION_REMEDY, SourceFile
from bodega.client.sources.options import (
    COLUMNAR_FORMATS,
    DEFAULT_TEXT_FIELD,
    JSON_FORMATS,
    PLAIN_TEXT_FORMATS,
    SourceFormat,
    SourceOptions,
)
from bodega.client.sources.streams import NUL_REASON, InvalidFileError
from bodega.protocol.errors import InputError

PREFIX_BYTES = 4096

# Each mark with the codecs that decode it.
_BYTE_ORDER_MARKS = (
    (codecs.BOM_UTF8, ("utf-8", "utf-8-sig")),
    (codecs.BOM_UTF32_LE, ("utf-32", "utf-32-le")),
    (codecs.BOM_UTF32_BE, ("utf-32", "utf-32-be")),
    (codecs.BOM_UTF16_LE, ("utf-16", "utf-16-le")),
    (codecs.BOM_UTF16_BE, ("utf-16", "utf-16-be")),
)
_PLACEHOLDERS = (
    (re.compile(rb"version https://git-lfs\.github\.com/spec/"), "Git LFS", "git lfs pull"),
    (re.compile(rb"/annex/objects/"), "git-annex", "git annex get"),
)
_ARCHIVE = re.compile(rb"PK\x03\x04|.{257}ustar(\x00|  \x00)", re.DOTALL)
_DOCUMENT = re.compile(rb"(?P<WARC>WARC/\d\.\d+\r?\n)|(?P<PDF>%PDF-\d)")
_MARKUP = re.compile(r"\s*(?:(?P<XML><\?xml\s)|(?P<HTML><!doctype html))", re.IGNORECASE)
_LINE_END = re.compile("\r\n?|\n")


def check_options(files: Sequence[SourceFile], options: SourceOptions) -> None:
    """Raise for an option that would have no effect."""
    text_files = [file for file in files if file.format in PLAIN_TEXT_FORMATS]
    is_field_ignored = len(options.field_paths) > 1 or (
        len(text_files) == len(files) and not options.is_field_from_recipe
    )
    if options.field_paths != (DEFAULT_TEXT_FIELD,) and text_files and is_field_ignored:
        advice = "omit --text-field"
        if options.is_field_from_recipe:
            advice = f"pass --text-field text in place of the recipe's {list(options.field_paths)}"
        raise InputError(
            f"{text_files[0].path} is read as format {text_files[0].format}, which has no fields; "
            f"{advice}, or pass --format csv, tsv or jsonl if the file is a table"
        )
    if not options.is_utf8 and files and all(file.format in COLUMNAR_FORMATS for file in files):
        raise InputError(f"{files[0].path} has format {files[0].format}, which is UTF-8; omit --encoding")


def check_stored_prefix(prefix: bytes, source_file: SourceFile, options: SourceOptions) -> None:
    """Check the first bytes of a file as it is stored."""
    for pattern, tool, command in _PLACEHOLDERS:
        if pattern.match(prefix):
            raise InvalidFileError(1, f"the file is a {tool} pointer, not the data; run `{command}`")
    if not source_file.compression and source_file.format not in COLUMNAR_FORMATS:
        check_content_prefix(prefix, source_file, options)


def check_content_prefix(prefix: bytes, source_file: SourceFile, options: SourceOptions) -> None:
    """Check the first bytes of a sequential format, after decompression."""
    if _ARCHIVE.match(prefix):
        raise InvalidFileError(1, "the file is a tar or zip archive; extract it and pass its directory")
    if document := _DOCUMENT.match(prefix):
        raise InvalidFileError(1, f"the file is {document.lastgroup}; {EXTRACTION_REMEDY}")
    encodings = next((names for mark, names in _BYTE_ORDER_MARKS if prefix.startswith(mark)), None)
    if encodings and codecs.lookup(options.encoding).name not in encodings:
        raise InvalidFileError(
            1,
            f"the byte-order mark contradicts encoding={options.encoding!r}; pass --encoding {encodings[0]}",
        )
    if source_file.format is SourceFormat.TEXT_FILE:
        return
    text = prefix[:PREFIX_BYTES].decode(options.encoding, "replace").removeprefix("\ufeff")
    if markup := _MARKUP.match(text):
        raise InvalidFileError(1, f"the file is {markup.lastgroup}; {EXTRACTION_REMEDY}")
    lines = _LINE_END.split(text)
    if "\0" in (text[:2] if source_file.format in JSON_FORMATS else lines[0]):
        raise InvalidFileError(1, NUL_REASON)
    if source_file.format is SourceFormat.TEXT_LINES and options.format is None:
        complete_lines = lines[:-1] if len(prefix) >= PREFIX_BYTES else lines
        if likely_format := _find_table_format([line for line in complete_lines if line.strip()], options):
            raise InvalidFileError(
                1,
                f"the file has the extension of plain text, but starts like {likely_format}; pass "
                f"--format {likely_format} to read its text field, or --format text to read whole lines",
            )


def _find_table_format(lines: list[str], options: SourceOptions) -> SourceFormat | None:
    if not lines:
        return None
    try:
        if isinstance(json.loads(lines[0]), dict):
            return SourceFormat.JSON_LINES
    except (ValueError, RecursionError):
        pass
    if len(lines) < 2:
        return None
    for delimiter in "\t,;|":
        header = [name.strip().casefold() for name in next(csv.reader(lines[:1], delimiter=delimiter))]
        if options.field_paths[0].strip().casefold() in header:
            return SourceFormat.TSV if delimiter == "\t" else SourceFormat.CSV
    tab_counts = {line.strip().count("\t") for line in lines}
    return SourceFormat.TSV if len(tab_counts) == 1 and 0 not in tab_counts else None
