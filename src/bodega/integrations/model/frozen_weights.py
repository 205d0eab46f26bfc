"""Notices a change to the tensors that members do not exchange, after they have matched the run's hashes.

See journal/device-overhead.md.
"""

from typing import NamedTuple

import torch
import xxhash

from bodega.client.training.checksums import compute_checksums, has_checksum
from bodega.integrations.model.model_tensors import NamedTensors, hash_tensors, is_buffer
from bodega.integrations.parallel.sharding import get_local_tensor, is_sharded
from bodega.protocol.errors import InputError

# Relative to the largest norm of a row. Merging an adapter and unmerging it leaves rounding errors.
_MIN_TOLERANCE = 1e-4
_TOLERANCE_IN_EPSILONS = 4
_CHUNK_ROW_COUNT = 1024  # Bounds the memory of the conversion to F32.
_MAX_SAMPLE_LENGTH = 2**18  # Values per row or column. A longer one is read with a stride.


class _Signature(NamedTuple):
    """A write through `.data`, as when PEFT merges an adapter, shows only in the last two."""

    tensor_id: int
    address: int
    version: int
    sample_hash: int
    checksum: int | None


class FrozenWeights:
    """Has a hash of each buffer or quantized tensor, and one random projection per row of the others.

    A tensor is compared with those, which is slow, only if its signature has changed.
    """

    def __init__(self, tensors: NamedTensors) -> None:
        self._signatures = _compute_signatures(tensors)
        self._hashes = {
            name: hash_tensors({"": value}, get_local_tensor)
            for name, value in tensors.items()
            if _is_exact(value)
        }
        self._projections = {
            name: _project_rows(tensors[name]) for name in tensors.keys() - self._hashes.keys()
        }

    def check_unchanged(self, tensors: NamedTensors) -> None:
        signatures = _compute_signatures(
            {name: tensors[name] for name in self._signatures if name in tensors}
        )
        for name in [*self._hashes, *sorted(self._projections)]:
            if name in tensors and (
                signatures[name] == self._signatures[name] or self._is_unchanged(name, tensors[name])
            ):
                self._signatures[name] = signatures[name]
                continue
            if name in tensors and is_buffer(tensors[name]):
                raise InputError(
                    f"training has changed the buffer {name!r}, which the run's model does not have; keep "
                    "its module in evaluation mode, or have the operator start a run that exchanges it"
                )
            raise InputError(
                f"the frozen tensor {name!r} no longer matches the run's; unmerge an adapter before "
                "load_weights and submit_weights, or load the base model again"
            )

    def _is_unchanged(self, name: str, tensor: torch.Tensor) -> bool:
        if _is_exact(tensor) or name not in self._projections:
            return hash_tensors({"": tensor}, get_local_tensor) == self._hashes.get(name)
        (expected, tolerance), (projection, _) = self._projections[name], _project_rows(tensor)
        return projection.shape == expected.shape and torch.allclose(
            projection, expected, rtol=0, atol=tolerance, equal_nan=True
        )


def _compute_signatures(tensors: NamedTensors) -> dict[str, _Signature]:
    """This reads each device twice."""
    groups: dict[torch.device, NamedTensors] = {}
    for name, tensor in tensors.items():
        groups.setdefault(tensor.device, {})[name] = get_local_tensor(tensor).detach()
    signatures = {}
    for group in groups.values():
        names = [name for name, values in group.items() if has_checksum(values)]
        checksums = dict(zip(names, compute_checksums(map(group.get, names)).tolist(), strict=True))
        samples = list(map(_sample_bytes, group.values()))
        for name, sample in zip(group, torch.cat(samples).cpu().split(list(map(len, samples))), strict=True):
            tensor = tensors[name]
            version = 0 if tensor.is_inference() else tensor._version
            sample_hash = xxhash.xxh3_64_intdigest(sample.numpy().data)
            signatures[name] = _Signature(
                id(tensor), group[name].data_ptr(), version, sample_hash, checksums.get(name)
            )
    return signatures


def _sample_bytes(tensor: torch.Tensor) -> torch.Tensor:
    """Return the middle row and column.

    A checksum misses a permutation within a block, and for 8-bit values one change of a block in 256.
    """
    is_matrix = tensor.ndim > 1 and tensor.numel() > 0
    parts = [tensor.select(axis, tensor.shape[axis] // 2) for axis in (0, 1)] if is_matrix else [tensor]
    values = torch.cat([part.reshape(-1)[:: 1 + part.numel() // _MAX_SAMPLE_LENGTH] for part in parts])
    return values.view(torch.uint8)


def _is_exact(tensor: torch.Tensor) -> bool:
    is_plain = type(tensor) is torch.nn.Parameter or is_sharded(tensor)
    return not (
        is_plain and tensor.is_floating_point() and tensor.itemsize > 1 and get_local_tensor(tensor).numel()
    )


def _project_rows(tensor: torch.Tensor) -> tuple[torch.Tensor, float]:
    """Return the projections and their tolerance. A matrix product's precision would depend on autocast."""
    tensor = get_local_tensor(tensor)
    rows = tensor.detach().reshape(len(tensor) if tensor.ndim else 1, -1)
    generator = torch.Generator().manual_seed(0)
    direction = torch.randn(rows.shape[1], generator=generator, dtype=torch.float32, device="cpu").to(
        rows.device
    )
    projections, norms = [], []
    for chunk in map(torch.Tensor.float, rows.split(_CHUNK_ROW_COUNT)):
        projections.append((chunk * direction).sum(1))
        norms.append(chunk.norm(dim=1))
    tolerance = max(_MIN_TOLERANCE, _TOLERANCE_IN_EPSILONS * torch.finfo(tensor.dtype).eps)
    return torch.cat(projections).cpu(), tolerance * float(torch.cat(norms).nan_to_num(posinf=0).max())
