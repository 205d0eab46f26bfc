"""One member on several ranks of torch.distributed, as under torchrun, with one session and one update.

Rank 0 has the client. Every operation on a task is collective: all ranks call it in the same order, rank 0
runs it, and all get its result or its error.
"""

import contextlib
import datetime
import io
import pickle
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Self, SupportsFloat, TypeAlias, TypeVar

import torch.distributed

from bodega.client.blocking_client import Client
from bodega.client.stopping import handle_stop_signals
from bodega.client.task import Task
from bodega.protocol.errors import InputError
from bodega.protocol.limits import DEFAULT_MAX_RECORDS

ResultT = TypeVar("ResultT")

# Rank 0 may wait for ever for the service or for contested records. A rank that dies closes its sockets.
_COLLECTIVE_TIMEOUT = datetime.timedelta(days=365)
_STOP_POLL_SECONDS = 0.2


class Ranks:
    """The processes of one member. Without `group` there is only this one."""

    def __init__(self, group: Any = None) -> None:
        self._group = group
        self.index: int = 0 if group is None else group.rank()
        self.count: int = 1 if group is None else group.size()
        self.is_stop_requested = False  # On this rank.
        self.stop_client: Callable[[], None] = lambda: None  # Only rank 0 has a client.

    def request_stop(self) -> None:
        """Stop the client of rank 0 in the next `gather_values`. Safe in a signal handler."""
        self.is_stop_requested = True

    def close(self) -> None:
        """Join the group's threads. One that frees a tensor during the interpreter's exit aborts it."""
        group, self._group = self._group, None
        if group is not None and torch.distributed.is_initialized():
            torch.distributed.destroy_process_group(group)

    def gather_values(self, value: ResultT) -> list[ResultT]:
        messages = [(value, self.is_stop_requested)] * self.count
        if self.count > 1:
            torch.distributed.all_gather_object(messages, messages[0], self._group)
        if any(is_stop_requested for _, is_stop_requested in messages):
            self.stop_client()
        return [rank_value for rank_value, _ in messages]

    def call_on_first(self, function: Callable[[], ResultT]) -> ResultT:
        if self.count == 1:
            return function()
        result, error = _capture_outcome(function) if self.index == 0 else (None, None)
        messages = [_encode_outcome(result, error)]
        torch.distributed.broadcast_object_list(messages, 0, self._group)
        if error is not None:
            raise error
        return _decode_outcome(messages[0])

    def wait_on_first(self, function: Callable[[], ResultT]) -> ResultT:
        """Like `call_on_first`, but stop requests reach rank 0 during `function`, which has no collective.

        Python runs no signal handler within a collective, so the other ranks wait in a series of short ones.
        """
        if self.count == 1:
            return function()
        has_returned = threading.Event()

        def poll_stop_requests() -> None:
            while not self.gather_values(self.index == 0 and has_returned.wait(_STOP_POLL_SECONDS))[0]:
                pass

        def call_while_polling() -> ResultT:
            with ThreadPoolExecutor(1, "bodega-stop-requests") as executor:
                polling = executor.submit(poll_stop_requests)
                try:
                    return function()
                finally:
                    has_returned.set()
                    polling.result()

        if self.index:
            poll_stop_requests()
        return self.call_on_first(call_while_polling)

    def call_on_all(self, function: Callable[[], ResultT]) -> list[ResultT]:
        """Run `function` on every rank, and return all results. If it raises on one, every rank raises."""
        if self.count == 1:
            return [function()]
        result, error = _capture_outcome(function)
        messages = self.gather_values(_encode_outcome(result, error))
        if error is not None:
            raise error
        return list(map(_decode_outcome, messages))

    def broadcast_tensor(self, tensor: torch.Tensor, value: torch.Tensor | None) -> None:
        """Set `tensor` to `value`, which only rank 0 has."""
        if value is None:
            value = torch.empty(tensor.shape, dtype=tensor.dtype, device="cpu")
        if self.count > 1:
            torch.distributed.broadcast(_view_host_bytes(value), 0, self._group)
        tensor.copy_(value)

    def send_tensor(self, tensor: torch.Tensor, destination_rank: int) -> None:
        if tensor.numel():
            torch.distributed.send(_view_host_bytes(tensor), destination_rank, self._group)

    def receive_tensor(self, template: torch.Tensor, source_rank: int) -> torch.Tensor:
        """Return a tensor on the host with the shape and dtype of `template`."""
        tensor = torch.empty(template.shape, dtype=template.dtype, device="cpu")
        if tensor.numel():
            torch.distributed.recv(_view_host_bytes(tensor), source_rank, self._group)
        return tensor


