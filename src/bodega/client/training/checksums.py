"""Checksums and samples of tensors. They stay on their device. This module never imports PyTorch."""

import collections
import functools
import sys
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np

_MAX_BLOCK_COUNT = 4096  # Per tensor. Each block's sum has its own multiplier, so positions matter.
# The temporary memory of one batch. A CPU gains from its cache, and an accelerator from fewer launches.
_MAX_CPU_BATCH_BYTES = 2**21
_MAX_ACCELERATOR_BATCH_BYTES = 2**25
_SAMPLE_STRIDE = 2_654_435_761  # A prime, so the sample of a matrix has all rows and columns.

_Layout: TypeAlias = tuple[Any, Any, Any]  # A tensor's shape, dtype and device.


class Scan(NamedTuple):
    """Each has one row per tensor, on the device of the first, or is None if it was not requested."""

    checksums: Any
    samples: Any  # In F32, or in F64 if a tensor has that dtype.


def has_checksum(tensor: Any) -> bool:
    torch = sys.modules["torch"]
    return (
        type(tensor) in (torch.Tensor, torch.nn.Parameter)
        and tensor.layout == torch.strided
        and tensor.element_size() <= 8
        and not tensor.is_meta
    )


def compute_checksums(tensors: Iterable[Any]) -> Any:
    """Return one int64 per tensor. Each must satisfy `has_checksum`."""
    return scan_tensors(list(tensors), sample_length=0).checksums


def list_sample_indices(value_count: int, sample_length: int) -> Any:
    """Return the flat indices of a tensor's sample. A shorter tensor's values are repeated."""
    return np.arange(sample_length) * _SAMPLE_STRIDE % value_count


def scan_tensors(tensors: Sequence[Any], sample_length: int, needs_checksums: bool = True) -> Scan:
    """Small tensors of one shape, dtype and device share their operator calls (journal/batched-checksums.md).

    A tensor's results do not depend on the other tensors. An empty tensor has no sample.
    """
    torch = sys.modules["torch"]
    if not tensors:
        return Scan(torch.zeros(0, dtype=torch.int64), torch.zeros(0, sample_length))
    batches, result_indices = _plan_batches(
        tuple((tensor.shape, tensor.dtype, tensor.device) for tensor in tensors)
    )
    checksums, samples, device = [], [], result_indices.device
    with torch.no_grad():
        for batch in batches:
            rows = _stack_rows([tensors[index] for index in batch])
            if needs_checksums:
                checksums.append(_compute_row_checksums(rows).to(device))
            if sample_length:
                sample = rows.index_select(1, _get_sample_indices(rows.shape[1], sample_length, rows.device))
                sample = sample.real + sample.imag if sample.is_complex() else sample
                samples.append(sample.to(device, None if sample.itemsize >= 4 else torch.float32))
        return Scan(*(torch.cat(parts)[result_indices] if parts else None for parts in (checksums, samples)))


@functools.lru_cache(maxsize=1024)  # Copying the indices to a device synchronizes with it.
def _get_sample_indices(value_count: int, sample_length: int, device: Any) -> Any:
    return sys.modules["torch"].from_numpy(list_sample_indices(value_count, sample_length)).to(device)


@functools.lru_cache(maxsize=64)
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


def _stack_rows(tensors: Sequence[Any]) -> Any:
    """All `tensors` have one shape, dtype and device. A single contiguous tensor is not copied."""
    torch, values = sys.modules["torch"], tensors[0]
    if len(tensors) > 1:
        # Unlike `stack`, `cat` creates no view per tensor. With `out`, autocast does not apply.
        values = (torch.cat if values.ndim else torch.stack)(tensors, out=values.new_empty(0))
    return values.reshape(len(tensors), tensors[0].numel())


def _compute_row_checksums(rows: Any) -> Any:
    torch, value_count = sys.modules["torch"], rows.shape[1]
    bits = rows.view(getattr(torch, f"int{8 * rows.element_size()}"))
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
