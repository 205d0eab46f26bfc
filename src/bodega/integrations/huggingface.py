"""Hugging Face: trains one task with transformers.Trainer. With LoRA, only the adapter is exchanged."""

import itertools
import warnings
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Literal, TypeAlias, overload

import torch
from torch.utils.data import DataLoader, Dataset
from transformers import Trainer, TrainerCallback, TrainerControl, TrainerState, TrainingArguments

from bodega.client.gradient_monitor import GradientMonitor
from bodega.client.optimizer_steps import has_learning_rate
from bodega.client.parameter_set import list_parameters
from bodega.client.task_state import SubmitResult
from bodega.integrations.collator_probe import collate_batch
from bodega.integrations.distributed import AnyTask, as_distributed_task
from bodega.integrations.optimizer_step import check_learning_rate
from bodega.integrations.probed_dataset import (
    MAX_PASS_ATTEMPTS,
    RowSplitter,
    TaskDataset,
    mark_batches,
    zero_new_gradients,
)
from bodega.integrations.running_statistics import RunningStatistics
from bodega.integrations.token_counts import TokenCounter, count_batch_tokens
from bodega.integrations.trainer_isolation import copy_arguments, copy_optimizer_options, isolate_model
from bodega.integrations.weights import Submission, load_weights, submit_weights
from bodega.protocol.errors import InputError

Transform: TypeAlias = Callable[[Any], Mapping[str, Any]]

_INDEX_KEY = "bodega_index"
_UNUSED_INDEX_KEY = "bodega_unused_index"
_REJECTED_INDEX_KEY = "bodega_rejected_index"
_INDEX_KEYS = (_INDEX_KEY, _UNUSED_INDEX_KEY, _REJECTED_INDEX_KEY)
_REFUSED_TRAINER_OPTIONS = {
    "train_dataset": "the task is the dataset",
    "model_init": "it would replace the task's weights",
    "optimizers": "its state would carry records into the next update; pass optimizer_cls_and_kwargs",
}


@overload
def train_task(
    task: AnyTask,
    model: torch.nn.Module,
    args: TrainingArguments,
    transform: Transform | None = None,
    *,
    wait: Literal[True] = True,
    **options: Any,
) -> SubmitResult: ...
@overload
def train_task(
    task: AnyTask,
    model: torch.nn.Module,
    args: TrainingArguments,
    transform: Transform | None = None,
    *,
    wait: bool,
    **options: Any,
) -> Submission: ...
def train_task(
    task: AnyTask,
    model: torch.nn.Module,
    args: TrainingArguments,
    transform: Transform | None = None,
    *,
    split_row: RowSplitter | None = None,
    count_tokens: TokenCounter = count_batch_tokens,
    wait: bool = True,
    **trainer_options: Any,
) -> Submission:
    """Load the task's weights into `model`, train one epoch over the task's records, and submit the change.

    `transform` turns a record's fields into model inputs. `split_row` turns them into a list of windows
    instead, as in TaskDataset. `trainer_options`, such as `data_collator` and `callbacks`, are passed to a
    new Trainer, so the optimizer and its schedule restart with each task.
    `count_tokens` is that of `iter_steps`, and `wait` that of `submit_weights`.
    """
    _validate_options(args, as_distributed_task(task).ranks.count, trainer_options)
    load_weights(task, model)
    dataset = TaskDataset(task, transform, split_row=split_row)
    if dataset and dataset.can_start_step:
        args = copy_arguments(args)
        # Trainer seeds every generator, so each task would repeat the same order and dropout masks.
        args.seed = dataset.derive_seed(args.seed)
        args.data_seed = None if args.data_seed is None else dataset.derive_seed(args.data_seed)
        with isolate_model(model):
            _TaskTrainer(dataset, count_tokens, model=model, args=args, **trainer_options).train_one_epoch()
    return submit_weights(task, model, wait=wait)


