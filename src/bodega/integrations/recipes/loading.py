"""Builds a recipe's model and tokenizer. The operator pins them, and members verify them."""

import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple

import peft
import torch
import transformers
from msgspec.structs import replace

from bodega.client.models.model_files import LOCAL_CONFIG_KEYS
from bodega.client.models.saved_layout import parse_config
from bodega.client.opening import PathArgument, load_credentials
from bodega.client.recipe import PinnedRecipe, Recipe, apply_minimum, find_pinned_recipe
from bodega.integrations.model.fingerprint import create_fingerprint, list_frozen_tensors
from bodega.integrations.model.initial_model import describe_initial_model
from bodega.integrations.model.model_tensors import convert_to_array, list_tensors
from bodega.integrations.model.tokenizer_check import check_tokenizer, hash_tokenizer
from bodega.integrations.model.transformers_checkpoint import describe_full_model
from bodega.integrations.recipes import checkpoint_files
from bodega.integrations.recipes.causality_check import check_next_token_prediction
from bodega.integrations.recipes.encoding import RecordEncoder, check_record_format
from bodega.integrations.recipes.text_checks import check_vocabulary
from bodega.protocol.config import Credentials
from bodega.protocol.errors import InputError
from bodega.protocol.limits import DEFAULT_MIN_RECORDS
from bodega.protocol.model.model_metadata import BUFFER_NAMES_KEY, RECIPE_KEY, encode_compressed
from bodega.protocol.tensors import Tensors


class LoadedRecipe(NamedTuple):
    model: Any  # On the CPU and in training mode. Each task loads its own trainable weights into it.
    tokenizer: Any
    recipe: Recipe

    @property
    def split_row(self) -> RecordEncoder:
        """The `split_row` for `train_model` and the other connectors. It does not refer to the model."""
        return RecordEncoder(self.recipe, self.tokenizer)


def load_recipe(
    credentials: PathArgument | Credentials,
    *,
    base_model: PathArgument | None = None,
    min_update_records: int = DEFAULT_MIN_RECORDS,
) -> LoadedRecipe:
    """Build the model and the tokenizer of the run's recipe. This does not contact the cluster.

    `base_model` is a directory with a copy of their files, which replaces the Hub. InputError means that the
    run has no recipe, or that the files are missing or differ from the operator's. The recipe's
    `records_per_update` is raised to `min_update_records`, which should equal that of the ClientSettings.
    """
    manifest = load_credentials(credentials).manifest
    loaded = load_pinned_recipe(manifest.model_metadata, base_model)
    return loaded._replace(
        recipe=apply_minimum(loaded.recipe, min_update_records, manifest.tags.has_passages)
    )


def load_pinned_recipe(metadata: Mapping[str, str], base_model: PathArgument | None) -> LoadedRecipe:
    if (pinned := find_pinned_recipe(metadata)) is None:
        raise InputError("the run has no recipe; its operator gives one to `bodega init --recipe`")
    loaded = build_recipe(pinned.recipe, base_model)
    try:
        check_tokenizer(loaded.tokenizer, metadata)
        _check_config(loaded.model.config, pinned.model_config)
        _check_frozen_weights(loaded.model, metadata)
    except InputError as error:
        section = pinned.recipe.model
        raise InputError(
            f"{error}; the run needs the unchanged files of {section.name} at revision {section.revision}"
        ) from error
    _check_trainable(loaded)  # An older `init` may have pinned an unusable template or model.
    return loaded


def load_pinned_tokenizer(metadata: Mapping[str, str], base_model: Path | None) -> Any:
    """Return the verified tokenizer of a run that has a recipe, without downloading the model's weights."""
    pinned = find_pinned_recipe(metadata)
    assert pinned is not None
    model, section = pinned.recipe.model, pinned.recipe.tokenizer
    directory = base_model or checkpoint_files.download_files(
        section.name or model.name, section.revision or model.revision, checkpoint_files.TOKENIZER_PATTERNS
    )
    checkpoint_files.check_files(directory)
    try:
        tokenizer = _build_tokenizer(pinned.recipe, directory)
    except Exception as error:  # Each file format has its own error types.
        raise InputError(f"cannot build the recipe's tokenizer from {directory}: {error}") from error
    check_tokenizer(tokenizer, metadata)
    return tokenizer


def build_recipe(recipe: Recipe, base_model: PathArgument | None) -> LoadedRecipe:
    """In the result, a revision that was downloaded is a commit."""
    if base_model is None:
        recipe, model_directory, tokenizer_directory = _download_recipe_files(recipe)
    else:
        model_directory = tokenizer_directory = Path(base_model).absolute()
    for directory in {model_directory, tokenizer_directory}:
        checkpoint_files.check_files(directory)
    try:
        model, tokenizer = (
            _build_model(recipe, model_directory),
            _build_tokenizer(recipe, tokenizer_directory),
        )
    except Exception as error:  # Each file format, model class and adapter has its own error types.
        raise InputError(
            f"cannot build the recipe's model and tokenizer from {model_directory}: {error}"
        ) from error
    return LoadedRecipe(model, tokenizer, recipe)


