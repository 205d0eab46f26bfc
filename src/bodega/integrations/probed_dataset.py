"""A task's records as a PyTorch dataset, and the order in which each rank trains them."""

import contextlib
import hashlib
import random
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, TypeAlias

import torch
from torch.utils.data import Dataset

from bodega.client.task import Task
from bodega.integrations.distributed import AnyTask, as_distributed_task
from bodega.integrations.task_account import get_account
from bodega.integrations.token_counts import sum_token_counts
from bodega.protocol.errors import InputError

RowSplitter: TypeAlias = Callable[[dict[str, Any]], Iterable[Any]]

MAX_PASS_ATTEMPTS = 32  # Each step that overflows halves the loss scale, from 2**16.


class TaskDataset(Dataset[Any]):
    """A map-style dataset of the task's records, in memory. Reading an item never counts as training it.

    An item is `transform(row)`, where `row` is a dict of the record's fields. `transform` runs in the
    DataLoader's workers. With `split_row`, a record has one item `transform(window)` per window in
    `split_row(row)`, and is trained once all of them are. A record without a window is declined.
    """

    def __init__(
        self,
        task: AnyTask,
        transform: Callable[[Any], Any] | None = None,
        *,
        split_row: RowSplitter | None = None,
    ) -> None:
        self.task = task
        self._task = as_distributed_task(task)
        self.ranks = self._task.ranks
        self._transform = transform
        self._account = account = get_account(task)
        self._dataset_number = account.open_dataset(task)
        self._windows, self._task_indexes = self._task.call_task(
            lambda task: _read_windows(task, account.iter_rows(task), split_row)
        )
        self._reset_items()

    def _reset_items(self) -> None:
        self._attempt_number = self._account.attempt_number
        self._is_trained = [False] * len(self._windows)
        self._untrained_indexes: dict[int, set[int]] = {}  # By task index.
        for index, task_index in enumerate(self._task_indexes):
            self._untrained_indexes.setdefault(task_index, set()).add(index)
        self._started_task_indexes: set[int] = set()  # With both trained and untrained windows.
        self.trained_item_count = 0
        self._count_before_pass = 0  # `trained_item_count` at the start of the current pass.
        self._deferred_indexes: list[int] = []

    def __len__(self) -> int:
        return len(self._windows)

    def __getitem__(self, index: int) -> Any:
        return self._transform(self._windows[index]) if self._transform else self._windows[index]

    def __getstate__(self) -> dict[str, Any]:
        """A spawned worker only reads items, and a task cannot be pickled."""
        return {"_windows": self._windows, "_transform": self._transform}

    @property
    def can_start_step(self) -> bool:
        """False once the lease is uncertain or lost, or the task or its client was stopped."""
        return self._task.call_task(lambda task: task.is_lease_valid and not task.is_over)

    def wait_for_lease(self) -> bool:
        """See `Task.wait_for_lease`."""
        return self._task.call_task(Task.wait_for_lease)

    def list_required_indexes(self) -> list[int]:
        """Return the untrained windows of partly trained records. The update is refused without them."""
        self._check_attempt()
        return sorted(set().union(*map(self._untrained_indexes.__getitem__, self._started_task_indexes)))

    def check_untrained(self, indexes: Sequence[int]) -> None:
        """Raise InputError if a step on these items would repeat a record, or one has left the source.

        Every rank calls it with its own items, and every rank raises. Only rank 0 has the source.
        """
        self._check_attempt()
        steps = self.ranks.gather_values([int(index) for index in indexes])
        all_indexes = set[int]().union(*steps)
        if any(len(set(step)) < len(step) for step in steps) or any(
            self._is_trained[index] for index in all_indexes
        ):
            raise InputError(
                f"a step of task {self.task.update_id} would train a record a second time; "
                "train one epoch, and sample without replacement"
            )

        def check_source(task: Task) -> None:
            self._account.check_source({self._task_indexes[index] for index in all_indexes})

        self._task.call_task(check_source)

    def mark_trained(self, indexes: Sequence[int], token_count: int | None = None) -> None:
        """State that an optimizer step has applied the gradients of these items, on each rank its own.

        See `Task.add_trained_tokens` for `token_count`.
        """
        self._check_attempt()
        task_indexes = set()
        steps = self.ranks.gather_values(([int(index) for index in indexes], token_count))
        # A rank without an item of its own repeats another's, with zero gradients.
        token_counts = {tuple(step_indexes): count for step_indexes, count in steps}
        total_count = sum_token_counts(list(token_counts.values()))
        for index in set().union(*token_counts):
            self.trained_item_count += not self._is_trained[index]
            self._is_trained[index] = True
            self._untrained_indexes[self._task_indexes[index]].discard(index)
            task_indexes.add(self._task_indexes[index])
        started = {task_index for task_index in task_indexes if self._untrained_indexes[task_index]}
        self._started_task_indexes = self._started_task_indexes - task_indexes | started

        def mark_records(task: Task) -> None:
            task.mark_trained(task_indexes - started)
            task.mark_partly_trained(started)
            if total_count is not None:
                task.add_trained_tokens(total_count)

        self._task.call_task(mark_records)

    def reject_items(self, indexes: Sequence[int]) -> None:
        """Leave out these items, on each rank its own, as if `split_row` had omitted them."""
        self._check_attempt()
        finished = set()
        for index in set[int]().union(*self.ranks.gather_values(indexes)):
            untrained_indexes = self._untrained_indexes[self._task_indexes[index]]
            if untrained_indexes == {index}:
                finished.add(self._task_indexes[index])
            untrained_indexes.discard(index)
        trained = finished & self._started_task_indexes
        self._started_task_indexes -= finished

        def mark_records(task: Task) -> None:
            task.mark_trained(trained)
            task.mark_declined(finished - trained)

        if finished:
            self._task.call_task(mark_records)

    def defer_items(self, indexes: Sequence[int]) -> None:
        """Note this rank's items that filled no block of a packer. See `_finish_pass`."""
        self._deferred_indexes += indexes

    def _finish_pass(self) -> bool:
        """Return whether the pass has trained an item. If not, a retry would defer the same items again."""
        self._check_attempt()
        has_trained = self.trained_item_count > self._count_before_pass
        self.reject_items([] if has_trained else self._deferred_indexes)
        self._count_before_pass, self._deferred_indexes = self.trained_item_count, []
        return has_trained

    def _check_attempt(self) -> None:
        """Follow a `load_weights` that has discarded the steps so far."""
        if self._dataset_number != self._account.dataset_number:
            raise InputError(
                f"a newer TaskDataset has the records of task {self.task.update_id}; use that one"
            )
        if self._attempt_number != self._account.attempt_number:
            self._reset_items()

    def mark_partly_trained(self, indexes: Sequence[int]) -> None:
        """Correct `mark_trained` for a step that lacked some of its gradients. The update is then refused."""
        if self._task.local_task is not None:
            self._task.local_task.mark_partly_trained({self._task_indexes[index] for index in indexes})

    def iter_completion_passes(self) -> Iterator[list[int]]:
        """Yield the required indexes, for the caller to train, until there are none or the lease is lost."""
        self._finish_pass()
        attempt_count = 0
        while (indexes := self.list_required_indexes()) and self.wait_for_lease():
            if attempt_count == MAX_PASS_ATTEMPTS:
                raise InputError(
                    f"no optimizer step was applied in {attempt_count} passes over the last {len(indexes)} "
                    f"windows of task {self.task.update_id}"
                )
            yield indexes
            attempt_count = 0 if self._finish_pass() else attempt_count + 1

    def derive_seed(self, seed: int) -> int:
        """Return 32 bits that all ranks agree on, and that differ between tasks."""
        return int.from_bytes(hashlib.sha256(f"{seed} {self.task.update_id}".encode()).digest()[:4])

    def plan_rank_batches(
        self, indexes: Sequence[int], batch_size: int, *, shuffle: bool, drop_last: bool
    ) -> list[list[int]]:
        """Deal `indexes` to the ranks, and return this rank's batches.

        DDP needs the same number of batches on every rank. So a remainder of less than one item per rank is
        left for later, and if that is all there is, a rank without an item repeats one: see `ignore_padding`.
        """
        indexes, ranks = list(indexes), self.ranks
        if shuffle:
            random.Random(self.derive_seed(0)).shuffle(indexes)
        if len(indexes) < ranks.count:
            return [[indexes[ranks.index % len(indexes)]]]
        group_size = batch_size * ranks.count
        min_size = group_size if drop_last and len(indexes) >= group_size else ranks.count
        groups = (indexes[start : start + group_size] for start in range(0, len(indexes), group_size))
        return [group[ranks.index :: ranks.count] for group in groups if len(group) >= min_size]

    def ignore_padding(
        self, index_count: int, parameters: Iterable[torch.Tensor]
    ) -> contextlib.AbstractContextManager[None]:
        """Zero this rank's gradients before DDP averages them, if it has no item of its own in the pass."""
        return zero_new_gradients(parameters if self.ranks.index >= index_count else ())