def _validate_options(args: TrainingArguments, rank_count: int, trainer_options: dict[str, Any]) -> None:
    for name, reason in _REFUSED_TRAINER_OPTIONS.items():
        if name in trainer_options:
            raise InputError(f"train_task does not take {name}: {reason}")
    if args.max_steps <= 0 and args.num_train_epochs > 1:
        raise InputError(f"num_train_epochs={args.num_train_epochs} would repeat records; set it to 1")
    if args.load_best_model_at_end:
        raise InputError("load_best_model_at_end=True would discard steps whose records count as trained")
    if args.auto_find_batch_size:
        raise InputError("auto_find_batch_size=True would repeat records when it restarts training")
    if args.world_size != rank_count:
        raise InputError(
            f"world_size={args.world_size}, but the task has {rank_count} ranks; under torchrun, take tasks "
            "from bodega.integrations.pytorch.DistributedClient"
        )
    if args.world_size > 1 and (args.fsdp or args.deepspeed):
        raise InputError("fsdp and deepspeed shard the weights, but rank 0 must have all of them; use DDP")


class _TaskTrainer(Trainer):
    """Each batch carries its dataset indexes from the collator to `training_step`, past any prefetching."""

    model: Any
    data_collator: Any
    train_dataset: Any
    _signature_columns: Any

    def __init__(self, dataset: TaskDataset, count_tokens: TokenCounter, **options: Any) -> None:
        super().__init__(train_dataset=_IndexedDataset(dataset, range(len(dataset))), **options)
        self.optimizer_cls_and_kwargs = copy_optimizer_options(options.get("optimizer_cls_and_kwargs"))
        self.data_collator = _IndexedCollator(self.data_collator)
        self._dataset = dataset
        self._count_tokens = count_tokens
        self._step_callback = _StepCallback(dataset, self._get_loss_scale, RunningStatistics(self.model))
        # No callback of the member runs between these two and the optimizer's step.
        self.add_callback(self._step_callback)
        self.callback_handler.callbacks.insert(0, _MarkingCallback(self._step_callback.mark_step))

    def train_one_epoch(self) -> None:
        """Train the task, then the remaining windows of the records that it has trained partly."""
        args = self.args
        drops_whole_steps = args.train_sampling_strategy == "batch_rebalance"
        batch_count = args.gradient_accumulation_steps if drops_whole_steps else 1
        if len(self._dataset) < args.train_batch_size * batch_count:
            args.dataloader_drop_last = False  # Otherwise the last records would never be trained.
        self._train_until_applied()
        args.dataloader_drop_last, args.max_steps, args.num_train_epochs = False, -1, 1
        self._step_callback.can_start_step = self._dataset.wait_for_lease
        for indexes in self._dataset.iter_completion_passes():
            self._train_indexes(indexes)

    def _train_until_applied(self) -> None:
        """Repeat the epoch while fp16 overflows skip every step: a new task would reset the loss scale."""
        for _ in range(MAX_PASS_ATTEMPTS):
            initial_scale = self._get_loss_scale()
            self._train_indexes(range(len(self._dataset)))
            has_overflowed = self._get_loss_scale() < initial_scale
            if self._dataset.trained_item_count or not has_overflowed or not self._dataset.can_start_step:
                return
        raise InputError(f"the gradients are not finite even at a loss scale of {self._get_loss_scale():g}")

    def _train_indexes(self, indexes: Sequence[int]) -> None:
        input_names = getattr(self.processing_class, "model_input_names", None) or ["input_ids"]
        self.train_dataset = _IndexedDataset(self._dataset, indexes, input_names[0])
        self._step_callback.clear_batches()
        try:
            with self._dataset.ignore_padding(len(indexes), self.model.parameters()):
                self.train()
        finally:
            self._step_callback.finish_training()
            # Trainer leaves this hook on the model after an exception.
            if noise_hook := getattr(self, "neftune_hook_handle", None):
                noise_hook.remove()

    def get_train_dataloader(self) -> DataLoader[Any]:
        """Under DDP, Accelerate's loader would fill the last batches with repeated records."""
        args = self.args
        if args.world_size > 1:
            batches = self._dataset.plan_rank_batches(
                range(len(self.train_dataset)),
                args.train_batch_size,
                shuffle=args.train_sampling_strategy != "sequential",
                drop_last=args.dataloader_drop_last,
            )
        elif args.train_sampling_strategy == "batch_rebalance":
            batches = self._plan_rebalanced_batches()
        else:
            # One rank has nothing to dispatch, and the dispatcher truncates the indexes to the row count.
            self.accelerator.dataloader_config.dispatch_batches = False
            return super().get_train_dataloader()
        return DataLoader(
            self.train_dataset,
            batch_sampler=batches,
            collate_fn=self._get_collator_with_removed_columns(self.data_collator, description="Training"),
            num_workers=args.dataloader_num_workers,
            pin_memory=args.dataloader_pin_memory,
            prefetch_factor=args.dataloader_prefetch_factor,
            multiprocessing_context=args.dataloader_multiprocessing_context,
        )

    def _plan_rebalanced_batches(self) -> list[list[int]]:
        """Trainer's sampler pads its last step with repeated records, each in a batch of its own."""
        sampler: Any = self._get_train_sampler()
        sampler.set_epoch(self.args.seed)
        batches, planned_indexes = [], set[int]()
        for batch in sampler:
            if planned_indexes.isdisjoint(batch):
                planned_indexes.update(batch)
                batches.append(batch)
        return batches

    def create_scheduler(self, num_training_steps: int, optimizer: Any = None) -> Any:
        """Leave out the first step of a warmup, whose learning rate is 0."""
        if not (warmup_steps := self.args.get_warmup_steps(num_training_steps)):
            return super().create_scheduler(num_training_steps, optimizer)
        self.args.warmup_steps = min(warmup_steps, num_training_steps)
        scheduler = super().create_scheduler(num_training_steps + 1, optimizer)
        if not has_learning_rate(scheduler.optimizer):
            with warnings.catch_warnings(action="ignore"):  # PyTorch warns that the first value is skipped.
                scheduler.step()
        return scheduler

    def get_batch_samples(self, epoch_iterator: Any, num_batches: int, device: torch.device) -> Any:
        """DDP needs a backward pass on every rank, so an empty batch gets the inputs of another one."""
        batches = list(itertools.islice(epoch_iterator, num_batches))
        full_batches = [batch for batch in batches if len(batch[_INDEX_KEY])]
        ranks, filler = self._dataset.ranks, dict[str, Any]()
        if ranks.count > 1 and any(ranks.gather_values(len(full_batches) < len(batches))):
            filler = next(itertools.chain(*ranks.gather_values(full_batches[:1])), filler)
        batches = [
            batch if len(batch[_INDEX_KEY]) else filler | {key: batch[key] for key in _INDEX_KEYS}
            for batch in batches
        ]
        return super().get_batch_samples(iter(batches), num_batches, device)

    def training_step(self, model: torch.nn.Module, inputs: dict[str, Any], *args: Any, **kwargs: Any) -> Any:
        indexes, rejected_indexes = inputs.pop(_INDEX_KEY).tolist(), inputs.pop(_REJECTED_INDEX_KEY).tolist()
        self._dataset.defer_items(inputs.pop(_UNUSED_INDEX_KEY).tolist())
        self._step_callback.add_batch(
            indexes, rejected_indexes, self._count_tokens(inputs) if indexes else None
        )
        if not inputs:
            return torch.zeros((), device=self.args.device)
        if indexes:
            return super().training_step(model, inputs, *args, **kwargs)
        with zero_new_gradients(model.parameters()):
            return torch.zeros_like(super().training_step(model, inputs, *args, **kwargs))

    def _get_num_items_in_batch(self, batch_samples: list[Any], device: torch.device) -> Any:
        """An empty batch has no labels to count, but with a filler its rank takes part in the sum."""
        batches = [
            batch if len(batch.get(_INDEX_KEY, [0])) else {"labels": batch["labels"][:0]}
            for batch in batch_samples
            if "labels" in batch
        ]
        return super()._get_num_items_in_batch(batches, device)

    def _get_loss_scale(self) -> float:
        return self.accelerator.scaler.get_scale() if self.accelerator.scaler else 1.0

    def _set_signature_columns_if_needed(self) -> None:
        """Keep `remove_unused_columns` from removing the index."""
        super()._set_signature_columns_if_needed()
        self._signature_columns = [*self._signature_columns, _INDEX_KEY, _REJECTED_INDEX_KEY]


