"""Chooses the tensors that the members of a run exchange, and writes the run's initial model."""

import fnmatch
import json
import os
from collections.abc import Collection

import safetensors.torch
import torch

from bodega.integrations.model.adapters import (
    check_base_checkpoint,
    describe_adapter,
    describe_inner_adapters,
    has_adapter,
)
from bodega.integrations.model.fingerprint import create_fingerprint, list_frozen_tensors
from bodega.integrations.model.model_tensors import NamedTensors, is_buffer, list_tensors, unwrap_model
from bodega.integrations.parallel.sharding import is_model_sharded
from bodega.protocol.errors import InputError
from bodega.protocol.model.model_metadata import BUFFER_NAMES_KEY

_FLOAT_DTYPES = (torch.float64, torch.float32, torch.float16, torch.bfloat16)
_INTEGER_DTYPES = (torch.int64, torch.int32, torch.int16, torch.int8, torch.uint8)
_MAX_MASK_VALUE = -9e3  # Transformers have used -1e4, which BF16 rounds up.
_MAX_BIASED_MASK_VALUE = -1e12  # In a mask that also has other values than 0. No statistic is this low.


def save_initial_model(
    model: torch.nn.Module, path: str | os.PathLike[str], *, frozen_buffers: Collection[str] = ()
) -> None:
    """Write the file for `bodega init --model`: the tensors that training changes, and a fingerprint.

    Those are the trainable parameters and the persistent numeric buffers, or, with PEFT, what
    `save_pretrained` writes. `frozen_buffers` are glob patterns of buffers that training never changes, which
    then stay local. InputError means that a download could not reproduce the trained model.
    """
    tensors, metadata = describe_initial_model(model, frozen_buffers=frozen_buffers)
    copies = {
        name: tensor.detach().to("cpu", copy=True, memory_format=torch.contiguous_format)
        for name, tensor in tensors.items()
    }
    safetensors.torch.save_file(copies, os.fspath(path), metadata)


def describe_initial_model(
    model: torch.nn.Module, *, frozen_buffers: Collection[str] = (), includes_frozen_parameters: bool = False
) -> tuple[NamedTensors, dict[str, str]]:
    """Return the exchanged tensors and the run's model metadata.

    `includes_frozen_parameters` makes the export of a model without an adapter a complete checkpoint.
    """
    if is_model_sharded(model):
        raise InputError("FSDP2 has sharded the model; call save_initial_model before fully_shard")
    model = unwrap_model(model)
    tensors = list_tensors(model)
    trainable_names = {name for name, tensor in tensors.items() if tensor.requires_grad}
    if not trainable_names:
        raise InputError(
            "the model has no parameter with requires_grad=True; load an adapter with is_trainable=True"
        )
    buffer_names = _list_variable_buffers(tensors, frozen_buffers)
    if has_adapter(model):
        names, metadata = describe_adapter(model)
        _check_adapter_is_complete(trainable_names - names, buffer_names - names)
    else:
        names, metadata = trainable_names | buffer_names, describe_inner_adapters(model)
        if includes_frozen_parameters:
            names |= {name for name, tensor in tensors.items() if not is_buffer(tensor)}
    frozen_tensors = list_frozen_tensors(model, [tensors[name] for name in names])
    check_base_checkpoint(model, frozen_tensors)
    if exchanged_buffer_names := sorted(name for name in names if is_buffer(tensors[name])):
        metadata[BUFFER_NAMES_KEY] = json.dumps(exchanged_buffer_names)
    return {name: tensors[name] for name in names}, metadata | create_fingerprint(model, frozen_tensors)


def _list_variable_buffers(tensors: NamedTensors, frozen_patterns: Collection[str]) -> set[str]:
    names = {name for name, tensor in tensors.items() if is_buffer(tensor)}
    frozen_names: set[str] = set()
    for pattern in [frozen_patterns] if isinstance(frozen_patterns, str) else frozen_patterns:
        if not (matches := fnmatch.filter(names, pattern)):
            raise InputError(f"frozen_buffers has {pattern!r}, which matches no persistent buffer")
        frozen_names.update(matches)
    for name in sorted(names - frozen_names):
        if name.rpartition(".")[2] in ("min_val", "max_val") and not tensors[name].isfinite().any():
            raise InputError(
                f"the buffer {name!r} of a quantization observer has no finite value, so it has no delta; "
                "run the model on one batch first, or list the buffer in frozen_buffers if it is constant"
            )
    return {name for name in names - frozen_names if not _is_constant(tensors[name])}


def _is_constant(buffer: torch.Tensor) -> bool:
    """Booleans and infinities have no delta, and an attention mask would dominate the norm of the buffers."""
    if buffer.dtype not in _FLOAT_DTYPES:
        return buffer.dtype not in _INTEGER_DTYPES
    is_mask = buffer.any() and ((buffer == 0) | (buffer <= _MAX_MASK_VALUE)).all()
    return bool(is_mask or (buffer.float() <= _MAX_BIASED_MASK_VALUE).any() or not buffer.isfinite().all())


def _check_adapter_is_complete(parameter_names: set[str], buffer_names: set[str]) -> None:
    """The arguments are the trainable parameters and the buffers that PEFT does not save."""
    if parameter_names:
        raise InputError(
            f"PEFT does not save the trainable parameter {min(parameter_names)!r}, so a download would lack "
            "its training; add its module to modules_to_save, or set requires_grad=False"
        )
    for name in sorted(buffer_names):
        if name.endswith(".running_mean") and ".original_module." not in name:
            raise InputError(
                f"PEFT does not save the buffer {name!r}, which changes in training mode; add its module to "
                "modules_to_save, or keep the module in evaluation mode and list the buffer in frozen_buffers"
            )
