"""In a run with a recipe, `allow_other_fields` lets every query take messages that are strings of JSON."""

import json
from types import SimpleNamespace

import pytest

import bodega
from bodega.client import recipe
from bodega.client.sources.identity import InvalidRecordError
from bodega.client.sources.recipe_rows import check_row_form, is_serialized_chat
from tests.cluster.commands import run_command

ROW = {"id": 1, "messages": [json.dumps({"role": "user", "content": "Where?"})]}


@pytest.fixture(autouse=True)
def pin_chat_recipe(monkeypatch):
    pinned = SimpleNamespace(recipe=SimpleNamespace(text_field="messages", field_paths=("messages",)))
    monkeypatch.setattr(recipe, "find_pinned_recipe", lambda model_metadata: pinned)


def test_each_query_accepts_serialized_messages_only_with_a_confirmation(
    start_new_cluster, tmp_path, monkeypatch
):
    cluster = start_new_cluster(node_count=1)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    run_command("member", "add", cluster.path, "owner", "--output", "owner.toml", "--may-exclude")
    (tmp_path / "chats.jsonl").write_text(json.dumps(ROW) + "\n")
    for arguments in (
        ["overlap", "chats.jsonl"],
        ["attest", "chats.jsonl", "--output", "statement.json"],
        ["exclude", "chats.jsonl"],
        ["lookup", "--text-field", "messages", json.dumps(ROW)],
    ):
        arguments += ["--credentials", "owner.toml"]
        assert "--allow-other-fields" in run_command(*arguments, expected_exit_code=2).stderr
        result = run_command(*arguments, "--allow-other-fields")
    assert result.stdout.startswith("excluded")

    for query, outputs in ((bodega.exclude_records, []), (bodega.attest_records, ["statement.json"])):
        with pytest.raises(bodega.InputError, match="allow_other_fields=True"):
            query("owner.toml", [ROW], *outputs)
        query("owner.toml", [ROW], *outputs, allow_other_fields=True)


def test_the_confirmation_does_not_affect_training():
    """`bodega tag` always confirms, and must fill the tag cache that `bodega train` reads."""
    manifest = SimpleNamespace(model_metadata={})
    expected = recipe.create_source_options(None, manifest, is_training=True)
    assert recipe.create_source_options(None, manifest, is_training=True, allow_other_fields=True) == expected


def test_the_confirmation_of_a_renamed_field_does_not_cover_serialized_messages():
    manifest = SimpleNamespace(model_metadata={})
    options = recipe.create_source_options("conversation", manifest, allow_other_fields=True)
    with pytest.raises(InvalidRecordError, match="under the recipe's field names"):
        check_row_form({"conversation": ROW["messages"]}, options.field_paths, options.recipe)


def test_escaped_keys_within_a_value_are_no_messages():
    assert not is_serialized_chat(json.dumps([{"payload": json.dumps({"from": "branch", "value": 1})}]))


@pytest.mark.parametrize("field", ["messages", "conversation"])
def test_a_scorer_gets_serialized_messages(start_new_cluster, tmp_path, monkeypatch, field):
    cluster = start_new_cluster(node_count=1)
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(tmp_path)
    run_command("member", "add", cluster.path, "owner", "--output", "owner.toml")
    (tmp_path / "chats.jsonl").write_text(json.dumps({"id": 1, field: ROW["messages"]}) + "\n")
    (tmp_path / f"{field}_scorer.py").write_text(
        f"def score(weights, rows):\n    return len(rows[0][{field!r}][0]), 1\n"
    )
    options = ["--scorer", f"{field}_scorer:score", "--text-field", field, "--json"]
    result = run_command("evaluate", "chats.jsonl", "--credentials", "owner.toml", *options)
    assert json.loads(result.stdout)["loss"] == len(ROW["messages"][0])


def test_an_exclusion_in_another_form_needs_a_confirmation(start_new_cluster, tmp_path, monkeypatch):
    cluster = start_new_cluster(node_count=1)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    run_command("member", "add", cluster.path, "owner", "--output", "owner.toml", "--may-exclude")
    rows = [{"messages": [{"from": "human", "value": "Where?"}]}]
    with pytest.raises(bodega.InputError, match="convert them to role and content"):
        bodega.exclude_records("owner.toml", rows)
    assert bodega.exclude_records("owner.toml", rows, allow_other_fields=True).excluded_record_count == 1
