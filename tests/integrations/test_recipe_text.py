"""A recipe trains the text that it tags, or refuses the tokenizer, the template or the record."""

import contextlib
import fnmatch

import msgspec
import numpy as np
import pytest

from bodega import InputError
from bodega.client.recipe import AdapterSection, ModelSection, Recipe
from bodega.client.sources.identity import InvalidRecordError
from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "peft")

import transformers  # noqa: E402

from bodega.integrations.recipes.checkpoint_files import TOKENIZER_PATTERNS  # noqa: E402
from bodega.integrations.recipes.encoding import (  # noqa: E402
    check_chat_example,
    check_record_format,
    encode_record,
    select_example,
)
from bodega.integrations.recipes.loading import (  # noqa: E402
    LoadedRecipe,
    _check_trainable,
    build_recipe,
    describe_recipe_model,
)
from bodega.integrations.recipes.text_checks import check_messages_rendered  # noqa: E402
from bodega.integrations.transformers_trainer.sft_examples import build_example  # noqa: E402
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
        {"role": "assistant", "content": "", "function_call": TOOL_CALL["function"]},
        {"role": "assistant", "content": "Checking", "function_call": TOOL_CALL["function"]},
        {"role": "assistant", "content": 12},
        {"role": "assistant", "content": False},
        {"role": "user", "content": {"hours": [12]}},
        {"role": "bot", "content": "When?"},
        {"role": "assistant", "content": "Checking", "tool_calls": [TOOL_CALL]},
    ],
)
def test_a_message_that_the_template_omits_is_invalid(message):
    with pytest.raises(InvalidRecordError, match=r"omits .* message 1"):
        render_record([QUESTION, message, QUESTION])


def test_a_number_is_valid_content_only_if_the_template_prints_it():
    template = "{% for m in messages if m.content %}{{ m.content }}{% endfor %}"
    assert render_record([QUESTION, {"role": "assistant", "content": 12}], template) == "When?12"
    assert render_record([QUESTION, {"role": "tool", "content": {"t": 0}}], template) == "When?{'t': 0}"
    with pytest.raises(InvalidRecordError, match="omits the content"):
        render_record([QUESTION, {"role": "assistant", "content": 0}], template)


def test_trl_gets_the_template_variables_that_were_tagged():
    row = {
        "messages": [QUESTION],
        "tools": [{"name": "f", "strict": None}],
        "chat_template_kwargs": '{"a": 1}',
    }
    expected = {"messages": [QUESTION], "tools": [{"name": "f"}], "chat_template_kwargs": {"a": 1}}
    assert build_example(["messages"], True, row) == expected
    row |= {"tools": "", "chat_template_kwargs": None}
    assert build_example(["messages"], True, row) == {"messages": [QUESTION]}


def test_a_template_may_trim_and_escape_text_and_drop_earlier_reasoning():
    answer = {"role": "assistant", "content": '<think>Look</think> At "noon" \n'}
    assert render_record([QUESTION, answer, QUESTION]).count(r'<assistant>"At \"noon\""') == 1


@pytest.mark.parametrize(
    ("members", "expression"),
    [
        ({"content": "<think>Look</think>"}, ""),
        ({"content": "Noon", "reasoning_content": "Look"}, "m.reasoning_content"),
        ({"content": "Noon", "thinking": "Look", "reasoning": "Look"}, "m.thinking"),
    ],
)
def test_a_template_must_keep_the_reasoning_of_the_last_message(members, expression):
    chat = [QUESTION, {"role": "assistant", **members}]
    with pytest.raises(InvalidRecordError, match="omits the reasoning of message 1"):
        render_record(chat)
    template = "{% for m in messages %}{{ " + (expression or "''") + " }}{{ m.content }}{% endfor %}"
    assert render_record(chat, template).count("Look") == 1
    assert "Look" not in render_record([*chat, QUESTION])
    assert render_record([QUESTION, {"role": "assistant", "content": "<think>\n</think>Noon"}])


