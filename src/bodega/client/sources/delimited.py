"""CSV and TSV with a header row. Every value stays a string."""

import csv
import re
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import chain
from typing import BinaryIO, TextIO

from bodega.client.sources.identity import InvalidRecordError, find_field
from bodega.client.sources.options import SourceFormat, SourceOptions
from bodega.client.sources.payloads import MAX_RECORD_BYTES, OVERSIZED_REASON, PayloadBlock
from bodega.client.sources.streams import InvalidFileError, NumberedRow, encode_rows, open_text

_DELIMITERS = {SourceFormat.CSV: ",;\t|", SourceFormat.TSV: "\t,;|", SourceFormat.UNQUOTED_TSV: "\t"}
_CR_PLACEHOLDER = "\udc0d"  # A lone surrogate that decoding never produces.
_DELIMITER_DECLARATION = re.compile(r'"?sep=(.)"?[,;\t]*[\r\n]*')  # Excel's optional first line.
_MAX_HELD_ROWS = 1000
_UNQUOTED_HINT = "if quotation marks are text, pass --format tsv-unquoted"
_BACKSLASH_HINT = (
    "a quotation mark follows a backslash, as in Spark's and MySQL's output; write the file with doubled "
    "quotation marks instead (in Spark, escape='\"'), or as JSON Lines"
)


def read_delimited(
    stream: BinaryIO, options: SourceOptions, source_format: SourceFormat
) -> Iterator[PayloadBlock]:
    # The csv module has only a process-wide limit, 128 KiB by default.
    csv.field_size_limit(max(csv.field_size_limit(), MAX_RECORD_BYTES))
    lines = _LineReader(open_text(stream, options, newline=""))
    quoting = _QuotingEvidence()
    rows = _iter_rows(lines, options, source_format, quoting)
    return encode_rows(rows if options.format else quoting.check_rows(rows))


class _QuotingEvidence:
    """TSV exists with and without quoting. Without it, one text may start with a quotation mark and a later
    one end with it, and reading that as a quoted value would merge the rows between them.
    """

    def __init__(self) -> None:
        self.is_quoted = False
        self._ambiguous_line: int | None = None

    def observe_multiline_row(self, values: list[str], field_count: int, line: int) -> None:
        lines = "\t".join(values).split("\n")
        if not lines[0].count("\t") == lines[-1].count("\t") == field_count - 1:
            self.is_quoted, self._ambiguous_line = True, None
        elif self._ambiguous_line is None:
            self._ambiguous_line = line

    def check_rows(self, rows: Iterator[NumberedRow]) -> Iterator[NumberedRow]:
        """Hold back an ambiguous row until a later one shows that the file uses quoting."""
        held_rows: list[NumberedRow] = []
        for row in rows:
            if self.is_quoted:
                yield from chain(held_rows, [row], rows)
                return
            if self._ambiguous_line is None:
                yield row
            elif len(held_rows) < _MAX_HELD_ROWS:
                held_rows.append(row)
            else:
                break
        if self._ambiguous_line is not None:
            reason = f"a quoted value spans lines that also look like rows; {_UNQUOTED_HINT}"
            raise InvalidFileError(self._ambiguous_line, f"{reason}, and otherwise --format tsv")
        yield from held_rows


class _LineReader:
    """Unless the first line ends with a lone CR, a lone CR is text: pandas writes it without quotes.

    The csv module would end the row there, so it is given a placeholder.
    """

    def __init__(self, stream: TextIO) -> None:
        self._read_line = partial(stream.readline, MAX_RECORD_BYTES + 1)
        self.has_placeholder = False
        self.has_backslash_quote = False

    def __iter__(self) -> Iterator[str]:
        is_cr_text = False
        for line_number, line in enumerate(iter(self._read_line, ""), 1):
            if line_number == 1:
                is_cr_text = line[-1] != "\r"
            elif line[-1] == "\r" and is_cr_text:
                line = self._extend_line(line)
            if len(line) > MAX_RECORD_BYTES:  # Its truncated end may have opened or closed a quoted field.
                raise InvalidFileError(line_number, OVERSIZED_REASON)
            if "\\" in line and '\\"' in line:
                self.has_backslash_quote = True
            yield line

    def _extend_line(self, line: str) -> str:
        parts, length = [line], len(line)
        while parts[-1][-1] == "\r" and length <= MAX_RECORD_BYTES and (part := self._read_line()):
            parts.append(part)
            length += len(part)
        self.has_placeholder = True
        return "".join(parts[:-1]).replace("\r", _CR_PLACEHOLDER) + parts[-1]


