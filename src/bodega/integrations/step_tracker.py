"""Marks records as trained at the optimizer step that applies their gradients."""

import contextlib
import functools
import weakref
from collections.abc import Iterator
from typing import Any, NoReturn

import torch

from bodega.client.gradient_monitor import GradientMonitor
from bodega.client.optimizer_steps import has_closure, has_learning_rate, is_step_skipped
from bodega.client.parameter_set import list_parameters
from bodega.integrations.collation import CollatedBatch
from bodega.integrations.distributed import AnyTask
from bodega.integrations.iteration import BatchList, Iteration
from bodega.integrations.model_calls import ModelCalls, Row, list_row_tensors
from bodega.integrations.prefetch_detector import PrefetchDetector
from bodega.integrations.running_statistics import RunningStatistics
from bodega.integrations.task_account import get_account
from bodega.integrations.task_dataset import TaskDataset
from bodega.integrations.token_counts import TokenCounter, sum_token_counts
from bodega.integrations.wrappers import find_accelerator, remove_previous_optimizers
from bodega.protocol.errors import InputError


def mark_batches(dataset: TaskDataset, batches: list[tuple[list[int], int | None]]) -> None:
    """Mark one step. `batches` has the indexes and the token count of each batch that it has applied."""
    indexes = [index for batch_indexes, _ in batches for index in batch_indexes]
    dataset.mark_trained(indexes, sum_token_counts([count for indexes, count in batches if indexes]))


def check_learning_rate(optimizer: torch.optim.Optimizer) -> None:
    if not has_learning_rate(optimizer):
        raise InputError(
            "a step at learning rate 0 would make its records done without changing the model; "
            "start a warmup above 0, and end a decay above 0"
        )