@pytest.mark.parametrize(
    "content",
    [
        "<think>Look</think>Noon<think>Check</think>Sure",
        "Noon<think>Check</think>Sure",
        "Look\n</think>Noon<think>Check</think>",
        "<think>Look</think>Noon</think>Sure",
        "Noon. The tag </think> ends it",
        "Noon. The tag `</think>` ends it",
    ],
)
@pytest.mark.parametrize("later_messages", [[], [QUESTION]])
def test_a_template_must_keep_the_answer_before_a_reasoning_tag(content, later_messages):
    chat = [QUESTION, {"role": "assistant", "content": content}, *later_messages]
    with pytest.raises(InvalidRecordError, match=r"omits .* message 1"):
        render_record(chat)
    assert "Noon" in render_record(chat, TOOL_TEMPLATE)


@pytest.mark.parametrize(
    "reasoning",
    ["Look\n</think>", "Look.</think>", " <think> Look </think>\n<think>Look at <think></think>"],
)
def test_a_template_may_drop_earlier_reasoning_with_or_without_its_start_tag(reasoning):
    text = render_record([QUESTION, {"role": "assistant", "content": reasoning + "Noon"}, QUESTION])
    assert text.count('<assistant>"Noon"') == 1


def test_a_rendered_block_suffices_only_for_a_copy_of_its_reasoning():
    answer = {"role": "assistant", "content": "<think>Look</think>Noon"}
    assert "Look" in render_record([QUESTION, answer | {"reasoning_content": "Look"}], TOOL_TEMPLATE)
    with pytest.raises(InvalidRecordError, match="omits the reasoning of message 1"):
        render_record([QUESTION, answer | {"reasoning_content": "Check"}], TOOL_TEMPLATE)


def test_ambiguous_reasoning_is_refused_until_it_has_its_start_tag():
    content = "Look. </think> Noon"
    with pytest.raises(InvalidRecordError, match="add the opening <think>"):
        render_record([QUESTION, {"role": "assistant", "content": content}, QUESTION])
    assert "Noon" in render_record(
        [QUESTION, {"role": "assistant", "content": "<think>" + content}, QUESTION]
    )


@pytest.mark.xfail(strict=True, raises=InvalidRecordError, reason="K671: the tag may only be mentioned")
def test_a_template_may_drop_earlier_reasoning_whose_lone_end_tag_follows_a_space():
    answer = {"role": "assistant", "content": "Look. </think> Noon"}
    assert "Noon" in render_record([QUESTION, answer, QUESTION])


CALL_TEMPLATE = (
    "{% for m in messages %}{{ m.content }}{% for call in m.tool_calls %}{% set f = call.function or call %}"
    "{{ f.name }}{% if f.arguments is mapping %}{{ f.arguments.zone }}{% endif %}{% endfor %}{% endfor %}"
)


