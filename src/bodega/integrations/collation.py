"""Finds out which items of a batch a member's collator has left out (journal/k22-collator-drops-records.md).

An item is left out if the collator returns the same batch without it, or with other tokens in it. That takes
further calls, so it is tested only for the items whose presence the batch itself does not show.
"""

import contextlib
import copy
import io
import pickle
import random
from collections.abc import Callable, Iterator, Mapping, MutableMapping
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import torch
from torch.utils._pytree import tree_map

from bodega.integrations.model_tensors import hash_tensors
from bodega.protocol.errors import InputError

Collator: TypeAlias = Callable[[list[Any]], Any]


class CollatedBatch(NamedTuple):
    """An item in neither list, such as one beyond the last full block of a packer, may fit another batch."""

    data: Any
    indexes: list[int]  # Of the items in `data`.
    rejected_indexes: list[int]  # Of the items that the collator leaves out however much room it has.
    unused_indexes: list[int]  # Of an empty batch's items: all are filtered out, or they fill no block.


def collate_batch(collate_items: Collator, items: list[Any], indexes: list[int]) -> CollatedBatch:
    if collate_items is torch.utils.data.default_collate:
        return CollatedBatch(collate_items(items), indexes, [], [])
    probe = _CollatorProbe(collate_items, items)
    data = collate_items(_copy_containers(items))
    positions = [position for position, item in enumerate(items) if item is not None]
    kept, deferred = (
        probe.find_kept_positions(data, positions) if positions and not _is_empty(data) else ([], [])
    )
    unused = [] if kept else positions
    rejected = sorted(set(range(len(items))).difference(kept, deferred, unused))
    return CollatedBatch(
        data, *([indexes[position] for position in group] for group in (kept, rejected, unused))
    )


