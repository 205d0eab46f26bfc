"""Model files that users give and get: plain safetensors, and the directories of Transformers and PEFT."""

import json
import mmap
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from bodega.client.models.adapter_export import convert_to_adapter
from bodega.client.models.classifier_check import check_classifier_adapter
from bodega.client.models.saved_layout import convert_to_saved_layout
from bodega.protocol.errors import InputError
from bodega.protocol.model.model_metadata import (
    ADAPTER_CONFIG_KEY,
    ADAPTER_LAYOUT_KEY,
    BUFFER_NAMES_KEY,
    TRANSFORMERS_CONFIGS_KEY,
    AdapterLayout,
    TransformersConfigs,
    decode_compressed,
    encode_compressed,
)
from bodega.protocol.stores.buffers import BufferList
from bodega.protocol.tensors import Tensors, read_schema, view_file
from bodega.runtime.disk import Disk
from bodega.runtime.paths import is_directory, is_regular_file, path_exists
from bodega.runtime.temporary_files import open_output_file

ADAPTER_FILE_NAME = "adapter_model.safetensors"
ADAPTER_CONFIG_FILE_NAME = "adapter_config.json"
# Transformers prefers it to an index, and saving a model in the other layout leaves both in the directory.
TRANSFORMERS_FILE_NAME = "model.safetensors"
_CONFIG_FILE_NAME = "config.json"
# Saving a copy of a checkpoint changes these settings, but not the function that the model computes.
LOCAL_CONFIG_KEYS = frozenset(
    {"_name_or_path", "architectures", "dtype", "torch_dtype", "transformers_version", "use_cache"}
)
_CHECKPOINT_PREFIX = "_checkpoint_wrapped_module."
_FRAMEWORK_METADATA = {"format": "pt"}  # Transformers refuses a file that has metadata without this.


def map_file(path: Path) -> memoryview:
    with path.open("rb") as file:
        if not file.peek(1):
            raise InputError(f"{path.name} is empty")
        return memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))


def read_model_type(directory: Path) -> str | None:
    """Return the `model_type` of the Transformers configuration in `directory`, or None without one."""
    try:
        config = json.loads((directory / _CONFIG_FILE_NAME).read_bytes())
    except (OSError, ValueError):
        return None
    return config.get("model_type") if isinstance(config, dict) else None


def write_model_file(path: Path, data: BufferList, *, is_private: bool = False) -> None:
    disk = Disk()
    with open_output_file(path, is_private=is_private) as descriptor:
        offset = 0
        for part in data.iter_parts():
            disk.write_at(descriptor, part, offset)
            offset += len(part)


def choose_output_file(path: Path, metadata: Mapping[str, str]) -> Path:
    """In a run of a PEFT adapter or a Transformers checkpoint, a directory stands for the file in it.

    Only a model may be replaced, since another file may be the only copy of a private key or of records.
    A symbolic link to a file is replaced and not followed: its target may be a blob of the Hub's cache.
    """
    if TRANSFORMERS_CONFIGS_KEY in metadata and is_directory(path):
        path = path.resolve() / TRANSFORMERS_FILE_NAME
    elif ADAPTER_CONFIG_KEY in metadata and is_directory(path):
        path = path.resolve() / ADAPTER_FILE_NAME
    else:
        path = path.parent.resolve() / path.name
    if not is_directory(path.parent) or (path_exists(path) and not is_regular_file(path)):
        raise InputError(f"--output {path} must name a regular file in an existing directory")
    if TRANSFORMERS_CONFIGS_KEY in metadata and path.name == TRANSFORMERS_FILE_NAME:
        _check_existing_config(path.parent, metadata)
    if ADAPTER_CONFIG_KEY in metadata and path.name == ADAPTER_FILE_NAME:
        _check_no_other_base_model(path.parent, metadata)
    if path_exists(path) and path.stat().st_size:
        try:
            read_schema(map_file(path))
        except (OSError, InputError) as error:
            raise InputError(
                f"--output {path} exists and is not a readable safetensors file; it was not overwritten"
            ) from error
    return path


def _list_config_files(metadata: Mapping[str, str]) -> dict[str, str]:
    configs = decode_compressed(metadata[TRANSFORMERS_CONFIGS_KEY], TransformersConfigs)
    return {_CONFIG_FILE_NAME: configs.config, "generation_config.json": configs.generation_config}


def _check_no_other_base_model(directory: Path, metadata: Mapping[str, str]) -> None:
    base_path = json.loads(metadata[ADAPTER_CONFIG_KEY]).get("base_model_name_or_path")
    is_base_directory = base_path and Path(base_path).resolve() == directory
    if path_exists(directory / _CONFIG_FILE_NAME) and not is_base_directory:
        raise InputError(
            f"--output {directory} has a {_CONFIG_FILE_NAME}, so Transformers would apply the adapter to "
            "that model instead of its base model; choose another directory"
        )


