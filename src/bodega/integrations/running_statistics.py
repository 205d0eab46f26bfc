"""Removes the batches of a skipped step from BatchNorm's statistics, which the forward pass updates."""

import operator

import torch
from torch.nn.modules.batchnorm import _BatchNorm

_COUNTER_NAME = "num_batches_tracked"


class RunningStatistics:
    def __init__(self, model: torch.nn.Module | None) -> None:
        self._snapshots: dict[torch.nn.Module, dict[str, torch.Tensor]] = {
            module: {}
            for module in (() if model is None else model.modules())
            if _is_batch_norm(module) and getattr(module, _COUNTER_NAME, None) is not None
        }

    def save_snapshot(self) -> None:
        for layer in self._snapshots:
            self._snapshots[layer] = {
                name: buffer.detach().clone()
                for name, buffer in layer.named_buffers()
                if not torch.nn.parameter.is_lazy(buffer)
            }

    def restore_snapshot(self) -> None:
        """Change only the layers that have counted a batch since `save_snapshot`."""
        for layer, snapshot in self._snapshots.items():
            if int(getattr(layer, _COUNTER_NAME)) > int(snapshot[_COUNTER_NAME]):
                for name, value in snapshot.items():
                    # A scripted layer has no `get_buffer`, and a child module's buffer has a dotted name.
                    operator.attrgetter(name)(layer).data.copy_(value)


def _is_batch_norm(module: torch.nn.Module) -> bool:
    if isinstance(module, torch.jit.ScriptModule):  # It keeps only the name of its class.
        return "BatchNorm" in getattr(module, "original_name", "")
    return isinstance(module, _BatchNorm)
