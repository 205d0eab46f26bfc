"""Reports which batches each optimizer step of a transformers.Trainer has applied."""

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
from transformers import TrainerCallback
from transformers.trainer_callback import CallbackHandler

from bodega.integrations.collation import CollatedBatch
from bodega.integrations.optimizer_step import (
    StepFlag,
    check_learning_rate,
    is_step_applied,
    read_scale,
    zero_new_gradients,
)
from bodega.integrations.running_statistics import RunningStatistics
from bodega.integrations.step_loader import StepLoader
from bodega.integrations.step_losses import StepLosses
from bodega.protocol.errors import InputError


class StepHandler(CallbackHandler):
    """Replaces the Trainer's handler, so that it runs both before and after the member's callbacks."""

    def __init__(self, handler: CallbackHandler, loader: StepLoader, scaler: Any, losses: StepLosses) -> None:
        self.__dict__.update(vars(handler))
        self._statistics = RunningStatistics(self.model)
        self.can_stop_within_step = True  # False in a further pass, which has to make progress.
        self._loader = loader
        self._scaler = scaler
        self._losses = losses
        self._step_loss = torch.zeros(())  # The sum over `_batches`.
        self._batches: list[CollatedBatch] = []  # Those that the current gradients contain.
        self._applied: Any = True

    @contextlib.contextmanager
    def train_batch(self, batch: CollatedBatch, accelerator: Any) -> Iterator[None]:
        """Surround a `training_step`, which must add the batch's gradient to those of the earlier batches."""
        run_backward, backward_count = accelerator.backward, 0
        had_gradients = bool(self._batches) and self._has_gradient_tensor()

        def count_backward(*arguments: Any, **options: Any) -> None:
            nonlocal backward_count
            if had_gradients and not self._has_gradient_tensor():
                raise InputError(
                    "training_step has cleared the gradients of earlier batches; remove zero_grad()"
                )
            run_backward(*arguments, **options)
            backward_count += 1

        if not self._batches:
            self._statistics.save_snapshot()
        with contextlib.ExitStack() as contexts:
            accelerator.backward = count_backward
            contexts.callback(delattr, accelerator, "backward")
            if batch.is_filler:
                contexts.enter_context(zero_new_gradients(self.model.parameters()))
                contexts.enter_context(self._statistics.exclude_batches())
            yield
        if not backward_count or not self._has_gradient_tensor():
            raise InputError(
                "training_step has left no gradient of its batch in the model, so records would be done "
                "without being trained; give a loss of the model's trainable parameters to "
                "self.accelerator.backward, and to leave out an item, return None from transform"
            )
        self._batches.append(batch)

    def add_batch_loss(self, loss: torch.Tensor) -> None:
        """Call it after `train_batch`. Trainer has already scaled `loss` for gradient accumulation."""
        self._step_loss = loss.detach() + (self._step_loss if len(self._batches) > 1 else 0)

    def discard_unfinished_step(self) -> None:
        if self._batches:
            self._statistics.restore_snapshot()
            self.model.zero_grad()
            self._batches = []

    def on_substep_end(self, args: Any, state: Any, control: Any, **objects: Any) -> Any:
        control, are_gradients_kept = self._call_gradient_event(
            "on_substep_end", args, state, control, **objects
        )
        if not are_gradients_kept:
            self.discard_unfinished_step()
        if not self.can_stop_within_step:
            control.should_training_stop = control.should_epoch_stop = False
        return control

    def on_pre_optimizer_step(self, args: Any, state: Any, control: Any, **objects: Any) -> Any:
        control, self._applied = self._call_gradient_event(
            "on_pre_optimizer_step", args, state, control, **objects
        )
        check_learning_rate(self.optimizer)
        if self._scaler is not None:
            self._scale = read_scale(self._scaler, args.device)
        return control

    def on_optimizer_step(self, args: Any, state: Any, control: Any, **objects: Any) -> Any:
        applied = self._applied
        if self._scaler is not None:
            applied = is_step_applied(self._scale, read_scale(self._scaler, args.device)) & applied
        self._statistics.restore_snapshot(unless=applied)
        self._loader.finish_step(self._batches, applied)
        self._losses.add_step(self._batches, self._step_loss)
        self._batches = []
        return super().on_optimizer_step(args, state, control, **objects)

    def _call_gradient_event(
        self, event: str, args: Any, *arguments: Any, **objects: Any
    ) -> tuple[Any, StepFlag]:
        """Return the callbacks' control, and a flag that is false if they have cleared the gradients."""
        methods = (getattr(callback, event) for callback in self.callbacks)
        if all(getattr(method, "__func__", None) is getattr(TrainerCallback, event) for method in methods):
            return self.call_event(event, args, *arguments, **objects), True
        had_gradient = self._has_nonzero_gradient(args.device)
        control = self.call_event(event, args, *arguments, **objects)
        return control, self._has_nonzero_gradient(args.device) | ~had_gradient

    def _has_gradient_tensor(self) -> bool:
        return any(parameter.grad is not None for parameter in self.model.parameters())

    def _has_nonzero_gradient(self, device: torch.device) -> torch.Tensor:
        gradients = (parameter.grad for parameter in self.model.parameters() if parameter.grad is not None)
        flags = [gradient.any().to(device) for gradient in gradients]
        return torch.stack(flags).any() if flags else torch.zeros((), dtype=torch.bool, device=device)
