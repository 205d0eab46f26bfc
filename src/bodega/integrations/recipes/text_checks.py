"""Checks that a tokenizer and a chat template keep the text that they are given."""

import functools
import itertools
import json
import re
import unicodedata
from collections.abc import Callable, Iterator
from typing import Any

from bodega.client.sources.identity import InvalidRecordError
from bodega.protocol.errors import InputError

_CONTENT_KEYS = ("content", "tool_calls", "function_call")
_ALTERNATIVE_CONTENT_KEYS = ("reasoning", "reasoning_content", "refusal", "text", "value")
_REASONING_KEYS = ("reasoning", "reasoning_content", "thinking")
_REASONING_MARKER = "7391reasoning5827"
_MEDIA_TYPES = ("image", "image_url", "video", "video_url", "audio", "audio_url", "input_audio")
_METADATA_KEYS = frozenset({"role", "type", "id", "tool_call_id"})
_CALL_KEYS = ("tool_calls", "function_call")
_ARGUMENT_KEYS = ("arguments", "args", "input", "parameters")  # They may be serialized as a string.
# Models omit the start tag of their first block if the prompt has it. An end tag after a space or a quote is
# then only mentioned.
_REASONING_BLOCK = re.compile(r"(<think>.*?</think>|\A(?:(?!</?think>).)*(?<![ `'\"(])</think>)", re.DOTALL)
_REASONING_TAG_START = re.compile(r"(?=</?think>)")


def check_vocabulary(tokenizer: Any) -> None:
    """Without its vocabulary file, Transformers builds a tokenizer from the special and added tokens."""
    added_ids = {*tokenizer.all_special_ids, *tokenizer.added_tokens_decoder}
    texts = (tokenizer.decode([index]) for index in tokenizer.get_vocab().values() if index not in added_ids)
    if not any(_count_alphanumerics(text) and _is_text_encoded(tokenizer, text) for text in texts):
        raise InputError(
            "the tokenizer has no vocabulary besides its special tokens, so it cannot encode text; the "
            "repository or the --base-model directory must have its files, such as tokenizer.json"
        )


def check_text_encoded(tokenizer: Any, text: str) -> None:
    """Raise InvalidRecordError if the tokens lack most of the letters and digits of `text`."""
    if not _is_text_encoded(tokenizer, text):
        raise InvalidRecordError(f"the tokenizer drops most of {text!r:.80}, or encodes it as unknown tokens")


def check_messages_rendered(
    tokenizer: Any,
    messages: list[dict[str, Any]],
    render_chat: Callable[[list[Any]], str],
    *,
    allows_media: bool = False,
) -> None:
    """Raise InvalidRecordError if the template or the tokenizer omits a message's content or tool call.

    A copy of the chat is rendered with a unique marker at the end of each unit that a template can omit: a
    content, a part, a text before a reasoning tag, a tool call and an argument. The marker survives a
    template that trims or escapes the text, or removes reasoning. With `allows_media`, a processor loads
    the parts that refer to an image, audio or video, so their addresses are no text.
    """
    marker_indexes = itertools.count()
    expected_markers: dict[str, tuple[int, str]] = {}  # The index of its message, and a description.

    def mark_value(value: Any, index: int, description: str) -> Any:
        if (allows_media and _is_media_part(value)) or not (_has_text(value) or _is_numeric(value)):
            return value
        marker = f"7391{next(marker_indexes):08}5827"
        expected_markers[marker] = index, description
        return _append_marker(value, marker) if _has_text(value) else _replace_numbers(value, int(marker))

    def mark_item(key: str, item: Any, index: int, description: str) -> Any:
        mark_unit = functools.partial(mark_value, index=index, description=description)
        if key not in _CALL_KEYS:
            return mark_unit(_mark_answers(item, mark_unit))
        marked_call = _mark_arguments(item, mark_unit)
        return item if marked_call == item and is_rendered_name(item) else mark_unit(marked_call)

    def is_rendered_name(item: Any) -> bool:
        """The only text of a tool call without arguments is its name, which the tools' list has too."""
        function = item.get("function") if isinstance(item, dict) else None
        name = function.get("name") if isinstance(function, dict) else None
        return isinstance(name, str) and name in render_chat(messages)

    marked_messages = []
    for index, message in enumerate(messages):
        description = f"message {index}, with role={message['role']!r:.40} and the keys {list(message)}"
        marked = dict(message)
        keys = [key for key in _CONTENT_KEYS if _has_text(message.get(key)) or _is_numeric(message.get(key))]
        # A template may test the truth of 0 or false, which a marker would change.
        if message.get("content") == 0 and render_chat(messages) == render_chat(
            [*messages[:index], message | {"content": ""}, *messages[index + 1 :]]
        ):
            raise InvalidRecordError(f"the chat template omits the content of {description}")
        for key in keys:
            value, location = message[key], f"the {key} ({type(message[key]).__name__}) of {description}"
            is_list = isinstance(value, list)
            marked[key] = (
                [mark_item(key, item, index, location) for item in value]
                if is_list
                else mark_item(key, value, index, location)
            )
        if not keys:
            other_members = {key: value for key, value in message.items() if key != "name"}
            if "content" in message:  # It is blank, and the other members may be metadata.
                other_members = {key: message[key] for key in _ALTERNATIVE_CONTENT_KEYS if key in message}
            if _has_text(other_members):
                marked |= mark_value(other_members, index, f"the text of {description}")
        marked_messages.append(marked)
        check_text_encoded(tokenizer, " ".join(_iter_strings(message.get("content"))))
    rendered_text = render_chat(marked_messages)
    for marker, (index, description) in expected_markers.items():
        if marker in rendered_text:
            continue
        # Reasoning is rendered while its turn is the last. It is beside a tool call, or replaces the content.
        message = messages[index]
        may_be_reasoning = message["role"] == "assistant" and (
            "tool_calls" in message or not _has_text(message.get("content"))
        )
        if not (may_be_reasoning and marker in render_chat(marked_messages[: index + 1])):
            has_end_tag = any("</think>" in text for text in _iter_strings(message.get("content")))
            advice = (
                "; if the text before </think> is reasoning, add the opening <think>" if has_end_tag else ""
            )
            raise InvalidRecordError(f"the chat template omits {description}{advice}")
    _check_parts_extracted(marked_messages, rendered_text)
    _check_last_reasoning(messages, render_chat)


