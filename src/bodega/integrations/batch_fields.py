"""Finds and replaces the tokens in a member's items and batches, whatever their containers."""

import contextlib
import copy
import functools
from collections.abc import Iterator, Mapping, MutableMapping
from typing import Any, NoReturn

import numpy as np
import torch
from torch.utils._pytree import tree_map

from bodega.protocol.errors import InputError

IGNORED_LABEL = -100


def copy_containers(value: Any, *, copies_arrays: bool = False) -> Any:
    """Collators pop fields, pad lists, sort their items and scale arrays in place."""
    copy_value = functools.partial(copy_containers, copies_arrays=copies_arrays)
    if isinstance(value, MutableMapping):
        value = copy.copy(value)
        value.update({name: copy_value(field) for name, field in value.items()})
    elif type(value) in (list, tuple):
        value = type(value)(value if _is_token_list(value) else map(copy_value, value))
    elif copies_arrays and isinstance(value, tuple) and hasattr(value, "_make"):
        value = value._make(map(copy_value, value))
    elif copies_arrays and isinstance(value, torch.Tensor | np.ndarray):
        value = value.clone() if isinstance(value, torch.Tensor) else value.copy()
    return value


def move_to_device(value: Any, device: torch.device) -> Any:
    """Return the batch with its tensors on `device`. From pinned memory, the copies are asynchronous."""
    if isinstance(value, torch.Tensor):
        return value.to(device, non_blocking=device.type == "cuda")
    if isinstance(value, MutableMapping):
        value = copy.copy(value)
        value.update({name: move_to_device(field, device) for name, field in value.items()})
    elif callable(getattr(value, "to", None)):
        value = value.to(device)
    elif isinstance(value, list | tuple):
        value = getattr(value, "_make", type(value))(move_to_device(field, device) for field in value)
    return value


def _is_token_list(value: object) -> bool:
    return isinstance(value, list) and set(map(type, value)) == {int}


def iter_fields(value: Any) -> Iterator[Any]:
    """Yield the arrays and the lists of integers in an item or batch, `input_ids` first."""
    if isinstance(value, Mapping):
        for name in sorted(value, key=lambda name: name != "input_ids"):
            yield from iter_fields(value[name])
    elif isinstance(value, torch.Tensor):
        if value.ndim and value.layout == torch.strided and not value.is_nested:
            yield value
    elif (isinstance(value, np.ndarray) and value.ndim) or _is_token_list(value):
        yield np.asarray(value)
    elif isinstance(value, list | tuple):
        for field in value:
            yield from iter_fields(field)


def find_first_tokens(value: Any) -> Any:
    """Return the first field as an int64 array, or None unless it has integers."""
    field = next(iter_fields(value), None)
    if isinstance(field, torch.Tensor):
        field = None if field.is_floating_point() else field.numpy(force=True)
    if field is None or field.dtype.kind not in ("iu" if field.ndim <= 2 else "i"):  # Images are unsigned.
        return None
    return field.astype(np.int64)


def find_tokens(value: Any) -> Any:
    """Return a copy of the token ids of an item or batch as an int64 array, or None if it has none.

    They are the `input_ids` of a mapping, or a sequence of integers, alone or first in a tuple.
    """
    if isinstance(value, Mapping):
        return _convert_token_ids(value.get("input_ids"))
    if isinstance(value, list | tuple) and value and not isinstance(value[0], int):
        return find_tokens(value[0])
    return None if isinstance(value, tuple) else _convert_token_ids(value)


def _convert_token_ids(value: Any) -> Any:
    """Integers of 8 bits are pixels, and those of 16 signed bits audio samples."""
    array = _convert_to_array(value)
    is_ids = array is not None and array.ndim and array.dtype in (np.int32, np.int64, np.uint16, np.uint32)
    return array.astype(np.int64) if is_ids else None


def _convert_to_array(value: Any) -> Any:
    """Return None for a value that is not a rectangular array with a NumPy dtype."""
    with contextlib.suppress(TypeError, ValueError, RuntimeError):
        if isinstance(value, torch.Tensor):
            return value.numpy(force=True) if value.is_cpu or not value.is_floating_point() else None
        if isinstance(value, list | np.ndarray):
            return np.asarray(value, None if np.size(value) else np.int64)
    return None


def find_field(value: Any, name: str, shape: tuple[int, ...]) -> Any:
    """Return the field `name` beside the token ids as an array, or None unless it has `shape`."""
    if isinstance(value, list | tuple) and value:
        return find_field(value[0], name, shape)
    array = _convert_to_array(value.get(name)) if isinstance(value, Mapping) else None
    return array if array is not None and array.shape == shape else None