class _StepCallback(TrainerCallback):
    def __init__(
        self, dataset: TaskDataset, get_loss_scale: Callable[[], float], statistics: RunningStatistics
    ) -> None:
        self._statistics = statistics
        self._dataset = dataset
        self._get_loss_scale = get_loss_scale
        self._loss_scale = get_loss_scale()
        self._monitor = GradientMonitor([])
        self.clear_batches()
        self.can_start_step: Callable[[], bool] = lambda: dataset.can_start_step

    def finish_training(self) -> None:
        self._monitor.close()
        if self._batches:
            self._statistics.restore_snapshot()

    def clear_batches(self) -> None:
        self._batches: list[tuple[list[int], int | None]] = []
        self._covered_positions: set[int] = set()  # Of the batches that the gradients contain.
        self._rejected_indexes: list[int] = []
        self._monitor.reset()

    def add_batch(self, indexes: list[int], rejected_indexes: list[int], token_count: int | None) -> None:
        if not self._batches:
            self._statistics.save_snapshot()
        self._batches.append((indexes, token_count))
        self._rejected_indexes += rejected_indexes
        self._dataset.check_untrained(indexes)

    def mark_step(self) -> None:
        # A skipped step lowers the scale. Accelerate's optimizer_step_was_skipped misses fused optimizers.
        previous_scale, self._loss_scale = self._loss_scale, self._get_loss_scale()
        positions = sorted(self._covered_positions) if self._loss_scale >= previous_scale else []
        if self._batches and not positions:
            self._statistics.restore_snapshot()
        mark_batches(self._dataset, [self._batches[position] for position in positions])
        self._dataset.reject_items(self._rejected_indexes)
        self.clear_batches()

    def _record_backward(self, was_cleared: bool) -> None:
        if was_cleared:
            self._covered_positions.clear()
        if self._batches:
            self._covered_positions.add(len(self._batches) - 1)

    def on_step_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **objects: Any
    ) -> None:
        self._monitor.close()
        parameters = list_parameters(objects["optimizer"])
        if not any(parameter.requires_grad for parameter in parameters):  # Layer-wise optimizers' stand-in.
            parameters = list(objects["model"].parameters())
        self._monitor = GradientMonitor(parameters, self._record_backward)

    def on_pre_optimizer_step(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **objects: Any
    ) -> None:
        check_learning_rate(objects["optimizer"])
        self._dataset.check_untrained([index for indexes, _ in self._batches for index in indexes])
        if self._monitor.is_cleared():
            self._covered_positions.clear()

    def on_step_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **_: Any
    ) -> None:
        if not self.can_start_step():
            control.should_training_stop = True

    def on_epoch_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **_: Any
    ) -> None:
        control.should_training_stop = True  # A large `max_steps` would start a second epoch.


