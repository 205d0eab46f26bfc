"""The entries of RunManifest.model_metadata, which `save_initial_model` writes. A key has one format."""

import base64
import zlib
from collections.abc import Collection, Iterable, Mapping
from typing import TypeVar

import msgspec

from bodega.protocol.run.manifest import Aggregation, RunManifest, TensorSpec
from bodega.protocol.tensors import FLOAT_DTYPE_NAMES, find_buffer_names

StructT = TypeVar("StructT", bound=msgspec.Struct)

MODEL_METADATA_PREFIX = "bodega."
# JSON: a pattern of the names of tensors that members do not exchange -> their hash.
FROZEN_TENSORS_KEY = "bodega.frozen_tensors"
TRAINABLE_COUNT_KEY = "bodega.trainable_count"  # Of the parameters with requires_grad, in decimal.
BUFFER_NAMES_KEY = "bodega.buffer_names"  # A JSON list. Tasks download these tensors exactly.
ADAPTER_CONFIG_KEY = "bodega.adapter_config"  # PEFT's adapter_config.json.
# JSON: the settings of each adapter, in module order, if the model contains PEFT models instead of being one.
INNER_ADAPTER_CONFIGS_KEY = "bodega.inner_adapter_configs"
ADAPTER_LAYOUT_KEY = "bodega.adapter_layout"  # An encoded AdapterLayout.
TRANSFORMERS_CONFIGS_KEY = "bodega.transformers_configs"  # An encoded TransformersConfigs.
RECIPE_KEY = "bodega.recipe"  # An encoded PinnedRecipe of client/recipe.py.

# By task type, the modules that `PeftModel.from_pretrained` expects in an adapter's file.
HEAD_NAMES = {
    "SEQ_CLS": ("classifier", "score"),
    "TOKEN_CLS": ("classifier", "score"),
    "QUESTION_ANS": ("qa_outputs",),
}

# Written by release 0.2.0.
FROZEN_HASH_KEY = "bodega.frozen_weights"  # One hash of all the tensors that members do not exchange.
ADAPTER_SUFFIXES_KEY = "bodega.adapter_names"  # JSON: the end of a tensor's name -> its end in PEFT's file.


def list_buffer_names(names: Iterable[str], metadata: Mapping[str, str]) -> list[str]:
    """Return the tensors that the initial model declares as buffers, or that are named like statistics."""
    declared_names = msgspec.json.decode(metadata.get(BUFFER_NAMES_KEY, "[]"), type=set[str])
    return sorted(declared_names | find_buffer_names(names))


def mark_buffers(schema: Mapping[str, TensorSpec], metadata: Mapping[str, str]) -> dict[str, TensorSpec]:
    """Return a schema under which an update must list exactly the initial model's buffers."""
    names = set(list_buffer_names(schema, metadata))
    return {
        name: TensorSpec(spec.dtype, spec.shape, name in names) if spec.dtype in FLOAT_DTYPE_NAMES else spec
        for name, spec in schema.items()
    }


def has_declared_buffers(manifest: RunManifest) -> bool:
    """Whether the metadata implies all buffers. `save_initial_model` of release 0.3.0 listed them too."""
    return manifest.has_fixed_buffers or FROZEN_TENSORS_KEY in manifest.model_metadata


def create_update_schema(schema: dict[str, TensorSpec], manifest: RunManifest) -> dict[str, TensorSpec]:
    """Add the marks that are known to the `schema` of an earlier release's run, which has none."""
    if manifest.aggregation != Aggregation.MEAN:
        return schema
    return {
        name: spec if spec.is_buffer or has_declared_buffers(manifest) else schema[name]
        for name, spec in mark_buffers(schema, manifest.model_metadata).items()
    }


def restrict_buffers(
    schema: Mapping[str, TensorSpec], optional_names: Collection[str]
) -> dict[str, TensorSpec]:
    """Mark every unmarked float of `schema` as no buffer, except `optional_names`."""
    weight_names = set(list_unmarked_floats(schema)).difference(optional_names)
    return {
        name: TensorSpec(spec.dtype, spec.shape, False) if name in weight_names else spec
        for name, spec in schema.items()
    }


def list_unmarked_floats(schema: Mapping[str, TensorSpec]) -> list[str]:
    return [
        name for name, spec in schema.items() if spec.dtype in FLOAT_DTYPE_NAMES and spec.is_buffer is None
    ]


class AdapterLayout(msgspec.Struct, frozen=True):
    source_names: dict[str, str]  # A name in PEFT's file -> the run's tensor with that value.
    prompt_encoder_prefix: str = ""  # Of the tensors of a module whose output PEFT's file holds.
    is_base_checked: bool = False  # No frozen tensor is random. Release 0.3.0 did not check that.


class TransformersConfigs(msgspec.Struct, frozen=True):
    """The JSON files that `from_pretrained` reads beside the weights."""

    config: str
    generation_config: str = ""  # Empty for a model that does not generate.
    has_other_saved_layout: bool | None = None  # See client/models/saved_layout.py. None up to release 0.6.0.


def encode_compressed(value: msgspec.Struct) -> str:
    """Compressed, because every credentials file has a copy."""
    return base64.b64encode(zlib.compress(msgspec.json.encode(value))).decode()


def decode_compressed(text: str, value_type: type[StructT]) -> StructT:
    return msgspec.json.decode(zlib.decompress(base64.b64decode(text)), type=value_type)


def has_lora_tensors(names: Iterable[str]) -> bool:
    return any("lora_" in name for name in names)
