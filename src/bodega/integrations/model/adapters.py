"""Derives from PEFT's `save_pretrained` which tensors an adapter consists of (journal/adapter-export.md).

The model is saved with a distinct random value in each tensor, so the values in the file identify their
sources. No rule of PEFT's naming is repeated here.
"""

import contextlib
import copy
import importlib
import json
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import safetensors.torch
import torch

from bodega.client.models.adapter_export import PROMPT_TENSOR_NAME, convert_to_adapter
from bodega.client.models.model_files import ADAPTER_CONFIG_FILE_NAME, ADAPTER_FILE_NAME
from bodega.integrations.model.model_tensors import (
    COMPILED_PREFIX,
    NamedTensors,
    convert_to_array,
    hash_tensors,
    list_tensors,
    view_as_tensor,
)
from bodega.protocol.errors import InputError
from bodega.protocol.model.model_metadata import (
    ADAPTER_CONFIG_KEY,
    ADAPTER_LAYOUT_KEY,
    HEAD_NAMES,
    INNER_ADAPTER_CONFIGS_KEY,
    AdapterLayout,
    encode_compressed,
)
from bodega.runtime.paths import list_descendants

# They change the base weights by random numbers, calibration data or a matrix decomposition, whose last bits
# depend on the processor and its thread count.
_UNREPEATABLE_INITIALIZATIONS = ("pissa", "olora", "loftq", "corda", "astra", "lora_ga")
_PROMPT_ENCODER_TYPES = ("P_TUNING", "PREFIX_TUNING")
_PROMPT_TOLERANCE = 0.05  # Relative to the norm. The encoder may compute in BF16.


def has_adapter(model: torch.nn.Module) -> bool:
    return bool(getattr(model, "peft_config", None))


def read_adapter_config(model: Any) -> dict[str, Any]:
    """Return the settings of PEFT's adapter_config.json, or nothing for a model without an adapter."""
    if not has_adapter(model):
        return {}
    return _read_settings(model.peft_config[_get_adapter_name(model)])


def list_adapter_configs(model: Any) -> list[dict[str, Any]]:
    """Return the settings of all adapters of the PEFT models that `model` contains, in module order."""
    if has_adapter(model):
        return list(map(_read_settings, model.peft_config.values()))
    return [config for child in model.children() for config in list_adapter_configs(child)]


def describe_inner_adapters(model: torch.nn.Module) -> dict[str, str]:
    """Return the metadata of a model that is no PEFT model, but may contain some."""
    for config in (configs := list_adapter_configs(model)):
        _check_initialization(config)
    return {INNER_ADAPTER_CONFIGS_KEY: json.dumps(configs)} if configs else {}


def _read_settings(config: Any) -> dict[str, Any]:
    return json.loads(json.dumps(config.to_dict() | {"inference_mode": True}, default=_encode_setting))


def describe_adapter(model: Any) -> tuple[set[str], dict[str, str]]:
    """Return the names of the adapter's tensors, frozen ones too, and the metadata that exports them."""
    _check_initialization(read_adapter_config(model))
    saved_tensors, config = _save_adapter(model)
    _check_config_is_loadable(config)
    candidates = _find_candidates(list_tensors(model), saved_tensors)
    with _randomize_tensors(candidates) as names_by_hash:
        saved_tensors, config = _save_adapter(model)
        source_names = {
            saved_name: names_by_hash[digest]
            for saved_name, tensor in saved_tensors.items()
            if (digest := _hash_value(tensor)) in names_by_hash
        }
        names, prefix = set(source_names.values()), ""
        if PROMPT_TENSOR_NAME not in source_names and config["peft_type"] in _PROMPT_ENCODER_TYPES:
            prefix = f"prompt_encoder.{_get_adapter_name(model)}."
            names |= {name for name in list_tensors(model) if name.startswith(prefix)}
        metadata = {
            ADAPTER_CONFIG_KEY: json.dumps(config),
            ADAPTER_LAYOUT_KEY: encode_compressed(AdapterLayout(source_names, prefix, is_base_checked=True)),
        }
        tensors = {name: tensor for name, tensor in list_tensors(model).items() if name in names}
        _check_export(tensors, metadata, saved_tensors)
    return names, metadata


