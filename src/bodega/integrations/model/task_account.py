"""Ties a task's marks to the PyTorch model that was loaded for them (journal/task-attempts.md).

An attempt starts at a load, and an update covers only the marks of the current attempt. A model belongs to
the attempt if it was loaded before the attempt's first mark, and no checkpoint has overwritten it since.
"""

import collections
import contextlib
import dataclasses
import functools
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

import torch

from bodega.client.task import Task
from bodega.client.training.batch import TaskRecords
from bodega.client.training.checksums import compute_checksums, has_checksum
from bodega.client.training.weight_log import WeightLog
from bodega.integrations.batches.batch_fields import copy_containers
from bodega.integrations.model.model_tensors import list_trainable_parameters, unwrap_model
from bodega.integrations.parallel.distributed import AnyTask, as_distributed_task
from bodega.integrations.parallel.sharding import get_local_tensor
from bodega.integrations.steps.step_losses import StepLosses
from bodega.protocol.errors import InputError

_READ_BATCH_SIZE = 256
_HOOK_ID = -1  # PyTorch's own ids are not negative. With a fixed id, each load replaces the previous hook.

_CHECKPOINT_REASON = (
    "load_state_dict has overwritten the weights of load_weights, which would undo or repeat records. If it "
    "keeps the training of exactly this task's marked records, call it inside `with edit_weights(task, "
    "model):`"
)
_OTHER_TASK_REASON = "load_weights for another task has overwritten the model; give each client its own"


@dataclasses.dataclass
class _Load:
    mark_count: int  # `TaskRecords.mark_count` at the load.
    get_wrapper: Callable[[], torch.nn.Module | None]  # The object that `load_weights` got.
    overwrite_reason: str | None = None
    is_being_edited: bool = False
    discarded_checksums: Any = None  # Of the trained weights, if this load has made their records untrained.


