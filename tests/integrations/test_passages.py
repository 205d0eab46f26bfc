"""A recipe and the connectors in a run of passages."""

import collections
from pathlib import Path

import pytest

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import stop_cluster
from tests.cluster.commands import run_command
from tests.integrations.extras import require_modules
from tests.passages.texts import create_documents

require_modules("torch", "transformers", "accelerate", "peft", "trl", "lightning")

import torch  # noqa: E402

from bodega.integrations.recipes import load_recipe  # noqa: E402
from tests.integrations.chat_model import create_tokenizer  # noqa: E402
from tests.integrations.test_recipes import (  # noqa: E402
    SMALL_CLUSTER_OPTIONS,
    read_documented_code,
    snapshot_path,  # noqa: F401
    train_rows,
    write_rows,
)


def initialize_run(directory, text_field, expected_exit_code=0):
    (directory / "recipe.toml").write_text(read_documented_code("toml").replace('"messages"', text_field))
    options = ["--recipe", directory / "recipe.toml", "--granularity", "passage", *SMALL_CLUSTER_OPTIONS]
    return run_command("init", directory / "cluster", *options, expected_exit_code=expected_exit_code)


def count_letters(texts):
    return collections.Counter(filter(str.isalpha, "".join(texts)))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    initialize_run(directory := tmp_path_factory.mktemp("passages"), '"text"')
    try:
        run_command("up", directory / "cluster", "--detach")
        yield ClusterDirectory(directory / "cluster")
    finally:
        stop_cluster(ClusterDirectory(directory / "cluster"))


@pytest.fixture
def member(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    cluster.add_member(tmp_path.name, Path("member.toml"))


@pytest.mark.parametrize("program_index", [0, 1, 2], ids=["trl", "lightning", "command"])
def test_model_gets_each_passage_once(member, program_index):
    shared, *documents = create_documents(program_index, 7, 1, 2)
    write_rows({"text": f"{text} {shared}", "input_ids": [5, 6, 7]} for text in documents)
    tokenizer, sequences = create_tokenizer(), []

    def record_sequences(module, inputs):
        if isinstance(module, torch.nn.Embedding) and module.training and torch.is_grad_enabled():
            sequences.extend(tokenizer.decode(ids, skip_special_tokens=True) for ids in inputs[0])

    with torch.nn.modules.module.register_module_forward_pre_hook(record_sequences):
        if program_index == 2:
            assert train_rows()["unit"] == "passages"
        else:
            exec(read_documented_code("python", program_index), {})
    assert count_letters(sequences) == count_letters([shared, *documents])


def test_recipe_cannot_shrink_an_update_to_one_short_document(member):
    assert load_recipe("member.toml").recipe.records_per_update == 2000


def test_init_refuses_a_recipe_of_pairs(tmp_path):
    assert "one field of plain text" in initialize_run(tmp_path, '["question", "answer"]', 2).stderr
