"""Turns a record into training sequences, with the tokens and labels that TRL's SFTTrainer would give it.

The fields that identify a record are the ones that are trained: a text, a list of messages, or a prompt and
a completion that are both texts or both lists of messages.
"""

import dataclasses
import inspect
import itertools
import logging
import re
from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeAlias

from bodega.client.recipe import Recipe
from bodega.client.sources.identity import InvalidRecordError, convert_to_tagged_value, select_values
from bodega.client.sources.options import SourceOptions
from bodega.client.sources.recipe_rows import check_not_serialized, is_chat, read_template_variables
from bodega.integrations.batches.batch_fields import IGNORED_LABEL
from bodega.integrations.batches.task_dataset import TAGGED_FIELD_PATHS
from bodega.integrations.recipes.text_checks import (
    check_answer_labeled,
    check_messages_rendered,
    check_reasoning_labeled,
    check_text_encoded,
)
from bodega.protocol.errors import InputError

logger = logging.getLogger(__name__)

_TokensAndMask: TypeAlias = tuple[list[int], list[bool]]  # The mask selects the tokens of the loss.

_find_generation_tag = re.compile(r"\{%-?\s*generation\s*-?%\}").search
_SAMPLE_CHAT = [{"role": "user", "content": "Question"}, {"role": "assistant", "content": "Answer"}]


def check_record_format(recipe: Recipe, tokenizer: Any) -> None:
    """Raise InputError if no member could train chats that the recipe provides for."""
    if recipe.assistant_only_loss and not _find_generation_tag(str(tokenizer.chat_template)):
        raise InputError(
            "assistant_only_loss=true needs a chat template that marks the assistant's text with "
            "{% generation %}; set one as chat_template in [tokenizer]"
        )
    if recipe.tokenizer.chat_template is not None or "messages" in recipe.field_paths:
        try:
            _encode_chats(tokenizer, [_SAMPLE_CHAT], recipe.assistant_only_loss, variables={})
        except InvalidRecordError as error:
            raise InputError(
                f"{error}; check chat_template in the recipe's [tokenizer], which must be Jinja text"
            ) from error


@dataclasses.dataclass(frozen=True)
class RecordEncoder:
    """A `split_row`. A record of another form raises InputError, or is declined with `skip_invalid`."""

    recipe: Recipe
    tokenizer: Any
    skip_invalid: bool = False

    def __call__(
        self, row: Mapping[str, Any], *, text_field: str | Sequence[str] | None = None
    ) -> list[dict[str, list[int]]]:
        """`text_field` defaults to that of the client whose task a connector is reading."""
        field_paths = (
            TAGGED_FIELD_PATHS.get() if text_field is None else SourceOptions(text_field).field_paths
        )
        if not field_paths:
            raise InputError(
                "split_row was called directly, so the client's text_field is unknown; pass it to a "
                "connector as split_row=..., or call split_row(row, text_field=...)"
            )
        try:
            return encode_record(row, field_paths, self.recipe, self.tokenizer)
        except InvalidRecordError as error:
            if not self.skip_invalid:
                raise InputError(
                    f"cannot train the record {row!r:.200}: {error}. Leave such records out with "
                    "`bodega train --skip-invalid`, or with a record_filter"
                ) from error
            logger.warning("declining the record %.80r: %s", row, error)
            return []


def encode_record(
    row: Mapping[str, Any], field_paths: Sequence[str], recipe: Recipe, tokenizer: Any
) -> list[dict[str, list[int]]]:
    """Return the record's windows that have a label, or raise InvalidRecordError."""
    values = list(select_example(row, field_paths).values())
    if isinstance(values[0], str):
        check_not_serialized(values, field_paths, recipe.field_paths)
        ids, mask = _encode_texts(tokenizer, values)
    else:
        variables = _read_checked_variables(row, tokenizer)
        ids, mask = _encode_chats(tokenizer, values, recipe.assistant_only_loss, variables)
    labels = [token if is_trained else IGNORED_LABEL for token, is_trained in zip(ids, mask, strict=True)]
    return split_into_windows(ids, labels, recipe.sequence_length)


def select_example(row: Mapping[str, Any], field_paths: Sequence[str]) -> dict[str, Any]:
    """Return the values of `field_paths` under TRL's column names, or raise InvalidRecordError."""
    values = list(map(convert_to_tagged_value, select_values(row, field_paths)))
    is_text = all(isinstance(value, str) for value in values)
    if len(values) > 2 or not (is_text or all(map(is_chat, values))):
        raise InvalidRecordError(
            f"the fields {list(field_paths)} must be a text, a list of messages with 'role', or a prompt and "
            "a completion that are both texts or both such lists"
        )
    if len(values) == 2:
        return {"prompt": values[0], "completion": values[1]}
    return {"text" if is_text else "messages": values[0]}


