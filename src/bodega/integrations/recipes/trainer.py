"""The trainer of `bodega train` in a run that has a recipe."""

import contextlib
import functools
import time
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from bodega.client.statistics import StepStatistics
from bodega.client.task import Task
from bodega.client.training.task_sizer import TaskTimes
from bodega.integrations.batches.task_dataset import TaskDataset
from bodega.integrations.model.task_account import get_records
from bodega.integrations.model.weights import Submission, fetch_base
from bodega.integrations.recipes.encoding import RecordEncoder
from bodega.integrations.recipes.loading import LoadedRecipe
from bodega.integrations.recipes.packing import create_collator
from bodega.integrations.recipes.sample_losses import has_loss_risen, measure_losses, select_sample
from bodega.integrations.steps.training import StepResult, train_model
from bodega.protocol.errors import InputError

_DEFAULT_MAX_BATCH_SIZE = 4
_MIN_FULL_RATE_STEP_COUNT = 4  # A task of fewer steps gets a lower rate (journal/k436-task-of-one-record.md).
_MEASUREMENT_SECONDS = 2.0  # Reading the loss synchronizes with the device, so it is not done in every step.


def choose_device() -> torch.device:
    return torch.accelerator.current_accelerator(check_available=True) or torch.device("cpu")


class RecipeTrainer:
    """`max_batch_size` bounds the sequences of a forward pass. Accumulation gives the recipe's step size."""

    def __init__(self, loaded: LoadedRecipe, max_batch_size: int | None, skip_invalid: bool) -> None:
        model, self._tokenizer, self._recipe = loaded
        self.device = choose_device()
        self.statistics: StepStatistics | None = None  # Replaced as a whole, since another thread reads it.
        self._model = model.to(self.device)
        self._has_bfloat16 = self.device.type == "cuda" and torch.cuda.is_bf16_supported(
            including_emulation=False
        )
        self._sequence_count = 0  # Of the running task.
        self._training_seconds = 0.0  # Of its tokenization and steps.
        self._collate_items = create_collator(
            self._model, self._recipe.sequence_length, self._tokenizer.pad_token_id
        )
        if self._recipe.gradient_checkpointing:
            model.activation_checkpointing_enable()
        self._encode_row = RecordEncoder(self._recipe, self._tokenizer, skip_invalid)
        step_size = self._recipe.optimizer.batch_size
        sizes = range(1, min(step_size, max_batch_size or _DEFAULT_MAX_BATCH_SIZE) + 1)
        self._batch_size = max(size for size in sizes if step_size % size == 0)

    def train_task(self, task: Task, wait: bool = True) -> tuple[Submission, TaskTimes]:
        start_time, self._training_seconds = time.monotonic(), 0.0
        fetch_base(task)  # The measured rates exclude the download.
        meter = _StepMeter(task)

        def record_step(result: StepResult) -> None:
            self.statistics = meter.add_step(result) or self.statistics

        try:
            submission = train_model(
                task,
                self._model,
                compute_loss=lambda model, batch: model(**batch, use_cache=False).loss,
                create_optimizer=functools.partial(self._create_optimizer, task),
                create_scheduler=self._create_scheduler,
                split_row=self._measure_training()(self._encode_row),
                batch_size=self._batch_size,
                accumulation_steps=self._recipe.optimizer.batch_size // self._batch_size,
                collate_fn=self._collate_items,
                max_grad_norm=self._recipe.optimizer.max_grad_norm,
                autocast_dtype=torch.bfloat16 if self._has_bfloat16 else None,
                after_step=record_step,
                training_context=self._refuse_divergence,
                allow_rising_loss=True,  # `_refuse_divergence` replaces the weaker check of the step losses.
                wait=wait,
                pin_memory=self.device.type == "cuda",
            )
        except torch.OutOfMemoryError as error:
            raise InputError(
                f"{self.device} ran out of memory with {self._batch_size} sequences per forward pass; pass a "
                "smaller --batch-size"
            ) from error
        if statistics := meter.measure_steps() or self.statistics:
            self.statistics = statistics._replace(unsubmitted_record_count=0)
        pause_seconds = time.monotonic() - start_time - self._training_seconds
        return submission, TaskTimes(self._training_seconds, pause_seconds)

    @contextlib.contextmanager
    def _refuse_divergence(self, dataset: TaskDataset) -> Iterator[None]:
        self._sequence_count = len(dataset)
        sample = select_sample(dataset)
        initial_losses = self._measure_losses(sample)
        with self._measure_training():
            yield
        final_losses = self._measure_losses(sample)
        if has_loss_risen(sample, initial_losses, final_losses):
            advice = (
                f"a run whose recipe has an optimizer.learning_rate below "
                f"{self._recipe.optimizer.learning_rate:g} or more optimizer.warmup_steps, or train with "
                "your own optimizer through load_recipe in Python"
            )
            if (learning_rate := dataset.task.learning_rate) is not None:
                advice = f"a lower rate in `bodega schedule`, which gave this task {learning_rate=:.3g}"
            raise InputError(
                f"the training has diverged: the mean loss of {len(sample)} of the task's sequences rose "
                f"from {initial_losses.mean():.3g} to {final_losses.mean():.3g}. The update is not "
                "submitted, and its records stay untrained. Run the command again. If this repeats, ask "
                f"the operator for {advice}"
            )

    @contextlib.contextmanager
    def _measure_training(self) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self._training_seconds += time.monotonic() - start_time

    def _measure_losses(self, sample: list[Any]) -> NDArray[np.float64]:
        with torch.autocast(self.device.type, torch.bfloat16, enabled=self._has_bfloat16):
            return measure_losses(self._model, sample, self._batch_size)

    def _create_optimizer(self, task: Task, parameters: list[torch.nn.Parameter]) -> torch.optim.Optimizer:
        section = self._recipe.optimizer
        create_adamw = functools.partial(torch.optim.AdamW, fused=self.device.type in ("cuda", "cpu"))
        optimizer_class = create_adamw if section.type == "adamw" else torch.optim.SGD
        learning_rate = task.learning_rate or section.learning_rate
        return optimizer_class(parameters, lr=learning_rate, weight_decay=section.weight_decay)

    def _create_scheduler(self, optimizer: torch.optim.Optimizer, _: int) -> Any:
        """The first steps of a new AdamW move every weight by the whole rate, however few the sequences."""
        section = self._recipe.optimizer
        full_count = min(_MIN_FULL_RATE_STEP_COUNT * section.batch_size, self._recipe.initial_task_size)
        max_factor = min(1.0, self._sequence_count / full_count)
        return torch.optim.lr_scheduler.LambdaLR(
            optimizer, lambda step: min(max_factor, (step + 1) / (section.warmup_steps + 1))
        )


class _StepMeter:
    """Measures a task's rates since its start, and the mean loss since the previous measurement."""

    def __init__(self, task: Task) -> None:
        self._task = task
        self._start_time = self._measurement_time = time.monotonic()
        self._losses: list[torch.Tensor] = []
        self._step_time = 0.0

    def add_step(self, result: StepResult) -> StepStatistics | None:
        self._losses.append(result.loss)
        self._step_time = time.monotonic()
        return (
            self.measure_steps() if self._step_time >= self._measurement_time + _MEASUREMENT_SECONDS else None
        )

    def measure_steps(self) -> StepStatistics | None:
        if not self._losses:
            return None
        loss = torch.stack(self._losses).mean().item()
        self._losses, self._measurement_time = [], self._step_time
        seconds, record_count = self._step_time - self._start_time, self._task.record_count
        token_count = get_records(self._task).token_count or 0
        return StepStatistics(loss, token_count / seconds, record_count / seconds, record_count)