def _iter_rows(
    line_reader: _LineReader, options: SourceOptions, source_format: SourceFormat, quoting: _QuotingEvidence
) -> Iterator[NumberedRow]:
    delimiters = _DELIMITERS[source_format]
    lines = iter(line_reader)
    preamble_count = 0
    for first_line in lines:
        header_line = first_line.removeprefix("\ufeff")
        if declaration := _DELIMITER_DECLARATION.fullmatch(header_line):
            delimiters = declaration[1]
        elif header_line.strip(delimiters + " \r\n"):
            break
        preamble_count += 1
    else:
        return
    line = preamble_count + 1
    is_quoted = source_format is not SourceFormat.UNQUOTED_TSV
    delimiter = _select_delimiter(header_line, delimiters, options.field_paths)
    is_padded = delimiter in header_line and header_line.count(delimiter) == header_line.count(
        delimiter + " "
    )
    reader = csv.reader(
        chain([header_line], lines),
        delimiter=delimiter,
        quoting=csv.QUOTE_MINIMAL if is_quoted else csv.QUOTE_NONE,
        skipinitialspace=is_padded,
        strict=True,
    )
    try:
        header = next(reader)
        paths_by_index = {_find_column(header, path): path for path in options.field_paths}
        text_index = next(iter(paths_by_index))
        field_names = [paths_by_index.get(index, name) for index, name in enumerate(header)]
        quoting.is_quoted = delimiter != "\t" or header_line.startswith('"')
        field_count = len(header)
        marked_header = ["\ufeff" + header[0], *header[1:]]
        header_texts = (header[text_index], marked_header[text_index])
        line = preamble_count + reader.line_num + 1
        for values in reader:
            if not quoting.is_quoted and preamble_count + reader.line_num > line:
                quoting.observe_multiline_row(values, field_count, line)
            if line_reader.has_placeholder:
                line_reader.has_placeholder = False
                values = [value.replace(_CR_PLACEHOLDER, "\r") for value in values]
            text = values[text_index] if len(values) == field_count else None
            if text and text not in header_texts and not text.isspace():
                # Passing `strict` costs 0.2 us per row, and the lengths are known to be equal.
                yield line, dict(zip(field_names, values))  # noqa: B905
            elif not values or (field_count > 1 and not "".join(values).strip()):
                pass  # A blank line, or a spreadsheet's empty row.
            elif text is None:
                reason = _describe_field_count(len(values), field_count, delimiter)
                yield line, f"{reason}; {_BACKSLASH_HINT}" if line_reader.has_backslash_quote else reason
            elif field_count > 1 and values in (header, marked_header):
                yield line, "the row repeats the header; pass concatenated files separately"
            else:
                yield line, dict(zip(field_names, values, strict=True))
            line = preamble_count + reader.line_num + 1
    except InvalidRecordError as error:
        raise InvalidFileError(line, f"the first row must be a header, but {error}") from None
    except csv.Error as error:
        hints = [_BACKSLASH_HINT] * line_reader.has_backslash_quote + [_UNQUOTED_HINT] * (delimiter == "\t")
        reason = "; ".join([f"invalid quoting or field size ({error})", *hints])
        raise InvalidFileError(line, reason) from None


def _find_column(header: list[str], path: str) -> int:
    name, rest = find_field(header, path)
    if rest is not None:
        raise InvalidRecordError(f"text_field={path!r} selects a part of column {name!r}, which is a string")
    return header.index(name)


def _select_delimiter(header_line: str, delimiters: str, paths: Sequence[str]) -> str:
    """Return the delimiter that makes each of `paths` a column, else the most frequent one."""
    for delimiter in delimiters:
        try:
            header = next(csv.reader([header_line], delimiter=delimiter, skipinitialspace=True))
            for path in paths:
                _find_column(header, path)
        except InvalidRecordError:
            continue
        return delimiter
    return max(delimiters, key=header_line.count)


def _describe_field_count(value_count: int, field_count: int, delimiter: str) -> str:
    return (
        f"the row has {value_count} fields, but the header has {field_count}; "
        f"a value that contains {delimiter!r} or a line break must be quoted"
    )
