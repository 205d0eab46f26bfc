"""Makes a transformers.Trainer execute the planner's steps, and reports each step to the StepLoader.

The Trainer keeps its loop, loss, optimizer, evaluation, logging and callbacks. Only the source of its batches
is replaced. See journal/trainer-connector.md.
"""

import functools
import warnings
from collections.abc import Mapping
from typing import Any

import torch
from transformers import Trainer

from bodega.integrations.batches.batch_fields import move_to_device
from bodega.integrations.batches.collation import Collator
from bodega.integrations.batches.step_loader import Plan, PlanLength
from bodega.integrations.batches.task_dataset import TaskDataset
from bodega.integrations.batches.token_counts import TokenCounter
from bodega.integrations.parallel.distributed import DistributedTask
from bodega.integrations.steps.learning_rate import follow_schedule
from bodega.integrations.steps.optimizer_step import (
    has_learning_rate,
)
from bodega.integrations.steps.overflows import OverflowGuard
from bodega.integrations.steps.step_losses import StepLosses
from bodega.integrations.steps.step_recorder import StepRecorder
from bodega.integrations.transformers_trainer.trainer_plan import create_loader, plan_epoch
from bodega.integrations.transformers_trainer.trainer_steps import StepHandler
from bodega.protocol.errors import InputError


