"""Marks records as trained at the optimizer step that applies their gradients."""

import collections
import contextlib
import functools
from collections.abc import Iterator
from typing import Any, NoReturn

import torch

from bodega.client.optimizer_steps import has_learning_rate, is_step_skipped
from bodega.integrations.task_dataset import TaskDataset
from bodega.integrations.wrappers import find_accelerator, remove_previous_optimizers
from bodega.protocol.errors import InputError


def check_learning_rate(optimizer: torch.optim.Optimizer) -> None:
    if not has_learning_rate(optimizer):
        raise InputError(
            "a step at learning rate 0 would make its records done without changing the model; "
            "start a warmup above 0, and end a decay above 0"
        )


class _Step:
    """One iteration of `iter_steps`.

    Accelerate's `accumulate` counts batches across iterations and tasks, and steps early only at the end of
    its data loader. So each iteration acts as a data loader, which keeps the two counts aligned.
    """

    remainder = -1  # To Accelerate: no batch is padded.

    def __init__(self, indexes: list[int], batch_count: int, token_count: int | None) -> None:
        self.indexes = indexes
        self.batch_count = batch_count
        self.token_count = token_count
        self.has_run = False
        self.has_cleared_gradients = False
        self.backward_counts = collections.Counter[int]()  # By parameter id, since its gradient was cleared.

    @property
    def missing_backward_count(self) -> int:
        """A positive count is no error by itself: one backward pass may cover several batches."""
        return max(0, self.batch_count - max(self.backward_counts.values(), default=0))

    @property
    def end_of_dataloader(self) -> bool:
        return self.missing_backward_count <= 1


class StepTracker:
    """Its step hooks are never removed, so that a step outside the loop, or in a later task, is refused."""

    def __init__(self, dataset: TaskDataset, optimizer: torch.optim.Optimizer) -> None:
        self._dataset = dataset
        self._accelerate_state: Any = getattr(optimizer, "gradient_state", None)
        if (accelerator := find_accelerator(optimizer)) is not None:
            remove_previous_optimizers(accelerator, optimizer)
        # Accelerate's wrapper has no hooks, and calls the step of the optimizer that it wraps.
        while isinstance(wrapped := getattr(optimizer, "optimizer", None), torch.optim.Optimizer):
            optimizer = wrapped
        self._optimizer = optimizer
        self._step: _Step | None = None
        optimizer.register_step_pre_hook(self._check_step)
        optimizer.register_step_post_hook(self._mark_step)

    def list_parameters(self) -> list[torch.Tensor]:
        groups = self._optimizer.param_groups
        return [parameter for group in groups for parameter in group["params"] if parameter.requires_grad]

    @contextlib.contextmanager
    def track_step(self, indexes: list[int], batch_count: int, token_count: int | None) -> Iterator[None]:
        """Clear the gradients, and allow one optimizer step, which trains the items at `indexes`."""
        self._dataset.check_untrained(indexes)
        self._optimizer.zero_grad()
        self._step = step = _Step(indexes, batch_count, token_count)
        with contextlib.ExitStack() as hooks:
            hooks.callback(setattr, step, "has_run", True)
            if self._accelerate_state is not None:
                self._accelerate_state._add_dataloader(step)
                hooks.callback(self._accelerate_state._remove_dataloader, step)
            for parameter in self.list_parameters() if batch_count > 1 else ():
                hooks.enter_context(
                    parameter.register_hook(functools.partial(_detect_clearing, step, parameter))
                )
                count_backward = functools.partial(self._count_backward, step)
                hooks.enter_context(parameter.register_post_accumulate_grad_hook(count_backward))
            yield

    def _count_backward(self, step: _Step, parameter: torch.Tensor) -> None:
        if step.has_run and step.missing_backward_count:
            self._dataset.mark_partly_trained(step.indexes)
            _refuse_step(step, "a gradient was computed after optimizer.step()")
        step.backward_counts[id(parameter)] += 1

    def _check_step(
        self, optimizer: torch.optim.Optimizer, arguments: tuple[Any, ...], options: dict[str, Any]
    ) -> None:
        if (step := self._step) is None or step.has_run:
            raise InputError(
                f"optimizer.step() was called outside a step of task {self._dataset.task.update_id}; "
                "call it at most once per iteration of iter_steps, and create a new optimizer for each task"
            )
        if step.has_cleared_gradients and step.missing_backward_count:
            _refuse_step(step, "the gradients were cleared between two batches")
        has_closure = any(map(callable, [*arguments, *options.values()]))
        if not has_closure and all(parameter.grad is None for parameter in self.list_parameters()):
            _refuse_step(step, "no parameter has a gradient at optimizer.step()")
        check_learning_rate(optimizer)

    def _mark_step(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
        if self._step is not None and not self._step.has_run:
            self._step.has_run = True
            if not is_step_skipped(optimizer):
                self._dataset.mark_trained(self._step.indexes, self._step.token_count)


def _detect_clearing(step: _Step, parameter: torch.Tensor, _: torch.Tensor) -> None:
    if parameter.grad is None and not step.has_run and step.backward_counts.pop(id(parameter), 0):
        step.has_cleared_gradients = True


def _refuse_step(step: _Step, cause: str) -> NoReturn:
    raise InputError(
        f"{cause}, so records would be done without being trained; compute the gradients of all "
        f"{step.batch_count} batches of an iteration of iter_steps, then call optimizer.step() once"
    )
