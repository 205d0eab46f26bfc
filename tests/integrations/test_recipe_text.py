"""A recipe trains the text that it tags, or refuses the tokenizer, the template or the record."""

import fnmatch

import msgspec
import numpy as np
import pytest

from bodega import InputError
from bodega.client.recipe import Recipe
from bodega.client.sources.identity import InvalidRecordError
from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "peft")

import transformers  # noqa: E402

from bodega.integrations.recipes.checkpoint_files import TOKENIZER_PATTERNS  # noqa: E402
from bodega.integrations.recipes.encoding import check_record_format, encode_record, select_example  # noqa: E402
from bodega.integrations.recipes.loading import build_recipe  # noqa: E402
from tests.integrations.chat_model import create_chat_model, create_tokenizer  # noqa: E402

RECIPE = msgspec.convert(
    {"model": {"name": "a/b"}, "optimizer": {"learning_rate": 0.1}, "text_field": "messages"}, Recipe
)
QUESTION = {"role": "user", "content": "When?"}
TOOL_CALL = {"type": "function", "function": {"name": "get_time", "arguments": {"zone": "UTC"}}}
STRICT_TEMPLATE = (
    "{% for m in messages if m.role in ['user', 'assistant'] %}<{{ m.role }}>"
    "{% if m.content is string %}{{ m.content.split('</think>')[-1] | trim | tojson }}{% endif %}{% endfor %}"
)
TOOL_TEMPLATE = "{{ tools | tojson }}{% for m in messages %}{{ m.content }}{{ m.tool_calls }}{% endfor %}"


def render_record(value, template=STRICT_TEMPLATE, **columns):
    tokenizer = create_tokenizer()
    tokenizer.chat_template = template
    (window,) = encode_record({"value": value, **columns}, ["value"], RECIPE, tokenizer)
    return "".join(map(chr, window["input_ids"]))


@pytest.mark.parametrize("class_name", ["BertTokenizer", "GemmaTokenizer", "Qwen2Tokenizer", "T5Tokenizer"])
def test_a_tokenizer_without_its_vocabulary_is_refused(tmp_path, class_name):
    create_chat_model().save_pretrained(tmp_path)
    settings = {"tokenizer_class": class_name, "eos_token": "</s>"}
    (tmp_path / "tokenizer_config.json").write_bytes(msgspec.json.encode(settings))
    with pytest.raises(InputError, match="no vocabulary"):
        build_recipe(RECIPE, tmp_path)


@pytest.mark.parametrize("class_name", ["BertTokenizer", "T5Tokenizer", "XLMRobertaTokenizer"])
def test_vocabulary_files_are_downloaded(class_name):
    for name in getattr(transformers, class_name).vocab_files_names.values():
        assert any(fnmatch.fnmatch(name, pattern) for pattern in TOKENIZER_PATTERNS)


@pytest.mark.parametrize("value", ["Полдень", [QUESTION, {"role": "assistant", "content": "Полдень"}]])
def test_text_outside_the_vocabulary_is_invalid(value):
    with pytest.raises(InvalidRecordError, match="tokenizer drops"):
        render_record(value)


@pytest.mark.parametrize(
    "message",
    [
        {"role": "assistant", "content": [{"type": "text", "text": "Noon"}]},
        {"role": "assistant", "text": "Noon"},
        {"role": "bot", "content": "When?"},
        {"role": "assistant", "content": "Checking", "tool_calls": [TOOL_CALL]},
    ],
)
def test_a_message_that_the_template_omits_is_invalid(message):
    with pytest.raises(InvalidRecordError, match=r"omits .* message 1"):
        render_record([QUESTION, message, QUESTION])


def test_a_template_may_trim_and_escape_text_and_drop_earlier_reasoning():
    answer = {"role": "assistant", "content": '<think>Look</think> At "noon" \n'}
    assert render_record([QUESTION, answer, QUESTION]).count(r'<assistant>"At \"noon\""') == 1


def test_a_template_name_is_refused():
    tokenizer = create_tokenizer()
    tokenizer.chat_template = "alpaca"
    with pytest.raises(InputError, match="must be Jinja text"):
        check_record_format(RECIPE, tokenizer)


def test_bytes_arrays_and_null_members_are_trained_as_they_are_tagged():
    call = {
        "type": b"function",
        "function": {"name": b"get_time", "arguments": {"zone": b"UTC", "day": None}},
    }
    stored = [
        {"role": b"user", "content": b"When?", "tool_calls": None},
        {"role": b"assistant", "content": None, "tool_calls": np.array([call])},
    ]
    expected = render_record(
        [QUESTION, {"role": "assistant", "tool_calls": [TOOL_CALL]}], TOOL_TEMPLATE, tools=[{"name": "f"}]
    )
    assert render_record(stored, TOOL_TEMPLATE, tools=[{"name": b"f", "strict": None}]) == expected
    assert render_record(b" Two  spaces\r\n") == " Two  spaces\r\n\2"
    chat = [{"role": "user", "content": "Cafe\u0301"}]
    assert select_example({"chat": chat}, ["chat"]) == {"messages": chat}
