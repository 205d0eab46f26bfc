"""Counts the rows that a member's own loop passes to its model. It reads shapes, never values."""

import contextlib
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import torch

from bodega.integrations.batch_fields import find_first_shape

_HOOK_ID = -1  # With a new id from `register_forward_pre_hook`, each iteration would compile the model again.


class InputCounter:
    """`shapes` has the shape of the first input of each call of the model that records gradients."""

    def __init__(self, before_call: Callable[[], None]) -> None:
        self._before_call = weakref.WeakMethod(before_call)  # Its owner refers to this counter.
        self.shapes: list[tuple[int, ...]] = []

    @contextlib.contextmanager
    def observe_model(self, model: torch.nn.Module) -> Iterator[None]:
        hooks = model._forward_pre_hooks

        def get_other_hooks() -> dict[int, Any]:
            return {hook_id: hook for hook_id, hook in hooks.items() if hook_id != _HOOK_ID}

        # A call of the model uses `items`. TorchScript, copies and pickles do not get the hook.
        vars(hooks).update(
            values=lambda: get_other_hooks().values(),
            __reduce_ex__=lambda _: (type(hooks), (get_other_hooks(),)),
        )
        model._forward_pre_hooks_with_kwargs[_HOOK_ID] = True
        hooks[_HOOK_ID] = self._record_call
        try:
            yield
        finally:
            if hooks.get(_HOOK_ID) == self._record_call:  # Otherwise a later loop has replaced it.
                del hooks[_HOOK_ID], model._forward_pre_hooks_with_kwargs[_HOOK_ID]
                vars(hooks).clear()

    def _record_call(self, _: object, arguments: tuple[Any, ...], options: dict[str, Any]) -> None:
        if not torch.compiler.is_compiling() and torch.is_grad_enabled():
            if before_call := self._before_call():
                before_call()
            shape = find_first_shape(arguments) or find_first_shape(options)
            self.shapes += [shape] if shape else []
