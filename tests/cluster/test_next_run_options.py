"""`init --previous-run` keeps every choice that the operator does not make again."""

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import save_file

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.protocol.model.encodings import get_upload_option
from tests.cluster.commands import run_command


@pytest.fixture
def model_path(tmp_path):
    save_file({"weight": np.ones(400_000, np.float32)}, path := tmp_path / "model.safetensors")
    return path


@pytest.fixture
def create_manifests(tmp_path):
    def initialize_runs(first_options, second_options):
        first, second = tmp_path / "first", tmp_path / "second"
        run_command("init", first, "--nodes", 1, "--tag-scheme", "shared-key", *first_options.split())
        run_command("init", second, "--previous-run", first, *second_options.split())
        return [ClusterDirectory(path).read_config().plan.manifest for path in (first, second)]

    return initialize_runs


@pytest.mark.parametrize(
    "options",
    [
        "--upload-encoding int8 --download-encoding exact --work-unit records --normalization whitespace",
        "--aggregation sum --lease-seconds 120 --progress-timeout-seconds 9000 --shards 5",
    ],
)
def test_the_next_run_has_the_same_manifest(create_manifests, model_path, options):
    first, second = create_manifests(f"--model {model_path} {options}", f"--model {model_path}")
    assert replace(second, run_id=first.run_id, tags=first.tags) == first
    assert second.tags.normalization == first.tags.normalization


@pytest.mark.parametrize(
    ("first_options", "second_options", "expected"),
    [
        ("--lease-seconds 60", "--model {}", ("mean", "sampled", 60)),
        ("--model {} --lease-seconds 60", "--lease-seconds 30", ("sum", "exact", 30)),
        ("--model {} --upload-encoding int8", "--model {} --aggregation sum", ("sum", "exact", 30)),
        ("--model {} --aggregation sum", "--model {} --aggregation mean", ("mean", "sampled", 30)),
    ],
)
def test_a_new_choice_replaces_what_depends_on_it(
    create_manifests, model_path, first_options, second_options, expected
):
    _, manifest = create_manifests(first_options.format(model_path), second_options.format(model_path))
    assert (manifest.aggregation, get_upload_option(manifest), manifest.lease_seconds) == expected


def test_settings_carry_over_to_other_machines(create_cluster, tmp_path):
    first = create_cluster(settings={"ledger": {"max_sessions_per_member": 3, "tick_seconds": 0.2}})
    options = ClusterOptions(
        previous_run_path=first.path,
        machines=list(first.read_config().machines.values()),
        settings={"ledger": {"tick_seconds": 0.05}},
    )
    settings = initialize_cluster(tmp_path / "second", options).read_config().plan.settings
    assert settings["ledger"] == {"max_sessions_per_member": 3, "tick_seconds": 0.05}


def test_the_next_run_keeps_the_encodings_of_enabled_features(create_cluster, model_path, tmp_path):
    first = create_cluster(model_path=model_path, upload_encoding="int4", download_encoding="bf16")
    for name in (features := ("rotated-uploads", "sampled-uploads", "difference-downloads")):
        first.save_enabled_feature(name)
    run_command("init", tmp_path / "next", "--previous-run", first.path, "--model", model_path)
    assert ClusterDirectory(tmp_path / "next").read_config().plan.manifest.required_features == features


def test_a_lora_run_does_not_inherit_sampled_uploads(create_manifests, model_path, tmp_path):
    adapter = {"layer.lora_A.weight": np.ones((16, 2**15), np.float32)}
    save_file(adapter, adapter_path := tmp_path / "adapter.safetensors")
    manifests = create_manifests(f"--model {model_path}", f"--model {adapter_path}")
    assert list(map(get_upload_option, manifests)) == ["sampled", "rotated2"]
