import numpy as np
import pytest

from bodega.index.tag_table import TagTable
from bodega.protocol.errors import InvariantError
from tests.index.tag_samples import DISTRIBUTIONS, generate_tags, list_keys, view_unaligned


@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
@pytest.mark.parametrize("pool_size", [30, 3000])
def test_operations_match_a_dict(distribution, pool_size):
    generator = np.random.default_rng(pool_size)
    pool = generate_tags(distribution, pool_size, generator)
    table, expected = TagTable(seed=7), {}
    for _ in range(300):
        tags = view_unaligned(pool[generator.integers(pool_size, size=generator.integers(pool_size // 3))])
        keys = list_keys(tags)
        operation = generator.integers(21)
        if operation < 10:
            values = generator.integers(1, 2**64, size=len(tags), dtype=np.uint64)
            table.insert_values(tags, values)
            expected.update(zip(keys, values.tolist(), strict=True))
        elif operation < 20:
            table.combine_values(tags, 5, conflict_value=9)
            for key in keys:
                expected[key] = 5 if expected.get(key, 5) == 5 else 9
        else:
            table.clear()
            expected.clear()
        assert len(table) == len(expected)
        assert table.lookup_values(pool).tolist() == [expected.get(key, 0) for key in list_keys(pool)]


@pytest.mark.parametrize("values", [0, np.array([1, 0], np.uint64)])
def test_value_zero_is_refused(values):
    table = TagTable(seed=1)
    with pytest.raises(InvariantError, match="values contains 0"):
        table.insert_values(np.ones((2, 2), np.uint64), values)
    assert len(table) == 0
