"""Applies the learning rate of the run's schedule to a PyTorch optimizer."""

from typing import Any

import torch

from bodega.protocol.errors import InputError


def apply_learning_rate(optimizer: torch.optim.Optimizer, learning_rate: float | None) -> None:
    """Make `optimizer` step as if its highest configured learning rate were `learning_rate`.

    All parameter groups are scaled by one factor, and only during `step`. So their ratios stay, and a
    scheduler of any class still shapes the rate within the task.
    """
    if learning_rate is None:
        return
    while isinstance(wrapped := getattr(optimizer, "optimizer", None), torch.optim.Optimizer):
        optimizer = wrapped
    if "_bodega_rate_scaler" in vars(optimizer):  # A task may have several loops over `iter_steps`.
        return
    # A scheduler saves the configured rate as `initial_lr`, and OneCycleLR its peak as `max_lr`.
    own_rates = (
        group.get("max_lr", group.get("initial_lr", group.get("lr"))) for group in optimizer.param_groups
    )
    if not (own_rate := max(float(rate or 0) for rate in own_rates)):
        raise InputError(
            f"the run's schedule sets {learning_rate=:.3g}, but {type(optimizer).__name__} has no learning "
            "rate above 0 to scale; create it with lr=task.learning_rate"
        )
    vars(optimizer)["_bodega_rate_scaler"] = scaler = _RateScaler(learning_rate / own_rate)
    optimizer.register_step_pre_hook(scaler.scale_rates)
    optimizer.register_step_post_hook(scaler.restore_rates)


class _RateScaler:
    def __init__(self, factor: float) -> None:
        self._factor = factor
        self._own_rates: list[Any] = []
        self._step_depth = 0  # An optimizer may call the `step` of its base class.

    def scale_rates(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
        self._step_depth += 1
        if self._step_depth == 1:
            self._own_rates = [group["lr"] for group in optimizer.param_groups]
            for group in optimizer.param_groups:
                group["lr"] = group["lr"] * self._factor

    def restore_rates(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
        self._step_depth -= 1
        if self._step_depth == 0:
            for group, rate in zip(optimizer.param_groups, self._own_rates, strict=True):
                group["lr"] = rate
