"""FSDP2 in a transformers.Trainer, whether the member or Accelerate calls `fully_shard`."""

import contextlib
import functools
from typing import Any

import torch
from accelerate.utils import fsdp2_apply_ac, fsdp2_prepare_model, parse_flag_from_env
from transformers import Trainer, TrainingArguments

from bodega.integrations.parallel.sharding import create_sharding_error, is_model_sharded
from bodega.integrations.transformers_trainer.trainer_isolation import copy_arguments
from bodega.protocol.errors import InputError


def shard_as_configured(model: torch.nn.Module, args: TrainingArguments) -> None:
    """Apply the FSDP settings of `args` or of `accelerate launch`, once for all tasks.

    Trainer would do that after the task's weights are loaded. But sharding replaces every parameter, and with
    `cpu_ram_efficient_loading` only rank 0 has any weights until then.
    """
    if not (args.fsdp or parse_flag_from_env("ACCELERATE_USE_FSDP")) or is_model_sharded(model):
        return
    args = copy_arguments(args)
    vars(args).update(eval_strategy="no", push_to_hub=False, report_to=[])
    trainer = Trainer(model=model, args=args)
    _check_distributed_features(trainer)
    accelerator = trainer.accelerator
    if not accelerator.is_fsdp2:
        raise InputError(
            f"Accelerate would ignore fsdp on {args.world_size} ranks of device type {args.device.type!r}; "
            "remove the setting, and call torch.distributed.fsdp.fully_shard before the first task"
        )
    accelerator.state.fsdp_plugin.set_auto_wrap_policy(model)
    if accelerator.state.fsdp_plugin.activation_checkpointing:
        fsdp2_apply_ac(accelerator, model)
    fsdp2_prepare_model(accelerator, model)


def configure_sharding(trainer: Any) -> None:
    """Refuse what `accelerate launch` or `from_pretrained` may have enabled, and adapt to a sharded model."""
    _check_distributed_features(trainer)
    if not is_model_sharded(trainer.model):
        return
    accelerator, args = trainer.accelerator, trainer.args
    # Without a reduction after each batch, every rank would keep the whole model's gradients.
    accelerator.no_sync = lambda model: contextlib.nullcontext()
    if trainer.is_fsdp_enabled:
        return
    if args.save_strategy != "no":
        raise InputError(
            "Trainer cannot save a model that it has not sharded itself; set save_strategy='no', or "
            "fsdp=True in place of your call of fully_shard"
        )
    # This mode applies mixed precision and torch.compile, but not DDP.
    accelerator.prepare_model = functools.partial(accelerator.prepare_model, evaluation_mode=True)


def _check_distributed_features(trainer: Any) -> None:
    features = {
        "FSDP1": trainer.is_fsdp_enabled and not trainer.accelerator.is_fsdp2,
        "FSDP on XLA": trainer.is_fsdp_xla_enabled,
        "DeepSpeed": trainer.is_deepspeed_enabled,
        "Accelerate's parallelism_config": trainer.accelerator.parallelism_config is not None,
        "a model with a distributed_config": getattr(
            trainer, "is_distributed_loading_by_transformers", False
        ),
    }
    for name, is_enabled in features.items():
        if is_enabled:
            raise create_sharding_error(name)