class TaskTrainer(Trainer):
    """Precedes the member's Trainer class in the method resolution order."""

    model: Any
    callback_handler: Any
    control: Any
    lr_scheduler: Any
    optimizer: Any

    def __init__(self, dataset: TaskDataset, **options: Any) -> None:
        self._task_dataset = dataset
        self._given_dataset = self._create_train_dataset()
        super().__init__(train_dataset=self._given_dataset, **options)

    @classmethod
    def create_default_transform(cls, task: DistributedTask, args: Any, options: dict[str, Any]) -> Any:
        """Return the `transform`, or None, for a call that has neither `transform` nor `split_row`."""
        return None

    @classmethod
    def prepare_dataset(cls, dataset: TaskDataset, args: Any, options: dict[str, Any]) -> None:
        """Runs before the construction, which is omitted if `dataset` is then empty."""

    def train_records(self, count_tokens: TokenCounter | None) -> StepLosses:
        """Call `train` once, unless there is no step to run."""
        input_names = getattr(self.processing_class, "model_input_names", None) or ["input_ids"]
        self._step_loader = create_loader(
            self._task_dataset, self.args, self._create_collator(), count_tokens
        )
        self._plan = (
            plan_epoch(self._step_loader, self._task_dataset, self.args, input_names[0])
            if self._task_dataset
            else []
        )
        self._recorder = StepRecorder(
            self._task_dataset.task,
            self.model,
            self._step_loader,
            self.accelerator.scaler,
            "give a loss of the model's trainable parameters to self.accelerator.backward",
        )
        if self._plan:
            self.callback_handler = StepHandler(self.callback_handler, self._recorder)
            self.train()
            self._task_dataset.ranks.call_on_all(self._recorder.check_shards)
            self._recorder.check_continuity()
        return self._recorder.losses

    def _create_train_dataset(self) -> Any:
        return self._task_dataset

    def _create_collator(self) -> Collator:
        if self.train_dataset is not self._given_dataset:
            raise InputError(
                f"{type(self).__name__} has replaced its train_dataset, but train_task trains the task's "
                "items; prepare them in transform or split_row"
            )
        return self._get_collator_with_removed_columns(self.data_collator, description="Training")

    def get_train_dataloader(self) -> Any:
        return PlanLength(self._task_dataset, len(self._plan) * self.args.gradient_accumulation_steps)

    def set_initial_training_values(self, args: Any, dataloader: Any) -> Any:
        """The plan is one epoch, and already reflects `max_steps` and `num_train_epochs`."""
        step_count, item_count = len(self._plan), sum(len(step.list_indexes()) for step in self._plan)
        step_size = self.get_total_train_batch_size(args)
        return 1, step_count, item_count, item_count, step_size, len(dataloader), step_count

    def create_scheduler(self, num_training_steps: int, optimizer: Any = None) -> Any:
        """Leave out the first step of a warmup, whose learning rate is 0."""
        planned_step_count = num_training_steps
        num_training_steps = max(num_training_steps, self.args.max_steps)
        if not (warmup_steps := self.args.get_warmup_steps(num_training_steps)):
            return super().create_scheduler(num_training_steps, optimizer)
        self.args.warmup_steps = min(warmup_steps, planned_step_count)
        scheduler = super().create_scheduler(num_training_steps + 1, optimizer)
        if not has_learning_rate(scheduler.optimizer):
            with warnings.catch_warnings(action="ignore"):  # PyTorch warns that the first value is skipped.
                scheduler.step()
        return scheduler

    def _run_epoch(self, **options: Any) -> None:  # type: ignore[override, unused-ignore]
        """Run the plan, and then any passes that finish split records or repeat skipped steps."""
        follow_schedule(self._task_dataset.task, self.optimizer)
        for plan in OverflowGuard(self._step_loader, lambda: self.accelerator.scaler).iter_passes(self._plan):
            if plan is not self._plan:
                self._start_further_pass(plan)
            self._steps = self._step_loader.iter_steps(plan)
            options["num_update_steps_per_epoch"] = len(plan)
            options["steps_in_epoch"] = len(plan) * self.args.gradient_accumulation_steps
            try:
                super()._run_epoch(**options)
            finally:
                del self._steps  # Ends its workers.
            self._recorder.discard_unfinished_step()

    def _start_further_pass(self, plan: Plan) -> None:
        if self.state.global_step + len(plan) > self.state.max_steps:
            self.state.max_steps = self.state.global_step + len(plan)
            self.lr_scheduler = None  # The current schedule may reach 0 before the pass ends.
            self.callback_handler.lr_scheduler = self.create_scheduler(len(plan))
        self.callback_handler.can_stop_within_step = False
        self.control.should_training_stop = False
        self.control = self.callback_handler.on_epoch_begin(self.args, self.state, self.control)

    def get_batch_samples(self, epoch_iterator: Any, num_batches: int, device: torch.device) -> Any:
        """Trainer steps after every `gradient_accumulation_steps` inputs, so a short step gets empty ones."""
        step = next(self._steps, [])
        if not step:
            return [], None
        if not all(isinstance(batch.data, Mapping) and batch.data for batch in step):
            raise InputError("data_collator must return a mapping with the model's inputs")
        self._step_batches, self._step_batch_count = iter(step), len(step)
        inputs = [dict(batch.data) for batch in step]
        if self.accelerator.non_blocking:
            inputs = move_to_device(inputs, device)
        counted_inputs = [
            {name: data[name][:0] for name in data.keys() & {"labels"}} if batch.is_filler else data
            for batch, data in zip(step, inputs, strict=True)
        ]
        label_count = self._get_num_items_in_batch(counted_inputs, device)
        if isinstance(label_count, torch.Tensor):  # A rank with only fillers would divide its loss by 0.
            label_count = label_count.clamp(min=1)
        return [{}] * (num_batches - len(step)) + inputs, label_count

    def training_step(self, model: torch.nn.Module, inputs: dict[str, Any], *args: Any, **kwargs: Any) -> Any:
        if not inputs:
            return torch.zeros((), device=self.args.device)
        self.current_gradient_accumulation_steps = self._step_batch_count
        batch = next(self._step_batches)
        self.accelerator.backward = functools.partial(self._recorder.run_backward, self.accelerator.backward)
        try:
            with self._recorder.train_batch(batch):
                loss = super().training_step(model, inputs, *args, **kwargs)
        finally:
            del self.accelerator.backward
        self._recorder.add_batch_loss(loss)
        return torch.zeros_like(loss) if batch.is_filler else loss

    def _track_num_input_tokens(self, inputs: dict[str, Any]) -> None:
        if inputs:
            super()._track_num_input_tokens(inputs)
