"""Chooses the Trainer class for `train_task`, and refuses every option that it would not honour.

The Trainer itself implements all options but those of its training data loader, which `task_trainer.py`
replaces. journal/trainer-connector.md has the review of the options.
"""

import dataclasses
import inspect
import sys
from collections.abc import Mapping
from typing import Any

import torch
from transformers import Seq2SeqTrainer, Seq2SeqTrainingArguments, Trainer, TrainingArguments

from bodega.protocol.errors import InputError

_SHARDING_REASON = "use DDP or FSDP2"
_REFUSED_OPTIONS = {
    "train_dataset": "the task is the dataset",
    "model_init": "it would replace the task's weights",
    "optimizers": "its state would carry records into the next update; pass optimizer_cls_and_kwargs",
    "peft_config": "the adapter outlives the task; pass the model of peft.get_peft_model(model, peft_config)",
    "quantization_config": "the model is already loaded; give it to from_pretrained",
}
_REPLACED_METHOD_NAMES = ("get_train_dataloader", "_get_train_sampler", "get_batch_samples")


def choose_trainer_class(args: TrainingArguments, trainer_class: type[Trainer] | None) -> type[Trainer]:
    """By default it is the class that reads `args`. An explicit one is taken to read a subclass's fields."""
    if not isinstance(args, TrainingArguments):
        raise InputError(f"args is a {type(args).__name__}, expected TrainingArguments")
    arguments_class, default_class = _find_standard_classes(args)
    if trainer_class is None:
        standard_names = {field.name for field in dataclasses.fields(arguments_class)}
        if names := [field.name for field in dataclasses.fields(args) if field.name not in standard_names]:
            raise InputError(
                f"{default_class.__name__} would ignore the fields {names} of {type(args).__name__}; pass "
                f"the trainer_class that reads them, or trainer_class={default_class.__name__} if your own "
                "code does"
            )
        return default_class
    if not (isinstance(trainer_class, type) and issubclass(trainer_class, default_class)):
        raise InputError(
            f"{trainer_class=} must be {default_class.__name__} or a subclass, to read {type(args).__name__}"
        )
    for base in trainer_class.__mro__:
        if base.__module__.startswith("trl.") and base not in default_class.__mro__:
            raise InputError(
                f"train_task does not support {base.__name__} with {type(args).__name__}; of TRL's trainers "
                "it runs SFTTrainer, with an SFTConfig"
            )
    for name in _REPLACED_METHOD_NAMES:
        if getattr(trainer_class, name) is not getattr(default_class, name):
            raise InputError(
                f"train_task would not call {trainer_class.__name__}.{name}, because it plans the batches "
                "itself; use train_sampling_strategy, transform and data_collator"
            )
    return trainer_class


def is_sft_config(args: TrainingArguments) -> bool:
    return "trl" in sys.modules and isinstance(args, sys.modules["trl"].SFTConfig)


def _find_standard_classes(args: TrainingArguments) -> tuple[type[TrainingArguments], type[Trainer]]:
    if is_sft_config(args):
        return sys.modules["trl"].SFTConfig, sys.modules["trl"].SFTTrainer
    if isinstance(args, Seq2SeqTrainingArguments):
        return Seq2SeqTrainingArguments, Seq2SeqTrainer
    return TrainingArguments, Trainer


def validate_options(model: object, trainer_class: type[Trainer], options: Mapping[str, Any]) -> None:
    if not isinstance(model, torch.nn.Module):
        raise InputError(f"model is a {type(model).__name__}; load it once, for all tasks, and pass that")
    parameters = inspect.signature(trainer_class.__init__).parameters
    takes_any_name = any(parameter.kind is parameter.VAR_KEYWORD for parameter in parameters.values())
    for name, value in options.items():
        if name in _REFUSED_OPTIONS and value is not None:
            raise InputError(f"train_task does not take {name}: {_REFUSED_OPTIONS[name]}")
        if name not in parameters and not takes_any_name:
            raise InputError(f"neither train_task nor {trainer_class.__name__} takes {name}")


