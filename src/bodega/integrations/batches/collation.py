"""Built-in collators for padding and packing, and the contract for every other collator.

A collator is called once per batch. Its result must have one row per item, or all tokens of the items, or be
a `DeclaredBatch`. The check reads only host memory. See journal/step-planner.md.
"""

import dataclasses
import functools
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import torch
from torch.utils.data import default_collate

from bodega.integrations.batches.batch_fields import (
    IGNORED_LABEL,
    are_items_equal,
    copy_containers,
    find_field,
    find_first_shape,
    find_tokens,
    group_equal_rows,
    have_common_affix,
    list_token_fields,
)
from bodega.integrations.batches.token_counts import TokenCounter, count_labels, count_unpadded_tokens
from bodega.protocol.errors import InputError

Collator: TypeAlias = Callable[[list[Any]], Any]

_MAX_TOKENS_PER_CHARACTER = 4  # Its bytes in UTF-8.
_MIN_AFFIX_LENGTH = 8  # Unrelated texts often share fewer characters.

_CONTRACT_MESSAGE = """\
the collator returned {result} for {item_count} items, which is neither a row of each item nor all of \
their tokens, so records could be done without being trained. Filter and change tokens in transform or \
split_row, pack with pack_length=..., or let the collator declare the positions of the items that it keeps:
    from bodega.integrations.pytorch import DeclaredBatch
    return DeclaredBatch(batch, kept=range(len(items)))  # Or kept=[0, 2], declined=[1]."""


class DeclaredBatch(NamedTuple):
    """A collator's result, with its statement of which items `data` trains, by their positions in its input.

    `declined` items are left out for good, as if `transform` had returned None. Any other item is given to
    the collator again later.
    """

    data: Any
    kept: Iterable[int]
    declined: Iterable[int] = ()


class CollatedBatch(NamedTuple):
    """A micro-batch. The indexes of its items stay on the host, beside `data`."""

    data: Any
    indexes: Sequence[int] = ()
    declined_indexes: Sequence[int] = ()
    token_count: int | None = None
    label_count: int | None = None
    step_fraction: float = 0.0  # Its share of the step's labels on all ranks, or else of the tokens or items.

    @property
    def is_filler(self) -> bool:
        """Whether `data` only copies another batch, so that this rank takes part in DDP's backward pass."""
        return not self.indexes


@dataclasses.dataclass(frozen=True)
class PaddingCollator:
    """Like `default_collate`, but pads sequences on the right, and converts lists of numbers to tensors.

    `input_ids` and bare sequences are padded with `pad_token_id`, `labels` with -100, and other fields
    with 0. Mappings with `input_ids` get an `attention_mask`.
    """

    pad_token_id: int = 0

    def __call__(self, items: list[Any]) -> Any:
        if not isinstance(items[0], Mapping):
            return self._pad_values(items, self.pad_token_id)
        pad_values = {"input_ids": self.pad_token_id, "labels": IGNORED_LABEL}
        batch = {
            name: self._pad_values([item[name] for item in items], pad_values.get(name, 0))
            for name in _list_field_names(items)
        }
        if "input_ids" in batch and "attention_mask" not in batch:
            batch["attention_mask"] = mask = torch.ones(np.shape(batch["input_ids"]), dtype=torch.int64)
            for row_number, item in enumerate(items if mask.ndim > 1 else ()):
                if (length := len(item["input_ids"])) < mask.shape[1]:
                    mask[row_number, length:] = 0
        return batch

    def _pad_values(self, values: list[Any], pad_value: int) -> Any:
        first = values[0]
        if isinstance(first, Mapping):
            return self(values)
        is_number_list = isinstance(first, list) and all(isinstance(value, int | float) for value in first)
        if is_number_list or getattr(first, "ndim", 0) > 0:
            sequences = [torch.as_tensor(value) for value in values]
            if len({(sequence.shape, sequence.dtype) for sequence in sequences}) == 1:
                return torch.stack(sequences)
            longest = max(sequences, key=len)
            dtypes = (sequence.dtype for sequence in sequences if len(sequence))
            dtype = functools.reduce(torch.promote_types, dtypes, longest.dtype)
            padded = longest.new_full((len(sequences), *longest.shape), pad_value, dtype=dtype)
            for row, sequence in zip(padded, sequences, strict=True):
                row[: len(sequence)] = sequence
            return padded
        if type(first) in (tuple, list):
            return [self(list(field)) for field in zip(*values, strict=True)]
        return default_collate(values)