def check_chat_example(
    example: Mapping[str, Any],
    tokenizer: Any,
    chat_template: str | None,
    prepare_messages: Callable[[Any], Any],
    *,
    is_assistant_only: bool,
) -> None:
    """Raise InvalidRecordError if the template omits text of a chat that TRL is going to render."""
    names = ("prompt", "completion") if "prompt" in example else ("messages",)
    chats = [example[name] for name in names if is_chat(example.get(name))]
    if messages := [message for chat in chats for message in chat]:
        # TRL accepts options of the tokenizer there. The check sets its own, except for the template.
        ignored_names = _list_option_names(tokenizer) - {"chat_template"}
        arguments = {"chat_template": chat_template} | read_template_variables(example)
        if (truncation := arguments.get("truncation")) and truncation != "do_not_truncate":
            raise InvalidRecordError(f"chat_template_kwargs has {truncation=!r:.40}, which may omit text")
        variables = {name: value for name, value in arguments.items() if name not in ignored_names}
        _check_chat(tokenizer, messages, is_assistant_only, variables, prepare_messages)


def split_into_windows(ids: list[int], labels: list[int], length: int) -> list[dict[str, list[int]]]:
    """Return the windows that have a label. They overlap by one token, so each label is predicted once."""
    return [
        {"input_ids": ids[start : start + length], "labels": labels[start : start + length]}
        for start in range(0, len(ids) - 1, length - 1)
        if any(label != IGNORED_LABEL for label in labels[start + 1 : start + length])
    ]


def _encode_texts(tokenizer: Any, texts: list[str]) -> _TokensAndMask:
    for part in texts:
        check_text_encoded(tokenizer, part)
    text = "".join(texts).removesuffix(tokenizer.eos_token) + tokenizer.eos_token
    ids = tokenizer(text, verbose=False)["input_ids"]
    prompt_ids = tokenizer(texts[0], verbose=False)["input_ids"] if len(texts) == 2 else []
    return ids, _mask_prompt(ids, [True] * len(ids), prompt_ids)


def _list_option_names(tokenizer: Any) -> set[str]:
    return inspect.signature(tokenizer.apply_chat_template).parameters.keys() - {"tools", "documents"}


def _read_checked_variables(row: Mapping[str, Any], tokenizer: Any) -> dict[str, Any]:
    variables = read_template_variables(row)
    # A record must not replace the template, or truncate its own tokens.
    if names := sorted(variables.keys() & _list_option_names(tokenizer)):
        raise InvalidRecordError(f"chat_template_kwargs has {names}, which are options of the tokenizer")
    return variables


def _encode_chats(
    tokenizer: Any, chats: list[Any], is_assistant_only: bool, variables: Mapping[str, Any]
) -> _TokensAndMask:
    if not chats[-1]:
        return [], []
    messages = [item for chat in chats for item in chat]
    _check_chat(tokenizer, messages, is_assistant_only, variables)
    ids, mask = _encode_chat(tokenizer, messages, is_assistant_only, variables)
    if len(chats) == 2 and chats[0]:
        prompt_ids, _ = _encode_chat(tokenizer, chats[0], False, variables, add_generation_prompt=True)
        mask = _mask_prompt(ids, mask, prompt_ids)
    check_answer_labeled(chats[-1], mask)
    return ids, mask


def _check_chat(
    tokenizer: Any,
    messages: list[Any],
    is_assistant_only: bool,
    variables: Mapping[str, Any],
    prepare_messages: Callable[[Any], Any] = list,
) -> None:
    def render_chat(chat: list[Any]) -> Any:
        return _apply_template(tokenizer, prepare_messages(chat), variables, tokenize=False)

    def decode_labels(chat: list[Any]) -> Any:
        ids, mask = _encode_chat(tokenizer, prepare_messages(chat), True, variables)
        return tokenizer.decode(list(itertools.compress(ids, mask)))

    check_messages_rendered(tokenizer, messages, render_chat)
    if is_assistant_only:
        check_reasoning_labeled(messages, render_chat, decode_labels)


def _apply_template(tokenizer: Any, messages: list[Any], variables: Mapping[str, Any], **options: Any) -> Any:
    """Transformers renders the template in Jinja's immutable sandbox, which has no file loader."""
    try:
        return tokenizer.apply_chat_template(messages, **variables, **options)
    except Exception as error:  # A template's expressions can raise any type.
        raise InvalidRecordError(f"the chat template failed: {error}") from error


def _encode_chat(
    tokenizer: Any,
    messages: list[Any],
    is_assistant_only: bool,
    variables: Mapping[str, Any],
    add_generation_prompt: bool = False,
) -> _TokensAndMask:
    result = _apply_template(
        tokenizer,
        messages,
        variables,
        add_generation_prompt=add_generation_prompt,
        return_assistant_tokens_mask=is_assistant_only,
        return_dict=True,
        tokenizer_kwargs={"verbose": False},
    )
    ids = result["input_ids"]
    return ids, list(map(bool, result["assistant_masks"])) if is_assistant_only else [True] * len(ids)


def _mask_prompt(ids: list[int], mask: list[bool], prompt_ids: list[int]) -> list[bool]:
    """A token that spans the end of the prompt belongs to the completion."""
    length, max_length = 0, min(len(ids), len(prompt_ids))
    while length < max_length and ids[length] == prompt_ids[length]:
        length += 1
    return [False] * length + mask[length:]
