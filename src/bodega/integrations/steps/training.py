"""`train_model`: the library's own training loop, which owns a task from the load to the submission."""

import contextlib
import dataclasses
import warnings
import weakref
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any, Literal, NamedTuple

import torch

from bodega.integrations.batches.batch_fields import move_to_device
from bodega.integrations.batches.collation import CollatedBatch, Collator, PaddingCollator
from bodega.integrations.batches.step_loader import Plan, StepLoader
from bodega.integrations.batches.task_dataset import RowSplitter, TaskDataset
from bodega.integrations.batches.token_counts import TokenCounter
from bodega.integrations.model.weights import Submission, abandon_on_error, start_attempt, submit_weights
from bodega.integrations.parallel.distributed import AnyTask, as_distributed_task
from bodega.integrations.parallel.sharding import (
    check_sharding,
    get_compute_device,
    is_model_sharded,
    reshard_model,
)
from bodega.integrations.steps.continuity_check import ContinuityCheck
from bodega.integrations.steps.learning_rate import follow_schedule
from bodega.integrations.steps.optimizer_step import (
    StepFlag,
    check_learning_rate,
    discard_scaler_step,
    has_learning_rate,
    list_optimizer_parameters,
    register_optimizer,
    step_with_scaler,
    zero_new_gradients,
)
from bodega.integrations.steps.overflows import OverflowGuard
from bodega.integrations.steps.running_statistics import RunningStatistics
from bodega.integrations.steps.step_losses import StepLosses
from bodega.protocol.errors import InputError

# The loss scale needs several steps to settle, so it outlives a task.
_default_scalers: weakref.WeakKeyDictionary[torch.nn.Module, Any] = weakref.WeakKeyDictionary()

_OPTIMIZER_ADVICE = (
    "pass a function that returns a new optimizer, such as "
    "create_optimizer=lambda parameters: torch.optim.AdamW(parameters, lr=1e-4)"
)


class StepResult(NamedTuple):
    """The argument of `after_step`. Reading a tensor's value synchronizes with its device."""

    step_number: int  # Within the task, from 0.
    loss: torch.Tensor  # Its mean over the ranks is the step's loss.
    applied: StepFlag  # False if the GradScaler has skipped the step.


def train_model(
    task: AnyTask,
    model: torch.nn.Module,
    *,
    compute_loss: Callable[[Any, Any], torch.Tensor],
    create_optimizer: Callable[[list[torch.nn.Parameter]], torch.optim.Optimizer],
    transform: Callable[[Any], Any] | None = None,
    split_row: RowSplitter | None = None,
    batch_size: int = 8,
    accumulation_steps: int = 1,
    pack_length: int | None = None,
    collate_fn: Collator | None = None,
    shuffle: bool = True,
    drop_last: bool = False,
    max_steps: int | None = None,
    loss_reduction: Literal["mean", "sum"] = "mean",
    max_grad_norm: float | None = None,
    create_scheduler: Callable[[torch.optim.Optimizer, int], Any] | None = None,
    autocast_dtype: torch.dtype | None = None,
    scaler: Any = None,
    after_step: Callable[[StepResult], object] | None = None,
    training_context: Callable[[TaskDataset], AbstractContextManager[object]] = contextlib.nullcontext,
    count_tokens: TokenCounter | None = None,
    allow_rising_loss: bool = False,
    wait: bool = True,
    **loader_options: Any,
) -> Submission:
    """Load the task's weights into `model`, train each of its records once, and submit the change.

    A record is done exactly when each of its items was given to `compute_loss(model, batch)` in one applied
    step of an accepted update. An exception abandons the attempt; another call starts the task again.

    `create_optimizer(parameters)` and `create_scheduler(optimizer, step_count)` return new objects for each
    task. `loss_reduction` says whether `compute_loss` returns the mean or the sum over its batch; a step's
    gradient is that of the mean or the sum over all of its batches and ranks. `autocast_dtype=torch.float16`
    implies a GradScaler, unless `scaler` is given. `after_step` may log, evaluate, or call `task.stop()`.
    The steps run inside `training_context(dataset)`, which may evaluate the initial and the final weights.
    A task whose loss has diverged raises InputError instead of being submitted, unless `allow_rising_loss`.

    `transform`, `split_row` and `pack_length` are those of TaskDataset, `wait` is that of `submit_weights`,
    and `loader_options`, such as `num_workers` and `pin_memory`, are passed to DataLoader.
    """
    distributed_task = as_distributed_task(task)
    options = _StepOptions(
        compute_loss,
        create_optimizer,
        create_scheduler,
        loss_reduction,
        max_grad_norm,
        autocast_dtype,
        after_step,
    )
    trainer = _Trainer(model, options, scaler, task)
    start_attempt(task, model)
    with abandon_on_error(task, "train_model"), contextlib.closing(trainer):
        dataset = TaskDataset(task, transform, split_row=split_row, pack_length=pack_length)
        loader = StepLoader(
            dataset,
            batch_size=batch_size,
            accumulation_steps=accumulation_steps,
            collate_fn=PaddingCollator() if collate_fn is None and not pack_length else collate_fn,
            count_tokens=count_tokens,
            **loader_options,
        )
        plan = loader.plan_steps(shuffle=shuffle, drop_last=drop_last, max_steps=max_steps)
        # The attempt is abandoned even if `training_context` suppresses the exception.
        with training_context(dataset), abandon_on_error(task, "train_model"):
            for pass_plan in OverflowGuard(loader, lambda: trainer.scaler).iter_passes(plan):
                if not dataset.trained_item_count:
                    trainer.create_optimizer(len(pass_plan))
                trainer.train_plan(loader, pass_plan)
        trainer.check_continuity()
        trainer.step_losses.finish_attempt(distributed_task, model, allow_rising_loss, is_shuffled=shuffle)
    return submit_weights(task, model, wait=wait)


