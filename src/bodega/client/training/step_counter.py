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
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from typing import Any, NamedTuple

from bodega.client.training.checksums import LoadedChecksums
from bodega.client.training.parameter_sample import ParameterSample, SubmittedTensor, select_parameters
from bodega.protocol.errors import InputError

_OPTIMIZER_MODULE = "torch.optim.optimizer"
_MAX_SAMPLE_COUNT = 8  # A loop may step new temporary parameters in each batch.

# The counter of the task whose records this thread or asyncio task has read last.
_reader_counter = contextvars.ContextVar["StepCounter | None"]("bodega_step_counter", default=None)


class MissingSteps(NamedTuple):
    """What the samples of the parameters show of a delta. See `SampleReport`."""

    undone_steps: set[int]
    verified_steps: set[int]  # Those of them whose parameters' change is known to be the delta.
    is_watched_step_undone: bool
    is_watched_step_on_copy: bool
    has_foreign_checkpoint: bool


class StepCounter:
    """The steps of one task, from `start` until `close`."""

    def __init__(self) -> None:
        self.has_automatic_marks = False
        self.samples_parameters = True  # False if a connector runs the attempt's loop.
        self.before_next_step: Callable[[], None] | None = None
        # They get the trained fraction of the task's `max_records`, and may refuse the attempt's update.
        self.rate_checks: list[Callable[[float], None]] = []
        self.parameter_ids: set[int] = set()  # Of the optimizers that have stepped in this attempt.
        self.watched_ids: set[int] = set()  # Of the parameters whose steps a connector marks.
        self.watched_steps: set[int] = set()  # The numbers of the steps that `iter_steps` marks.
        self.submitted_ids: set[int] = set()  # Of the parameters whose change is known to be the delta.
        self.loaded_checksums = LoadedChecksums()
        self.has_allowed_writes = False  # In this attempt.
        self._unloaded_steps: set[int] = set()  # Watched steps of parameters that `load_weights` has not set.
        self._is_watched_model_overwritten = False
        self._is_write_allowed = False
        self._optimizers: weakref.WeakSet[Any] = weakref.WeakSet()
        self.retired_optimizers: weakref.WeakSet[Any] = weakref.WeakSet()  # Their steps are refused.
        self._skip_flags: list[Any] = []  # By step number: a bool, or a tensor that stays on its device.
        self._overwritten_step_count = 0
        self._parameter_lists: dict[int, list[Any]] = {}  # By the id of their optimizer.
        self._versions: dict[int, int] = {}  # By a parameter's id, its version counter after its last step.
        self._samples: list[ParameterSample] = []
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
        self.watched_steps, self.submitted_ids = set(), set()
        self._samples, self.samples_parameters, self.before_next_step = [], True, None
        self.loaded_checksums, self.has_allowed_writes = LoadedChecksums(), False
        self.rate_checks, self._unloaded_steps = [], set()
        self._reader_parameter_ids, self._other_thread_steps = set(), {}

    def save_attempt(self) -> Callable[[], None]:
        """Return a function that undoes `reset` and any retirement, provided that no step has run since."""
        state = vars(self) | {"retired_optimizers": self.retired_optimizers.copy()}
        del state["has_automatic_marks"], state["_is_write_allowed"]

        def restore_attempt() -> None:
            vars(self).update(state)
            self._accept_versions()

        return restore_attempt

    @contextlib.contextmanager
    def allow_writes(self) -> Iterator[None]:
        """State that the writes to the parameters in this context undo no step."""
        for sample in self._samples:
            sample.start_step(self._is_write_allowed)
        was_allowed, self._is_write_allowed, self.has_allowed_writes = self._is_write_allowed, True, True
        try:
            yield
        finally:
            self._is_write_allowed = was_allowed
        for sample in self._samples:
            sample.start_step(is_write_allowed=True)
        self._accept_versions()

    def _accept_versions(self) -> None:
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

    def has_applied_step(self, steps: Iterable[int], excluded_steps: Set[int] = frozenset()) -> bool:
        """This reads flags from the device, so call it only when the task is submitted."""
        return any(
            number not in excluded_steps and self._is_own_step(number) and not self._skip_flags[number]
            for number in steps
        )

    def count_applied_steps(self, steps: Iterable[int]) -> int:
        return sum(self.has_applied_step([number]) for number in steps)

    def find_missing_steps(self, tensors: Sequence[SubmittedTensor], is_unchanged: bool) -> MissingSteps:
        """Read the samples from the device. `is_unchanged` says that the submitted delta is 0."""
        undone_steps, verified_steps, has_foreign_checkpoint = set[int](), set[int](), False
        # The loaded parameters into which the trainer may have merged the steps of a copy.
        merged_ids = set(self.loaded_checksums.get_checksums())
        model_ids = set(self.submitted_ids)
        for sample in self._samples:
            sample.start_step(self._is_write_allowed)
            report, ids = sample.read_report(tensors, model_ids, is_unchanged), sample.list_parameter_ids()
            undone_steps |= report.undone_steps
            has_foreign_checkpoint |= report.has_foreign_checkpoint
            if report.is_submitted:
                self.submitted_ids |= ids
            if not is_unchanged and (report.is_submitted or not ids.isdisjoint(model_ids)):
                verified_steps |= report.undone_steps
                if report.exclusive_steps is not None and report.exclusive_steps <= self.watched_steps:
                    merged_ids -= ids
        return MissingSteps(
            undone_steps,
            verified_steps,
            self.has_applied_step(undone_steps & self.watched_steps),
            not merged_ids and self.has_applied_step(self._unloaded_steps),
            has_foreign_checkpoint,
        )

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
        if self.before_next_step:
            self.before_next_step()
        if optimizer in self.retired_optimizers:
            raise InputError(
                "load_weights has discarded this optimizer's earlier steps, and their records are untrained "
                "again; create a new optimizer after load_weights. To evaluate the task's initial weights "
                "during training, load them into another model object"
            )
        if self._versions:
            self._check_versions(_list_parameters(optimizer))
        for sample in (samples := self._list_samples(optimizer)):
            sample.start_step(self._is_write_allowed)
        # A sample of another model may share a local parameter with this optimizer.
        loaded_ids = (
            self.loaded_checksums.get_checksums().keys() & map(id, _list_parameters(optimizer))
            if samples
            else ()
        )
        if loaded_ids and all(sample.list_parameter_ids().isdisjoint(loaded_ids) for sample in samples):
            samples = []
        needs_sample = self.samples_parameters and not samples and len(self._samples) < _MAX_SAMPLE_COUNT
        if needs_sample and is_own_step and (parameters := select_parameters(_list_parameters(optimizer))):
            self._samples.append(ParameterSample(parameters, self.loaded_checksums, self.has_allowed_writes))

    def finish_step(self, optimizer: Any, is_counted: bool, is_reader_thread: bool) -> None:
        if optimizer not in self._optimizers:
            self.parameter_ids.update(map(id, _list_parameters(optimizer)))
            self._optimizers.add(optimizer)
        self.record_versions(parameters := _list_parameters(optimizer))
        if (is_counted and self.has_automatic_marks) or not self.watched_ids.isdisjoint(map(id, parameters)):
            self._parameter_lists[id(optimizer)] = parameters
        if not (self.has_automatic_marks or self.samples_parameters):
            return
        for sample in self._list_samples(optimizer):
            sample.finish_step(self.step_count)
        if self.step_count in self.watched_steps:
            loaded_ids = self.loaded_checksums.get_checksums().keys()
            if loaded_ids and loaded_ids.isdisjoint(map(id, parameters)):
                self._unloaded_steps.add(self.step_count)
        if is_counted and is_reader_thread:
            self._reader_parameter_ids.update(map(id, parameters))
        elif is_counted and parameters:
            self._other_thread_steps[self.step_count] = id(parameters[0])
        self._skip_flags.append(_compute_skip_flag(optimizer) if is_counted else True)

    def _is_own_step(self, step_number: int) -> bool:
        """If the batches' thread steps the submitted model, other threads' steps count only for that."""
        parameter_id, reader_ids = self._other_thread_steps.get(step_number), self._reader_parameter_ids
        return parameter_id is None or reader_ids.isdisjoint(self.submitted_ids) or parameter_id in reader_ids

    def _list_samples(self, optimizer: Any) -> list[ParameterSample]:
        groups = optimizer.param_groups if self._samples else ()
        ids = {id(parameter) for group in groups for parameter in group["params"]}
        return [sample for sample in self._samples if not ids.isdisjoint(sample.list_parameter_ids())]

    def _check_versions(self, parameters: list[Any]) -> None:
        if self._is_write_allowed:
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
