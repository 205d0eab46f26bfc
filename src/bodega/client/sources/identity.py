"""From a row to the bytes that are tagged (docs/protocol.md, "From a record to its tag").

One string is tagged as its normalized UTF-8. Several fields, a list or an object are tagged as 0xFF, which
no UTF-8 text contains, followed by canonical JSON. That JSON drops what a change of file format changes:
key order, null members (Parquet adds them) and the type of a selected scalar (CSV has only strings).
"""

import contextlib
import datetime
import functools
import json
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from decimal import Decimal
from itertools import chain
from typing import Any

import msgspec
import numpy as np

from bodega.protocol.run.manifest import Normalization
from bodega.tagging.normalization import normalize_text, normalize_texts

STRUCTURE_PREFIX = b"\xff"
LOST_SPELLING = object()  # Replaces a value, such as a timestamp, that has many spellings in JSON.

_MAX_DEPTH = 100
_encode_json = msgspec.json.Encoder(order="sorted").encode


class InvalidRecordError(Exception):
    """One record is unusable. The caller adds its file and line."""


class LostSpellingError(InvalidRecordError):
    """The record's identity would differ from that of the text that it was converted from."""

    def __init__(self) -> None:
        super().__init__(
            "text_field selects a timestamp, time, duration, decimal or inexact float32 or float16, whose "
            "tag differs from that of the same value in JSON or CSV; if members may hold the record in "
            "those formats, store the original string or a float64 (with a recipe, this includes a chat's "
            "tools and chat_template_kwargs)"
        )


def find_field(field_names: Iterable[Any], path: str) -> tuple[str, str | None]:
    """Return the field that `path` names or starts with, and the rest of `path` after the dot.

    The longest exact match wins. Without one, case and padding are ignored.
    """
    names = [name for name in field_names if isinstance(name, str)]
    for is_exact in (True, False):
        for head, rest in _iter_splits(path):
            if is_exact:
                matches = [name for name in names if name == head]
            else:
                matches = [name for name in names if name.strip().casefold() == head.strip().casefold()]
            if len(matches) > 1:
                raise InvalidRecordError(f"text_field={path!r} matches {len(matches)} fields")
            if matches:
                return matches[0], rest
    listed_names = [name[:40] for name in names[:20]]
    raise InvalidRecordError(
        f"text_field={path!r} is not among the fields {listed_names}; select one with --text-field"
    )


def _iter_splits(path: str) -> Iterator[tuple[str, str | None]]:
    yield path, None
    index = len(path)
    while (index := path.rfind(".", 0, index)) >= 0:
        yield path[:index], path[index + 1 :]


def select_values(row: object, paths: Sequence[str]) -> list[Any]:
    """Return the value of each of `paths`, or raise InvalidRecordError."""
    if not isinstance(row, (dict, Mapping)):
        raise InvalidRecordError(f"expected an object with field {paths[0]!r}, got {type(row).__name__}")
    return [row[path] if path in row else _select_value(row, path) for path in paths]


def encode_row(row: object, paths: Sequence[str], normalization: Normalization) -> bytes:
    """Return the identity of the record that `paths` select, or raise InvalidRecordError."""
    values = select_values(row, paths)
    try:
        if len(values) == 1 and isinstance(values[0], str):
            return normalize_text(values[0], normalization).encode()
        values = [_canonicalize_value(value, normalization, 0) for value in values]
        if len(values) > 1:
            if not any(value is not None for value in values):
                raise InvalidRecordError(f"all of the fields {list(paths)} are null")
            return STRUCTURE_PREFIX + _encode_json(list(map(_convert_scalar_to_string, values)))
        if isinstance(value := values[0], str):
            return value.encode()
        if isinstance(value, (list, dict)):
            return STRUCTURE_PREFIX + _encode_json(value)
    except UnicodeError as error:
        problem = "a lone surrogate" if isinstance(error, UnicodeEncodeError) else "bytes that are not UTF-8"
        raise InvalidRecordError(f"field {', '.join(map(repr, paths))} has {problem}") from None
    type_name = "null" if value is None else type(_select_value(row, paths[0])).__name__
    raise InvalidRecordError(f"field {paths[0]!r} is {type_name}, expected a string, a list or an object")


def convert_to_tagged_value(value: Any) -> Any:
    """Return `value` as its identity holds it, but with its text and the order of its keys unchanged."""
    if isinstance(value, str):
        return value
    try:
        return json.loads(msgspec.json.encode(_canonicalize_value(value, None, 0)))
    except ValueError as error:  # Invalid Unicode, or an integer with too many digits.
        raise InvalidRecordError(f"the value cannot be converted to JSON: {error}") from None


def encode_identities(rows: Sequence[Any], paths: Sequence[str], normalization: Normalization) -> list[bytes]:
    """Apply `encode_row`, in bulk if the selected fields are top-level strings."""
    if set(map(type, rows)) == {dict}:
        columns = [[row.get(path) for row in rows] for path in paths]
        with contextlib.suppress(UnicodeEncodeError):
            if all(set(map(type, column)) == {str} for column in columns):
                return encode_columns(columns, normalization)
            if len(paths) == 1 and (identities := _encode_messages(columns[0], normalization)):
                return identities
    return [encode_row(row, paths, normalization) for row in rows]


def _encode_messages(values: list[Any], normalization: Normalization) -> list[bytes] | None:
    """Encode conversations in bulk: lists of objects whose members are strings. Return None for others."""
    if set(map(type, values)) != {list}:
        return None
    messages = list(chain.from_iterable(values))
    if set(map(type, messages)) != {dict}:
        return None
    members = list(chain.from_iterable(map(dict.values, messages)))
    keys = list(set(chain.from_iterable(messages)))
    if set(map(type, chain(members, keys))) != {str} or normalize_texts(keys, normalization) != keys:
        return None
    if (normalized_members := normalize_texts(members, normalization)) != members:
        remaining_members = iter(normalized_members)
        values = [
            [dict(zip(message, remaining_members, strict=False)) for message in value] for value in values
        ]
    return [STRUCTURE_PREFIX + _encode_json(value) for value in values]


