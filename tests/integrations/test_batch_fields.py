"""Copies of a row or batch have the original's values."""

import collections

import pytest

from tests.integrations.extras import require_modules

require_modules("torch")

from bodega.integrations.batches.batch_fields import copy_containers, move_to_device  # noqa: E402


@pytest.mark.parametrize("copy_row", [copy_containers, lambda row: move_to_device(row, "cpu")])
def test_counter_keeps_its_counts(copy_row):
    row = {"counts": collections.Counter(a=2, b=1)}
    counts = copy_row(row)["counts"]
    assert (type(counts), dict(counts)) == (collections.Counter, {"a": 2, "b": 1})
    assert counts is not row["counts"]
