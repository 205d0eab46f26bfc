"""Applies the learning rate of the run's schedule to a PyTorch optimizer."""

import functools
from collections.abc import Callable
from typing import Any

import torch

from bodega.integrations.model.task_account import get_records
from bodega.integrations.parallel.distributed import AnyTask, as_distributed_task
from bodega.protocol.errors import InputError

# OneCycleLR saves its peak as `max_lr`, and other schedulers the configured rate as `initial_lr`.
_SCHEDULER_KEYS = ("max_lr", "initial_lr")
_RATE_KEYS = ("lr",)
_MIN_RATE_FRACTION = 0.1
_MAX_EXTRAPOLATED_STEP_COUNT = 1000  # `max_records` may be far above the size of any task.


def follow_schedule(task: AnyTask, optimizer: torch.optim.Optimizer) -> None:
    """Apply the task's learning rate, and refuse its update if no step has come near that rate."""
    task = as_distributed_task(task)
    scaler = apply_learning_rate(optimizer, task.learning_rate)
    if scaler is not None and task.local_task is not None:
        get_records(task.local_task).steps.rate_checks.append(scaler.check_peak_rate)


def apply_learning_rate(
    optimizer: torch.optim.Optimizer, learning_rate: float | None
) -> "_RateScaler | None":
    """Make `optimizer` step as if its highest configured learning rate were `learning_rate`.

    All parameter groups are scaled by one factor, and only during `step`. So their ratios stay, and a
    scheduler of any class still shapes the rate within the task. No step's rate exceeds `learning_rate`.
    """
    if learning_rate is None:
        return None
    while isinstance(wrapped := getattr(optimizer, "optimizer", None), torch.optim.Optimizer):
        optimizer = wrapped
    if "_bodega_rate_scaler" in vars(optimizer):  # A task may have several loops over `iter_steps`.
        return None
    if all(group.get("lr") is None for group in optimizer.param_groups):
        raise InputError(
            f"the run's schedule sets {learning_rate=:.3g}, but {type(optimizer).__name__} has no learning "
            "rate to scale; create it with lr=task.learning_rate"
        )
    own_rate = _find_highest_rate(optimizer, _SCHEDULER_KEYS + _RATE_KEYS) or learning_rate
    vars(optimizer)["_bodega_rate_scaler"] = scaler = _RateScaler(learning_rate, own_rate)
    optimizer.register_step_pre_hook(scaler.start_step)
    optimizer.register_step_post_hook(scaler.finish_step)
    return scaler


def _find_highest_rate(optimizer: torch.optim.Optimizer, keys: tuple[str, ...]) -> float:
    return max(float(group.get(key) or 0) for group in optimizer.param_groups for key in keys)


class _RateScaler:
    """Maps the peak of the member's own rates to `run_rate`. A scheduler may be created after this object."""

    def __init__(self, run_rate: float, configured_rate: float) -> None:
        self._run_rate = run_rate
        self._expected_peak = configured_rate  # 0 once the member has replaced that rate by assignment.
        self._observed_peak = 0.0
        self._peaks_before_step = self._expected_peak, self._observed_peak
        self._own_rates: list[Any] = []
        self._applied_peak = 0.0
        self._step_count = 0
        self._has_decayed = False  # The last step's rate was below an earlier one.
        self._step_depth = 0  # An optimizer may call the `step` of its base class.

    def start_step(
        self, optimizer: torch.optim.Optimizer, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> tuple[tuple[Any, ...], dict[str, Any]]:
        if self._step_depth == 0:
            self._scale_rates(optimizer)
            if closure := kwargs.get("closure"):  # Lightning's hooks run in it, and may assign a rate.
                kwargs = kwargs | {"closure": functools.partial(self._run_closure, optimizer, closure)}
        self._step_depth += 1
        return args, kwargs

    def finish_step(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
        self._step_depth -= 1
        if self._step_depth == 0:
            self._applied_peak = max(self._applied_peak, _find_highest_rate(optimizer, _RATE_KEYS))
            self._step_count += 1
            self._restore_rates(optimizer)
            self._has_decayed = _find_highest_rate(optimizer, _RATE_KEYS) < self._observed_peak

    def check_peak_rate(self, task_fraction: float) -> None:
        """Raise InputError if every step's rate was far below both the run's rate and the member's own.

        Then the optimizer's `lr` is not the peak, as with a scheduler that returns absolute rates. If the
        task has trained only `task_fraction` of its `max_records`, a warmup is extrapolated to a full task.
        """
        peak_rate = self._applied_peak
        if self._step_count and not self._has_decayed:
            peak_rate *= max(1, min(1 / task_fraction, _MAX_EXTRAPOLATED_STEP_COUNT / self._step_count))
        if peak_rate < _MIN_RATE_FRACTION * min(self._run_rate, self._observed_peak):
            raise InputError(
                f"the update was not sent: the run's schedule sets a learning rate of {self._run_rate:.3g}, "
                f"but no step exceeded {self._applied_peak:.3g}, because the optimizer has "
                f"lr={self._expected_peak:.3g} and its own rates reached only {self._observed_peak:.3g}. "
                "Create it with lr=task.learning_rate, and let a scheduler return factors that reach 1 "
                "within a task"
            )

    def _run_closure(self, optimizer: torch.optim.Optimizer, closure: Callable[[], object]) -> object:
        self._restore_rates(optimizer)
        loss = closure()
        self._scale_rates(optimizer)
        return loss

    def _scale_rates(self, optimizer: torch.optim.Optimizer) -> None:
        self._own_rates = [group["lr"] for group in optimizer.param_groups]
        if self._step_depth == 0:
            self._peaks_before_step = self._expected_peak, self._observed_peak
        else:  # Only a step's last rate counts towards the peaks.
            self._expected_peak, self._observed_peak = self._peaks_before_step
        factor = self._run_rate / self._update_peak_rate(optimizer)
        for group in optimizer.param_groups:
            group["lr"] = group["lr"] * factor

    def _update_peak_rate(self, optimizer: torch.optim.Optimizer) -> float:
        rate = _find_highest_rate(optimizer, _RATE_KEYS)
        if scheduler_peak := _find_highest_rate(optimizer, _SCHEDULER_KEYS):
            self._expected_peak = scheduler_peak
        elif rate == self._run_rate or 0 < rate <= self._observed_peak:
            self._expected_peak = 0.0  # Only a rising rate may be a warmup to the configured one.
        self._observed_peak = max(self._observed_peak, rate)
        return max(self._expected_peak, self._observed_peak)

    def _restore_rates(self, optimizer: torch.optim.Optimizer) -> None:
        for group, rate in zip(optimizer.param_groups, self._own_rates, strict=True):
            group["lr"] = rate
