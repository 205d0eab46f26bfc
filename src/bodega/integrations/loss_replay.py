"""Repeats a task's first call of the loss function at the final weights (journal/diverged-tasks.md)."""

import contextlib
import copy
import logging
import random
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import torch

from bodega.integrations.sharding import get_compute_device, reshard_model

logger = logging.getLogger(__name__)

_MAX_COUNTER_SIZE = 2**20  # A larger integer tensor holds quantized weights, and is not copied.


class LossReplay:
    """Create it directly before `compute_loss(data)`, which may change `data` and draw random numbers."""

    def __init__(self, model: torch.nn.Module, compute_loss: Callable[[Any], Any], data: Any) -> None:
        self._model = model
        self._compute_loss = compute_loss
        self._data = copy.copy(data)
        with contextlib.suppress(TypeError, RuntimeError):  # A field may be a lock or a non-leaf tensor.
            self._data = copy.deepcopy(data)
        self._training_flags = {module: module.training for module in model.modules()}
        self._restore_generators = _save_generators(get_compute_device(model))

    def compute_final_loss(self) -> float | None:
        """Return None if the function cannot be repeated. All ranks must call this."""
        # A loss that differentiates the model, such as a gradient penalty, fails without autograd.
        for has_autograd in (False, True):
            try:
                with self._isolate_call(), torch.set_grad_enabled(has_autograd):
                    return float(self._compute_loss(copy.copy(self._data)).detach().mean())
            except Exception as error:  # The member's function may raise anything outside a training step.
                failure = repr(error)
        logger.warning("cannot check the loss at the task's final weights: %s", failure)
        return None

    @contextlib.contextmanager
    def _isolate_call(self) -> Iterator[None]:
        """Give the call the first call's random numbers and modes, and copies of the modules' state."""
        with contextlib.ExitStack() as contexts:
            contexts.callback(reshard_model, self._model)
            contexts.callback(_save_generators(get_compute_device(self._model)))
            self._restore_generators()
            for module, is_training in self._training_flags.items():
                attributes = vars(module)
                contexts.callback(attributes.update, dict(attributes))
                attributes.update({name: _copy_state(value) for name, value in attributes.items()})
                contexts.callback(setattr, module, "training", module.training)
                module.training = is_training
                for name, buffer in list(module._buffers.items()):
                    contexts.callback(module._buffers.__setitem__, name, buffer)
                    module._buffers[name] = _copy_state(buffer)
            contexts.enter_context(getattr(self._model, "no_sync", contextlib.nullcontext)())
            contexts.enter_context(torch.compiler.set_stance("force_eager"))  # No compilation for one call.
            yield


def _copy_state(value: Any) -> Any:
    if type(value) is torch.Tensor and (value.is_floating_point() or value.numel() <= _MAX_COUNTER_SIZE):
        return value.clone()
    return list(value) if type(value) is list else value


def _save_generators(device: torch.device) -> Callable[[], None]:
    """Return a function that restores the global random number generators."""
    python_state, numpy_state, torch_state = random.getstate(), np.random.get_state(), torch.get_rng_state()
    backend = None if device.type == "cpu" else torch.get_device_module(device)
    device_state = backend and backend.get_rng_state(device)

    def restore_generators() -> None:
        random.setstate(python_state)
        np.random.set_state(numpy_state)
        torch.set_rng_state(torch_state)
        if backend:
            backend.set_rng_state(device_state, device)

    return restore_generators
