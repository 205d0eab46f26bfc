"""A task's records as the items of a PyTorch dataset, and the marks that follow from the items' states."""

import contextvars
import hashlib
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple, TypeAlias

from torch.utils.data import Dataset

from bodega.client.task import Task, check_positive_integer
from bodega.integrations.batches.batch_fields import copy_containers, list_token_fields
from bodega.integrations.batches.item_states import ItemStates, State
from bodega.integrations.batches.token_counts import sum_token_counts
from bodega.integrations.model.task_account import get_account
from bodega.integrations.parallel.distributed import AnyTask, as_distributed_task
from bodega.protocol.errors import InputError

RowSplitter: TypeAlias = Callable[[dict[str, Any]], Iterable[Any]]

# The `text_field` of the task's client, while a TaskDataset calls `split_row`.
TAGGED_FIELD_PATHS = contextvars.ContextVar[tuple[str, ...]]("tagged_field_paths", default=())


class _TransformedWindow(NamedTuple):
    item: Any


class TaskDataset(Dataset[Any]):
    """A map-style dataset of the task's records, in memory. Reading an item never counts as training it.

    An item is `transform(row)`, where `row` is a dict of the record's fields. With `split_row`, a record has
    one item `transform(window)` per window in `split_row(row)`, and is trained once all of them are. An item
    that is None is left out, and a record without any other is declined.

    `transform` runs in the DataLoader's workers. With `pack_length` it runs here, because packing needs the
    items' lengths, and an item with more tokens than that is cut into several.
    """

    _states: dict[int, ItemStates]  # By attempt number.

    def __init__(
        self,
        task: AnyTask,
        transform: Callable[[Any], Any] | None = None,
        *,
        split_row: RowSplitter | None = None,
        pack_length: int | None = None,
    ) -> None:
        if pack_length is not None:
            check_positive_integer("pack_length", pack_length)
        self.task = task
        self.pack_length = pack_length
        self._task = as_distributed_task(task)
        self.ranks = self._task.ranks
        self._transform = transform
        self._account = get_account(task)
        self._dataset_number = self._account.open_dataset(task)
        context = contextvars.copy_context()
        self._set_windows(
            *self._task.wait_on_task(lambda task: context.run(self._read_windows, task, split_row))
        )

    def __len__(self) -> int:
        return len(self._windows)

    def __getitem__(self, index: int) -> Any:
        return self._transform_window(self._windows[index])

    def __getstate__(self) -> dict[str, Any]:
        """A spawned worker only reads items, and a task cannot be pickled."""
        return {"_windows": self._windows, "_transform": self._transform}

    @property
    def states(self) -> ItemStates:
        """The items' states in the task's current attempt. Each attempt has a new object."""
        if self._dataset_number != self._account.dataset_number:
            raise InputError(
                f"a newer TaskDataset has the records of task {self.task.update_id}; use that one"
            )
        if (attempt_number := self._account.attempt_number) not in self._states:
            self._states[attempt_number] = ItemStates(self.record_ids)
        return self._states[attempt_number]

    @property
    def trained_item_count(self) -> int:
        return self.states.count_items(State.TRAINED)

    @property
    def can_start_step(self) -> bool:
        """False once the lease is uncertain or lost, or the task or its client was stopped."""
        return self._task.call_task(_can_start_step)

    def wait_for_lease(self) -> bool:
        """See `Task.wait_for_lease`."""
        return self._task.call_task(Task.wait_for_lease)

    def list_required_indexes(self) -> list[int]:
        """Return the untrained items of partly trained records. The update is refused without them."""
        return self.states.list_required_indexes()

    def check_untrained(self, indexes: Sequence[int]) -> None:
        """Raise InputError if a step on these items would repeat a record, or one has left the source.

        Every rank calls it with its own items, and every rank raises. Only rank 0 has the source.
        """
        self._account.start_batch()
        rank_indexes = self.ranks.gather_values([int(index) for index in indexes])
        for own_indexes in rank_indexes:
            self._check_distinct_and_untrained(own_indexes)
        self._task.call_task(lambda _: self._check_source(set[int]().union(*rank_indexes)))

    def mark_trained(self, indexes: Sequence[int], token_count: int | None = None) -> None:
        """State that an optimizer step has applied the gradients of these items, on each rank its own.

        See `Task.add_trained_tokens` for `token_count`.
        """
        # A rank without an item of its own may repeat another's, with zero gradients.
        token_counts = dict(self.ranks.gather_values((tuple(map(int, indexes)), token_count)))
        total_count = sum_token_counts(list(token_counts.values()))
        self.ranks.call_on_all(
            lambda: self.set_states(set().union(*token_counts), State.TRAINED, total_count)
        )

    def derive_seed(self, seed: int) -> int:
        """Return 32 bits that all ranks agree on, and that differ between tasks."""
        return int.from_bytes(hashlib.sha256(f"{seed} {self.task.update_id}".encode()).digest()[:4])

    def check_local_step(self, indexes: Sequence[int], is_required: bool) -> bool:
        """Return whether this rank allows a step on these items of all ranks, without an exchange.

        A step that `is_required` finishes split records, so it needs only the lease.
        """
        self._check_distinct_and_untrained(indexes)
        if (task := self._task.local_task) is None:
            return is_required or not self.ranks.is_stop_requested
        if can_start := task.wait_for_lease() if is_required else _can_start_step(task):
            self._check_source(indexes)
        return can_start

    def set_states(self, indexes: Iterable[int], state: State, token_count: int | None = None) -> None:
        """Set the items' state and mark their records, without an exchange: all ranks pass equal values."""
        record_groups = self.states.set_states(indexes, state)
        if (task := self._task.local_task) is None:
            return
        mark_functions = {
            State.UNTRAINED: task.mark_untrained,
            State.TRAINED: task.mark_trained,
            State.DECLINED: task.mark_declined,
            State.INCOMPLETE: task.mark_partly_trained,
        }
        try:
            for record_state, record_ids in record_groups.items():
                mark_functions[record_state](record_ids)
        except BaseException as error:
            task.abandon_attempt(f"{error!r} interrupted the marking of a step's records")
            raise
        if token_count is not None:
            task.add_trained_tokens(token_count)

    def replace_items(self, item_lists: Sequence[Sequence[Any]], pack_length: int | None = None) -> None:
        """Replace each item by zero or more of the same record, before the first step and on all ranks."""
        self.set_states((index for index, items in enumerate(item_lists) if not items), State.DECLINED)
        self.pack_length = pack_length
        self._set_windows(
            [_TransformedWindow(item) for items in item_lists for item in items],
            [record_id for record_id, items in zip(self.record_ids, item_lists, strict=True) for _ in items],
        )

    def describe_item(self, index: int) -> str:
        """Return the start of the item's row or window, for a message."""
        window = self._windows[index]
        return f"{window.item if isinstance(window, _TransformedWindow) else window!r:.200}"

    def create_repetition_error(self) -> InputError:
        return InputError(
            f"a step of task {self.task.update_id} would train a record a second time; "
            "train one epoch, and sample without replacement"
        )

    def _set_windows(self, windows: list[Any], record_ids: list[int]) -> None:
        self._windows: list[Any] = windows
        self.record_ids: list[int] = record_ids  # A record's id is its task index.
        self.item_lengths = [len(window.item["input_ids"]) for window in windows] if self.pack_length else []
        self._states = {}

    def _check_distinct_and_untrained(self, indexes: Sequence[int]) -> None:
        states = set(map(self.states.get_state, indexes))
        if len(set(indexes)) < len(indexes) or states & {State.TRAINED, State.INCOMPLETE}:
            raise self.create_repetition_error()

    def _check_source(self, indexes: Iterable[int]) -> None:
        self._account.check_source({self.record_ids[index] for index in indexes})

    def _transform_window(self, window: Any) -> Any:
        if isinstance(window, _TransformedWindow):
            return window.item
        # A skipped step's window is transformed again, and `transform` may change its argument.
        return self._transform(copy_containers(window)) if self._transform else window

    def _read_windows(self, task: Task, split_row: RowSplitter | None) -> tuple[list[Any], list[int]]:
        """Return the windows of the task's untrained records, and the record id of each."""
        TAGGED_FIELD_PATHS.set(task._state.field_paths)
        windows: list[Any] = []
        record_ids: list[int] = []
        for record_id, row in self._account.iter_rows(task):
            row_windows = split_row(row) if split_row else [row]
            if isinstance(row_windows, str) or hasattr(row_windows, "keys"):
                raise InputError(
                    f"split_row returned a {type(row_windows).__name__}, expected a list of windows"
                )
            # While everything is declined, a decline during the read brings the next row of the same text
            # into this task. Otherwise each such row would take a task of its own.
            if self.pack_length or (not windows and task._state.follows_declined_task):
                items = [item for item in map(self._transform_window, row_windows) if item is not None]
                if self.pack_length:
                    items = [piece for item in items for piece in cut_item(item, self.pack_length)]
                row_windows = map(_TransformedWindow, items)
            windows += row_windows
            if len(windows) == len(record_ids):
                task.mark_declined([record_id])
            record_ids += [record_id] * (len(windows) - len(record_ids))
        return windows, record_ids


def _can_start_step(task: Task) -> bool:
    return task.is_lease_valid and not task.is_over


def cut_item(item: Any, max_length: int) -> list[dict[str, Any]]:
    """Return all of the item's tokens, in pieces of `max_length` and a shorter last one."""
    fields = list_token_fields(item)
    starts = range(0, len(fields["input_ids"]), max_length)
    return [{name: values[start : start + max_length] for name, values in fields.items()} for start in starts]
