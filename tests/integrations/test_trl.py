# ruff: noqa: E402
"""`train_task` with an SFTConfig, compared with SFTTrainer alone."""

import json
from unittest import mock

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "accelerate", "peft", "trl")

import datasets
import torch
import trl
from transformers import Trainer, TrainerCallback
from trl.trainer.sft_trainer import DataCollatorForVisionLanguageModeling

import bodega
from bodega.integrations.huggingface import train_task
from bodega.integrations.pytorch import load_weights, save_initial_model
from bodega.integrations.transformers_trainer.sft_examples import build_example
from bodega.integrations.transformers_trainer.sft_trainer import SFTTaskTrainer, _split_example
from tests.integrations.chat_model import create_tokenizer, list_sequences
from tests.integrations.counting import open_counting_cluster
from tests.integrations.sft_member import create_config, create_lora_model, train_sequences
from tests.integrations.test_distributed import get_credentials_path, run_ranks

RECORD_COUNT = 9


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("sft")
    save_initial_model(create_lora_model(), model_path := directory / "adapter.safetensors")
    with open_counting_cluster(directory, model_path) as cluster:
        yield cluster


def create_rows(kind, directory):
    """The ids are new in each test. The prompts of the last two records have over 40 tokens."""
    rows = []
    for index in range(RECORD_COUNT):
        prompt, completion = f"Question {index}" + "?" * 5 * index, f"Answer {index}" + "!" * (index * 7 % 30)
        messages = [{"role": "user", "content": prompt}, {"role": "assistant", "content": completion}]
        ids = list((prompt + completion).encode())
        fields = {
            "text": {"text": prompt + completion},
            "pair": {"prompt": prompt, "completion": completion},
            "chat": {"messages": messages},
            "chat pair": {"prompt": messages[:1], "completion": messages[1:]},
            "tokens": {"input_ids": ids, "completion_mask": [0] * len(prompt) + [1] * len(completion)},
        }
        rows.append(fields[kind] | {"id": f"{directory} {index}"})
    return rows


def open_client(cluster, rows, directory):
    return bodega.Client(cluster.credentials, rows, directory / "state", text_field="id")


def create_reference(model, args, rows, **options):
    dataset = datasets.Dataset.from_list(rows)
    return trl.SFTTrainer(model, args, train_dataset=dataset, processing_class=create_tokenizer(), **options)


def list_reference_sequences(args, rows, **options):
    batches = create_reference(create_lora_model(), args, rows, **options).get_train_dataloader()
    return sorted(pair for batch in batches for pair in list_sequences(batch) if max(pair[1]) >= 0)


@pytest.mark.parametrize(
    ("kind", "options", "done_count"),
    [
        ("text", {"shuffle_dataset": True}, 9),
        ("text", {"packing": True, "packing_strategy": "bfd_split", "max_length": 12, "max_steps": 1}, 9),
        ("pair", {"completion_only_loss": False, "pad_to_multiple_of": 16}, 9),
        ("pair", {"max_length": 42, "truncation_mode": "keep_end"}, 9),
        ("pair", {"padding_free": True, "max_length": None}, 9),
        ("tokens", {"completion_only_loss": True}, 9),
        ("tokens", {"dataset_kwargs": {"skip_prepare_dataset": True}}, 9),
        ("chat", {"bf16": True}, 9),
        ("chat", {"assistant_only_loss": True, "packing": True, "max_length": 128}, 9),
        ("chat pair", {"packing": True, "packing_strategy": "bfd_split", "max_length": 32}, 9),
    ],
    ids=str,
)
def test_sequences_and_labels_equal_those_of_trl(cluster, tmp_path, kind, options, done_count):
    rows, args = create_rows(kind, tmp_path), create_config(tmp_path, **options)
    for row in rows if args.dataset_kwargs else ():
        del row["completion_mask"]
    with open_client(cluster, rows, tmp_path) as client:
        results, sequences = train_sequences(client, create_lora_model(), args)
    assert sorted(pair for pair in sequences if max(pair[1]) >= 0) == list_reference_sequences(args, rows)
    assert sum(result.record_count for result in results if result.accepted) == done_count


@pytest.mark.parametrize(
    "options", [{}, {"packing": True}, {"max_length": 42}, {"max_length": 42, "packing": True}], ids=str
)
def test_each_label_of_an_example_above_max_length_is_trained_once(cluster, tmp_path, options):
    def list_windows(ids, labels):
        """Each window starts at the previous one's last token. Packing masks its first label."""
        for start in range(0, len(ids) - 1, args.max_length - 1):
            first_label, *later_labels = labels[start : start + args.max_length]
            if max(later_labels) >= 0:
                yield (
                    ids[start : start + args.max_length],
                    [-100 if args.packing else first_label, *later_labels],
                )

    rows, args = create_rows("pair", tmp_path), create_config(tmp_path, **options)
    rows[0]["completion"] += " and so on" * 110
    with open_client(cluster, rows, tmp_path) as client:
        results, sequences = train_sequences(client, create_lora_model(), args)
    whole_sequences = list_reference_sequences(create_config(tmp_path, max_length=None), rows)
    assert sorted(pair for pair in sequences if max(pair[1]) >= 0) == sorted(
        window for pair in whole_sequences for window in list_windows(*pair)
    )
    assert max(len(ids) for ids, _ in sequences) == args.max_length
    assert sum(result.record_count for result in results if result.accepted) == RECORD_COUNT


