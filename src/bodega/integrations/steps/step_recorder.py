"""Reports to a StepLoader which batches each optimizer step of a framework's own loop has applied."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

import torch

from bodega.integrations.batches.collation import CollatedBatch
from bodega.integrations.batches.step_loader import StepLoader
from bodega.integrations.parallel.distributed import AnyTask
from bodega.integrations.parallel.sharding import (
    get_compute_device,
    get_local_tensor,
    is_model_sharded,
    reshard_model,
)
from bodega.integrations.steps.continuity_check import ContinuityCheck
from bodega.integrations.steps.optimizer_step import (
    StepFlag,
    discard_scaler_step,
    finish_scaler_step,
    read_scale,
    zero_new_gradients,
)
from bodega.integrations.steps.running_statistics import RunningStatistics
from bodega.integrations.steps.step_losses import StepLosses
from bodega.protocol.errors import InputError


class StepRecorder:
    """Serves one attempt. `missing_gradient_advice` ends the error for a batch without a backward pass."""

    def __init__(
        self,
        task: AnyTask,
        model: torch.nn.Module,
        loader: StepLoader,
        scaler: Any,
        missing_gradient_advice: str,
    ) -> None:
        discard_scaler_step(scaler)
        self.losses = StepLosses()
        self._model = model
        self._is_sharded = is_model_sharded(model)
        self._parameters: list[torch.nn.Parameter] = []
        self._statistics = RunningStatistics(model)
        self._continuity_check = ContinuityCheck(task)
        self._loader = loader
        self._scaler = scaler
        self._missing_gradient_advice = missing_gradient_advice
        self._batches: list[CollatedBatch] = []  # Those that the current gradients contain.
        self._step_loss = torch.zeros(())  # The sum over `_batches`.
        self._applied: Any = True
        self._are_shards_intact: Any = True
        self._is_in_optimizer_step = False

    @contextlib.contextmanager
    def train_batch(self, batch: CollatedBatch) -> Iterator[None]:
        """Surround a batch's forward pass and its `run_backward`."""
        if not self._batches:
            self._start_step()
        self._is_filler, self._has_backward_pass = batch.is_filler, False
        with contextlib.ExitStack() as contexts:
            if batch.is_filler:
                contexts.enter_context(zero_new_gradients(self._parameters))
                contexts.enter_context(self._statistics.exclude_batches())
            yield
        if not self._has_backward_pass or not self._has_gradient_tensor():
            raise InputError(
                "training_step has left no gradient of its batch in the model, so records would be done "
                f"without being trained; {self._missing_gradient_advice}, and to leave out an item, return "
                "None from transform"
            )
        self._batches.append(batch)

    def run_backward(self, backward: Callable[..., object], loss: torch.Tensor, **options: Any) -> None:
        if self._batches and not self._has_gradient_tensor():
            raise InputError("training_step has cleared the gradients of earlier batches; remove zero_grad()")
        # FSDP2 computes the gradients of temporary parameters, which lack the hooks of `zero_new_gradients`.
        backward(loss * 0 if self._is_filler else loss, **options)
        self._has_backward_pass = True

    def add_batch_loss(self, loss: torch.Tensor) -> None:
        """Call it after `train_batch`, with the loss as scaled for gradient accumulation."""
        loss = torch.zeros_like(loss) if self._is_filler else loss.detach()
        self._loader.propagate_nonfinite_loss(loss, self._parameters)
        self._step_loss = loss + (self._step_loss if len(self._batches) > 1 else 0)

    @contextlib.contextmanager
    def watch_gradients(self, is_step_complete: bool) -> Iterator[None]:
        """Surround callbacks that may clear the gradients, which leaves the step's batches so far untrained.

        Unless `is_step_complete`, this reads the device, because the result may differ between the ranks.
        """
        had_gradient = self._has_nonzero_gradient()
        yield
        are_gradients_kept = self._has_nonzero_gradient() | ~had_gradient
        if self._is_sharded:
            self._are_shards_intact = are_gradients_kept & self._are_shards_intact
        elif is_step_complete:
            self._applied = are_gradients_kept & self._applied
        elif not are_gradients_kept:
            self.discard_unfinished_step()

    def finish_optimizer_step(self) -> None:
        """Call it before a member's code can run after the optimizer's step. `finish_step` implies it."""
        if self._is_in_optimizer_step:
            self._continuity_check.finish_step()
        self._is_in_optimizer_step = False

    def finish_step(self) -> None:
        """Call it after the optimizer's step and the GradScaler's update."""
        self.finish_optimizer_step()
        applied: StepFlag = self._applied
        if self._scaler is not None:
            applied = finish_scaler_step(self._scaler, self._scale) & applied
        self._statistics.restore_snapshot(unless=applied)
        self._loader.finish_step(self._batches, applied)
        self.losses.add_step(self._batches, self._step_loss)
        self._batches = []

    def discard_unfinished_step(self) -> None:
        if self._batches:
            self._statistics.restore_snapshot()
            self._clear_gradients()
            self._batches = []

    def check_shards(self) -> None:
        """A shard's gradient has all ranks' batches, so clearing it on one rank removes a part of each."""
        if not self._are_shards_intact:
            raise InputError(
                "a callback has cleared the gradients of an FSDP2 model, so records may be partly trained; "
                "to leave out an item, return None from transform"
            )

    def check_continuity(self) -> None:
        """Call it on every rank after the framework's last callback."""
        self._continuity_check.check_history()

    def start_optimizer_step(self) -> None:
        self._continuity_check.start_step()
        self._is_in_optimizer_step = True
        if self._scaler is not None:
            self._scale = read_scale(self._scaler, self._device)

    @property
    def _device(self) -> torch.device:
        return get_compute_device(self._model)

    def _start_step(self) -> None:
        if not self._parameters:  # The framework may replace them until its first batch.
            reshard_model(self._model)
            self._parameters = list(self._model.parameters())
        if self._is_sharded:  # `model.zero_grad()` misses the shards after an evaluation's forward pass.
            self._clear_gradients()
        self._statistics.save_snapshot()
        self._continuity_check.start_batches(self._parameters)
        self._applied = True

    def _clear_gradients(self) -> None:
        for parameter in self._parameters:
            parameter.grad = None

    def _has_gradient_tensor(self) -> bool:
        return any(parameter.grad is not None for parameter in self._parameters)

    def _has_nonzero_gradient(self) -> torch.Tensor:
        gradients = (parameter.grad for parameter in self._parameters if parameter.grad is not None)
        device = self._device
        flags = [get_local_tensor(gradient).any().to(device) for gradient in gradients]
        return torch.stack(flags).any() if flags else torch.zeros((), dtype=torch.bool, device=device)
