"""A recipe is refused if it is malformed, or names anything but Hub repositories and built-in choices."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from bodega import InputError
from bodega.client import enrollment
from bodega.client.opening import load_credentials
from bodega.client.recipe import (
    Recipe,
    apply_minimum,
    check_training_fields,
    create_source_options,
    find_pinned_recipe,
)
from bodega.client.sources.source import iter_texts
from bodega.protocol.access.enrollment_messages import RunDescription
from bodega.protocol.model.model_metadata import RECIPE_KEY, encode_compressed
from tests.cluster.commands import run_command

RECIPE = {"model": {"name": "owner/model"}, "optimizer": {"learning_rate": 0.001}}


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        *(
            ({"model": {"name": name}}, "model.name")
            for name in ("/srv/model", "../model", "~/model", "a/b/c")
        ),
        ({"model": {"name": "a/b", "revision": "../main"}}, "model.revision"),
        ({"model": {"name": "a/b", "trust_remote_code": True}}, "trust_remote_code"),
        ({"model": {"name": "a/b", "dtype": "bfloat16"}}, "needs an"),
        ({"tokenizer": {"name": "./tokenizer"}}, "tokenizer.name"),
        ({"optimizer": {"learning_rate": 0.1, "type": "package.Optimizer"}}, "optimizer.type"),
        ({"optimizer": {"learning_rate": 0}}, "learning_rate"),
        ({"optimizer": {"learning_rate": float("inf")}}, "learning_rate"),
        ({"adapter": {"target_modules": "(a+)+"}}, "target_modules"),
        ({"text_field": ["a", "b", "c"]}, "text_field"),
        ({"sequence_length": 1}, "sequence_length"),
    ],
)
def test_the_operator_and_members_refuse_an_invalid_recipe(tmp_path, changes, message):
    (path := tmp_path / "recipe.toml").write_bytes(msgspec.toml.encode(RECIPE | changes))
    assert message in run_command("init", tmp_path / "cluster", "--recipe", path, expected_exit_code=2).stderr
    assert not (tmp_path / "cluster").exists()

    pinned = {"recipe": RECIPE | changes, "model_config": "{}", "tokenizer_hashes": {}}
    with pytest.raises(InputError, match=message):
        find_pinned_recipe({RECIPE_KEY: encode_compressed(pinned)})


@pytest.mark.parametrize(("recipe_count", "expected_count"), [(1, 100), (256, 256)])
def test_a_recipe_cannot_lower_the_members_minimum(recipe_count, expected_count):
    recipe = msgspec.convert(RECIPE | {"records_per_update": recipe_count}, Recipe)
    assert apply_minimum(recipe, 100).records_per_update == expected_count


def test_a_recipe_without_a_task_size_stores_none_so_that_earlier_members_read_their_default():
    recipe = msgspec.convert(RECIPE, Recipe)
    assert b"records_per_update" not in msgspec.json.encode(recipe)
    assert apply_minimum(recipe, 100).records_per_update == 256


def test_a_changed_recipe_needs_the_members_confirmation(create_member, monkeypatch):
    def serve_recipe(**changes):
        pinned = {"recipe": RECIPE | changes, "model_config": "{}", "tokenizer_hashes": {}}
        metadata = {RECIPE_KEY: encode_compressed(pinned)}
        manifest = msgspec.structs.replace(credentials.manifest, model_metadata=metadata)
        run = RunDescription(manifest, credentials.topology)
        monkeypatch.setattr(enrollment, "fetch_run", lambda *_: asyncio.sleep(0, run))

    path, _ = create_member("a", [])
    credentials, refresh = load_credentials(path), ["refresh", "--credentials", path]
    serve_recipe()
    assert 'model.name: (none) -> "owner/model"' in run_command(*refresh, "--accept-recipe").stderr
    run_command(*refresh)

    serve_recipe(records_per_update=1)
    content = path.read_bytes()
    for command in ("refresh", "replace-key"):
        message = run_command(command, "--credentials", path, expected_exit_code=2).stderr
        assert "records_per_update: (none) -> 1" in message
        assert "model.name" not in message
    assert path.read_bytes() == content


def test_a_text_file_is_read_whatever_the_recipe_selects(tmp_path):
    def read_texts(recipe_field, text_field=None):
        pinned = {"recipe": RECIPE | {"text_field": recipe_field}, "model_config": "", "tokenizer_hashes": {}}
        manifest = SimpleNamespace(model_metadata={RECIPE_KEY: encode_compressed(pinned)})
        return list(iter_texts(path, create_source_options(text_field, manifest)))

    (path := tmp_path / "notes.txt").write_text("A note.\n")
    assert read_texts("content") == read_texts(["prompt", "completion"], ("text",)) == ["A note."]
    with pytest.raises(InputError, match="pass --text-field text"):
        read_texts(["prompt", "completion"])
    with pytest.raises(InputError, match="omit --text-field"):
        read_texts("content", ("body",))


def test_training_fields_may_be_renamed_but_not_swapped_or_dropped():
    pinned = {"recipe": RECIPE | {"text_field": ["ask", "reply"]}, "model_config": "", "tokenizer_hashes": {}}
    manifest = SimpleNamespace(model_metadata={RECIPE_KEY: encode_compressed(pinned)})
    for text_field in (None, ["ask", "reply"], ["question", "answer"], ["ask", "answer"], "text"):
        check_training_fields(text_field, manifest)
    for text_field in (["reply", "ask"], ["Reply", "question"], "reply", ["ask", "reply", "id"]):
        with pytest.raises(InputError, match=r"another (order|number)"):
            check_training_fields(text_field, manifest)
