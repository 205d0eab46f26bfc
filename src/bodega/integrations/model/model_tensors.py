"""A PyTorch model's tensors by name, whichever wrappers a member has put around it."""

from collections.abc import Callable, Container, Mapping
from typing import Any, TypeAlias

import ml_dtypes
import numpy as np
import numpy.typing as npt
import torch
import xxhash

NamedTensors: TypeAlias = dict[str, torch.Tensor]
TensorReader: TypeAlias = Callable[[torch.Tensor], torch.Tensor]  # Returns all values, even of a sharded one.

COMPILED_PREFIX = "_orig_mod."  # torch.compile puts it before the names of the module that it wraps.


def unwrap_model(model: Any) -> torch.nn.Module:
    while True:
        if isinstance(model, torch.nn.parallel.DistributedDataParallel | torch.nn.DataParallel):
            model = model.module
        elif "_orig_mod" in model._modules:
            model = model._orig_mod
        else:
            return model


def list_tensors(model: torch.nn.Module, *, remove_duplicate: bool = True) -> NamedTensors:
    """Return the parameters and persistent buffers, by their names for `load_state_dict`.

    `remove_duplicate` keeps a tied tensor's first name.
    """
    model = unwrap_model(model)
    state_names: dict[int, list[str]] = {}
    for name, value in model.state_dict(keep_vars=True).items():
        state_names.setdefault(id(value), []).append(name.replace(COMPILED_PREFIX, ""))
    return {
        (state_names.get(id(tensor)) or [path.replace(COMPILED_PREFIX, "")]).pop(0): tensor
        for path, tensor in _list_members(model, state_names, remove_duplicate).items()
    }


def list_tensors_by_path(model: torch.nn.Module, *, remove_duplicate: bool = True) -> NamedTensors:
    """Like `list_tensors`, with the wrappers that `state_dict` hides. Release 0.3.0 used these names."""
    tensors = list_wrapped_tensors(unwrap_model(model), remove_duplicate=remove_duplicate)
    return {name.replace(COMPILED_PREFIX, ""): tensor for name, tensor in tensors.items()}


def list_wrapped_tensors(model: torch.nn.Module, *, remove_duplicate: bool = True) -> NamedTensors:
    """Like `list_tensors`, with all wrappers' prefixes."""
    return _list_members(model, set(map(id, model.state_dict(keep_vars=True).values())), remove_duplicate)


def _list_members(
    model: torch.nn.Module, persistent_ids: Container[int], remove_duplicate: bool
) -> NamedTensors:
    buffers = model.named_buffers(remove_duplicate=remove_duplicate)
    return {
        **dict(model.named_parameters(remove_duplicate=remove_duplicate)),
        **{name: buffer for name, buffer in buffers if id(buffer) in persistent_ids},
    }


def list_trainable_parameters(model: torch.nn.Module) -> list[torch.nn.Parameter]:
    return [parameter for parameter in model.parameters() if parameter.requires_grad]


def is_buffer(tensor: torch.Tensor) -> bool:
    """The parameters of a model from `torch.jit.load` are plain tensors."""
    return not (isinstance(tensor, torch.nn.Parameter) or (tensor.requires_grad and tensor.is_leaf))


def hash_tensors(tensors: Mapping[str, torch.Tensor], read_tensor: TensorReader = torch.Tensor.detach) -> str:
    digest = xxhash.xxh3_128()  # It guards against mistakes, not against a member who lies.
    for name, tensor in sorted(tensors.items()):
        digest.update(f"{name} {tensor.dtype} {list(tensor.shape)}".encode())
        digest.update(read_tensor(tensor).cpu().contiguous().reshape(-1).view(torch.uint8).numpy().data)
    return digest.hexdigest()


def view_as_tensor(array: npt.NDArray[Any]) -> torch.Tensor:
    if array.dtype.name == "bfloat16":  # PyTorch does not know this extension type of NumPy.
        return torch.from_numpy(array.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(array)


def convert_to_array(tensor: torch.Tensor) -> npt.NDArray[Any]:
    if tensor.dtype == torch.bfloat16:
        return tensor.view(torch.int16).numpy(force=True).view(ml_dtypes.bfloat16)
    return tensor.numpy(force=True)
