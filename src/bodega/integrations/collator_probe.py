"""Finds out which items of a batch a member's collator has left out (journal/k22-collator-drops-records.md).

An item is left out if the collator returns the same batch without it, or with other tokens in it. That takes
further calls, so it is tested only for the items whose presence the batch itself does not show.
"""

import contextlib
import io
import math
import pickle
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import torch

from bodega.integrations.batch_fields import (
    copy_containers,
    iter_fields,
    replace_other_fields,
    replace_scalars,
    replace_tokens,
)
from bodega.integrations.batch_fields import find_first_tokens as find_tokens
from bodega.integrations.model_tensors import hash_tensors
from bodega.integrations.random_state import find_generators, save_random_state
from bodega.protocol.errors import InputError

Collator: TypeAlias = Callable[[list[Any]], Any]

# They bound the copies of an empty batch. A size is in tokens, or in bytes for an item without tokens.
_MAX_BLOCK_SIZE = 2**17
_MIN_ITEM_SIZE = 32
_MIN_COPY_COUNT = 8

_REPEAT_COUNT = 8
_MAX_MASK_SAMPLE_COUNT = 16


class CollatedBatch(NamedTuple):
    """An item in neither list, such as one beyond the last full block of a packer, may fit another batch."""

    data: Any
    indexes: list[int]  # Of the items in `data`.
    rejected_indexes: list[int]  # Of the items that the collator leaves out however much room it has.
    unused_indexes: list[int]  # Of an empty batch's items: they fill no block of a packer.
    has_ordered_rows: bool  # Row i of `data` is known to be item `indexes[i]`.


def collate_batch(collate_items: Collator, items: list[Any], indexes: list[int]) -> CollatedBatch:
    """An item that is None is rejected. Without any other, the data is None if the collator needs one."""
    absent_indexes = [index for index, item in zip(indexes, items, strict=True) if item is None]
    indexes = [index for index, item in zip(indexes, items, strict=True) if item is not None]
    items = [item for item in items if item is not None]
    if items and collate_items is torch.utils.data.default_collate:
        return CollatedBatch(collate_items(items), indexes, absent_indexes, [], has_ordered_rows=True)
    probe = _CollatorProbe(collate_items, items)
    if not items:
        return CollatedBatch(probe.try_collator([]), [], absent_indexes, [], has_ordered_rows=False)
    # A further call may overwrite an array that the collator has preallocated.
    data = copy_containers(collate_items(copy_containers(items)), copies_arrays=True)
    kept, deferred = probe.find_kept_positions(data, list(range(len(items))))
    rejected = sorted(set(range(len(items))).difference(kept, deferred))
    kept_indexes, rejected_indexes, unused_indexes = (
        [indexes[position] for position in group] for group in (kept, rejected, [] if kept else deferred)
    )
    has_ordered_rows = _has_ordered_rows(data, [items[position] for position in kept])
    return CollatedBatch(
        data, kept_indexes, absent_indexes + rejected_indexes, unused_indexes, has_ordered_rows
    )


