"""What outlives one attempt to train a task, so that the next attempt starts again from its first record."""

import weakref
from collections.abc import Callable, Iterator
from typing import Any

import torch

from bodega.client.batch import TaskRecords
from bodega.client.parameter_set import ParameterSet
from bodega.client.step_log import StepLog
from bodega.client.task import Task
from bodega.integrations.distributed import AnyTask, as_distributed_task
from bodega.integrations.model_calls import HOOK_ID, ModelHook
from bodega.integrations.model_tensors import list_trainable_parameters

_READ_BATCH_SIZE = 256


class TaskAccount:
    """Every rank has one, with the same counts. Only that of rank 0 has parameters and rows."""

    def __init__(self) -> None:
        self.reset_count = 0  # How often the task's records have become untrained again.
        self.reread_count = 0  # How often a new dataset has replaced the earlier ones.
        self.has_fresh_weights = False  # Nothing was read or trained since `load_weights`.
        self.models: list[weakref.ref[torch.nn.Module]] = []  # Those of `load_weights`, on every rank.
        self._loaded_models: list[ParameterSet] = []
        self._rows: dict[int, dict[str, Any]] = {}  # By task index.
        # A Batch would refer to the account's key in `_accounts`, so that neither is ever freed.
        self._source_checks: dict[int, Callable[[], None]] = {}

    def reset_if_overwritten(self, task: Task, model: torch.nn.Module) -> bool:
        """Return whether loading `model` has discarded the task's steps. A reference model's does not."""
        records, parameters = get_records(task), ParameterSet(model.parameters())
        self._loaded_models.append(parameters)
        _observe_checkpoints(model, records.steps)
        trained_models = [*filter(records.steps.has_trained, self._loaded_models)] or self._loaded_models[:1]
        if records.is_sealed or not any(map(parameters.overlaps, trained_models)):
            return False
        records.discard_training(parameters)
        return True

    def find_model(self, parameters: ParameterSet) -> torch.nn.Module | None:
        """Return the latest model of `load_weights` that has some of `parameters`."""
        models = (model for reference in reversed(self.models) if (model := reference()) is not None)
        return next(
            (model for model in models if parameters.overlaps(ParameterSet(model.parameters()))), None
        )

    def reset_if_reread(self, task: Task) -> bool:
        """Return whether a new dataset starts another attempt, which may train another model object."""
        records = get_records(task)
        if is_reread := self.has_fresh_weights and bool(self._rows) and not records.is_sealed:
            records.discard_training(None)
            records.is_restarted = True
        return is_reread

    def iter_rows(self, task: Task, is_reread: bool) -> Iterator[tuple[int, dict[str, Any]]]:
        """Yield each record's task index and a copy of its fields, which the caller may change."""
        for task_index, row in self._rows.items() if is_reread else ():
            if not get_records(task).is_declined(task_index):
                yield task_index, dict(row)
        for batch in task.iter_batches(_READ_BATCH_SIZE, auto_mark=False):
            self._rows.update(zip(batch.task_indexes, batch.rows, strict=True))
            self._source_checks |= {index: batch._create_source_check(index) for index in batch.task_indexes}
            for task_index in batch.task_indexes:
                yield task_index, dict(self._rows[task_index])

    def check_source(self, task_indexes: set[int]) -> None:
        """Raise InputError if one of these records has left the source since it was read."""
        for task_index in task_indexes:
            self._source_checks[task_index]()


_accounts: weakref.WeakKeyDictionary[object, TaskAccount] = weakref.WeakKeyDictionary()


def _observe_checkpoints(model: torch.nn.Module, steps: StepLog) -> None:
    get_model, get_steps = weakref.ref(model), weakref.ref(steps)
    dtypes = {parameter.dtype for parameter in list_trainable_parameters(model)}

    def get_parameters() -> ParameterSet:
        """After a cast, the values cannot be compared with the task's initial weights."""
        parameters = [] if (model := get_model()) is None else list_trainable_parameters(model)
        is_comparable = all(parameter.dtype in dtypes and not parameter.is_meta for parameter in parameters)
        return ParameterSet(parameters if is_comparable else ())

    def record_checkpoint(*_: object) -> None:
        if (steps := get_steps()) and not (steps.is_paused or steps.has_steps(get_parameters())):
            steps.checkpoints.record_loaded_weights(get_parameters())

    steps.checkpoints.record_initial_weights(get_parameters)
    # The last owner is loaded last, whichever wrapper's `load_state_dict` is called.
    owners = [
        module
        for module in model.modules()
        if any(tensor.requires_grad for tensor in module.parameters(recurse=False))
    ]
    for module in owners[-1:]:
        module._load_state_dict_post_hooks[HOOK_ID] = ModelHook(record_checkpoint)


def get_records(task: Task) -> TaskRecords:
    return task._state.records


def get_account(task: AnyTask) -> TaskAccount:
    local_task = as_distributed_task(task).local_task
    return _accounts.setdefault(task if local_task is None else get_records(local_task), TaskAccount())


def record_loaded_model(task: AnyTask, model: torch.nn.Module) -> None:
    """Call this on every rank once `model` has the task's initial weights."""
    model.zero_grad()  # Gradients that no step has applied belong to records that are not trained.
    account = get_account(task)
    account.has_fresh_weights = True
    account.models.append(weakref.ref(model))
    if as_distributed_task(task).call_task(lambda task: account.reset_if_overwritten(task, model)):
        account.reset_count += 1
