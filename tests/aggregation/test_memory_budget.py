import numpy as np
import pytest

from bodega.aggregation import memory_budget
from bodega.aggregation.folding import UpdateAccumulator
from bodega.aggregation.memory_budget import MIN_DEFAULT_BYTES, choose_default_bytes, plan_memory
from bodega.aggregation.round_state import StoredState
from bodega.aggregation.slice_cache import PartialFold, SliceCache, SliceDigests, SliceState
from bodega.protocol.errors import InputError
from bodega.protocol.model.slices import ModelLayout
from bodega.protocol.run.manifest import TensorSpec
from bodega.protocol.topology import ProcessInfo, ProcessRole, Topology

MEBIBYTE = 2**20


def create_layout(dtype_name, element_count):
    return ModelLayout({"weights": TensorSpec(dtype_name, [element_count])})


def create_state(weights):
    return SliceState(0, SliceDigests(0, b"", None, None), {"weights": weights}, StoredState({}, {}))


def test_the_smallest_default_holds_the_weights_and_the_anchor_of_a_small_model():
    budget = plan_memory(create_layout("F32", element_count := 124_000_000), MIN_DEFAULT_BYTES)
    assert budget.cache_bytes >= 6 * element_count


@pytest.mark.parametrize(("dtype_name", "slot_count"), [("F32", 2), ("BF16", 1)])
def test_the_largest_slices_displace_the_cache(dtype_name, slot_count):
    assert plan_memory(create_layout(dtype_name, 8 * 10**9), MIN_DEFAULT_BYTES) == (slot_count, 0)


@pytest.mark.parametrize(("dtype_name", "parameter_bytes", "slot_count"), [("F32", 18, 2), ("BF16", 20, 1)])
def test_fifty_servers_of_32_gibibytes_keep_8_billion_parameters(dtype_name, parameter_bytes, slot_count):
    budget = plan_memory(create_layout(dtype_name, 8 * 10**9), 32 * 2**30 // 6, aggregator_count=50)
    assert budget.slot_count == slot_count
    assert 50 * budget.cache_bytes >= 1.05 * parameter_bytes * 8 * 10**9


def test_a_budget_below_one_slice_is_refused_with_the_minimum():
    with pytest.raises(InputError, match=f"memory_bytes=1000 .* at least {MIN_DEFAULT_BYTES}"):
        plan_memory(create_layout("BF16", 8 * 10**9), 1000)


@pytest.mark.parametrize(
    ("neighbour_role", "machine_gibibytes", "expected_gibibytes"),
    [("registry", 96, 16), ("store", 96, 64), ("aggregator", 96, 32), ("registry", 4, 2)],
)
def test_the_default_follows_the_machine(monkeypatch, neighbour_role, machine_gibibytes, expected_gibibytes):
    monkeypatch.setattr(memory_budget, "read_memory_limit", lambda: machine_gibibytes * 2**30)
    processes = [
        ("own", "aggregator", "a:1"),
        ("neighbour", neighbour_role, "a:2"),
        ("remote", "registry", "b:1"),
    ]
    topology = Topology(
        1,
        {name: ProcessInfo(name, name, ProcessRole(role), address, "") for name, role, address in processes},
        {},
    )
    assert choose_default_bytes(topology, "own") == expected_gibibytes * 2**30


def test_a_view_counts_with_its_whole_buffer():
    cache = SliceCache(MEBIBYTE)
    assert not cache.store_state(0, create_state(np.frombuffer(np.zeros(MEBIBYTE).data, np.float32)[:1]))
    assert (len(cache), cache.byte_count) == (0, 0)


def test_a_full_cache_drops_a_fold_before_its_slice_and_evicts_no_other_slice():
    cache = SliceCache(int(2.5 * MEBIBYTE))
    states = [create_state(np.zeros(MEBIBYTE // 4, np.float32)) for _ in range(3)]
    assert [cache.store_state(index, state) for index, state in enumerate(states)] == [True, True, False]
    states[0].fold = PartialFold(UpdateAccumulator(states[0].model, {}))
    assert cache.store_state(0, states[0])  # The accumulator shares the slice's arrays.
    states[0].fold.accumulator.add_update(states[1].model, None)
    assert not cache.store_state(0, states[0])
    assert (cache.get_state(0).fold, len(cache)) == (None, 2)
