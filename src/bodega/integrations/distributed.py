"""One member on several ranks of torch.distributed, as under torchrun, with one session and one update.

Rank 0 has the client. Every operation on a task is collective: all ranks call it in the same order, rank 0
runs it, and all get its result or its error.
"""

import contextlib
import datetime
from collections.abc import Callable, Iterator
from typing import Any, Self, TypeAlias, TypeVar

import torch.distributed

from bodega.client.async_client import DEFAULT_MAX_RECORDS
from bodega.client.blocking_client import Client
from bodega.client.task import Task
from bodega.protocol.errors import BodegaError, InputError

ResultT = TypeVar("ResultT")

# Rank 0 may wait for ever for the service or for contested records. A rank that dies closes its sockets.
_COLLECTIVE_TIMEOUT = datetime.timedelta(days=365)


class Ranks:
    """The processes of one member. Without `group` there is only this one."""

    def __init__(self, group: Any = None) -> None:
        self._group = group
        self.index: int = 0 if group is None else group.rank()
        self.count: int = 1 if group is None else group.size()

    def gather_values(self, value: ResultT) -> list[ResultT]:
        values = [value] * self.count
        if self.count > 1:
            torch.distributed.all_gather_object(values, value, self._group)
        return values

    def call_on_first(self, function: Callable[[], ResultT]) -> ResultT:
        if self.count == 1:
            return function()
        outcome: list[Any] = [None]
        if self.index == 0:
            try:
                outcome = [function()]
            except BodegaError as error:
                outcome = [error]
        torch.distributed.broadcast_object_list(outcome, 0, self._group)
        if isinstance(outcome[0], BodegaError):
            raise outcome[0]
        result: ResultT = outcome[0]
        return result

    def broadcast_tensor(self, tensor: torch.Tensor) -> None:
        """Give `tensor` the value that it has on rank 0."""
        if self.count > 1:
            values = tensor.cpu().contiguous()
            torch.distributed.broadcast(values.reshape(-1).view(torch.uint8), 0, self._group)
            tensor.copy_(values)


class DistributedTask:
    """A task for `train_task`, `TaskDataset`, `load_weights` and `submit_weights` on every rank."""

    def __init__(self, ranks: Ranks, update_id: str, local_task: Task | None) -> None:
        self.ranks = ranks
        self.update_id = update_id
        self._local_task: Any = local_task  # Only on rank 0.

    def call_task(self, function: Callable[[Task], ResultT]) -> ResultT:
        """Return `function(task)` of rank 0 on every rank."""
        return self.ranks.call_on_first(lambda: function(self._local_task))

    def stop(self) -> None:
        """See `Task.stop`. It takes effect when rank 0 calls it."""
        if self._local_task is not None:
            self._local_task.stop()


AnyTask: TypeAlias = Task | DistributedTask


def as_distributed_task(task: AnyTask) -> DistributedTask:
    return task if isinstance(task, DistributedTask) else DistributedTask(Ranks(), task.update_id, task)


class DistributedClient:
    """Takes the arguments of `bodega.Client`. Create it on every rank, after the process group.

    Only rank 0 reads the credentials and the source. `client` is its Client, and None on the other ranks.
    """

    def __init__(self, *arguments: Any, **options: Any) -> None:
        if not torch.distributed.is_initialized():
            raise InputError(
                "DistributedClient needs a process group: start with torchrun, and first create "
                "TrainingArguments or call torch.distributed.init_process_group"
            )
        self.client: Client | None = None
        self._create_client = lambda: Client(*arguments, **options)
        self._ranks = Ranks(torch.distributed.new_group(timeout=_COLLECTIVE_TIMEOUT, backend="gloo"))
        self._resources = contextlib.ExitStack()

    def __enter__(self) -> Self:
        def open_client() -> None:
            self.client = self._resources.enter_context(self._create_client())

        self._ranks.call_on_first(open_client)
        return self

    def __exit__(self, *_: object) -> None:
        self._resources.close()

    def iter_tasks(self, max_records: int = DEFAULT_MAX_RECORDS) -> Iterator[DistributedTask]:
        """See `Client.iter_tasks`. `max_records` counts the records of all ranks."""
        tasks = self.client.iter_tasks(max_records) if self.client else iter(())
        local_task = None

        def start_task() -> str | None:
            nonlocal local_task
            local_task = next(tasks, None)
            return local_task.update_id if local_task else None

        while update_id := self._ranks.call_on_first(start_task):
            yield DistributedTask(self._ranks, update_id, local_task)
