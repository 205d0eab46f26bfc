"""Checksums and samples of tensors. They stay on their device. This module never imports PyTorch."""

import collections
import functools
import operator
import sys
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from bodega.protocol.errors import InputError, InvariantError

_MAX_BLOCK_COUNT = 4096  # Per tensor. Each block's sum has its own multiplier, so positions matter.
_MAX_BATCH_BYTES = 2**25  # On an accelerator, of a batch's copy, and of its blocks' sums and products.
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
    """Tensors of one dtype, and on an accelerator of one shape, share their calls.

    A tensor's results do not depend on the others. An empty one has no sample (journal/batched-checksums.md).
    """
    torch = sys.modules["torch"]
    if not tensors:
        return Scan(torch.zeros(0, dtype=torch.int64), torch.zeros(0, sample_length))
    if are_on_host(tensors) and len(set(map(operator.attrgetter("dtype"), tensors))) == 1:
        scan = _scan_on_host(tensors, sample_length, needs_checksums)
        return Scan(
            scan.checksums if needs_checksums else None,
            _convert_samples(scan.samples) if sample_length else None,
        )
    batches, result_indices = _plan_batches(
        tuple(map(operator.attrgetter("shape", "dtype", "device"), tensors))
    )
    checksums, samples, device = [], [], result_indices.device
    with torch.no_grad():
        for batch in batches:
            part = [tensors[index] for index in batch]
            scan_batch = _scan_on_host if are_on_host(part[:1]) else _scan_on_device
            scan = scan_batch(part, sample_length, needs_checksums)
            if needs_checksums:
                checksums.append(scan.checksums.to(device))
            if sample_length:
                samples.append(_convert_samples(scan.samples).to(device))
        return Scan(*(torch.cat(parts)[result_indices] if parts else None for parts in (checksums, samples)))


def are_on_host(tensors: Sequence[Any]) -> bool:
    return all(map(operator.attrgetter("is_cpu"), tensors))


def _convert_samples(samples: Any) -> Any:
    samples = samples.real + samples.imag if samples.is_complex() else samples
    return samples if samples.itemsize >= 4 else samples.float()


def _scan_on_host(tensors: Sequence[Any], sample_length: int, needs_checksums: bool) -> Scan:
    from bodega.client.training.checksum_kernel import scan_memory  # A client without PyTorch never needs it.

    torch, dtype = sys.modules["torch"], tensors[0].dtype
    tensors = list(map(torch.Tensor.contiguous, tensors))
    addresses, value_counts, offsets = (
        np.fromiter(map(method, tensors), np.int64, len(tensors))
        for method in (torch.Tensor.data_ptr, torch.Tensor.numel, torch.Tensor.storage_offset)
    )
    if ((addresses <= offsets * dtype.itemsize) & (value_counts > 0)).any():
        raise InputError("the memory of a parameter has been freed, as FSDP1 does; that is not supported")
    if sample_length and not value_counts.all():
        raise InvariantError(f"{sample_length=} for an empty tensor")
    checksums = np.empty(len(tensors) * needs_checksums, np.int64)
    samples = np.empty((len(tensors), sample_length), f"int{8 * dtype.itemsize}")
    scan_memory(addresses, value_counts, _create_multipliers(), _SAMPLE_STRIDE, checksums, samples)
    return Scan(torch.from_numpy(checksums), torch.from_numpy(samples).view(dtype) if sample_length else None)


def _scan_on_device(tensors: Sequence[Any], sample_length: int, needs_checksums: bool) -> Scan:
    """A large tensor needs one call for its blocks' sums and one for its sample. The rest is shared."""
    first, block_sums, samples = tensors[0], [], []
    copy_count = max(1, _MAX_BATCH_BYTES // max(1, first.nbytes))
    for start in range(0, len(tensors), copy_count):
        rows = _stack_rows(tensors[start : start + copy_count])
        if needs_checksums:
            block_sums.append(_sum_blocks(rows))
        if sample_length:
            samples.append(
                rows.index_select(1, _get_sample_indices(first.numel(), sample_length, first.device))
            )
        del rows  # Otherwise two copies would exist at once.
    checksums = None
    if needs_checksums:
        sums = _concatenate_rows(block_sums)
        checksums = (sums * _get_multipliers(first.device)[: sums.shape[1]]).sum(1)
    return Scan(checksums, _concatenate_rows(samples) if samples else None)


def _concatenate_rows(parts: list[Any]) -> Any:
    return parts[0] if len(parts) == 1 else sys.modules["torch"].cat(parts, out=parts[0].new_empty(0))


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
    for (shape, _, _), indices in groups.items():
        # A block needs its sum, the sum's conversion to int64 and an int64 product.
        byte_count = 24 * min(shape.numel(), _MAX_BLOCK_COUNT)
        batch_size = max(1, _MAX_BATCH_BYTES // max(1, byte_count))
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


def _sum_blocks(rows: Any) -> Any:
    torch, value_count = sys.modules["torch"], rows.shape[1]
    bits = rows.view(getattr(torch, f"int{8 * rows.element_size()}"))
    if value_count > _MAX_BLOCK_COUNT:
        block_length = 1 << (value_count // _MAX_BLOCK_COUNT).bit_length()
        tail_start = value_count // block_length * block_length
        # The sums wrap around. A wider dtype would copy the tensor.
        sums = bits[:, :tail_start].unflatten(1, (-1, block_length)).sum(2, dtype=bits.dtype)
        if tail_start < value_count:
            sums = torch.cat([sums, bits[:, tail_start:].sum(1, keepdim=True, dtype=bits.dtype)], 1)
        return sums
    return bits


@functools.cache
def _get_multipliers(device: Any) -> Any:
    return sys.modules["torch"].from_numpy(_create_multipliers()).to(device)


@functools.cache
def _create_multipliers() -> Any:
    return np.random.default_rng(0).integers(2**62, size=_MAX_BLOCK_COUNT) | 1