def _check_existing_config(directory: Path, metadata: Mapping[str, str]) -> None:
    """`from_pretrained` would combine the new weights with another model's configuration or adapter."""
    if path_exists(directory / ADAPTER_CONFIG_FILE_NAME):
        raise InputError(
            f"--output {directory} has an {ADAPTER_CONFIG_FILE_NAME}, which Transformers would apply to this "
            "model; choose another directory"
        )
    if not path_exists(config_path := directory / _CONFIG_FILE_NAME):
        return
    expected = json.loads(_list_config_files(metadata)[_CONFIG_FILE_NAME])
    if read_model_type(directory) != (model_type := expected["model_type"]):
        raise InputError(
            f"--output {directory} has a {_CONFIG_FILE_NAME} without {model_type=}; it was not overwritten"
        )
    found = json.loads(config_path.read_bytes())
    difference = next(_iter_config_differences(found, expected), None)
    found_dtype, dtype = (config.get("dtype") or config.get("torch_dtype") for config in (found, expected))
    if dtype and found_dtype not in (None, dtype, "float32"):  # `from_pretrained` would round the weights.
        difference = f"dtype={found_dtype!r:.80} instead of the run's {dtype!r}"
    if difference:
        raise InputError(
            f"--output {directory} has a {_CONFIG_FILE_NAME} with {difference}; choose another directory, or "
            "remove that file"
        )


def _iter_config_differences(found: Mapping[str, Any], expected: Mapping[str, Any]) -> Iterator[str]:
    """Versions of Transformers write different keys, so only the common ones are compared."""
    found, expected = _normalize_rope_settings(found), _normalize_rope_settings(expected)
    for key in sorted((found.keys() & expected.keys()) - LOCAL_CONFIG_KEYS):
        if isinstance(found[key], dict) and isinstance(expected[key], dict):
            yield from (f"{key}.{text}" for text in _iter_config_differences(found[key], expected[key]))
        elif found[key] != expected[key]:
            yield f"{key}={found[key]!r:.80} instead of the run's {expected[key]!r:.80}"


def _normalize_rope_settings(config: Mapping[str, Any]) -> Mapping[str, Any]:
    """Add the `rope_parameters` of Transformers 5 to a configuration of Transformers 4."""
    if (
        "rope_parameters" in config
        or "rope_type" in config
        or not config.keys() & {"rope_theta", "rope_scaling"}
    ):
        return config
    scaling = config["rope_scaling"] if isinstance(config.get("rope_scaling"), dict) else {}
    parameters = {name: config[name] for name in config.keys() & {"rope_theta", "partial_rotary_factor"}}
    parameters |= {"rope_type": scaling.get("type", "default"), **scaling}
    # Some models have these parameters by layer type.
    return {**config, "rope_parameters": parameters | {"full_attention": parameters}}


def create_export_metadata(metadata: Mapping[str, str]) -> dict[str, str]:
    """It includes the run's metadata, so that a run that starts from the file has the same fingerprint."""
    return {**_FRAMEWORK_METADATA, **metadata}


def write_exported_model(
    path: Path, tensors: Tensors, metadata: Mapping[str, str], *, only_if_converted: bool = False
) -> bool:
    """Return whether `path` was written. With `only_if_converted`, that needs other tensors or metadata.

    Under PEFT's file name, the tensors get the names that PEFT expects, and its configuration is added.
    Under the file name of Transformers, they get the layout of `save_pretrained`, and the configuration files
    that the directory lacks are added.
    """
    run_tensors, run_metadata = tensors, metadata
    if ADAPTER_CONFIG_KEY in metadata and path.name == ADAPTER_FILE_NAME:
        tensors, config = convert_to_adapter(tensors, metadata), metadata[ADAPTER_CONFIG_KEY].encode()
        check_classifier_adapter(tensors, metadata)
        write_model_file(path.with_name(ADAPTER_CONFIG_FILE_NAME), BufferList([config]))
        metadata = {}
    elif TRANSFORMERS_CONFIGS_KEY in metadata and path.name == TRANSFORMERS_FILE_NAME:
        tensors, metadata = convert_to_saved_layout(tensors, metadata)
        for name, text in _list_config_files(metadata).items():
            if text and not path_exists(path.with_name(name)):
                write_model_file(path.with_name(name), BufferList([text.encode()]))
    elif any(_CHECKPOINT_PREFIX in name for name in tensors):
        tensors, metadata = _remove_checkpoint_prefixes(tensors, metadata)
    if only_if_converted and tensors is run_tensors and metadata == run_metadata:
        return False
    write_model_file(path, view_file(tensors, create_export_metadata(metadata)))
    return True


def _remove_checkpoint_prefixes(
    tensors: Tensors, metadata: Mapping[str, str]
) -> tuple[Tensors, dict[str, str]]:
    """Release 0.3.0 put PyTorch's checkpoint wrappers into a run's names. `load_state_dict` omits them."""

    def remove_prefixes(text: str) -> str:
        return text.replace(_CHECKPOINT_PREFIX, "")

    metadata = dict(metadata)
    if BUFFER_NAMES_KEY in metadata:
        metadata[BUFFER_NAMES_KEY] = remove_prefixes(metadata[BUFFER_NAMES_KEY])
    if ADAPTER_LAYOUT_KEY in metadata:
        layout = decode_compressed(metadata[ADAPTER_LAYOUT_KEY], AdapterLayout)
        names = {saved_name: remove_prefixes(name) for saved_name, name in layout.source_names.items()}
        metadata[ADAPTER_LAYOUT_KEY] = encode_compressed(AdapterLayout(names, layout.prompt_encoder_prefix))
    return {remove_prefixes(name): tensor for name, tensor in tensors.items()}, metadata
