"""Runs with a recipe, whose base is a tiny chat model in a Hub cache of the test's own."""

import contextlib
import json
import re
import shutil
from pathlib import Path

import msgspec
import numpy as np
import pytest

import bodega
from bodega.client.recipe import Recipe, find_pinned_recipe
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import stop_cluster
from tests.cluster.commands import get_status, run_command, wait_until
from tests.integrations.extras import REPOSITORY_PATH, require_modules

require_modules("torch", "transformers", "accelerate", "peft", "trl", "lightning")

import datasets  # noqa: E402
import huggingface_hub.constants  # noqa: E402
import peft  # noqa: E402
import safetensors.torch  # noqa: E402
import torch  # noqa: E402
import transformers  # noqa: E402
import trl  # noqa: E402
from torch.optim.optimizer import register_optimizer_step_post_hook  # noqa: E402

from bodega.integrations.huggingface import train_task  # noqa: E402
from bodega.integrations.pytorch import TaskDataset  # noqa: E402
from bodega.integrations.recipes import load_recipe  # noqa: E402
from bodega.integrations.recipes.encoding import encode_record  # noqa: E402
from bodega.integrations.recipes.loading import build_recipe, describe_recipe_model  # noqa: E402
from bodega.integrations.recipes.sample_losses import has_loss_risen  # noqa: E402
from bodega.integrations.recipes.trainer import RecipeTrainer  # noqa: E402
from tests.integrations.chat_model import create_chat_model, create_tokenizer  # noqa: E402

NAME, COMMIT = "HuggingFaceTB/SmolLM2-135M-Instruct", "1" * 40
QUESTION, ANSWER = {"role": "user", "content": "Where?"}, {"role": "assistant", "content": "On the shelf."}
SMALL_CLUSTER_OPTIONS = ["--nodes", 1, "--registry-processes", 1, "--tag-scheme", "shared-key"]


def read_documented_code(language, index=0):
    page = (REPOSITORY_PATH / "docs" / "recipes.md").read_text()
    return re.findall(rf"```{language}\n(.*?)```", page, re.DOTALL)[index]


def create_recipe(**changes):
    return msgspec.convert(msgspec.toml.decode(read_documented_code("toml")) | changes, Recipe)