def _mark_answers(content: Any, mark_unit: Callable[[Any], Any]) -> Any:
    """Mark each text that precedes a reasoning tag and is outside the blocks. Templates cut at these tags."""
    if isinstance(content, dict) and "text" in content:
        return content | {"text": _mark_answers(content["text"], mark_unit)}
    if not (isinstance(content, str) and "think>" in content):
        return content
    pieces = _REASONING_BLOCK.split(content)  # The blocks have the odd indexes.
    for index in range(0, len(pieces), 2):
        texts = _REASONING_TAG_START.split(pieces[index])
        pieces[index] = "".join(text if text.strip() == "</think>" else mark_unit(text) for text in texts)
    return "".join(pieces)


def _mark_arguments(call: Any, mark_unit: Callable[[Any], Any]) -> Any:
    """Without `arguments`, any object or list may have them, such as LangChain's `args`."""
    if not isinstance(call, dict):
        return call
    if isinstance(call.get("function"), dict):
        return call | {"function": _mark_arguments(call["function"], mark_unit)}
    marked = dict(call)
    for key in ["arguments"] if "arguments" in call else call.keys() - _METADATA_KEYS - {"name"}:
        if isinstance(value := call[key], dict):
            marked[key] = {name: mark_unit(argument) for name, argument in value.items()}
        elif value != "{}" and (key in _ARGUMENT_KEYS or isinstance(value, list)):
            marked[key] = mark_unit(value)
    return marked


def _check_parts_extracted(messages: list[dict[str, Any]], rendered_text: str) -> None:
    """A template for string content serializes a list of parts. Only a tool's result may be such data."""
    for index, message in enumerate(messages):
        content = message.get("content")
        if message["role"] == "tool" or not (isinstance(content, list) and _has_text(content)):
            continue
        if (
            str(content) in rendered_text
            or json.dumps(content, ensure_ascii=False, default=str) in rendered_text
        ):
            raise InvalidRecordError(
                f"the chat template prints the content of message {index}, a list, as source code; join its "
                "parts into one string"
            )


def check_answer_labeled(messages: list[dict[str, Any]], mask: list[bool]) -> None:
    """Raise InvalidRecordError if an assistant's message has text, but no token of `mask` is in the loss.

    Such a record would be declined, so the operator's template could select the records of an update.
    """
    answers = (message.get("content") for message in messages if message["role"] == "assistant")
    if not any(mask[1:]) and any(map(_has_text, answers)):  # The first token is never predicted.
        raise InvalidRecordError(
            "the chat template leaves the assistant's answer out of the loss; with assistant_only_loss, it "
            "must render the answer inside {% generation %}"
        )


def check_reasoning_labeled(
    messages: list[dict[str, Any]],
    render_chat: Callable[[list[Any]], str],
    decode_labels: Callable[[list[Any]], str],
) -> None:
    """Raise InvalidRecordError if the last message's reasoning is rendered, but is not in the loss."""
    if not (marked := _mark_reasoning(messages[-1], marks_block_before_answer=True)):
        return
    chat = [*messages[:-1], messages[-1] | marked]
    # A tokenizer may decode with spaces between its tokens.
    if _REASONING_MARKER in render_chat(chat) and _REASONING_MARKER not in decode_labels(chat).replace(
        " ", ""
    ):
        raise InvalidRecordError(
            "with assistant_only_loss, the chat template leaves the reasoning of message "
            f"{len(messages) - 1}, the last one, out of the loss; select its reasoning mode, as with "
            '"chat_template_kwargs": {"enable_thinking": true}, or remove the reasoning from the record'
        )