class TaskAccount:
    """Every rank has one, with the same numbers. Only that of rank 0 has `records` and rows."""

    def __init__(self, records: TaskRecords | None) -> None:
        self.dataset_number = 0  # Of the only dataset that may still be used.
        # A weak reference to a method that is called directly before and at the end of `edit_weights`.
        self.get_edit_observer: Callable[[], Callable[[], None] | None] = lambda: None
        self.loop_finalizers = records.loop_finalizers if records else []
        self.step_losses = collections.defaultdict[int, StepLosses](
            StepLosses
        )  # Of `iter_steps`, by attempt.
        self._attempt_number = 0
        self._get_records = weakref.ref(records) if records else lambda: None
        self._loads: weakref.WeakKeyDictionary[torch.nn.Module, _Load] = weakref.WeakKeyDictionary()
        self._rows: dict[int, dict[str, Any]] = {}  # By task index.
        # A Batch would refer to the account's key in `_accounts`, so that neither is ever freed.
        self._source_checks: dict[int, Callable[[], None]] = {}

    @property
    def attempt_number(self) -> int:
        """It changes whenever all records become untrained again."""
        return records.attempt_number if (records := self._get_records()) else self._attempt_number

    @property
    def is_being_edited(self) -> bool:
        return any(load.is_being_edited for load in self._loads.values())

    @property
    def models(self) -> list[torch.nn.Module]:
        """The models of `load_weights`, without their wrappers, in the order of their first loads."""
        return list(self._loads)

    def find_model(self, parameters: Iterable[torch.Tensor]) -> torch.nn.Module | None:
        """Return the last of `models` that has one of `parameters`."""
        ids = set(map(id, parameters))
        return next((model for model in reversed(self.models) if ids & _list_trainable_ids(model)), None)

    def find_model_wrapper(self, parameters: Iterable[torch.Tensor]) -> Callable[[], torch.nn.Module | None]:
        """Return a weak reference to the result of `find_model`, in the wrappers that it was loaded with."""
        return (
            (lambda: None)
            if (model := self.find_model(parameters)) is None
            else self._loads[model].get_wrapper
        )

    def watch_parameters(self, parameters: Iterable[torch.Tensor] = ()) -> None:
        """Refuse the update if these parameters or the loaded models' are overwritten outside a step."""
        if (records := self._get_records()) and not records.is_sealed:
            records.steps.watched_ids.update(map(id, parameters), *map(_list_trainable_ids, self.models))
            records.steps.start()

    def start_batch(self) -> None:
        """Call it before a member's own loop runs the forward passes of a step."""
        if records := self._get_records():
            records.steps.start_batch()

    def record_step(self, parameters: Iterable[torch.Tensor]) -> None:
        """Record that `iter_steps` marks records for a step of these parameters."""
        if (records := self._get_records()) and not records.steps.weights.has_stepped_copy:
            records.steps.weights.has_stepped_copy = records.steps.weights.is_copy(set(map(id, parameters)))

    def record_load(self, task: AnyTask, model: torch.nn.Module, starts_attempt: bool) -> None:
        """Call this on every rank before `model` gets the task's initial weights."""
        get_wrapper, model = weakref.ref(model), unwrap_model(model)

        load = _Load(0, get_wrapper)

        def update_records(task: Task) -> tuple[int, int, int]:
            records = get_records(task)
            previous_attempt_number = records.attempt_number
            if not records.is_sealed:
                records.steps.start()
                is_reload = self._is_trained_model(records, model)
                optimizers = records.steps.list_optimizers(_list_trainable_ids(model)) if is_reload else []
                if is_reload and not starts_attempt:
                    load.discarded_checksums = self._compute_discarded_checksums(records, model)
                if starts_attempt or is_reload or records.abandon_reason:
                    records.restart_attempt()
                    records.steps.logs_weights = not starts_attempt
                else:
                    records.record_load()
                records.steps.retired_optimizers.update(optimizers)
            return previous_attempt_number, records.attempt_number, records.mark_count

        if model in self._loads:
            with contextlib.suppress(InputError):  # It has abandoned the attempt.
                self.finish_loops(keeps_iteration=True)
        result = as_distributed_task(task).call_task(update_records)
        previous_attempt_number, self._attempt_number, load.mark_count = result
        self._loads[model] = load
        trainable_parameters = list_trainable_parameters(model)
        for account in _list_accounts():
            is_continued = account is self and self._attempt_number == previous_attempt_number
            if account.loop_finalizers and not is_continued and model in account._loads:
                with contextlib.suppress(InputError):  # It concerns the attempt that this load ends.
                    account.finish_loops()
            if account is not self:
                account.record_overwrite(trainable_parameters, _OTHER_TASK_REASON)
        for module in model.modules():
            # A TorchScript module does not support `register_load_state_dict_pre_hook`.
            parameters = module._parameters.items()
            if names := [name for name, value in parameters if value is not None and value.requires_grad]:
                module._load_state_dict_pre_hooks[_HOOK_ID] = _CheckpointHook(self, module, names)

    def _compute_discarded_checksums(self, records: TaskRecords, model: torch.nn.Module) -> Any:
        """Without a step since the model's previous load, that load's discarded weights remain the last."""
        if records.steps.parameter_ids.isdisjoint(_list_trainable_ids(model)):
            return self._loads[model].discarded_checksums
        return compute_checksums(map(get_local_tensor, list_checked_parameters(model.parameters())))

    def finish_load(self, model: torch.nn.Module) -> None:
        """Start the log of the loaded weights."""
        if (records := self._get_records()) and not records.is_sealed:
            get_model = weakref.ref(model := unwrap_model(model))
            ids = list(map(id, list_checked_parameters(model.parameters())))

            def get_parameters() -> list[Any]:
                parameters = (
                    {} if (model := get_model()) is None else {id(item): item for item in model.parameters()}
                )
                return [get_local_tensor(parameters[key]) for key in ids if key in parameters]

            log = records.steps.weights.record_load(model, ids, get_parameters)
            log.discarded_checksums = self._loads[model].discarded_checksums

    def create_weight_log(self, parameters: list[torch.Tensor]) -> WeightLog:
        """Only rank 0 has the log of the load, and a framework may have replaced the parameters since."""
        records = self._get_records()
        log = records.steps.weights.take_loaded_log(list(map(id, parameters))) if records else None
        return log or WeightLog(list(map(get_local_tensor, parameters)), is_loaded=True)

    def finish_loops(self, keeps_iteration: bool = False) -> None:
        """Finish the loops over `iter_steps` whose generators are still open, as after `break`."""
        for finish_loop in list(self.loop_finalizers):
            finish_loop(keeps_iteration)

    def record_overwrite(self, parameters: Iterable[torch.Tensor], reason: str) -> None:
        ids, records = set(map(id, parameters)), self._get_records()
        for model, load in list(self._loads.items()):
            if not (load.overwrite_reason or load.is_being_edited) and ids & _list_trainable_ids(model):
                load.overwrite_reason = reason
                if records and self._is_trained_model(records, model):
                    records.abandon_attempt(reason)

    @contextlib.contextmanager
    def allow_overwrite(self, model: torch.nn.Module) -> Iterator[None]:
        # Under Flower, or after `task.load_model`, no model was loaded by `load_weights`.
        load = self._get_load(model) if self._loads else _Load(0, weakref.ref(model))
        steps = records.steps if (records := self._get_records()) else None
        observe_edit = self.get_edit_observer() or (lambda: None)
        observe_edit()
        was_being_edited, load.is_being_edited = load.is_being_edited, True
        try:
            with steps.allow_writes() if steps else contextlib.nullcontext():
                yield
        finally:
            try:
                observe_edit()
            finally:
                load.is_being_edited = was_being_edited

    def check_model(self, model: torch.nn.Module) -> None:
        """Raise InputError unless `model` belongs to the current attempt."""
        load, records = self._get_load(model), self._get_records()
        if records and records.is_sealed:
            return
        if load.overwrite_reason:
            raise InputError(f"the model cannot be submitted: {load.overwrite_reason}")
        if records:
            records.check_not_abandoned()
            if load.mark_count != records.initial_mark_count:
                raise InputError(
                    "the model cannot be submitted: it was not loaded at the start of the task's current "
                    "attempt, so it does not have exactly the marked records. To start again with another "
                    "model object, call task.restart_attempt() and load_weights(task, model)"
                )

    def open_dataset(self, task: AnyTask) -> int:
        """Return the number of a new dataset. Directly after a load, it starts an attempt for that model."""

        def restart_after_load(task: Task) -> int:
            records = get_records(task)
            is_after_load = any(load.mark_count == records.mark_count for load in self._loads.values())
            if is_after_load and self._rows and records.has_marks and not records.is_sealed:
                weights = records.steps.weights.copy_loads()
                records.restart_attempt()
                records.steps.weights = weights
            return records.attempt_number

        self._attempt_number = as_distributed_task(task).call_task(restart_after_load)
        self.dataset_number += 1
        return self.dataset_number

    def iter_rows(self, task: Task) -> Iterator[tuple[int, dict[str, Any]]]:
        """Yield each untrained record's task index and a copy of its fields, which the caller may change."""
        for task_index, row in self._rows.items():
            if get_records(task).is_untrained(task_index):
                yield task_index, copy_containers(dict(row))
        for batch in task.iter_batches(_READ_BATCH_SIZE, auto_mark=False):
            self._rows.update(zip(batch.task_indexes, batch.rows, strict=True))
            self._source_checks |= {index: batch._create_source_check(index) for index in batch.task_indexes}
            for task_index in batch.task_indexes:
                yield task_index, copy_containers(dict(self._rows[task_index]))

    def check_source(self, task_indexes: set[int]) -> None:
        """Raise InputError if one of these records has left the source since it was read."""
        for task_index in task_indexes:
            self._source_checks[task_index]()

    def _get_load(self, model: torch.nn.Module) -> _Load:
        model = unwrap_model(model)
        if (key := model if model in self._loads else self.find_model(model.parameters())) is None:
            raise InputError(
                "load_weights was not called for this model in this task; call load_weights(task, model) "
                "before training, and submit that model rather than a copy"
            )
        return self._loads[key]

    def _is_trained_model(self, records: TaskRecords, model: torch.nn.Module) -> bool:
        """Until an optimizer has stepped a loaded model, that is the first one of the attempt."""
        stepped_ids = records.steps.parameter_ids
        if stepped_ids and any(stepped_ids & _list_trainable_ids(item) for item in [model, *self.models]):
            return bool(stepped_ids & _list_trainable_ids(model))
        models = (key for key, load in self._loads.items() if load.mark_count == records.initial_mark_count)
        return model is next(models, None)


