"""Reads a Hugging Face Dataset's JSON columns as a Parquet file with the same data is read.

Its Json feature parses numbers inexactly: 0.7 as 0.7000000000000001.
"""

import contextlib
from collections.abc import Sequence
from typing import Any

from bodega.client.sources.identity import InvalidRecordError, find_field
from bodega.client.sources.json_columns import decode_json_values, has_json_type


class DatasetJsonColumns:
    def __init__(self, dataset: Any, paths: Sequence[str]) -> None:
        """`paths` select the columns. `dataset` has no transform."""
        schema, self._types = dataset.features.arrow_schema, {}
        names = None if dataset.format.get("output_all_columns") else dataset.format.get("columns")
        for path in paths:
            with contextlib.suppress(InvalidRecordError):  # Validation reports a missing field.
                name, _ = find_field(names or schema.names, path)
                data_type = schema.field(name).type
                if has_json_type(data_type) and getattr(dataset.features[name], "decode", True):
                    self._types[name] = data_type
        self._dataset = dataset.with_format("arrow", list(self._types)) if self._types else None

    def replace_values(self, rows: list[dict[str, Any]], indexes: Sequence[int]) -> None:
        """`rows` are the dataset's own values for `indexes`."""
        if self._dataset is None or not rows:
            return
        table = self._dataset[list(indexes)]
        for name, data_type in self._types.items():
            for row, value in zip(rows, table.column(name).to_pylist(), strict=True):
                with contextlib.suppress(InvalidRecordError):  # Only the Dataset's parser accepts NaN.
                    row[name] = decode_json_values(value, data_type)
