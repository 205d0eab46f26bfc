"""Counts the calls of PyTorch's `Optimizer.step` during a task. This module never imports PyTorch.

The count never makes a record trained. It only tells when the end of a loop body is no statement about its
batch, so that `submit` must ask for an explicit one (journal/task-attempts.md). A step does not
synchronize with the device.
"""

import contextlib
import contextvars
import functools
import operator
import sys
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator, Set
from typing import Any

from bodega.client.training.stepped_weights import SteppedWeights
from bodega.client.training.weight_log import Cause
from bodega.protocol.errors import InputError

_OPTIMIZER_MODULE = "torch.optim.optimizer"

# The counter of the task whose records this thread or asyncio task has read last.
_reader_counter = contextvars.ContextVar["StepCounter | None"]("bodega_step_counter", default=None)


class StepCounter:
    """The steps of one task, from `start` until `close`."""

    def __init__(self) -> None:
        self.has_automatic_marks = False
        self.logs_weights = True  # False if a connector runs the attempt's loop, and keeps its own log.
        self.weights = SteppedWeights()
        # They get the trained fraction of the task's `max_records`, and may refuse the attempt's update.
        self.rate_checks: list[Callable[[float], None]] = []
        self.parameter_ids: set[int] = set()  # Of the optimizers that have stepped in this attempt.
        self.watched_ids: set[int] = set()  # Of the parameters whose steps a connector marks.
        self._is_watched_model_overwritten = False
        self.write_cause = Cause.UNDECLARED  # Of a write outside a step.
        self._optimizers: weakref.WeakSet[Any] = weakref.WeakSet()
        self.retired_optimizers: weakref.WeakSet[Any] = weakref.WeakSet()  # Their steps are refused.
        self._skip_flags: list[Any] = []  # By step number: a bool, or a tensor that stays on its device.
        self._overwritten_step_count = 0
        self._parameter_lists: dict[int, list[Any]] = {}  # By the id of their optimizer.
        self._versions: dict[int, int] = {}  # By a parameter's id, its version counter after its last step.
        self._reader_parameter_ids: set[int] = set()  # Stepped by a thread that reads the task's batches.
        self._other_thread_steps: dict[int, int] = {}  # By step number, the id of a stepped parameter.

    @property
    def step_count(self) -> int:
        return len(self._skip_flags)

    def start(self) -> None:
        """Do nothing before PyTorch's import."""
        if hooks := _get_hooks():
            with hooks.lock:
                hooks.counters.add(self)

    def close(self) -> None:
        if hooks := _get_hooks():
            with hooks.lock:
                hooks.counters.discard(self)
        self.reset()

    def reset(self) -> None:
        self.parameter_ids, self._optimizers = set(), weakref.WeakSet()
        self.watched_ids, self._is_watched_model_overwritten = set(), False
        self._parameter_lists, self._versions = {}, {}
        self.weights, self.logs_weights, self.rate_checks = SteppedWeights(), True, []
        self._reader_parameter_ids, self._other_thread_steps = set(), {}

    @contextlib.contextmanager
    def allow_writes(self) -> Iterator[None]:
        """State that the writes to the parameters in this context undo no step."""
        self.weights.observe_parameters(self.write_cause)
        previous_cause, self.write_cause = self.write_cause, Cause.DECLARED
        try:
            yield
        finally:
            self.write_cause = previous_cause
        self.weights.observe_parameters(Cause.DECLARED)
        self._versions = {}
        for parameters in list(self._parameter_lists.values()):
            self.record_versions(parameters)

    def record_versions(self, parameters: Iterable[Any]) -> None:
        self._versions.update({id(tensor): tensor._version for tensor in parameters if tensor.requires_grad})

    def bind_context(self) -> None:
        """Count the steps of the calling thread or asyncio task for no other client's task."""
        _reader_counter.set(self)

    def list_optimizers(self, parameter_ids: Set[int]) -> list[Any]:
        """Return the optimizers that have stepped one of these parameters in this attempt."""
        return [
            optimizer
            for optimizer in list(self._optimizers)
            if not parameter_ids.isdisjoint(map(id, _list_parameters(optimizer)))
        ]

    def start_batch(self) -> None:
        if self.logs_weights:
            self.weights.start_batch()

    def has_applied_step(self, steps: Iterable[int]) -> bool:
        """This reads flags from the device, so call it only when the task is submitted."""
        return any(self._is_own_step(number) and not self._skip_flags[number] for number in steps)

    def count_overwritten_steps(self) -> int:
        """Return how many steps precede the last write, outside a step, to all parameters of an optimizer."""
        for parameters in list(self._parameter_lists.values()):
            self._check_versions(parameters)
        return self._overwritten_step_count

    def is_watched_model_overwritten(self) -> bool:
        """Return whether all watched parameters of an optimizer were written outside a step."""
        self.count_overwritten_steps()
        return self._is_watched_model_overwritten

    def start_step(self, optimizer: Any, is_own_step: bool) -> None:
        if optimizer in self.retired_optimizers:
            raise InputError(
                "load_weights has discarded this optimizer's earlier steps, and their records are untrained "
                "again; create a new optimizer after load_weights. To evaluate the task's initial weights "
                "during training, load them into another model object"
            )
        parameters = _list_parameters(optimizer)
        if self._versions:
            self._check_versions(parameters)
        if self.logs_weights:
            self.weights.start_step(id(optimizer), parameters, self.write_cause, may_add_log=is_own_step)

    def finish_step(self, optimizer: Any, is_counted: bool, is_reader_thread: bool) -> None:
        if optimizer not in self._optimizers:
            self.parameter_ids.update(map(id, _list_parameters(optimizer)))
            self._optimizers.add(optimizer)
        self.record_versions(parameters := _list_parameters(optimizer))
        if (is_counted and self.has_automatic_marks) or not self.watched_ids.isdisjoint(map(id, parameters)):
            self._parameter_lists[id(optimizer)] = parameters
        if self.logs_weights:
            self.weights.finish_step(id(optimizer), parameters)
        elif not self.has_automatic_marks:
            return
        if is_counted and is_reader_thread:
            self._reader_parameter_ids.update(map(id, parameters))
        elif is_counted and parameters:
            self._other_thread_steps[self.step_count] = id(parameters[0])
        self._skip_flags.append(_compute_skip_flag(optimizer) if is_counted else True)

    def _is_own_step(self, step_number: int) -> bool:
        """If the batches' thread steps the submitted model, other threads' steps count only for that."""
        parameter_id, reader_ids = self._other_thread_steps.get(step_number), self._reader_parameter_ids
        return (
            parameter_id is None
            or parameter_id in reader_ids
            or reader_ids.isdisjoint(self.weights.submitted_ids)
        )

    def _check_versions(self, parameters: list[Any]) -> None:
        if self.write_cause is Cause.DECLARED:
            return
        if self._are_all_written(parameter for parameter in parameters if id(parameter) in self.watched_ids):
            self._is_watched_model_overwritten = True
        if self._are_all_written(parameters):
            counted_ids = {
                id(parameter) for stepped in self._parameter_lists.values() for parameter in stepped
            }
            if counted_ids.issuperset(map(id, parameters)):  # Otherwise they are another task's.
                self._overwritten_step_count = self.step_count

    def _are_all_written(self, parameters: Iterable[Any]) -> bool:
        """Return False if there is none. It runs in every step, and then reads only the first parameter."""
        versions = ((self._versions.get(id(parameter)), parameter._version) for parameter in parameters)
        flags = (previous not in (None, current) for previous, current in versions)
        return next(flags, False) and all(flags)