def describe_recipe_model(loaded: LoadedRecipe) -> tuple[Tensors, dict[str, str]]:
    """Return the tensors and the metadata of the run's initial model."""
    model, tokenizer, recipe = loaded
    max_length = getattr(model.config.get_text_config(), "max_position_embeddings", None)
    if max_length and recipe.sequence_length > max_length:
        raise InputError(
            f"sequence_length={recipe.sequence_length} exceeds the model's limit of {max_length}"
        )
    if len(tokenizer) > (embedding_count := len(model.get_input_embeddings().weight)):
        raise InputError(f"the tokenizer has {len(tokenizer)} tokens, but the model only {embedding_count}")
    _check_trainable(loaded)
    config_text = Path(model.config.name_or_path, checkpoint_files.CONFIG_FILE_NAME).read_text("utf-8")
    if recipe.adapter is None:
        arrays, metadata = describe_full_model(model)
    else:
        tensors, metadata = describe_initial_model(model)
        arrays = {name: convert_to_array(tensor.detach().contiguous()) for name, tensor in tensors.items()}
    pinned = PinnedRecipe(recipe, config_text, hash_tokenizer(tokenizer))
    return arrays, metadata | {RECIPE_KEY: encode_compressed(pinned)}


def _check_trainable(loaded: LoadedRecipe) -> None:
    model, tokenizer, recipe = loaded
    check_record_format(recipe, tokenizer)
    check_next_token_prediction(model, len(tokenizer), recipe.sequence_length)


def _download_recipe_files(recipe: Recipe) -> tuple[Recipe, Path, Path]:
    model, tokenizer = recipe.model, recipe.tokenizer
    model_directory = tokenizer_directory = checkpoint_files.download_files(
        model.name, model.revision, checkpoint_files.MODEL_PATTERNS
    )
    if tokenizer.name or tokenizer.revision:
        tokenizer_directory = checkpoint_files.download_files(
            tokenizer.name or model.name, tokenizer.revision or "main", checkpoint_files.TOKENIZER_PATTERNS
        )
        tokenizer = replace(tokenizer, revision=tokenizer_directory.name)
    model = replace(model, revision=model_directory.name)
    return replace(recipe, model=model, tokenizer=tokenizer), model_directory, tokenizer_directory


def _build_tokenizer(recipe: Recipe, directory: Path) -> Any:
    tokenizer: Any = transformers.AutoTokenizer.from_pretrained(
        directory, local_files_only=True, trust_remote_code=False
    )
    check_vocabulary(tokenizer)
    if recipe.tokenizer.chat_template is not None:
        tokenizer.chat_template = recipe.tokenizer.chat_template
    if tokenizer.eos_token is None:
        raise InputError("the tokenizer has no eos_token")
    if tokenizer.pad_token is None:
        tokenizer.pad_token = tokenizer.eos_token
    return tokenizer


def _build_model(recipe: Recipe, directory: Path) -> Any:
    result: Any = transformers.AutoModelForCausalLM.from_pretrained(
        directory,
        dtype=getattr(torch, recipe.model.dtype),
        local_files_only=True,
        output_loading_info=True,
        trust_remote_code=False,
        use_kernels=False,
        use_safetensors=True,
    )
    model, report = result
    if report["missing_keys"]:
        raise InputError(f"the checkpoint lacks the tensor {min(report['missing_keys'])!r}")
    if (adapter := recipe.adapter) is not None:
        targets = adapter.target_modules
        config = peft.LoraConfig(
            task_type="CAUSAL_LM",
            r=adapter.rank,
            lora_alpha=adapter.alpha,
            lora_dropout=adapter.dropout,
            target_modules=targets if isinstance(targets, str) else list(targets),
        )
        model = peft.get_peft_model(model, config)
        # An exported adapter names its base on the Hub, instead of a directory of the operator's.
        model.active_peft_config.base_model_name_or_path = recipe.model.name
        model.active_peft_config.revision = recipe.model.revision
    return model.train()


def _check_config(config: Any, expected_text: str) -> None:
    """This version of Transformers parses both files, so the operator may have another one."""
    expected, found = (
        _flatten_config(transformers.AutoConfig.for_model(**parse_config(text)).to_dict())
        for text in (expected_text, Path(config.name_or_path, checkpoint_files.CONFIG_FILE_NAME).read_bytes())
    )
    for name in sorted(expected.keys() | found.keys()):
        if found.get(name) != expected.get(name):
            raise InputError(
                f"the base model has {name}={found.get(name)!r} instead of {expected.get(name)!r}"
            )


def _flatten_config(settings: Mapping[Any, Any], prefix: str = "") -> dict[str, Any]:
    values: dict[str, Any] = {}
    for key in settings.keys() - LOCAL_CONFIG_KEYS:
        value, name = settings[key], f"{prefix}{key}"
        values |= _flatten_config(value, f"{name}.") if isinstance(value, dict) else {name: value}
    return values


def _check_frozen_weights(model: Any, metadata: Mapping[str, str]) -> None:
    """Each task checks them too, but only after the member has claimed records."""
    buffer_names = json.loads(metadata.get(BUFFER_NAMES_KEY, "[]"))
    shared_tensors = [
        tensor for name, tensor in list_tensors(model).items() if tensor.requires_grad or name in buffer_names
    ]
    if not create_fingerprint(model, list_frozen_tensors(model, shared_tensors)).items() <= metadata.items():
        raise InputError("the base model's weights differ from those of the run's recipe")
