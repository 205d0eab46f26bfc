"""Records in a Python sequence or a Hugging Face dataset, read in place. A line is the index plus 1."""

import itertools
import threading
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import numpy.typing as npt

from bodega.client.sources.dataset_numbers import iter_changed_numbers, may_have_changed_number
from bodega.client.sources.dataset_wrappers import create_json_replacer
from bodega.client.sources.identity import (
    InvalidRecordError,
    LostSpellingError,
    decode_identities,
    encode_identities,
    select_values,
)
from bodega.client.sources.options import SourceOptions
from bodega.client.sources.payloads import MAX_RECORD_BYTES, OVERSIZED_REASON
from bodega.client.sources.recipe_rows import TEMPLATE_FIELDS, has_chats, has_tagged_variables
from bodega.client.sources.records import (
    INDEX_ENTRY_DTYPE,
    IndexEntries,
    RecordBlock,
    ScanProgress,
    SourcePosition,
    compute_checksums,
)
from bodega.client.sources.run_identity import RunIdentityRules
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import Normalization

_SCAN_ROW_COUNT = 1024
_EXACT_JSON_IDENTITY_VERSION = 4


@dataclass(frozen=True)
class Texts:
    """Marks a sequence of strings as record texts. A bare list of strings is a list of paths."""

    texts: Sequence[str]

    def __post_init__(self) -> None:
        if isinstance(self.texts, str):
            raise InputError("Texts takes a sequence of strings, got one string")
        is_keyed = isinstance(self.texts, Mapping) or hasattr(self.texts, "columns")
        if is_keyed or not hasattr(self.texts, "__getitem__"):
            raise InputError(f"Texts takes a sequence such as a list, got {type(self.texts).__name__}")


@dataclass(frozen=True)
class SequenceBatch:
    texts: list[str]
    rows: list[dict[str, Any]]