@dataclasses.dataclass(frozen=True)
class _StepOptions:
    compute_loss: Callable[[Any, Any], torch.Tensor]
    create_optimizer: Callable[[list[torch.nn.Parameter]], torch.optim.Optimizer]
    create_scheduler: Callable[[torch.optim.Optimizer, int], Any] | None
    loss_reduction: str
    max_grad_norm: float | None
    autocast_dtype: torch.dtype | None
    after_step: Callable[[StepResult], object] | None

    def __post_init__(self) -> None:
        if self.loss_reduction not in ("mean", "sum"):
            raise InputError(f"loss_reduction={self.loss_reduction!r} must be 'mean' or 'sum'")
        if self.max_grad_norm is not None and not self.max_grad_norm > 0:
            raise InputError(
                f"max_grad_norm={self.max_grad_norm!r} must be positive, or None for no clipping"
            )
        if self.autocast_dtype not in (None, torch.float16, torch.bfloat16):
            raise InputError(
                f"autocast_dtype={self.autocast_dtype!r} must be torch.float16, torch.bfloat16 or None"
            )
        if not callable(self.create_optimizer):
            raise InputError(
                f"create_optimizer is a {type(self.create_optimizer).__name__}; {_OPTIMIZER_ADVICE}"
            )


class _Trainer:
    """Runs the optimizer steps of one attempt. It never reads a value from the device."""

    def __init__(self, model: torch.nn.Module, options: _StepOptions, scaler: Any, task: AnyTask) -> None:
        self._task, ranks = task, as_distributed_task(task).ranks
        ranks.call_on_all(lambda: check_sharding(model, ranks.count))
        self._parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
        if not self._parameters:
            raise InputError("the model has no parameter with requires_grad")
        # FSDP2 reduces after every batch. Otherwise each rank would keep the whole model's gradients.
        self._defers_reduction = ranks.count > 1 and not is_model_sharded(model)
        if self._defers_reduction and not hasattr(model, "no_sync"):
            raise InputError(
                f"the task has {ranks.count} ranks, whose gradients must be averaged; pass "
                "torch.nn.parallel.DistributedDataParallel(model), or call fully_shard(model)"
            )
        self._model: Any = model
        self._options = options
        self._rank_count = ranks.count
        self._device = get_compute_device(model)
        if scaler is None and options.autocast_dtype == torch.float16:
            scaler = _default_scalers.setdefault(model, torch.GradScaler(self._device.type))
        discard_scaler_step(scaler)
        self.scaler = scaler
        self._statistics = RunningStatistics(model)
        self._continuity_check = ContinuityCheck(task)
        self.step_losses = StepLosses(is_summed=options.loss_reduction == "sum")
        self._optimizer: Any = None
        self._scheduler: Any = None
        self._step_number = self._scheduled_step_count = 0

    def create_optimizer(self, step_count: int) -> None:
        """A warmup that starts at learning rate 0 gets one more step, and its first one is left out."""
        self._step_number, self._scheduled_step_count = 0, step_count
        self._create_optimizer_and_scheduler(step_count)
        if self._scheduler is not None and not has_learning_rate(self._optimizer):
            self._create_optimizer_and_scheduler(step_count + 1)
            self._start_scheduler()

    def train_plan(self, loader: StepLoader, plan: Plan) -> None:
        for step in loader.iter_steps(plan):
            result = self._run_step(loader, step)
            loader.finish_step(step, result.applied)
            self.step_losses.add_step(step, result.loss)
            self._step_number += 1
            # The steps that finish split records may exceed the schedule. They keep its last learning rate.
            if self._scheduler is not None and self._step_number < self._scheduled_step_count:
                (self._start_scheduler if self._step_number == 1 else self._scheduler.step)()
            if self._options.after_step is not None:
                self._options.after_step(result)

    def check_continuity(self) -> None:
        self._continuity_check.check_history()

    def close(self) -> None:
        """The gradients and the optimizer's state are not needed to submit, or to retry after an error."""
        reshard_model(self._model)
        self._model.zero_grad()
        self._optimizer = self._scheduler = None

    def _create_optimizer_and_scheduler(self, step_count: int) -> None:
        reshard_model(self._model)  # `create_optimizer` may read `model.parameters()` after an evaluation.
        self._optimizer = optimizer = self._options.create_optimizer(list(self._parameters))
        if not isinstance(optimizer, torch.optim.Optimizer):
            raise InputError(f"create_optimizer returned a {type(optimizer).__name__}; {_OPTIMIZER_ADVICE}")
        register_optimizer(optimizer, self._parameters, _OPTIMIZER_ADVICE)
        follow_schedule(self._task, optimizer)
        create_scheduler = self._options.create_scheduler
        self._scheduler = create_scheduler(optimizer, step_count) if create_scheduler else None

    def _start_scheduler(self) -> None:
        with warnings.catch_warnings(action="ignore"):  # PyTorch warns if the optimizer has not stepped yet.
            self._scheduler.step()

    def _run_step(self, loader: StepLoader, step: list[CollatedBatch]) -> StepResult:
        check_learning_rate(self._optimizer)
        self._optimizer.zero_grad()
        self._continuity_check.start_batches(self._parameters)
        if self.scaler is not None:
            self._statistics.save_snapshot()
        losses = [self._run_backward_pass(batch, step) for batch in step]
        if not self._has_gradient():
            raise InputError(
                "the result of compute_loss depends on no parameter of the optimizer, so records would be "
                "done without being trained; compute it with the model that compute_loss gets"
            )
        loss = sum(losses[1:], losses[0])
        loader.propagate_nonfinite_loss(loss, self._parameters)
        if self._options.max_grad_norm is not None:
            if self.scaler is not None:
                self.scaler.unscale_(self._optimizer)
            parameters = list_optimizer_parameters(self._optimizer)
            torch.nn.utils.clip_grad_norm_(parameters, self._options.max_grad_norm)
        self._continuity_check.start_step()
        applied = step_with_scaler(self._optimizer, self.scaler)
        self._continuity_check.finish_step()
        self._statistics.restore_snapshot(unless=applied)
        return StepResult(self._step_number, loss, applied)

    def _has_gradient(self) -> bool:
        return any(
            tensor.grad is not None for group in self._optimizer.param_groups for tensor in group["params"]
        )

    def _run_backward_pass(self, batch: CollatedBatch, step: list[CollatedBatch]) -> torch.Tensor:
        """Add the batch's gradient, and return its term of the step's loss."""
        dtype, had_gradient = self._options.autocast_dtype, batch is not step[0] and self._has_gradient()
        with contextlib.ExitStack() as contexts:
            # DDP's static_graph needs a reduction in the model's first backward pass.
            may_record_graph = self._step_number == 0 and getattr(self._model, "static_graph", False)
            if self._defers_reduction and batch is not step[-1] and not may_record_graph:
                contexts.enter_context(self._model.no_sync())
            if batch.is_filler:
                contexts.enter_context(zero_new_gradients(self._parameters))
                contexts.enter_context(self._statistics.exclude_batches())
            with torch.autocast(self._device.type, dtype) if dtype else contextlib.nullcontext():
                loss = self._options.compute_loss(self._model, move_to_device(batch.data, self._device))
            if not (isinstance(loss, torch.Tensor) and loss.numel() == 1 and loss.requires_grad):
                raise InputError(
                    f"compute_loss returned {loss!r:.80}, expected a scalar tensor that requires a gradient; "
                    "to leave out an item, return None from transform"
                )
            if had_gradient and not self._has_gradient():
                raise InputError(
                    "compute_loss has cleared the gradients of earlier batches; remove zero_grad()"
                )
            fraction = batch.step_fraction if self._options.loss_reduction == "mean" else not batch.is_filler
            loss = loss * (fraction * self._rank_count)  # The ranks' gradients are averaged.
            (loss if self.scaler is None else self.scaler.scale(loss)).backward()
        return loss.detach()