class _CollatorProbe:
    """Calls the collator on some of the items, with the random numbers of its first call."""

    def __init__(self, collate_items: Collator, items: list[Any]) -> None:
        self._collate_items = collate_items
        self._items = items
        self._restore_random_state = _save_random_state()
        self._compares_only_tokens = False

    def find_kept_positions(self, data: Any, positions: list[int]) -> tuple[list[int], list[int]]:
        """Return the positions of the items in `data`, and of those that only lacked room in it."""
        tokens = {position: _find_tokens(self._items[position]) for position in positions}
        batch_tokens = _find_tokens(data)
        suspects = _list_unmatched_positions(tokens, batch_tokens)
        row_counts = set(_iter_row_counts(data))
        has_row_per_item = any(count and count % len(positions) == 0 for count in row_counts)
        if not suspects or (has_row_per_item and batch_tokens is None):
            return positions, []
        item_tokens = [ids for ids in tokens.values() if ids is not None]
        rows = _list_unpadded_rows(data, batch_tokens)
        token_count = sum(map(np.size, rows))
        if len(positions) in row_counts and self._has_item_in_each_row(data, rows, tokens):
            return positions, []
        if (digest := _serialize_batch(data)) is None:
            return positions, []
        if batch_tokens is not None and self._compute_digest(self._items) != digest:
            self._compares_only_tokens = True  # The labels may come from the collator's own generator.
            digest = _serialize_batch(batch_tokens)
        kept = positions
        for position in reversed(suspects):
            others = [other for other in kept if other != position]
            if self._compute_digest(self._select_items(others)) == digest:
                kept = others
        # A collator that shuffles returns another batch without any item, even one that it leaves out.
        absent = {
            position for position in suspects if position in kept and self._ignores_tokens(position, digest)
        }
        kept = [position for position in kept if position not in absent] or kept
        if self._compute_digest(self._items) != digest:
            has_all_tokens = item_tokens and token_count >= sum(map(np.size, item_tokens))
            is_flat = item_tokens and np.ndim(batch_tokens) == 1
            if (has_row_per_item and not is_flat) or has_all_tokens or not row_counts:
                return positions, []
            raise InputError(
                f"the collator turned {len(positions)} items into {min(row_counts)} rows, and returns "
                "another batch for the same items, so it is unknown which records it left out; use a "
                "collator that keeps no state, and draws from the global random generators"
            )
        left_out = [position for position in positions if position not in kept]
        return kept, [
            position
            for position in left_out
            if self._compute_digest(self._select_items([position, *kept])) != digest
            or self._accepts_alone(position, token_count)
        ]

    def _has_item_in_each_row(self, data: Any, rows: list[Any], tokens: dict[int, Any]) -> bool:
        """`data` has as many rows as items, which filler rows or a packer's blocks may also cause."""
        if (batch_tokens := _find_tokens(data)).ndim < 2:
            return True
        if all(ids is not None for ids in tokens.values()):
            return all(map(_is_row_of_item, rows, tokens.values()))
        if not all(map(np.size, rows)):
            return False
        if sum(map(np.size, rows)) < batch_tokens.size:  # A packer's blocks have no padding.
            return True
        return self._compute_digest(self._select_items(list(tokens)[:-1])) != _serialize_batch(data)

    def _ignores_tokens(self, position: int, digest: bytes | None) -> bool:
        """Return whether the batch stays the same if each token of this item is replaced by another."""
        items = list(self._items)
        items[position] = _replace_tokens(items[position])
        if items[position] is None or self._compute_digest(items) != digest:
            return False
        self._check_other_fields_unused(position)
        return True

    def _check_other_fields_unused(self, position: int) -> None:
        """Raise InputError if the batch lacks this item's tokens, but may have those of its other fields."""
        item = self._items[position]
        if not isinstance(item, MutableMapping) or not (fields := _perturb_other_fields(item)):
            return

        def compute_array_digest(replacement: Any) -> bytes | None:
            items = [*self._items[:position], replacement, *self._items[position + 1 :]]
            return self._compute_digest(items, compares_only_arrays=True)

        perturbed = copy.copy(item)
        perturbed.update(fields)
        # Longer strings cannot undo a truncation, so if they restore the tokens, a filter had removed those.
        if (
            compute_array_digest(item)
            != compute_array_digest(perturbed)
            == compute_array_digest(_replace_tokens(perturbed))
        ):
            raise InputError(
                f"the collator uses strings or nested fields of item {position} of a batch but none of its "
                "input_ids, so it is unknown whether the record is trained; tokenize the strings in "
                "transform or split_row, and put all tokens in input_ids"
            )

    def _accepts_alone(self, position: int, token_count: int) -> bool:
        """Return whether the collator uses the item alone, or copies of it that have `token_count` tokens."""
        ids = _find_tokens(item := self._items[position])
        copy_count = token_count // ids.size + 1 if ids is not None and ids.size else len(self._items)
        empty_digests = (None, self._compute_digest([]))
        return any(self._compute_digest([item] * count) not in empty_digests for count in (1, copy_count))

    def _select_items(self, positions: list[int]) -> list[Any]:
        return [self._items[position] for position in positions]

    def _compute_digest(self, items: list[Any], *, compares_only_arrays: bool = False) -> bytes | None:
        """Return None if the batch of `items` is empty or the collator fails, as it may for fewer items."""
        with contextlib.ExitStack() as cleanup, contextlib.suppress(Exception):
            cleanup.callback(_save_random_state())
            self._restore_random_state()
            if not _is_empty(data := self._collate_items(_copy_containers(items))):
                data = list(_iter_fields(data)) if compares_only_arrays else data
                return _serialize_batch(_find_tokens(data) if self._compares_only_tokens else data)
        return None


class _BatchPickler(pickle.Pickler):
    def reducer_override(self, value: object) -> Any:
        """A tensor's own pickle has its storage's address, and the values outside its view."""
        return (str, (hash_tensors({"": value}),)) if isinstance(value, torch.Tensor) else NotImplemented


def _serialize_batch(data: Any) -> bytes | None:
    """Return bytes that are equal for equal batches, or None for a batch that cannot be compared."""
    pickler = _BatchPickler(output := io.BytesIO())
    pickler.fast = True  # Without the memo, which depends on the identity of objects.
    with contextlib.suppress(Exception):
        pickler.dump(data)
        return output.getvalue()
    return None


def _save_random_state() -> Callable[[], None]:
    """Return a function that restores the global generators."""
    python_state, numpy_state, torch_state = random.getstate(), np.random.get_state(), torch.get_rng_state()

    def restore_state() -> None:
        random.setstate(python_state)
        np.random.set_state(numpy_state)
        torch.set_rng_state(torch_state)

    return restore_state


def _copy_containers(value: Any) -> Any:
    """Collators pop fields, pad lists and sort their items in place."""
    if isinstance(value, MutableMapping):
        value = copy.copy(value)
        value.update({name: _copy_containers(field) for name, field in value.items()})
    elif type(value) in (list, tuple):
        value = type(value)(value if _is_token_list(value) else map(_copy_containers, value))
    return value


