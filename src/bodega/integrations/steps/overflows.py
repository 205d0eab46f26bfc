"""Keeps a record whose FP16 gradient is never finite from blocking its batch and lowering the loss scale.

A record that a GradScaler skips at its minimum scale is a *suspect*. Later passes and tasks of the client
start with one step per suspect. See journal/k429-minimum-loss-scale.md.
"""

import itertools
import logging
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from bodega.client.task import Task
from bodega.integrations.batches.item_states import State
from bodega.integrations.batches.planner import create_plan
from bodega.integrations.batches.step_loader import Plan, StepLoader, list_plan_indexes
from bodega.integrations.parallel.distributed import as_distributed_task
from bodega.integrations.steps.optimizer_step import has_min_scale, reset_scale
from bodega.protocol.errors import InputError

_logger = logging.getLogger(__name__)

_MIN_FAILURE_COUNT = 3  # An overflow may depend on dropout.
_MAX_UNEXPLAINED_COUNT = (
    3  # If more records fail and nothing shows that the weights are sound, they may not be.
)


class _Suspect(NamedTuple):
    accepted_update_count: int  # The client's, at the record's first failure.
    failure_count: int = 0
    has_failed_alone: bool = False  # At the minimum scale and a task's initial weights, the last time.


# By the client's engine, and by the record's index in the source.
_histories = weakref.WeakKeyDictionary[object, dict[int, _Suspect]]()


