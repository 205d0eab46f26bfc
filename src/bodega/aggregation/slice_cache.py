"""The slices that an aggregator keeps in memory, each with the updates that it has added so far."""

import dataclasses
import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np

from bodega.aggregation.folding import Array, UpdateAccumulator
from bodega.aggregation.round_state import StoredState
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.model.weights import UpdateWeight
from bodega.protocol.tensors import Tensors

_ARRAY_OBJECT_BYTES = 400  # With its name and its entry in a dictionary.


class SliceDigests(NamedTuple):
    """Identifies a slice of a version. A logged version has no digest of its state, which the cut decides."""

    last_update_number: int
    weights: bytes
    state: bytes | None
    round_state: bytes | None


class AnchorSlice(NamedTuple):
    digest: bytes
    data: memoryview


class WeightedUpdate(NamedTuple):
    update: AcceptedUpdate
    weight: UpdateWeight | None


@dataclasses.dataclass
class PartialFold:
    """Only the task that has taken it from its SliceState may change it."""

    accumulator: UpdateAccumulator
    updates: list[WeightedUpdate] = dataclasses.field(default_factory=list)  # In the accumulator.
    positions: Iterator[int] = dataclasses.field(default_factory=itertools.count)  # For progress reports.


@dataclasses.dataclass
class SliceState:
    """One slice of a model version. Its arrays are never modified, so concurrent requests may share them."""

    version: int
    digests: SliceDigests
    model: Tensors
    stored: StoredState
    anchor: AnchorSlice | None = None
    fold: PartialFold | None = None

    def take_fold(self, updates: Sequence[WeightedUpdate]) -> PartialFold | None:
        """Return the fold if `updates` continue it. After a skip or a restore they may not."""
        fold, self.fold = self.fold, None
        return fold if fold and is_prefix(fold.updates, updates) else None

    def count_bytes(self) -> int:
        arrays = itertools.chain(
            *(tensors.values() for tensors in (self.model, *self.stored)),
            [np.asarray(self.anchor.data)] if self.anchor else (),
            self.fold.accumulator.iter_arrays() if self.fold else (),
        )
        return _count_retained_bytes(arrays)


class SliceCache:
    """A full cache evicts nothing: versions visit the slices cyclically, so each eviction causes a miss."""

    def __init__(self, max_bytes: int) -> None:
        self.byte_count = 0
        self._max_bytes = max_bytes
        self._entries: dict[int, tuple[SliceState, int]] = {}  # With its bytes, by slice index.

    def __len__(self) -> int:
        return len(self._entries)

    def get_state(self, index: int) -> SliceState | None:
        return self._entries[index][0] if index in self._entries else None

    def has_room(self, index: int, byte_count: int) -> bool:
        """Return whether slice `index` may have `byte_count` bytes in all."""
        own_byte_count = self._entries[index][1] if index in self._entries else 0
        return self.byte_count - own_byte_count + byte_count <= self._max_bytes

    def store_state(self, index: int, state: SliceState) -> bool:
        """Keep as much of `state` as fits, and return whether that is all of it."""
        self._remove_state(index)
        has_fold = state.fold is not None
        if not self.has_room(index, byte_count := state.count_bytes()):
            state.fold = None
            if has_fold:
                self.store_state(index, state)
            return False
        self._entries[index] = state, byte_count
        self.byte_count += byte_count
        return True

    def retain_states(self, predicate: Callable[[int, SliceState], bool]) -> None:
        for index in [index for index, (state, _) in self._entries.items() if not predicate(index, state)]:
            self._remove_state(index)

    def _remove_state(self, index: int) -> None:
        if index in self._entries:
            self.byte_count -= self._entries.pop(index)[1]


def is_prefix(prefix: Sequence[object], values: Sequence[object]) -> bool:
    return list(values[: len(prefix)]) == list(prefix)


def _count_retained_bytes(arrays: Iterable[Array]) -> int:
    """A view retains its whole buffer, and a buffer counts once."""
    buffer_sizes: dict[int, int] = {}
    array_count = 0
    for array in arrays:
        owner: Any = array
        while (
            base := owner.obj if isinstance(owner, memoryview) else getattr(owner, "base", None)
        ) is not None:
            owner = base
        buffer_sizes[id(owner)] = owner.nbytes if isinstance(owner, np.ndarray) else len(owner)
        array_count += 1
    return sum(buffer_sizes.values()) + _ARRAY_OBJECT_BYTES * array_count