def _mark_reasoning(message: dict[str, Any], marks_block_before_answer: bool) -> dict[str, Any]:
    """Return the members that have an assistant's reasoning, with a marker at its end."""
    if message["role"] != "assistant":
        return {}
    marked = {
        key: _append_marker(message[key], _REASONING_MARKER)
        for key in _REASONING_KEYS
        if _has_text(message.get(key))
    }
    content = message.get("content")
    reasoning, end_tag, answer = "".join(_iter_strings(content)).partition("</think>")
    has_block = end_tag and reasoning.rpartition("<think>")[2].strip()
    is_copy = marked and all(
        text.strip() in reasoning for key in marked for text in _iter_strings(message[key])
    )
    if has_block and (marks_block_before_answer or is_copy or not answer.strip()):
        marked_content = _mark_reasoning_end(content)
        marked |= {} if marked_content == content else {"content": marked_content}
    return marked


def _mark_reasoning_end(content: Any) -> Any:
    """Insert the marker before the first `</think>` of a string, or of each text part."""
    if isinstance(content, list):
        return list(map(_mark_reasoning_end, content))
    if isinstance(content, dict) and "text" in content:
        return content | {"text": _mark_reasoning_end(content["text"])}
    return (
        content.replace("</think>", _REASONING_MARKER + "</think>", 1)
        if isinstance(content, str)
        else content
    )


def _check_last_reasoning(messages: list[dict[str, Any]], render_chat: Callable[[list[Any]], str]) -> None:
    """A message may have copies of its reasoning for several templates, so one rendered copy suffices."""
    # Before an answer, a template may remove a block by design, as DeepSeek-R1's does.
    marked = _mark_reasoning(messages[-1], marks_block_before_answer=False)
    if marked and _REASONING_MARKER not in render_chat([*messages[:-1], messages[-1] | marked]):
        raise InvalidRecordError(
            f"the chat template omits the reasoning of message {len(messages) - 1}, the last one, in "
            f"{list(marked)}; use a template that renders it, or remove it from the record"
        )


def _is_media_part(part: Any) -> bool:
    """Some templates also recognize a part without a `type`, by its key."""
    if not isinstance(part, dict):
        return False
    if "type" in part:
        return part["type"] in _MEDIA_TYPES
    return not _has_text(part.get("text")) and any(key in part for key in _MEDIA_TYPES)


def _has_text(value: Any) -> bool:
    return any(text.strip() for text in _iter_strings(value))


def _is_numeric(value: Any) -> bool:
    """Whether `value` is or contains a number or boolean. Those of a typed part are metadata."""
    if isinstance(value, dict):
        return "type" not in value and any(map(_is_numeric, value.values()))
    return any(map(_is_numeric, value)) if isinstance(value, list) else isinstance(value, int | float)


def _replace_numbers(value: Any, marker: int) -> Any:
    if isinstance(value, list):
        return [_replace_numbers(item, marker) for item in value]
    if isinstance(value, dict):
        return {key: _replace_numbers(item, marker) for key, item in value.items()}
    return marker if isinstance(value, int | float) else value


def _is_text_encoded(tokenizer: Any, text: str) -> bool:
    if tokenizer.unk_token:  # It may also be the end-of-text token, which a record can contain.
        text = text.replace(tokenizer.unk_token, " ")
    ids, unknown_id = (
        tokenizer(text, add_special_tokens=False, verbose=False)["input_ids"],
        tokenizer.unk_token_id,
    )
    decoded_text = tokenizer.decode([index for index in ids if index != unknown_id])
    return 2 * _count_alphanumerics(decoded_text) >= _count_alphanumerics(text)


def _count_alphanumerics(text: str) -> int:
    """The count does not depend on the tokenizer's Unicode normalization."""
    return sum(map(str.isalnum, unicodedata.normalize("NFKD", text)))


def _iter_strings(value: Any) -> Iterator[str]:
    if isinstance(value, str):
        yield value
    elif isinstance(value, list):
        for item in value:
            yield from _iter_strings(item)
    elif isinstance(value, dict):
        yield from _iter_strings([item for key, item in value.items() if key not in _METADATA_KEYS])


def _append_marker(value: Any, marker: str) -> Any:
    if isinstance(value, list):
        return [_append_marker(item, marker) for item in value]
    if isinstance(value, dict):
        return {
            key: item if key in _METADATA_KEYS else _append_marker(item, marker)
            for key, item in value.items()
        }
    return value + marker if isinstance(value, str) else value