class OverflowGuard:
    """Serves one loop. `get_scaler` returns its GradScaler, or None if none is known."""

    def __init__(self, loader: StepLoader, get_scaler: Callable[[], Any]) -> None:
        self._loader, self._dataset, self._get_scaler = loader, loader.dataset, get_scaler
        self._task = as_distributed_task(loader.dataset.task)
        self._plan: Plan = []  # Of the current pass.
        self._starts_at_minimum = False  # That pass starts at the minimum scale and the initial weights.
        self._saved_record_ids: set[int] = set()  # Their failures in that pass are in the history.

    def iter_passes(self, plan: Plan, *, repeats_skipped_plan: bool = True) -> Iterator[Plan]:
        """Like `StepLoader.iter_passes`. With packing, the models' cache is disabled until this ends."""
        loader = self._loader
        with loader.disable_caches():
            for pass_plan in loader.iter_passes(plan, repeats_skipped_plan=repeats_skipped_plan):
                if pass_plan := self._separate_suspects(pass_plan):
                    yield from self._run_pass(pass_plan)
                    yield from self._check_divergence()

    def save_failures(self) -> None:
        """Update the history. It makes no exchange, since only one rank may have left its loop."""
        if (task := self._task.local_task) is None:
            return
        history, skipped_ids = _get_history(task), self._get_skipped_record_ids()
        if not (history or skipped_ids):
            return
        keys, trained_ids = (
            _list_record_indexes(task),
            self._get_trained_record_ids(list_plan_indexes(self._plan)),
        )
        for record_id in trained_ids - skipped_ids:
            history.pop(keys[record_id], None)
        if not has_min_scale(self._get_scaler()):
            return
        first_steps = itertools.takewhile(lambda step: not self._is_applied(step), self._plan)
        alone_ids = (
            self._loader.get_record_ids(list_plan_indexes(list(first_steps))) & self._loader.suspect_ids
        )
        for record_id in skipped_ids - self._saved_record_ids:
            old = history.get(keys[record_id], _Suspect(task._state._engine.progress.accepted_update_count))
            is_alone = self._starts_at_minimum and record_id in alone_ids
            history[keys[record_id]] = old._replace(
                failure_count=old.failure_count + 1, has_failed_alone=is_alone
            )
        self._saved_record_ids |= skipped_ids

    def _run_pass(self, plan: Plan) -> Iterator[Plan]:
        self._plan, self._saved_record_ids, self._loader.skipped_indexes = plan, set(), []
        self._starts_at_minimum = bool(self._loader.suspect_ids) and not self._dataset.trained_item_count
        self._starts_at_minimum = self._starts_at_minimum and has_min_scale(self._get_scaler())
        yield plan
        self._loader.read_step_flags()
        self.save_failures()

    def _separate_suspects(self, plan: Plan) -> Plan:
        """Decline the faulty records, and move the other suspects to the start of `plan`."""
        dataset, loader = self._dataset, self._loader
        suspect_ids, faulty_ids, loader.follows_untrained_task = self._task.call_task(_read_history)
        loader.suspect_ids = frozenset(suspect_ids)
        groups = self._group_by_record(list_plan_indexes(plan), suspect_ids)
        if not groups:
            return plan
        for record_id in groups.keys() & faulty_ids if not dataset.trained_item_count else ():
            indexes = [index for index, key in enumerate(dataset.record_ids) if key == record_id]
            _logger.warning(
                "declined a record whose gradient is not finite at the minimum loss scale: %s",
                dataset.describe_item(indexes[0]),
            )
            dataset.set_states(indexes, State.DECLINED)
            self._remove_suspects([record_id])
            reset_scale(self._get_scaler())
        moved_indexes = set(itertools.chain(*groups.values()))
        steps = [
            [
                [[index for index in batch if index not in moved_indexes] for batch in rank]
                for rank in step.batches
            ]
            for step in plan
            if not moved_indexes.issuperset(step.list_indexes())
        ]
        return self._plan_separate_steps(groups.values()) + create_plan(dataset.record_ids, steps)

    def _check_divergence(self) -> Iterator[Plan]:
        """If many new suspects follow the last applied step, repeat some alone. Raise if all fail again."""
        dataset, loader, skipped_ids = self._dataset, self._loader, self._get_skipped_record_ids()
        late_steps = list(itertools.takewhile(lambda step: not self._is_applied(step), reversed(self._plan)))
        late_ids = loader.get_record_ids(list_plan_indexes(late_steps)) & skipped_ids - loader.suspect_ids
        if len(late_ids) <= _MAX_UNEXPLAINED_COUNT or not dataset.trained_item_count:
            return
        if not dataset.ranks.call_on_first(lambda: has_min_scale(self._get_scaler())):
            return
        trained_count, loader.suspect_ids = dataset.trained_item_count, loader.suspect_ids | late_ids
        groups = self._group_by_record(loader.skipped_indexes, sorted(late_ids))
        for indexes in groups.values():
            if not dataset.can_start_step:
                return
            yield from self._run_pass(self._plan_separate_steps([indexes]))
            if dataset.trained_item_count > trained_count or not loader.skipped_indexes:
                return
        reset_scale(self._get_scaler())
        self._remove_suspects(skipped_ids)
        message = (
            f"since the last applied step of task {dataset.task.update_id}, the gradients of all "
            f"{len(late_ids)} further records are not finite at the minimum loss scale, so the training has "
            "probably diverged. The task's records stay untrained; lower the learning rate and train "
            f"again. The last record is {dataset.describe_item(loader.skipped_indexes[-1])}"
        )
        if self._task.local_task is not None:
            self._task.local_task.abandon_attempt(message)  # An own loop may catch the error.
        raise InputError(message)

    def _is_applied(self, step: Any) -> bool:
        return bool(self._get_trained_record_ids(step.list_indexes()))

    def _get_trained_record_ids(self, indexes: Iterable[int]) -> frozenset[int]:
        get_state = self._dataset.states.get_state
        return self._loader.get_record_ids(index for index in indexes if get_state(index) is State.TRAINED)

    def _get_skipped_record_ids(self) -> frozenset[int]:
        """A pass that is interrupted repeats the skipped items of split records, and may train them."""
        return self._loader.get_record_ids(self._loader.select_untrained(self._loader.skipped_indexes))

    def _group_by_record(self, indexes: Iterable[int], record_ids: list[int]) -> dict[int, list[int]]:
        """Return the items of those of `record_ids` that have any, in that order."""
        groups: dict[int, list[int]] = {record_id: [] for record_id in record_ids}
        for index in dict.fromkeys(indexes) if groups else ():
            groups.get(self._dataset.record_ids[index], []).append(index)
        return {record_id: group for record_id, group in groups.items() if group}

    def _plan_separate_steps(self, groups: Iterable[list[int]]) -> Plan:
        loader = self._loader
        return [step for group in groups for step in loader.plan_steps(loader.select_untrained(group))]

    def _remove_suspects(self, record_ids: Iterable[int]) -> None:
        if (task := self._task.local_task) is not None:
            keys = _list_record_indexes(task)
            for record_id in record_ids:
                _get_history(task).pop(keys[record_id], None)


def _read_history(task: Task) -> tuple[list[int], set[int], bool]:
    """Return the suspects, those with the fewest failures first, and the faulty ones among them.

    The last result says whether the client's previous task has neither trained nor declined a record.
    """
    history, progress = _get_history(task), task._state._engine.progress
    keys = _list_record_indexes(task) if history else []
    suspects = {record_id: history[key] for record_id, key in enumerate(keys) if key in history}
    faulty_ids = {
        record_id
        for record_id, suspect in suspects.items()
        if suspect.has_failed_alone
        and suspect.failure_count >= _MIN_FAILURE_COUNT
        and (
            suspect.accepted_update_count < progress.accepted_update_count
            or len(history) <= _MAX_UNEXPLAINED_COUNT
        )
    }
    suspect_ids = sorted(suspects, key=lambda record_id: suspects[record_id].failure_count)
    return suspect_ids, faulty_ids, progress.unproductive_task_count > 0


def _get_history(task: Task) -> dict[int, _Suspect]:
    return _histories.setdefault(task._state._engine, {})


def _list_record_indexes(task: Task) -> list[int]:
    records = task._state.records
    return list(map(int, records.get_record_indexes(range(records.handed_row_count))))
