"""Merged reads return what separate ones do."""

import os

import numpy as np
import pytest

from bodega.client.sources.range_reads import read_equal_ranges, read_ranges


@pytest.mark.parametrize("range_count", [0, 1, 2, 10, 500])
@pytest.mark.parametrize("is_sorted", [True, False])
def test_ranges_match_separate_reads(tmp_path, range_count, is_sorted):
    generator = np.random.default_rng(range_count)
    for name in "ab":
        (tmp_path / name).write_bytes(generator.bytes(200_100))
    offsets, lengths = generator.integers(0, 200_000, range_count), generator.integers(0, 100, range_count)
    if is_sorted:
        offsets.sort()
    with (tmp_path / "a").open("rb") as first, (tmp_path / "b").open("rb") as second:
        descriptors = np.where(np.arange(range_count) % 100 < 50, first.fileno(), second.fileno())
        expected = list(map(os.pread, descriptors, lengths, offsets))
        assert read_ranges(descriptors, offsets, lengths) == expected
        expected = [os.pread(first.fileno(), 32, offset) for offset in offsets]
        assert read_equal_ranges(first.fileno(), offsets, 32) == b"".join(expected)
        assert read_equal_ranges(first.fileno(), np.append(200_090, offsets), 32) == b""
