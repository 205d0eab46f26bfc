# ruff: noqa: E402
"""`train_task` gives a chat template the record's own values, and refuses a chat that it omits."""

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "accelerate", "peft", "trl")

import functools

import datasets
import jinja2
import transformers

import bodega
from bodega.integrations.huggingface import train_task
from bodega.integrations.pytorch import DeclaredBatch
from tests.integrations import test_trl
from tests.integrations.chat_model import create_tokenizer
from tests.integrations.sft_member import create_config, create_lora_model, train_sequences

cluster = test_trl.cluster


def test_the_template_gets_each_value_unchanged(cluster, tmp_path):
    tokenizer = create_tokenizer()
    tokenizer.chat_template = (
        "{{ mode }}{% for m in messages %}"
        "{{ m.content | tojson if m.content is string else m.content[0].text }}{{ m.rate }}{% endfor %}"
    )
    contents = ["42", "true", '{"a": 1}', [{"type": "text", "text": "part"}]]
    rows = [{"messages": [{"role": "assistant", "content": content}]} for content in contents]
    rows[0]["messages"][0]["rate"], rows[1]["messages"][0]["rate"] = 1e-12, 0.3
    rows[2]["chat_template_kwargs"] = {"mode": "brief"}
    sequences, model = [], create_lora_model()
    model.get_input_embeddings().register_forward_pre_hook(
        lambda _, inputs: sequences.extend(bytes(ids[ids != 0].tolist()).decode() for ids in inputs[0])
    )
    with bodega.Client(cluster.credentials, rows, tmp_path / "state", text_field="messages") as client:
        for task in client.iter_tasks():
            train_task(task, model, create_config(tmp_path), processing_class=tokenizer)
    assert sorted(sequences) == ['"42"1e-12', '"true"0.3', r'brief"{\"a\": 1}"', "part"]


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        ({"add_generation_prompt": False}, "Noon"),
        ({"add_generation_prompt": True}, "Noon>"),
        ({"continue_final_message": True}, "Noon"),
        ({"chat_template": "<{{ messages[0].content }}"}, "<Noon"),
    ],
)
def test_a_row_may_have_tokenizer_options(cluster, tmp_path, options, expected_text):
    tokenizer, texts, model = create_tokenizer(), [], create_lora_model()
    tokenizer.chat_template = "{{ messages[0].content }}{{ '>' if add_generation_prompt }}"
    model.get_input_embeddings().register_forward_pre_hook(
        lambda _, inputs: texts.extend(bytes(ids.tolist()).decode() for ids in inputs[0])
    )
    content = f"{tmp_path.name[-1]} Noon"  # The cases share a run.
    rows = [{"messages": [{"role": "assistant", "content": content}], "chat_template_kwargs": options}]
    with bodega.Client(cluster.credentials, rows, tmp_path / "state", text_field="messages") as client:
        train_task(next(client.iter_tasks()), model, create_config(tmp_path), processing_class=tokenizer)
    assert texts == [expected_text.replace("Noon", content)]


def test_a_row_with_the_truncation_option_is_refused(cluster, tmp_path):
    options = {"chat_template_kwargs": {"truncation": True, "max_length": 16}}
    rows = [row | options for row in test_trl.create_rows("chat", tmp_path)]
    with bodega.Client(cluster.credentials, rows, tmp_path / "state", text_field="messages") as client:
        task, model = next(client.iter_tasks()), create_lora_model()
        with pytest.raises(bodega.InputError, match="truncation=True"):
            train_task(task, model, create_config(tmp_path), processing_class=create_tokenizer())


class TextProcessor(transformers.ProcessorMixin):
    def __init__(self, tokenizer, chat_template):
        super().__init__(tokenizer, chat_template=chat_template)

    def __call__(self, text, **_):
        return self.tokenizer([text] if isinstance(text, str) else text)


def test_a_chat_that_the_template_of_a_processor_omits_is_refused(cluster, tmp_path):
    template = "{% for m in messages if m.role == 'user' %}{{ m.content[0].text }}{% endfor %}"
    processor, rows = TextProcessor(create_tokenizer(), template), test_trl.create_rows("chat", tmp_path)
    for row in rows:  # Other tests of the same run need the original chats untrained.
        row["messages"][0]["content"] += " Again?"
    with bodega.Client(cluster.credentials, rows, tmp_path / "state", text_field="messages") as client:
        task = next(client.iter_tasks())
        with pytest.raises(bodega.InputError, match="template omits"):
            train_task(task, create_lora_model(), create_config(tmp_path), processing_class=processor)
        processor.chat_template = template.replace(" if m.role == 'user'", "")
        result = train_task(
            next(client.iter_tasks()),
            create_lora_model(),
            create_config(tmp_path),
            processing_class=processor,
        )
    assert result.accepted


