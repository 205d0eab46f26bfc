"""Refuses a JSON object that holds a whole table, which would be read as one record."""

from collections.abc import Iterator
from typing import Any

from bodega.client.sources.discovery import SourceFile
from bodega.client.sources.identity import InvalidRecordError, select_values
from bodega.client.sources.options import SourceFormat, SourceOptions
from bodega.client.sources.payloads import PayloadBlock, decode_json
from bodega.client.sources.streams import InvalidFileError

_SPEAKER_KEYS = frozenset({"role", "from", "speaker"})
_LAYOUT_KEYS = frozenset({"columns", "index", "name", "schema"})  # pandas' orient="split" and "table".
_COLUMNS_REASON = (
    "the JSON object looks like a table stored by columns, and would be one record; write one object per "
    "row (in pandas, to_json(orient='records', lines=True)), or, if it is one record, put it in a JSON array"
)


def check_row_orientation(
    blocks: Iterator[PayloadBlock], options: SourceOptions, source_file: SourceFile
) -> Iterator[PayloadBlock]:
    """Yield the `blocks` of a file of top-level objects, after checking the first object."""
    first_blocks: list[PayloadBlock] = []
    payloads: list[bytes] = []
    for block in blocks:
        first_blocks.append(block)
        payloads += block.payloads[:2]
        if len(payloads) > 1 or block.rejections:
            break
    if payloads and _is_table(payloads, options, source_file.format):
        raise InvalidFileError(1, _COLUMNS_REASON)
    if len(payloads) == 1 and source_file.format is SourceFormat.JSON and not source_file.is_dialect_declared:
        _check_wrapped_rows(payloads[0], options)
    yield from first_blocks
    yield from blocks


def _check_wrapped_rows(payload: bytes, options: SourceOptions) -> None:
    """`payload` is the only object of its file."""
    try:
        value, *other_values = select_values(decode_json(payload), options.field_paths)
    except InvalidRecordError:
        return  # It is reported with the other invalid records.
    if other_values or not isinstance(value, list) or len(value) < 2 or _is_conversation(value):
        return
    if all(isinstance(item, dict) for item in value):
        path, renaming = (
            options.field_paths[0],
            "give the file the extension .json and " * bool(options.format),
        )
        raise InvalidFileError(
            1,
            f"text_field={path!r} selects a list of {len(value)} objects in the file's only object, which "
            f"would be one record; if they are rows, extract the array, as with `jq .{path}`, and select "
            f"a field of the rows; otherwise {renaming}pass --format json",
        )


def _is_table(payloads: list[bytes], options: SourceOptions, source_format: SourceFormat) -> bool:
    try:
        row = decode_json(payloads[0])
        values = select_values(row, options.field_paths)
    except InvalidRecordError:
        return False  # It is reported with the other invalid records.
    if not all(isinstance(value, list | dict) for value in values) or any(map(_is_conversation, values)):
        return False
    is_top_level = any(member is values[0] for member in row.values())
    columns = list(row.values()) if is_top_level else values
    has_same_keys = all(isinstance(column, dict) and column.keys() == columns[0].keys() for column in columns)
    has_row_numbers = all(
        isinstance(value, dict) and value and all(map(str.isdecimal, value)) for value in values
    )
    if len(payloads) > 1:  # One table per line, as appending chunks writes them.
        return is_top_level and has_same_keys and has_row_numbers
    if has_row_numbers or (row.keys() - _LAYOUT_KEYS == {"data"} and row.keys() - {"data", "name"}):
        return True
    if has_same_keys:
        return is_top_level and (len(columns) > 1 or source_format is SourceFormat.JSON)
    has_same_length = all(isinstance(column, list) and len(column) == len(columns[0]) for column in columns)
    return has_same_length and not all(column and isinstance(column[0], dict) for column in columns)


def _is_conversation(value: Any) -> bool:
    return isinstance(value, list) and any(
        isinstance(message, dict) and not _SPEAKER_KEYS.isdisjoint(message) for message in value
    )