@contextlib.contextmanager
def zero_new_gradients(parameters: Iterable[torch.Tensor]) -> Iterator[None]:
    """Backward passes in this context add 0 to the gradients of `parameters`."""
    with contextlib.ExitStack() as hooks:
        for parameter in parameters:
            if parameter.requires_grad:
                hooks.enter_context(parameter.register_hook(torch.zeros_like))
        yield


def _read_windows(
    task: Task, rows: Iterable[tuple[int, dict[str, Any]]], split_row: RowSplitter | None
) -> tuple[list[Any], list[int]]:
    """Return the windows of `rows`, and the task index of each."""
    windows: list[Any] = []
    task_indexes: list[int] = []
    for task_index, row in rows:
        row_windows = split_row(row) if split_row else [row]
        if isinstance(row_windows, str) or hasattr(row_windows, "keys"):
            raise InputError(f"split_row returned a {type(row_windows).__name__}, expected a list of windows")
        windows += row_windows
        if len(windows) == len(task_indexes):
            task.mark_declined([task_index])
        task_indexes += [task_index] * (len(windows) - len(task_indexes))
    return windows, task_indexes


def mark_batches(dataset: TaskDataset, batches: list[tuple[list[int], int | None]]) -> None:
    """Mark one step. `batches` has the indexes and the token count of each batch that it has applied."""
    indexes = [index for batch_indexes, _ in batches for index in batch_indexes]
    dataset.mark_trained(indexes, sum_token_counts([count for indexes, count in batches if indexes]))
