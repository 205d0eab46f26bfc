"""CSV and TSV with a header row. Every value stays a string."""

import contextlib
import csv
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain, tee
from typing import Any, TextIO

from bodega.client.sources.appended_parts import HeaderDetector
from bodega.client.sources.byte_order_marks import (
    BYTE_ORDER_MARK,
    IGNORED_MARK_IDENTITY_VERSION,
    MARK_REMOVAL_IDENTITY_VERSION,
    RETAINED_MARK_REASON,
    UTF8_PART_REASON,
    describe_inner_mark,
    describe_leading_mark,
    list_misread_marks,
)
from bodega.client.sources.file_content import FileContent
from bodega.client.sources.identity import InvalidRecordError, find_field
from bodega.client.sources.options import SourceFormat, SourceOptions
from bodega.client.sources.payloads import (
    MAX_RECORD_BYTES,
    OVERSIZED_REASON,
    PayloadBlock,
)
from bodega.client.sources.streams import (
    NUL_REASON,
    InvalidFileError,
    NumberedRow,
    encode_rows,
    open_text,
    rename_repeated_columns,
)
from bodega.client.sources.table_ambiguity import (
    UNQUOTED_HINT,
    Ambiguity,
    Dialect,
    TableRow,
    find_ambiguities,
    has_quoting_writer,
)

_DELIMITERS = {SourceFormat.CSV: ",;\t|", SourceFormat.TSV: "\t,;|", SourceFormat.UNQUOTED_TSV: "\t,;|"}
_CR_PLACEHOLDER = "\udc0d"  # A lone surrogate that decoding never produces.
_DELIMITER_DECLARATION = re.compile(r'"?sep=(.)"?[,;\t]*[\r\n]*')  # Excel's optional first line.
_BACKSLASH_HINT = (
    "a quotation mark follows a backslash, as in Spark's and MySQL's output; write the file with doubled "
    "quotation marks instead (in Spark, escape='\"'), or as JSON Lines"
)


def read_delimited(
    content: FileContent, options: SourceOptions, identity_version: int
) -> Iterator[PayloadBlock]:
    # The csv module has only a process-wide limit, 128 KiB by default.
    csv.field_size_limit(max(csv.field_size_limit(), MAX_RECORD_BYTES))
    return encode_rows(_TableReader(content, options).iter_records(identity_version))


class _LineReader:
    """Unless the header ends with a lone CR, a lone CR is text: pandas writes it without quotes.

    The csv module would end the row there, so it is given a placeholder.
    Byte-order marks are removed from the first line of a row. Inside a quoted value they are text.
    """

    def __init__(self, stream: TextIO, is_last_line_cut: Callable[[], bool]) -> None:
        self._is_last_line_cut = is_last_line_cut
        self._read_line = partial(stream.readline, MAX_RECORD_BYTES + 1)
        self._misread_marks = list_misread_marks(stream.encoding)
        self.has_placeholder = False
        self.has_backslash_quote = False
        self.has_quote_or_backslash = False
        self.has_object_list = False
        self.is_exhausted = False
        self.row_line_number = 1  # Where the next row starts. The caller advances it.
        self.header_line_number = 1
        self.marked_line_number = 0  # Of the last row that followed a byte-order mark.
        self.inner_mark_line = ""  # The last line with a mark after its start. The caller resets it.

    def __iter__(self) -> Iterator[str]:
        is_cr_text = False
        for line_number, line in enumerate(iter(self._read_line, ""), 1):
            if line_number == 1 or line_number > self.row_line_number == self.header_line_number:
                is_cr_text = line[-1] != "\r"
            elif line[-1] == "\r" and is_cr_text:
                line = self._extend_line(line)
            if len(line) > MAX_RECORD_BYTES:  # Its truncated end may have opened or closed a quoted field.
                raise InvalidFileError(line_number, OVERSIZED_REASON)
            if line[-1] != "\n" and (is_cr_text or line[-1] != "\r") and self._is_last_line_cut():
                break
            if line[0] == BYTE_ORDER_MARK and line_number == self.row_line_number:
                line, self.marked_line_number = line.lstrip(BYTE_ORDER_MARK), line_number
            elif self._misread_marks and line.startswith(self._misread_marks):
                raise InvalidFileError(line_number, UTF8_PART_REASON)
            if "\0" in line:
                raise InvalidFileError(line_number, NUL_REASON)
            if BYTE_ORDER_MARK in line:
                self.inner_mark_line = line
            if '"' in line or "\\" in line:
                self.has_quote_or_backslash = True
                if "\\" in line and '\\"' in line:
                    self.has_backslash_quote = True
            elif "[{" in line:
                self.has_object_list = True
            yield line
        self.is_exhausted = True

    def _extend_line(self, line: str) -> str:
        parts, length = [line], len(line)
        while parts[-1][-1] == "\r" and length <= MAX_RECORD_BYTES and (part := self._read_line()):
            parts.append(part)
            length += len(part)
        self.has_placeholder = True
        return "".join(parts[:-1]).replace("\r", _CR_PLACEHOLDER) + parts[-1]