class _AppliedGradients:
    """The gradients of an optimizer's last step. They are stale until a backward pass, even if clipped."""

    def __init__(self, optimizer: Any) -> None:
        self.references: list[weakref.ref[Any]] = []
        for parameter in filter(operator.attrgetter("is_leaf"), _list_parameters(optimizer)):
            hook = parameter.register_post_accumulate_grad_hook(lambda _: self.references.clear())
            weakref.finalize(optimizer, hook.remove)

    def list_stale_ids(self) -> set[int]:
        return {id(reference()) for reference in self.references}


class _StepHooks:
    def __init__(self) -> None:
        self.step_count = int(has_created_optimizer())  # It may have stepped before the hooks existed.
        self.counters: weakref.WeakSet[StepCounter] = weakref.WeakSet()
        self.lock = threading.Lock()
        self._has_gradient: dict[int, bool] = {}  # By the id of an optimizer, during its step.
        self._applied_gradients = weakref.WeakKeyDictionary[Any, _AppliedGradients]()
        module, disable_compiler = sys.modules[_OPTIMIZER_MODULE], sys.modules["torch"]._disable_dynamo
        module.register_optimizer_step_pre_hook(disable_compiler(lambda *call: self._start_step(*call)))
        module.register_optimizer_step_post_hook(disable_compiler(lambda *call: self._finish_step(call[0])))

    def _start_step(self, optimizer: Any, arguments: tuple[Any, ...], options: dict[str, Any]) -> None:
        self.step_count += 1
        for counter in (counters := self._list_counters()):
            counter.start_step(optimizer, _may_own_step(counter, counters))
        has_closure = any(map(callable, [*arguments, *options.values()]))
        applied = self._applied_gradients.get(optimizer)
        stale_ids = applied.list_stale_ids() if applied else set()
        self._has_gradient[id(optimizer)] = has_closure or any(
            id(gradient) not in stale_ids for gradient in _iter_gradients(optimizer)
        )

    def _finish_step(self, optimizer: Any) -> None:
        counters, reader_counter = self._list_counters(), _reader_counter.get()
        has_gradient = self._has_gradient.pop(id(optimizer), False)
        if optimizer not in self._applied_gradients and any(
            counter.has_automatic_marks for counter in counters
        ):
            self._applied_gradients[optimizer] = _AppliedGradients(optimizer)
        if applied := self._applied_gradients.get(optimizer):
            applied.references = list(map(weakref.ref, _iter_gradients(optimizer)))
        for counter in counters:
            is_counted = has_gradient and _may_own_step(counter, counters)
            counter.finish_step(optimizer, is_counted, is_reader_thread=counter is reader_counter)

    def _list_counters(self) -> list[StepCounter]:
        with self.lock:
            return list(self.counters)


