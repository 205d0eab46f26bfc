"""One iteration of `iter_steps`: its batches, and what the loop body has stated about them."""

from collections.abc import Iterable, Iterator
from typing import Any

import torch
from torch.utils._pytree import register_pytree_node

from bodega.integrations.batches.batch_fields import find_first_shape
from bodega.integrations.batches.collation import CollatedBatch
from bodega.integrations.own_loop.backward_monitor import BackwardMonitor, GradientHooks
from bodega.integrations.own_loop.input_counter import InputCounter
from bodega.protocol.errors import InputError

_STATEMENT_MESSAGE = """\
{cause}, so it is unknown which records this step trains. Run one backward pass per batch before \
optimizer.step(), or say before the step what the gradients contain:
    batches.mark_trained()            # Every batch, as after one backward pass for the sum of their losses.
    batches.mark_untrained(position)  # Not this batch. Its records are trained later."""


class Iteration:
    """A step trains all batches but those marked as untrained. It is refused if the loop contradicts that."""

    def __init__(
        self, batches: list[CollatedBatch], parameters: list[torch.Tensor], hooks: GradientHooks
    ) -> None:
        self.batches = batches
        self.untrained_positions: set[int] = set()
        self.is_marked_trained = False
        self.is_finished = False  # Its step has run, or the loop has moved on without one.
        self.current_position: int | None = None  # Of the loop body's iteration over the list.
        self._backward_positions: set[int] = set()  # The values of `current_position` in backward passes.
        self._has_cleared_gradients = False
        self.has_unexplained_late_pass = False  # After the step, and possibly for rows of its batches.
        self.has_counted_rows = False
        self.inputs = InputCounter(self._discard_cleared_inputs)
        self._shapes = [find_first_shape(batch.data) or (len(batch.indexes),) for batch in batches]
        self._flat_sizes = list(map(_count_flattened_rows, batches))
        self.monitor = BackwardMonitor(hooks, parameters, self._record_pass, self._record_clearing)

    def close(self) -> None:
        self.is_finished = True
        self.monitor.close()
        del self.monitor  # It refers to this object, which holds the batches.

    def list_trained_positions(self) -> list[int]:
        positions = (position for position, batch in enumerate(self.batches) if not batch.is_filler)
        return [position for position in positions if position not in self.untrained_positions]

    def check_backward_passes(self) -> None:
        """Raise InputError unless the gradients are known, or stated, to have exactly the trained batches."""
        positions, monitor = self.list_trained_positions(), self.monitor
        if monitor.has_gradient() and monitor.is_in_pass:
            raise InputError(
                "a backward pass raised an exception and left a part of its gradient; skip this step, or "
                "call optimizer.zero_grad() and repeat all of its batches"
            )
        is_contradicted = self.untrained_positions & self._backward_positions and not self.is_marked_trained
        if monitor.has_gradient() and self.untrained_positions and (is_contradicted or not positions):
            raise InputError(
                f"the batches at positions {sorted(self.untrained_positions)} are marked as untrained, but a "
                "backward pass ran for them; skip this step"
            )
        if positions and not monitor.has_gradient():
            raise InputError(
                "no parameter has a gradient at optimizer.step(), so records would be done without being "
                "trained; call optimizer.zero_grad() only after the step, and skip the step of a failed batch"
            )
        if self.is_marked_trained or self._backward_positions.issuperset(positions) or len(self.batches) == 1:
            return
        filler_count = sum(batch.is_filler for batch in self.batches)
        if self._backward_positions or monitor.pass_count not in (
            len(positions),
            len(positions) + filler_count,
        ):
            cause = f"{len(positions)} batches had {monitor.pass_count} backward passes"
            if self._has_cleared_gradients:
                cause = "the gradients were cleared between two batches"
            raise InputError(_STATEMENT_MESSAGE.format(cause=cause))

    def check_row_count(self) -> None:
        """Raise InputError if the model was called, and not on each row of the batches equally often."""
        positions, input_shapes = self.list_trained_positions(), self.inputs.shapes
        if self.is_marked_trained or not (positions and input_shapes):
            return
        self.has_counted_rows = True
        shapes = [self._shapes[position] for position in positions]
        row_count, input_count = sum(shape[0] for shape in shapes), sum(shape[0] for shape in input_shapes)
        item_count = sum(len(self.batches[position].indexes) for position in positions)
        for expected_count in {row_count, item_count} - {0}:
            # An untrained batch may or may not have had a forward pass.
            if input_count >= expected_count and (
                self.untrained_positions or input_count % expected_count == 0
            ):
                return
        if input_count and input_count == sum(self._flat_sizes[position] for position in positions):
            return
        is_time_major = sum(sum(shape[1:2]) for shape in input_shapes) == item_count
        if not is_time_major or all(shape[:1] == shape[1:2] for shape in shapes):
            raise InputError(
                f"the model got {input_count} rows, but the step's batches have {row_count}, so records "
                "could be done without being trained. To leave out an item, return None from transform. If "
                "the loop only reshapes or repeats rows, call batches.mark_trained() before optimizer.step()"
            )

    def _record_pass(self) -> None:
        if self.is_finished and not (self.is_marked_trained or self.has_counted_rows):
            self.has_unexplained_late_pass = True
        if self.current_position is not None:
            self._backward_positions.add(self.current_position)

    def _discard_cleared_inputs(self) -> None:
        """A loop may clear the gradients and repeat its batches, as after running out of memory."""
        if not self.is_finished and self.monitor.pass_count and not self.monitor.has_gradient():
            self.monitor.reset_if_cleared()
            self.inputs.shapes.clear()

    def _record_clearing(self) -> None:
        self._has_cleared_gradients = True
        self._backward_positions.clear()


