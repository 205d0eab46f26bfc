"""Refuses every option of a Lightning Trainer that `fit_task` would not honour.

journal/lightning-connector.md has the review of the options.
"""

import inspect
from typing import Any

import torch
from lightning.pytorch import LightningModule, Trainer, callbacks, plugins, strategies

from bodega.integrations.model.model_tensors import unwrap_model
from bodega.protocol.errors import InputError

_STRATEGIES = (strategies.SingleDeviceStrategy, strategies.DDPStrategy, strategies.ModelParallelStrategy)
_PRECISIONS = (plugins.Precision, plugins.MixedPrecision, plugins.HalfPrecision, plugins.DoublePrecision)
_REFUSED_CALLBACKS = {
    callbacks.BaseFinetuning: "the run decides which parameters are trained",
    callbacks.BatchSizeFinder: "its trials would repeat records",
    callbacks.GradientAccumulationScheduler: "the steps are planned in advance; set accumulate_grad_batches",
    callbacks.LearningRateFinder: "its trials would repeat records",
    callbacks.ModelPruning: "it replaces the run's parameters",
    callbacks.StochasticWeightAveraging: "it replaces the trained weights",
    callbacks.WeightAveraging: "it replaces the trained weights",
}


def validate_trainer(trainer: Any, model: Any, rank_count: int) -> None:
    module: Any = unwrap_model(model) if isinstance(model, torch.nn.Module) else model
    for name, value, expected_class in [("model", module, LightningModule), ("trainer", trainer, Trainer)]:
        if not isinstance(value, expected_class):
            raise InputError(
                f"{name} is a {type(value).__module__}.{type(value).__name__}, expected a "
                f"lightning.{expected_class.__name__}; import lightning rather than pytorch_lightning"
            )
    strategy, precision = trainer.strategy, trainer.precision_plugin
    limit = trainer.limit_train_batches
    refusals = {
        f"fast_dev_run={trainer.fast_dev_run}": (trainer.fast_dev_run, "its steps would be submitted"),
        f"overfit_batches={trainer.overfit_batches}": (
            trainer.overfit_batches,
            "each record is trained once",
        ),
        f"max_epochs={trainer.max_epochs}": (
            trainer.max_epochs not in (None, 1) and not (trainer.max_epochs == -1 < trainer.max_steps),
            "each record is trained once; set it to 1",
        ),
        f"min_epochs={trainer.min_epochs}": ((trainer.min_epochs or 0) > 1, "each record is trained once"),
        f"min_steps={trainer.min_steps}": (trainer.min_steps, "a task may have fewer steps"),
        f"limit_train_batches={limit}": (
            not (isinstance(limit, float) and limit == 1),
            "set max_steps, or max_records of iter_tasks",
        ),
        f"strategy={type(strategy).__name__}": (
            type(strategy) not in _STRATEGIES,
            "use one device, 'ddp', or FSDP2 through ModelParallelStrategy",
        ),
        f"the precision plugin {type(precision).__name__}": (
            type(precision) not in _PRECISIONS,
            "use a precision such as '32-true', 'bf16-mixed' or '16-mixed'",
        ),
        "model_averaging_period": (
            getattr(strategy, "_model_averaging_period", None),
            "all ranks must have the same weights",
        ),
        "automatic_optimization=False": (
            not module.automatic_optimization,
            "it cannot tell which batches such a step applies; use a loop of your own with mark_trained",
        ),
        "training_step(dataloader_iter)": (
            "dataloader_iter" in inspect.signature(module.training_step).parameters,
            "each call gets one planned batch",
        ),
    }
    for option, (is_refused, reason) in refusals.items():
        if is_refused:
            raise _create_refusal(option, reason)
    _validate_ranks(strategy, rank_count)


def find_run_model(module: torch.nn.Module, submodule: str) -> torch.nn.Module:
    """Return the part of `module` whose weights the members exchange."""
    module = unwrap_model(module)
    try:
        model = module.get_submodule(submodule)
    except AttributeError as error:
        raise InputError(f"{submodule=} is not the path of a torch.nn.Module: {error}") from None
    parameter_ids = set(map(id, model.parameters()))
    for name, parameter in module.named_parameters():
        if parameter.requires_grad and id(parameter) not in parameter_ids:
            raise InputError(
                f"the trainable parameter {name!r} is outside {submodule=}, so no update would have it"
            )
    return model


def validate_callbacks(trainer: Any) -> None:
    """Call it within `fit`, which adds those of the module's `configure_callbacks`."""
    for callback in trainer.callbacks:
        for callback_class, reason in _REFUSED_CALLBACKS.items():
            if isinstance(callback, callback_class):
                raise _create_refusal(f"the callback {type(callback).__name__}", reason)


def validate_optimizer(optimizer: torch.optim.Optimizer) -> None:
    if isinstance(optimizer, torch.optim.LBFGS):
        raise _create_refusal("LBFGS", "it trains each batch several times")


def validate_schedulers(trainer: Any) -> None:
    for config in trainer.lr_scheduler_configs:
        if config.interval != "step":
            raise _create_refusal(
                f"{type(config.scheduler).__name__} with the interval {config.interval!r}",
                "each task is one epoch with a new scheduler, so Lightning never advances it; return "
                "{'scheduler': scheduler, 'interval': 'step'} from configure_optimizers. If the module or a "
                "callback steps it, pass allow_epoch_scheduler=True",
            )


def _validate_ranks(strategy: Any, rank_count: int) -> None:
    is_parallel = isinstance(strategy, strategies.ParallelStrategy)
    starts_processes = is_parallel and not (
        strategy.cluster_environment.creates_processes_externally
        and getattr(strategy, "_start_method", "popen") == "popen"
    )
    world_size = strategy.num_nodes * strategy.num_processes if is_parallel else 1
    if starts_processes or world_size != rank_count:
        raise _create_refusal(
            f"strategy={type(strategy).__name__} with devices * num_nodes = {world_size}"
            + (" in processes that Lightning starts" if starts_processes else f" for {rank_count} ranks"),
            "set devices=1 and strategy='auto', or start one rank per device with torchrun and take tasks "
            "from bodega.integrations.pytorch.DistributedClient",
        )


def _create_refusal(option: str, reason: str) -> InputError:
    return InputError(f"fit_task does not support {option}: {reason}")