def write_rows(rows):
    Path("chats.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))


def write_chats(indexes):
    write_rows({"messages": [{"role": "user", "content": f"Where is {i}?"}, ANSWER]} for i in indexes)


def train_rows(*options, expected_exit_code=0):
    arguments = ["train", "--credentials", "member.toml", "chats.jsonl", "--json", *options]
    return json.loads(run_command(*arguments, expected_exit_code=expected_exit_code).stdout)


def read_metadata(cluster_path):
    return ClusterDirectory(cluster_path).read_config().plan.manifest.model_metadata


@pytest.fixture(scope="module", autouse=True)
def snapshot_path(tmp_path_factory):
    cache_path = tmp_path_factory.mktemp("hub")
    repository_path = cache_path / f"models--{NAME.replace('/', '--')}"
    for part in (create_chat_model(), create_tokenizer()):
        part.save_pretrained(repository_path / "snapshots" / COMMIT)
    (repository_path / "refs").mkdir()
    (repository_path / "refs" / "main").write_text(COMMIT)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(huggingface_hub.constants, "HF_HUB_CACHE", str(cache_path))
        patch.setattr(huggingface_hub.constants, "HF_HUB_OFFLINE", True)
        yield repository_path / "snapshots" / COMMIT


@contextlib.contextmanager
def start_recipe_cluster(directory, recipe_text):
    (directory / "recipe.toml").write_text(recipe_text)
    run_command("init", directory / "cluster", "--recipe", directory / "recipe.toml", *SMALL_CLUSTER_OPTIONS)
    try:
        run_command("up", directory / "cluster", "--detach")
        yield ClusterDirectory(directory / "cluster")
    finally:
        stop_cluster(ClusterDirectory(directory / "cluster"))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, snapshot_path):
    with start_recipe_cluster(tmp_path_factory.mktemp("recipe"), read_documented_code("toml")) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def pair_cluster(tmp_path_factory, snapshot_path):
    recipe_text = read_documented_code("toml").replace('"messages"', '["question", "answer"]')
    with start_recipe_cluster(tmp_path_factory.mktemp("pair"), recipe_text) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def enter_member_directory(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    cluster.add_member(tmp_path.name, tmp_path / "member.toml")


@pytest.fixture
def copy_path(snapshot_path, tmp_path):
    return shutil.copytree(snapshot_path, tmp_path / "copy")


def test_the_command_trl_and_lightning_train_one_adapter(cluster, copy_path, capsys, monkeypatch):
    for module_name in ("client.training.metrics", "client.evaluation", "cli.evaluate"):
        monkeypatch.setattr(f"bodega.{module_name}.MIN_LOSS_RECORD_COUNT", 1)
    initial_count = get_status(cluster).done_tag_count
    write_chats([*range(60), *range(10)])
    summary = train_rows("--records-per-update", 30, "--base-model", copy_path)
    assert (summary["record_count"], summary["trained_record_count"]) == (70, 60)
    assert summary["loss"] > 0
    assert summary["tokens_per_second"] > 0

    write_chats(range(40, 100))
    assert "20 done" in run_command("overlap", "--credentials", "member.toml", "chats.jsonl").stdout
    exec(read_documented_code("python"), {})
    write_chats(range(90, 120))
    exec(read_documented_code("python", 1), {})
    assert sum(map(int, re.findall(r"accepted=True, .*?record_count=(\d+)", capsys.readouterr().out))) == 60
    wait_until(lambda: get_status(cluster).done_tag_count == initial_count + 120)

    Path("adapter").mkdir()
    bodega.download_model("member.toml", "adapter")
    model = peft.PeftModel.from_pretrained(create_chat_model(), "adapter")
    config = model.active_peft_config
    assert (config.base_model_name_or_path, config.revision) == (NAME, COMMIT)
    ids = create_tokenizer().apply_chat_template([QUESTION, ANSWER], return_tensors="pt")["input_ids"]
    trained_loss = model(ids, labels=ids).loss
    with model.disable_adapter():
        assert trained_loss < model(ids, labels=ids).loss

    chats = [[QUESTION, ANSWER], [QUESTION, ANSWER] * 2]
    write_rows({"messages": chat} for chat in chats)
    result = json.loads(
        run_command("evaluate", "--credentials", "member.toml", "chats.jsonl", "--json").stdout
    )
    sequences = [
        create_tokenizer().apply_chat_template(chat, return_tensors="pt")["input_ids"] for chat in chats
    ]
    assert result["token_count"] == sum(ids.numel() - 1 for ids in sequences)
    loss_sum = sum(model(ids, labels=ids).loss.item() * (ids.numel() - 1) for ids in sequences)
    curves = bodega.RunControl(cluster).fetch_curves()
    assert curves.held_out[-1].held_out_loss == pytest.approx(loss_sum / result["token_count"], rel=5e-4)
    assert curves.training[-1].training_loss > 0


@pytest.mark.parametrize(("chat_count", "is_reported"), [(2, False), (3, True)])
def test_declined_records_do_not_count_towards_a_reported_evaluation(monkeypatch, chat_count, is_reported):
    for module_name in ("client.evaluation", "cli.evaluate"):
        monkeypatch.setattr(f"bodega.{module_name}.MIN_LOSS_RECORD_COUNT", 3)
    chats = [[QUESTION, ANSWER] * (index + 1) for index in range(chat_count)]
    write_rows({"messages": value} for value in [["no role"], *chats, ["no role either"]])
    result = run_command(
        "evaluate", "--credentials", "member.toml", "chats.jsonl", "--skip-invalid", "--json"
    )
    assert json.loads(result.stdout)["is_reported"] is is_reported


@pytest.mark.parametrize(
    ("row", "is_assistant_only"),
    [
        ({"text": "A text."}, False),
        ({"prompt": "Where?", "completion": " Here."}, False),
        ({"messages": [QUESTION, ANSWER]}, False),
        ({"messages": [QUESTION, ANSWER, QUESTION, ANSWER]}, True),
        ({"prompt": [QUESTION], "completion": [ANSWER]}, False),
    ],
)
def test_tokens_and_labels_equal_those_of_trl(row, is_assistant_only):
    args = trl.SFTConfig(use_cpu=True, assistant_only_loss=is_assistant_only)
    dataset, tokenizer = datasets.Dataset.from_list([row]), create_tokenizer()
    (example,) = trl.SFTTrainer(create_chat_model(), args, None, dataset, None, tokenizer).train_dataset
    recipe = create_recipe(assistant_only_loss=is_assistant_only)
    assert encode_record(row, list(row), recipe, tokenizer) == [
        {name: example[name] for name in ("input_ids", "labels")}
    ]

    windows = encode_record(row, list(row), msgspec.structs.replace(recipe, sequence_length=4), tokenizer)
    assert max(len(window["input_ids"]) for window in windows) == 4
    predicted_labels = [label for window in windows for label in window["labels"][1:] if label != -100]
    assert predicted_labels == [label for label in example["labels"][1:] if label != -100]


@pytest.mark.parametrize(
    ("program_index", "text_field"),
    [
        (0, None),
        (1, None),
        (0, ["clean"]),
        (0, ["prompt", "clean"]),
        (1, ["clean"]),
        (1, ["prompt", "clean"]),
    ],
)
def test_documented_programs_train_the_selected_fields_whole(program_index, text_field, request):
    text = f"{program_index} {text_field}" + " word" * 250
    messages = [QUESTION, {"role": "assistant", "content": text}]
    row = {"messages": messages, "clean": text, "text": "Unselected", "prompt": "Where?"}
    if text_field == ["clean"]:  # Another name for the recipe's field.
        row["clean"] = row.pop("messages")
    elif text_field:
        Path("member.toml").unlink()
        request.getfixturevalue("pair_cluster").add_member(f"member {program_index}", Path("member.toml"))
    write_rows([row])
    expected = encode_record(row, text_field or ["messages"], create_recipe(), create_tokenizer())
    sequences = []

    def record_sequences(module, inputs):
        if isinstance(module, torch.nn.Embedding) and module.training and torch.is_grad_enabled():
            sequences.extend(ids[ids != 0].tolist() for ids in inputs[0])

    program = read_documented_code("python", program_index)
    with torch.nn.modules.module.register_module_forward_pre_hook(record_sequences):
        exec(program.replace("stop_on_signals=True", f"{text_field=}"), {})
    assert len(expected) == 2
    assert sorted(sequences) == sorted(window["input_ids"] for window in expected)


def test_wrapped_split_row_uses_the_tagged_field_and_a_direct_call_must_name_it():
    loaded, row = load_recipe("member.toml"), {"text": "Other", "clean": [QUESTION | {"content": "Wrapped?"}]}
    expected = encode_record(row, ["clean"], loaded.recipe, loaded.tokenizer)
    with bodega.Client("member.toml", [row], text_field="clean") as client:
        dataset = TaskDataset(next(client.iter_tasks()), split_row=lambda row: loaded.split_row(dict(row)))
        assert list(dataset) == expected
        with pytest.raises(bodega.InputError, match="text_field is unknown"):
            loaded.split_row(row)
    assert loaded.split_row(row, text_field="clean") == expected


@pytest.mark.parametrize(("record_count", "learning_rate"), [(1, 32 * 30.0), (40, 0.03)])
def test_diverged_recipe_task_is_refused_with_advice_for_recipes(monkeypatch, record_count, learning_rate):
    write_chats(f"{index} of {record_count}" for index in range(record_count))
    create_optimizer, weights = RecipeTrainer._create_optimizer, []

    def create_ascending_optimizer(*arguments):
        optimizer = create_optimizer(*arguments)
        optimizer.param_groups[0].update(lr=learning_rate, maximize=True)
        weights.extend(optimizer.param_groups[0]["params"])
        return optimizer

    def scale_logits(module, _, output):
        """The random base model's final norm bounds its loss, so let the logits grow with the adapter."""
        is_head = isinstance(module, torch.nn.Linear) and module.out_features == vocabulary_size
        if not is_head:
            return None
        return 30 * max([1, *(weight.abs().max().item() for weight in weights)]) * output

    vocabulary_size = create_chat_model().config.vocab_size
    with torch.nn.modules.module.register_module_forward_hook(scale_logits):
        with monkeypatch.context() as patch:
            patch.setattr(RecipeTrainer, "_create_optimizer", create_ascending_optimizer)
            error = train_rows(expected_exit_code=2)["error"]
        assert re.search(r"has diverged.*optimizer\.learning_rate below 0\.001", error)
        assert "allow_rising_loss" not in error
        weights.clear()
        assert train_rows()["trained_record_count"] == record_count


@pytest.mark.parametrize(("loss_rise", "is_refused"), [(0.4, False), (1.2, True)])
def test_one_step_task_is_refused_for_a_moderate_loss_rise(loss_rise, is_refused):
    """The limit is 0.5 + 3 / label_count nats, and the task has at least 5 labels."""
    write_chats([f"a rise of {loss_rise}"])
    steps, vocabulary_size = [], create_chat_model().config.vocab_size

    def raise_loss(module, _, logits):
        """After the step, move probability to the last token, which is no label."""
        if steps and isinstance(module, torch.nn.Linear) and module.out_features == vocabulary_size:
            logits[..., -1] = logits.logsumexp(-1) + np.log(np.expm1(loss_rise))

    with (
        register_optimizer_step_post_hook(lambda optimizer, *_: steps.append(optimizer)),
        torch.nn.modules.module.register_module_forward_hook(raise_loss),
    ):
        result = train_rows(expected_exit_code=2 if is_refused else 0)
    assert len(steps) == 1
    if is_refused:
        initial_loss, final_loss = re.search(r"rose from (\S+) to (\S+)\. ", result["error"]).groups()
        assert float(final_loss) - float(initial_loss) == pytest.approx(loss_rise, abs=0.1)
        result = train_rows()
    assert result["trained_record_count"] == 1


def test_divergence_under_a_schedule_names_the_schedule(cluster, monkeypatch):
    write_chats(["scheduled"])
    monkeypatch.setattr("bodega.integrations.recipes.trainer.has_loss_risen", lambda *_: True)
    (control := bodega.RunControl(cluster.path)).set_schedule([(0, 0.1)])
    try:
        assert re.search(r"bodega schedule.*learning_rate=0\.1", train_rows(expected_exit_code=2)["error"])
    finally:
        control.clear_schedule()


@pytest.mark.parametrize(
    ("rises", "label_count", "is_refused"),
    [
        ([], 30, False),
        ([1], 30, True),
        ([float("nan")], 30, True),
        ([2, 2, 2, -1], 30, True),
        ([2, 2, 2, -1], 1, False),
        ([9, 9, 0, 0], 30, False),
        ([1, 1, 1, -4], 30, False),
    ],
)
def test_most_sequences_and_their_mean_must_rise(rises, label_count, is_refused):
    sample, losses = [{"labels": [-100] * 9 + [1] * label_count}] * len(rises), np.full(len(rises), 5.0)
    assert has_loss_risen(sample, losses, losses + rises) is is_refused


def test_training_refuses_another_form_than_the_recipe_has():
    write_rows([{"prompt": [QUESTION], "completion": [ANSWER]}])
    result = train_rows("--text-field", "prompt", "--text-field", "completion", expected_exit_code=2)
    assert "another number of fields" in result["error"]


@pytest.mark.parametrize(
    "arguments",
    [
        ["exclude", "chats.jsonl"],
        ["overlap", "chats.jsonl"],
        ["attest", "chats.jsonl", "--output", "statement.json"],
        ["lookup", '{"title": "Atlas"}'],
    ],
)
def test_a_query_with_other_fields_needs_a_confirmation(cluster, arguments):
    run_command("member", "add", cluster.path, arguments[0], "--output", "query.toml", "--may-exclude")
    write_rows([{"messages": [QUESTION, ANSWER], "title": "Atlas"}])
    arguments = [*arguments, "--credentials", "query.toml", "--text-field", "title"]
    assert "--allow-other-fields" in run_command(*arguments, expected_exit_code=2).stderr
    assert "fields ['title']" in run_command(*arguments, "--allow-other-fields").stderr


def test_a_text_column_beside_the_recipe_field_does_not_train_a_record_again():
    write_rows([{"messages": [QUESTION, {"role": "assistant", "content": "Twice"}], "text": "Where? Twice"}])
    train_rows()
    assert "omit --text-field" in train_rows("--text-field", "text", expected_exit_code=2)["error"]


def test_chats_with_other_tools_are_trained_and_looked_up_separately():
    chat = [QUESTION, {"role": "assistant", "content": "No tool can tell."}]
    rows = [{"messages": chat, "tools": [{"name": name}]} for name in ("find", "lend", "renew")]
    write_rows(rows[:2])
    assert train_rows()["trained_record_count"] == 2
    arguments = ["--credentials", "member.toml", "--text-field", "messages", "--json", *map(json.dumps, rows)]
    states = [row["state"] for row in json.loads(run_command("lookup", *arguments).stdout)]
    assert states == ["done", "done", "unclaimed"]


def test_the_python_queries_refuse_other_fields():
    write_rows([{"title": "Atlas"}])
    with pytest.raises(bodega.InputError, match="allow_other_fields"):
        bodega.exclude_records("member.toml", ["chats.jsonl"], text_field="title")
    with pytest.raises(bodega.InputError, match="allow_other_fields"):
        bodega.attest_records("member.toml", ["chats.jsonl"], "statement.json", text_field="title")


@pytest.mark.parametrize("record_count", [1, 8])
def test_a_task_of_one_step_moves_weights_by_less_than_the_learning_rate(monkeypatch, record_count):
    write_chats(f"record {index} of {record_count}" for index in range(record_count))
    create_optimizer, pairs = RecipeTrainer._create_optimizer, []

    def record_initial_weights(trainer, task, parameters):
        pairs.extend((parameter, parameter.detach().clone()) for parameter in parameters)
        return create_optimizer(trainer, task, parameters)

    monkeypatch.setattr(RecipeTrainer, "_create_optimizer", record_initial_weights)
    train_rows()
    max_change = max((weight - initial).abs().max().item() for weight, initial in pairs)
    assert max_change == pytest.approx(create_recipe().optimizer.learning_rate * record_count / 32, rel=0.01)


def test_a_task_warms_up_by_default_since_it_may_stop_after_one_step(monkeypatch):
    write_chats(f"warmup {index}" for index in range(40))
    create_optimizer, rates = RecipeTrainer._create_optimizer, []

    def record_rates(*arguments):
        optimizer = create_optimizer(*arguments)
        optimizer.register_step_pre_hook(lambda *_: rates.append(optimizer.param_groups[0]["lr"]))
        return optimizer

    monkeypatch.setattr(RecipeTrainer, "_create_optimizer", record_rates)
    train_rows()
    assert rates == pytest.approx([2.5e-4, 5e-4, 7.5e-4, 1e-3, 1e-3])


def test_a_malformed_record_is_refused_or_declined():
    write_rows([{"messages": [{"from": "human", "value": "Where?"}]}, {"messages": [QUESTION, ANSWER]}])
    assert "--skip-invalid" in train_rows(expected_exit_code=2)["error"]
    summary = train_rows("--skip-invalid")
    assert (summary["trained_record_count"], summary["declined_record_count"]) == (1, 1)


@pytest.mark.parametrize(
    "option", ["--trainer=operator:add", "--delay-seconds-per-record=1", "--allow-unchanged"]
)
def test_no_other_trainer_replaces_the_recipe(option):
    write_chats([1000])
    assert "trained by its recipe" in train_rows(option, expected_exit_code=2)["error"]


@pytest.mark.parametrize(
    ("file_name", "changes", "message"),
    [
        ("config.json", {"rms_norm_eps": 0.1}, "rms_norm_eps=0.1"),
        ("tokenizer_config.json", {"eos_token": "\3"}, "eos_token"),
        ("config.json", {"attn_implementation": "owner/kernel"}, "load code"),
        ("config.json", {"text_config": {"_experts_implementation": "owner/kernel"}}, "load code"),
        ("config.json", {"transformers_weights": "adapter_model.bin"}, "load code"),
        ("config.json", {"model_type": "own", "auto_map": {"AutoConfig": "own.Config"}}, "custom code"),
        ("adapter_config.json", {"base_model_name_or_path": "other"}, "load code"),
        ("model.safetensors.index.json", {"weight_map": {"x": "../other.safetensors"}}, "load code"),
        ("tokenizer_config.json", {"vocab_file": "../other.txt"}, "load code"),
    ],
)
def test_changed_or_unsafe_files_are_refused(copy_path, file_name, changes, message):
    path = copy_path / file_name
    path.write_text(json.dumps((json.loads(path.read_text()) if path.exists() else {}) | changes))
    with pytest.raises(bodega.InputError, match=message):
        load_recipe("member.toml", base_model=copy_path)


def test_other_weights_and_pickles_are_refused(copy_path):
    tensors = safetensors.torch.load((path := copy_path / "model.safetensors").read_bytes())
    safetensors.torch.save_file(tensors | {"lm_head.weight": 2 * tensors["lm_head.weight"]}, path)
    with pytest.raises(bodega.InputError, match="weights differ"):
        load_recipe("member.toml", base_model=copy_path)
    path.unlink()
    torch.save(tensors, copy_path / "pytorch_model.bin")
    with pytest.raises(bodega.InputError, match="safetensors"):
        load_recipe("member.toml", base_model=copy_path)


def test_a_recipe_of_one_record_per_update_gets_the_members_minimum(tmp_path):
    (directory := tmp_path / "small").mkdir()
    recipe_text = msgspec.toml.encode(
        msgspec.toml.decode(read_documented_code("toml")) | {"records_per_update": 1}
    ).decode()
    with start_recipe_cluster(directory, recipe_text) as small_cluster:
        Path("member.toml").unlink()
        small_cluster.add_member("library", "member.toml")
        assert load_recipe("member.toml").recipe.records_per_update == 100
        write_chats(range(12))
        assert train_rows()["accepted_update_count"] == 1
        write_chats(range(12, 14))
        assert train_rows("--records-per-update", 1)["accepted_update_count"] == 2
        write_chats(range(14, 115))
        assert train_rows()["accepted_update_count"] == 1  # The 101st record gets no update of its own.


@pytest.mark.parametrize("is_size_fixed", [False, True])
def test_tasks_grow_unless_their_size_is_given(monkeypatch, is_size_fixed):
    monkeypatch.setattr("bodega.client.recipe._DEFAULT_TASK_SIZE", 2)
    monkeypatch.setattr("bodega.client.training.task_sizer._MAX_PAUSE_FRACTION", 1e-9)
    monkeypatch.setattr("bodega.client.training.task_sizer._MIN_TASK_COUNT", 1)
    write_chats(f"{Path.cwd().name} {index}" for index in range(10))
    summary = train_rows("--min-update-records", 1, *["--records-per-update", 2] * is_size_fixed)
    assert (summary["accepted_update_count"], summary["trained_record_count"]) == (
        5 if is_size_fixed else 2,
        10,
    )


def test_overlapped_tasks_train_each_record_once(monkeypatch):
    train_task, wait_flags = RecipeTrainer.train_task, []

    def record_wait_flag(trainer, task, wait):
        wait_flags.append(wait)
        return train_task(trainer, task, wait)

    monkeypatch.setattr(RecipeTrainer, "train_task", record_wait_flag)
    monkeypatch.setattr("bodega.client.training.task_sizer._MIN_OVERLAPPED_FRACTION", 0)
    monkeypatch.setattr("bodega.client.training.task_sizer._MAX_OVERLAPPED_FRACTION", 1e9)
    write_chats(f"{Path.cwd().name} {index}" for index in range(8))
    summary = train_rows("--min-update-records", 1, "--records-per-update", 2)
    assert (summary["accepted_update_count"], summary["trained_record_count"]) == (4, 8)
    assert wait_flags == [True, False, False, False]


def test_a_name_is_never_a_local_path(snapshot_path):
    shutil.copytree(snapshot_path, NAME)
    assert load_recipe("member.toml").model.config.name_or_path == str(snapshot_path)
    shutil.copytree(snapshot_path, "local/model")
    with pytest.raises(bodega.InputError, match="--base-model DIR"):
        build_recipe(create_recipe(model={"name": "local/model"}), None)


def test_train_task_refuses_another_tokenizer():
    write_chats([1001])
    model, tokenizer, _ = load_recipe("member.toml")
    tokenizer.chat_template += " "
    args = trl.SFTConfig(num_train_epochs=1, use_cpu=True)
    with (
        bodega.Client("member.toml", ["chats.jsonl"]) as client,
        pytest.raises(bodega.InputError, match="chat template"),
    ):
        train_task(next(client.iter_tasks()), model, args, processing_class=tokenizer)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"tokenizer": {"chat_template": "{{ messages.__class__.__name__ }}"}}, "unsafe"),
        ({"tokenizer": {"chat_template": "{% include 'member.toml' %}"}}, "no loader"),
        ({"tokenizer": {"chat_template": "{{ messages }}"}, "assistant_only_loss": True}, "generation"),
        ({"sequence_length": 10**6}, "exceeds the model's limit"),
        ({"adapter": {"target_modules": ["absent"]}}, "absent"),
    ],
)
def test_init_refuses_a_recipe_that_members_could_not_train(changes, message):
    with pytest.raises(bodega.InputError, match=message):
        describe_recipe_model(build_recipe(create_recipe(**changes), None))