def _is_token_list(value: object) -> bool:
    return isinstance(value, list) and set(map(type, value)) == {int}


def _iter_fields(value: Any) -> Iterator[Any]:
    """Yield the arrays and the lists of integers in an item or batch, `input_ids` first."""
    if isinstance(value, Mapping):
        for name in sorted(value, key=lambda name: name != "input_ids"):
            yield from _iter_fields(value[name])
    elif isinstance(value, torch.Tensor):
        if value.ndim and value.layout == torch.strided and not value.is_nested:
            yield value
    elif (isinstance(value, np.ndarray) and value.ndim) or _is_token_list(value):
        yield np.asarray(value)
    elif isinstance(value, list | tuple):
        for field in value:
            yield from _iter_fields(field)


def _iter_row_counts(data: Any) -> Iterator[int]:
    """Yield the length of the batch's first field, and that of a list of items."""
    if (field := next(_iter_fields(data), None)) is not None:
        yield len(field)
    if isinstance(data, list) and (field is None or field.ndim < 2):
        yield len(data)


def _is_empty(data: Any) -> bool:
    field = next(_iter_fields(data), None)
    return data is None or (field is not None and all(0 in other.shape for other in _iter_fields(data)))


def _find_tokens(value: Any) -> Any:
    """Return the first field as an int64 array, or None unless it has integers."""
    field = next(_iter_fields(value), None)
    if isinstance(field, torch.Tensor):
        field = None if field.is_floating_point() else field.numpy(force=True)
    return field.astype(np.int64) if field is not None and field.dtype.kind == "i" else None


def _replace_tokens(item: Any) -> Any:
    """Return a copy of `item` in which every token differs, or None if its tokens are unknown."""
    if isinstance(item, MutableMapping) and _replace_tokens(item.get("input_ids")) is not None:
        item = copy.copy(item)
        for name, field in list(item.items()):  # Truncation may leave only a completion, as in `labels`.
            if not str(name).endswith("mask") and (ids := _replace_tokens(field)) is not None:
                item[name] = ids
        return item
    if isinstance(item, torch.Tensor | np.ndarray) and _find_tokens(item) is not None:
        return item ^ (item >= 0)  # A negative label is not a token.
    return [token ^ (token >= 0) for token in item] if _is_token_list(item) else None


def _perturb_other_fields(item: Mapping[Any, Any]) -> dict[Any, Any]:
    """Return other values for the strings and nested fields of `item`, which `_replace_tokens` skips."""

    def perturb_value(value: Any) -> Any:
        if isinstance(value, str):
            return f"a {value} b"
        if type(value) is int:
            return value ^ (value >= 0)
        return value if (ids := _replace_tokens(value)) is None else ids

    return {
        name: tree_map(perturb_value, field)
        for name, field in item.items()
        if isinstance(field, str | list | tuple | dict) and _replace_tokens(field) is None
    }


def _list_unpadded_rows(data: Any, batch_tokens: Any) -> list[Any]:
    if batch_tokens is None:
        return []
    mask = data.get("attention_mask") if isinstance(data, Mapping) else None
    rows = np.atleast_2d(batch_tokens)
    if not isinstance(mask, torch.Tensor) or mask.shape != batch_tokens.shape:
        return [row.ravel() for row in rows]
    row_masks = np.atleast_2d(mask.bool().numpy(force=True))
    return [row[row_mask] for row, row_mask in zip(rows, row_masks, strict=True)]


def _is_row_of_item(row: Any, ids: Any) -> bool:
    """Return whether most tokens agree at the start or at the end, as after truncation or masking."""
    ids, length = ids.ravel(), min(row.size, ids.size)
    parts = (slice(length), slice(-length, None)) if length else ()
    return any(2 * np.count_nonzero(row[part] == ids[part]) > length for part in parts)


def _list_unmatched_positions(tokens: dict[int, Any], batch_tokens: Any) -> list[int]:
    """Return the positions of the items whose tokens are not in the batch as one whole sequence."""
    if batch_tokens is None or any(ids is None for ids in tokens.values()):
        return list(tokens)
    remaining_bytes, positions = batch_tokens.tobytes(), []
    for position, ids in sorted(tokens.items(), key=lambda pair: -pair[1].size):
        if ids.size and ids.tobytes() in remaining_bytes:
            remaining_bytes = remaining_bytes.replace(ids.tobytes(), b"|", 1)
        else:
            positions.append(position)
    return sorted(positions)
