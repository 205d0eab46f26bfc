"""Detects that a member's code has restored earlier weights during a connector's training.

Version counters do not show a write through `.data`, so checksums of all trainable parameters are compared.
"""

from collections.abc import Iterable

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
        step_number = len(log.observations) if is_after_step else None
        log.observations.append(
            Observation(compute_checksums(map(get_local_tensor, self._parameters)), step_number, was_edited)
        )
        return log

    def check_history(self, parameters: Iterable[torch.Tensor]) -> None:
        """Raise InputError on every rank if a write has returned the weights to an earlier, other state."""
        log = self.record_checksums(parameters)
        own_states = log.read_states()
        own_flags = [item.step_number is not None or item.is_write_allowed for item in log.observations]
        is_foreign = log.has_foreign_checkpoint(own_states, may_replace_loaded_weights=False)
        results = self._ranks.gather_values((list(map(hash, own_states)), own_flags, is_foreign))
        rank_states, rank_flags, foreign_flags = zip(*results, strict=True)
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
        if any(foreign_flags):
            raise InputError(FOREIGN_CHECKPOINT_REASON)
