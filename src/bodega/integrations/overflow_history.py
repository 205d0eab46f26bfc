"""The records that a GradScaler has skipped at its minimum scale in a client's earlier tasks.

They get separate steps in a later task, and a test at its initial weights. See
journal/k429-minimum-loss-scale.md.
"""

import enum
import weakref
from collections.abc import Iterable

from bodega.client.task import Task


class Overflow(enum.Enum):
    IN_BATCH = enum.auto()  # The cause may be another record of the step.
    ISOLATED = enum.auto()  # In a separate step, in a task that applied other steps.
    AT_INITIAL_WEIGHTS = enum.auto()  # Isolated, and then at those of a task whose loop was left early.


# By the client's engine, and by the record's index in the source.
_histories = weakref.WeakKeyDictionary[object, dict[int, Overflow]]()


def read_overflows(task: Task) -> dict[int, Overflow]:
    """Return the entries of the records that `task` has handed out, by task index."""
    if not (history := _histories.get(task._state._engine)):
        return {}
    return {index: history[key] for index, key in enumerate(_list_record_indexes(task)) if key in history}


def write_overflows(task: Task, task_indexes: Iterable[int], overflow: Overflow | None) -> None:
    """None removes the entries."""
    history, record_indexes = _histories.setdefault(task._state._engine, {}), _list_record_indexes(task)
    for index in task_indexes:
        if overflow is None:
            history.pop(record_indexes[index], None)
        else:
            history[record_indexes[index]] = overflow


def follows_untrained_task(task: Task) -> bool:
    """Return whether the client's previous task has neither trained nor declined a record."""
    return task._state._engine.progress.unproductive_task_count > 0


def _list_record_indexes(task: Task) -> list[int]:
    records = task._state.records
    return list(map(int, records.get_record_indexes(range(records.handed_row_count))))
