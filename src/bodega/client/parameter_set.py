"""Reads the parameters of a PyTorch optimizer. This module never imports PyTorch."""

import io
import sys
import weakref
from collections.abc import Iterable
from typing import Any

import xxhash


def list_parameters(optimizer: Any) -> list[Any]:
    """Omit frozen parameters. If all are, they are copies whose gradients the trainer assigns."""
    parameters = [parameter for group in optimizer.param_groups for parameter in group["params"]]
    return [parameter for parameter in parameters if parameter.requires_grad] or parameters


def get_local_values(tensor: Any) -> Any:
    """Return a plain tensor. An operation on a sharded one would wait for the other ranks."""
    tensor = getattr(tensor, "_local_tensor", tensor).detach()
    return tensor._values() if tensor.is_sparse else tensor


def combine_digests(tensor_digests: Iterable[bytes]) -> bytes:
    """Ignore the order, in which an optimizer's groups differ from its model."""
    return xxhash.xxh3_128_digest(b"".join(sorted(tensor_digests)))


class ParameterSet:
    """It does not keep its parameters alive."""

    def __init__(self, parameters: Iterable[Any]) -> None:
        self._references = [weakref.ref(parameter) for parameter in parameters]

    def list_all(self) -> list[Any]:
        """Return None for each parameter that has been freed."""
        return [reference() for reference in self._references]

    def list_live(self) -> list[Any]:
        return [parameter for reference in self._references if (parameter := reference()) is not None]

    def is_same(self, parameters: list[Any]) -> bool:
        return list(map(id, self.list_live())) == list(map(id, parameters))

    def overlaps(self, other: "ParameterSet") -> bool:
        return not set(map(id, self.list_live())).isdisjoint(map(id, other.list_live()))

    def compute_digest(self) -> bytes:
        return combine_digests(self.compute_tensor_digests())

    def compute_tensor_digests(self) -> list[bytes]:
        """Hash the sum of each row. That reads every weight once, and copies little from its device."""
        torch = sys.modules["torch"]
        all_sums = []
        for values in map(get_local_values, self.list_live()):
            if values.is_complex():
                values = torch.view_as_real(values)
            if values.ndim > 1:  # A sum of integers rounds no step away, and is equal on all devices.
                dtype = getattr(torch, f"int{8 * values.dtype.itemsize}")
                values = values.view(dtype).flatten(1).sum(1, dtype=dtype)
            all_sums.append(values.flatten().contiguous().view(torch.uint8))
        streams = {}
        for device in {sums.device for sums in all_sums}:
            device_sums = torch.cat([sums for sums in all_sums if sums.device == device])
            streams[device] = io.BytesIO(device_sums.cpu().numpy().data)
        return [xxhash.xxh3_128_digest(streams[sums.device].read(sums.numel())) for sums in all_sums]
