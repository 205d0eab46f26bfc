"""Finds records whose identity depends on a spelling that their Arrow type has not kept.

Conversion to Python hides the type: a float32 becomes a float, and a timestamp a string. Each such value is
replaced with one for which `encode_row` raises LostSpellingError, if the tag covers it.
"""

import contextlib
from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeAlias

import numpy as np
import pyarrow

from bodega.client.sources.identity import (
    LOST_SPELLING,
    InvalidRecordError,
    LostSpellingError,
    convert_decimal_field,
    encode_row,
    find_field,
)
from bodega.client.sources.recipe_rows import TEMPLATE_FIELDS, has_chats, read_template_variables
from bodega.protocol.run.manifest import Normalization

_Converter: TypeAlias = Callable[[Any], Any]

_NARROW_FLOAT_TYPES: dict[int, _Converter] = {
    pyarrow.float16().id: np.float16,
    pyarrow.float32().id: np.float32,
}


class SpellingCheck:
    def __init__(
        self, column_types: Mapping[str, Any], paths: Sequence[str], has_tagged_variables: bool
    ) -> None:
        self._paths = paths
        self._converters: dict[str, _Converter] = {}
        self._template_fields = [n for n in TEMPLATE_FIELDS if has_tagged_variables and n in column_types]
        for path in [*paths, *self._template_fields]:
            with contextlib.suppress(InvalidRecordError):  # Validation reports a missing field.
                name, _ = find_field(column_types, path)
                if pyarrow.types.is_decimal(column_types[name]):
                    self._converters[name] = convert_decimal_field
                elif converter := _create_converter(column_types[name]):
                    self._converters[name] = converter

    def find_affected_row(self, rows: Sequence[Any]) -> int | None:
        """Return the index of the first row whose tag covers a value without its spelling."""
        for index, row in enumerate(rows if self._converters else ()):
            try:
                encode_row(row := _convert_members(row, self._converters), self._paths, Normalization.EXACT)
                if self._template_fields and has_chats(row, self._paths):
                    read_template_variables(row)
            except LostSpellingError:
                return index
            except InvalidRecordError:
                continue  # Validation reports it.
        return None


def _convert_members(value: Any, converters: Mapping[str, _Converter]) -> Any:
    if not isinstance(value, dict):
        return value
    return value | {name: convert(value[name]) for name, convert in converters.items() if name in value}


def _create_converter(data_type: Any) -> _Converter | None:
    """Return None if every value of `data_type` has one spelling."""
    types = pyarrow.types
    if float_type := _NARROW_FLOAT_TYPES.get(data_type.id):
        return lambda value: float_type(value) if isinstance(value, float) else value
    if any(
        is_type(data_type)
        for is_type in (types.is_timestamp, types.is_time, types.is_duration, types.is_decimal)
    ):
        return lambda value: None if value is None else LOST_SPELLING
    if isinstance(data_type, pyarrow.BaseExtensionType):
        return _create_converter(data_type.storage_type)
    if types.is_dictionary(data_type) or types.is_run_end_encoded(data_type):
        return _create_converter(data_type.value_type)
    return _create_container_converter(data_type)


def _create_container_converter(data_type: Any) -> _Converter | None:
    if pyarrow.types.is_struct(data_type):
        converters = {
            field.name: convert for field in data_type if (convert := _create_converter(field.type))
        }
        return (lambda value: _convert_members(value, converters)) if converters else None
    if pyarrow.types.is_map(data_type):
        if convert_item := _create_converter(data_type.item_type):
            return lambda value: {key: convert_item(item) for key, item in dict(value or ()).items()} or None
    elif hasattr(data_type, "value_type") and (convert_element := _create_converter(data_type.value_type)):
        return lambda value: list(map(convert_element, value)) if isinstance(value, list) else value
    return None
