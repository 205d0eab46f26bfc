"""Recognizes the header of a table that has been appended to another."""

import itertools
import re
from collections.abc import Callable, Iterable, Sequence

from bodega.client.sources.byte_order_marks import BYTE_ORDER_MARK, SEPARATE_FILES_HINT
from bodega.client.sources.streams import InvalidFileError
from bodega.client.sources.table_ambiguity import TableRow

_DELIMITER = re.compile(r"[,;\t|]")
_NUMBER = re.compile(r"\d[\d.,:/ TZ+-]*")  # Or a date and time.
# A second header that lacks the selected column probably has one of these names instead.
_TEXT_COLUMN_NAME = re.compile(
    r"(\w+_)?(abstract|answer|article|body|caption|comment|completion|content|description|doc|document|input"
    r"|instruction|line|message|output|paragraph|passage|prompt|question|response|review|sentence|story"
    r"|summary|text|title|transcript|tweet|utterance)s?(_\w+|\d)?"
)
_MISSING_VALUES = frozenset({"na", "nan", "nil", "null", "none", "missing", "unknown", "undefined", "inf"})


class HeaderDetector:
    """Finds the later headers of a table. The rows after one may have other columns than `header`."""

    MAX_NAME_LENGTH = 64  # A row whose selected value is longer is data.

    def __init__(
        self,
        header: Sequence[str],
        text_index: int,
        declaration_hint: str | None,
        read_all_rows: Callable[[], Iterable[TableRow]],
    ) -> None:
        """`declaration_hint` is None if the format is declared, which makes a doubtful row a record."""
        self.text_name = _normalize_name(header[text_index])
        self._header = [name.casefold() for name in header]
        self._names = set(map(_normalize_name, header))
        self._declaration_hint = declaration_hint
        self._read_all_rows = read_all_rows
        self._data_indexes = {text_index}  # The columns in which records may have the value `text_name`.
        self._text_indexes: set[int] = set()  # The columns that are known not to have only numbers.

    def has_column_name(self, text: str) -> bool:
        names = map(_normalize_name, _DELIMITER.split(text.replace(BYTE_ORDER_MARK, ",")))
        return any(name and (name in self._names or name == "sep=") for name in names)

    def check_row(self, line: int, values: list[str], *, follows_mark: bool) -> str | None:
        """Return the reason to reject a repetition of the header, and raise for a different header."""
        is_repetition = [value.casefold() for value in values] == self._header
        if is_repetition and (len(values) > 1 or follows_mark):
            return f"the row repeats the header; {SEPARATE_FILES_HINT}"
        if len(values) != len(self._header):  # The part may have another delimiter.
            values = _DELIMITER.split(",".join(values))
        names = set(map(_normalize_name, values))
        if self.text_name not in names:
            if self._declaration_hint and self._may_rename_text_column(line, values, follows_mark):
                raise self._create_ambiguity_error(line)
            return None
        if any(name[:1].isdigit() for name in names - self._names):
            return None
        shared_count = len(names & self._names)
        if shared_count > 1 and shared_count in (len(values), len(self._names)):
            raise InvalidFileError(
                line,
                f"the row is a header that differs from the first one; {SEPARATE_FILES_HINT}, or, if it is a "
                "record, export the table as JSON Lines",
            )
        if self._declaration_hint and (
            is_repetition
            or follows_mark
            or len(names & self._names - {""}) > 1
            or any(
                self._has_only_numbers(index, line)
                for index, value in enumerate(values)
                if value[:1].isalpha()
            )
            or self._is_only_row_with_name(values)
        ):
            raise self._create_ambiguity_error(line)
        return None

    def _create_ambiguity_error(self, line: int) -> InvalidFileError:
        return InvalidFileError(
            line,
            f"the row could be a second header; if so, {SEPARATE_FILES_HINT}; "
            f"otherwise {self._declaration_hint}",
        )

    def _may_rename_text_column(self, line: int, values: list[str], follows_mark: bool) -> bool:
        names = list(map(_normalize_name, values))
        if not (all(map(str.isidentifier, names)) and any(map(_TEXT_COLUMN_NAME.fullmatch, names))):
            return False
        return (
            follows_mark
            or not self._names.isdisjoint(names)
            or any(
                self._has_only_numbers(index, line)
                for index, name in enumerate(names)
                if name not in _MISSING_VALUES
            )
        )

    def _has_only_numbers(self, index: int, end_line: int) -> bool:
        """Whether the column has numbers, and no other values, between the header and `end_line`."""
        if index in self._text_indexes:
            return False
        has_number = False
        for row in itertools.takewhile(lambda row: row.line < end_line, self._read_all_rows()):
            is_record = index < len(row.values) and [value.casefold() for value in row.values] != self._header
            if is_record and (value := row.values[index].strip()):
                if not _NUMBER.fullmatch(value):
                    self._text_indexes.add(index)
                    return False
                has_number = True
        if not has_number:  # The caller's row is a record with a word in this column.
            self._text_indexes.add(index)
        return has_number

    def _is_only_row_with_name(self, values: list[str]) -> bool:
        """A value such as the type `text` recurs in its column, in a row that has more than names."""
        index = list(map(_normalize_name, values)).index(self.text_name)
        if index not in self._data_indexes and any(
            row.values[index : index + 1] == [values[index]]
            and row.values != values
            and not all(map(str.isidentifier, row.values))
            for row in self._read_all_rows()
        ):
            self._data_indexes.add(index)
        return index not in self._data_indexes


def _normalize_name(name: str) -> str:
    return name.strip(' \t"').casefold()
