"""Finds the tokens and rows in a member's items and batches, whatever their containers."""

import contextlib
import copy
from collections.abc import Mapping, MutableMapping
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves

from bodega.protocol.errors import InputError

IGNORED_LABEL = -100


def copy_containers(value: Any) -> Any:
    """Copy the mappings and lists but not the arrays. Collators pop fields and pad lists in place."""
    if isinstance(value, MutableMapping):
        value = copy.copy(value)
        for name, field in list(value.items()):  # `Counter.update` would add.
            value[name] = copy_containers(field)
    elif type(value) in (list, tuple):
        value = type(value)(value if set(map(type, value)) <= {int, float} else map(copy_containers, value))
    return value


def move_to_device(value: Any, device: torch.device) -> Any:
    """Return the batch with its tensors on `device`. From pinned memory, the copies are asynchronous."""
    if isinstance(value, torch.Tensor):
        return value.to(device, non_blocking=device.type == "cuda")
    if isinstance(value, MutableMapping):
        value = copy.copy(value)
        for name, field in list(value.items()):
            value[name] = move_to_device(field, device)
    elif callable(getattr(value, "to", None)):
        value = value.to(device)
    elif isinstance(value, list | tuple):
        value = getattr(value, "_make", type(value))(move_to_device(field, device) for field in value)
    return value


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


def find_field(value: Any, name: str, shape: tuple[int, ...] | None = None) -> Any:
    """Return the field `name` beside the token ids as an array, or None if it lacks a given `shape`."""
    if isinstance(value, list | tuple) and value:
        return find_field(value[0], name, shape)
    array = _convert_to_array(value.get(name)) if isinstance(value, Mapping) else None
    return array if array is not None and shape in (None, array.shape) else None


def find_first_shape(batch: Any, is_field: bool = False) -> tuple[int, ...]:
    """Return the shape of `input_ids` or else of the batch's first field, or () if it has no field.

    The shape of a list of items is its length.
    """
    if isinstance(batch, torch.Tensor) and batch.is_nested:
        return (batch.size(0),)
    if hasattr(batch, "shape"):
        return tuple(batch.shape)
    if isinstance(batch, Mapping):
        fields = [batch[name] for name in sorted(batch, key=lambda name: name != "input_ids")]
    elif isinstance(batch, list | tuple):
        if is_field or (isinstance(batch, list) and not (batch and getattr(batch[0], "ndim", 0) > 0)):
            return (len(batch),)
        fields = list(batch)
    else:
        fields = [field for field in getattr(batch, "__dict__", {}).values() if hasattr(field, "ndim")]
    return next(filter(None, (find_first_shape(field, is_field=True) for field in fields)), ())


def are_items_equal(first: Any, second: Any) -> bool:
    first_values, second_values = map(_list_leaves, (first, second))
    return len(first_values) == len(second_values) and all(
        torch.equal(value, other)
        if torch.is_tensor(value) and torch.is_tensor(other)
        else np.array_equal(value, other)
        for value, other in zip(first_values, second_values, strict=True)
    )


def have_common_affix(first: Any, second: Any, length: int) -> bool:
    """Return whether two items have different texts that start or end with the same `length` characters."""
    pairs = zip(_list_leaves(first), _list_leaves(second), strict=False)
    texts = (pair for pair in pairs if all(isinstance(text, str | bytes) for text in pair))
    return any(
        text != other and (text[:length] == other[:length] or text[-length:] == other[-length:])
        for text, other in texts
    )


def has_regression_target(batch: Any, item_count: int) -> bool:
    """Return whether a tensor may be one: it has floats, or one value per item."""
    is_flat = type(batch) is dict and all(map(torch.is_tensor, batch.values()))  # `tree_leaves` is slow.
    fields = batch.values() if is_flat else _list_leaves(batch)
    return any(
        torch.is_tensor(field) and (field.is_floating_point() or field.numel() == item_count)
        for field in fields
    )


def _list_leaves(value: Any) -> list[Any]:
    return tree_leaves(dict(value) if isinstance(value, Mapping) else value)


def group_equal_rows(batch: Any, row_count: int) -> list[list[int]]:
    """Return the numbers of the rows that are equal in every array of the batch, in groups."""
    fields = _list_leaves(batch)
    arrays = (_convert_to_array(field) for field in fields if find_first_shape(field)[:1] == (row_count,))
    groups: list[list[int]] | None = None
    for array in (array for array in arrays if array is not None):
        subgroups: dict[tuple[int, bytes], list[int]] = {}
        for group in [list(range(row_count))] if groups is None else groups:
            for number in group:
                subgroups.setdefault((group[0], array[number : number + 1].tobytes()), []).append(number)
        groups = [group for group in subgroups.values() if len(group) > 1]
    return groups or []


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
