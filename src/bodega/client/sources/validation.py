"""Refuses files and options that would be read without an error, but not as their owner means them."""

import codecs
import csv
import re
from collections.abc import Sequence
from typing import BinaryIO

from bodega.client.sources.discovery import EXTRACTION_REMEDY, SourceFile, get_extension_format
from bodega.client.sources.options import (
    COLUMNAR_FORMATS,
    DEFAULT_TEXT_FIELD,
    JSON_FORMATS,
    PLAIN_TEXT_FORMATS,
    SourceFormat,
    SourceOptions,
)
from bodega.client.sources.payloads import BLOCK_BYTES
from bodega.client.sources.recipe_rows import is_serialized_chat
from bodega.client.sources.records import RecordBlock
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
_MARKUP = re.compile(
    r"\s*(?:(?P<XML><\?xml\s)|(?P<HTML><!doctype html|<html(?:\s[^>]*)?>\s*<)|(?P<RTF>\{\\rtf1\\))",
    re.IGNORECASE,
)
_JSON_START = re.compile(r'\s*(?P<array>\[\s*)?\{\s*"[^"\r\n]*"\s*:')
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
    if options.format == SourceFormat.TEXT_LINES:
        _check_text_declaration(files)
    if not options.is_utf8 and files and all(file.format in COLUMNAR_FORMATS for file in files):
        raise InputError(f"{files[0].path} has format {files[0].format}, which is UTF-8; omit --encoding")


def _check_text_declaration(files: Sequence[SourceFile]) -> None:
    """Beside a .txt file, `--format text` may be meant for that file alone."""
    paths_by_format = {get_extension_format(file.path): file.path for file in files}
    paths_by_format.pop(None, None)
    if (text_path := paths_by_format.pop(SourceFormat.TEXT_LINES, None)) and paths_by_format:
        extension_format, path = paths_by_format.popitem()
        raise InputError(
            f"--format text applies to every file, so it would read the markup of {path} as records, "
            f"although its extension means {extension_format}; pass {text_path} and the other text files in "
            f"a command of their own, or, if its whole lines are records, give {path} the extension .txt"
        )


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
    if options.format == SourceFormat.TEXT_FILE:
        return
    text = prefix[:PREFIX_BYTES].decode(options.encoding, "replace").removeprefix("\ufeff")
    if markup := _MARKUP.match(text):
        raise InvalidFileError(1, f"the file is {markup.lastgroup}; {EXTRACTION_REMEDY}")
    lines = _LINE_END.split(text)
    if "\0" in (text[:2] if source_file.format in JSON_FORMATS else lines[0]):
        raise InvalidFileError(1, NUL_REASON)
    if source_file.format in PLAIN_TEXT_FORMATS and options.format is None:
        complete_lines = lines[:-1] if len(prefix) >= PREFIX_BYTES else lines
        if likely_format := _find_table_format(text, complete_lines, options):
            unit = "whole lines" if source_file.format is SourceFormat.TEXT_LINES else "it whole"
            raise InvalidFileError(
                1,
                f"the file has the extension of plain text, but starts like {likely_format}; pass "
                f"--format {likely_format} to read its text field, or --format {source_file.format} to read "
                f"{unit}",
            )


def check_declared_encoding(stream: BinaryIO, options: SourceOptions) -> None:
    """`encoding` applies to every file, and most legacy encodings decode UTF-8 without an error."""
    decoder, is_ascii = codecs.getincrementaldecoder("utf-8")(), True
    try:
        while data := stream.read(BLOCK_BYTES):
            is_ascii &= decoder.decode(data).isascii()
    except UnicodeDecodeError:
        return
    if not is_ascii:
        raise InvalidFileError(
            1,
            f"the file is valid UTF-8, but encoding={options.encoding!r} applies to every file; pass it in a "
            "command without --encoding. If it does have that encoding, first convert it, as with "
            f"`iconv -f {options.encoding} -t utf-8`",
        )


def check_first_records(block: RecordBlock, source_file: SourceFile, options: SourceOptions) -> None:
    """Refuse chats that a typed format stores as strings. The field `text` may hold any source code."""
    if (
        source_file.format in (*JSON_FORMATS, *COLUMNAR_FORMATS)
        and not source_file.is_dialect_declared
        and options.field_paths != (DEFAULT_TEXT_FIELD,)
        and all(is_serialized_chat(text.decode(errors="replace")) for text in block.texts)
    ):
        name = source_file.format
        raise InputError(
            f"{source_file.path}:{block.entries['line'][0]}: text_field={options.field_paths[0]!r} has "
            "lists of messages as strings, which do not match those lists in other files; write the parsed "
            f"values, or, if they are texts, pass --format {name} for a file named *.{name}"
        )


def _find_table_format(text: str, complete_lines: list[str], options: SourceOptions) -> SourceFormat | None:
    """`text` is the file's prefix, which may end within a line."""
    if json_start := _JSON_START.match(text):
        return SourceFormat.JSON if json_start["array"] else SourceFormat.JSON_LINES
    lines = [line for line in complete_lines if line.strip()]
    if not lines or not _LINE_END.search(text.strip()):
        return None
    for delimiter in "\t,;|":
        header = [name.strip().casefold() for name in next(csv.reader(lines[:1], delimiter=delimiter))]
        if options.field_paths[0].strip().casefold() in header:
            return SourceFormat.TSV if delimiter == "\t" else SourceFormat.CSV
    tab_counts = {line.strip().count("\t") for line in lines}
    return SourceFormat.TSV if len(lines) > 1 and len(tab_counts) == 1 and 0 not in tab_counts else None