class _CollatorProbe:
    """Calls the collator on some of the items, with the random numbers of its first call."""

    def __init__(self, collate_items: Collator, items: list[Any]) -> None:
        self._collate_items = collate_items
        self._items = items
        self._generators = find_generators(collate_items)
        self._restore_random_state = save_random_state(self._generators)
        self._compares_only_tokens = False

    def find_kept_positions(self, data: Any, positions: list[int]) -> tuple[list[int], list[int]]:
        """Return the positions of the items in `data`, and of those that only lacked room in it."""
        if _is_empty(data):
            if not self._repeats_row_count(data):
                raise _create_state_error(len(positions), _get_shape(data))
            return [], positions if self._accepts_copies(self._select_items(positions)) else []
        tokens = {position: find_tokens(self._items[position]) for position in positions}
        batch_tokens = find_tokens(data)
        suspects = _list_unmatched_positions(tokens, batch_tokens)
        is_whole = not suspects
        if len(suspects) < len(positions) and not _has_ordered_rows(data, self._items):
            item_bytes = b"|".join(ids.tobytes() for ids in tokens.values())
            matched = [  # A collator may repeat an item that quotes another one.
                position
                for position in positions
                if position not in suspects and item_bytes.count(tokens[position].tobytes()) == 1
            ]
            suspects = sorted(set(positions) - self._confirm_matches(matched, batch_tokens))
        if not suspects:
            return positions, []
        row_counts = set(_iter_row_counts(data))
        has_row_per_item = any(count and count % len(positions) == 0 for count in row_counts)
        if has_row_per_item and self._has_rows_of_each_item(data, list(tokens.values())):
            is_repeatable = self._repeats_tokens(batch_tokens) or self._repeats_row_count(data)
            if not (is_repeatable or (is_whole and self._has_whole_items(tokens))):
                raise _create_state_error(len(positions), _get_shape(data))
            return self._remove_replaced_positions(data, positions), []
        if (digest := _serialize_batch(data)) is None:
            return positions, []
        if batch_tokens is not None and self._compute_digest(self._items) != digest:
            self._compares_only_tokens = True  # Only the labels may be random.
            digest = _serialize_batch(batch_tokens)
        kept, token_count = positions, _count_tokens(data)
        for position in reversed(suspects):
            others = [other for other in kept if other != position]
            if self._compute_digest(self._select_items(others)) == digest:
                kept = others
        # A collator that shuffles returns another batch without any item, even one that it leaves out.
        absent = {
            position for position in suspects if position in kept and self._ignores_item(position, digest)
        }
        if len(absent) < len(kept) or (batch_tokens is not None and not token_count):
            absent = {position for position in absent if not self._is_fully_masked(position, data)}
            kept = [position for position in kept if position not in absent]
        # A packer that keeps its remainder returns the same batch periodically, but not twice in a row.
        if any(self._compute_digest(self._items) != digest for _ in range(2)):
            if is_whole and self._has_whole_items(tokens):
                return positions, []
            item_tokens = [ids for ids in tokens.values() if ids is not None]
            has_all_tokens = item_tokens and token_count >= sum(map(np.size, item_tokens))
            is_flat = item_tokens and np.ndim(batch_tokens) == 1
            is_complete = has_all_tokens or (has_row_per_item and not is_flat)
            if row_counts and not (is_complete and self._repeats_row_count(data)):
                self._check_size_depends_on_items(data, positions, suspects)
            return positions, []
        left_out = [position for position in positions if position not in kept]
        return kept, [
            position
            for position in left_out
            if self._compute_digest(self._select_items([position, *kept])) != digest
            or self._accepts_alone(self._items[position], token_count)
        ]

    def _confirm_matches(self, positions: list[int], batch_tokens: Any) -> set[int]:
        """Return the positions whose match follows a change of the item, unlike one in padding or a quote."""
        items, tokens, batch_bytes = list(self._items), {}, batch_tokens.tobytes()
        for position in positions:
            replacement = replace_tokens(items[position])
            if (ids := find_tokens(replacement)) is not None and ids.tobytes() not in batch_bytes:
                items[position], tokens[position] = replacement, ids
        # Beside an item that is not in the batch as a whole, a match may lie in that item's changed tokens.
        unmatched = _list_unmatched_positions(tokens, find_tokens(self.try_collator(items)))
        return set() if unmatched else set(tokens)

    def _has_rows_of_each_item(self, data: Any, tokens: list[Any]) -> bool:
        """The items divide the row count of `data`, which fillers, windows or blocks may also cause."""
        shape, rows = _get_shape(data), _list_unpadded_rows(data)
        if not shape or shape[0] % len(tokens) or (len(shape) > 3 and shape[0] == len(tokens)):
            return True  # A list of the items, or images, which are expensive to collate again.
        if rows and len(shape) > 1 and all(ids is not None for ids in tokens):
            return len(rows) == len(tokens) and min(map(_compute_agreement, rows, tokens)) > 0.5
        row_counts = [_count_rows(self.try_collator([item])) for item in self._items]
        return all(map(np.size, rows)) and all(row_counts) and sum(row_counts) == shape[0]

    def _remove_replaced_positions(self, data: Any, positions: list[int]) -> list[int]:
        """Of two items with equal rows, one was replaced by the other if only the other gives both rows."""
        fields = list(iter_fields(data))
        if not fields or len(fields[0]) != len(positions):
            return positions
        groups: dict[bytes | None, list[int]] = {}
        for row, position in enumerate(positions):
            key = _serialize_batch([field[row] for field in fields if len(field) == len(positions)])
            groups.setdefault(key, []).append(position)
        if len(groups) == len(positions) or (digest := _serialize_batch(data)) is None:
            return positions

        def gives_all_rows(source: int, group: list[int]) -> bool:
            items = self._replace_items(group, self._items[source])
            return self._compute_digest(items) == digest

        replaced: set[int] = set()
        for group in groups.values():
            if len(group) > 1 and (sources := {source for source in group if gives_all_rows(source, group)}):
                replaced |= set(group) - sources
        return [position for position in positions if position not in replaced]

    def _check_size_depends_on_items(self, data: Any, positions: list[int], suspects: list[int]) -> None:
        """Raise InputError unless a collator that is not repeatable returns less without each suspect."""
        shape = _get_shape(data)
        shapes = [
            _get_shape(
                self.try_collator(self._select_items([other for other in positions if other != suspect]))
            )
            for suspect in suspects
        ]
        repeated_shapes = {_get_shape(self.try_collator(self._items)) for _ in range(_REPEAT_COUNT)}
        has_item_axis = any(
            length == len(positions)
            and all(other[axis : axis + 1] == (length,) for other in repeated_shapes)
            and all(other[axis : axis + 1] in ((length - 1,), ()) for other in shapes)
            for axis, length in enumerate(shape)
        )
        is_always_smaller = all(not other or math.prod(other) < math.prod(shape) for other in shapes)
        if not has_item_axis and not (is_always_smaller and repeated_shapes == {shape}):
            raise _create_state_error(len(positions), shape)

    def _has_whole_items(self, tokens: dict[int, Any]) -> bool:
        """Return whether a further batch has each of `tokens` as one sequence."""
        return not _list_unmatched_positions(tokens, find_tokens(self.try_collator(self._items)))

    def _repeats_tokens(self, batch_tokens: Any) -> bool:
        return batch_tokens is None or np.array_equal(
            batch_tokens, find_tokens(self.try_collator(self._items))
        )

    def _repeats_row_count(self, data: Any) -> bool:
        """A packer that keeps its remainder for the next call returns another block sooner or later."""
        batches = (self.try_collator(self._items) for _ in range(_REPEAT_COUNT))
        return all(_count_rows(batch) == _count_rows(data) for batch in batches)

    def _ignores_item(self, position: int, digest: bytes | None) -> bool:
        """Return whether the batch has neither this item's tokens nor those of its other fields."""
        item = self._items[position]
        replacement = replace_tokens(item)
        if (
            replacement is None
            or self._compute_digest(self._replace_items([position], replacement)) != digest
        ):
            return False

        def compute_array_digest(replacement: Any) -> bytes | None:
            return self._compute_digest(
                self._replace_items([position], replacement), compares_only_arrays=True
            )

        changed = replace_other_fields(item)
        if (changed_digest := compute_array_digest(changed)) is None:
            # The collator reads an object. It truncates the tokens if copies give a batch without them.
            copies, replaced_copies = ([value] * len(self._items) for value in (item, replacement))
            return not _count_tokens(self.try_collator(copies)) or (
                self._compute_digest(copies) != self._compute_digest(replaced_copies)
            )
        # Longer strings cannot undo a truncation, so if they restore the tokens, a filter had removed those.
        return changed_digest == compute_array_digest(item) or (
            changed_digest != compute_array_digest(replace_tokens(changed))
        )

    def _is_fully_masked(self, position: int, data: Any) -> bool:
        """Return whether the item has a row and a label in `data`, and only random masks hide its tokens."""
        rows, copy_count = _list_unpadded_rows(data), len(self._items) + 1
        if (
            not 0 < len(rows) < copy_count
            or (len(rows) == len(self._items) and not rows[position].size)
            or not (label_fields := self._find_changed_fields(position, replace_scalars))
            or _count_rows(self.try_collator([self._items[position]] * copy_count)) != copy_count
        ):
            return False
        tokens = [ids for ids in map(find_tokens, self._items) if ids is not None]
        if not any(row.size and all(_compute_agreement(row, ids) < 1 for ids in tokens) for row in rows):
            return False
        with contextlib.ExitStack() as cleanup, contextlib.suppress(Exception):
            cleanup.callback(save_random_state(self._generators))
            for _ in range(_MAX_MASK_SAMPLE_COUNT):
                probe = _CollatorProbe(self._collate_items, self._items)
                if token_fields := probe._find_changed_fields(position, replace_tokens):
                    # An item that was dropped at random would now change further fields.
                    other_label_fields = probe._find_changed_fields(position, replace_scalars)
                    return token_fields == {0} and other_label_fields == label_fields
                # Unlike a probe's calls, this one advances the generators.
                self._collate_items(copy_containers(self._items, copies_arrays=True))
        return False

    def _find_changed_fields(self, position: int, replace_values: Callable[[Any], Any]) -> set[int]:
        """Return the indexes of the batch's fields that change if `replace_values` is applied to the item."""
        changed_items = self._replace_items([position], replace_values(self._items[position]))
        fields, changed_fields = (
            set(enumerate(map(_serialize_batch, iter_fields(self.try_collator(items)))))
            for items in (self._items, changed_items)
        )
        return {index for index, _ in fields - changed_fields}

    def _accepts_alone(self, item: Any, token_count: int) -> bool:
        """Return whether the collator uses the item alone, or copies of it that have `token_count` tokens."""
        ids = find_tokens(item)
        copy_count = token_count // ids.size + 1 if ids is not None and ids.size else len(self._items)
        empty_digests = (None, self._compute_digest([]))
        return any(self._compute_digest([item] * count) not in empty_digests for count in (1, copy_count))

    def _accepts_copies(self, items: list[Any]) -> bool:
        """Enough copies of an empty batch's items fill a packer's block, but never pass a filter."""
        sizes = (
            len(_serialize_batch(item) or b"") if (ids := find_tokens(item)) is None else ids.size
            for item in items
        )
        copy_count = max(_MIN_COPY_COUNT, _MAX_BLOCK_SIZE // sum(max(size, _MIN_ITEM_SIZE) for size in sizes))
        with contextlib.suppress(Exception):
            return not _is_empty(self._call_collator(items * copy_count))
        return True

    def _select_items(self, positions: list[int]) -> list[Any]:
        return [self._items[position] for position in positions]

    def _replace_items(self, positions: list[int], replacement: Any) -> list[Any]:
        return [replacement if position in positions else item for position, item in enumerate(self._items)]

    def _compute_digest(self, items: list[Any], *, compares_only_arrays: bool = False) -> bytes | None:
        """Return None if the batch of `items` is empty or the collator fails."""
        if _is_empty(data := self.try_collator(items)):
            return None
        data = list(iter_fields(data)) if compares_only_arrays else data
        return _serialize_batch(find_tokens(data) if self._compares_only_tokens else data)

    def try_collator(self, items: list[Any]) -> Any:
        """Return None if the collator fails, as it may for fewer items."""
        with contextlib.suppress(Exception):
            return self._call_collator(items)
        return None

    def _call_collator(self, items: list[Any]) -> Any:
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(save_random_state(self._generators))
            self._restore_random_state()
            return self._collate_items(copy_containers(items, copies_arrays=True))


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


def _iter_row_counts(data: Any) -> Iterator[int]:
    """Yield the length of the batch's first field, and that of a list of items."""
    if (field := next(iter_fields(data), None)) is not None:
        yield len(field)
    if isinstance(data, list) and (field is None or field.ndim < 2):
        yield len(data)


def _is_empty(data: Any) -> bool:
    field = next(iter_fields(data), None)
    return data is None or (field is not None and all(0 in other.shape for other in iter_fields(data)))


def _get_shape(data: Any) -> tuple[int, ...]:
    return next((tuple(field.shape) for field in iter_fields(data)), ())


def _count_rows(data: Any) -> int:
    return 0 if _is_empty(data) else sum(_get_shape(data)[:1])


def _create_state_error(item_count: int, shape: tuple[int, ...]) -> InputError:
    return InputError(
        f"the collator returns another batch for the same {item_count} items, and its shape {shape} does not "
        "follow from them, so it is unknown which records it left out; use a collator that keeps no tokens "
        "between calls, and creates no random generator in a call"
    )


def _count_tokens(data: Any) -> int:
    return sum(map(np.size, _list_unpadded_rows(data)))


def _list_unpadded_rows(data: Any) -> list[Any]:
    if (batch_tokens := find_tokens(data)) is None:
        return []
    mask = data.get("attention_mask") if isinstance(data, Mapping) else None
    rows = np.atleast_2d(batch_tokens)
    if not isinstance(mask, torch.Tensor) or mask.shape != batch_tokens.shape:
        return [row.ravel() for row in rows]
    row_masks = np.atleast_2d(mask.bool().numpy(force=True))
    return [row[row_mask] for row, row_mask in zip(rows, row_masks, strict=True)]


def _has_ordered_rows(data: Any, items: list[Any]) -> bool:
    tokens = list(map(find_tokens, items))
    if any(ids is None for ids in tokens) or len(rows := _list_unpadded_rows(data)) != len(items):
        return False
    return _get_shape(data)[:1] == (len(items),) and set(map(_compute_agreement, rows, tokens)) == {1}


def _compute_agreement(row: Any, ids: Any) -> float:
    """Return the fraction of equal tokens at the start or at the end, which truncation leaves at 1."""
    ids, length = ids.ravel(), min(row.size, ids.size)
    parts = (slice(length), slice(-length, None)) if length else ()
    return max((float(np.count_nonzero(row[part] == ids[part]) / length) for part in parts), default=0)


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
