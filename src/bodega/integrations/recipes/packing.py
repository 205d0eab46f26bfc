"""Packs the sequences of each micro-batch, which changes no step's records, loss or gradient.

See journal/batched-checksums.md.
"""

import dataclasses
from typing import Any

from bodega.integrations.batches.collation import Collator, DeclaredBatch, PackingCollator, PaddingCollator
from bodega.integrations.batches.packing_check import PROBE_PACK_LENGTH, check_packing
from bodega.protocol.errors import InputError

# A test compares each type's packed and padded gradients. `check_packing` alone is not enough for a default,
# because it accepts a small effect of recurrent layers, and ignores the padding in a router's loss.
PACKED_MODEL_TYPES = frozenset({
    "gemma", "gemma2", "gemma3_text", "gpt2", "gpt_neox", "granite", "llama", "mistral", "olmo2", "phi",
    "phi3", "qwen2", "qwen3", "smollm3",
})  # fmt: skip


def create_collator(model: Any, sequence_length: int, pad_token_id: int) -> Collator:
    """Return a collator that packs if `model` keeps packed sequences apart, and otherwise one that pads."""
    if model.config.model_type not in PACKED_MODEL_TYPES:
        return PaddingCollator(pad_token_id)
    try:
        check_packing(model, PackingCollator(PROBE_PACK_LENGTH), batch_size=2)
    except InputError:
        return PaddingCollator(pad_token_id)
    return _MicroBatchPacker(sequence_length, pad_token_id)


@dataclasses.dataclass(frozen=True)
class _MicroBatchPacker:
    """Chooses the row count with the fewest token slots. `max_row_length` bounds the attention's cost."""

    max_row_length: int
    pad_token_id: int

    def __call__(self, items: list[Any]) -> Any:
        layouts = [_distribute_items(items, row_count) for row_count in range(len(items), 0, -1)]
        # The first layout has one item per row, and wins a tie.
        row_length, rows = min(
            layouts, key=lambda layout: (layout[0] > self.max_row_length, layout[0] * len(layout[1]))
        )
        if len(rows) == len(items):
            return PaddingCollator(self.pad_token_id)(items)
        batch = PackingCollator(row_length, self.pad_token_id)([item for row in rows for item in row])
        return DeclaredBatch(batch, kept=range(len(items)))


def _distribute_items(items: list[Any], row_count: int) -> tuple[int, list[list[Any]]]:
    """Add each item, longest first, to the shortest row. Return the longest row's length, and the rows."""
    rows: list[list[Any]] = [[] for _ in range(row_count)]
    row_lengths = [0] * row_count
    for item in sorted(items, key=lambda item: len(item["input_ids"]), reverse=True):
        row_number = row_lengths.index(min(row_lengths))
        rows[row_number].append(item)
        row_lengths[row_number] += len(item["input_ids"])
    return max(row_lengths), rows