def create_call_chat(members, is_nested):
    function = {"name": "get_time", **members}
    call = {"id": "a", "index": 0, **({"function": function} if is_nested else function)}
    return [QUESTION, {"role": "assistant", "content": "", "tool_calls": [call]}]


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize(
    "members",
    [
        {"args": {"zone": "UTC"}},
        {"parameters": {"offset": 2}},
        {"input": {"id": "UTC"}},
        {"arguments": '{"zone": "UTC"}'},
        {"arguments": {"zone": "UTC", "day": "Monday"}},
    ],
)
def test_a_template_must_keep_every_argument_of_a_tool_call(members, is_nested):
    chat = create_call_chat(members, is_nested)
    with pytest.raises(InvalidRecordError, match=r"omits .*tool_calls.* message 1"):
        render_record(chat, CALL_TEMPLATE)
    assert render_record(chat, TOOL_TEMPLATE)


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize(
    "members",
    [
        {"call_id": "b"},
        {"args": {}},
        {"arguments": "{}"},
        {"arguments": {"zone": 2}, "extra_content": {"signature": "c"}},
    ],
)
def test_a_template_may_drop_the_metadata_and_empty_arguments_of_a_tool_call(members, is_nested):
    assert "get_time" in render_record(create_call_chat(members, is_nested), CALL_TEMPLATE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K426: the template's omission is accepted")
@pytest.mark.parametrize(
    ("members", "expected_text"),
    [
        ({"content": "<think>Look</think>Noon"}, "Look"),
        ({"content": "", "tool_calls": [{"function": {"name": "get_time", "arguments": {}}}]}, "get_time"),
    ],
)
def test_last_answer_is_trained_whole_or_refused(members, expected_text):
    chat, tools = [QUESTION, {"role": "assistant", **members}], [{"name": "get_time"}]
    with contextlib.suppress(InvalidRecordError):
        text = render_record(chat, "{{ tools | tojson }}" + STRICT_TEMPLATE, tools=tools)
        assert expected_text in text.partition("<assistant>")[2]


@pytest.mark.parametrize("expression", ["m.content", "m.content | tojson"])
def test_content_parts_that_the_template_prints_as_source_are_invalid(expression):
    parts, template = [{"type": "text", "text": "Noon"}], "{% for m in messages %}{{ X }}{% endfor %}"
    with pytest.raises(InvalidRecordError, match=r"prints the content of message 0.* as source"):
        render_record([{"role": "assistant", "content": parts}], template.replace("X", expression))
    assert render_record([{"role": "tool", "content": parts}], template.replace("X", expression))
    template = template.replace("X", "m.content[0].text")
    assert render_record([{"role": "assistant", "content": parts}], template) == "Noon"


def test_messages_that_are_serialized_as_a_string_are_invalid():
    for text in (msgspec.json.encode([QUESTION]).decode(), str([QUESTION])):
        with pytest.raises(InvalidRecordError, match="messages as a string"):
            render_record(text)
        assert render_record(f"Send {text}") == f"Send {text}\2"


def test_a_template_may_drop_the_content_beside_an_earlier_tool_call():
    template = (
        "{% for m in messages %}{{ m.tool_calls }}"
        "{% if loop.last or not m.tool_calls %}{{ m.content }}{% endif %}{% endfor %}"
    )
    call = {"role": "assistant", "content": "Thinking", "tool_calls": [TOOL_CALL]}
    result = {"role": "tool", "name": "get_time", "content": ""}
    assert "Thinking" not in render_record([QUESTION, call, result, QUESTION], template)


def test_trl_gets_null_arguments_unchanged_without_a_recipe():
    row = {"messages": [{"role": "assistant", "tool_calls": [{"arguments": {"zone": None}}]}]}
    assert build_example(["messages"], False, row) == row
    assert build_example(["text"], False, {"text": b"Noon"}) == {"text": "Noon"}


def test_a_blank_message_with_metadata_and_a_text_of_json_are_valid():
    assert render_record([{"role": "user", "content": "", "source": "form"}, QUESTION])
    recipe = msgspec.structs.replace(RECIPE, text_field="text")
    assert encode_record({"text": str([QUESTION])}, ["text"], recipe, create_tokenizer())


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


def test_template_arguments_reach_the_template_but_not_the_tokenizer():
    template = "{{ mode }}" + STRICT_TEMPLATE
    for arguments in ({"mode": "brief"}, '{"mode": "brief"}'):
        assert render_record([QUESTION], template, chat_template_kwargs=arguments).startswith("brief<user>")
    with pytest.raises(InvalidRecordError, match="options of the tokenizer"):
        render_record([QUESTION], template, chat_template_kwargs={"truncation": True, "max_length": 2})
    row = {"messages": [QUESTION], "chat_template_kwargs": {"mode": "brief"}}
    assert build_example(["messages"], True, row) == row


@pytest.mark.parametrize(("model_type", "message"), [("bert", "later tokens"), ("bart", "does not shift")])
def test_a_model_that_does_not_predict_the_next_token_is_refused(model_type, message):
    transformers.set_seed(0)
    sizes = {"hidden_size": 64, "num_hidden_layers": 1, "num_attention_heads": 2, "decoder_layers": 1}
    config = transformers.AutoConfig.for_model(model_type, vocab_size=128, initializer_range=0.2, **sizes)
    model = transformers.AutoModelForCausalLM.from_config(config)
    recipe = msgspec.structs.replace(RECIPE, sequence_length=32)
    with pytest.raises(InputError, match=message):
        describe_recipe_model(LoadedRecipe(model, create_tokenizer(), recipe))


@pytest.mark.parametrize(
    ("model_type", "message"), [("bert", "later tokens"), ("marian", "does not shift"), ("llama", None)]
)
def test_causality_is_decided_for_a_tiny_model_in_bfloat16(model_type, message):
    transformers.set_seed(0)
    sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2}
    config = transformers.AutoConfig.for_model(model_type, vocab_size=128, pad_token_id=0, **sizes)
    model = transformers.AutoModelForCausalLM.from_config(config).bfloat16()
    recipe = msgspec.structs.replace(
        RECIPE, model=ModelSection("a/b", dtype="bfloat16"), adapter=AdapterSection(), sequence_length=32
    )
    with pytest.raises(InputError, match=message) if message else contextlib.nullcontext():
        _check_trainable(LoadedRecipe(model, create_tokenizer(), recipe))
    assert all(parameter.grad is None for parameter in model.parameters())