class SequenceSource:
    def __init__(
        self, records: Any, options: SourceOptions, normalization: Normalization, identity_version: int
    ) -> None:
        if options.format is not None or not options.is_utf8:
            raise InputError("format and encoding apply only to files, but source is a sequence of records")
        if isinstance(records, Texts) and len(options.field_paths) > 1:
            raise InputError(f"text_field={options.text_field!r} names several fields; Texts has one")
        schema = getattr(getattr(records, "features", None), "arrow_schema", None)
        format_name = getattr(records, "format", {}).get("type") if schema else None
        if format_name in ("arrow", "polars"):
            raise InputError(
                f"a Dataset in the {format_name} format has no rows; pass dataset.with_format(None)"
            )
        self._records = records
        self._records_lock = threading.Lock()  # Tagging and training both read, maybe through one open file.
        self._paths = options.field_paths
        self._normalization = normalization
        self._options = options
        self._rules = RunIdentityRules(options, normalization, identity_version)
        self._record_count = self._count_records()
        self._spelling_check = self._replace_json_values = None
        has_variables = self._has_tagged_variables = has_tagged_variables(options, identity_version)
        # With another format, a dataset's values have their own types, which need not be the schema's.
        if schema and format_name is None:
            from bodega.client.sources.spellings import SpellingCheck  # It imports pyarrow.

            self._spelling_check = SpellingCheck(
                dict(zip(schema.names, schema.types, strict=True)), self._paths, has_variables
            )
        # A Dataset's own rows are read exactly and checked by their schema, but copies of them have none.
        self._may_have_changed_numbers = identity_version >= _EXACT_JSON_IDENTITY_VERSION and (
            not schema or format_name == "custom"
        )
        if identity_version >= _EXACT_JSON_IDENTITY_VERSION:
            paths = [*self._paths, *(TEMPLATE_FIELDS if has_variables else ())]
            self._replace_json_values = create_json_replacer(records, paths)

    def _count_records(self) -> int:
        return len(self._records.texts if isinstance(self._records, Texts) else self._records)

    def get_name(self, file_index: int) -> str:
        return f"<{type(self._records).__name__}>"

    def get_fingerprint(self, last_file_index: int | None) -> None:
        return None

    def _get_rows(self, indexes: Sequence[int]) -> list[Any]:
        with self._records_lock:
            if isinstance(self._records, Texts):
                return [{self._paths[0]: text} for text in _get_elements(self._records.texts, indexes)]
            if hasattr(self._records, "__getitems__"):  # PyTorch's batch protocol, as in `datasets`.
                rows = list(self._records.__getitems__(list(indexes))) if indexes else []
            else:
                rows = _get_elements(self._records, indexes)
            if self._replace_json_values:
                self._replace_json_values(rows, indexes)
            return rows

    def _encode_rows(self, rows: list[Any]) -> list[bytes]:
        if isinstance(self._records, Texts):
            for text_type in {type(row[self._paths[0]]) for row in rows}:
                if not issubclass(text_type, str | bytes | None):
                    raise InvalidRecordError(
                        f"Texts takes strings, but the element is a {text_type.__name__}"
                    )
        return encode_identities(rows, self._paths, self._normalization)

    def _apply_rules(self, identities: list[bytes], rows: list[Any]) -> list[bytes]:
        return self._rules.apply_rules(identities, None if isinstance(self._records, Texts) else rows)

    def iter_blocks(self, start: SourcePosition, progress: ScanProgress) -> Iterator[RecordBlock]:
        for first_index in range(start.line, self._record_count, _SCAN_ROW_COUNT):
            indexes = range(first_index, min(first_index + _SCAN_ROW_COUNT, self._record_count))
            texts, lines, rejections = self._validate_rows(rows := self._get_rows(indexes), first_index + 1)
            if self._may_have_changed_numbers:
                for line in itertools.compress(lines, map(may_have_changed_number, texts)):
                    self._check_numbers(rows[line - 1 - first_index], line)
            entries = np.zeros(len(texts), INDEX_ENTRY_DTYPE)
            entries["line"] = lines
            entries["length"] = list(map(len, texts))
            entries["checksum"] = compute_checksums(texts)
            skip_invalid = self._options.skip_invalid
            invalid_counts = progress.reject_records(
                self.get_name(0), rejections, entries["line"], skip_invalid
            )
            progress.fraction_read = indexes.stop / self._record_count
            yield RecordBlock(texts, [b""] * len(texts), entries, invalid_counts)
        progress.fraction_read = 1.0

    def _check_numbers(self, row: Any, line: int) -> None:
        values = select_values(row, self._paths)
        if self._has_tagged_variables and has_chats(row, self._paths):
            values = [*values, *map(row.get, TEMPLATE_FIELDS)]
        for number, original in iter_changed_numbers(values):
            raise InputError(
                f"{self.get_name(0)}:{line}: the number {number!r} is what the `datasets` library makes of "
                f"{original!r} in a JSON or float32 column, so the record would not match its copies. Pass "
                "the Dataset itself, with `map` or `select` instead of a transform or a copy. If the number "
                "is intended, or these rows have already been trained in the run, cast it to numpy.float64 "
                "or write the rows as JSON Lines"
            )

    def _validate_rows(
        self, rows: list[Any], first_line: int
    ) -> tuple[list[bytes], list[int], list[tuple[int, str]]]:
        """Return the identities and lines of the valid rows, and the line and reason of the others."""
        try:
            texts = self._apply_rules(self._encode_rows(rows), rows)
            if self._spelling_check and self._spelling_check.find_affected_row(rows) is not None:
                raise LostSpellingError
            if max(map(len, texts)) > MAX_RECORD_BYTES:
                raise InvalidRecordError(OVERSIZED_REASON)
        except InvalidRecordError as error:
            if len(rows) == 1 and isinstance(error, LostSpellingError):
                raise InputError(
                    f"{self.get_name(0)}:{first_line}: {error}; otherwise cast the values to float64 or "
                    "strings. A Dataset's numpy and torch formats give float32 unless they are passed a dtype"
                ) from None
            if len(rows) == 1:
                return [], [], [(first_line, str(error))]
            middle = len(rows) // 2
            first = self._validate_rows(rows[:middle], first_line)
            second = self._validate_rows(rows[middle:], first_line + middle)
            return first[0] + second[0], first[1] + second[1], first[2] + second[2]
        return texts, list(range(first_line, first_line + len(rows))), []

    def read_batch(
        self, entries: IndexEntries, spool_descriptor: int, spool_offsets: npt.NDArray[Any]
    ) -> SequenceBatch:
        try:
            rows = self._get_rows((entries["line"] - 1).tolist())
            identities = self._encode_rows(rows)
            checksums = compute_checksums(self._apply_rules(identities, rows))
        except (IndexError, InvalidRecordError) as error:
            raise InputError(f"{self.get_name(0)} has changed since it was tagged: {error}") from error
        is_changed = checksums != entries["checksum"]
        if is_changed.any():
            line = entries["line"][is_changed][0]
            raise InputError(f"{self.get_name(0)}:{line}: the text has changed since it was tagged")
        if self._normalization != Normalization.EXACT:
            identities = encode_identities(rows, self._paths, Normalization.EXACT)
        return SequenceBatch(decode_identities(identities), rows)

    def check_records(self, entries: IndexEntries, may_block: bool = True) -> None:
        """A sequence is checked when it is read."""

    def describe_unread_data(self) -> list[str]:
        if (added_count := self._count_records() - self._record_count) <= 0:
            return []
        return [f"{added_count} records were added to {self.get_name(0)} too late to be read"]

    def has_unread_data(self) -> bool:
        return self._count_records() > self._record_count

    def close(self) -> None:
        """The caller owns the sequence."""


def _get_elements(sequence: Any, indexes: Sequence[int]) -> list[Any]:
    if hasattr(sequence, "iloc"):  # Subscripting a pandas Series selects by label.
        return list(sequence.iloc[list(indexes)])
    return [sequence[index] for index in indexes]
