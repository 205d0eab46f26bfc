"""Pins what members must have in common besides the exchanged tensors: frozen weights and adapter settings.

A delta is meaningful only for the function that it was trained in. The fingerprint is metadata of the initial
model's file, which `bodega init` copies into the run's manifest.
"""

import json
import re
import weakref
from collections.abc import Collection, Mapping
from typing import Any

import torch

from bodega.integrations.model.adapters import list_adapter_configs, read_adapter_config
from bodega.integrations.model.frozen_weights import FrozenWeights
from bodega.integrations.model.model_tensors import (
    NamedTensors,
    TensorReader,
    hash_tensors,
    is_buffer,
    list_tensors,
    list_tensors_by_path,
    unwrap_model,
)
from bodega.integrations.parallel.distributed import Ranks
from bodega.integrations.parallel.sharding import (
    are_replicas_equal,
    call_with_whole_tensors,
    is_model_sharded,
)
from bodega.protocol.errors import InputError
from bodega.protocol.model.model_metadata import (
    ADAPTER_CONFIG_KEY,
    FROZEN_HASH_KEY,
    FROZEN_TENSORS_KEY,
    HEAD_NAMES,
    INNER_ADAPTER_CONFIGS_KEY,
    TRAINABLE_COUNT_KEY,
)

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

_MAX_LISTED_NAMES = 3

# The fingerprint that a model has matched exactly, and its frozen tensors at that time.
_verified_models: weakref.WeakKeyDictionary[torch.nn.Module, tuple[str, FrozenWeights]] = (
    weakref.WeakKeyDictionary()
)


def create_fingerprint(model: torch.nn.Module, frozen_tensors: NamedTensors) -> dict[str, str]:
    return {
        FROZEN_TENSORS_KEY: json.dumps(_hash_by_pattern(frozen_tensors)),
        TRAINABLE_COUNT_KEY: str(sum(parameter.requires_grad for parameter in model.parameters())),
    }


def check_fingerprint(
    model: torch.nn.Module,
    tensors: NamedTensors,
    shared_names: Collection[str],
    metadata: Mapping[str, str],
    ranks: Ranks | None = None,
) -> None:
    """`tensors` are all of the model's. A run whose initial model has no fingerprint accepts any model.

    All of `ranks` call it, and all raise.
    """
    model, ranks = unwrap_model(model), ranks or Ranks()

    def check_settings() -> None:
        if ADAPTER_CONFIG_KEY in metadata:
            _check_adapter_config(json.loads(metadata[ADAPTER_CONFIG_KEY]), read_adapter_config(model))
        if INNER_ADAPTER_CONFIGS_KEY in metadata:  # Another number of adapters shows in the tensor names.
            expected_configs = json.loads(metadata[INNER_ADAPTER_CONFIGS_KEY])
            for expected, found in zip(expected_configs, list_adapter_configs(model), strict=False):
                _check_adapter_config(expected, found)
        _check_trainable_count({name: tensors[name] for name in shared_names}, metadata)

    ranks.call_on_all(check_settings)
    fingerprint = metadata.get(FROZEN_TENSORS_KEY, metadata.get(FROZEN_HASH_KEY))
    if fingerprint is None:
        _verified_models.pop(model, None)
        return
    if all(ranks.gather_values(model in _verified_models and _verified_models[model][0] == fingerprint)):
        ranks.call_on_all(lambda: check_frozen_tensors(model))
        return
    frozen_tensors = list_frozen_tensors(model, [tensors[name] for name in shared_names])

    def check_values(read_tensor: TensorReader) -> None:
        if FROZEN_TENSORS_KEY in metadata:
            _check_hashes(model, frozen_tensors, json.loads(fingerprint), read_tensor)
            return
        names = [name for name in tensors.keys() - shared_names if tensors[name].dtype != torch.bool]
        if (digest := hash_tensors({name: tensors[name] for name in names}, read_tensor)) != fingerprint:
            raise _create_mismatch_error(f"their hash, which is {digest} instead of {fingerprint}")

    if is_model_sharded(model):
        call_with_whole_tensors(ranks, model, check_values)
        if not are_replicas_equal(ranks, frozen_tensors):
            raise _create_mismatch_error("a rank other than 0")
    else:
        ranks.call_on_all(lambda: check_values(torch.Tensor.detach))
    _verified_models[model] = (fingerprint, FrozenWeights(frozen_tensors))