def check_base_checkpoint(model: torch.nn.Module, frozen_tensors: NamedTensors) -> None:
    """Raise InputError for a frozen tensor that Transformers has initialized at random."""
    base_class = getattr(sys.modules.get("transformers.modeling_utils"), "PreTrainedModel", ())
    base: Any = next((module for module in model.modules() if isinstance(module, base_class)), None)
    has_grown = False
    with contextlib.suppress(OSError):  # The configuration may have come from elsewhere.
        has_grown = bool(frozen_tensors) and _count_added_tokens(base) > 0
    # Transformers flags the tensors that it has loaded. A copy loses the flag, and resizing keeps it.
    names = [
        f".{name.replace('.base_layer.', '.')}"
        for name, tensor in frozen_tensors.items()
        if getattr(base, "name_or_path", None)
        and (has_grown or not hasattr(tensor, "_is_hf_initialized"))
        and (tensor != tensor.flatten()[:1]).any()
    ]
    if not names:
        return
    options = {"device_map": "meta", "ignore_mismatched_sizes": True, "output_loading_info": True}
    try:
        _, report = type(base).from_pretrained(
            base.name_or_path, config=base.config, use_kernels=False, **options
        )
    except OSError:  # Only the configuration came from there, so readers get the weights in another way.
        return
    for key in sorted({*report["missing_keys"], *(key for key, *_ in report["mismatched_keys"])}):
        if any(name.endswith(f".{key}") for name in names):
            raise InputError(
                f"the frozen tensor {key!r} is random, because the checkpoint {base.name_or_path!r} lacks "
                "it, so a download could not reproduce the trained model; train it, with PEFT by adding its "
                "module to modules_to_save, or save the base model with it and use that as the base"
            )


def _check_initialization(config: dict[str, Any]) -> None:
    if str(method := config.get("init_lora_weights")).startswith(_UNREPEATABLE_INITIALIZATIONS):
        raise InputError(
            f"init_lora_weights={method!r} changes the base weights in a way that another machine cannot "
            "repeat; save the changed base model, and load the adapter onto it with init_lora_weights=True"
        )
    if config.get("kasa_config"):
        raise InputError("kasa_config changes the base weights in a way that another machine cannot repeat")


def _check_config_is_loadable(config: dict[str, Any]) -> None:
    """PEFT fills in the base model's defaults after it has validated the settings."""
    try:
        importlib.import_module("peft").PeftConfig.from_peft_type(**copy.deepcopy(config))
    except ValueError as error:
        raise InputError(
            f"PEFT cannot load the configuration that it saves for this adapter: {error}; "
            "set these options explicitly"
        ) from error


def _check_export(tensors: NamedTensors, metadata: dict[str, str], saved_tensors: NamedTensors) -> None:
    arrays = convert_to_adapter({name: convert_to_array(value) for name, value in tensors.items()}, metadata)
    if computed_names := sorted(saved_tensors.keys() - arrays.keys()):
        raise InputError(
            f"PEFT saves {computed_names[0]!r}, which is not a parameter or buffer of the model, so a "
            "download could not be loaded as this adapter; choose another adapter configuration"
        )
    if PROMPT_TENSOR_NAME in arrays:
        expected = saved_tensors[PROMPT_TENSOR_NAME].float()
        difference = view_as_tensor(arrays[PROMPT_TENSOR_NAME]) - expected
        if not difference.norm() <= _PROMPT_TOLERANCE * expected.norm():
            raise InputError(
                "the prompt that PEFT saves is not the output of the prompt encoder; call model.eval() first"
            )


