"""Recognizes weights from outside the task (journal/k20-retry-submits-zero-delta.md)."""

import collections
import weakref
from collections.abc import Callable
from typing import TypeAlias

from bodega.client.parameter_set import ParameterSet, combine_digests

_MAX_STATE_COUNT = 2**14

# By the digest of a state, the state that the trainer has assigned it to, or None for a step's result.
_Predecessors: TypeAlias = collections.OrderedDict[bytes, bytes | None]
_predecessors_by_client: weakref.WeakKeyDictionary[object, _Predecessors] = weakref.WeakKeyDictionary()


class CheckpointDetector:
    """Each task has one. It compares values, so it does not matter how a checkpoint is restored."""

    def __init__(self) -> None:
        self.initial_digest = b""  # Of the model of `load_weights`.
        self._predecessors: _Predecessors = collections.OrderedDict()
        self._parameter_getters: list[Callable[[], ParameterSet]] = []
        # They are per tensor, because an optimizer may have only a part of the model.
        self._initial_tensor_digests: set[bytes] = set()
        self._loaded_tensor_digests: set[bytes] = set()

    def share_states(self, client: object) -> None:
        """Recognize the states of the other tasks of `client`."""
        self._predecessors = _predecessors_by_client.setdefault(client, self._predecessors)

    def record_initial_weights(self, get_parameters: Callable[[], ParameterSet]) -> None:
        """Call this after `load_weights`. The trainer may replace the model's parameter objects later."""
        self._parameter_getters.append(get_parameters)
        self._initial_tensor_digests.update(tensor_digests := get_parameters().compute_tensor_digests())
        self.initial_digest = combine_digests(tensor_digests)

    def record_loaded_weights(self, parameters: ParameterSet) -> None:
        """Call this after `load_state_dict`, the only sign of a checkpoint that another client has saved."""
        self._loaded_tensor_digests.update(parameters.compute_tensor_digests())

    def record_state(self, tensor_digests: list[bytes], predecessor: bytes | None) -> bool:
        """Return whether the state is a known one that has not been computed from `predecessor` again."""
        if len(self._predecessors) >= _MAX_STATE_COUNT:
            self._predecessors.popitem(last=False)
        first_predecessor = self._predecessors.setdefault(combine_digests(tensor_digests), predecessor)
        return first_predecessor != predecessor and not self.is_initial(tensor_digests)

    def is_known(self, tensor_digests: list[bytes]) -> bool:
        return combine_digests(tensor_digests) in self._predecessors and not self.is_initial(tensor_digests)

    def is_loaded(self, tensor_digests: list[bytes]) -> bool:
        return self._loaded_tensor_digests.issuperset(tensor_digests) and not self.is_initial(tensor_digests)

    def list_model_ids(self) -> set[int]:
        """Return the ids of the parameters of the models of `load_weights`."""
        return {id(parameter) for getter in self._parameter_getters for parameter in getter().list_live()}

    def is_initial(self, tensor_digests: list[bytes]) -> bool:
        return self._initial_tensor_digests.issuperset(tensor_digests)
