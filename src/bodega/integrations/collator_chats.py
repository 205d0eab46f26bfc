"""Checks the chats that a collator renders itself. Only its own calls show which template it uses."""

import contextlib
import dataclasses
import functools
import itertools
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from bodega.client.sources.identity import InvalidRecordError
from bodega.client.sources.recipe_rows import is_chat
from bodega.integrations.collation import Collator
from bodega.integrations.recipes.text_checks import check_messages_rendered
from bodega.protocol.errors import InputError

_TEXT_OPTIONS = {"tokenize": False, "return_dict": False, "return_assistant_tokens_mask": False}


class _RenderedChat(NamedTuple):
    messages: list[Any]
    render_chat: Callable[[list[Any]], str]


@dataclasses.dataclass(frozen=True)
class ChatCheckingCollator:
    """Raises InputError if `apply_chat_template` of `processor` or `tokenizer` omits text of a batch."""

    collate_examples: Collator
    processor: Any
    tokenizer: Any

    def __call__(self, examples: list[Any]) -> Any:
        chats: list[_RenderedChat] = []
        with contextlib.ExitStack() as contexts:
            for renderer in {id(item): item for item in (self.processor, self.tokenizer)}.values():
                contexts.enter_context(_observe_chats(renderer, chats))
            batch = self.collate_examples(examples)
        message_sets = [frozenset(map(repr, chat.messages)) for chat in chats]
        for chat, message_set in zip(chats, message_sets, strict=True):
            if any(message_set < other_set for other_set in message_sets):
                continue  # A collator may render a part of a chat to find its label mask.
            try:
                check_messages_rendered(self.tokenizer, *chat, allows_media=True)
            except InvalidRecordError as error:
                raise InputError(
                    f"SFTTrainer cannot train {chat.messages!r:.200}: {error}. Convert such examples in a "
                    "transform, or leave their records out with a record_filter"
                ) from error
        return batch


@contextlib.contextmanager
def _observe_chats(renderer: Any, chats: list[_RenderedChat]) -> Iterator[None]:
    apply_template, own_method = renderer.apply_chat_template, vars(renderer).get("apply_chat_template")

    def render_chat(arguments: tuple[Any, ...], options: dict[str, Any], messages: list[Any]) -> str:
        result = apply_template(messages, *arguments, **options | _TEXT_OPTIONS)
        return "".join(result)

    def record_call(conversation: Any, *arguments: Any, **options: Any) -> Any:
        render = functools.partial(render_chat, arguments, options)
        is_batch = bool(conversation) and isinstance(conversation[0], list | tuple)
        conversations = map(list, conversation if is_batch else [conversation])
        chats.extend(map(_RenderedChat, filter(_is_nonempty_chat, conversations), itertools.repeat(render)))
        return apply_template(conversation, *arguments, **options)

    try:
        vars(renderer)["apply_chat_template"] = record_call
        yield
    finally:
        vars(renderer).pop("apply_chat_template", None)
        if own_method is not None:
            vars(renderer)["apply_chat_template"] = own_method


def _is_nonempty_chat(messages: list[Any]) -> bool:
    return bool(messages) and is_chat(messages)
