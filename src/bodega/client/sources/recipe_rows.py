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
from bodega.protocol.run.manifest import TEMPLATE_VARIABLES_IDENTITY_VERSION, Normalization

TEMPLATE_FIELDS = ("chat_template_kwargs", "tools")
# TRL's names imply the form.
_IS_CHAT_BY_FIELD: dict[tuple[str, ...], bool] = {(DEFAULT_TEXT_FIELD,): False, ("messages",): True}
# The objects may be strings of JSON, as in the output of `Dataset.to_csv`.
_OBJECT_LIST = re.compile(
    r"""\s*(\{\s*["']\w+["']\s*:\s*)?\[\s*(?P<quote>["'])?\{.*\}["']?\s*\]\s*(?(1)\}\s*)""", re.DOTALL
)
_JSON_OBJECT = re.compile(r'\s*\{\s*".*\}\s*', re.DOTALL)
_SERIALIZED_REASON = (
    "{} holds messages as a string, which is another record than the chat; store them as a list, in "
    "JSON Lines or Parquet"
)
_MESSAGE_KEY = re.compile(r"""["'](role|content|from|value)["']\s*:""")


def is_serialized_chat(text: str) -> bool:
    """Whether `text` is a list of messages, or an object that has only one, in JSON or in Python's syntax."""
    if not (match := _OBJECT_LIST.fullmatch(text)):
        return False
    keys = set(_MESSAGE_KEY.findall(text.replace("\\", "") if match["quote"] else text))
    return keys >= {"role", "content"} or keys >= {"from", "value"}


def _has_serialized_chats(values: Sequence[Any], recipe_paths: Sequence[str]) -> bool:
    """In a recipe for plain texts, a string of messages may be a record of source code."""
    return tuple(recipe_paths) != (DEFAULT_TEXT_FIELD,) and all(
        isinstance(value, str) and is_serialized_chat(value) for value in values
    )


def check_not_serialized(values: Sequence[Any], paths: Sequence[str], recipe_paths: Sequence[str]) -> None:
    if _has_serialized_chats(values, recipe_paths):
        raise InvalidRecordError(_SERIALIZED_REASON.format(list(paths)))


def check_row_form(row: Mapping[str, Any], paths: Sequence[str], recipe: RecipeFields) -> None:
    """Raise InvalidRecordError for values whose tag would not be that of the record that they stand for."""
    values = [value.decode() if isinstance(value, bytes) else value for value in select_values(row, paths)]
    check_serialized_messages(values, paths, recipe)
    is_unconfirmed_query = not (recipe.is_training or recipe.allows_serialized_messages)
    if (
        is_unconfirmed_query
        and recipe.field_paths != (DEFAULT_TEXT_FIELD,)
        and any(map(_lacks_roles, values))
    ):
        raise InvalidRecordError(
            f"{list(paths)} has messages without a role, as in ShareGPT's form, which do not match the chats "
            "that the recipe trains; convert them to role and content. If members train them as they are, "
            "give them under the recipe's field names, with --allow-other-fields (allow_other_fields=True)"
        )
    if recipe.is_training and all(isinstance(value, str) for value in values):
        folded_paths = tuple(path.strip().casefold() for path in paths)
        if folded_paths == recipe.field_paths and _IS_CHAT_BY_FIELD.get(folded_paths):
            raise InvalidRecordError(
                f"{_SERIALIZED_REASON.format(list(paths))}. If it is a plain text, pass it in a text file or "
                "in bodega.Texts"
            )


def check_serialized_messages(values: Sequence[Any], paths: Sequence[str], recipe: RecipeFields) -> None:
    """A query can confirm such `values`, since release 0.5.0 or a custom `split_row` may train them."""
    if recipe.is_training:  # A trainer refuses or declines a list of strings itself.
        check_not_serialized(values, paths, recipe.field_paths)
    elif not recipe.allows_serialized_messages and (
        _has_serialized_chats(values, recipe.field_paths) or any(map(_is_json_object_list, values))
    ):
        raise InvalidRecordError(
            f"{_SERIALIZED_REASON.format(list(paths))}, and parse each message that is a string of JSON. If "
            "members train these strings as they are, give them to exclude, attest, lookup or overlap "
            "under the recipe's field names, with --allow-other-fields (allow_other_fields=True)"
        )


def _is_json_object_list(value: Any) -> bool:
    """Whether `value` is a list of JSON objects as strings, which pandas makes of a Dataset's messages."""
    items = convert_to_tagged_value(value)
    return isinstance(items, list) and any(
        isinstance(item, str) and _JSON_OBJECT.fullmatch(item) for item in items
    )


def _lacks_roles(value: Any) -> bool:
    items = convert_to_tagged_value(value)
    return isinstance(items, list) and any(isinstance(item, Mapping) and "role" not in item for item in items)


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