class _MarkingCallback(TrainerCallback):
    def __init__(self, mark_step: Callable[[], None]) -> None:
        self._mark_step = mark_step

    def on_optimizer_step(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **_: Any
    ) -> None:
        self._mark_step()


class _IndexedDataset(Dataset[dict[str, Any]]):
    def __init__(self, dataset: TaskDataset, indexes: Sequence[int], input_name: str = "input_ids") -> None:
        self._dataset = dataset
        self._indexes = indexes
        self._input_name = input_name

    def __len__(self) -> int:
        return len(self._indexes)

    def __getitem__(self, position: int) -> dict[str, Any]:
        index = self._indexes[position]
        item = self._dataset[index]
        if item is None:  # A sampler may read the length of each item's input.
            item = {_REJECTED_INDEX_KEY: index, self._input_name: [0]}
        return {**item, _INDEX_KEY: index}


class _IndexedCollator:
    def __init__(self, collate_items: Callable[[list[Any]], Any]) -> None:
        self._collate_items = collate_items

    def __call__(self, items: list[Any]) -> Any:
        if _INDEX_KEY not in items[0]:  # An evaluation batch.
            return self._collate_items(items)
        indexes = [item.pop(_INDEX_KEY) for item in items]
        items = [None if _REJECTED_INDEX_KEY in item else item for item in items]
        batch = collate_batch(self._collate_items, items, indexes)
        return {
            **(batch.data or {}),
            _INDEX_KEY: torch.tensor(batch.indexes),
            _REJECTED_INDEX_KEY: torch.tensor(batch.rejected_indexes),
            _UNUSED_INDEX_KEY: torch.tensor(batch.unused_indexes),
        }
