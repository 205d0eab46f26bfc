"""A recipe: the data from which every member builds the same model, tokenizer and optimizer.

The operator writes it and members read it, so no field may name code or a file (journal/recipes.md).
"""

import hashlib
import json
import math
from collections.abc import Mapping, Sequence
from typing import Annotated, Any, Literal, TypeAlias

import msgspec

from bodega.client.settings import PASSAGES_PER_RECORD
from bodega.client.sources.options import DEFAULT_TEXT_FIELD, RecipeFields, SourceOptions
from bodega.protocol.errors import InputError
from bodega.protocol.limits import MAX_UPDATE_RECORDS
from bodega.protocol.model.model_metadata import RECIPE_KEY, decode_compressed
from bodega.protocol.run.manifest import RunManifest

_DEFAULT_TASK_SIZE = 256

_HubName: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"^\w[\w.-]*(/\w[\w.-]*)?\Z")]
_Identifier: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"^\w[\w.-]*\Z")]
_PositiveInteger: TypeAlias = Annotated[int, msgspec.Meta(gt=0)]
_PositiveFloat: TypeAlias = Annotated[float, msgspec.Meta(gt=0)]


class _Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    def __post_init__(self) -> None:
        for name, value in msgspec.structs.asdict(self).items():
            if isinstance(value, float) and not math.isfinite(value):
                raise ValueError(f"{name}={value} must be finite")


class ModelSection(_Section, frozen=True):
    name: _HubName  # Of a causal language model on the Hugging Face Hub.
    revision: _Identifier = "main"  # `bodega init` replaces a branch or tag by its commit.
    dtype: Literal["float32", "bfloat16"] = "float32"  # Of the base weights. An adapter is always float32.


class TokenizerSection(_Section, frozen=True):
    name: _HubName | None = None  # Default: the model's name and revision.
    revision: _Identifier | None = None
    chat_template: str | None = None  # Jinja text that replaces the tokenizer's own.


class AdapterSection(_Section, frozen=True):
    type: Literal["lora"] = "lora"
    rank: _PositiveInteger = 16
    alpha: _PositiveInteger = 32
    dropout: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.0
    target_modules: Literal["all-linear"] | tuple[_Identifier, ...] = "all-linear"


class OptimizerSection(_Section, frozen=True):
    learning_rate: _PositiveFloat
    type: Literal["adamw", "sgd"] = "adamw"
    batch_size: _PositiveInteger = 8  # Sequences per optimizer step.
    weight_decay: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    max_grad_norm: _PositiveFloat = 1.0
    warmup_steps: Annotated[int, msgspec.Meta(ge=0)] = 3  # At the start of each task.


class Recipe(_Section, frozen=True):
    model: ModelSection
    optimizer: OptimizerSection
    tokenizer: TokenizerSection = TokenizerSection()
    adapter: AdapterSection | None = None  # Without one, all weights are trained.
    text_field: str | Annotated[tuple[str, ...], msgspec.Meta(min_length=1, max_length=2)] = (
        DEFAULT_TEXT_FIELD
    )
    sequence_length: Annotated[int, msgspec.Meta(ge=2)] = 1024
    assistant_only_loss: bool = False
    gradient_checkpointing: bool = False
    # Without it, `bodega train` sizes its tasks by time. `apply_minimum` always sets it.
    records_per_update: Annotated[int, msgspec.Meta(gt=0, le=MAX_UPDATE_RECORDS)] | msgspec.UnsetType = (
        msgspec.UNSET
    )

    def __post_init__(self) -> None:
        SourceOptions(self.text_field)  # Refuses a repeated field.
        if self.adapter is None and self.model.dtype != "float32":
            raise ValueError(f"model.dtype={self.model.dtype!r} loses small steps, so it needs an [adapter]")

    @property
    def initial_task_size(self) -> int:
        return _DEFAULT_TASK_SIZE if self.records_per_update is msgspec.UNSET else self.records_per_update

    @property
    def field_paths(self) -> tuple[str, ...]:
        return SourceOptions(self.text_field).field_paths


class PinnedRecipe(_Section, frozen=True):
    """What a run stores. The hashes of the base weights are in the model's fingerprint."""

    recipe: Recipe
    model_config: str  # The base model's config.json.
    tokenizer_hashes: dict[str, str]  # By the name of a part of the tokenizer.


def find_pinned_recipe(model_metadata: Mapping[str, str]) -> PinnedRecipe | None:
    if RECIPE_KEY not in model_metadata:
        return None
    try:
        return decode_compressed(model_metadata[RECIPE_KEY], PinnedRecipe)
    except msgspec.DecodeError as error:
        raise InputError(f"the run's recipe is invalid, or needs a newer bodega: {error}") from error


