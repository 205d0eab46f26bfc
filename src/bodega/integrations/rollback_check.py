"""Detects that a member's code has restored earlier weights during a connector's training.

Version counters do not show a write through `.data`, so checksums of all trainable parameters are compared.
"""

import weakref
from collections.abc import Iterable, Sequence

import torch

from bodega.client.training.batch import FOREIGN_CHECKPOINT_REASON
from bodega.client.training.checksums import ChecksumLog, Observation, compute_checksums
from bodega.integrations.distributed import AnyTask, as_distributed_task
from bodega.integrations.sharding import get_local_tensor
from bodega.integrations.task_account import get_account, list_checked_parameters
from bodega.protocol.errors import InputError


class RollbackCheck:
    """Serves one attempt. Every rank calls `record_checksums` before and after each optimizer step."""

    def __init__(self, task: AnyTask) -> None:
        self._account = get_account(task)
        self._ranks = as_distributed_task(task).ranks
        self._edit_count = self._account.edit_count
        self._parameters: list[torch.Tensor] = []
        self._log: ChecksumLog | None = None

    def record_checksums(
        self, parameters: Iterable[torch.Tensor], is_after_step: bool = False
    ) -> ChecksumLog:
        was_edited = self._account.is_being_edited or self._edit_count != self._account.edit_count
        self._edit_count = self._account.edit_count
        if (log := self._log) is None:  # A callback may freeze parameters later.
            self._parameters = list_checked_parameters(parameters)
            self._log = log = self._account.create_checksum_log(self._parameters)
            self._account.get_edit_observer = weakref.WeakMethod(self._observe_edit)
        step_number = len(log.observations) if is_after_step else None
        log.observations.append(
            Observation(compute_checksums(map(get_local_tensor, self._parameters)), step_number, was_edited)
        )
        return log

    def _observe_edit(self) -> None:
        self.record_checksums(self._parameters)

    def check_history(self, parameters: Iterable[torch.Tensor]) -> None:
        """Raise InputError on every rank if a write has returned the weights to an earlier, other state."""
        log = self.record_checksums(parameters)
        own_states = log.read_states()
        own_flags = [item.step_number is not None or item.is_write_allowed for item in log.observations]
        is_foreign = log.has_foreign_checkpoint(own_states, may_replace_loaded_weights=False)
        results = self._ranks.gather_values((list(map(hash, own_states)), own_flags, is_foreign))
        for length in {len(states) for states, _, _ in results}:  # Only some ranks may call `edit_weights`.
            rank_states, rank_flags, _ = zip(
                *(item for item in results if len(item[0]) == length), strict=True
            )
            _check_states(list(zip(*rank_states, strict=True)), list(map(any, zip(*rank_flags, strict=True))))
        if any(is_foreign for _, _, is_foreign in results):
            raise InputError(FOREIGN_CHECKPOINT_REASON)


def _check_states(states: Sequence[tuple[int, ...]], allowed_flags: Sequence[bool]) -> None:
    earlier_states = set[tuple[int, ...]]()
    for index, (state, is_change_allowed) in enumerate(zip(states, allowed_flags, strict=True)):
        if state in earlier_states and state != states[index - 1] and not is_change_allowed:
            raise InputError(
                "the trainable parameters were written outside an optimizer step with earlier values, as "
                "by a callback that restores the best weights, so records would be done without being "
                "trained; remove the restore, and call task.stop() to end a task early"
            )
        earlier_states.add(state)
