"""Checks the chats that a collator renders itself. Only its own calls show which template it uses."""

import contextlib
import dataclasses
import functools
import inspect
import itertools
import sys
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import jinja2  # A dependency of PyTorch.

from bodega.client.sources.identity import InvalidRecordError
from bodega.client.sources.recipe_rows import is_chat
from bodega.integrations.batches.collation import Collator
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
        chats = list(filter(_is_renderable, chats))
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
    apply_template = renderer.apply_chat_template
    get_template: Any = getattr(renderer, "get_chat_template", None)  # A processor has none.

    def render_chat(arguments: tuple[Any, ...], options: dict[str, Any], messages: list[Any]) -> str:
        options.pop("sanitize_control_tokens", None)  # It requires `tokenize=True`.
        result = apply_template(messages, *arguments, **options | _TEXT_OPTIONS)
        return "".join(result)

    def record_chats(conversation: Any, arguments: tuple[Any, ...], options: dict[str, Any]) -> None:
        render = functools.partial(render_chat, arguments, options)
        is_batch = bool(conversation) and isinstance(conversation[0], list | tuple)
        conversations = map(list, conversation if is_batch else [conversation])
        chats.extend(map(_RenderedChat, filter(_is_nonempty_chat, conversations), itertools.repeat(render)))

    def record_call(conversation: Any, *arguments: Any, **options: Any) -> Any:
        record_chats(conversation, arguments, options)
        return apply_template(conversation, *arguments, **options)

    def record_bound_call(*arguments: Any, **options: Any) -> Any:
        """A method that was bound earlier bypasses `record_call`, but it calls `get_chat_template`."""
        frame = sys._getframe(1)
        is_template_call = frame.f_code is getattr(apply_template, "__code__", None)
        if is_template_call and sys._getframe(2).f_code is not record_call.__code__:
            names, _, options_name, values = inspect.getargvalues(frame)
            call_options = {name: values[name] for name in names[1:]} | values.get(options_name or "", {})
            if "conversation" in names:  # An override may have only variadic parameters.
                record_chats(call_options.pop("conversation"), (), call_options)
        return get_template(*arguments, **options)

    observers: dict[str, Any] = {"apply_chat_template": record_call}
    if get_template:
        observers["get_chat_template"] = record_bound_call
    own_methods = {name: vars(renderer)[name] for name in observers.keys() & vars(renderer).keys()}
    try:
        vars(renderer).update(observers)
        yield
    finally:
        for name in observers:
            vars(renderer).pop(name, None)
        vars(renderer).update(own_methods)


def _is_renderable(chat: _RenderedChat) -> bool:
    """A collator may catch the template's error and render another chat instead."""
    try:
        chat.render_chat(chat.messages)
    except (jinja2.TemplateError, TypeError, ValueError):
        return False
    return True


def _is_nonempty_chat(messages: list[Any]) -> bool:
    return bool(messages) and is_chat(messages)
