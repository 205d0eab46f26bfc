"""Pins what members must have in common besides the exchanged tensors: frozen weights and adapter settings.

A delta is meaningful only for the function that it was trained in. The fingerprint is metadata of the initial
model's file, which `bodega init` copies into the run's manifest.
"""

import importlib
import itertools
import json
import weakref
from collections.abc import Iterable, Mapping
from typing import Any

import torch
import xxhash

from bodega.protocol.errors import InputError
from bodega.protocol.manifest import ADAPTER_CONFIG_KEY, ADAPTER_NAMES_KEY, FROZEN_WEIGHTS_KEY

# These do not change what an adapter's weights mean, or else show in the tensor names.
_LOCAL_ADAPTER_SETTINGS = frozenset(
    {
        "auto_mapping",
        "base_model_name_or_path",
        "exclude_modules",
        "inference_mode",
        "init_lora_weights",
        "lora_dropout",
        "peft_version",
        "revision",
        "target_modules",
    }
)

# A model is hashed once: that reads every weight, and training changes the buffers of a frozen BatchNorm.
_frozen_digests: weakref.WeakKeyDictionary[torch.nn.Module, str] = weakref.WeakKeyDictionary()


def create_fingerprint(model: torch.nn.Module, shared_tensors: Mapping[str, torch.Tensor]) -> dict[str, str]:
    metadata = {FROZEN_WEIGHTS_KEY: _hash_frozen_tensors(model, shared_tensors)}
    if config := _read_adapter_config(model):
        metadata[ADAPTER_CONFIG_KEY] = json.dumps(config)
        metadata[ADAPTER_NAMES_KEY] = json.dumps(_map_adapter_suffixes(model, shared_tensors))
    return metadata


def check_fingerprint(
    model: torch.nn.Module, shared_tensors: Mapping[str, torch.Tensor], metadata: Mapping[str, str]
) -> None:
    """A run whose initial model has no fingerprint accepts any model."""
    if ADAPTER_CONFIG_KEY in metadata:
        expected, found = json.loads(metadata[ADAPTER_CONFIG_KEY]), _read_adapter_config(model)
        # A setting that only one side has comes from another version of PEFT.
        for name in sorted(expected.keys() & found.keys() - _LOCAL_ADAPTER_SETTINGS):
            if found[name] != expected[name]:
                raise InputError(
                    f"the adapter has {name}={found[name]!r}, but the run has {expected[name]!r}"
                )
    if FROZEN_WEIGHTS_KEY in metadata:
        if _frozen_digests.get(model) != metadata[FROZEN_WEIGHTS_KEY]:
            _frozen_digests[model] = _hash_frozen_tensors(model, shared_tensors)
        if _frozen_digests[model] != metadata[FROZEN_WEIGHTS_KEY]:
            raise InputError(
                f"the model's frozen weights have fingerprint {_frozen_digests[model]}, but the run has "
                f"{metadata[FROZEN_WEIGHTS_KEY]}; load the same base model, revision, dtype and quantization "
                "as the operator gave to save_initial_model"
            )


def hash_tensors(tensors: Mapping[str, torch.Tensor]) -> str:
    digest = xxhash.xxh3_128()  # It guards against mistakes, not against a member who lies.
    for name, tensor in sorted(tensors.items()):
        digest.update(f"{name} {tensor.dtype} {list(tensor.shape)}".encode())
        digest.update(tensor.detach().cpu().contiguous().reshape(-1).view(torch.uint8).numpy().data)
    return digest.hexdigest()


def _hash_frozen_tensors(model: torch.nn.Module, shared_tensors: Mapping[str, torch.Tensor]) -> str:
    frozen_names = model.state_dict().keys() - shared_tensors.keys()
    tensors = itertools.chain(model.named_parameters(), model.named_buffers())
    return hash_tensors(
        {name: tensor for name, tensor in tensors if name in frozen_names and tensor.dtype != torch.bool}
    )


def _read_adapter_config(model: Any) -> dict[str, Any]:
    """Return the contents of PEFT's adapter_config.json, or nothing for a model without an adapter."""
    if not getattr(model, "peft_config", None):
        return {}
    config: dict[str, Any] = json.loads(
        json.dumps(model.peft_config[_get_adapter_name(model)].to_dict(), default=_encode_setting)
    )
    return config | {"inference_mode": True}


def _encode_setting(value: object) -> object:
    return sorted(value) if isinstance(value, set) else str(value)


def _get_adapter_name(model: Any) -> str:
    names: Iterable[str] | Any = getattr(model, "active_adapters", model.peft_config)
    return next(iter(names() if callable(names) else names))  # It is a method in Transformers.


def _map_adapter_suffixes(model: Any, shared_tensors: Mapping[str, torch.Tensor]) -> dict[str, str]:
    """Return how PEFT renames tensors when it saves them, as `lora_A.default.weight` to `lora_A.weight`."""
    peft = importlib.import_module("peft")  # Not a dependency of the pytorch extra.
    saved_tensors = peft.get_peft_model_state_dict(
        model, adapter_name=_get_adapter_name(model), save_embedding_layers=False
    )
    saved_names = {tensor.data_ptr(): name for name, tensor in saved_tensors.items()}
    suffixes = {}
    for name, tensor in shared_tensors.items():
        saved_name = saved_names.get(tensor.data_ptr(), name)
        if saved_name != name:
            parts, saved_parts = name.split("."), saved_name.split(".")
            while len(saved_parts) > 1 and parts[:2] == saved_parts[:2]:
                del parts[0], saved_parts[0]
            suffixes[".".join(parts)] = ".".join(saved_parts)
    return suffixes
