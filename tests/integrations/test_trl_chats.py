# ruff: noqa: E402
"""`train_task` gives a chat template the record's own values, and refuses a chat that it omits."""

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "accelerate", "peft", "trl")

import transformers

import bodega
from bodega.integrations.huggingface import train_task
from tests.integrations import test_trl
from tests.integrations.chat_model import create_tokenizer
from tests.integrations.sft_member import create_config, create_lora_model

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


class TextProcessor(transformers.ProcessorMixin):
    def __init__(self, tokenizer, chat_template):
        super().__init__(tokenizer, chat_template=chat_template)

    def __call__(self, text, **_):
        return self.tokenizer([text] if isinstance(text, str) else text)


def test_a_chat_that_the_template_of_a_processor_omits_is_refused(cluster, tmp_path):
    template = "{% for m in messages if m.role == 'user' %}{{ m.content[0].text }}{% endfor %}"
    processor, rows = TextProcessor(create_tokenizer(), template), test_trl.create_rows("chat", tmp_path)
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


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K426: a collator's chats are not checked"
)
def test_a_chat_that_is_omitted_in_a_collator_is_refused(cluster, tmp_path):
    def collate_chats(examples):
        texts = [tokenizer.apply_chat_template(example["messages"], tokenize=False) for example in examples]
        batch = tokenizer(texts, padding=True, return_tensors="pt")
        return {**batch, "labels": batch["input_ids"].masked_fill(batch["attention_mask"] == 0, -100)}

    tokenizer, rows = create_tokenizer(), test_trl.create_rows("chat", tmp_path)
    tokenizer.chat_template = "{% for m in messages if m.role == 'user' %}{{ m.content }}{% endfor %}"
    args = create_config(tmp_path, dataset_kwargs={"skip_prepare_dataset": True}, remove_unused_columns=False)
    with bodega.Client(
        cluster.credentials, rows, tmp_path / "state", text_field=["id", "messages"]
    ) as client:
        task, model = next(client.iter_tasks()), create_lora_model()
        with pytest.raises(bodega.InputError, match="template omits"):
            train_task(task, model, args, processing_class=tokenizer, data_collator=collate_chats)


def test_an_empty_chat_is_declined_and_empty_tools_are_ignored(cluster, tmp_path):
    rows = [{"messages": []}, {"messages": [{"role": "assistant", "content": "No tools."}], "tools": ""}]
    model, args = create_lora_model(), create_config(tmp_path)
    with bodega.Client(cluster.credentials, rows, tmp_path / "state", text_field="messages") as client:
        results = [
            train_task(task, model, args, processing_class=create_tokenizer()) for task in client.iter_tasks()
        ]
        assert client.get_statistics().declined_record_count == 1
    assert sum(result.record_count for result in results) == 1