def test_a_collator_that_tokenizes_chats_must_declare_its_batch(cluster, tmp_path):
    def collate_chats(examples):
        texts = [" ".join(message["content"] for message in item["messages"]) for item in examples]
        batch = tokenizer(texts, padding=True, return_tensors="pt")
        return {**batch, "labels": batch["input_ids"].masked_fill(batch["attention_mask"] == 0, -100)}

    def declare_chats(examples):
        return DeclaredBatch(collate_chats(examples), kept=range(len(examples)))

    tokenizer, rows = create_tokenizer(), test_trl.create_rows("chat", tmp_path)
    args = create_config(
        tmp_path,
        dataset_kwargs={"skip_prepare_dataset": True},
        remove_unused_columns=False,
        eval_strategy="epoch",
    )
    options = {"processing_class": tokenizer, "eval_dataset": datasets.Dataset.from_list(rows[:2])}
    with bodega.Client(
        cluster.credentials, rows, tmp_path / "state", text_field=["id", "messages"]
    ) as client:
        task, model = next(client.iter_tasks()), create_lora_model()
        with pytest.raises(bodega.InputError, match=r"DeclaredBatch\(batch"):
            train_task(task, model, args, data_collator=collate_chats, **options)
        assert train_task(task, model, args, data_collator=declare_chats, **options).accepted


USER_TEMPLATE = "{% for m in messages if m.role == 'user' %}{{ m.content }}{% endfor %}"
FULL_TEMPLATE = "{% for m in messages %}{{ m.content }}{% endfor %}"


@pytest.mark.parametrize(
    ("default_template", "collator_template"),
    [
        pytest.param(USER_TEMPLATE, None, id="default template"),
        pytest.param(
            FULL_TEMPLATE,
            USER_TEMPLATE,
            id="other template",
        ),
    ],
)
def test_a_chat_that_a_declared_batch_omits_is_refused(
    cluster, tmp_path, default_template, collator_template
):
    def collate_chats(examples):
        chats = [example["messages"] for example in examples]
        texts = tokenizer.apply_chat_template(chats, chat_template=collator_template, tokenize=False)
        batch = tokenizer(texts, padding=True, return_tensors="pt")
        labels = batch["input_ids"].masked_fill(batch["attention_mask"] == 0, -100)
        return DeclaredBatch({**batch, "labels": labels}, kept=range(len(examples)))

    tokenizer, rows = create_tokenizer(), test_trl.create_rows("chat", tmp_path)
    tokenizer.chat_template = default_template
    args = create_config(tmp_path, dataset_kwargs={"skip_prepare_dataset": True}, remove_unused_columns=False)
    options = {"processing_class": tokenizer, "data_collator": collate_chats}
    with bodega.Client(
        cluster.credentials, rows, tmp_path / "state", text_field=["id", "messages"]
    ) as client:
        task, model = next(client.iter_tasks()), create_lora_model()
        with pytest.raises(bodega.InputError, match="template omits"):
            train_task(task, model, args, **options)
        collator_template = FULL_TEMPLATE
        assert train_task(task, model, args, **options).accepted


class ImageProcessor(TextProcessor):
    """It ignores the pixels. A real processor needs Pillow."""

    def __call__(self, text, padding=False, return_tensors=None, **_):
        return self.tokenizer(text, padding=padding, return_tensors=return_tensors)


@pytest.mark.parametrize("is_pair", [False, True])
def test_a_chat_with_images_is_refused_only_if_its_text_is_omitted(cluster, tmp_path, is_pair):
    template = (
        "{% for m in messages if m.role == 'user' %}{% for part in m.content %}"
        "{{ part.text if part.type == 'text' else '<image>' }}{% endfor %}{% endfor %}"
    )
    chat = [
        {"role": "user", "content": f"What is {tmp_path.name}?"},
        {"role": "assistant", "content": "A map."},
    ]
    row = {"prompt": chat[:1], "completion": chat[1:]} if is_pair else {"messages": chat}
    processor, args = ImageProcessor(create_tokenizer(), template), create_config(tmp_path, max_length=None)
    rows = [row | {"images": ["map.png"]}]
    with bodega.Client(cluster.credentials, rows, tmp_path / "state", text_field=list(row)) as client:
        task = next(client.iter_tasks())
        with pytest.raises(bodega.InputError, match="template omits"):
            train_task(task, create_lora_model(), args, processing_class=processor)
        processor.chat_template = template.replace(" if m.role == 'user'", "")
        assert train_task(task, create_lora_model(), args, processing_class=processor).accepted


