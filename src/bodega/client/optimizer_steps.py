"""Observes PyTorch's optimizers, if the trainer has imported PyTorch. This module never imports it.

The end of a loop body does not show that its batch is in the weights: the body may have caught an
exception, accumulated a gradient that no step applies, or only collected the texts. An optimizer step
during the body does. The other cases look alike from here, so the trainer must mark them
(journal/client-tasks.md).
"""

import functools
import sys
import traceback
from typing import Any

from bodega.protocol.errors import InputError

_OPTIMIZER_MODULE = "torch.optim.optimizer"
_FETCHER_MODULE = "torch.utils.data._utils.fetch"


class _StepCounter:
    def __init__(self) -> None:
        self.step_count = 0
        sys.modules[_OPTIMIZER_MODULE].register_optimizer_step_post_hook(self._count_step)

    def _count_step(self, optimizer: Any, *_: object) -> None:
        self.step_count += has_learning_rate(optimizer) and not is_step_skipped(optimizer)


# PyTorch's hook is global, and removing one races with a step on another thread, so a process has one.
_get_step_counter = functools.cache(_StepCounter)


def count_optimizer_steps() -> int:
    """Count this process's steps that could change weights, from the first call after PyTorch's import."""
    # Another thread may be in the middle of that import.
    is_imported = hasattr(sys.modules.get(_OPTIMIZER_MODULE), "Optimizer")
    return _get_step_counter().step_count if is_imported else 0


def has_created_optimizer() -> bool:
    """`Optimizer.__init__` marks the `step` method of the class that it instruments for hooks."""
    base_class = getattr(sys.modules.get(_OPTIMIZER_MODULE), "Optimizer", None)
    classes = [base_class] if base_class else []
    for optimizer_class in classes:
        classes += optimizer_class.__subclasses__()
    return any(hasattr(optimizer_class.step, "hooked") for optimizer_class in classes)


def has_learning_rate(optimizer: Any) -> bool:
    return any(group.get("lr") != 0 for group in optimizer.param_groups)


def is_step_skipped(optimizer: Any) -> bool:
    """After an overflow, GradScaler calls a fused optimizer with `found_inf` set, and it changes nothing."""
    return bool(getattr(optimizer, "found_inf", False))


def check_caller_keeps_records() -> None:
    """Refuse a DataLoader that drops records. It regroups them, so a step may follow every batch anyway."""
    if _FETCHER_MODULE not in sys.modules:
        return
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_globals.get("__name__") == _FETCHER_MODULE and frame.f_locals["self"].drop_last:
            raise InputError(
                "a DataLoader with drop_last=True reads iter_batches, so the records that it drops would "
                "count as trained; use iter_steps(TaskDataset(task), optimizer, drop_last=True, ...) from "
                "bodega.integrations.pytorch"
            )
