"""Connects the `optimizer.step()` of a member's own loop to the batches of its iteration."""

import contextlib
import itertools
import weakref
from collections.abc import Iterator
from typing import Any

import torch

from bodega.integrations.batches.collation import CollatedBatch
from bodega.integrations.batches.step_loader import StepLoader
from bodega.integrations.model.task_account import get_account, get_records
from bodega.integrations.own_loop.backward_monitor import GradientHooks
from bodega.integrations.own_loop.iteration import Iteration, StepBatches
from bodega.integrations.parallel.distributed import AnyTask, as_distributed_task
from bodega.integrations.parallel.wrappers import find_accelerator, remove_previous_optimizers
from bodega.integrations.steps.learning_rate import follow_schedule
from bodega.integrations.steps.optimizer_step import (
    ScalerObserver,
    StepFlag,
    check_learning_rate,
    find_calling_scaler,
    finish_scaler_step,
    get_min_scale,
    has_learning_rate,
    list_optimizer_parameters,
    propagate_scaled_loss,
    read_scale,
    zero_new_gradients,
)
from bodega.integrations.steps.overflows import OverflowGuard
from bodega.integrations.steps.running_statistics import RunningStatistics
from bodega.protocol.errors import InputError

_ZEROED_MESSAGE = (
    "the gradients of a backward pass were all set to 0 before optimizer.step(), so records would be done "
    "without being trained. Skip such a step; if every batch was repeated afterwards, call "
    "batches.mark_trained() before it"
)

_LATE_PASS_MESSAGE = (
    "a gradient was computed after optimizer.step(), so the step may lack rows of its batches. If it has all "
    "of them, call batches.mark_trained() before it"
)

_READ_AHEAD_MESSAGE = """\
an earlier iteration of iter_steps had no backward pass. If iter_steps is read ahead, this step would count \
for the wrong records: iterate over it directly, and prefetch with num_workers and pin_memory. If the loop \
skips batches on purpose, say so in their iteration:
    batches.mark_untrained()
    continue"""


_LOW_SCALE_MESSAGE = (
    "the GradScaler has lowered its scale below 1 before this loop. Gradients may underflow to 0 at "
    "that scale, so records would be done without being trained; leave out the records whose loss is not "
    "finite, or create the GradScaler with a lower init_scale"
)

_INTERLEAVED_MESSAGE = (
    "a loop over iter_steps went on after a later loop had taken its optimizer, so a step may have trained "
    "batches of both; run the loops one after the other"
)

# By model, the member's GradScaler. It is known from its first step, and outlives a task.
_scalers: weakref.WeakKeyDictionary[torch.nn.Module, weakref.ref[Any]] = weakref.WeakKeyDictionary()


class _StepHooks:
    """They are never removed, so that a step outside a loop, or in a later task, is refused."""

    def __init__(self, tracker: "StepTracker", task: AnyTask, optimizer: torch.optim.Optimizer) -> None:
        self.tracker = tracker  # Of the optimizer's latest loop.
        optimizer.register_step_pre_hook(lambda *call: self.tracker._start_step(*call))
        follow_schedule(task, optimizer)  # Between the hooks that may raise.
        optimizer.register_step_post_hook(lambda *call: self.tracker._finish_step(*call))
        if not getattr(optimizer, "_step_supports_amp_scaling", False):
            vars(optimizer)["_step_supports_amp_scaling"] = ScalerObserver(
                lambda: self.tracker._register_scaler()
            )