@pytest.mark.parametrize(
    "kinds", [("text", "chat", "pair", "chat pair"), ("chat", "tokens", "text")], ids=str
)
def test_each_form_in_a_task_gets_the_tokens_that_it_has_alone(cluster, tmp_path, kinds):
    args = create_config(tmp_path, completion_only_loss=True)
    groups = [create_rows(kind, tmp_path / kind)[:2] for kind in kinds]
    with open_client(cluster, [row for rows in groups for row in rows], tmp_path) as client:
        _, sequences = train_sequences(client, create_lora_model(), args, max_records=8)
    assert sorted(sequences) == sorted(
        pair for rows in groups for pair in list_reference_sequences(args, rows)
    )


def test_example_with_images_is_refused_instead_of_truncated():
    def encode_texts(text, images, **options):
        return tokenizer(text, **options)

    tokenizer, examples = create_tokenizer(), [{"text": "a" * length, "images": []} for length in (3, 8)]
    trainer = object.__new__(SFTTaskTrainer)  # A real processor needs Pillow.
    trainer._is_vision_dataset = trainer._has_default_collator = True
    trainer._task_dataset = trainer.train_dataset = trainer._given_dataset = mock.Mock(pack_length=None)
    trainer.args = mock.Mock(max_length=6, remove_unused_columns=False)
    trainer.data_collator = DataCollatorForVisionLanguageModeling(encode_texts, max_length=6)
    trainer.processing_class = trainer._tokenizer = tokenizer
    collate_examples = trainer._create_collator()
    assert collate_examples(examples[:1])["input_ids"].shape == (1, 3)
    with pytest.raises(bodega.InputError, match="8 tokens, above max_length=6"):
        collate_examples(examples)


def test_windows_keep_the_other_columns_of_their_example():
    example = {"input_ids": [5, 6, 7, 8], "labels": [-100, -100, 7, 8], "mask": [0, 0, 1, 2], "tags": ["a"]}
    assert _split_example(example, 2) == [
        {"input_ids": [6, 7], "labels": [-100, 7], "mask": [0, 1], "tags": ["a"]},
        {"input_ids": [7, 8], "labels": [7, 8], "mask": [1, 2], "tags": ["a"]},
    ]


def test_text_field_is_trained_unless_the_row_has_other_content(cluster, tmp_path):
    args, model = create_config(tmp_path), create_lora_model()
    with open_client(cluster, [{"id": "The selected text", "prompt": "Another"}], tmp_path) as client:
        _, sequences = train_sequences(client, model, args, transform=None)
    assert sequences == list_reference_sequences(args, [{"text": "The selected text"}])
    with (
        open_client(cluster, create_rows("text", tmp_path), tmp_path) as client,
        pytest.raises(bodega.InputError, match=r"selects \['id'\].*\['text'\].*transform=dict"),
    ):
        train_sequences(client, model, args, transform=None)


@pytest.mark.parametrize(
    ("field_paths", "example"),
    [
        (["input_ids"], {"input_ids": [1, 2], "completion_mask": [0, 1]}),
        (["conversations"], {"conversations": [{"from": "human", "value": "Where?"}]}),
        (["messages", "tools"], {"messages": [{"role": "user"}], "tools": [], "chat_template_kwargs": {}}),
        (["prompt", "completion"], {"prompt": "Where?", "completion": " Here."}),
    ],
)
def test_example_keeps_only_the_columns_of_its_format(field_paths, example):
    assert build_example(field_paths, False, {"text": "Another", "prompt": "Another"} | example) == example


def test_chat_without_an_assistant_turn_is_declined(cluster, tmp_path):
    rows, args = create_rows("chat", tmp_path), create_config(tmp_path, assistant_only_loss=True)
    rows[0]["messages"].pop()
    with open_client(cluster, rows, tmp_path) as client:
        results, sequences = train_sequences(client, create_lora_model(), args)
    assert sorted(sequences) == list_reference_sequences(args, rows[1:])
    assert sum(result.record_count for result in results) == RECORD_COUNT - 1