class _Step:
    """The optimizer step of one iteration of `iter_steps`."""

    def __init__(
        self,
        dataset: TaskDataset,
        batches: list[CollatedBatch],
        count_tokens: TokenCounter,
        parameters: list[Any],
    ) -> None:
        self._token_counts = [count_tokens(batch.data) if batch.indexes else None for batch in batches]
        empty_positions = {position for position, batch in enumerate(batches) if not batch.indexes}
        # The loop body may change a batch's containers.
        self.calls = ModelCalls([list_row_tensors(batch.data) for batch in batches])
        self.iteration = Iteration(self.calls, empty_positions)
        self.monitor = GradientMonitor(parameters, self._record_backward)
        self.has_run = False
        self._dataset = dataset
        self._batches = batches
        self._has_started = False
        self._skipped_positions: set[int] = set()
        self._dropped_indexes: set[int] = set()  # Of the rows that the loop body has removed.
        self._digest_before_closure: bytes | None = None

    def start(self, has_closure: bool) -> None:
        if self._has_started:  # An optimizer may call the `step` of its base class.
            return
        if has_closure:
            self._digest_before_closure = self.monitor.parameters.compute_digest()
        elif self.monitor.is_incomplete():
            self._refuse("a backward pass raised an exception and left a part of its gradient")
        elif not self.monitor.has_new_gradient() and any(batch.indexes for batch in self._batches):
            self._refuse("no parameter has a gradient at optimizer.step(), or all were set to 0")
        else:
            self._find_skipped_batches()
        self._has_started = True

    def finish(self) -> None:
        if not self._has_started:
            return
        if self._digest_before_closure is not None:
            self._find_skipped_batches()
            if not self.monitor.has_backward and not self.monitor.has_new_gradient():
                is_unchanged = self.monitor.parameters.compute_digest() == self._digest_before_closure
                self._skipped_positions = set(range(len(self._batches)) if is_unchanged else ())
        trained_batches = []
        for position, (batch, token_count) in enumerate(zip(self._batches, self._token_counts, strict=True)):
            if position not in self._skipped_positions:
                indexes = [index for index in batch.indexes if index not in self._dropped_indexes]
                trained_batches.append(
                    (indexes, token_count and token_count * len(indexes) // len(batch.indexes))
                )
        mark_batches(self._dataset, trained_batches)
        self._dataset.reject_items(sorted(self._dropped_indexes))

    def _find_skipped_batches(self) -> None:
        has_closure = self._digest_before_closure is not None
        positions = self.iteration.find_skipped_positions(has_closure) if self.monitor.has_backward else set()
        if positions is None or self.calls.has_other_row_count(positions):
            rows = self.calls.find_missing_rows()
            if rows is not None and not (rows and self.iteration.has_cleared_gradients):
                positions = self._exclude_rows(rows, has_all_passes=positions is not None)
        if positions is None:
            self._refuse(
                "the gradients were cleared between two batches"
                if self.iteration.has_cleared_gradients
                else "a batch had no backward pass"
            )
        self._skipped_positions = positions

    def _exclude_rows(self, missing_rows: set[Row], has_all_passes: bool) -> set[int] | None:
        """Note the items that the loop body has filtered out, and return the positions of skipped batches."""
        skipped_positions, self._dropped_indexes = set(), set()
        is_attributable = True
        for position in {position for position, _ in missing_rows}:
            batch, fields = self._batches[position], self.calls.batches[position]
            matrices = (field for field in fields if field.ndim > 1 and len(field) == len(fields[0]))
            shape = next(matrices, fields[0]).shape  # The first field may have the labels.
            rows = [row for row in range(shape[0]) if (position, row) in missing_rows]
            has_row_per_item = shape[0] == len(batch.indexes)
            if len(rows) == shape[0] and not self.calls.has_empty_call():
                skipped_positions.add(position)
            elif len(rows) == shape[0]:
                self._dropped_indexes.update(batch.indexes)
            elif has_row_per_item and batch.has_ordered_rows:
                self._dropped_indexes.update(batch.indexes[row] for row in rows)
            elif has_row_per_item and len(shape) > 1 and shape[1] != shape[0]:  # Else rows may be time steps.
                raise InputError(
                    f"{len(rows)} of the {shape[0]} rows of a batch did not reach the model, and their "
                    "records are unknown; filter in split_row, transform or the collator"
                )
            else:
                is_attributable = False
        return skipped_positions if is_attributable or has_all_passes else None

    def _record_backward(self, was_cleared: bool) -> None:
        if not self.has_run:
            self.iteration.record_backward(was_cleared)
        elif not self.iteration.has_pass_per_batch:
            self._dataset.mark_partly_trained([index for batch in self._batches for index in batch.indexes])
            self._refuse("a gradient was computed after optimizer.step()")

    def _refuse(self, cause: str) -> NoReturn:
        raise InputError(
            f"{cause}, so records would be done without being trained; compute the gradients of all "
            f"{len(self._batches)} batches of an iteration of iter_steps, in one backward pass each or one "
            "for all, then call optimizer.step() once, or skip the step to leave them to a later task"
        )


class StepTracker:
    """Its step hooks are never removed, so that a step outside the loop, or in a later task, is refused."""

    def __init__(self, task: AnyTask, optimizer: torch.optim.Optimizer) -> None:
        self._update_id = task.update_id
        self._accelerate_state: Any = getattr(optimizer, "gradient_state", None)
        self._accelerator = find_accelerator(optimizer)
        if self._accelerator is not None:
            remove_previous_optimizers(self._accelerator, optimizer)
        # Accelerate's wrapper has no hooks, and calls the step of the optimizer that it wraps.
        while isinstance(wrapped := getattr(optimizer, "optimizer", None), torch.optim.Optimizer):
            optimizer = wrapped
        self._get_optimizer: Any = weakref.ref(optimizer)  # Its hooks refer to this tracker.
        self._model = get_account(task).find_model(list_parameters(optimizer))
        self._statistics = RunningStatistics(self._model)
        self._prefetch_detector = PrefetchDetector()
        self._step: _Step | None = None
        optimizer.register_step_pre_hook(self._check_step)
        optimizer.register_step_post_hook(self._mark_step)

    @contextlib.contextmanager
    def track_step(
        self, dataset: TaskDataset, batches: list[CollatedBatch], count_tokens: TokenCounter
    ) -> Iterator[list[Any]]:
        """Clear the gradients, yield the data of `batches`, and allow one optimizer step on them."""
        dataset.check_untrained([index for batch in batches for index in batch.indexes])
        optimizer = self._get_optimizer()
        optimizer.zero_grad()
        self._step = step = _Step(dataset, batches, count_tokens, list_parameters(optimizer))
        number = self._prefetch_detector.start_iteration(step.calls.batches)
        initial_item_count = dataset.trained_item_count
        self._statistics.save_snapshot()
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(step.monitor.close)
            cleanup.callback(setattr, self, "_step", None)
            if self._model is not None:
                cleanup.enter_context(step.calls.observe_model(self._model))
            if self._accelerator is not None:
                self._accelerator.step = 0  # The previous iteration may have ended before its last batch.
            if self._accelerate_state is not None:
                self._accelerate_state._add_dataloader(step.iteration)
                cleanup.callback(self._accelerate_state._remove_dataloader, step.iteration)
            record_read = functools.partial(self._prefetch_detector.record_read, number)
            yield BatchList([batch.data for batch in batches], step.iteration, record_read)
        # Not after `break`: the generator may be closed only once the trainer has recalibrated them.
        if dataset.trained_item_count == initial_item_count:
            self._statistics.restore_snapshot()

    def _check_step(
        self, optimizer: torch.optim.Optimizer, arguments: tuple[Any, ...], options: dict[str, Any]
    ) -> None:
        if (step := self._step) is None or step.has_run:
            raise InputError(
                f"optimizer.step() was called outside a step of task {self._update_id}; "
                "call it at most once per iteration of iter_steps, and create a new optimizer for each task"
            )
        if self._prefetch_detector.record_step(step.calls):
            raise InputError(
                "iter_steps was read ahead of optimizer.step(), so the step would count for the wrong "
                "records; iterate over it directly, and pass num_workers and pin_memory to prefetch"
            )
        check_learning_rate(optimizer)
        if not is_step_skipped(optimizer):
            step.start(has_closure(arguments, options))

    def _mark_step(self, *_: object) -> None:
        if (step := self._step) is not None and not step.has_run:
            step.has_run = True
            step.finish()
