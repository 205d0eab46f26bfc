"""The training state of each item of a task, and the state of each record that follows from its items."""

import collections
import enum
from collections.abc import Iterable, Sequence


class State(enum.Enum):
    UNTRAINED = enum.auto()
    TRAINED = enum.auto()
    DECLINED = enum.auto()
    # An item whose step may or may not be in the weights, or a record of which they may hold only a part.
    # No update is submitted while a record has this state.
    INCOMPLETE = enum.auto()


class ItemStates:
    """`record_ids[index]` is the record of an item. Every rank holds an equal copy."""

    def __init__(self, record_ids: Sequence[int]) -> None:
        self._record_ids = record_ids
        self._states = [State.UNTRAINED] * len(record_ids)
        self._record_counts = {
            record_id: collections.Counter({State.UNTRAINED: item_count})
            for record_id, item_count in collections.Counter(record_ids).items()
        }

    def get_state(self, index: int) -> State:
        return self._states[index]

    def count_items(self, state: State) -> int:
        return self._states.count(state)

    def set_states(self, indexes: Iterable[int], state: State) -> dict[State, list[int]]:
        """Return the records of these items, grouped by their new states."""
        record_ids = set()
        for index in indexes:
            record_ids.add(self._record_ids[index])
            counts = self._record_counts[self._record_ids[index]]
            counts[self._states[index]] -= 1
            counts[state] += 1
            self._states[index] = state
        groups: dict[State, list[int]] = {}
        for record_id in sorted(record_ids):
            groups.setdefault(self._get_record_state(record_id), []).append(record_id)
        return groups

    def list_required_indexes(self) -> list[int]:
        """Return the untrained items of the records that have a trained one."""
        return [
            index
            for index, state in enumerate(self._states)
            if state is State.UNTRAINED and self._record_counts[self._record_ids[index]][State.TRAINED]
        ]

    def _get_record_state(self, record_id: int) -> State:
        counts = self._record_counts[record_id]
        if counts[State.INCOMPLETE] or (counts[State.TRAINED] and counts[State.UNTRAINED]):
            return State.INCOMPLETE
        if counts[State.TRAINED]:
            return State.TRAINED
        return State.UNTRAINED if counts[State.UNTRAINED] else State.DECLINED