class _CheckpointHook:
    """Reports a `load_state_dict` that has a value for one of a module's own trainable parameters."""

    def __init__(self, account: TaskAccount, module: torch.nn.Module, parameter_names: list[str]) -> None:
        self._get_account, self._get_module = weakref.ref(account), weakref.ref(module)
        self._parameter_names = parameter_names

    def __call__(self, state_dict: Mapping[str, Any], prefix: str, *_: object) -> None:
        account, module = self._get_account(), self._get_module()
        names = [name for name in self._parameter_names if prefix + name in state_dict]
        if account and names:
            account.record_overwrite([getattr(module, name) for name in names], _CHECKPOINT_REASON)

    def __reduce__(self) -> Any:
        """A copy or pickle of the model gets a standard function that ignores its arguments."""
        return functools.partial, (contextlib.nullcontext.__exit__, None)


_accounts: weakref.WeakKeyDictionary[object, TaskAccount] = weakref.WeakKeyDictionary()


def _list_accounts() -> list[TaskAccount]:
    """Unlike an iteration, `keyrefs` is safe while another thread adds an account."""
    return [_accounts[key] for reference in _accounts.keyrefs() if (key := reference()) is not None]


def _list_trainable_ids(model: torch.nn.Module) -> set[int]:
    return set(map(id, list_trainable_parameters(model)))


def list_checked_parameters(parameters: Iterable[torch.Tensor]) -> list[torch.Tensor]:
    """Return the trainable parameters that have a checksum, or whose shard on this rank has one."""
    return [
        item
        for item in parameters
        if item.requires_grad and has_checksum(local := get_local_tensor(item)) and local.numel()
    ]


def get_records(task: Task) -> TaskRecords:
    return task._state.records


def get_account(task: AnyTask) -> TaskAccount:
    local_task = as_distributed_task(task).local_task
    records = None if local_task is None else get_records(local_task)
    return _accounts.get(records or task) or _accounts.setdefault(records or task, TaskAccount(records))
