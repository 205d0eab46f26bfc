"""Gives the events of a transformers.Trainer to a StepRecorder."""

import contextlib
from typing import Any

from transformers import TrainerCallback
from transformers.trainer_callback import CallbackHandler

from bodega.integrations.steps.optimizer_step import check_learning_rate
from bodega.integrations.steps.step_recorder import StepRecorder


class StepHandler(CallbackHandler):
    """Replaces the Trainer's handler, so that it runs both before and after the member's callbacks."""

    def __init__(self, handler: CallbackHandler, recorder: StepRecorder) -> None:
        self.__dict__.update(vars(handler))
        self.can_stop_within_step = True  # False in a further pass, which has to make progress.
        self._recorder = recorder

    def on_substep_end(self, args: Any, state: Any, control: Any, **objects: Any) -> Any:
        with self._watch_gradients("on_substep_end", is_step_complete=False):
            control = super().on_substep_end(args, state, control, **objects)
        if not self.can_stop_within_step:
            control.should_training_stop = control.should_epoch_stop = False
        return control

    def on_pre_optimizer_step(self, args: Any, state: Any, control: Any, **objects: Any) -> Any:
        with self._watch_gradients("on_pre_optimizer_step", is_step_complete=True):
            control = super().on_pre_optimizer_step(args, state, control, **objects)
        check_learning_rate(self.optimizer)
        self._recorder.start_optimizer_step()
        return control

    def on_optimizer_step(self, args: Any, state: Any, control: Any, **objects: Any) -> Any:
        self._recorder.finish_step()
        return super().on_optimizer_step(args, state, control, **objects)

    def _watch_gradients(self, event: str, is_step_complete: bool) -> contextlib.AbstractContextManager[None]:
        methods = (getattr(callback, event) for callback in self.callbacks)
        if all(getattr(method, "__func__", None) is getattr(TrainerCallback, event) for method in methods):
            return contextlib.nullcontext()
        return self._recorder.watch_gradients(is_step_complete)
