"""A list that excluded chats in one run matches them in the next, and reports name every tagged field."""

import numpy as np
import pytest
from safetensors.numpy import save_file

from bodega.cluster.exclusions.initial_quotas import write_initial_policies
from bodega.protocol.model.model_metadata import RECIPE_KEY, encode_compressed
from bodega.protocol.records.exclusions import ExclusionPolicy
from bodega.protocol.run.manifest import IDENTITY_VERSION
from tests.client.test_recipe_files import RECIPE
from tests.cluster.commands import run_command


@pytest.fixture
def create_run(create_cluster, monkeypatch, tmp_path):
    def create_run_with_model(identity_version, has_recipe):
        pinned = {"recipe": RECIPE | {"text_field": "messages"}, "model_config": "{}", "tokenizer_hashes": {}}
        metadata = {RECIPE_KEY: encode_compressed(pinned)} if has_recipe else None
        save_file({"weight": np.ones(8, np.float32)}, path := tmp_path / "model.safetensors", metadata)
        with monkeypatch.context() as patch:
            patch.setattr("bodega.cluster.initialize.IDENTITY_VERSION", identity_version)
            return create_cluster(node_count=1, tag_scheme="shared-key", model_path=path)

    return create_run_with_model


@pytest.mark.parametrize(
    ("identity_version", "has_recipe", "is_named"), [(4, True, True), (3, True, False), (4, False, False)]
)
def test_exclude_names_the_template_fields_if_they_are_tagged(
    create_run, tmp_path, identity_version, has_recipe, is_named
):
    create_run(identity_version, has_recipe).add_member("press", credentials := tmp_path / "press.toml")
    result = run_command(
        "exclude", "--credentials", credentials, tmp_path / "missing.jsonl", expected_exit_code=2
    )
    assert "selected by the fields" in result.stderr
    assert ("['chat_template_kwargs', 'tools']" in result.stderr) == is_named


@pytest.mark.parametrize(
    ("previous_version", "has_recipe", "exclusion_quota", "expected_version"),
    [
        (3, True, 50, 3),
        (2, True, 50, 3),
        (4, True, 50, IDENTITY_VERSION),
        (3, True, 0, IDENTITY_VERSION),
        (3, True, None, IDENTITY_VERSION),
        (3, False, 50, IDENTITY_VERSION),
    ],
)
def test_next_run_keeps_the_identity_of_chats_if_a_member_may_exclude(
    create_run, create_cluster, tmp_path, previous_version, has_recipe, exclusion_quota, expected_version
):
    cluster = create_run(previous_version, has_recipe)
    cluster.add_member("press", tmp_path / "press.toml")
    if exclusion_quota is not None:
        write_initial_policies(
            cluster, [ExclusionPolicy(cluster.get_member("press").number, exclusion_quota)]
        )
    for _ in range(2):
        cluster = create_cluster(previous_run_path=cluster.path, model_path=tmp_path / "model.safetensors")
        assert cluster.read_config().plan.manifest.tags.identity_version == expected_version
