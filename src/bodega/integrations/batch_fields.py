"""Finds and replaces the tokens in a member's items and batches, whatever their containers."""

import contextlib
import copy
import functools
from collections.abc import Iterator, Mapping, MutableMapping
from typing import Any, NoReturn

import numpy as np
import torch
from torch.utils._pytree import tree_map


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


def find_tokens(value: Any) -> Any:
    """Return the first field as an int64 array, or None unless it has integers."""
    field = next(iter_fields(value), None)
    if isinstance(field, torch.Tensor):
        field = None if field.is_floating_point() else field.numpy(force=True)
    if field is None or field.dtype.kind not in ("iu" if field.ndim <= 2 else "i"):  # Images are unsigned.
        return None
    return field.astype(np.int64)


def replace_tokens(item: Any) -> Any:
    """Return a copy of `item` in which every token differs, or None if its tokens are unknown."""
    if isinstance(item, MutableMapping) and replace_tokens(item.get("input_ids")) is not None:
        item = copy.copy(item)
        for name, field in list(item.items()):  # Truncation may leave only a completion, as in `labels`.
            if not str(name).endswith("mask") and (ids := replace_tokens(field)) is not None:
                item[name] = ids
        return item
    if isinstance(item, torch.Tensor | np.ndarray) and (ids := find_tokens(item)) is not None:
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
