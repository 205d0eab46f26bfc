"""Removes untrained batches from normalization layers' running statistics, which the forward pass updates."""

import contextlib
from collections.abc import Iterator

import torch

from bodega.integrations.steps.optimizer_step import StepFlag

_STATISTIC_NAMES = {"running_mean", "running_var", "num_batches_tracked"}


class RunningStatistics:
    """Covers all buffers of the layers that have one named like BatchNorm's. No method reads the device."""

    def __init__(self, model: torch.nn.Module | None) -> None:
        self._layers = [
            module
            for module in (() if model is None else model.modules())
            if any(name in _STATISTIC_NAMES and value is not None for name, value in module._buffers.items())
        ]
        self._snapshot: dict[tuple[int, str], torch.Tensor] = {}

    def __bool__(self) -> bool:
        return bool(self._layers)

    def save_snapshot(self) -> None:
        self._snapshot = self._copy_buffers()

    def restore_snapshot(self, unless: StepFlag = False) -> None:
        self._restore_buffers(self._snapshot, unless)

    @contextlib.contextmanager
    def exclude_batches(self) -> Iterator[None]:
        """Forward passes in this context leave no trace. Run their backward passes inside it too."""
        snapshot = self._copy_buffers()
        try:
            yield
        finally:
            self._restore_buffers(snapshot, unless=False)

    def _list_buffers(self) -> dict[tuple[int, str], torch.Tensor]:
        return {
            (layer_number, name): buffer
            for layer_number, layer in enumerate(self._layers)
            for name, buffer in layer.named_buffers()
            if not torch.nn.parameter.is_lazy(buffer)
        }

    def _copy_buffers(self) -> dict[tuple[int, str], torch.Tensor]:
        return {key: buffer.detach().clone() for key, buffer in self._list_buffers().items()}

    def _restore_buffers(self, snapshot: dict[tuple[int, str], torch.Tensor], unless: StepFlag) -> None:
        if unless is True:
            return
        buffers = self._list_buffers()
        for key, saved in snapshot.items():
            values = buffers[key].data
            values.copy_(saved if unless is False else torch.where(unless.to(values.device), values, saved))
