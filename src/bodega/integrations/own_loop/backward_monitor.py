"""Counts the backward passes of a member's own loop, and notices that their gradients were discarded.

Its results only refuse a step. They never decide which records a step has trained.
"""

import collections
import functools
import weakref
from collections.abc import Callable

import torch
from torch.utils.hooks import RemovableHandle

from bodega.integrations.steps.optimizer_step import StepFlag

_SAMPLED_PARAMETER_COUNT = 4
_SAMPLED_VALUE_COUNT = 2**16


class GradientHooks:
    """One hook per parameter, which reports to the current monitor. The iterations of a loop share them."""

    def __init__(self) -> None:
        self.get_monitor: Callable[[], BackwardMonitor | None] = lambda: None
        self._parameters: list[torch.Tensor] = []
        self._handles: list[RemovableHandle] = []

    def attach_hooks(self, parameters: list[torch.Tensor]) -> None:
        if list(map(id, parameters)) != list(map(id, self._parameters)):
            self.remove_hooks()
            self._handles = [
                parameter.register_hook(functools.partial(_record_gradient, weakref.ref(self), number))
                for number, parameter in enumerate(parameters)
            ]
            self._parameters = parameters

    def remove_hooks(self) -> None:
        self._parameters = []
        while self._handles:
            self._handles.pop().remove()


class BackwardMonitor:
    """`on_pass()` is called at the end of each backward pass that reaches one of `parameters`.

    `on_clear()` is called when a pass starts although the gradients of the earlier ones were set to None.
    """

    def __init__(
        self,
        hooks: GradientHooks,
        parameters: list[torch.Tensor],
        on_pass: Callable[[], None],
        on_clear: Callable[[], None],
    ) -> None:
        self._parameters = [parameter for parameter in parameters if parameter.requires_grad]
        self._on_pass, self._on_clear = on_pass, on_clear
        self.reset()
        hooks.attach_hooks(self._parameters)
        hooks.get_monitor, self._is_open = weakref.ref(self), True

    def reset(self) -> None:
        self.is_in_pass = False  # It stays True after a pass that has raised an exception.
        self._pass_id = -1
        self._gradient_counts = collections.Counter[int]()
        self._sampled_parameters: list[torch.Tensor] = []
        self._was_nonzero: StepFlag = False  # At the end of the latest pass.
        self._was_zeroed: StepFlag = False

    def close(self) -> None:
        self._is_open = False

    @property
    def pass_count(self) -> int:
        """It is counted per parameter, because reentrant checkpointing runs one nested pass per segment."""
        return max(self._gradient_counts.values(), default=0)

    def has_gradient(self) -> bool:
        return any(parameter.grad is not None for parameter in self._parameters)

    def compute_zeroed_flag(self) -> StepFlag:
        """Return whether sampled gradients were nonzero after a pass, and were all set to 0 in place."""
        if self._sampled_parameters:
            self._was_zeroed = self._was_zeroed | (self._was_nonzero > self._compute_nonzero_flag())
        return self._was_zeroed

    def reset_if_cleared(self) -> None:
        if self._gradient_counts and not self.has_gradient():
            self.reset()
            self._on_clear()

    def _record_gradient(self, parameter_number: int) -> None:
        if (pass_id := torch._C._current_graph_task_id()) != self._pass_id:
            self.reset_if_cleared()
            self._pass_id = pass_id
        if not self.is_in_pass:
            self.compute_zeroed_flag()
            self.is_in_pass = True
            torch.autograd.Variable._execution_engine.queue_callback(self._finish_pass)
        self._gradient_counts[parameter_number] += 1

    def _finish_pass(self) -> None:
        self.is_in_pass = False
        parameters = [parameter for parameter in self._parameters if _is_dense(parameter.grad)]
        self._sampled_parameters = parameters[:: -(len(parameters) // _SAMPLED_PARAMETER_COUNT | 1)]
        self._was_nonzero = self._compute_nonzero_flag()
        self._on_pass()

    def _compute_nonzero_flag(self) -> StepFlag:
        gradients = [parameter.grad for parameter in self._sampled_parameters]
        flags = [
            gradient.detach().flatten()[:_SAMPLED_VALUE_COUNT].any()
            for gradient in gradients
            if gradient is not None
        ]
        return torch.stack([flag.to(flags[0].device) for flag in flags]).any() if flags else False


def _is_dense(gradient: torch.Tensor | None) -> bool:
    return gradient is not None and type(gradient) is torch.Tensor and gradient.layout == torch.strided


def _record_gradient(reference: weakref.ref[GradientHooks], parameter_number: int, _: object) -> None:
    if (hooks := reference()) and (monitor := hooks.get_monitor()) and monitor._is_open:
        monitor._record_gradient(parameter_number)