@dataclasses.dataclass(frozen=True)
class PackingCollator:
    """Concatenates whole items into rows of `pack_length` tokens, for a causal language model.

    The batch has `input_ids`, `labels`, `position_ids` and the items' other per-token fields. The positions
    restart at each item, from which Transformers derives the attention mask. The labels are the items' own or
    their ids, and are -100 for padding and for each item's first token, which follows another item.
    """

    pack_length: int
    pad_token_id: int = 0

    def __call__(self, items: list[Any]) -> dict[str, torch.Tensor]:
        packs = group_into_packs(map(self._convert_item, items), self.pack_length)
        pad_values, batch = {"input_ids": self.pad_token_id, "labels": IGNORED_LABEL}, {}
        for name in _list_field_names([item for pack in packs for item in pack]):
            rows = []
            for pack in packs:
                row = torch.cat([item[name] for item in pack])
                padding = row.new_full((self.pack_length - len(row), *row.shape[1:]), pad_values.get(name, 0))
                rows.append(
                    torch.cat([row, torch.arange(len(padding)) if name == "position_ids" else padding])
                )
            batch[name] = torch.stack(rows)
        return batch

    def _convert_item(self, item: Any) -> dict[str, torch.Tensor]:
        fields = {name: torch.as_tensor(values) for name, values in list_token_fields(item).items()}
        if not 0 < (length := len(fields["input_ids"])) <= self.pack_length:
            raise InputError(
                f"an item has {length} tokens, expected 1 to pack_length={self.pack_length}; pass the same "
                "pack_length to train_model or TaskDataset, which cut longer items"
            )
        fields["input_ids"] = fields["input_ids"].long()
        fields["labels"] = fields.get("labels", fields["input_ids"]).to(torch.int64, copy=True)
        fields["labels"][0] = IGNORED_LABEL
        return fields | {"position_ids": torch.arange(length)}


def _list_field_names(items: list[Any]) -> list[Any]:
    for item in items:
        if set(item) != set(items[0]):
            raise InputError(f"the items of a batch have different fields: {list(items[0])} and {list(item)}")
    return list(items[0])


def group_into_packs(items: Iterable[Any], pack_length: int) -> list[list[Any]]:
    """Group consecutive items by their `input_ids`. A planned batch needs at most its planned rows."""
    packs: list[list[Any]] = []
    free_length = 0
    for item in items:
        if len(item["input_ids"]) > free_length:
            packs.append([])
            free_length = pack_length
        packs[-1].append(item)
        free_length -= len(item["input_ids"])
    return packs


def collate_batch(
    collate_items: Collator, items: list[Any], indexes: list[int], count_tokens: TokenCounter | None = None
) -> CollatedBatch:
    """Call the collator once, on the items that are not None. Raise InputError if it breaks the contract."""
    declined_indexes = [index for index, item in zip(indexes, items, strict=True) if item is None]
    indexes = [index for index, item in zip(indexes, items, strict=True) if item is not None]
    items = [copy_containers(item) for item in items if item is not None]
    if not items:
        return CollatedBatch(None, declined_indexes=declined_indexes)
    item_tokens = list(map(_list_unpadded_tokens, items))  # The collator may change its items.
    data = collate_items(list(items))
    kept, token_part = list(range(len(items))), None
    if isinstance(data, DeclaredBatch):
        kept, declined = _validate_declaration(data, len(items))
        data, declined_indexes = data.data, declined_indexes + [indexes[position] for position in declined]
    elif collate_items is not default_collate and type(collate_items) not in (
        PaddingCollator,
        PackingCollator,
    ):
        token_part = _check_contract(data, items, item_tokens)
    if not kept:
        return CollatedBatch(None, declined_indexes=declined_indexes)
    kept_tokens = [item_tokens[position] for position in kept]
    token_part = data if token_part is None else token_part
    token_count = count_tokens(data) if count_tokens else _count_trained_tokens(token_part, kept_tokens)
    kept_indexes = [indexes[position] for position in kept]
    token_count = None if token_count is None else int(token_count)
    return CollatedBatch(data, kept_indexes, declined_indexes, token_count, count_labels(token_part))