class _TableReader:
    """One pass over a table. The constructor reads up to its header."""

    def __init__(self, content: FileContent, options: SourceOptions, *, is_lookahead: bool = False) -> None:
        self._content = content
        self._options = options
        stream = open_text(content.open_stream(is_lookahead=is_lookahead), options, newline="")
        self._line_reader = _LineReader(stream, lambda: content.is_last_line_cut(options))
        self._lines = iter(self._line_reader)
        self._paths_by_index: dict[int, str] = {}
        source_format = content.source_file.format
        delimiters, header_line = _DELIMITERS[source_format], ""
        for header_line in self._lines:
            if declaration := _DELIMITER_DECLARATION.fullmatch(header_line):
                delimiters = declaration[1]
            elif header_line.strip(delimiters + " \r\n"):
                self._lines = chain([header_line], self._lines)
                break
            self._line_reader.row_line_number += 1
        self._line_reader.header_line_number = self._line_reader.row_line_number
        delimiter = self._select_delimiter(header_line, delimiters)
        is_padded = 0 < header_line.count(delimiter) == header_line.count(delimiter + " ")
        self._dialect = Dialect(delimiter, source_format is not SourceFormat.UNQUOTED_TSV, is_padded)

    def _select_delimiter(self, header_line: str, delimiters: str) -> str:
        """Return the delimiter that makes each selected field a column, else the most frequent one."""
        paths = self._options.field_paths
        for delimiter in delimiters:
            if _has_columns([header_line], delimiter, paths):
                return delimiter
        for delimiter in delimiters:  # A quoted name may continue on further lines.
            self._lines, header_lines = tee(self._lines)
            if _has_columns(header_lines, delimiter, paths):
                return delimiter
        return max(delimiters, key=header_line.count)

    def _create_reader(self, lines: Iterator[str]) -> Any:
        return csv.reader(
            lines,
            delimiter=self._dialect.delimiter,
            quoting=csv.QUOTE_MINIMAL if self._dialect.is_quoted else csv.QUOTE_NONE,
            skipinitialspace=self._dialect.is_padded,
            strict=True,
        )

    def iter_records(self, identity_version: int) -> Iterator[NumberedRow]:
        line_reader, paths = self._line_reader, self._options.field_paths
        reader = self._create_reader(self._lines)
        line = first_line = line_reader.row_line_number
        try:
            if (header := next(reader, None)) is None:
                return
            paths_by_index = self._paths_by_index = {_find_column(header, path): path for path in paths}
            text_index = next(iter(paths_by_index))
            field_names = rename_repeated_columns(
                [paths_by_index.get(index, name) for index, name in enumerate(header)]
            )
            field_count = len(header)
            line = line_reader.row_line_number = first_line + reader.line_num
            is_checked, has_several_fields = self._content.source_file.is_dialect_declared, len(paths) > 1
            headers = HeaderDetector(
                header,
                text_index,
                None if is_checked else self._describe_declaration(),
                lambda: self._read_ahead(self._dialect),
            )
            max_name_length = max(HeaderDetector.MAX_NAME_LENGTH, *map(len, header))
            marked_row_reason = self._describe_marked_row(identity_version)
            may_be_quoted = self._content.source_file.has_siblings and not self._dialect.is_quoted
            for values in reader:
                if may_be_quoted and line_reader.has_quote_or_backslash:
                    self._check_unquoted(line)
                    may_be_quoted = False
                # The rows before this condition holds are the same in every dialect.
                if not is_checked and (
                    line_reader.has_quote_or_backslash or line_reader.has_object_list or has_several_fields
                ):
                    self._check_ambiguities()
                    is_checked = True
                if line_reader.has_placeholder:
                    line_reader.has_placeholder = False
                    values = [value.replace(_CR_PLACEHOLDER, "\r") for value in values]
                if line_reader.inner_mark_line:
                    self._check_inner_mark(line, values, field_count, headers)
                text = values[text_index] if len(values) == field_count else None
                follows_mark = line == line_reader.marked_line_number
                if (
                    text
                    and not follows_mark
                    and not text.isspace()
                    and (len(text) > max_name_length or not _may_start_part(values, headers.text_name))
                ):
                    # Passing `strict` costs 0.2 us per row, and the lengths are known to be equal.
                    yield line, dict(zip(field_names, values))  # noqa: B905
                elif not values or (field_count > 1 and not "".join(values).strip()):
                    pass  # A blank line, or a spreadsheet's empty row.
                elif reason := headers.check_row(line, values, follows_mark=follows_mark):
                    yield line, reason
                elif _DELIMITER_DECLARATION.fullmatch(self._dialect.delimiter.join(values)):
                    yield line, "the row is the `sep=` line of an appended table"
                elif text is None:
                    reason = _describe_field_count(len(values), field_count, self._dialect.delimiter)
                    yield line, f"{reason}; {_BACKSLASH_HINT}" if line_reader.has_backslash_quote else reason
                elif follows_mark and marked_row_reason:
                    yield line, marked_row_reason
                else:
                    yield line, dict(zip(field_names, values, strict=True))
                line = line_reader.row_line_number = first_line + reader.line_num
        except InvalidRecordError as error:
            raise InvalidFileError(line, f"the first row must be a header, but {error}") from None
        except csv.Error as error:
            self._raise_unless_growing(line, error)

    def _check_unquoted(self, line: int) -> None:
        rows = self._read_ahead(dialect := self._dialect._replace(is_quoted=True))
        try:
            is_quoted = (header := next(rows, None)) is not None and has_quoting_writer(header, rows, dialect)
        except InvalidFileError:
            return  # Its quoting is invalid, so the marks are text.
        if is_quoted:
            raise InvalidFileError(
                line,
                "--format tsv-unquoted applies to every file, but this table quotes its values; pass it in a "
                "command of its own, with that option only if its quotation marks are text",
            )

    def _describe_marked_row(self, identity_version: int) -> str | None:
        """Return the reason to reject a record that follows a mark, if the mark could affect its tag."""
        if 0 not in self._paths_by_index or identity_version == IGNORED_MARK_IDENTITY_VERSION:
            return None
        if identity_version < MARK_REMOVAL_IDENTITY_VERSION:
            return RETAINED_MARK_REASON
        is_declared = self._content.source_file.is_dialect_declared
        return None if is_declared else describe_leading_mark(self._describe_declaration())

    def _check_inner_mark(
        self, line: int, values: list[str], field_count: int, headers: HeaderDetector
    ) -> None:
        """Refuse a row that may join the last row of one part, without a line break, to the next part."""
        source_line, self._line_reader.inner_mark_line = self._line_reader.inner_mark_line, ""
        if not any(BYTE_ORDER_MARK in value for value in values):
            return
        if len(values) > field_count:  # Skipping the row must not skip a header that reorders the columns.
            if headers.has_column_name(",".join(values).partition(BYTE_ORDER_MARK)[2]):
                raise InvalidFileError(line, describe_inner_mark(None))
            return
        is_unquoted_row = values == [source_line.rstrip("\r\n")]
        is_ambiguous = is_unquoted_row or source_line.endswith(BYTE_ORDER_MARK)
        if is_ambiguous and not self._content.source_file.is_dialect_declared:
            raise InvalidFileError(line, describe_inner_mark(self._describe_declaration()))

    def _iter_table_rows(self) -> Iterator[TableRow]:
        """Yield the header and each row, with the lines that they were parsed from."""
        source_lines: list[str] = []

        def record_line(text: str) -> str:
            source_lines.append(text)
            return text

        line = self._line_reader.row_line_number
        try:
            for values in self._create_reader(map(record_line, self._lines)):
                yield TableRow(line, values, source_lines)
                line = self._line_reader.row_line_number = line + len(source_lines)
                source_lines = []
        except csv.Error as error:
            self._raise_unless_growing(line, error)

    def _raise_unless_growing(self, line: int, error: csv.Error) -> None:
        if self._line_reader.is_exhausted and self._content.has_grown():
            return  # The last row was being written when the run started.
        reasons = [f"invalid quoting or field size ({error})"]
        if self._line_reader.has_backslash_quote:
            reasons.append(_BACKSLASH_HINT)
        if self._dialect.is_quoted:  # Following this hint would also settle the other ambiguities.
            ambiguities = self._find_ambiguities(self._dialect._replace(is_quoted=False))
            reasons += [UNQUOTED_HINT, *(f"also, {ambiguity.description}" for ambiguity in ambiguities)]
        raise InvalidFileError(line, "; ".join(reasons)) from None

    def _read_ahead(self, dialect: Dialect) -> Iterator[TableRow]:
        lookahead = _TableReader(self._content, self._options, is_lookahead=True)
        lookahead._dialect, lookahead._paths_by_index = dialect, self._paths_by_index
        return lookahead._iter_table_rows()

    def _find_ambiguities(self, dialect: Dialect) -> list[Ambiguity]:
        rows = self._read_ahead(dialect)
        if (header := next(rows, None)) is None:
            raise InvalidFileError(1, "the file was emptied while it was read")
        return find_ambiguities(header, rows, dialect, self._paths_by_index)

    def _check_ambiguities(self) -> None:
        """Name all of them at once, since declaring the format settles all of them."""
        if not (ambiguities := self._find_ambiguities(self._dialect)):
            return
        reasons = "; also, ".join(ambiguity.description for ambiguity in ambiguities)
        raise InvalidFileError(ambiguities[0].line, f"{reasons}; otherwise {self._describe_declaration()}")

    def _describe_declaration(self) -> str:
        source_format = self._content.source_file.format
        extension = "csv" if source_format is SourceFormat.CSV else "tsv"
        renaming = f"give the file the extension .{extension} and " if self._options.format else ""
        return f"{renaming}pass --format {source_format}"


def _may_start_part(values: list[str], text_name: str) -> bool:
    """A cheap test that passes every `sep=` line, and every header of identifiers or with `text_name`."""
    row = "".join(values)
    return text_name in row.casefold() or "sep=" in row or row.isidentifier()


def _find_column(header: list[str], path: str) -> int:
    name, rest = find_field(header, path)
    if rest is not None:
        raise InvalidRecordError(f"text_field={path!r} selects a part of column {name!r}, which is a string")
    return header.index(name)


def _has_columns(lines: Iterable[str], delimiter: str, paths: Sequence[str]) -> bool:
    with contextlib.suppress(InvalidRecordError, csv.Error):
        header = next(csv.reader(lines, delimiter=delimiter, skipinitialspace=True), [])
        return all(_find_column(header, path) >= 0 for path in paths)
    return False


def _describe_field_count(value_count: int, field_count: int, delimiter: str) -> str:
    return (
        f"the row has {value_count} fields, but the header has {field_count}; "
        f"a value that contains {delimiter!r} or a line break must be quoted"
    )