def _count_flattened_rows(batch: CollatedBatch) -> int:
    """Return the length of the concatenation of the batch's items, or 0 if it is unknown."""
    if batch.token_count is None and isinstance(batch.data, list) and len(batch.data) == len(batch.indexes):
        return sum(sum(find_first_shape(item)[:1]) for item in batch.data)
    return batch.token_count or 0


class StepBatches(list[Any]):
    """The batches of one optimizer step."""

    def __init__(self, batches: Iterable[Any], iteration: Iteration | None = None) -> None:
        """Libraries that move a list to a device call its type with the new items alone."""
        super().__init__(batches)
        self._iteration = iteration
        self._initial_ids = list(map(id, super().__iter__()))

    def __reduce_ex__(self, _: object) -> Any:
        return list, (self.copy(),)

    def __iter__(self) -> Iterator[Any]:
        if (iteration := self._iteration) is None or self._is_changed():
            yield from super().__iter__()
            return
        outer_position = iteration.current_position
        try:
            for iteration.current_position, batch in enumerate(super().__iter__()):
                yield batch
        finally:
            iteration.current_position = outer_position

    def mark_trained(self) -> None:
        """State that the gradients of the coming step contain every batch that is not marked as untrained."""
        self._get_open_iteration().is_marked_trained = True

    def mark_untrained(self, position: int | None = None) -> None:
        """State that no step trains the batch at `position`, or by default any of these batches."""
        iteration = self._get_open_iteration()
        positions = range(len(iteration.batches))
        if position is not None and not (type(position) is int and position in positions):
            raise InputError(f"position={position!r:.80} must be an integer from 0 to {len(positions) - 1}")
        if position is not None and self._is_changed():
            raise InputError(f"{position=} is ambiguous, because the loop has changed the list of batches")
        iteration.untrained_positions.update(positions if position is None else [position])

    def _is_changed(self) -> bool:
        return list(map(id, super().__iter__())) != self._initial_ids

    def _get_open_iteration(self) -> Iteration:
        if self._iteration is None or self._iteration.is_finished:
            raise InputError(
                "batches can be marked only in their own iteration of iter_steps, before optimizer.step(), "
                "and only through the list that it has yielded"
            )
        return self._iteration


register_pytree_node(StepBatches, lambda batches: (batches.copy(), None), lambda batches, _: list(batches))
