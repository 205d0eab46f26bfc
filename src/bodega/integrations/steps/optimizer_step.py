"""Whether an optimizer step changes the weights, determined without reading the device."""

import contextlib
import sys
import traceback
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeAlias

import torch

from bodega.protocol.errors import InputError

# Whether a step was applied: a bool, or a boolean scalar on the device.
StepFlag: TypeAlias = bool | torch.Tensor

_used_optimizers: weakref.WeakSet[torch.optim.Optimizer] = weakref.WeakSet()


def list_optimizer_parameters(optimizer: torch.optim.Optimizer) -> list[torch.Tensor]:
    return [parameter for group in optimizer.param_groups for parameter in group["params"]]


def register_optimizer(
    optimizer: torch.optim.Optimizer, parameters: Iterable[torch.Tensor], advice: str
) -> None:
    """Raise InputError with `advice` unless `optimizer` is new and has one of the model's `parameters`."""
    if optimizer in _used_optimizers:
        raise InputError(f"a reused optimizer's state would carry records into a second update; {advice}")
    if set(map(id, parameters)).isdisjoint(map(id, list_optimizer_parameters(optimizer))):
        raise InputError(f"the optimizer has none of the model's trainable parameters; {advice}")
    _used_optimizers.add(optimizer)


def has_learning_rate(optimizer: torch.optim.Optimizer) -> bool:
    """A learning rate that is a tensor on an accelerator is not read, and counts as positive."""
    rates = (group.get("lr") for group in optimizer.param_groups)
    return any(not getattr(rate, "is_cpu", True) or rate != 0 for rate in rates)


def check_learning_rate(optimizer: torch.optim.Optimizer) -> None:
    if not has_learning_rate(optimizer):
        raise InputError(
            "a step at learning rate 0 would make its records done without changing the model; "
            "start a warmup above 0, and end a decay above 0"
        )


def discard_scaler_step(scaler: Any) -> None:
    """An overflow in an interrupted step would lower the scale after the next one, which was applied."""
    if scaler is not None and scaler.is_enabled():
        scaler._per_optimizer_states.clear()


def find_calling_scaler() -> Any:
    """Return the enabled GradScaler whose `step` is running, or None. An optimizer has no reference to it."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    scalers = (frame.f_locals["self"] for frame in frames if frame.f_code is torch.GradScaler.step.__code__)
    return next((scaler for scaler in scalers if scaler.is_enabled()), None)


class ScalerObserver:
    """A false `_step_supports_amp_scaling`, which `GradScaler.step` tests even if it then skips the step."""

    def __init__(self, on_test: Callable[[], None]) -> None:
        self._on_test = on_test

    def __bool__(self) -> bool:
        self._on_test()
        return False


def read_scale(scaler: Any, device: torch.device) -> torch.Tensor:
    """Return a copy of a GradScaler's scale on `device`. `get_scale` would synchronize with the device."""
    return scaler.scale(torch.ones((), dtype=torch.float32, device=device))


def is_step_applied(scale_before: torch.Tensor, scale_after: torch.Tensor) -> torch.Tensor:
    """A GradScaler lowers its scale exactly when it skips a step, until the scale underflows."""
    return (scale_after >= scale_before) & (scale_before >= torch.finfo(torch.float32).tiny)


def get_min_scale(scaler: Any) -> float:
    """Below a scale of 1, FP16 gradients underflow to 0. A lower `init_scale` is the member's choice."""
    return min(float(scaler._init_scale), 1.0)


def has_min_scale(scaler: Any) -> bool:
    """This reads the device."""
    return scaler is not None and scaler.is_enabled() and scaler.get_scale() <= get_min_scale(scaler)


def reset_scale(scaler: Any) -> None:
    if getattr(scaler, "_scale", None) is not None:
        scaler.update(float(scaler._init_scale))


def finish_scaler_step(scaler: Any, scale_before: torch.Tensor) -> torch.Tensor:
    """Return whether the step before `scaler.update()` was applied, and clamp the scale to its minimum."""
    applied = is_step_applied(scale_before, read_scale(scaler, scale_before.device))
    if scaler.is_enabled():
        scaler._scale.clamp_(min=get_min_scale(scaler))
    return applied


def step_with_scaler(optimizer: torch.optim.Optimizer, scaler: Any) -> StepFlag:
    """Run the optimizer's step, through `scaler` unless that is None or disabled."""
    if scaler is None or not scaler.is_enabled():
        optimizer.step()
        return True
    device = list_optimizer_parameters(optimizer)[0].device
    scale_before = read_scale(scaler, device)
    scaler.step(optimizer)
    scaler.update()
    return finish_scaler_step(scaler, scale_before)


def zero_new_gradients(parameters: Iterable[torch.Tensor]) -> contextlib.AbstractContextManager[None]:
    """Backward passes in this context add 0 to the gradients of `parameters`."""
    return _transform_new_gradients(parameters, torch.zeros_like)


@contextlib.contextmanager
def propagate_scaled_loss(scaler: Any, parameters: Iterable[torch.Tensor]) -> Iterator[None]:
    """Make the gradients NaN if the loss in `scaler.scale` is not finite. This reads the device."""
    is_finite, scale_outputs = True, scaler.scale

    def scale_loss(outputs: Any) -> Any:
        nonlocal is_finite
        if isinstance(outputs, torch.Tensor) and outputs.requires_grad:
            is_finite = bool(outputs.isfinite().all())
        return scale_outputs(outputs)

    try:
        vars(scaler)["scale"] = scale_loss
        with _transform_new_gradients(parameters, lambda values: values if is_finite else values * torch.nan):
            yield
    finally:
        vars(scaler).pop("scale", None)


@contextlib.contextmanager
def _transform_new_gradients(
    parameters: Iterable[torch.Tensor], transform: Callable[[torch.Tensor], torch.Tensor]
) -> Iterator[None]:
    is_active, hooks = True, list[Any]()

    def replace_gradient(gradient: torch.Tensor) -> torch.Tensor | None:
        return transform(gradient) if is_active else None

    try:
        hooks += (
            parameter.register_hook(replace_gradient) for parameter in parameters if parameter.requires_grad
        )
        yield
    finally:
        is_active = False  # KeyboardInterrupt may leave a hook on a parameter.
        for hook in hooks:
            hook.remove()
