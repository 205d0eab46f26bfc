"""Observes whether a backward pass's gradient survives until a step. This module never imports PyTorch."""

import enum
import sys
import weakref
from collections.abc import Callable
from typing import Any

from bodega.client.parameter_set import ParameterSet, get_local_values


class _Level(enum.IntEnum):
    """Of all gradients together. Only clearing lowers it, so a gradient that is computed as 0 counts."""

    ABSENT = 0
    ZERO = 1
    NONZERO = 2


class GradientMonitor:
    """`on_backward(was_cleared)` is called in each backward pass, before it accumulates a gradient.

    `was_cleared` says that the gradients of the earlier passes since `reset` are gone.
    """

    def __init__(self, parameters: list[Any], on_backward: Callable[[bool], None] | None = None) -> None:
        self.parameters = ParameterSet(parameters)
        self.has_backward = False  # Since `reset`.
        self.has_ever_had_backward = False
        self._on_backward = on_backward
        self._level = _Level.ABSENT  # At the end of the latest pass.
        self._running_pass_ids: set[int] = set()  # Reentrant checkpointing nests passes.
        self._nonzero_index = 0  # Of the parameter that last had a nonzero gradient.
        self._applied_gradient: Callable[[], Any] = lambda: None
        self._hooks = [
            parameter.register_hook(self._start_pass) for parameter in parameters if parameter.requires_grad
        ]

    def close(self) -> None:
        for hook in self._hooks:
            hook.remove()
        self._on_backward = None  # Its owner refers to this monitor.

    def reset(self) -> None:
        """Call this after a step. The gradients that it leaves behind do not count for the next one."""
        if self.has_backward and (gradient := self._find_gradient()) is not None:
            self._applied_gradient = weakref.ref(gradient)
        self.has_backward, self._level = False, _Level.ABSENT
        self._running_pass_ids.clear()

    def is_cleared(self) -> bool:
        return self._level > _Level.ABSENT and self._measure_level() < self._level

    def is_incomplete(self) -> bool:
        """Whether the gradients have a part of a backward pass that raised an exception."""
        if self._running_pass_ids and self._measure_level() < _Level.NONZERO:
            self._running_pass_ids.clear()
        return bool(self._running_pass_ids) and _get_pass_id() < 0

    def has_new_gradient(self) -> bool:
        """Without a backward pass, the trainer may have assigned the gradients."""
        gradient = self._find_gradient()
        if gradient is None or self.is_cleared() or self.is_incomplete():
            return False
        return self.has_backward or gradient is not self._applied_gradient()

    def _start_pass(self, _: object) -> None:
        if (pass_id := _get_pass_id()) in self._running_pass_ids:
            return
        self.is_incomplete()  # Forgets a failed pass whose gradients have been cleared.
        was_cleared = self.is_cleared()
        if was_cleared:
            self._level = _Level.ABSENT
        self.has_backward = self.has_ever_had_backward = True
        self._running_pass_ids.add(pass_id)

        def finish_pass() -> None:
            self._running_pass_ids.discard(pass_id)
            self._level = self._measure_level()

        sys.modules["torch"].autograd.Variable._execution_engine.queue_callback(finish_pass)
        if self._on_backward:
            self._on_backward(was_cleared)

    def _find_gradient(self) -> Any:
        gradients = (parameter.grad for parameter in self.parameters.list_live())
        return next((gradient for gradient in gradients if gradient is not None), None)

    def _measure_level(self) -> _Level:
        parameters, level = self.parameters.list_live(), _Level.ABSENT
        for offset in range(len(parameters)):
            index = (self._nonzero_index - offset) % len(parameters)
            if (gradient := parameters[index].grad) is not None:
                if get_local_values(gradient).count_nonzero():
                    self._nonzero_index = index
                    return _Level.NONZERO
                level = _Level.ZERO
        return level


def _get_pass_id() -> int:
    """Return -1 outside a backward pass."""
    return int(sys.modules["torch"]._C._current_graph_task_id())
