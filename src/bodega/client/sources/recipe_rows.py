"""A row in a run with a recipe: its template variables, and the fields that may replace the recipe's."""

import json
import re
from collections.abc import Mapping, Sequence
from typing import Any

from bodega.client.sources.identity import (
    InvalidRecordError,
    convert_to_tagged_value,
    encode_row,
    select_values,
)
from bodega.client.sources.options import DEFAULT_TEXT_FIELD, RecipeFields, SourceOptions
from bodega.protocol.manifest import TEMPLATE_VARIABLES_IDENTITY_VERSION, Normalization

TEMPLATE_FIELDS = ("chat_template_kwargs", "tools")
# TRL's names imply the form.
_IS_CHAT_BY_FIELD: dict[tuple[str, ...], bool] = {(DEFAULT_TEXT_FIELD,): False, ("messages",): True}
_OBJECT_LIST = re.compile(r"""\s*(\{\s*["']\w+["']\s*:\s*)?\[\s*\{.*\}\s*\]\s*(?(1)\}\s*)""", re.DOTALL)
_SERIALIZED_REASON = (
    "{} holds messages as a string, which is another record than the chat; store them as a list, in "
    "JSON Lines or Parquet"
)
_MESSAGE_KEY = re.compile(r"""["'](role|content|from|value)["']\s*:""")


def is_serialized_chat(text: str) -> bool:
    """Whether `text` is a list of messages, or an object that has only one, in JSON or in Python's syntax."""
    keys = set(_MESSAGE_KEY.findall(text)) if _OBJECT_LIST.fullmatch(text) else set()
    return keys >= {"role", "content"} or keys >= {"from", "value"}


def check_not_serialized(values: Sequence[Any], paths: Sequence[str], recipe_paths: Sequence[str]) -> None:
    """In a recipe for plain texts, a string of messages may be a record of source code."""
    if tuple(recipe_paths) != (DEFAULT_TEXT_FIELD,) and all(
        isinstance(value, str) and is_serialized_chat(value) for value in values
    ):
        raise InvalidRecordError(_SERIALIZED_REASON.format(list(paths)))


def check_row_form(row: Mapping[str, Any], paths: Sequence[str], recipe: RecipeFields) -> None:
    """Raise InvalidRecordError for values whose tag would not be that of the record that they stand for."""
    values = [value.decode() if isinstance(value, bytes) else value for value in select_values(row, paths)]
    check_not_serialized(values, paths, recipe.field_paths)
    if all(isinstance(value, str) for value in values):
        folded_paths = tuple(path.strip().casefold() for path in paths)
        if folded_paths == recipe.field_paths and _IS_CHAT_BY_FIELD.get(folded_paths):
            raise InvalidRecordError(
                f"{_SERIALIZED_REASON.format(list(paths))}. If it is a plain text, pass it in a text file or "
                "in bodega.Texts"
            )
    if recipe.is_training or len(paths) != len(recipe.field_paths):
        return  # A trainer refuses or declines other forms itself.
    values = list(map(convert_to_tagged_value, values))
    # A number has the tag of its string, so it can match a text.
    if any(isinstance(value, list | dict) for value in values) and not all(map(is_chat, values)):
        raise InvalidRecordError(
            f"the recipe trains only texts or lists of messages with 'role' in {list(paths)}, so this row "
            "matches no trained record; if its messages are strings of JSON, parse each one"
        )


def is_chat(value: object) -> bool:
    return isinstance(value, list) and all(isinstance(item, Mapping) and "role" in item for item in value)


def has_chats(row: Mapping[str, Any], paths: Sequence[str]) -> bool:
    return all(is_chat(convert_to_tagged_value(value)) for value in select_values(row, paths))


def has_tagged_variables(options: SourceOptions, identity_version: int) -> bool:
    """Whether a chat's tag covers the row's TEMPLATE_FIELDS."""
    return options.recipe is not None and identity_version >= TEMPLATE_VARIABLES_IDENTITY_VERSION


def read_template_variables(row: Mapping[str, Any]) -> dict[str, Any]:
    """Return the row's `chat_template_kwargs` with its `tools`. Either may be a string of JSON."""
    values = [convert_to_tagged_value(row.get(name)) for name in TEMPLATE_FIELDS]
    try:
        variables, tools = (
            convert_to_tagged_value(json.loads(value)) if value and isinstance(value, str) else value
            for value in values
        )
    except (ValueError, RecursionError) as error:
        raise InvalidRecordError(f"tools or chat_template_kwargs is not valid JSON: {error}") from error
    if not isinstance(variables := variables or {}, dict):
        raise InvalidRecordError("chat_template_kwargs must be an object")
    return variables | ({"tools": tools} if tools else {})


def check_renamed_fields(
    row: Mapping[str, Any], paths: Sequence[str], recipe_paths: Sequence[str], normalization: Normalization
) -> None:
    """Raise InvalidRecordError unless `paths` can be other names for `recipe_paths` in `row`."""
    try:
        recipe_identity = encode_row(row, recipe_paths, normalization)
    except InvalidRecordError:
        expects_chat = _IS_CHAT_BY_FIELD.get(tuple(recipe_paths))
        if len(paths) == len(recipe_paths) and expects_chat in (None, has_chats(row, paths)):
            return
        problem, advice = "another form than", "convert the records to the recipe's form"
    else:
        if recipe_identity == encode_row(row, paths, normalization):
            return
        problem = "other values than the row has in"
        advice = "omit --text-field, or, if the selected values are the records, remove those fields"
    raise InvalidRecordError(
        f"text_field={list(paths)} selects {problem} the recipe's {list(recipe_paths)}, so a record that is "
        f"done or excluded could be trained; {advice}"
    )
