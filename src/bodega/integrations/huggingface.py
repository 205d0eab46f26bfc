"""Hugging Face: trains one task with transformers.Trainer or a subclass, such as TRL's SFTTrainer."""

import functools
from collections.abc import Callable, Mapping
from typing import Any, Literal, TypeAlias, overload

import torch
from transformers import PreTrainedTokenizerBase, Trainer, TrainingArguments

from bodega.client.training.task_state import SubmitResult
from bodega.integrations.batches.collation import PackingCollator
from bodega.integrations.batches.packing_check import PROBE_PACK_LENGTH, check_packing, disable_cache
from bodega.integrations.batches.task_dataset import RowSplitter, TaskDataset, cut_item
from bodega.integrations.batches.token_counts import TokenCounter
from bodega.integrations.model.model_tensors import list_trainable_parameters
from bodega.integrations.model.tokenizer_check import check_tokenizer
from bodega.integrations.model.weights import Submission, abandon_on_error, start_attempt, submit_weights
from bodega.integrations.parallel.distributed import AnyTask, as_distributed_task
from bodega.integrations.transformers_trainer.task_trainer import TaskTrainer
from bodega.integrations.transformers_trainer.trainer_isolation import (
    copy_arguments,
    copy_optimizer_options,
    isolate_model,
)
from bodega.integrations.transformers_trainer.trainer_options import (
    choose_trainer_class,
    is_sft_config,
    validate_arguments,
    validate_options,
)
from bodega.integrations.transformers_trainer.trainer_sharding import configure_sharding, shard_as_configured
from bodega.protocol.errors import InputError

Transform: TypeAlias = Callable[[Any], Mapping[str, Any] | None]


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
    pack_length: int | None = None,
    trainer_class: type[Trainer] | None = None,
    count_tokens: TokenCounter | None = None,
    allow_rising_loss: bool = False,
    wait: bool = True,
    **trainer_options: Any,
) -> Submission:
    """Load the task's weights into `model`, train one epoch over the task's records, and submit the change.

    `trainer_options`, such as `data_collator` and `callbacks`, are passed to a new `trainer_class`, so the
    optimizer and its schedule restart with each task. The default class is the one for `args`: Trainer,
    Seq2SeqTrainer or SFTTrainer. An option that cannot be honoured raises InputError before the first step.
    An exception abandons the attempt; another call trains the task from its start.

    `transform`, `split_row` and `pack_length` are those of TaskDataset, `count_tokens` is that of
    `iter_steps`, `allow_rising_loss` is that of `train_model`, and `wait` is that of `submit_weights`.
    """
    distributed_task = as_distributed_task(task)
    trainer_class = choose_trainer_class(args, trainer_class)
    validate_options(model, trainer_class, trainer_options)
    validate_arguments(args, distributed_task.ranks.count)
    if pack_length is not None and is_sft_config(args):
        raise InputError(f"SFTTrainer does not take {pack_length=}; set packing and max_length in SFTConfig")
    if has_default_packing := pack_length is not None and trainer_options.get("data_collator") is None:
        trainer_options["data_collator"] = functools.partial(_pack_items, pack_length)
    if isinstance(tokenizer := trainer_options.get("processing_class"), PreTrainedTokenizerBase):
        distributed_task.call_task(lambda task: check_tokenizer(tokenizer, task.model_metadata))
    combined_class = _combine_classes(trainer_class, is_sft_config(args))
    if transform is None and split_row is None:
        transform = combined_class.create_default_transform(distributed_task, args, trainer_options)
    shard_as_configured(model, args)
    start_attempt(task, model)
    with abandon_on_error(task, "train_task"):
        dataset = TaskDataset(task, transform, split_row=split_row, pack_length=pack_length)
        combined_class.prepare_dataset(dataset, args, trainer_options)
        if dataset and dataset.can_start_step:
            with isolate_model(model):
                trainer = _create_trainer(combined_class, dataset, model, args, trainer_options)
                if pack_length is not None:
                    disable_cache(model)
                if has_default_packing:
                    check_packing(model, PackingCollator(PROBE_PACK_LENGTH), args.train_batch_size)
                step_losses = trainer.train_records(count_tokens)
                del trainer  # The submission does not need the optimizer's state.
            step_losses.finish_attempt(distributed_task, model, allow_rising_loss)
    return submit_weights(task, model, wait=wait)


def _pack_items(pack_length: int, items: list[Any]) -> dict[str, torch.Tensor]:
    """The items of an evaluation, unlike the task's, may still be longer than `pack_length`."""
    return PackingCollator(pack_length)([piece for item in items for piece in cut_item(item, pack_length)])


def _combine_classes(trainer_class: Any, is_sft: bool) -> type[TaskTrainer]:
    """Return a subclass of `trainer_class` whose batches come from the planner."""
    connector_class = TaskTrainer
    if is_sft:
        from bodega.integrations.transformers_trainer.sft_trainer import (
            SFTTaskTrainer,  # TRL is a separate extra.
        )

        connector_class = SFTTaskTrainer
    return type(trainer_class.__name__, (connector_class, trainer_class), {})


def _create_trainer(
    trainer_class: type[TaskTrainer],
    dataset: TaskDataset,
    model: torch.nn.Module,
    args: TrainingArguments,
    options: dict[str, Any],
) -> TaskTrainer:
    args = copy_arguments(args)
    # Trainer seeds every generator, so each task would repeat the same order and dropout masks.
    args.seed = dataset.derive_seed(args.seed)
    args.data_seed = None if args.data_seed is None else dataset.derive_seed(args.data_seed)
    if "optimizer_cls_and_kwargs" in options:
        options["optimizer_cls_and_kwargs"] = copy_optimizer_options(options["optimizer_cls_and_kwargs"])
    parameters = _describe_parameters(model)
    trainer = trainer_class(dataset, model=model, args=args, **options)
    configure_sharding(trainer)
    if _describe_parameters(trainer.model) != parameters:
        raise InputError(
            f"{trainer_class.__name__} has changed the number, shapes or dtypes of the trainable parameters, "
            "which must stay the run's. With bf16=True, SFTTrainer casts the adapter of a quantized model; "
            "cast it before save_initial_model and before the first task"
        )
    return trainer


def _describe_parameters(model: torch.nn.Module) -> list[tuple[torch.Size, torch.dtype]]:
    return [(parameter.shape, parameter.dtype) for parameter in list_trainable_parameters(model)]