def _validate_declaration(batch: DeclaredBatch, item_count: int) -> tuple[list[int], list[int]]:
    kept, declined = (np.asarray(list(positions)).tolist() for positions in (batch.kept, batch.declined))
    positions = kept + declined
    is_valid = all(type(position) is int and 0 <= position < item_count for position in positions)
    if not is_valid or len(set(positions)) < len(positions):
        raise InputError(
            f"DeclaredBatch has {kept=} and {declined=}, expected distinct positions "
            f"from 0 to {item_count - 1}"
        )
    if kept and batch.data is None:
        raise InputError(f"DeclaredBatch has {kept=}, but its data is None")
    return kept, declined


def _list_unpadded_tokens(value: Any) -> Any:
    """Return the token ids of an item as a flat array, or None if it has none."""
    if (ids := find_tokens(value)) is None:
        return None
    mask = find_field(value, "attention_mask", ids.shape)
    return ids.ravel() if mask is None else ids[mask != 0]


def _count_trained_tokens(data: Any, item_tokens: list[Any]) -> int | None:
    """Count the items' tokens. Only a collator that tokenizes or truncates makes the batch matter."""
    if any(tokens is None for tokens in item_tokens):
        return count_unpadded_tokens(data)
    lengths = [tokens.size for tokens in item_tokens]
    if (batch_token_count := count_unpadded_tokens(data)) is None:
        return sum(lengths)
    ids = find_tokens(data)
    if len(ids) == len(lengths) and ids[0].size < max(lengths) and not _has_all_tokens(data, item_tokens):
        lengths = [min(length, ids[0].size) for length in lengths]
    return min(sum(lengths), batch_token_count)


def _check_contract(data: Any, items: list[Any], item_tokens: list[Any]) -> Any:
    """Return the part of `data` that has the items, or raise InputError."""
    if isinstance(data, list | tuple) and sorted(map(id, data)) == sorted(map(id, items)):
        return data
    shape = find_first_shape(data)
    result = f"{shape[0]} rows" if shape else f"a {type(data).__name__} without rows"
    is_tokenized = all(tokens is not None for tokens in item_tokens)
    for part in _iter_token_parts(data) if is_tokenized else ():
        if _has_row_per_item(part, item_tokens) or _has_all_tokens(part, item_tokens):
            return part
    if is_tokenized and find_tokens(data) is not None:
        result += f" with {_list_unpadded_tokens(data).size} of {sum(map(np.size, item_tokens))} tokens"
    elif _has_array_per_item(data, len(items)):
        return data
    elif shape[:1] == (len(items),):
        for group in group_equal_rows(data, len(items)):
            if not all(_may_have_equal_rows(data, items[group[0]], items[number]) for number in group[1:]):
                result += f", of which {group} are equal and may be copies of one item,"
                break
        else:
            return data
    raise InputError(_CONTRACT_MESSAGE.format(result=result, item_count=len(items)))


