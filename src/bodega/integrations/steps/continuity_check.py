"""Checks that a member's code keeps the weights continuous between the steps that a connector runs."""

import weakref
from collections.abc import Iterable

import torch

from bodega.client.training.weight_log import Cause, WeightLog, find_discontinuity
from bodega.integrations.model.task_account import get_account, list_checked_parameters
from bodega.integrations.parallel.distributed import AnyTask, as_distributed_task
from bodega.integrations.parallel.sharding import get_local_tensor, is_sharded
from bodega.protocol.errors import InputError


class ContinuityCheck:
    """Serves one attempt. Every rank makes the same calls, and checks its own replica or shards."""

    def __init__(self, task: AnyTask) -> None:
        self._account = get_account(task)
        self._ranks = as_distributed_task(task).ranks
        self._parameters: list[torch.Tensor] = []
        self._has_shards = False
        self._log: WeightLog | None = None

    def start_batches(self, parameters: Iterable[torch.Tensor]) -> None:
        """Call it before a step's first forward pass. Only the first call reads `parameters`."""
        if self._log is None:
            self._parameters = list_checked_parameters(parameters)
            self._has_shards = any(map(is_sharded, self._parameters))
            self._log = self._account.create_weight_log(self._parameters)
            self._account.get_edit_observer = weakref.WeakMethod(self._observe_parameters)
        if not self._log.is_in_batch:
            self._log.start_batch(self._list_tensors())

    def start_step(self) -> None:
        if self._log is not None:
            self._log.start_step(self._list_tensors(), self._get_cause())

    def finish_step(self) -> None:
        if self._log is not None:
            self._log.finish_step(self._list_tensors())

    def check_history(self) -> None:
        """Raise InputError on every rank if one has found an undeclared write that is no edit."""
        self._observe_parameters()
        reasons = self._ranks.gather_values(self._log and find_discontinuity({self._log: slice(None)}))
        if reason := next(filter(None, reasons), None):
            raise InputError(f"{reason}. To end a task early, call task.stop()")

    def _observe_parameters(self) -> None:
        if self._log is not None:
            self._log.observe_parameters(self._list_tensors(), self._get_cause())

    def _get_cause(self) -> Cause:
        return Cause.DECLARED if self._account.is_being_edited else Cause.UNDECLARED

    def _list_tensors(self) -> list[torch.Tensor]:
        return list(map(get_local_tensor, self._parameters)) if self._has_shards else self._parameters
