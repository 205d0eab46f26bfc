"""Built-in collators for padding and packing, and the contract for every other collator.

A collator is called once per batch. Its result must have one row per item, or all tokens of the items, or be
a `DeclaredBatch`. The check reads only host memory. See journal/step-planner.md.
"""

import dataclasses
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import torch
from torch.utils.data import default_collate

from bodega.integrations.batch_fields import (
    IGNORED_LABEL,
    copy_containers,
    count_rows,
    find_field,
    find_tokens,
    list_token_fields,
)
from bodega.integrations.token_counts import TokenCounter, count_unpadded_tokens
from bodega.protocol.errors import InputError

Collator: TypeAlias = Callable[[list[Any]], Any]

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
    step_fraction: float = 0.0  # Its share of the step's tokens on all ranks; without tokens, of its items.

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
            for name in items[0]
        }
        if "input_ids" in batch and "attention_mask" not in batch:
            masks = [torch.ones(np.shape(item["input_ids"]), dtype=torch.int64) for item in items]
            batch["attention_mask"] = self._pad_values(masks, 0)
        return batch

    def _pad_values(self, values: list[Any], pad_value: int) -> Any:
        first = values[0]
        if isinstance(first, Mapping):
            return self(values)
        is_number_list = isinstance(first, list) and all(isinstance(value, int | float) for value in first)
        if is_number_list or getattr(first, "ndim", 0) > 0:
            sequences = [torch.as_tensor(value) for value in values]
            longest = max(sequences, key=len)
            padded = longest.new_full((len(sequences), *longest.shape), pad_value)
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
        for name in packs[0][0]:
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
    kept = list(range(len(items)))
    if isinstance(data, DeclaredBatch):
        kept, declined = _validate_declaration(data, len(items))
        data, declined_indexes = data.data, declined_indexes + [indexes[position] for position in declined]
    elif collate_items is not default_collate and type(collate_items) not in (
        PaddingCollator,
        PackingCollator,
    ):
        _check_contract(data, items, item_tokens)
    if not kept:
        return CollatedBatch(None, declined_indexes=declined_indexes)
    kept_tokens = [item_tokens[position] for position in kept]
    token_count = count_tokens(data) if count_tokens else _count_trained_tokens(data, kept_tokens)
    kept_indexes = [indexes[position] for position in kept]
    return CollatedBatch(
        data, kept_indexes, declined_indexes, None if token_count is None else int(token_count)
    )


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


def _check_contract(data: Any, items: list[Any], item_tokens: list[Any]) -> None:
    if isinstance(data, list | tuple) and sorted(map(id, data)) == sorted(map(id, items)):
        return
    row_count = count_rows(data)
    result = f"a {type(data).__name__} without rows" if row_count is None else f"{row_count} rows"
    if find_tokens(data) is None or any(tokens is None for tokens in item_tokens):
        if row_count == len(items):
            return
    elif _has_row_per_item(data, item_tokens) or _has_all_tokens(data, item_tokens):
        return
    else:
        result += f" with {_list_unpadded_tokens(data).size} of {sum(map(np.size, item_tokens))} tokens"
    raise InputError(_CONTRACT_MESSAGE.format(result=result, item_count=len(items)))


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
    mask = np.ones(ids.shape, bool) if mask is None else mask != 0
    items = [tokens.tobytes() for tokens in item_tokens]
    variants = [
        [_list_row_forms(row[row_mask]) for row, row_mask in zip(variant, mask, strict=True)]
        for variant in _list_token_variants(data)
    ]
    if any(all(map(_is_row_of_item, rows, items)) for rows in variants):
        return True
    # The collator may have sorted the rows.
    matrices = (
        np.array([[_is_row_of_item(row, item) for item in items] for row in rows]) for rows in variants
    )
    return any(matches.any(axis=0).all() and matches.any(axis=1).all() for matches in matrices)


def _list_row_forms(row: Any) -> list[bytes]:
    """Return the row, and the row without the run of equal ids at either end, which may be padding."""
    if not (run_starts := np.flatnonzero(np.diff(row)) + 1).size:
        return [row.tobytes()]
    return [row.tobytes(), row[run_starts[0] :].tobytes(), row[: run_starts[-1]].tobytes()]


def _is_row_of_item(row_forms: list[bytes], item: bytes) -> bool:
    return item in row_forms[0] or any(form and form in item for form in row_forms)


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
