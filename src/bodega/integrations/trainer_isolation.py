"""Keeps a Trainer from changing what the next task's Trainer gets: the options and the model."""

import contextlib
import copy
from collections.abc import Iterator
from typing import Any

import torch
from accelerate.utils import extract_model_from_parallel
from transformers import TrainingArguments


def copy_arguments(args: TrainingArguments) -> TrainingArguments:
    """Trainer overwrites settings, nested ones too. A deep copy would include the process group's state."""
    args = copy.copy(args)
    vars(args).update({name: dict(value) for name, value in vars(args).items() if type(value) is dict})
    args.accelerator_config = copy.deepcopy(args.accelerator_config)
    return args


def copy_optimizer_options(options: Any) -> Any:
    """Trainer pops the parameter groups, and the optimizer and its scheduler write to them."""
    if isinstance(options, dict):
        # An iterator such as `model.parameters()` would be empty in the next task.
        options.update({name: list(value) for name, value in options.items() if isinstance(value, Iterator)})
        return {name: copy_optimizer_options(value) for name, value in options.items()}
    if type(options) in (list, tuple):
        return type(options)(map(copy_optimizer_options, options))
    is_tensor_setting = type(options) is torch.Tensor and not options.requires_grad
    return options.clone() if is_tensor_setting else options


@contextlib.contextmanager
def isolate_model(model: torch.nn.Module) -> Iterator[None]:
    """Undo Accelerate's preparation of `model` before and after the block.

    Accelerate applies neither mixed precision nor DDP to a model that it has flagged as prepared.
    """
    extract_model_from_parallel(model, keep_fp32_wrapper=False)
    attributes = vars(model)
    attributes.pop("_is_accelerate_prepared", None)
    own_forward = attributes.get("forward")
    try:
        yield
    finally:
        for name in ("forward", "_original_forward", "_is_accelerate_prepared"):
            attributes.pop(name, None)
        if own_forward is not None:
            attributes["forward"] = own_forward