def test_weights_equal_those_of_trl(cluster, tmp_path):
    rows, model, reference_model = (
        create_rows("chat pair", tmp_path),
        create_lora_model(),
        create_lora_model(),
    )
    args = create_config(tmp_path, train_sampling_strategy="sequential", learning_rate=0.01)
    task_rows = []
    with open_client(cluster, rows, tmp_path) as client:
        load_weights(task := next(client.iter_tasks()), reference_model)
        result = train_task(
            task, model, args, lambda row: task_rows.append(row) or row, processing_class=create_tokenizer()
        )
    assert result.record_count == RECORD_COUNT
    create_reference(reference_model, args, task_rows).train()
    torch.testing.assert_close(model.state_dict(), reference_model.state_dict(), rtol=0, atol=0)


@pytest.mark.parametrize(
    ("parallelism", "rank_count", "options"),
    [
        (
            "ddp",
            2,
            {"train_sampling_strategy": "group_by_length", "accelerator_config": {"split_batches": True}},
        ),
        ("fully_shard", 3, {}),  # The adapter has rank 2, so some shards are empty.
        ("accelerate", 2, {"fsdp": True}),
        ("unequal_inputs", 2, {}),  # The seed and the result of formatting_func depend on the rank.
    ],
)
def test_several_ranks_train_each_packed_sequence_once(cluster, tmp_path, parallelism, rank_count, options):
    rows = create_rows("text", tmp_path)
    options = options | {"packing": True, "packing_strategy": "bfd_split", "max_length": 9}
    (records_path := tmp_path / "records.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
    arguments = [get_credentials_path(cluster), records_path, tmp_path, json.dumps(options), parallelism]
    run_ranks("sft_member", *arguments, rank_count=rank_count)
    pairs = [pair for path in tmp_path.glob("rank-*.json") for pair in json.loads(path.read_text())]
    sequences = sorted((ids, labels) for ids, labels in pairs if max(labels) >= 0)
    options.pop("fsdp", None)
    assert sequences == list_reference_sequences(create_config(tmp_path, **options), rows)


def test_evaluation_logging_and_formatting_work_in_every_task(cluster, tmp_path):
    class LoggingCallback(TrainerCallback):
        def on_log(self, args, state, control, logs, **_):
            logged_names.extend(logs)

    rows, model, logged_names = create_rows("text", tmp_path), create_lora_model(), []
    rows[0]["year"], rows[1]["year"] = 1906, "unknown"
    rows[0]["checksum"] = 2**64 - 1
    args = create_config(
        tmp_path, eval_strategy="epoch", logging_strategy="epoch", packing=True, debug="underflow_overflow"
    )
    options = {"eval_dataset": datasets.Dataset.from_list(rows[2:]), "callbacks": [LoggingCallback()]}
    with open_client(cluster, rows, tmp_path) as client:
        results, sequences = train_sequences(
            client, model, args, transform=None, formatting_func=lambda row: row["text"].upper(), **options
        )
    assert sorted(bytes(ids[:-1]).decode() for ids, _ in sequences) == [row["text"].upper() for row in rows]
    assert logged_names.count("eval_loss") == logged_names.count("mean_token_accuracy") == len(results)
    assert not any("forward" in vars(module) or module._forward_hooks for module in model.modules())


def test_unsupported_options_are_refused_by_name(cluster, tmp_path):
    model, args = create_lora_model(), create_config(tmp_path)
    with open_client(cluster, create_rows("text", tmp_path), tmp_path) as client:
        task = next(client.iter_tasks())
        for name, value in {
            "packing_strategy": "wrapped",
            "model_init_kwargs": {"dtype": "float16"},
            "chat_template_path": "another/model",
            "max_length": None,
        }.items():
            with pytest.raises(bodega.InputError, match=f"{name}="):
                train_task(task, model, create_config(tmp_path, packing=True, **{name: value}))
        for name, value in {
            "peft_config": model.peft_config["default"],
            "pack_length": 8,
            "trainer_class": Trainer,
        }.items():
            with pytest.raises(bodega.InputError, match=name):
                train_task(task, model, args, **{name: value})
        preference_args = trl.DPOConfig(str(tmp_path), use_cpu=True, num_train_epochs=1)
        with pytest.raises(bodega.InputError, match=r"'beta'.* of DPOConfig"):
            train_task(task, model, preference_args)
        with pytest.raises(bodega.InputError, match="does not support DPOTrainer"):
            train_task(task, model, preference_args, trainer_class=trl.DPOTrainer)


@pytest.mark.parametrize("has_transform", [False, True])
def test_a_chat_that_the_template_omits_is_refused(cluster, tmp_path, has_transform):
    tokenizer = create_tokenizer()
    tokenizer.chat_template = "{% for m in messages if m.role == 'user' %}{{ m.content }}{% endfor %}"
    options = {"processing_class": tokenizer} | ({"transform": dict} if has_transform else {})
    rows = create_rows("chat", tmp_path)
    with bodega.Client(cluster.credentials, rows, tmp_path / "state", text_field="messages") as client:
        task = next(client.iter_tasks())
        with pytest.raises(bodega.InputError, match=r"template omits the content .* of message 1"):
            train_task(task, create_lora_model(), create_config(tmp_path), **options)