def test_a_column_that_trl_trains_does_not_become_the_prompt():
    row = {"text": "Noon", "source": "clock"}
    with pytest.raises(InputError, match="makes 'text' the prompt"):
        build_example(["text", "source"], False, row)
    assert build_example(["source", "text"], False, row) == {"prompt": "clock", "completion": "Noon"}


def test_a_tokenized_pair_keeps_the_columns_that_enable_its_mask():
    row = {"prompt": "a", "completion": "b", "input_ids": [97, 98], "completion_mask": [0, 1]}
    assert build_example(["input_ids"], False, row | {"id": 1}) == row


@pytest.mark.parametrize(
    "members",
    [
        {"content": "Noon", "reasoning_content": "Look"},
        {"content": "<think>Look</think>Noon"},
        {"content": [{"type": "text", "text": "<think>Look</think>Noon"}]},
    ],
)
def test_assistant_only_loss_must_include_the_last_reasoning(members):
    tokenizer, recipe = create_tokenizer(), msgspec.structs.replace(RECIPE, assistant_only_loss=True)
    tokenizer.chat_template = (
        "{% for m in messages %}"
        "{% set text = m.reasoning_content ~ (m.content if m.content is string else m.content[0].text) %}"
        "{% set index = 0 if enable_thinking else -4 %}"
        "{{ text[:index] }}{% generation %}{{ text[index:] }}{% endgeneration %}{% endfor %}"
    )
    row = {"messages": [QUESTION, {"role": "assistant", **members}]}
    with pytest.raises(InvalidRecordError, match="leaves the reasoning of message 1"):
        encode_record(row, ["messages"], recipe, tokenizer)
    with pytest.raises(InvalidRecordError, match="leaves the reasoning of message 1"):
        check_chat_example(row, tokenizer, None, list, is_assistant_only=True)
    assert encode_record(row, ["messages"], RECIPE, tokenizer)
    row["chat_template_kwargs"] = {"enable_thinking": True}
    (window,) = encode_record(row, ["messages"], recipe, tokenizer)
    assert window["labels"] == window["input_ids"]


@pytest.mark.parametrize("field_paths", [["messages"], ["prompt", "completion"]])
def test_a_template_cannot_decline_the_answers_that_it_does_not_select(field_paths):
    def encode_answer(content):
        answer = {"role": "assistant", "content": content}
        row = {"messages": [QUESTION, answer], "prompt": [QUESTION], "completion": [answer]}
        return encode_record(row, field_paths, recipe, tokenizer)

    tokenizer, recipe = create_tokenizer(), msgspec.structs.replace(RECIPE, assistant_only_loss=True)
    tokenizer.chat_template = (
        "{% for m in messages %}{% if 'Noon' in m.content %}{% generation %}{{ m.content }}"
        "{% endgeneration %}{% else %}{{ m.content }}{% endif %}{% endfor %}"
    )
    assert encode_answer("Noon")
    assert not encode_answer("")
    with pytest.raises(InvalidRecordError, match="answer out of the loss"):
        encode_answer("Midnight")


def test_a_media_part_without_a_type_is_no_text_unless_it_has_one():
    def check_part(part):
        chat = [{"role": "user", "content": [part]}]
        check_messages_rendered(create_tokenizer(), chat, lambda _: "<image>", allows_media=True)

    check_part({"image": "map.png"})
    with pytest.raises(InvalidRecordError, match="omits the content"):
        check_part({"image": "map.png", "text": "Where?"})