def check_frozen_tensors(model: torch.nn.Module) -> None:
    """Raise InputError if a tensor that members do not exchange has changed since `check_fingerprint`."""
    if verified := _verified_models.get(unwrap_model(model)):
        verified[1].check_unchanged(list_tensors(model, remove_duplicate=False))


def _check_hashes(
    model: torch.nn.Module, frozen_tensors: NamedTensors, hashes: dict[str, str], read_tensor: TensorReader
) -> None:
    if not (differences := _hash_by_pattern(frozen_tensors, read_tensor).items() ^ hashes.items()):
        return
    frozen_ids = set(map(id, frozen_tensors.values()))
    by_path = list_tensors_by_path(model, remove_duplicate=False)
    if (
        _hash_by_pattern(
            {path: value for path, value in by_path.items() if id(value) in frozen_ids}, read_tensor
        )
        != hashes
    ):
        patterns = sorted({pattern for pattern, _ in differences})
        raise _create_mismatch_error(f"{len(patterns)} groups, such as {patterns[:_MAX_LISTED_NAMES]}")


def _check_adapter_config(expected: dict[str, Any], found: dict[str, Any]) -> None:
    for config in (expected, found):  # PEFT lists the head only in a PeftModel. It shows in the tensor names.
        if "modules_to_save" in config:
            head_names = HEAD_NAMES.get(config.get("task_type", ""), ())
            config["modules_to_save"] = [
                name for name in config["modules_to_save"] or () if name not in head_names
            ]
    # A setting that only one side has comes from another version of PEFT.
    for name in sorted(expected.keys() & found.keys() - _LOCAL_ADAPTER_SETTINGS):
        if _normalize_setting(found[name]) != _normalize_setting(expected[name]):
            raise InputError(f"the adapter has {name}={found[name]!r}, but the run has {expected[name]!r}")


def _normalize_setting(value: Any) -> object:
    """PEFT writes a set of names, such as `target_parameters`, in the order of the process's hash seed."""
    is_name_list = isinstance(value, list) and all(isinstance(item, str) for item in value)
    return set(value) if is_name_list else value


def _check_trainable_count(shared_tensors: NamedTensors, metadata: Mapping[str, str]) -> None:
    """A member that freezes more than the operator would make records done that it has trained in part."""
    parameters = {name: tensor for name, tensor in shared_tensors.items() if not is_buffer(tensor)}
    frozen_names = [name for name, parameter in parameters.items() if not parameter.requires_grad]
    count, expected_count = (
        len(parameters) - len(frozen_names),
        metadata.get(TRAINABLE_COUNT_KEY, len(parameters)),
    )
    if count != int(expected_count):
        raise InputError(
            f"the model has {count} trainable tensors, but the run has {expected_count}; of the run's "
            f"tensors, {frozen_names[:_MAX_LISTED_NAMES] or 'none'} have requires_grad=False"
        )


def _create_mismatch_error(difference: str) -> InputError:
    return InputError(
        f"the model's frozen tensors differ from the run's in {difference}; load the same base model, "
        "revision, dtype and quantization as the operator gave to save_initial_model, and if these tensors "
        "are initialized at random, have the operator save the base model with them"
    )


def list_frozen_tensors(model: torch.nn.Module, shared_tensors: Collection[torch.Tensor]) -> NamedTensors:
    """PEFT keeps the original of each module in `modules_to_save`. It is unused, and random in a new head."""
    tensors = list_tensors(model, remove_duplicate=False)
    shared_ids = set(map(id, shared_tensors))
    parts = (name.partition("modules_to_save.") for name in tensors)
    unused_prefixes = tuple({f"{prefix}original_module." for prefix, separator, _ in parts if separator})
    return {
        name: tensor
        for name, tensor in tensors.items()
        if id(tensor) not in shared_ids and not name.startswith(unused_prefixes)
    }


def _hash_by_pattern(
    tensors: NamedTensors, read_tensor: TensorReader = torch.Tensor.detach
) -> dict[str, str]:
    """Names that differ only in layer or expert numbers share a hash, which keeps the manifest small."""
    groups: dict[str, NamedTensors] = {}
    for name, tensor in tensors.items():
        groups.setdefault(re.sub(r"\b\d+\b", "*", name), {})[name] = tensor
    return {pattern: hash_tensors(group, read_tensor) for pattern, group in groups.items()}
