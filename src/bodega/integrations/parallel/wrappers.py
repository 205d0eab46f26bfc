"""The objects that wrap a member's model or optimizer: Accelerate's Accelerator, and DDP.

Neither a model nor an optimizer refers to its wrapper, so the garbage collector lists the candidates.
"""

import gc
import importlib
import weakref
from typing import Any

import torch

from bodega.protocol.errors import InputError

_known_accelerators: weakref.WeakSet[Any] = weakref.WeakSet()


def find_accelerator(optimizer: torch.optim.Optimizer) -> Any:
    """Return the Accelerator that has prepared `optimizer`, or None."""

    def search_known() -> Any:
        return next((known for known in _known_accelerators if optimizer in known._optimizers), None)

    if hasattr(optimizer, "gradient_state") and search_known() is None:
        _known_accelerators.update(_list_instances(importlib.import_module("accelerate").Accelerator))
    return search_known()


def remove_previous_optimizers(accelerator: Any, optimizer: torch.optim.Optimizer) -> None:
    """Remove the optimizers that `optimizer` replaces, with their schedulers.

    An Accelerator keeps all that it has prepared, and unscales the gradients once for each of them.
    """
    parameter_ids = _list_parameter_ids(optimizer)
    previous = [
        other
        for other in accelerator._optimizers
        if other is not optimizer and _list_parameter_ids(other) & parameter_ids
    ]
    accelerator._optimizers[:] = [other for other in accelerator._optimizers if other not in previous]
    accelerator._schedulers[:] = [
        scheduler for scheduler in accelerator._schedulers if not set(scheduler.optimizers) <= set(previous)
    ]


def check_rank_count(model: torch.nn.Module, rank_count: int) -> None:
    """Raise InputError if DDP averages the gradients of `model` over more than the task's `rank_count`."""
    distributed = torch.distributed
    if not (distributed.is_available() and distributed.is_initialized()):
        return
    if distributed.get_world_size() <= rank_count:
        return
    parameter_ids = set(map(id, model.parameters()))
    for wrapper in _list_instances(torch.nn.parallel.DistributedDataParallel):
        group_size = wrapper.process_group.size()
        if group_size > rank_count and not parameter_ids.isdisjoint(map(id, wrapper.parameters())):
            raise InputError(
                f"the model is in a DistributedDataParallel of {group_size} ranks, but the task has "
                f"{rank_count}, so its update would contain the other ranks' records; take tasks from "
                "bodega.integrations.pytorch.DistributedClient"
            )


def _list_parameter_ids(optimizer: torch.optim.Optimizer) -> set[int]:
    return {id(parameter) for group in optimizer.param_groups for parameter in group["params"]}


def _list_instances(instance_class: type) -> list[Any]:
    if is_frozen := gc.get_freeze_count() > 0:  # `get_objects` omits frozen objects.
        gc.unfreeze()
    instances = [value for value in gc.get_objects() if issubclass(type(value), instance_class)]
    if is_frozen:
        gc.freeze()
    return instances
