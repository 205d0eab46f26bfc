"""Finds the Hugging Face Datasets behind PyTorch's Subset and ConcatDataset, to read their JSON exactly."""

import bisect
import itertools
import sys
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import Any, TypeAlias

# Takes a sequence's own rows and their indexes, and replaces the rows' JSON values.
JsonReplacer: TypeAlias = Callable[[list[dict[str, Any]], Sequence[int]], None]


def create_json_replacer(records: Any, paths: Sequence[str]) -> JsonReplacer | None:
    """Return None if `records` has no Dataset. A transform or a wrapper's subclass may give any values."""
    torch_data = sys.modules.get("torch.utils.data")
    if type(records) is getattr(torch_data, "Subset", None):
        return _create_wrapper_replacer([records.dataset], lambda index: int(records.indices[index]), paths)
    if type(records) is getattr(torch_data, "ConcatDataset", None):
        return _create_wrapper_replacer(records.datasets, int, paths)
    schema = getattr(getattr(records, "features", None), "arrow_schema", None)
    if not schema or getattr(records, "format", {}).get("type") == "custom":
        return None
    from bodega.client.sources.dataset_columns import DatasetJsonColumns  # It imports pyarrow.

    return DatasetJsonColumns(records, paths).replace_values


def _create_wrapper_replacer(
    parts: Sequence[Any], convert_index: Callable[[int], int], paths: Sequence[str]
) -> JsonReplacer | None:
    """`convert_index` gives an index into the concatenation of `parts`, which may be negative."""
    if not any(replacers := [create_json_replacer(part, paths) for part in parts]):
        return None
    offsets = [0, *itertools.accumulate(map(len, parts))]

    def replace_values(rows: list[dict[str, Any]], indexes: Sequence[int]) -> None:
        part_rows, part_indexes = defaultdict(list), defaultdict(list)
        for row, index in zip(rows, indexes, strict=True):
            total_index = convert_index(index) % offsets[-1]
            part_index = bisect.bisect_right(offsets, total_index) - 1
            part_rows[part_index].append(row)
            part_indexes[part_index].append(total_index - offsets[part_index])
        for part_index, row_indexes in part_indexes.items():
            if replacer := replacers[part_index]:
                replacer(part_rows[part_index], row_indexes)

    return replace_values