def test_the_recipe_survives_a_restore(cluster):
    run_command("key", "export", cluster.path, "--output", "key.toml")
    run_command("key", "export-authority", cluster.path, "--output", "authority.toml")
    run_command("backup", cluster.path, "--output", "backups")
    run_command("restore", "backups", "restored", "--tag-key", "key.toml", "--authority", "authority.toml")
    assert find_pinned_recipe(read_metadata("restored")).recipe.model.revision == COMMIT


def test_a_full_model_is_trained_and_its_recipe_reaches_the_next_runs():
    recipe = create_recipe(
        text_field=["prompt", "completion"], sequence_length=4, gradient_checkpointing=True
    )
    settings = msgspec.to_builtins(recipe) | {"tokenizer": {"name": NAME}}
    del settings["adapter"]
    Path("recipe.toml").write_bytes(msgspec.toml.encode(settings))
    run_command("init", "first", "--recipe", "recipe.toml", *SMALL_CLUSTER_OPTIONS)
    write_rows({"prompt": f"Where is {index}?", "completion": " On the shelf."} for index in range(10))
    try:
        run_command("up", "first", "--detach")
        Path("member.toml").unlink()
        run_command("member", "add", "first", "library", "--output", "member.toml")
        assert train_rows()["trained_record_count"] == 10
        Path("trained").mkdir()
        run_command("model", "export", "first", "--output", "trained")
        run_command("finish", "first", "--output", "final")
    finally:
        run_command("down", "first")
    model = transformers.AutoModelForCausalLM.from_pretrained("trained")
    assert not torch.equal(model.lm_head.weight, create_chat_model().lm_head.weight)
    final_model = transformers.AutoModelForCausalLM.from_pretrained("final")
    assert torch.equal(final_model.lm_head.weight, model.lm_head.weight)
    assert transformers.AutoTokenizer.from_pretrained("final").get_vocab() == create_tokenizer().get_vocab()
    assert f'base_model: "{NAME}"' in Path("final/README.md").read_text()

    for name, options in {"restarted": [], "continued": ["--model", "trained"]}.items():
        run_command(
            "init", name, "--previous-run", "first", "--trust-members-file", "--this-run-only", *options
        )
        assert read_metadata(name) == read_metadata("first")