def _view_host_bytes(tensor: torch.Tensor) -> torch.Tensor:
    """The result shares the memory of a contiguous tensor on the host."""
    return tensor.cpu().contiguous().reshape(-1).view(torch.uint8)


def _capture_outcome(function: Callable[[], object]) -> tuple[object, BaseException | None]:
    try:
        return function(), None
    except BaseException as error:  # After KeyboardInterrupt too, the other ranks wait for this call.
        return None, error


class _CompactPickler(pickle.Pickler):
    """PyTorch pickles each view of a tensor with the whole storage."""

    def reducer_override(self, value: Any) -> Any:
        is_dense = type(value) is torch.Tensor and value.layout == torch.strided and not value.is_nested
        if is_dense and value.nbytes < value.untyped_storage().nbytes() and not value.requires_grad:
            return value.clone().__reduce_ex__(pickle.DEFAULT_PROTOCOL)
        return NotImplemented


def _encode_outcome(result: object, error: BaseException | None) -> bytes:
    """Never raises, because the other ranks already wait for the message."""
    try:
        _CompactPickler(file := io.BytesIO()).dump((result, error))
        message = file.getvalue()
        if error is not None:
            pickle.loads(message)  # Fails for an exception class with its own parameters.
    except Exception as cause:
        error = (
            InputError(f"rank 0 cannot pickle its result for the other ranks: {cause!r}")
            if error is None
            else RuntimeError(f"another rank raised {error!r}")
        )
        return pickle.dumps((None, error))
    return message


def _decode_outcome(message: bytes) -> Any:
    result, error = pickle.loads(message)
    if error is not None:
        raise error
    return result


class DistributedTask:
    """A task for `train_task`, `TaskDataset`, `load_weights` and `submit_weights` on every rank."""

    def __init__(self, ranks: Ranks, update_id: str, local_task: Task | None) -> None:
        self.ranks = ranks
        self.update_id = update_id
        self.local_task: Any = local_task  # Only on rank 0.
        self.learning_rate = self.call_task(lambda task: task.learning_rate)

    def call_task(self, function: Callable[[Task], ResultT]) -> ResultT:
        """Return `function(task)` of rank 0 on every rank."""
        return self.ranks.call_on_first(lambda: function(self.local_task))

    def wait_on_task(self, function: Callable[[Task], ResultT]) -> ResultT:
        """Like `call_task`, for a `function` whose wait ends when the client is stopped."""
        return self.ranks.wait_on_first(lambda: function(self.local_task))

    def add_loss(self, loss: SupportsFloat, weight: SupportsFloat = 1) -> None:
        """See `Task.add_loss`. Only the calls of rank 0 count."""
        if self.local_task is not None:
            self.local_task.add_loss(loss, weight)

    def stop(self) -> None:
        """See `Task.stop`. It takes effect when rank 0 calls it."""
        if self.local_task is not None:
            self.local_task.stop()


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
        self._stop_on_signals = options.get("stop_on_signals", False)
        self._create_client = lambda: Client(*arguments, **options)
        self._ranks = Ranks(torch.distributed.new_group(timeout=_COLLECTIVE_TIMEOUT, backend="gloo"))
        self._resources = contextlib.ExitStack()

    def __enter__(self) -> Self:
        def open_client() -> None:
            client = self._create_client()
            self._ranks.stop_client = client.stop
            self.client = self._resources.enter_context(client)

        with contextlib.ExitStack() as handlers:
            if self._stop_on_signals and self._ranks.index:  # Rank 0 stops all ranks at the same step.
                handlers.enter_context(handle_stop_signals(self._ranks.request_stop))
            self._ranks.wait_on_first(open_client)
            self._resources.push(handlers.pop_all())
        return self

    def __exit__(self, *_: object) -> None:
        with contextlib.closing(self._ranks):
            self._resources.close()

    def iter_tasks(
        self, max_records: int = DEFAULT_MAX_RECORDS, *, max_seconds: float | None = None
    ) -> Iterator[DistributedTask]:
        """See `Client.iter_tasks`. `max_records` counts the records of all ranks."""
        tasks = self.client.iter_tasks(max_records, max_seconds=max_seconds) if self.client else iter(())
        local_task = None

        def start_task() -> str | None:
            nonlocal local_task
            local_task = next(tasks, None)
            return local_task.update_id if local_task else None

        while update_id := self._ranks.wait_on_first(start_task):
            yield DistributedTask(self._ranks, update_id, local_task)
            self._ranks.gather_values(None)  # Delivers a stop request that followed the task's last step.
