"""Reads the model that a run starts from: a safetensors file, its shards, or a Transformers checkpoint."""

import logging
import re
from pathlib import Path
from typing import NamedTuple

import msgspec

from bodega.client.fake_trainer import create_fake_model
from bodega.client.models.model_files import (
    ADAPTER_CONFIG_FILE_NAME,
    ADAPTER_FILE_NAME,
    TRANSFORMERS_FILE_NAME,
    map_file,
    read_model_type,
)
from bodega.client.models.saved_layout import convert_to_loaded_layout
from bodega.codec.trimmed_norm import estimate_trimmed_norm
from bodega.protocol.errors import InputError
from bodega.protocol.limits import MAX_MODEL_BYTES
from bodega.protocol.model.model_metadata import (
    BUFFER_NAMES_KEY,
    FROZEN_HASH_KEY,
    FROZEN_TENSORS_KEY,
    MODEL_METADATA_PREFIX,
    list_buffer_names,
    mark_buffers,
)
from bodega.protocol.model.outliers import ModelNorms
from bodega.protocol.run.manifest import TensorSpec
from bodega.protocol.stores.buffers import BufferList
from bodega.protocol.tensors import (
    Tensors,
    describe_tensors,
    read_metadata,
    validate_update,
    view_file,
    view_tensors,
    view_update,
)
from bodega.runtime.paths import is_directory, is_regular_file, match_paths, path_exists

logger = logging.getLogger(__name__)

_INDEX_SUFFIX = ".safetensors.index.json"
_MAX_INDEX_BYTES = 64 * 2**20
_MIN_TRIMMED_WEIGHT_COUNT = 4096  # In a regression, one large intercept may show the scale of all weights.
_match_shard_name = re.compile(r".*-\d{5}-of-(?!00001)\d{5}\.safetensors").fullmatch
_CHECKPOINT_REMEDY = (
    "Load the model as the members will, write it with bodega.integrations.pytorch.save_initial_model, and "
    "give that file to --model. To use the tensors exactly as stored, link their files into an empty "
    "directory"
)


class InitialModel(NamedTuple):
    data: BufferList  # One safetensors file, which maps the operator's files.
    schema: dict[str, TensorSpec]
    metadata: dict[str, str]  # For the manifest.
    norms: ModelNorms


class _ShardIndex(msgspec.Struct):
    weight_map: dict[str, str]  # Tensor name -> file name.
    metadata: dict[str, object] | None = None


def load_initial_model(path: Path | None) -> InitialModel:
    """`path` is a safetensors file, an index of shards or their directory. None is the fake model."""
    try:
        tensors, metadata = (create_fake_model(), {}) if path is None else _read_model(path)
        if not tensors:
            raise InputError("it has no tensor")
        if (byte_count := sum(tensor.nbytes for tensor in tensors.values())) > MAX_MODEL_BYTES:
            raise InputError(f"its tensors have {byte_count} bytes, and the limit is {MAX_MODEL_BYTES}")
        metadata = {key: value for key, value in metadata.items() if key.startswith(MODEL_METADATA_PREFIX)}
        schema, buffer_names = describe_tensors(tensors), list_buffer_names(tensors, metadata)
        if unknown_names := [name for name in buffer_names if name not in schema]:
            raise InputError(f"{BUFFER_NAMES_KEY} has {unknown_names[0]!r}, which is not one of its tensors")
        norms = compute_model_norms(tensors, metadata)
    except msgspec.DecodeError as error:
        raise InputError(f"{BUFFER_NAMES_KEY} of {path} must be a JSON array of names: {error}") from error
    except (OSError, InputError) as error:
        raise InputError(f"cannot use {path} as the model: {error}") from error
    return InitialModel(view_file(tensors), schema, metadata, norms)


def compute_model_norms(tensors: Tensors, metadata: dict[str, str]) -> ModelNorms:
    """Raise InputError if a value is not finite."""
    schema = mark_buffers(describe_tensors(tensors), metadata)
    total_norm, _ = validate_update(schema, view_update(tensors, b"", list_buffer_names(tensors, metadata)))
    weights = [tensors[name] for name in sorted(schema) if schema[name].is_buffer is False]
    if sum(tensor.size for tensor in weights) < _MIN_TRIMMED_WEIGHT_COUNT:
        return ModelNorms(total_norm, total_norm)
    return ModelNorms(total_norm, min(total_norm, estimate_trimmed_norm(weights)))


