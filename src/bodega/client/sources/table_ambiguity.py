"""Finds the ways in which a CSV or TSV file could mean other records than those that the csv module reads.

Such a file does not say whether its writer quotes values, escapes them with backslashes, or had typed
columns. Each check below reads rows until one of them settles its question.
"""

import re
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from bodega.client.sources.identity import format_scalar

UNQUOTED_HINT = (
    "if quotation marks are text, pass --format tsv-unquoted, which takes any delimiter, in a command "
    "without tables that quote their values"
)

# Databases write these delimiters without quoting by default. With the others, RFC 4180 is the convention.
_DUMP_DELIMITERS = "\t|"
_OPTIONAL_QUOTING_TRIGGERS = frozenset(", ")  # Excel quotes a value with a comma, sqlite3 one with a space.
_ESCAPE = re.compile(r"\\[\\nrtbfvN0|\t\n]")
_BOOLEANS = {"true": True, "false": False}
_NUMBER = re.compile(r"-?(?:0|[1-9][0-9]*)(?P<fraction>(?:\.[0-9]+)?(?:[eE][-+]?[0-9]+)?)")
_OBJECT_LIST = re.compile(r"""\[\s*\{\s*["']""")  # Its start, in JSON or Python source.
_MISSING_LISTS = frozenset({"", "[]", "None", "null", "NULL", "NA", "nan", "NaN"})


class Dialect(NamedTuple):
    delimiter: str
    is_quoted: bool
    is_padded: bool  # Spaces after a delimiter are ignored.


class TableRow(NamedTuple):
    line: int
    values: list[str]
    source_lines: list[str]


class Ambiguity(NamedTuple):
    line: int
    description: str


def find_ambiguities(
    header: TableRow, rows: Iterable[TableRow], dialect: Dialect, selected_names: Mapping[int, str]
) -> list[Ambiguity]:
    """`selected_names` has the columns of `text_field` by index."""
    quoting = _QuotingCheck(header, dialect)
    escapes = _EscapeCheck(is_settled=dialect.delimiter not in _DUMP_DELIMITERS)
    scalars = _ScalarCheck(selected_names if len(selected_names) > 1 else {})
    lists = _ObjectListCheck(selected_names)
    for row in rows:
        if not quoting.is_settled:
            quoting.observe_row(row)
            escapes.observe_row(row)
        elif not scalars.typed_names and not lists.candidate_names:
            break
        if len(row.values) == len(header.values) and row.values != header.values:
            scalars.observe_row(row)
            lists.observe_row(row)
    # A writer that quotes values has no need for escapes.
    ambiguities = [] if quoting.is_settled else [quoting.get_ambiguity(), escapes.ambiguity]
    return sorted(filter(None, [*ambiguities, *scalars.ambiguities.values(), *lists.ambiguities.values()]))


def has_quoting_writer(header: TableRow, rows: Iterable[TableRow], dialect: Dialect) -> bool:
    """Whether the table has a quoted header, a doubled quotation mark, or a value that needs its quoting."""
    quoting = _QuotingCheck(header, dialect)
    for row in rows:
        quoting.observe_row(row)
        if quoting.is_settled:
            break
    return quoting.is_settled


class _QuotingCheck:
    """Without quoting, a text may be one whole quotation, or open one that a later row closes."""

    def __init__(self, header: TableRow, dialect: Dialect) -> None:
        self._dialect = dialect
        self._field_count = len(header.values)
        self._is_dump = dialect.delimiter in _DUMP_DELIMITERS
        self.is_settled = dialect.is_quoted and any(self._iter_quoted_flags(header))
        self._has_bare_quote = False  # In an unquoted value, which no quoting writer produces.
        self._has_malformed_row = False
        self._has_necessary_quoting = False
        self._row_count = 0
        self._always_quoted_indexes = set(range(self._field_count))
        self._quoting_triggers = set(_OPTIONAL_QUOTING_TRIGGERS)  # Those that no unquoted value has.
        self._merged_lines: dict[int, int] = {}  # First line by column index.
        self._stripped_lines: dict[tuple[int, frozenset[str]], int] = {}  # And by the value's triggers.

    def _iter_quoted_flags(self, row: TableRow) -> Iterator[bool]:
        source, offset = "".join(row.source_lines), 0
        for value in row.values:
            while self._dialect.is_padded and source.startswith(" ", offset):
                offset += 1
            is_quoted = source.startswith('"', offset)
            offset += len(value) + 1 + (value.count('"') + 2 if is_quoted else 0)
            yield is_quoted

    def observe_row(self, row: TableRow) -> None:
        if not self._dialect.is_quoted:
            return
        if len(row.values) != self._field_count:
            self._has_malformed_row |= bool("".join(row.values).strip())
            if len(row.source_lines) > 1 and self._are_lines_rows(row.source_lines):
                self._merged_lines.setdefault(-1, row.line)  # The quotation ends in another column.
            return
        self._row_count += 1
        if '"' not in row.source_lines[0]:
            self._observe_unquoted_values(row.values)
            return
        flags = list(self._iter_quoted_flags(row))
        self._observe_unquoted_values(
            ["" if flags[index] else value for index, value in enumerate(row.values)]
        )
        quoted_values = {index: value for index, value in enumerate(row.values) if flags[index]}
        if not quoted_values:
            return
        is_regular = not (self._has_bare_quote or self._has_malformed_row)
        if not self._are_lines_rows(row.source_lines):
            self._has_necessary_quoting, self.is_settled = True, is_regular
        elif is_regular and self._field_count == 1 and _shows_quoting_writer(row, self._dialect.delimiter):
            self.is_settled = True
        elif len(row.source_lines) > 1:
            for index in quoted_values:
                self._merged_lines.setdefault(index, row.line)
        elif is_regular and '"' in "".join(quoted_values.values()):
            self.is_settled = True  # The writer has doubled a quotation mark.
        else:
            for index, value in quoted_values.items():
                if value and value == value.strip():  # Many writers quote the other values.
                    triggers = _OPTIONAL_QUOTING_TRIGGERS.intersection(value)
                    self._stripped_lines.setdefault((index, triggers), row.line)

    def _observe_unquoted_values(self, values: list[str]) -> None:
        text = "".join(values)
        self._has_bare_quote |= '"' in text
        if self._always_quoted_indexes:
            self._always_quoted_indexes = {
                index for index in self._always_quoted_indexes if not values[index]
            }
        if self._quoting_triggers:
            self._quoting_triggers = {trigger for trigger in self._quoting_triggers if trigger not in text}

    def _are_lines_rows(self, lines: list[str]) -> bool:
        """A majority suffices, since an unquoted text may contain the delimiter."""
        counts = [line.count(self._dialect.delimiter) for line in lines if line.strip("\r\n")]
        return 2 * counts.count(self._field_count - 1) > len(counts)

    def get_ambiguity(self) -> Ambiguity | None:
        def is_column_quoted(index: int) -> bool:
            return index in self._always_quoted_indexes and not self._has_bare_quote

        for index, line in self._merged_lines.items():
            if not (is_column_quoted(index) and self._row_count > 1):
                return Ambiguity(
                    line, f"a quoted value spans lines that also look like rows; {UNQUOTED_HINT}"
                )
        if self._has_necessary_quoting and not (self._is_dump and self._has_bare_quote):
            return None
        for (index, triggers), line in self._stripped_lines.items():
            is_explained = not self._is_dump or is_column_quoted(index) or triggers & self._quoting_triggers
            if self._has_bare_quote or not is_explained:
                reason = "a value is in quotation marks, but similar values are not quoted"
                return Ambiguity(line, f"{reason}; {UNQUOTED_HINT}")
        return None


