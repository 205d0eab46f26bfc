"""Detects that a member's code has restored earlier weights during a connector's training.

Version counters do not show a write through `.data`, so checksums of all trainable parameters are compared.
"""

from collections.abc import Iterable
from typing import NamedTuple

import torch

from bodega.integrations.distributed import AnyTask, as_distributed_task
from bodega.integrations.sharding import get_local_tensor
from bodega.integrations.task_account import get_account
from bodega.protocol.errors import InputError

_INTEGER_DTYPES = {1: torch.int8, 2: torch.int16, 4: torch.int32, 8: torch.int64}  # By element size.


class _Observation(NamedTuple):
    checksums: torch.Tensor  # By parameter. They stay on the device until `check_history`.
    is_change_allowed: bool  # An optimizer step or `edit_weights` has run since the previous observation.


class RollbackCheck:
    """Serves one attempt. Every rank calls `record_checksums` before and after each optimizer step."""

    def __init__(self, task: AnyTask) -> None:
        self._account = get_account(task)
        self._ranks = as_distributed_task(task).ranks
        self._edit_count = self._account.edit_count
        self._observations: list[_Observation] = []

    def record_checksums(self, parameters: Iterable[torch.Tensor], is_after_step: bool = False) -> None:
        was_edited = self._account.is_being_edited or self._edit_count != self._account.edit_count
        self._edit_count = self._account.edit_count
        self._observations.append(_Observation(_compute_checksums(parameters), is_after_step or was_edited))

    def check_history(self, parameters: Iterable[torch.Tensor]) -> None:
        """Raise InputError on every rank if a write has returned the weights to an earlier, other state."""
        self.record_checksums(parameters)
        own_states = [hash(tuple(item.checksums.tolist())) for item in self._observations]
        own_flags = [item.is_change_allowed for item in self._observations]
        rank_states, rank_flags = zip(*self._ranks.gather_values((own_states, own_flags)), strict=True)
        states = list(zip(*rank_states, strict=True))
        earlier_states = set[tuple[int, ...]]()
        for index, (state, *flags) in enumerate(zip(states, *rank_flags, strict=True)):
            if state in earlier_states and state != states[index - 1] and not any(flags):
                raise InputError(
                    "the trainable parameters were written outside an optimizer step with earlier values, as "
                    "by a callback that restores the best weights, so records would be done without being "
                    "trained; remove the restore, and call task.stop() to end a task early"
                )
            earlier_states.add(state)


def _compute_checksums(parameters: Iterable[torch.Tensor]) -> torch.Tensor:
    """Sum the bit patterns of each dense trainable parameter, or of this rank's shard of it."""
    tensors = (get_local_tensor(parameter.detach()) for parameter in parameters if parameter.requires_grad)
    sums = [
        tensor.view(_INTEGER_DTYPES[tensor.element_size()]).sum()
        for tensor in tensors
        if type(tensor) is torch.Tensor
        and tensor.layout == torch.strided
        and tensor.element_size() in _INTEGER_DTYPES
        and not tensor.is_meta
    ]
    return torch.stack([value.to(sums[0].device) for value in sums]) if sums else torch.zeros(0)
