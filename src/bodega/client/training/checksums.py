"""Checksums of whole parameters, which identify a state of the weights. This module never imports PyTorch.

They stay on their device until a submission reads them.
"""

import collections
import functools
import sys
import threading
import weakref
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np

MIN_VALUE_COUNT = 32  # Fewer values may equal an earlier state by chance, as after clamping or rounding.
_MAX_BLOCK_COUNT = 4096  # Per tensor. Each block's sum has its own multiplier, so positions matter.
_MAX_KNOWN_STATE_COUNT = 2**14
_MAX_UNREAD_LOG_COUNT = 8

State: TypeAlias = tuple[int, ...]  # One checksum per parameter.

_lock = threading.Lock()
_known_states: collections.OrderedDict[int, None] = collections.OrderedDict()  # Hashes, of all attempts.
_unread_logs: collections.deque["ChecksumLog"] = collections.deque(maxlen=_MAX_UNREAD_LOG_COUNT)


def has_checksum(tensor: Any) -> bool:
    torch = sys.modules["torch"]
    return (
        type(tensor) in (torch.Tensor, torch.nn.Parameter)
        and tensor.layout == torch.strided
        and tensor.element_size() <= 8
        and not tensor.is_meta
    )


def compute_checksums(tensors: Iterable[Any]) -> Any:
    """Return one int64 per tensor, on the device of the first. Each must satisfy `has_checksum`."""
    torch, checksums = sys.modules["torch"], []
    for tensor in tensors:
        bits = tensor.detach().reshape(-1).view(getattr(torch, f"int{8 * tensor.element_size()}"))
        if len(bits) > _MAX_BLOCK_COUNT:
            block_length = 1 << (len(bits) // _MAX_BLOCK_COUNT).bit_length()
            tail = bits[len(bits) // block_length * block_length :]
            # The sums wrap around. A wider dtype would copy the tensor.
            bits = bits[: len(bits) - len(tail)].view(-1, block_length).sum(1, dtype=bits.dtype)
            if len(tail):
                bits = torch.cat([bits, tail.sum(0, keepdim=True, dtype=bits.dtype)])
        checksums.append((bits * _get_multipliers(bits.device)[: len(bits)]).sum())
    if not checksums:
        return torch.zeros(0, dtype=torch.int64)
    return torch.stack([checksum.to(checksums[0].device) for checksum in checksums])


@functools.cache
def _get_multipliers(device: Any) -> Any:
    multipliers = np.random.default_rng(0).integers(2**62, size=_MAX_BLOCK_COUNT) | 1
    return sys.modules["torch"].from_numpy(multipliers).to(device)


class LoadedChecksums:
    """The checksums that parameters had directly after `load_weights`."""

    def __init__(self) -> None:
        # By model, and by a parameter's id. A weak reference to a parameter would break `swap_tensors`.
        self._checksums = weakref.WeakKeyDictionary[Any, dict[int, Any]]()

    def record_checksums(self, model: Any, parameters: Sequence[Any], checksums: Any) -> None:
        self._checksums[model] = dict(zip(map(id, parameters), checksums, strict=True))

    def get_checksums(self) -> dict[int, Any]:
        """Return the checksums by a parameter's id."""
        return dict(collections.ChainMap(*self._checksums.values()))


class Observation(NamedTuple):
    checksums: Any
    step_number: int | None  # Of the step that has just ended. None if only a write may have happened.
    is_write_allowed: bool


class ChecksumLog:
    """The states of `parameters` in one attempt. Later attempts of the process recognize them."""

    def __init__(self, parameters: Sequence[Any], loaded_checksums: LoadedChecksums) -> None:
        checksums = loaded_checksums.get_checksums()
        self._loaded_checksums = {
            index: checksums[key] for index, key in enumerate(map(id, parameters)) if key in checksums
        }
        self._loaded_value_count = sum(parameters[index].numel() for index in self._loaded_checksums)
        self.observations: list[Observation] = []
        with _lock:
            _unread_logs.append(self)

    def read_states(self) -> list[State]:
        """Return the state at each observation. This synchronizes with the device."""
        return [tuple(observation.checksums.tolist()) for observation in list(self.observations)]

    def starts_from_loaded_weights(self, states: Sequence[State]) -> bool:
        return all(states[0][index] == int(checksum) for index, checksum in self._loaded_checksums.items())

    def has_foreign_checkpoint(self, states: Sequence[State], may_replace_loaded_weights: bool) -> bool:
        """Return whether an undeclared write has given the loaded parameters a state of another attempt."""
        if not states or self._loaded_value_count < MIN_VALUE_COUNT:
            return False
        with _lock:
            other_logs = [log for log in _unread_logs if log is not self]
            _unread_logs.clear()
        for log in other_logs:
            log._publish_states(log.read_states())
        hashes = self._hash_states(states)
        own_hashes, is_found = set(hashes[: 1 + may_replace_loaded_weights]), False
        for (_, step_number, is_write_allowed), state_hash in zip(self.observations, hashes[1:], strict=True):
            is_undeclared = step_number is None and not is_write_allowed
            is_found |= is_undeclared and state_hash not in own_hashes and state_hash in _known_states
            own_hashes.add(state_hash)
        self._publish_states(states)
        return is_found

    def _hash_states(self, states: Sequence[State]) -> list[int]:
        """Return the hash of the loaded weights, and then one per state. Parameter order is ignored."""
        rows = ([state[index] for index in self._loaded_checksums] for state in states)
        return [hash(tuple(sorted(row))) for row in (list(map(int, self._loaded_checksums.values())), *rows)]

    def _publish_states(self, states: Sequence[State]) -> None:
        """The result of an edit is left out, because another attempt may repeat that edit."""
        hashes = self._hash_states(states)
        steps = zip(self.observations, hashes, hashes[1:], strict=False)
        results = [
            new for observation, old, new in steps if observation.step_number is not None and new != old
        ]
        with _lock:
            for state_hash in (hashes[0], *results):
                _known_states[state_hash] = None
                _known_states.move_to_end(state_hash)
            while len(_known_states) > _MAX_KNOWN_STATE_COUNT:
                _known_states.popitem(last=False)