def _shows_quoting_writer(row: TableRow, delimiter: str) -> bool:
    """Any line of a text looks like a row of one column, so a value of several lines needs other evidence.

    That is a doubled quotation mark, a delimiter that needs the quoting, or a line break that differs from
    the row's terminator.
    """
    if delimiter in _DUMP_DELIMITERS:
        return False
    is_crlf = {line.endswith("\r\n") for line in row.source_lines if line.endswith("\n")}
    return '"' in row.values[0] or delimiter in row.values[0] or len(is_crlf) > 1


class _EscapeCheck:
    """PostgreSQL, MySQL and jq write a line break as `\\n`. Any other backslash shows that they did not."""

    def __init__(self, *, is_settled: bool) -> None:
        self.ambiguity: Ambiguity | None = None
        self._is_settled = is_settled

    def observe_row(self, row: TableRow) -> None:
        if self._is_settled or "\\" not in (source := "".join(row.source_lines)):
            return
        if "\\" in _ESCAPE.sub("", source):
            self._is_settled, self.ambiguity = True, None
        elif self.ambiguity is None:
            self.ambiguity = Ambiguity(
                row.line,
                "every backslash in the file could start an escape such as \\n; "
                "if they are escapes, export the table as JSON Lines or quoted CSV",
            )


class _ScalarCheck:
    """Among several fields, the string "4.0" and the number 4.0 make different records."""

    def __init__(self, selected_names: Mapping[int, str]) -> None:
        self.typed_names = dict(selected_names)  # The columns that have had only numbers and booleans.
        self.ambiguities: dict[int, Ambiguity] = {}

    def observe_row(self, row: TableRow) -> None:
        for index, name in list(self.typed_names.items()):
            value = row.values[index].strip()
            if (canonical_value := _canonicalize_scalar(value)) is None:
                del self.typed_names[index]
                self.ambiguities.pop(index, None)
            elif canonical_value != value and index not in self.ambiguities:
                self.ambiguities[index] = Ambiguity(
                    row.line,
                    f"column {name!r} has only numbers or booleans, and the string {value[:40]!r} does not "
                    f"match that value in other formats; if they are not strings, write it as "
                    f"{canonical_value[:40]!r}, or export the table as JSON Lines or Parquet",
                )


class _ObjectListCheck:
    """A table holds a conversation only as its serialization, which is another record."""

    def __init__(self, selected_names: Mapping[int, str]) -> None:
        self.candidate_names = dict(selected_names)  # The columns that have had no other text.
        self.ambiguities: dict[int, Ambiguity] = {}

    def observe_row(self, row: TableRow) -> None:
        for index, name in list(self.candidate_names.items()):
            if (value := row.values[index].strip()) in _MISSING_LISTS:
                continue
            if not _OBJECT_LIST.match(value):
                del self.candidate_names[index]
                self.ambiguities.pop(index, None)
            elif index not in self.ambiguities:
                self.ambiguities[index] = Ambiguity(
                    row.line,
                    f"column {name!r} has only serialized lists of objects, such as {value[:40]!r}, which do "
                    "not match those lists in other formats; if they are conversations or other structured "
                    "values, parse each one, and write the parsed values as JSON Lines or Parquet",
                )


def _canonicalize_scalar(value: str) -> str | None:
    """Return the identity of the null, boolean or number that `value` spells, or None for other text."""
    if value in ("", "nan", "NaN"):
        return ""
    if value in ("NA", "NULL"):  # Missing values of R and SQL. They are common as strings too.
        return value
    if value.lower() in _BOOLEANS:
        return format_scalar(_BOOLEANS[value.lower()])
    if number := _NUMBER.fullmatch(value):
        return format_scalar(float(value)) if number["fraction"] else value
    return None
