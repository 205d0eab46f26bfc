"""One iteration of `iter_steps`: which of its batches have a gradient.

Autograd numbers the nodes that a thread creates. The nodes from the time at which the loop body iterates over
a batch are that batch's forward pass, so a backward pass shows which batches it covers.
"""

import contextlib
import functools
import sys
import threading
from collections.abc import Callable, Iterator
from typing import Any, SupportsIndex

import torch
from torch.utils._pytree import register_pytree_node

from bodega.integrations.autograd_graph import get_compilation_count, get_node_count, list_nodes, list_roots
from bodega.integrations.model_calls import ModelCalls

_MAX_METRIC_NODE_COUNT = 16  # More nodes than this outside any backward pass are taken for a forward pass.


class Iteration:
    """Accelerate's `accumulate` counts batches across iterations and tasks, and steps early only at the end
    of its data loader. So each iteration acts as a data loader, which keeps the two counts aligned.
    """

    remainder = -1  # To Accelerate: no batch is padded.

    def __init__(self, calls: ModelCalls, empty_positions: set[int]) -> None:
        self.batch_count = len(calls.batches)
        self._calls = calls
        self.has_cleared_gradients = False
        self.was_read = False
        self._empty_positions = empty_positions
        self._closed_spans: list[tuple[int, range]] = []  # A batch's position, and its nodes' numbers.
        self._open_spans: list[tuple[int, int]] = []  # The same, with the first number.
        self._covered_positions: set[int] = set()
        self._unattributed_count = 0  # Forward passes outside any span that had a backward pass.
        self._highest_node_number = -1
        self._root_numbers: list[int] = []  # Of the latest backward pass.
        self._thread_id = threading.get_ident()
        # The spans of zipped slices overlap, so they cannot show that a batch lacks a backward pass.
        self._slice_spans: dict[int, range] = {}
        self._covered_slice_positions: set[int] = set()
        self._initial_node_count = get_node_count()
        self._initial_compilation_count = get_compilation_count()
        self._graph_span = range(0)  # The node numbers of the latest backward pass.
        self._node_count_after_backward = 0  # Checkpointing creates nodes during the pass.

    @property
    def end_of_dataloader(self) -> bool:
        open_positions = {position for position, _ in self._open_spans}
        finished_positions = self._covered_positions | (self._list_forward_positions() - open_positions)
        return self.batch_count - len(finished_positions) - self._unattributed_count <= 1

    @property
    def has_pass_per_batch(self) -> bool:
        return self._unattributed_count >= len(self._list_uncovered_positions())

    @contextlib.contextmanager
    def track_batch(self, position: int) -> Iterator[None]:
        self._open_spans.append(span := (position, get_node_count()))
        try:
            yield
        finally:
            self._open_spans.remove(span)
            if numbers := range(span[1], get_node_count()):
                self._closed_spans.append((position, numbers))

    @contextlib.contextmanager
    def track_sliced_batch(self, position: int) -> Iterator[None]:
        self._slice_spans[position] = range(start := get_node_count(), sys.maxsize)
        try:
            yield
        finally:
            self._slice_spans[position] = range(start, get_node_count())

    def record_backward(self, was_cleared: bool) -> None:
        if was_cleared:
            self._calls.clear_gradients()
            self._covered_slice_positions.clear()
            self.has_cleared_gradients = True
            self._covered_positions, self._unattributed_count, self._highest_node_number = set(), 0, -1
        roots = list_roots(self._thread_id)
        list_graph_nodes = functools.cache(lambda: list_nodes(roots))
        only_position = self._find_only_new_position()
        if only_position is None or not self._calls.record_batch_backward(only_position):
            self._calls.record_backward(list_graph_nodes())
        if self.batch_count == 1 or not roots:
            self._unattributed_count += 1
            return
        torch.autograd.Variable._execution_engine.queue_callback(self._finish_backward)
        numbers = [root._sequence_nr() for root in roots]
        if numbers == self._root_numbers and not was_cleared:
            return
        self._root_numbers = numbers
        if only_position is None:  # Else the roots suffice.
            numbers = [node._sequence_nr() for node in list_graph_nodes()]
        positions = {
            position for position, span in self._closed_spans if any(map(span.__contains__, numbers))
        }
        positions |= {position for position, start in self._open_spans[-1:] if max(numbers) >= start}
        self._covered_positions |= positions
        self._covered_slice_positions |= {
            position for position, span in self._slice_spans.items() if any(map(span.__contains__, numbers))
        }
        self._graph_span = range(min(numbers), max(numbers) + 1)
        self._unattributed_count += not positions and min(numbers) > self._highest_node_number
        self._highest_node_number = max(self._highest_node_number, *numbers)

    def find_skipped_positions(self, has_closure: bool) -> set[int] | None:
        """Return the positions of the batches without a gradient, or None if those are unknown."""
        if self.has_pass_per_batch or not self.was_read:  # `torch.cat` takes the list as a whole.
            return set()
        if self._list_uncovered_positions() <= self._covered_slice_positions:
            return set()
        if self.has_cleared_gradients and not has_closure:  # L-BFGS calls its closure repeatedly.
            return None
        if self._unattributed_count:  # One pass may cover all batches.
            is_only_pass = self._unattributed_count == 1 and not self._covered_positions
            return set() if is_only_pass and (has_closure or not self._has_unused_forward_pass()) else None
        # A batch without a forward pass of its own may be part of a later batch's.
        positions = self._list_uncovered_positions()
        return positions if positions <= self._list_forward_positions() else None

    def _find_only_new_position(self) -> int | None:
        """Return the position of the current batch, unless another one awaits a backward pass too."""
        if self.batch_count == 1:
            return 0
        closed_positions = {position for position, _ in self._closed_spans}
        return (
            self._open_spans[-1][0]
            if self._open_spans and closed_positions <= self._covered_positions
            else None
        )

    def _finish_backward(self) -> None:
        if threading.get_ident() == self._thread_id:
            self._node_count_after_backward = get_node_count()

    def _has_unused_forward_pass(self) -> bool:
        """Return whether a forward pass outside the spans precedes the graph or follows its backward pass."""
        if get_compilation_count() != self._initial_compilation_count:
            return False
        graph = self._graph_span
        numbers = {
            *range(self._initial_node_count, graph.start),
            *range(max(graph.stop, self._node_count_after_backward), get_node_count()),
        }.difference(*(span for _, span in self._closed_spans))
        return len(numbers) > min(_MAX_METRIC_NODE_COUNT, len(graph) // 2)

    def _list_uncovered_positions(self) -> set[int]:
        return set(range(self.batch_count)) - self._covered_positions - self._empty_positions

    def _list_forward_positions(self) -> set[int]:
        return {position for position, _ in self._closed_spans} | {
            position for position, start in self._open_spans if get_node_count() > start
        }


class BatchList(list[Any]):
    """The batches of `iteration`. `on_read` is called whenever the loop body accesses them."""

    def __init__(
        self, batches: Any, iteration: Iteration | None = None, on_read: Callable[[], None] = lambda: None
    ) -> None:
        """Libraries that move a list to a device call its type with the new items alone."""
        super().__init__(batches)
        self._iteration = iteration
        self._on_read = on_read
        self._initial_ids = list(map(id, super().__iter__()))
        self._slice_positions: range | None = None  # In the iteration, if this list is a slice.

    def __reduce_ex__(self, _: object) -> Any:
        return list, (self.copy(),)

    def __getitem__(self, index: Any) -> Any:
        self._record_read()
        value = super().__getitem__(index)
        if isinstance(index, slice) and self._is_unchanged():
            value = BatchList(value, self._iteration, self._on_read)
            value._slice_positions = (self._slice_positions or range(len(self)))[index]
        return value

    def __reversed__(self) -> Iterator[Any]:
        return reversed(self.copy())

    def copy(self) -> list[Any]:
        self._record_read()
        return super().copy()

    def pop(self, index: SupportsIndex = -1) -> Any:
        self._record_read()
        return super().pop(index)

    def _record_read(self) -> None:
        self._on_read()
        if self._iteration:
            self._iteration.was_read = True

    def __iter__(self) -> Iterator[Any]:
        self._record_read()
        iteration = self._iteration if self._is_unchanged() else None
        for position, batch in enumerate(super().__iter__()):
            if iteration is None:
                yield batch
            elif self._slice_positions:
                with iteration.track_sliced_batch(
                    self._slice_positions.start + position * self._slice_positions.step
                ):
                    yield batch
            else:
                with iteration.track_batch(position):
                    yield batch

    def _is_unchanged(self) -> bool:
        """The positions in a list that the loop body has changed mean nothing."""
        return list(map(id, super().__iter__())) == self._initial_ids


register_pytree_node(BatchList, lambda batches: (batches.copy(), None), lambda batches, _: list(batches))
