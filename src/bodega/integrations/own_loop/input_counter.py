"""Counts the rows that a member's own loop passes to its model, and keeps the losses that the model returns.

It reads no value from the device.
"""

import contextlib
import weakref
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import torch

from bodega.integrations.batches.batch_fields import find_first_shape

_HOOK_ID = -1  # With a new id from `register_forward_pre_hook`, each iteration would compile the model again.


class InputCounter:
    """`shapes` has the shape of the first input of each call of the model that records gradients.

    `losses` has the scalar under the key "loss" of each such call that returns one, as Transformers does.
    """

    def __init__(self, before_call: Callable[[], None]) -> None:
        self._before_call = weakref.WeakMethod(before_call)  # Its owner refers to this counter.
        self.shapes: list[tuple[int, ...]] = []
        self.losses: list[torch.Tensor] = []
        self._are_losses_partial = False

    def compute_step_loss(self) -> torch.Tensor:
        losses = torch.stack(self.losses)
        return losses.sum() if self._are_losses_partial else losses.mean()

    @contextlib.contextmanager
    def observe_model(self, model: torch.nn.Module) -> Iterator[None]:
        with (
            _install_hook(self._record_call, model._forward_pre_hooks, model._forward_pre_hooks_with_kwargs),
            _install_hook(self._record_loss, model._forward_hooks, model._forward_hooks_with_kwargs),
        ):
            yield

    def _record_call(self, _: object, arguments: tuple[Any, ...], options: dict[str, Any]) -> None:
        if not torch.compiler.is_compiling() and torch.is_grad_enabled():
            if before_call := self._before_call():
                before_call()
            shape = find_first_shape(arguments) or find_first_shape(options)
            self.shapes += [shape] if shape else []

    def _record_loss(
        self, _model: object, _arguments: object, options: dict[str, Any], output: object
    ) -> None:
        if not torch.compiler.is_compiling() and isinstance(output, Mapping):
            loss: Any = output.get("loss")
            if type(loss) is torch.Tensor and loss.numel() == 1 and loss.requires_grad:
                # The loop may scale the original in place.
                self.losses.append(loss.detach().reshape(()).to(torch.float32, copy=True))
                # Transformers then divides each batch's sum by the label count of the whole step.
                self._are_losses_partial = options.get("num_items_in_batch") is not None


@contextlib.contextmanager
def _install_hook(
    hook: Callable[..., None], hooks: dict[int, Any], kwargs_flags: dict[int, bool]
) -> Iterator[None]:
    def get_other_hooks() -> dict[int, Any]:
        return {hook_id: other_hook for hook_id, other_hook in hooks.items() if hook_id != _HOOK_ID}

    # A call of the model uses `items`. TorchScript, copies and pickles do not get the hook.
    vars(hooks).update(
        values=lambda: get_other_hooks().values(),
        __reduce_ex__=lambda _: (type(hooks), (get_other_hooks(),)),
    )
    kwargs_flags[_HOOK_ID], hooks[_HOOK_ID] = True, hook
    try:
        yield
    finally:
        if hooks.get(_HOOK_ID) == hook:  # Otherwise a later loop has replaced it.
            del hooks[_HOOK_ID], kwargs_flags[_HOOK_ID]
            vars(hooks).clear()
