"""Converts a Transformers checkpoint to a run's initial model (journal/transformers-checkpoints.md).

A checkpoint's tensors differ from those of the model that `from_pretrained` makes of it: the loader adds
prefixes, renames and fuses tensors, ties weights, casts them and ignores legacy buffers. Members train the
loaded model, so the run is defined by that loader too.
"""

from pathlib import Path
from typing import Any

import transformers

from bodega.client.models.saved_layout import has_other_saved_layout
from bodega.integrations.model.initial_model import describe_initial_model
from bodega.integrations.model.model_tensors import convert_to_array
from bodega.protocol.errors import InputError
from bodega.protocol.model.model_metadata import (
    TRANSFORMERS_CONFIGS_KEY,
    TransformersConfigs,
    encode_compressed,
)
from bodega.protocol.tensors import Tensors


def load_checkpoint(directory: Path) -> tuple[Tensors, dict[str, str]]:
    """Return the tensors and the metadata of a run that trains the whole model in `directory`."""
    try:
        model = _load_model(directory)
    except InputError:
        raise
    except Exception as error:  # Each file format and each model class has its own error types.
        raise InputError(f"Transformers {transformers.__version__} cannot load it: {error}") from error
    return describe_full_model(model)


def describe_full_model(model: Any) -> tuple[Tensors, dict[str, str]]:
    """Like `load_checkpoint`, for a model that is loaded."""
    tensors, metadata = describe_initial_model(model, includes_frozen_parameters=True)
    generation_config = model.generation_config.to_json_string() if model.can_generate() else ""
    vars(model.config).pop("transformers_weights", None)  # An export has the default file name.
    model.config.architectures = [type(model).__name__]
    config_text = model.config.to_json_string()
    configs = TransformersConfigs(config_text, generation_config, has_other_saved_layout(config_text))
    metadata[TRANSFORMERS_CONFIGS_KEY] = encode_compressed(configs)
    return {name: convert_to_array(value.detach().contiguous()) for name, value in tensors.items()}, metadata


def _load_model(directory: Path) -> Any:
    options: dict[str, Any] = {"local_files_only": True, "trust_remote_code": False}
    config = transformers.AutoConfig.from_pretrained(directory, **options)
    if getattr(config, "quantization_config", None):
        raise InputError("its config.json has a quantization_config, and quantized weights cannot be trained")
    names = config.architectures or []
    if len(names) != 1 or not hasattr(transformers, names[0]):
        raise InputError(
            f"its config.json has architectures={names}, expected one model class of Transformers "
            f"{transformers.__version__}"
        )
    model, report = getattr(transformers, names[0]).from_pretrained(
        directory, output_loading_info=True, use_kernels=False, **options
    )
    if missing_names := sorted(report["missing_keys"]):
        unused_names = sorted(report["unexpected_keys"])
        raise InputError(
            f"it lacks {len(missing_names)} tensors of {names[0]}, such as {missing_names[0]!r}, which would "
            "start with random values"
            + (f", and has {len(unused_names)} others, such as {unused_names[0]!r}" if unused_names else "")
        )
    return model
