"""Lets a collator be called again with the same random numbers."""

import functools
import gc
import random
import types
from collections.abc import Callable
from typing import Any

import numpy as np
import torch

_GENERATOR_TYPES = (random.Random, np.random.RandomState, np.random.Generator, torch.Generator)
_MAX_OBJECT_COUNT = 500
_MAX_CONTAINER_LENGTH = 100  # A longer one has data, such as a vocabulary.


def find_generators(function: object) -> list[Any]:
    """Return the global generators, and those among the objects that `function` refers to most directly."""
    objects, visited_ids = [function], {id(function)}
    for value in objects:
        if len(objects) > _MAX_OBJECT_COUNT:
            break
        for referent in _list_referents(value):
            if id(referent) not in visited_ids:
                visited_ids.add(id(referent))
                objects.append(referent)
    own_generators = [value for value in objects if type(value) in _GENERATOR_TYPES]
    return [random, np.random, torch.default_generator, *own_generators]


def save_random_state(generators: list[Any]) -> Callable[[], None]:
    """Return a function that restores the state of `generators`."""
    restorers = list(map(_save_generator, generators))

    def restore_state() -> None:
        for restore_generator in restorers:
            restore_generator()

    return restore_state


def _save_generator(generator: Any) -> Callable[[], object]:
    if isinstance(generator, np.random.Generator):
        return functools.partial(setattr, generator.bit_generator, "state", generator.bit_generator.state)
    if hasattr(generator, "getstate"):
        return functools.partial(generator.setstate, generator.getstate())
    return functools.partial(generator.set_state, generator.get_state())


def _list_referents(value: Any) -> list[Any]:
    """Unlike `isinstance`, `type` runs no code of a lazy proxy."""
    if type(value) is types.FunctionType:
        global_values = map(value.__globals__.get, _list_names(value.__code__))
        return [value.__closure__, value.__defaults__, value.__kwdefaults__, *global_values]
    is_large = issubclass(type(value), dict | list | tuple | set) and len(value) > _MAX_CONTAINER_LENGTH
    return [] if is_large or issubclass(type(value), type | types.ModuleType) else gc.get_referents(value)


def _list_names(code: types.CodeType) -> list[str]:
    nested_codes = [constant for constant in code.co_consts if isinstance(constant, types.CodeType)]
    return [*code.co_names, *(name for nested in nested_codes for name in _list_names(nested))]
