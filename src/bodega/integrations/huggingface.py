"""Hugging Face: trains one task with transformers.Trainer. With LoRA, only the adapter is exchanged."""

import copy
from collections.abc import Callable, Mapping
from typing import Any

import torch
from torch.utils.data import Dataset
from transformers import Trainer, TrainerCallback, TrainerControl, TrainerState, TrainingArguments

from bodega.client.task import Task
from bodega.client.task_state import SubmitResult
from bodega.integrations.pytorch import TaskDataset, load_weights, submit_weights
from bodega.protocol.errors import InputError

_INDEX_KEY = "bodega_index"
_MAX_EPOCH_ATTEMPTS = 32  # Each halves the loss scale at least once, from 2**16.
_REFUSED_TRAINER_OPTIONS = {
    "train_dataset": "the task is the dataset",
    "model_init": "it would replace the task's weights",
    "optimizers": "its state would carry records into the next update; pass optimizer_cls_and_kwargs",
}


def train_task(
    task: Task,
    model: torch.nn.Module,
    args: TrainingArguments,
    transform: Callable[[dict[str, Any]], Mapping[str, Any]],
    **trainer_options: Any,
) -> SubmitResult:
    """Load the task's weights into `model`, train one epoch over the task's records, and submit the change.

    `transform` turns a record's fields into model inputs. `trainer_options`, such as `data_collator` and
    `callbacks`, are passed to a new Trainer, so the optimizer and its schedule restart with each task.
    """
    _validate_options(args, trainer_options)
    dataset = TaskDataset(task, transform)
    load_weights(task, model)
    if dataset and dataset.can_start_step:
        args = copy.copy(args)
        if len(dataset) < args.train_batch_size:
            args.dataloader_drop_last = False  # Otherwise the last records would never be trained.
        trainer = _TaskTrainer(dataset, model=model, args=args, **trainer_options)
        trainer.train_one_epoch()
        # With mixed precision, each Trainer would add another wrapper around `model.forward`.
        trainer.accelerator.unwrap_model(model, keep_fp32_wrapper=False)
    return submit_weights(task, model)


def _validate_options(args: TrainingArguments, trainer_options: dict[str, Any]) -> None:
    for name, reason in _REFUSED_TRAINER_OPTIONS.items():
        if name in trainer_options:
            raise InputError(f"train_task does not take {name}: {reason}")
    if args.max_steps <= 0 and args.num_train_epochs > 1:
        raise InputError(f"num_train_epochs={args.num_train_epochs} would repeat records; set it to 1")
    if args.load_best_model_at_end:
        raise InputError("load_best_model_at_end=True would discard steps whose records count as trained")
    if args.auto_find_batch_size:
        raise InputError("auto_find_batch_size=True would repeat records when it restarts training")
    if args.world_size > 1:
        raise InputError(f"world_size={args.world_size} is not supported; run one client per process")


class _TaskTrainer(Trainer):
    """Each batch carries its dataset indexes from the collator to `training_step`, past any prefetching."""

    data_collator: Any
    _signature_columns: Any

    def __init__(self, dataset: TaskDataset, **options: Any) -> None:
        super().__init__(train_dataset=_IndexedDataset(dataset), **options)
        self.data_collator = _IndexedCollator(self.data_collator)
        self._dataset = dataset
        self._step_callback = _StepCallback(dataset, self._get_loss_scale)
        self.add_callback(self._step_callback)

    def train_one_epoch(self) -> None:
        """Repeat the epoch while fp16 overflows skip every step: a new task would reset the loss scale."""
        for _ in range(_MAX_EPOCH_ATTEMPTS):
            initial_scale = self._get_loss_scale()
            self.train()
            has_overflowed = self._get_loss_scale() < initial_scale
            if self._dataset.task.record_count or not has_overflowed or not self._dataset.can_start_step:
                return
        raise InputError(f"the gradients are not finite even at a loss scale of {self._get_loss_scale():g}")

    def training_step(self, model: torch.nn.Module, inputs: dict[str, Any], *args: Any, **kwargs: Any) -> Any:
        self._step_callback.add_indexes(inputs.pop(_INDEX_KEY).tolist())
        return super().training_step(model, inputs, *args, **kwargs)

    def _get_loss_scale(self) -> float:
        return self.accelerator.scaler.get_scale() if self.accelerator.scaler else 1.0

    def _set_signature_columns_if_needed(self) -> None:
        """Keep `remove_unused_columns` from removing the index."""
        super()._set_signature_columns_if_needed()
        self._signature_columns = [*self._signature_columns, _INDEX_KEY]


class _StepCallback(TrainerCallback):
    def __init__(self, dataset: TaskDataset, get_loss_scale: Callable[[], float]) -> None:
        self._dataset = dataset
        self._get_loss_scale = get_loss_scale
        self._loss_scale = get_loss_scale()
        self._accumulated_indexes: list[int] = []

    def add_indexes(self, indexes: list[int]) -> None:
        self._accumulated_indexes += indexes
        self._dataset.check_untrained(self._accumulated_indexes)

    def on_step_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **_: Any
    ) -> None:
        # A skipped step lowers the scale. Accelerate's optimizer_step_was_skipped misses fused optimizers.
        previous_scale, self._loss_scale = self._loss_scale, self._get_loss_scale()
        if self._loss_scale >= previous_scale:
            self._dataset.mark_trained(self._accumulated_indexes)
        self._accumulated_indexes = []
        if not self._dataset.can_start_step:
            control.should_training_stop = True

    def on_epoch_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **_: Any
    ) -> None:
        control.should_training_stop = True  # A large `max_steps` would start a second epoch.


class _IndexedDataset(Dataset[dict[str, Any]]):
    def __init__(self, dataset: TaskDataset) -> None:
        self._dataset = dataset

    def __len__(self) -> int:
        return len(self._dataset)

    def __getitem__(self, index: int) -> dict[str, Any]:
        return {**self._dataset[index], _INDEX_KEY: index}


class _IndexedCollator:
    def __init__(self, collate_items: Callable[[list[Any]], Any]) -> None:
        self._collate_items = collate_items

    def __call__(self, items: list[Any]) -> Any:
        if _INDEX_KEY not in items[0]:  # An evaluation batch.
            return self._collate_items(items)
        indexes = torch.tensor([item.pop(_INDEX_KEY) for item in items])
        return {**self._collate_items(items), _INDEX_KEY: indexes}
