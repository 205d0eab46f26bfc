"""Converts a run's tensors to the layout that `save_pretrained` writes, and back.

Transformers renames and fuses some tensors on loading, such as a mixture's experts, and a run has the loaded
ones. Other readers of a checkpoint know only the saved layout (journal/transformers-checkpoints.md).
"""

import importlib
import importlib.util
import json
from collections.abc import Mapping
from typing import Any

import numpy as np

from bodega.protocol.errors import InputError
from bodega.protocol.model.model_metadata import (
    TRANSFORMERS_CONFIGS_KEY,
    TransformersConfigs,
    decode_compressed,
)
from bodega.protocol.tensors import Tensors, describe_tensors, view_bytes

# In the metadata of a file in the saved layout: a JSON list of the run's tensor names.
_LOADED_NAMES_KEY = "loaded_tensor_names"
# The configuration is untrusted, and other implementations may be kernels that Transformers downloads.
_MODEL_OPTIONS = {"attn_implementation": "eager", "experts_implementation": "eager"}


def has_other_saved_layout(config_text: str) -> bool:
    """Return whether `save_pretrained` converts a tensor of the model that `config_text` describes."""
    model = _create_empty_model(config_text)
    state = model.state_dict()
    saved_state = _revert_conversion(model, state)
    return saved_state.keys() != state.keys() or any(saved_state[name] is not state[name] for name in state)


def convert_to_saved_layout(tensors: Tensors, metadata: Mapping[str, str]) -> tuple[Tensors, dict[str, str]]:
    """Return the tensors and the metadata of `model.safetensors`, for a run of a Transformers checkpoint."""
    configs = decode_compressed(metadata[TRANSFORMERS_CONFIGS_KEY], TransformersConfigs)
    needs_conversion = configs.has_other_saved_layout
    if needs_conversion is None and importlib.util.find_spec("transformers"):
        needs_conversion = has_other_saved_layout(configs.config)
    if not needs_conversion:
        return tensors, dict(metadata)
    state = _revert_conversion(_create_empty_model(configs.config), _convert_to_torch(tensors))
    return _convert_to_numpy(state), {**metadata, _LOADED_NAMES_KEY: json.dumps(sorted(tensors))}


def convert_to_loaded_layout(tensors: Tensors, metadata: Mapping[str, str]) -> Tensors:
    """Return the run's tensors from those of any exported file, whose `metadata` is untrusted."""
    if _LOADED_NAMES_KEY not in metadata:
        return tensors
    try:
        configs = decode_compressed(metadata[TRANSFORMERS_CONFIGS_KEY], TransformersConfigs)
        empty_model = _create_empty_model(configs.config)
        state = (
            type(empty_model)
            .from_pretrained(
                None, config=empty_model.config, state_dict=_convert_to_torch(tensors), **_MODEL_OPTIONS
            )
            .state_dict()
        )
        state = {name: state[name] for name in json.loads(metadata[_LOADED_NAMES_KEY])}
        saved_tensors = _convert_to_numpy(_revert_conversion(empty_model, state))
    except InputError:
        raise
    except Exception as error:  # Each model class has its own error types.
        raise InputError(f"Transformers cannot load the exported tensors: {error!r}") from error
    # The loader also ignores, casts and initializes tensors, which would hide a change of the file.
    if describe_tensors(saved_tensors) != describe_tensors(tensors) or any(
        not np.array_equal(view_bytes(saved_tensors[name]), view_bytes(tensor))
        for name, tensor in tensors.items()
    ):
        raise InputError("the tensors of the file are not those that `save_pretrained` writes for its model")
    return _convert_to_numpy(state)


def parse_config(text: str | bytes) -> dict[str, Any]:
    """Parse a `config.json`, in which Transformers writes an infinity as `{"__float__": "Infinity"}`."""

    def decode_float(members: dict[str, Any]) -> Any:
        return float(members["__float__"]) if members.keys() == {"__float__"} else members

    return dict(json.loads(text, object_hook=decode_float))


def _create_empty_model(config_text: str) -> Any:
    try:
        torch, transformers = map(importlib.import_module, ("torch", "transformers"))
    except ImportError as error:
        raise InputError(
            f"the checkpoint layout of this model needs the huggingface extra ({error}); install it, or "
            "export to another file name than model.safetensors, which keeps the run's own tensors"
        ) from error
    config = transformers.AutoConfig.for_model(**parse_config(config_text))
    model_class = getattr(transformers, config.architectures[0])
    if getattr(config, "quantization_config", None) or not issubclass(
        model_class, transformers.PreTrainedModel
    ):
        raise InputError(f"architectures={config.architectures} must name an unquantized Transformers model")
    with torch.device("meta"):
        return model_class._from_config(config, **_MODEL_OPTIONS)


def _revert_conversion(model: Any, state: Mapping[str, Any]) -> dict[str, Any]:
    loading = importlib.import_module("transformers.core_model_loading")
    return dict(loading.revert_weight_conversion(model, state))


def _convert_to_torch(tensors: Tensors) -> dict[str, Any]:
    """The arrays are copied, because they may be read-only. NumPy's bfloat16 is unknown to PyTorch."""
    torch = importlib.import_module("torch")
    return {
        name: torch.from_numpy(np.array(array).view(f"i{array.itemsize}")).view(
            getattr(torch, array.dtype.name)
        )
        for name, array in tensors.items()
    }


def _convert_to_numpy(state: Mapping[str, Any]) -> Tensors:
    torch = importlib.import_module("torch")
    return {
        name: tensor.view(getattr(torch, f"int{8 * tensor.itemsize}"))
        .numpy(force=True)
        .view(str(tensor.dtype).removeprefix("torch."))
        for name, tensor in state.items()
    }