def _may_own_step(counter: StepCounter, open_counters: list[StepCounter]) -> bool:
    """Return False if the calling thread reads the records of another open task."""
    return (reader_counter := _reader_counter.get()) is counter or reader_counter not in open_counters


# PyTorch's hooks are global, and removing one races with a step on another thread, so a process has one pair.
_create_hooks = functools.cache(_StepHooks)


def _get_hooks() -> _StepHooks | None:
    # Another thread may be in the middle of PyTorch's import.
    return _create_hooks() if hasattr(sys.modules.get(_OPTIMIZER_MODULE), "Optimizer") else None


def count_process_steps() -> int:
    """Count this process's steps, skipped ones too, from the first call after PyTorch's import."""
    return hooks.step_count if (hooks := _get_hooks()) else 0


def has_created_optimizer() -> bool:
    """`Optimizer.__init__` marks the `step` method of the class that it instruments for hooks."""
    base_class = getattr(sys.modules.get(_OPTIMIZER_MODULE), "Optimizer", None)
    classes = [base_class] if base_class else []
    for optimizer_class in classes:
        classes += optimizer_class.__subclasses__()
    return any(hasattr(optimizer_class.step, "hooked") for optimizer_class in classes)


def _list_parameters(optimizer: Any) -> list[Any]:
    groups = optimizer.param_groups
    return [parameter for group in groups for parameter in group["params"] if parameter.requires_grad]


def _iter_gradients(optimizer: Any) -> Iterator[Any]:
    gradients = (parameter.grad for group in optimizer.param_groups for parameter in group["params"])
    return (gradient for gradient in gradients if gradient is not None)


def _compute_skip_flag(optimizer: Any) -> Any:
    """After an overflow, GradScaler calls a fused optimizer with `found_inf` set, and it changes nothing."""
    flag = functools.reduce(operator.and_, (group.get("lr") == 0 for group in optimizer.param_groups))
    found_inf = getattr(optimizer, "found_inf", None)
    return flag if found_inf is None else flag | (found_inf != 0)