class StepTracker:
    """Serves one loop over `iter_steps`."""

    def __init__(
        self, task: AnyTask, loader: StepLoader, optimizer: torch.optim.Optimizer, allow_rising_loss: bool
    ) -> None:
        self._allow_rising_loss = allow_rising_loss
        self._task = as_distributed_task(task)
        self._loader = loader
        self._account = get_account(task)
        self._attempt_number = self._account.attempt_number
        self._accelerator = find_accelerator(optimizer)
        if self._accelerator is not None:
            remove_previous_optimizers(self._accelerator, optimizer)
        # Accelerate's wrapper has no hooks, and calls the step of the optimizer that it wraps.
        while isinstance(wrapped := getattr(optimizer, "optimizer", None), torch.optim.Optimizer):
            optimizer = wrapped
        self._get_optimizer: Any = weakref.ref(optimizer)  # Its hooks refer to this tracker.
        model = self._account.find_model(list_optimizer_parameters(optimizer))
        self._statistics = RunningStatistics(model)
        self._get_loaded_model: Any = (lambda: None) if model is None else weakref.ref(model)
        self.get_scaler: Any = lambda: None
        if model is not None:
            self.get_scaler = _scalers.get(model, self.get_scaler)
        self._initial_scale: torch.Tensor | None = None  # Of the current iteration.
        self._is_replaced = False
        self.overflows = OverflowGuard(loader, lambda: self.get_scaler())
        # The separate steps of suspects have used up the loop's schedule, so a later task gets the rest.
        self.has_ended_schedule = False
        self._get_model = self._account.find_model_wrapper(list_optimizer_parameters(optimizer))
        if self._get_model() is None:
            self._account.watch_parameters(list_optimizer_parameters(optimizer))
        self._iteration: Iteration | None = None
        self._iteration_resources = contextlib.ExitStack()
        self._gradient_hooks = GradientHooks()
        self._step_depth = 0  # An optimizer may call the `step` of its base class.
        self._has_unexplained_iteration = False  # One ended with neither a backward pass nor a statement.
        self._error_flags: dict[str, StepFlag] = {}  # By message. They are on a device until the loop ends.
        if (hooks := vars(optimizer).get("_bodega_step_hooks")) is None:
            vars(optimizer)["_bodega_step_hooks"] = _StepHooks(self, task, optimizer)
        elif hooks.tracker._account is self._account and hooks.tracker._is_attempt_open():
            hooks.tracker._finish_loop()  # After `break`, its generator may still be open.
            hooks.tracker._is_replaced, hooks.tracker = True, self

    @contextlib.contextmanager
    def track_loop(self) -> Iterator[None]:
        """After `break`, a variable may keep the loop's generator open, so a submission also finishes it."""
        self._has_exited = False
        try:
            yield
        except GeneratorExit:
            with contextlib.suppress(InputError):  # The attempt is abandoned, so the submission raises it.
                self._finish_loop()
            raise
        finally:
            self._has_exited = True
            self._finalize_loop()

    def _finalize_loop(self, keeps_iteration: bool = False) -> None:
        """The next iteration registers it again. An exception can skip the loop's exit."""
        may_continue = keeps_iteration and not self._has_exited
        self._finish_loop(may_continue)
        if not may_continue and self._finalize_loop in self._account.loop_finalizers:
            self._account.loop_finalizers.remove(self._finalize_loop)

    def start_iteration(self, batches: list[CollatedBatch]) -> StepBatches:
        """Clear the gradients, and allow one optimizer step on `batches`."""
        if self._finalize_loop not in self._account.loop_finalizers:
            self._account.loop_finalizers.append(self._finalize_loop)
        optimizer, resources = self._get_optimizer(), self._iteration_resources
        optimizer.zero_grad()
        self._statistics.save_snapshot()
        self._account.start_batch()
        parameters = list_optimizer_parameters(optimizer)
        self._initial_scale = (
            None if self.get_scaler() is None else read_scale(self.get_scaler(), parameters[0].device)
        )
        self._iteration = iteration = Iteration(batches, parameters, self._gradient_hooks)
        resources.callback(iteration.close)
        if (model := self._get_model()) is not None:
            resources.enter_context(iteration.inputs.observe_model(model))
        if batches[0].is_filler:
            resources.enter_context(zero_new_gradients(parameters))
        if self._loader.is_separate_step and (scaler := self.get_scaler()) is not None:
            resources.enter_context(propagate_scaled_loss(scaler, parameters))
        if self._accelerator is not None:
            resources.enter_context(_AccelerateLoader(self._accelerator, iteration).activate())
        return StepBatches((batch.data for batch in batches), iteration)

    def finish_iteration(self) -> None:
        """Call this on every rank when the loop asks for its next batches."""
        iteration = self._iteration
        if self._is_replaced:
            self._abandon_attempt(_INTERLEAVED_MESSAGE)
            raise InputError(_INTERLEAVED_MESSAGE)
        if self._step_depth:
            self._finish_loop()
            raise InputError("an exception interrupted optimizer.step(); start again with load_weights")
        if iteration is not None and iteration.has_unexplained_late_pass:
            raise InputError(_LATE_PASS_MESSAGE)
        if iteration is not None and not iteration.is_finished:
            has_backward = iteration.monitor.pass_count or iteration.monitor.has_gradient()
            self._has_unexplained_iteration |= not has_backward and bool(iteration.list_trained_positions())
            self._loader.finish_step([], applied=False)
        self._finish_scaler_step()
        self._close_iteration()

    def _finish_scaler_step(self) -> None:
        """Keep the scale at its minimum or above. The loader reads a fused step's flag on a device itself."""
        scaler, iteration = self.get_scaler(), self._iteration
        if scaler is None or iteration is None or self._initial_scale is None:
            return
        applied = _read_host_flag(finish_scaler_step(scaler, self._initial_scale))
        if applied is False or not (iteration.is_finished or applied):
            self._loader.record_overflow(
                [iteration.batches[position] for position in iteration.list_trained_positions()]
            )

    def _register_scaler(self) -> None:
        """An unknown GradScaler may have skipped any number of steps."""
        if (scaler := find_calling_scaler()) is None or scaler is self.get_scaler():
            return
        scale = read_scale(scaler, scaler._scale.device)
        self._check_error_flag(scale < get_min_scale(scaler), _LOW_SCALE_MESSAGE)
        self.get_scaler, self._initial_scale = weakref.ref(scaler), scale
        self._loader.has_new_scaler = True
        if (model := self._get_loaded_model()) is not None:
            _scalers[model] = self.get_scaler

    def _is_attempt_open(self) -> bool:
        is_sealed = self._task.local_task is not None and get_records(self._task.local_task).is_sealed
        return not is_sealed and self._attempt_number == self._account.attempt_number

    def _close_iteration(self) -> None:
        if self._iteration is not None and self._is_attempt_open():
            if not self._iteration.is_finished:
                self._statistics.restore_snapshot()
            elif self._iteration.has_unexplained_late_pass:
                self._abandon_attempt(_LATE_PASS_MESSAGE)
        self._iteration = None
        self._iteration_resources.close()

    def _finish_loop(self, keeps_iteration: bool = False) -> None:
        """Read the flags on the device. It makes no exchange, since only one rank may have left its loop.

        With `keeps_iteration`, an iteration that has not had its step may still take it.
        """
        if not (keeps_iteration and self._iteration and not self._iteration.is_finished):
            is_left = self._iteration and not keeps_iteration and self._is_attempt_open()
            if is_left and self._task.ranks.count == 1:
                self._finish_scaler_step()
            self._close_iteration()
            self._gradient_hooks.remove_hooks()
        if not self._is_attempt_open():
            return
        if self._step_depth:
            self._abandon_attempt("an exception interrupted an optimizer step")
        error_flags, self._error_flags = self._error_flags, {}
        for message, flag in error_flags.items():
            if flag:
                self._abandon_attempt(message)
                raise InputError(message)
        self._loader.read_step_flags()
        with contextlib.suppress(InputError):  # A newer dataset has replaced the loop's.
            self.overflows.save_failures()

    def _abandon_attempt(self, reason: str) -> None:
        if self._task.local_task is not None:
            self._task.local_task.abandon_attempt(reason)

    def _start_step(
        self, optimizer: torch.optim.Optimizer, arguments: tuple[Any, ...], options: dict[str, Any]
    ) -> tuple[tuple[Any, ...], dict[str, Any]]:
        if (iteration := self._iteration) is None or iteration.is_finished or not self._is_attempt_open():
            raise InputError(
                f"optimizer.step() was called outside a step of task {self._task.update_id}; call it at most "
                "once per iteration of iter_steps, and create a new optimizer for each task and load_weights"
            )
        if self._step_depth:
            self._step_depth += 1
            return arguments, options
        if self._has_unexplained_iteration:
            raise InputError(_READ_AHEAD_MESSAGE)
        self.has_ended_schedule = bool(self._loader.suspect_ids) and not has_learning_rate(optimizer)
        if not self.has_ended_schedule or self._loader.dataset.list_required_indexes():
            check_learning_rate(optimizer)
        self._register_scaler()
        closure = options.get("closure") or next(filter(callable, arguments[1:2]), None)

        call_numbers = itertools.count()

        def run_closure() -> Any:
            loss = closure()  # type: ignore[misc]
            if next(call_numbers) == 0:  # L-BFGS calls it again, and each call discards the last gradients.
                self._check_gradients(iteration)
            return loss

        if closure is None:
            self._check_gradients(iteration)
        elif "closure" in options:
            options = options | {"closure": run_closure}
        else:
            arguments = (arguments[0], run_closure, *arguments[2:])
        self._account.record_step(list_optimizer_parameters(optimizer))
        self._step_depth = 1
        return arguments, options

    def _check_gradients(self, iteration: Iteration) -> None:
        iteration.check_backward_passes()
        iteration.check_row_count()
        was_zeroed = False if iteration.is_marked_trained else iteration.monitor.compute_zeroed_flag()
        self._check_error_flag(was_zeroed, _ZEROED_MESSAGE)
        self._record_loss(iteration)

    def _check_error_flag(self, flag: StepFlag, message: str) -> None:
        """Raise InputError if `flag` is true: now, or when the loop ends if it is on an accelerator."""
        if (flag := _read_host_flag(flag)) is True:
            raise InputError(message)
        self._error_flags[message] = self._error_flags.get(message, False) | flag

    def _record_loss(self, iteration: Iteration) -> None:
        """The loss is unknown if the model returns none, or if a call may be of an untrained batch."""
        losses = iteration.inputs.losses
        is_known = losses and len(iteration.list_trained_positions()) == len(iteration.batches)
        batches, loss = (iteration.batches, iteration.inputs.compute_step_loss()) if is_known else ([], None)
        step_losses = self._account.step_losses[self._attempt_number]
        step_losses.allow_rising_loss |= self._allow_rising_loss
        step_losses.add_step(batches, loss)

    def _finish_step(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
        if self._step_depth == 1 and (iteration := self._iteration) is not None:
            # GradScaler calls a fused optimizer even after an overflow, and passes it this flag.
            found_inf = getattr(optimizer, "found_inf", None)
            applied = True if found_inf is None else _read_host_flag(found_inf == 0)
            batches = [iteration.batches[position] for position in iteration.list_trained_positions()]
            batches = [] if self.has_ended_schedule else batches
            is_whole = bool(batches) and not iteration.untrained_positions
            self._statistics.restore_snapshot(unless=applied if is_whole else False)
            self._loader.finish_step(batches, applied)
            iteration.is_finished = True
        self._step_depth -= 1  # Last, so that an exception above abandons the attempt.


def _read_host_flag(flag: StepFlag) -> StepFlag:
    """Return a flag in host memory as a bool. One on an accelerator stays there until the loop ends."""
    return bool(flag) if getattr(flag, "is_cpu", True) else flag


class _AccelerateLoader:
    """Accelerate's `accumulate` counts batches across iterations and tasks, and steps early only at the end
    of its data loader. So each iteration acts as a data loader, which keeps the two counts aligned.
    """

    remainder = -1  # No batch is padded.

    def __init__(self, accelerator: Any, iteration: Iteration) -> None:
        self._accelerator = accelerator
        self._iteration = iteration

    @property
    def end_of_dataloader(self) -> bool:
        position = self._iteration.current_position
        if position is None:
            position = self._accelerator.step + len(self._iteration.untrained_positions)
        return position >= len(self._iteration.batches) - 1

    @contextlib.contextmanager
    def activate(self) -> Iterator[None]:
        self._accelerator.step = 0  # The previous iteration may have ended before its last batch.
        self._accelerator.gradient_state._add_dataloader(self)
        try:
            yield
        finally:
            self._accelerator.gradient_state._remove_dataloader(self)