def _read_model(path: Path) -> tuple[Tensors, dict[str, str]]:
    """Transformers and PEFT store other tensors than their loaded models have, which members train."""
    directory = path if is_directory(path) else path.parent
    is_adapter = is_regular_file(directory / ADAPTER_CONFIG_FILE_NAME)
    is_adapter &= path in (directory, directory / ADAPTER_FILE_NAME)
    checkpoint_paths = (directory, directory / TRANSFORMERS_FILE_NAME, directory / f"model{_INDEX_SUFFIX}")
    if not is_adapter and not (path in checkpoint_paths and read_model_type(directory)):
        return _map_model(path)
    if path != directory or any(match_paths(directory, "*.safetensors")):
        tensors, metadata = _map_model(path)
        if FROZEN_TENSORS_KEY in metadata or FROZEN_HASH_KEY in metadata:  # Written from a loaded model.
            return tensors, metadata
    if is_adapter:
        raise InputError(f"it is a PEFT adapter, which does not pin its base model. {_CHECKPOINT_REMEDY}")
    try:
        from bodega.integrations.model.transformers_checkpoint import load_checkpoint

        return load_checkpoint(directory)
    except ImportError as error:
        raise InputError(
            f"it is a Transformers checkpoint, which needs the huggingface extra ({error}). Install that, or "
            f"do this on another machine: {_CHECKPOINT_REMEDY}"
        ) from error
    except InputError as error:
        raise InputError(f"{error}. {_CHECKPOINT_REMEDY}") from error


def _map_model(path: Path) -> tuple[Tensors, dict[str, str]]:
    if is_regular_file(path / TRANSFORMERS_FILE_NAME):
        if path_exists(path / f"model{_INDEX_SUFFIX}") and any(match_paths(path, "model-*-of-*.safetensors")):
            logger.warning(
                "%s also has shards; using its %s, as Transformers does", path, TRANSFORMERS_FILE_NAME
            )
        path /= TRANSFORMERS_FILE_NAME
    elif is_directory(path):
        candidates = sorted(match_paths(path, f"*{_INDEX_SUFFIX}")) or sorted(
            match_paths(path, "*.safetensors")
        )
        if len(candidates) != 1:
            names = [candidate.name for candidate in candidates[:5]]
            raise InputError(f"expected one *{_INDEX_SUFFIX} or one *.safetensors in it, found {names}")
        path = candidates[0]
    if path.suffix == ".json":
        return _map_shards(path)
    if _match_shard_name(path.name):
        raise InputError(f"{path.name} is one shard of several; name the model's *{_INDEX_SUFFIX}")
    data = map_file(path)
    metadata = read_metadata(data)
    return convert_to_loaded_layout(view_tensors(data), metadata), metadata


def _map_shards(index_path: Path) -> tuple[Tensors, dict[str, str]]:
    try:
        index = msgspec.json.decode(map_file(index_path)[:_MAX_INDEX_BYTES], type=_ShardIndex)
    except msgspec.DecodeError as error:
        raise InputError(f"{index_path.name} is not an index of safetensors shards: {error}") from error
    weight_map, tensors = index.weight_map, Tensors()
    metadata = {
        key: value if isinstance(value, str) else msgspec.json.encode(value).decode()
        for key, value in (index.metadata or {}).items()
    }
    for file_name in dict.fromkeys(weight_map.values()):
        try:
            shard = view_tensors(data := map_file(index_path.parent / file_name))
            _merge_metadata(metadata, read_metadata(data))
        except InputError as error:
            raise InputError(f"shard {file_name}: {error}") from error
        if misplaced_names := [name for name in shard if weight_map.get(name) != file_name]:
            raise InputError(f"shard {file_name} has {misplaced_names[0]!r}, but the index does not say so")
        tensors |= shard
    if missing_names := [name for name in weight_map if name not in tensors]:
        raise InputError(f"shard {weight_map[missing_names[0]]} lacks {missing_names[0]!r}")
    return tensors, metadata


def _merge_metadata(metadata: dict[str, str], shard_metadata: dict[str, str]) -> None:
    """A shard may list only its own buffers. Every other entry of Bodega's must agree."""
    for key, value in shard_metadata.items():
        if key == BUFFER_NAMES_KEY:
            names = {*list_buffer_names((), metadata), *list_buffer_names((), shard_metadata)}
            metadata[key] = msgspec.json.encode(sorted(names)).decode()
        elif key.startswith(MODEL_METADATA_PREFIX) and metadata.setdefault(key, value) != value:
            raise InputError(f"its {key} differs from that of the index or of another shard")