def _may_have_equal_rows(data: Any, item: Any, other: Any) -> bool:
    """Truncation explains equal rows if the texts share enough characters to fill a row."""
    ids = find_tokens(data)
    length = 0 if ids is None else max(_MIN_AFFIX_LENGTH, ids[0].size // _MAX_TOKENS_PER_CHARACTER)
    return are_items_equal(item, other) or (length > 0 and have_common_affix(item, other, length))


def _iter_token_parts(data: Any) -> Iterator[Any]:
    """Yield the batch and each field of a tuple that has token ids. Ragged rows are yielded padded."""
    for part in [data, *data] if isinstance(data, list | tuple) else [data]:
        if find_tokens(part) is not None:
            yield part
        rows = part.get("input_ids") if isinstance(part, Mapping) else part
        rows = rows.unbind() if isinstance(rows, torch.Tensor) and rows.is_nested else rows
        row_tokens = list(map(find_tokens, rows)) if isinstance(rows, list | tuple) else []
        if row_tokens and all(np.ndim(tokens) == 1 for tokens in row_tokens):
            yield PaddingCollator()([{"input_ids": tokens} for tokens in row_tokens])


def _has_array_per_item(data: Any, item_count: int) -> bool:
    """Two or three arrays with fewer rows than there are items may be the fields of a filtered batch."""
    if (
        not isinstance(data, list)
        or len(data) != item_count
        or not all(hasattr(row, "dtype") for row in data)
    ):
        return False
    may_be_fields = item_count <= 3 and data[0].ndim > 0 and max(map(len, data)) < item_count
    return len({(row.dtype, row.ndim) for row in data}) == 1 and not may_be_fields


def _list_token_variants(data: Any) -> list[Any]:
    """Return the batch's ids, and the ids that a masking collator has moved to `labels` put back."""
    ids = find_tokens(data)
    labels = find_field(data, "labels", ids.shape)
    return [ids] if labels is None else [ids, np.where(labels == IGNORED_LABEL, ids, labels).astype(np.int64)]


def _has_row_per_item(data: Any, item_tokens: list[Any]) -> bool:
    """The row count is not enough, because chunks, or rows with fillers, can be as many as the items."""
    ids = find_tokens(data)
    if len(ids) != len(item_tokens):
        return False
    mask = find_field(data, "attention_mask", ids.shape)
    items = [tokens.tobytes() for tokens in item_tokens]
    variants = [_list_rows(variant, mask) for variant in _list_token_variants(data)]
    if any(all(map(_Row.has_item, rows, items)) for rows in variants):
        return True
    # The collator may have sorted the rows.
    matrices = (np.array([list(map(row.has_item, items)) for row in rows]) for rows in variants)
    return any(matches.any(axis=0).all() and matches.any(axis=1).all() for matches in matrices)


class _Row(NamedTuple):
    """Token ids as int64 bytes. `truncations` are the parts of the row that may be a truncated item."""

    tokens: bytes
    truncations: list[bytes]

    def has_item(self, item: bytes) -> bool:
        is_shifted = bool(self.tokens) and self.tokens in (item[8:], item[:-8])
        return item in self.tokens or is_shifted or any(part and part in item for part in self.truncations)


def _list_rows(ids: Any, mask: Any) -> list[_Row]:
    """Only the longest rows can be truncated. One that is shorter and lacks its item is a placeholder."""
    sequences = [row.ravel() if mask is None else row[mask[number] != 0] for number, row in enumerate(ids)]
    max_length, rows = max(map(len, sequences)), []
    for row in sequences:
        parts = [row, row[1:], row[:-1]] if len(row) > 2 else [row]  # A special token may have been added.
        if mask is None and len(row) > 2 and (run_starts := np.flatnonzero(np.diff(row)) + 1).size:
            parts += [row[run_starts[0] :], row[: run_starts[-1]]]  # A run of equal ids may be padding.
        rows.append(_Row(row.tobytes(), [part.tobytes() for part in parts if len(row) == max_length]))
    return rows


def _has_all_tokens(data: Any, item_tokens: list[Any]) -> bool:
    expected_ids, expected_counts = np.unique(np.concatenate(item_tokens), return_counts=True)
    mask = find_field(data, "attention_mask", find_tokens(data).shape)
    for variant in _list_token_variants(data):
        ids = np.sort(variant if mask is None else variant[mask != 0], axis=None)
        if np.all(
            ids.searchsorted(expected_ids, "right") - ids.searchsorted(expected_ids) >= expected_counts
        ):
            return True
    return False
