"""Values of Arrow's and Parquet's JSON type, which pyarrow returns as their serialized strings."""

from typing import Any

import pyarrow

from bodega.client.sources.identity import InvalidRecordError
from bodega.client.sources.payloads import decode_json


def has_json_type(data_type: Any) -> bool:
    if isinstance(data_type, pyarrow.JsonType):
        return True
    if (value_type := _get_wrapped_type(data_type)) is not None:
        return has_json_type(value_type)
    return any(has_json_type(data_type.field(index).type) for index in range(data_type.num_fields))


def decode_json_values(value: Any, data_type: Any) -> Any:
    """Parse the JSON at any depth of `value`, the Python form of a scalar of `data_type`."""
    if value is None or not has_json_type(data_type):
        return value
    if isinstance(data_type, pyarrow.JsonType):
        return decode_json(value.encode())
    if (value_type := _get_wrapped_type(data_type)) is not None:
        return decode_json_values(value, value_type)
    if pyarrow.types.is_struct(data_type):
        return {field.name: decode_json_values(value[field.name], field.type) for field in data_type}
    if pyarrow.types.is_map(data_type):
        pairs = value.items() if isinstance(value, dict) else value
        return type(value)((key, decode_json_values(item, data_type.item_type)) for key, item in pairs)
    if pyarrow.types.is_union(data_type):
        raise InvalidRecordError("JSON inside a union is not supported")
    return [decode_json_values(element, data_type.value_type) for element in value]


def _get_wrapped_type(data_type: Any) -> Any:
    if pyarrow.types.is_dictionary(data_type) or pyarrow.types.is_run_end_encoded(data_type):
        return data_type.value_type
    return getattr(data_type, "storage_type", None)
