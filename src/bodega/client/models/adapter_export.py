"""Converts a run's tensors to those of PEFT's adapter file, by the layout in the run's model metadata.

`save_initial_model` derives the layout from PEFT's `save_pretrained`, so only an adapter with a prompt
encoder needs PEFT here.
"""

import importlib
import json
from collections.abc import Mapping

import numpy as np

from bodega.protocol.errors import InputError
from bodega.protocol.model.model_metadata import (
    ADAPTER_CONFIG_KEY,
    ADAPTER_LAYOUT_KEY,
    ADAPTER_SUFFIXES_KEY,
    AdapterLayout,
    decode_compressed,
)
from bodega.protocol.tensors import Tensors

PROMPT_TENSOR_NAME = "prompt_embeddings"

_PLAIN_FILE_REMEDY = "write a plain file instead of a directory, for load_state_dict(..., strict=False)"


def convert_to_adapter(tensors: Tensors, metadata: Mapping[str, str]) -> Tensors:
    if ADAPTER_LAYOUT_KEY not in metadata:
        return _replace_suffixes(tensors, json.loads(metadata[ADAPTER_SUFFIXES_KEY]))
    layout = decode_compressed(metadata[ADAPTER_LAYOUT_KEY], AdapterLayout)
    adapter = {saved_name: tensors[name] for saved_name, name in layout.source_names.items()}
    if prefix := layout.prompt_encoder_prefix:
        weights = {name.removeprefix(prefix): tensors[name] for name in tensors if name.startswith(prefix)}
        adapter[PROMPT_TENSOR_NAME] = _compute_prompt(weights, metadata[ADAPTER_CONFIG_KEY])
    return adapter


def _compute_prompt(weights: Tensors, config_text: str) -> np.ndarray:
    """PEFT saves the output of the encoder that P-tuning and projected prefix tuning train."""
    try:
        torch, peft = importlib.import_module("torch"), importlib.import_module("peft")
    except ImportError as error:
        raise InputError(
            f"the adapter's prompt encoder needs PEFT ({error}); install the huggingface extra, "
            f"or {_PLAIN_FILE_REMEDY}"
        ) from error
    config = peft.PeftConfig.from_peft_type(**json.loads(config_text) | {"inference_mode": False})
    with torch.device("meta"):  # Leaves the caller's random generator alone.
        encoder = peft.PEFT_TYPE_TO_TUNER_MAPPING[config.peft_type](config)
    state = {name: torch.from_numpy(array.astype(np.float32)) for name, array in weights.items()}
    encoder.load_state_dict(state, assign=True)
    prompt: np.ndarray = encoder.eval()(torch.arange(len(state["embedding.weight"]))[None]).detach().numpy()
    return prompt.squeeze(0).astype(weights["embedding.weight"].dtype)


def _replace_suffixes(tensors: Tensors, suffixes: Mapping[str, str]) -> Tensors:
    """Convert the tensors of a run that release 0.2.0 started."""
    adapter = {}
    for name, tensor in tensors.items():
        suffix = max((end for end in suffixes if f".{name}".endswith(f".{end}")), key=len, default="")
        adapter[name.removesuffix(suffix) + suffixes.get(suffix, "")] = tensor
    for name in adapter:
        if not name.startswith("base_model.") or (
            name.endswith(".lora_B.weight") and name.replace(".lora_B.", ".lora_A.") not in adapter
        ):
            raise InputError(
                f"PEFT would not load tensor {name!r} correctly, because release 0.2.0 saved this run's "
                f"initial model; {_PLAIN_FILE_REMEDY}"
            )
    return adapter
