import pytest

from bodega.aggregation.memory_budget import plan_memory
from bodega.protocol.manifest import TensorSpec
from bodega.protocol.slices import ModelLayout


def test_the_caches_hold_the_weights_and_the_anchor_of_a_small_model():
    budget = plan_memory(ModelLayout({"weights": TensorSpec("F32", [element_count := 124_000_000])}))
    assert budget.slice_cache_bytes >= 4 * element_count
    assert budget.anchor_cache_bytes >= 2 * element_count


@pytest.mark.parametrize(("dtype_name", "slot_count"), [("F32", 2), ("BF16", 1)])
def test_the_largest_slices_displace_the_caches(dtype_name, slot_count):
    assert plan_memory(ModelLayout({"weights": TensorSpec(dtype_name, [8 * 10**9])})) == (slot_count, 0, 0)
