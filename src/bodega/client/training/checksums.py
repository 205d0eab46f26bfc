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
# The temporary memory of one batch. A CPU gains from its cache, and an accelerator from fewer launches.
_MAX_CPU_BATCH_BYTES = 2**21
_MAX_ACCELERATOR_BATCH_BYTES = 2**25
_MAX_KNOWN_STATE_COUNT = 2**14
_MAX_UNREAD_LOG_COUNT = 8

State: TypeAlias = tuple[int, ...]  # One checksum per parameter.
_Layout: TypeAlias = tuple[Any, Any, Any]  # A tensor's shape, dtype and device.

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
    """Return one int64 per tensor, on the device of the first. Each must satisfy `has_checksum`.

    Small tensors of one shape, dtype and device share their operator calls (journal/batched-checksums.md).
    A tensor's checksum does not depend on the other tensors.
    """
    torch, tensors = sys.modules["torch"], list(tensors)
    if not tensors:
        return torch.zeros(0, dtype=torch.int64)
    with torch.no_grad():
        if len(tensors) == 1:
            return _compute_batch_checksums(tensors)
        batches, result_indices = _plan_batches(
            tuple((tensor.shape, tensor.dtype, tensor.device) for tensor in tensors)
        )
        checksums = [_compute_batch_checksums([tensors[index] for index in batch]) for batch in batches]
        return torch.cat([part.to(result_indices.device) for part in checksums])[result_indices]


@functools.lru_cache(maxsize=16)  # Copying the indices to a device synchronizes with it.
def _plan_batches(layouts: tuple[_Layout, ...]) -> tuple[list[list[int]], Any]:
    """Return the indices of each batch's tensors, and each tensor's index in the concatenated batches."""
    groups = collections.defaultdict[_Layout, list[int]](list)
    for index, layout in enumerate(layouts):
        groups[layout].append(index)
    batches: list[list[int]] = []
    for (shape, dtype, device), indices in groups.items():
        # A tensor needs its copy, and per block a sum, its conversion to int64 and an int64 product.
        byte_count = shape.numel() * dtype.itemsize + 24 * min(shape.numel(), _MAX_BLOCK_COUNT)
        max_byte_count = _MAX_CPU_BATCH_BYTES if device.type == "cpu" else _MAX_ACCELERATOR_BATCH_BYTES
        batch_size = max(1, max_byte_count // max(1, byte_count))
        batches += (indices[start : start + batch_size] for start in range(0, len(indices), batch_size))
    result_indices = np.argsort(np.concatenate(batches))
    return batches, sys.modules["torch"].from_numpy(result_indices).to(layouts[0][2])


def _compute_batch_checksums(tensors: Sequence[Any]) -> Any:
    """All `tensors` have one shape, dtype and device. A single contiguous tensor is not copied."""
    torch, values = sys.modules["torch"], tensors[0]
    value_count = values.numel()
    if len(tensors) > 1:
        # Unlike `stack`, `cat` creates no view per tensor. With `out`, autocast does not apply.
        values = (torch.cat if values.ndim else torch.stack)(tensors, out=values.new_empty(0))
    bits = values.reshape(len(tensors), value_count).view(getattr(torch, f"int{8 * values.element_size()}"))
    if value_count > _MAX_BLOCK_COUNT:
        block_length = 1 << (value_count // _MAX_BLOCK_COUNT).bit_length()
        tail_start = value_count // block_length * block_length
        # The sums wrap around. A wider dtype would copy the tensor.
        sums = bits[:, :tail_start].unflatten(1, (-1, block_length)).sum(2, dtype=bits.dtype)
        if tail_start < value_count:
            sums = torch.cat([sums, bits[:, tail_start:].sum(1, keepdim=True, dtype=bits.dtype)], 1)
        bits = sums
    return (bits * _get_multipliers(bits.device)[: bits.shape[1]]).sum(1)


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
