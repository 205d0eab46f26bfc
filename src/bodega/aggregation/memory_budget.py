"""Divides an aggregator's memory between the slices in progress and those that it keeps."""

import math
from typing import NamedTuple

from bodega.protocol.errors import InputError
from bodega.protocol.model.slices import ModelLayout
from bodega.protocol.topology import ProcessRole, Topology
from bodega.runtime.memory_limit import read_memory_limit

MIN_DEFAULT_BYTES = 2 * 2**30
# Of a machine's memory, for all of its aggregators. Registries take two thirds, and stores an eighth.
_FRACTION_BESIDE_REGISTRIES, _FRACTION_WITHOUT_REGISTRIES = 1 / 6, 2 / 3
_OVERHEAD_BYTES = 768 * 2**20  # For the interpreter, Numba, read-ahead and fragmentation.
# Seven F32 arrays of old and new weights and state, three anchors, 16-bit weights and two batches of updates.
_SLOT_BYTES_PER_ELEMENT = 40
_CACHED_BYTES_PER_ELEMENT = 18  # F32 weights, origin, momentum and total, and the anchor.
_CACHED_OBJECT_BYTES = 2**20  # Per slice, for array objects and small tensors.
_MAX_SLOT_COUNT = 4  # Some slices are folded while others wait for the stores.


class MemoryBudget(NamedTuple):
    slot_count: int  # Of slices in progress.
    cache_bytes: int


def choose_default_bytes(topology: Topology, process_name: str) -> int:
    if process_name not in topology.processes:
        return MIN_DEFAULT_BYTES
    processes, registries = topology.processes, topology.get_process_names(ProcessRole.REGISTRY)
    has_registries = processes[process_name].machine_host in {
        processes[name].machine_host for name in registries
    }
    fraction = _FRACTION_BESIDE_REGISTRIES if has_registries else _FRACTION_WITHOUT_REGISTRIES
    process_count = topology.count_host_processes(process_name, ProcessRole.AGGREGATOR)
    return max(MIN_DEFAULT_BYTES, int(fraction * read_memory_limit() / process_count))


def plan_memory(layout: ModelLayout, memory_bytes: int, aggregator_count: int = 1) -> MemoryBudget:
    """Prefer fewer slices in progress to an owned slice that is read from the stores for every version."""
    element_count = max(sum(stop - start for _, start, stop in ranges) for ranges in layout.slices)
    slot_bytes = _SLOT_BYTES_PER_ELEMENT * max(element_count, layout.slice_byte_count // 4)
    if memory_bytes < (min_bytes := min(_OVERHEAD_BYTES + slot_bytes, MIN_DEFAULT_BYTES)):
        raise InputError(
            f"aggregator.memory_bytes={memory_bytes} cannot hold one slice of this model; "
            f"set at least {min_bytes}"
        )
    free_bytes = memory_bytes - _OVERHEAD_BYTES
    slot_count = min(max(1, free_bytes // slot_bytes), _MAX_SLOT_COUNT)
    # A slice of 16-bit weights has those in addition, and more elements than one of F32 weights.
    is_narrow = 4 * element_count > layout.slice_byte_count
    state_bytes = (
        _CACHED_BYTES_PER_ELEMENT * element_count + is_narrow * layout.slice_byte_count + _CACHED_OBJECT_BYTES
    )
    owned_bytes = math.ceil(len(layout.slices) / aggregator_count) * state_bytes
    if free_bytes - owned_bytes >= slot_bytes:
        slot_count = min(slot_count, (free_bytes - owned_bytes) // slot_bytes)
    return MemoryBudget(slot_count, max(0, free_bytes - slot_count * slot_bytes))