def encode_columns(columns: Sequence[Iterable[str]], normalization: Normalization) -> list[bytes]:
    """Like `encode_row` for many rows whose selected fields are all valid strings, one column per field."""
    normalized_columns = [normalize_texts(column, normalization) for column in columns]
    if len(columns) == 1:
        return list(map(str.encode, normalized_columns[0]))
    return [STRUCTURE_PREFIX + _encode_json(values) for values in zip(*normalized_columns, strict=True)]


def decode_identities(identities: Iterable[bytes]) -> list[str]:
    """Return each identity's text, or the JSON of its structure."""
    return [identity.removeprefix(STRUCTURE_PREFIX).decode() for identity in identities]


def _select_value(value: Any, path: str | None) -> Any:
    while path is not None and value is not None:
        head, dot, tail = path.partition(".")
        if isinstance(value, (dict, Mapping)):
            if path in value:
                return value[path]
            is_plain_step = head in value and "." not in tail
            name, path = (head, tail) if is_plain_step else find_field(value, path)
            value = value[name]
        elif _is_list(value) and head.isdecimal() and int(head[:20]) < len(value):
            value, path = value[int(head[:20])], tail if dot else None
        else:
            raise InvalidRecordError(f"text_field selects {head!r} in a {type(value).__name__} that lacks it")
    return value


def _is_list(value: Any) -> bool:
    """pandas and a Dataset's numpy and torch formats hold a list in an array."""
    return isinstance(value, (list, tuple)) or getattr(value, "ndim", 0) > 0


def _normalize_string(text: str, normalization: Normalization | None) -> str:
    return text if normalization is None else normalize_text(text, normalization)


def _canonicalize_value(value: Any, normalization: Normalization | None, depth: int) -> Any:
    if isinstance(value, str):
        return _normalize_string(str(value), normalization)  # msgspec does not encode subclasses.
    if depth >= _MAX_DEPTH:
        raise InvalidRecordError(f"the selected field is nested more than {_MAX_DEPTH} levels deep")
    if isinstance(value, (list, tuple)):
        return [_canonicalize_value(element, normalization, depth + 1) for element in value]
    if isinstance(value, (dict, Mapping)):
        members = {}
        for key, member in value.items():
            if (member := _canonicalize_value(member, normalization, depth + 1)) is not None:
                if (name := _normalize_string(str(key), normalization)) in members:
                    raise InvalidRecordError(f"two keys of an object are {name[:40]!r} after normalization")
                members[name] = member
        return members
    if value is None or isinstance(value, bool):
        return value
    if isinstance(value, int):
        return msgspec.Raw(format(Decimal(value), "f"))
    if isinstance(value, float):  # pandas writes a missing value as NaN. Adding 0.0 removes the sign of -0.0.
        digits = format(Decimal(repr(float(value) + 0.0)), "f").removesuffix(".0")
        return msgspec.Raw(digits) if math.isfinite(value) else None
    if isinstance(value, bytes):
        return _normalize_string(value.decode(), normalization)
    if hasattr(value, "tolist"):  # NumPy and PyTorch.
        _check_float_spellings(value)
        _check_time_spellings(value)
        return _canonicalize_value(value.tolist(), normalization, depth + 1)
    if type(value) is datetime.date:  # Like a decimal, it arrives from Parquet as a string.
        return str(value)
    if isinstance(value, Decimal):
        return _canonicalize_value(
            LOST_SPELLING if depth else convert_decimal_field(value), normalization, depth
        )
    if value is LOST_SPELLING or isinstance(value, (datetime.datetime, datetime.time, datetime.timedelta)):
        raise LostSpellingError
    raise InvalidRecordError(f"the selected field contains a {type(value).__name__}, which JSON cannot hold")


def _check_float_spellings(array: Any) -> None:
    """A float32 of 3.8 may have been 3.8 or 3.799999952316284 in JSON."""
    if (float_type := _get_narrow_float_type(getattr(array, "dtype", None))) is not None:
        values = np.array(array.tolist())
        if not np.array_equal(values.astype(float_type).astype(str).astype(float), values, equal_nan=True):
            raise LostSpellingError


def _check_time_spellings(array: Any) -> None:
    """`tolist` turns nanoseconds into an integer."""
    dtype = getattr(array, "dtype", None)
    if getattr(dtype, "kind", None) in ("M", "m") and dtype != "datetime64[D]" and not np.isnat(array).all():
        raise LostSpellingError


@functools.cache
def _get_narrow_float_type(dtype: Any) -> str | None:
    return next((name for name in ("float16", "float32") if str(dtype).endswith(name)), None)


def format_scalar(value: bool | float) -> str:
    """Return the string that `value` equals among several fields."""
    return str(_convert_scalar_to_string(_canonicalize_value(value, Normalization.EXACT, 0)))


def convert_decimal_field(value: Any) -> Any:
    """Among several fields, the string "3.85" equals the number, but "3.80" does not."""
    if not isinstance(value, Decimal):
        return value
    spellings = (str(int(value)), format_scalar(float(value))) if value.is_finite() else ()
    return str(value) if str(value) in spellings else LOST_SPELLING


def _convert_scalar_to_string(value: Any) -> Any:
    if value is None:
        return ""
    return _encode_json(value).decode() if isinstance(value, (bool, msgspec.Raw)) else value