def test_an_empty_chat_is_declined_and_empty_tools_are_ignored(cluster, tmp_path):
    rows = [{"messages": []}, {"messages": [{"role": "assistant", "content": "No tools."}], "tools": ""}]
    model, args = create_lora_model(), create_config(tmp_path)
    with bodega.Client(cluster.credentials, rows, tmp_path / "state", text_field="messages") as client:
        results = [
            train_task(task, model, args, processing_class=create_tokenizer()) for task in client.iter_tasks()
        ]
        assert client.get_statistics().declined_record_count == 1
    assert sum(result.record_count for result in results) == 1


@pytest.mark.parametrize(
    ("chat_fields", "config_options", "options"),
    [
        ({"messages": []}, {}, {"formatting_func": lambda row: row["body"]}),
        ({"conversations": []}, {}, {"formatting_func": lambda row: row["body"]}),
        ({"messages": []}, {"dataset_text_field": "body"}, {}),
        ({"conversations": []}, {"dataset_text_field": "body"}, {}),
    ],
)
def test_text_beside_an_empty_chat_is_trained(cluster, tmp_path, chat_fields, config_options, options):
    rows = [{"id": str(tmp_path), "body": "A text.", **chat_fields}]
    args = create_config(tmp_path, **config_options)
    with test_trl.open_client(cluster, rows, tmp_path) as client:
        _, sequences = train_sequences(client, create_lora_model(), args, transform=None, **options)
        assert not client.get_statistics().declined_record_count
    assert [bytes(ids[:-1]).decode() for ids, _ in sequences] == ["A text."]


def test_formatting_func_gets_empty_tools_unchanged(cluster, tmp_path):
    rows, args = [{"id": str(tmp_path), "tools": ""}], create_config(tmp_path)
    options = {"formatting_func": lambda row: f"Tools: {row['tools']}."}
    with test_trl.open_client(cluster, rows, tmp_path) as client:
        _, sequences = train_sequences(client, create_lora_model(), args, transform=None, **options)
    assert [bytes(ids[:-1]).decode() for ids, _ in sequences] == ["Tools: ."]


def train_with_collator(cluster, tmp_path, tokenizer, render_chat):
    def collate_chats(examples):
        batch = tokenizer(
            [render_chat(item["messages"]) for item in examples], padding=True, return_tensors="pt"
        )
        return DeclaredBatch(
            {**batch, "labels": batch["input_ids"].masked_fill(batch["attention_mask"] == 0, -100)},
            kept=range(len(examples)),
        )

    tokenizer.chat_template = "{% for m in messages if m.role == 'user' %}{{ m.content }}{% endfor %}"
    args = create_config(tmp_path, dataset_kwargs={"skip_prepare_dataset": True}, remove_unused_columns=False)
    rows = test_trl.create_rows("chat", tmp_path)
    with bodega.Client(
        cluster.credentials, rows, tmp_path / "state", text_field=["id", "messages"]
    ) as client:
        task, model = next(client.iter_tasks()), create_lora_model()
        return train_task(task, model, args, processing_class=tokenizer, data_collator=collate_chats)


def test_a_chat_that_is_omitted_in_a_collator_is_refused(cluster, tmp_path):
    tokenizer = create_tokenizer()
    with pytest.raises(bodega.InputError, match="template omits"):
        train_with_collator(
            cluster, tmp_path, tokenizer, lambda chat: tokenizer.apply_chat_template(chat, tokenize=False)
        )


def test_a_chat_that_is_omitted_in_a_collator_with_a_bound_method_is_refused(cluster, tmp_path):
    tokenizer = create_tokenizer()
    render_chat = functools.partial(tokenizer.apply_chat_template, tokenize=False)
    with pytest.raises(bodega.InputError, match="template omits"):
        train_with_collator(cluster, tmp_path, tokenizer, render_chat)