def apply_minimum(recipe: Recipe, min_update_records: int, has_passages: bool = False) -> Recipe:
    """Programs pass `records_per_update` to `iter_tasks`, where it would count as the member's own choice."""
    if has_passages:  # A task of passages may end when it is half full.
        min_update_records = min(2 * PASSAGES_PER_RECORD * min_update_records, MAX_UPDATE_RECORDS)
    return msgspec.structs.replace(
        recipe, records_per_update=max(recipe.initial_task_size, min_update_records)
    )


def describe_recipe_changes(old_metadata: Mapping[str, str], new_metadata: Mapping[str, str]) -> list[str]:
    """Return one line per value that differs. Values are in JSON, which escapes control characters."""
    old, new = _list_recipe_values(old_metadata), _list_recipe_values(new_metadata)
    return [
        f"{name}: {old.get(name, '(none)')} -> {new.get(name, '(none)')}"
        for name in sorted(old.keys() | new.keys())
        if old.get(name) != new.get(name)
    ]


def _list_recipe_values(model_metadata: Mapping[str, str]) -> dict[str, str]:
    def hash_value(value: object) -> str:
        return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()[:16]

    try:
        if (pinned := find_pinned_recipe(model_metadata)) is None:
            return {}
    except InputError:
        return {"hash of an unreadable recipe": hash_value(model_metadata[RECIPE_KEY])}
    values = {
        "hash of config.json": hash_value(pinned.model_config),
        "hash of the tokenizer": hash_value(pinned.tokenizer_hashes),
    }
    for name, value in msgspec.to_builtins(pinned.recipe).items():
        fields = {f"{name}.{key}": value[key] for key in value} if isinstance(value, dict) else {name: value}
        values |= {key: json.dumps(item) for key, item in fields.items() if item is not None}
    return values


class _RecipeSourceOptions(SourceOptions, frozen=True):
    is_field_from_recipe = True


def check_training_fields(text_field: str | Sequence[str] | None, manifest: RunManifest) -> None:
    """Refuse fields whose records would match no other member's. Other names for the same form pass."""
    if text_field is None or (pinned := find_pinned_recipe(manifest.model_metadata)) is None:
        return
    paths, expected_paths = SourceOptions(text_field).field_paths, pinned.recipe.field_paths
    if paths == (DEFAULT_TEXT_FIELD,):  # For plain text. `check_renamed_fields` checks rows with fields.
        return
    if len(paths) != len(expected_paths):
        problem, advice = "another number of fields than", "convert the records to the recipe's form"
    elif len(paths) == 2 and set(enumerate(_fold_paths(paths))) & set(
        enumerate(_fold_paths(expected_paths)[::-1])
    ):
        problem, advice = "another order than", "name the prompt first and the completion second"
    else:
        return
    raise InputError(
        f"text_field={list(paths)} has {problem} the recipe's {list(expected_paths)}, so records that are "
        f"done or excluded would be trained; {advice}"
    )


def check_query_fields(
    text_field: str | Sequence[str] | None, manifest: RunManifest, allow_other_fields: bool
) -> None:
    """An exclusion or a query with other fields than the trained ones succeeds, but matches no record."""
    if (
        text_field is None
        or allow_other_fields
        or not (pinned := find_pinned_recipe(manifest.model_metadata))
    ):
        return
    paths, expected_paths = SourceOptions(text_field).field_paths, pinned.recipe.field_paths
    if _fold_paths(paths) != _fold_paths(expected_paths):
        raise InputError(
            f"text_field={list(paths)} differs from the recipe's {list(expected_paths)}, so it may match no "
            "trained record; use the recipe's fields, or pass --allow-other-fields (allow_other_fields=True) "
            "if these hold the values that members train"
        )


def _fold_paths(paths: Sequence[str]) -> list[str]:
    """A field is found whatever its case and padding."""
    return [path.strip().casefold() for path in paths]


def create_source_options(
    text_field: str | Sequence[str] | None,
    manifest: RunManifest,
    *,
    is_training: bool = False,
    allow_other_fields: bool = False,
    **options: Any,
) -> SourceOptions:
    """Members deduplicate only if they select the same fields, so a run's recipe sets the default."""
    if pinned := find_pinned_recipe(manifest.model_metadata):
        # With other fields, `allow_other_fields` confirms only those, and not serialized messages.
        paths = pinned.recipe.field_paths
        selected_paths = paths if text_field is None else SourceOptions(text_field).field_paths
        is_confirmed = allow_other_fields and _fold_paths(selected_paths) == _fold_paths(paths)
        options["recipe"] = RecipeFields(paths, is_training, is_confirmed and not is_training)
        if text_field is None:
            return _RecipeSourceOptions(pinned.recipe.text_field, **options)
    return SourceOptions(DEFAULT_TEXT_FIELD if text_field is None else text_field, **options)
