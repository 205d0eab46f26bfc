"""Removes the batches of a skipped step from BatchNorm's statistics, which the forward pass updates."""

import weakref
from typing import TypeAlias

import torch
from torch.nn.modules.batchnorm import _BatchNorm

_Snapshot: TypeAlias = dict[str, torch.Tensor]  # The values of a layer's buffers.

_COUNTER_NAME = "num_batches_tracked"

# A loop's generator may be closed late, when its snapshot is older than the layer's weights.
_latest_snapshots: weakref.WeakKeyDictionary[torch.nn.Module, _Snapshot] = weakref.WeakKeyDictionary()


def invalidate_snapshots(model: torch.nn.Module) -> None:
    for module in model.modules():
        _latest_snapshots.pop(module, None)


class RunningStatistics:
    def __init__(self, model: torch.nn.Module | None) -> None:
        modules = () if model is None else model.modules()
        self._snapshots: dict[torch.nn.Module, _Snapshot] = {
            module: {}
            for module in modules
            if isinstance(module, _BatchNorm) and module.num_batches_tracked is not None
        }

    def save_snapshot(self) -> None:
        for layer in self._snapshots:
            self._snapshots[layer] = _latest_snapshots[layer] = {
                name: buffer.detach().clone()
                for name, buffer in layer.named_buffers()
                if not torch.nn.parameter.is_lazy(buffer)
            }

    def restore_snapshot(self) -> None:
        """Change only the layers that have counted a batch since their latest snapshot."""
        for layer, snapshot in self._snapshots.items():
            is_latest = _latest_snapshots.get(layer) is snapshot
            if is_latest and int(layer.get_buffer(_COUNTER_NAME)) > int(snapshot[_COUNTER_NAME]):
                for name, value in snapshot.items():
                    layer.get_buffer(name).data.copy_(value)