def test_a_chat_that_is_omitted_in_a_collator_with_a_bound_override_is_refused(cluster, tmp_path):
    tokenizer = create_tokenizer()

    class TextTokenizer(type(tokenizer)):
        def apply_chat_template(self, conversation, **options):
            return super().apply_chat_template(conversation, **options | {"tokenize": False})

    tokenizer.__class__ = TextTokenizer
    with pytest.raises(bodega.InputError, match="template omits"):
        train_with_collator(cluster, tmp_path, tokenizer, tokenizer.apply_chat_template)


def test_a_chat_that_is_omitted_is_refused_if_an_override_sets_an_option_of_the_check(cluster, tmp_path):
    tokenizer = create_tokenizer()

    class TextTokenizer(type(tokenizer)):
        def apply_chat_template(self, conversation, **options):
            return super().apply_chat_template(conversation, return_dict=False, **options)

    tokenizer.__class__ = TextTokenizer
    with pytest.raises(bodega.InputError, match="template omits"):
        train_with_collator(
            cluster, tmp_path, tokenizer, lambda chat: tokenizer.apply_chat_template(chat, tokenize=False)
        )


def test_a_bound_method_is_checked_with_the_options_of_its_call(cluster, tmp_path):
    tokenizer = create_tokenizer()
    template = "{% if shows_messages %}{{ messages | tojson }}{% endif %}"
    render_chat = functools.partial(
        tokenizer.apply_chat_template, tokenize=False, chat_template=template, shows_messages=True
    )
    assert train_with_collator(cluster, tmp_path, tokenizer, render_chat).accepted
    assert "get_chat_template" not in vars(tokenizer)


@pytest.mark.parametrize("uses_template", [False, True])
def test_a_collator_may_use_its_own_format_or_render_parts_of_a_chat(cluster, tmp_path, uses_template):
    def render_chat(messages):
        if not uses_template:
            return " ".join(message["content"] for message in messages)
        tokenizer.apply_chat_template(messages[:1], tokenize=False, chat_template="-")
        return tokenizer.apply_chat_template(
            messages, tokenize=False, chat_template="{{ messages | tojson }}"
        )

    tokenizer = create_tokenizer()
    assert train_with_collator(cluster, tmp_path, tokenizer, render_chat).accepted
    assert "apply_chat_template" not in vars(tokenizer)


@pytest.mark.parametrize("is_bound", [False, True])
def test_a_collator_may_sanitize_control_tokens(cluster, tmp_path, is_bound):
    tokenizer = create_tokenizer()
    bound_method = tokenizer.apply_chat_template

    def render_chat(messages):
        apply_template = bound_method if is_bound else tokenizer.apply_chat_template
        template = "{% for m in messages %}{{ m.content }}{% endfor %}"
        result = apply_template(messages, chat_template=template, sanitize_control_tokens=True)
        return tokenizer.decode(result["input_ids"])

    assert train_with_collator(cluster, tmp_path, tokenizer, render_chat).accepted


@pytest.mark.parametrize("is_bound", [False, True])
def test_only_the_fallback_after_a_template_error_is_checked(cluster, tmp_path, is_bound):
    tokenizer = create_tokenizer()
    bound_method = tokenizer.apply_chat_template

    def render_chat(messages, template=None):
        apply_template = bound_method if is_bound else tokenizer.apply_chat_template
        system_message = {"role": "system", "content": "Be brief."}
        with pytest.raises(jinja2.TemplateError):
            apply_template([system_message, *messages], chat_template="{{ raise_exception('system role') }}")
        with pytest.raises(TypeError):
            apply_template(messages, chat_template="{{ '<' + messages }}")
        return apply_template(messages, chat_template=template, tokenize=False)

    with pytest.raises(bodega.InputError, match="template omits"):
        train_with_collator(cluster, tmp_path, tokenizer, render_chat)
    render_complete_chat = functools.partial(render_chat, template="{{ messages | tojson }}")
    assert train_with_collator(cluster, tmp_path, tokenizer, render_complete_chat).accepted


def test_a_collator_may_hold_an_override_with_variadic_arguments(cluster, tmp_path):
    tokenizer = create_tokenizer()

    class VariadicTokenizer(type(tokenizer)):
        def apply_chat_template(self, *arguments, **options):
            assert self.get_chat_template()
            return super().apply_chat_template(*arguments, **options)

    tokenizer.__class__ = VariadicTokenizer
    render_chat = functools.partial(
        tokenizer.apply_chat_template, tokenize=False, chat_template="{{ messages | tojson }}"
    )
    assert train_with_collator(cluster, tmp_path, tokenizer, render_chat).accepted