def _save_adapter(model: Any) -> tuple[NamedTensors, dict[str, Any]]:
    """Return the contents of the adapter's two files."""
    peft = importlib.import_module("peft")  # Not a dependency of the pytorch extra.
    # PEFT's default also saves an unchanged embedding that LoRA targets, which every update would carry.
    name, is_resized = _get_adapter_name(model), _count_added_tokens(model) != 0
    if isinstance(model, peft.PeftModel):
        with tempfile.TemporaryDirectory() as directory:
            model.save_pretrained(directory, selected_adapters=[name], save_embedding_layers=is_resized)
            (path,) = (path for path in list_descendants(Path(directory)) if path.name == ADAPTER_FILE_NAME)
            tensors = safetensors.torch.load(path.read_bytes())
            config = json.loads(path.with_name(ADAPTER_CONFIG_FILE_NAME).read_bytes())
    else:  # The adapter was injected. Transformers' `save_pretrained` adds the same prefix.
        state = peft.get_peft_model_state_dict(model, adapter_name=name, save_embedding_layers=is_resized)
        config = read_adapter_config(model)
        _add_unwrapped_head(model, state, config)
        tensors = {f"base_model.model.{key}": tensor for key, tensor in state.items()}
    return {key.replace(COMPILED_PREFIX, ""): tensor for key, tensor in tensors.items()}, config


def _add_unwrapped_head(model: Any, state: NamedTensors, config: dict[str, Any]) -> None:
    """An injected adapter has no head unless `modules_to_save` lists it, but a reader's PeftModel has."""
    for head_name in HEAD_NAMES.get(config["task_type"], ()):
        tensors = {name: value for name, value in list_tensors(model).items() if head_name in name.split(".")}
        if not tensors or head_name in (config["modules_to_save"] or ()):
            continue
        if any(".base_layer." in name for name in tensors):
            raise InputError(
                f"the adapter targets the head {head_name!r}, which task_type={config['task_type']!r} loads "
                "as a whole; list it in modules_to_save instead of target_modules"
            )
        state.update(tensors)
        config["modules_to_save"] = [*(config["modules_to_save"] or ()), head_name]


def _count_added_tokens(model: Any) -> int:
    """Return by how much the vocabulary exceeds the base checkpoint's, which may be negative."""
    config: Any = getattr(model, "config", None)
    if not getattr(config, "name_or_path", None) or not hasattr(config.get_text_config(), "vocab_size"):
        return 0
    base_config = type(config).from_pretrained(config.name_or_path)
    return config.get_text_config().vocab_size - base_config.get_text_config().vocab_size


def _find_candidates(tensors: NamedTensors, saved_tensors: NamedTensors) -> NamedTensors:
    """Return the trainable tensors, and the others that equal a saved one."""
    shapes = {tensor.shape for tensor in saved_tensors.values()}
    digests = set(map(_hash_value, saved_tensors.values()))
    return {
        name: tensor
        for name, tensor in tensors.items()
        if tensor.requires_grad
        or (tensor.shape in shapes and tensor.dtype != torch.bool and _hash_value(tensor) in digests)
    }


@contextlib.contextmanager
def _randomize_tensors(tensors: NamedTensors) -> Iterator[dict[str, str]]:
    """Give each tensor a distinct value for the duration, and yield the names by the hash of that value."""
    generator, names_by_hash = torch.Generator().manual_seed(0), dict[str, str]()
    original_values = {name: tensor.data for name, tensor in tensors.items()}
    try:
        for name, tensor in tensors.items():
            scale = 0.1 if tensor.is_floating_point() else 2.0**20
            for _ in tensors:  # Scalars of 16 bits collide.
                value = (scale * torch.randn(tensor.shape, generator=generator)).to(tensor.dtype)
                if names_by_hash.setdefault(_hash_value(value), name) == name:
                    break
            tensor.data = value.to(tensor.device)
        yield names_by_hash
    finally:
        for name, tensor in tensors.items():
            tensor.data = original_values[name]


def _hash_value(tensor: torch.Tensor) -> str:
    return hash_tensors({"": tensor})


def _encode_setting(value: object) -> object:
    return sorted(value) if isinstance(value, set) else str(value)


def _get_adapter_name(model: Any) -> str:
    # PeftModel or its layers have the list. Transformers' method of that name fails after an injection.
    values = (getattr(module, "active_adapters", None) for module in model.modules())
    names = next((value for value in values if isinstance(value, list)), list(model.peft_config))
    if len(names) != 1:
        raise InputError(f"the model has the active adapters {names}, but a run trains exactly one")
    return names[0]
