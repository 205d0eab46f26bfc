"""Keeps a Trainer from changing what the next task's Trainer gets: the options and the model."""

import contextlib
import copy
from collections.abc import Iterator
from typing import Any

import torch
from accelerate.utils import extract_model_from_parallel
from transformers import TrainingArguments

# The prefixes of the qualified names of the forward hooks that each Trainer adds: for NEFTune, which stays
# after an exception, for `debug`, for activation checkpointing, and for TRL's activation offloading.
_TRAINER_HOOK_PREFIXES = (
    "transformers.integrations.neftune.",
    "transformers.debug_utils.",
    "transformers.modeling_utils.PreTrainedModel.enable_input_require_grads.",
    "trl.models.activation_offloading.",
)


def copy_arguments(args: TrainingArguments) -> TrainingArguments:
    """Trainer overwrites settings, nested ones too. A deep copy would include the process group's state."""
    args = copy.copy(args)
    copies = {
        id(value): dict(value) for value in vars(args).values() if type(value) is dict
    }  # Of aliases too.
    vars(args).update({name: copies.get(id(value), value) for name, value in vars(args).items()})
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
    """Undo Accelerate's preparation of `model` before the block, and a Trainer's patches after it.

    Accelerate applies neither mixed precision nor DDP to a model that it has flagged as prepared. SFTTrainer
    wraps the `forward` of an inner module, so the wrappers of all tasks would be nested.
    """
    extract_model_from_parallel(model, keep_fp32_wrapper=False)
    vars(model).pop("_is_accelerate_prepared", None)
    own_forwards = {module: vars(module).get("forward") for module in model.modules()}
    hook_tables = [
        table for module in own_forwards for table in (module._forward_hooks, module._forward_pre_hooks)
    ]
    own_hook_ids = {hook_id for table in hook_tables for hook_id in table}
    try:
        yield
    finally:
        for name in ("_original_forward", "_is_accelerate_prepared"):
            vars(model).pop(name, None)
        for module, own_forward in own_forwards.items():
            vars(module).pop("forward", None)
            if own_forward is not None:
                vars(module)["forward"] = own_forward
        for table in hook_tables:
            for hook_id in table.keys() - own_hook_ids:
                if _is_trainer_hook(table[hook_id]):
                    del table[hook_id]


def _is_trainer_hook(hook: object) -> bool:
    name = f"{getattr(hook, '__module__', '')}.{getattr(hook, '__qualname__', '')}"
    return name.startswith(_TRAINER_HOOK_PREFIXES)