def validate_arguments(args: Any, rank_count: int) -> None:
    if args.world_size != rank_count:
        raise InputError(
            f"world_size={args.world_size}, but the task has {rank_count} ranks; under torchrun, take tasks "
            "from bodega.integrations.pytorch.DistributedClient"
        )
    refusals = {
        "num_train_epochs": (
            args.max_steps <= 0 and not 0 < args.num_train_epochs <= 1,
            "each record is trained once; set it to 1",
        ),
        "load_best_model_at_end": (
            args.load_best_model_at_end,
            "it would discard steps whose records count as trained",
        ),
        "auto_find_batch_size": (args.auto_find_batch_size, "its restarts would repeat records"),
        "enable_jit_checkpoint": (
            args.enable_jit_checkpoint,
            "it replaces the SIGTERM handler, and no task resumes from a checkpoint; pass "
            "stop_on_signals=True to the client",
        ),
        "resume_from_checkpoint": (args.resume_from_checkpoint, "every task starts from the run's model"),
        "deepspeed": (args.deepspeed or args.deepspeed_plugin, f"{_SHARDING_REASON} in place of DeepSpeed"),
        "fsdp": (args.fsdp and rank_count == 1, "it needs several ranks"),
        "parallelism_config": (args.parallelism_config is not None, _SHARDING_REASON),
        "optim": (
            args.optim.endswith(("_layerwise", "lomo")),
            "it changes the weights during the backward pass, outside the optimizer's step",
        ),
        "train_sampling_strategy": (
            args.train_sampling_strategy not in ("random", "sequential", "group_by_length")
            and (args.train_sampling_strategy != "batch_rebalance" or rank_count > 1),
            "use 'random', 'sequential', 'group_by_length' or, with one rank, 'batch_rebalance'",
        ),
        "dataloader_in_order": (
            not args.dataloader_in_order and args.dataloader_num_workers > 1,
            "each step has its planned batches",
        ),
        "per_device_train_batch_size": (
            args.accelerator_config.split_batches and args.train_batch_size % rank_count,
            f"with split_batches it must be a multiple of the {rank_count} ranks",
        ),
    }
    refusals |= _list_sft_refusals(args)
    for name, (is_refused, reason) in [*refusals.items(), *_list_schedule_free_refusals(args).items()]:
        if is_refused:
            value = getattr(args, name)
            raise InputError(
                f"train_task does not support {name}={getattr(value, 'value', value)!r}: {reason}"
            )


def _list_schedule_free_refusals(args: Any) -> dict[str, tuple[Any, str]]:
    return {
        "optim": (
            args.optim == "schedule_free_radam",
            "the first four steps of every task would change no weight; use 'schedule_free_adamw'",
        ),
        "eval_strategy": (
            args.optim.startswith("schedule_free_") and args.eval_strategy != "no",
            "a schedule-free optim overwrites the weights for an evaluation; evaluate after train_task",
        ),
    }


def _list_sft_refusals(args: Any) -> dict[str, tuple[Any, str]]:
    if not is_sft_config(args):
        return {}
    return {
        "model_init_kwargs": (args.model_init_kwargs, "the model is already loaded; use from_pretrained"),
        "chat_template_path": (
            args.chat_template_path and not args.chat_template_path.endswith((".jinja", ".j2")),
            "cloning a template resizes the embeddings; name a .jinja file, or call trl.clone_chat_template "
            "before save_initial_model and before the first task",
        ),
        "packing_strategy": (
            args.packing and args.packing_strategy not in ("bfd", "bfd_split"),
            "a step must be able to end between records; use 'bfd', or 'bfd_split' to keep all tokens",
        ),
        "max_length": (args.packing and args.max_length is None, "packing needs a length"),
    }
