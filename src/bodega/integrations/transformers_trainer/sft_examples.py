"""Builds SFTTrainer's example from the fields that the client's `text_field` selects.

TRL chooses what to train by column name, so a whole row could train other fields than the selected ones.
"""

import json
from collections.abc import Mapping, Sequence
from typing import Any

from bodega.client.sources.identity import InvalidRecordError, select_values
from bodega.client.sources.recipe_rows import is_chat, read_template_variables
from bodega.integrations.recipes.encoding import select_example
from bodega.protocol.errors import InputError

_CONTENT_COLUMNS = ("text", "messages", "completion", "conversations", "input_ids")
_CHAT_COLUMNS = ("tools", "chat_template_kwargs", "image", "images")
_LABEL_COLUMNS = ("labels", "completion_mask", "assistant_masks", "seq_lengths")
_TRANSFORM_HINT = "pass a transform that returns the example, or transform=dict to give TRL the whole row"


def build_example(field_paths: Sequence[str], has_recipe: bool, row: Mapping[str, Any]) -> dict[str, Any]:
    """Without a recipe, `text_field` may name a mere identifier, so a row with other content is refused."""
    if "input_ids" in field_paths:
        # By default, TRL applies `completion_mask` only if the example has a prompt and a completion.
        pair_columns = (
            ("prompt", "completion") if {"prompt", "completion", "completion_mask"} <= row.keys() else ()
        )
        return _select_columns(row, ("input_ids", *_LABEL_COLUMNS, *pair_columns))
    if "conversations" in field_paths and not has_recipe:  # TRL converts the ShareGPT format.
        return _select_columns(row, ("conversations", *_CHAT_COLUMNS))
    content_paths = [path for path in field_paths if path not in _CHAT_COLUMNS] or field_paths
    try:
        example = select_example(row, content_paths)
        if has_recipe:
            return example | (_select_template_columns(row) if all(map(is_chat, example.values())) else {})
    except InvalidRecordError as error:
        raise InputError(f"SFTTrainer cannot train {row!r:.200}: {error}; {_TRANSFORM_HINT}") from error
    if len(content_paths) == 2 and (content_paths[0] in _CONTENT_COLUMNS or content_paths[1] == "prompt"):
        raise InputError(
            f"text_field={list(field_paths)} makes {content_paths[0]!r} the prompt, outside the loss, "
            f"and {content_paths[1]!r} the completion; {_TRANSFORM_HINT}"
        )
    values = dict(zip(example, select_values(row, content_paths), strict=True))
    is_renamed = any(row.get(name) is not value and row.get(name) != value for name, value in values.items())
    if is_renamed and (other_columns := _select_columns(row, _CONTENT_COLUMNS)).keys() - set(field_paths):
        raise InputError(
            f"text_field selects {list(field_paths)}, but SFTTrainer would train the row's "
            f"{list(other_columns)}; {_TRANSFORM_HINT}"
        )
    # Without a recipe, TRL gets the member's own nulls and numbers, but no bytes or arrays.
    return (values if _is_json_value(values) else example) | _select_columns(row, _CHAT_COLUMNS)


def _select_template_columns(row: Mapping[str, Any]) -> dict[str, Any]:
    variables = read_template_variables(row)
    columns = {"tools": variables.pop("tools", None), "chat_template_kwargs": variables}
    return {name: value for name, value in columns.items() if value}


def _is_json_value(value: Any) -> bool:
    try:
        json.dumps(value)
    except TypeError:
        return False
    return True


def _select_columns(row: Mapping[str, Any], names: Sequence[str]) -> dict[str, Any]:
    return {name: row[name] for name in names if name in row}
