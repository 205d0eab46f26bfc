"""The hash table, through the memtable, which grows and combines it."""

import asyncio

import numpy as np
import pytest

from bodega.index import memtable as memtable_module
from bodega.index.kernel import view_read_only
from bodega.index.manifest import IndexKind
from bodega.index.row_table import RowTable
from bodega.protocol.errors import InvariantError
from tests.index.index_harness import add_to_model, lookup_in_model
from tests.index.tag_samples import DISTRIBUTIONS, generate_tags, view_unaligned


@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
@pytest.mark.parametrize("pool_size", [30, 3000])
def test_operations_match_a_dict(distribution, pool_size, monkeypatch):
    monkeypatch.setattr(memtable_module, "_MIN_ROW_COUNT", 8)
    generator = np.random.default_rng(pool_size)
    pool = generate_tags(distribution, pool_size, generator)
    memtable, expected = memtable_module.Memtable(IndexKind.REGISTRANTS, seed=7), {}
    for _ in range(300):
        tags = view_unaligned(pool[generator.integers(pool_size, size=generator.integers(pool_size // 3))])
        operation = int(generator.integers(12))
        if operation < 9:
            if operation < 5:
                memtable.hash_proposed_chunk(view_read_only(tags), 1 + operation % 3)
                add_to_model(expected, tags, 1 + operation % 3)
                asyncio.run(memtable.grow_table())
                assert memtable.lookup_values(pool).tolist() == lookup_in_model(expected, pool)
            memtable.append_chunk(view_read_only(tags), 1 + operation % 3)
            add_to_model(expected, tags, 1 + operation % 3)
        elif operation == 9:
            asyncio.run(memtable.grow_table())
        elif operation == 10:
            memtable.drop_table()
        else:
            memtable.remove_oldest_chunks(len(memtable.chunks))
            expected.clear()
        assert memtable.lookup_values(pool).tolist() == lookup_in_model(expected, pool)


def test_rows_beyond_the_capacity_are_refused():
    table = RowTable(seed=1, capacity=1)
    table.clear_rows()
    with pytest.raises(InvariantError, match=r"exceed self\.capacity=1"):
        table.append_rows(np.ones((2, 2), np.uint64), 1)
    assert table.row_count == 0
