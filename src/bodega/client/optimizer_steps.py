"""Observes PyTorch's optimizers, if the trainer has imported PyTorch. This module never imports it.

The end of a loop body does not show that its batch is in the weights: the body may have caught an
exception, accumulated a gradient that no step applies, or only collected the texts. An optimizer step
on a new gradient does. The other cases look alike from here, so the trainer must mark them
(journal/client-tasks.md).
"""

import contextvars
import functools
import itertools
import sys
import threading
import weakref
from collections.abc import Iterator
from types import FrameType
from typing import Any, Protocol

from bodega.client.gradient_monitor import GradientMonitor
from bodega.client.parameter_set import list_parameters
from bodega.protocol.errors import InputError

_OPTIMIZER_MODULE = "torch.optim.optimizer"
_FETCHER_MODULE = "torch.utils.data._utils.fetch"

_context_ids = itertools.count(1)
_context_id = contextvars.ContextVar("bodega_context_id", default=0)


class StepListener(Protocol):
    """Gets the steps that could change weights. `has_gradient` is known only while a batch is open."""

    context_id: int | None  # From `get_context_id`, where the trainer last read records.
    is_paused: bool
    open_batch_count: int

    def start_step(self, parameters: list[Any]) -> None: ...
    def finish_step(self, parameters: list[Any], has_gradient: bool) -> None: ...


class _StepObserver:
    def __init__(self) -> None:
        self.step_count = int(has_created_optimizer())  # It may have stepped before the hooks existed.
        self.listeners: weakref.WeakSet[StepListener] = weakref.WeakSet()
        self.listeners_lock = threading.Lock()
        # By the id of the first parameter. Its hook keeps the monitor alive for the next task's optimizer.
        self._monitors: weakref.WeakValueDictionary[int, GradientMonitor] = weakref.WeakValueDictionary()
        self._has_gradient: dict[int, bool] = {}  # By the id of an optimizer, during its step.
        module, disable_compiler = sys.modules[_OPTIMIZER_MODULE], sys.modules["torch"]._disable_dynamo
        module.register_optimizer_step_pre_hook(disable_compiler(lambda *call: self._start_step(*call)))
        module.register_optimizer_step_post_hook(disable_compiler(lambda *call: self._finish_step(*call)))

    def _start_step(self, optimizer: Any, arguments: tuple[Any, ...], options: dict[str, Any]) -> None:
        self.step_count += 1
        listeners, parameters, monitor = self._find_observers(optimizer)
        if monitor:
            # A closure computes its gradient during the step, or needs none if it never has.
            needs_no_gradient = has_closure(arguments, options) and not monitor.has_ever_had_backward
            self._has_gradient[id(optimizer)] = needs_no_gradient or monitor.has_new_gradient()
        for listener in listeners:
            listener.start_step(parameters)

    def _finish_step(self, optimizer: Any, arguments: tuple[Any, ...], options: dict[str, Any]) -> None:
        listeners, parameters, monitor = self._find_observers(optimizer)
        has_gradient = False
        if monitor:
            has_gradient = self._has_gradient.pop(id(optimizer), False) or (
                has_closure(arguments, options) and monitor.has_backward
            )
            monitor.reset()
        for listener in listeners:
            listener.finish_step(parameters, has_gradient)

    def _find_observers(self, optimizer: Any) -> tuple[list[StepListener], list[Any], GradientMonitor | None]:
        with self.listeners_lock:
            listeners = [listener for listener in self.listeners if not listener.is_paused]
        # With several clients in a process, a step belongs to the one whose records its context has read.
        context_id = _context_id.get()
        if any(listener.context_id == context_id for listener in listeners):
            listeners = [listener for listener in listeners if listener.context_id in (context_id, None)]
        is_observed = listeners and has_learning_rate(optimizer) and not is_step_skipped(optimizer)
        if not is_observed or not (parameters := list_parameters(optimizer)):
            return [], [], None
        if not any(listener.open_batch_count for listener in listeners):
            return listeners, parameters, None
        monitor = self._monitors.get(id(parameters[0]))
        if monitor is None or not monitor.parameters.is_same(parameters):
            if monitor:
                monitor.close()
            self._monitors[id(parameters[0])] = monitor = GradientMonitor(parameters)
        return listeners, parameters, monitor


# PyTorch's hooks are global, and removing one races with a step on another thread, so a process has one pair.
_create_step_observer = functools.cache(_StepObserver)


def _get_step_observer() -> _StepObserver | None:
    # Another thread may be in the middle of PyTorch's import.
    return _create_step_observer() if hasattr(sys.modules.get(_OPTIMIZER_MODULE), "Optimizer") else None


def count_optimizer_steps() -> int:
    """Count this process's steps, ineffective ones too, from the first call after PyTorch's import."""
    return observer.step_count if (observer := _get_step_observer()) else 0


def add_step_listener(listener: StepListener) -> None:
    """Do nothing before PyTorch's import."""
    if observer := _get_step_observer():
        with observer.listeners_lock:
            observer.listeners.add(listener)


def remove_step_listener(listener: StepListener) -> None:
    if observer := _get_step_observer():
        with observer.listeners_lock:
            observer.listeners.discard(listener)


def get_context_id() -> int:
    """Identify the calling thread or asyncio task. `asyncio.to_thread` passes the value on."""
    if not _context_id.get():
        _context_id.set(next(_context_ids))
    return _context_id.get()


def has_closure(arguments: tuple[Any, ...], options: dict[str, Any]) -> bool:
    return any(map(callable, [*arguments, *options.values()]))


def iter_frames(frame: FrameType | None = None) -> Iterator[FrameType]:
    """Yield `frame`, by default the caller's, and the frames that have called it."""
    frame = frame or sys._getframe(1)
    while frame:
        yield frame
        frame = frame.f_back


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
    for frame in iter_frames():
        if frame.f_globals.get("__name__") == _FETCHER_MODULE and frame.f_locals["self"].drop_last:
            raise InputError(
                "a DataLoader with drop_last=True reads iter_batches, so the records that it drops would "
                "count as trained; use iter_steps(TaskDataset(task), optimizer, drop_last=True, ...) from "
                "bodega.integrations.pytorch"
            )