def count_rows(batch: Any) -> int | None:
    """Return the length of `input_ids` or else of the batch's first field, or None if it has no field."""
    if len(getattr(batch, "shape", ())):
        return int(batch.shape[0])
    if isinstance(batch, Mapping):
        fields = [batch[name] for name in sorted(batch, key=lambda name: name != "input_ids")]
    elif isinstance(batch, list) and not (batch and len(getattr(batch[0], "shape", ()))):
        return len(batch)
    elif isinstance(batch, list | tuple):
        fields = list(batch)
    else:
        fields = [field for field in getattr(batch, "__dict__", {}).values() if hasattr(field, "shape")]
    counts = (len(field) if isinstance(field, list | tuple) else count_rows(field) for field in fields)
    return next((count for count in counts if count is not None), None)


def list_token_fields(item: Any) -> dict[str, Any]:
    """Return the fields of an item that have one value per token, as arrays without padding, for packing."""
    fields = item if isinstance(item, Mapping) else {"input_ids": item}
    if (ids := find_tokens(fields)) is None or ids.ndim != 1:
        raise InputError(
            "packing needs items that are sequences of token ids, or mappings with such input_ids, but an "
            f"item is {item!r:.80}; tokenize in transform or split_row"
        )
    mask = find_field(fields, "attention_mask", ids.shape)
    arrays = {name: _convert_to_array(fields[name]) for name in fields if name != "attention_mask"}
    if "labels" in arrays and np.shape(arrays["labels"]) != ids.shape:
        raise InputError(
            f"packing needs one label per token, but an item has labels={fields['labels']!r:.80}"
        )
    return {
        name: array if mask is None else array[mask != 0]
        for name, array in (arrays | {"input_ids": ids}).items()
        if array is not None and array.shape[:1] == ids.shape and array.dtype.kind in "biuf"
    }


def replace_tokens(item: Any) -> Any:
    """Return a copy of `item` in which every token differs, or None if its tokens are unknown."""
    if isinstance(item, MutableMapping) and replace_tokens(item.get("input_ids")) is not None:
        item = copy.copy(item)
        for name, field in list(item.items()):  # Truncation may leave only a completion, as in `labels`.
            if not str(name).endswith("mask") and (ids := replace_tokens(field)) is not None:
                item[name] = ids
        return item
    if isinstance(item, torch.Tensor | np.ndarray) and (ids := find_first_tokens(item)) is not None:
        ids ^= ids >= 0  # A negative label is not a token.
        return item.new_tensor(ids) if isinstance(item, torch.Tensor) else ids.astype(item.dtype)
    return [token ^ (token >= 0) for token in item] if _is_token_list(item) else None


def replace_scalars(item: Any) -> Any:
    """Return a copy of `item` with other values in the fields without tokens, which may have its label."""

    def replace_value(value: Any) -> Any:
        with contextlib.suppress(Exception):
            return f"{value} a" if isinstance(value, str) else value + 1
        return value

    if isinstance(item, MutableMapping):
        item = copy.copy(item)
        for name, field in list(item.items()):
            if not str(name).endswith("mask") and replace_tokens(field) is None:
                item[name] = tree_map(replace_value, field)
    return item


class _Unreadable:
    """Replaces a value of an unknown type, so that a collator that reads the value fails."""

    def _raise_error(self, *_: object) -> NoReturn:
        raise TypeError("this value cannot be read")

    __bool__ = __eq__ = __hash__ = __repr__ = _raise_error


def replace_other_fields(item: Any) -> Any:
    """Return a copy of `item` with other values in the fields that a collator may turn into tokens."""

    def replace_value(value: Any) -> Any:
        if isinstance(value, str):
            return f"a {value} b c d"  # It differs at the start, in the middle and at the end.
        if isinstance(value, bytes):
            return b"a %b b c d" % value
        if type(value) is int:
            return value ^ (value >= 0)
        if value is None or isinstance(value, bool | float):
            return value
        return _Unreadable() if (ids := replace_tokens(value)) is None else ids

    if isinstance(item, MutableMapping):
        item = copy.copy(item)
        for name, field in list(item.items()):
            if not (isinstance(field, int) or str(name).endswith("mask")) and replace_tokens(field) is None:
                item[name] = tree_map(replace_value, field)
    return item
