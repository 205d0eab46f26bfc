"""An additive mask in the initial model disables no outlier limit, and its weight decay is accepted."""

import numpy as np
import pytest

import bodega
from bodega.cluster.planning.initial_model import compute_model_norms
from bodega.protocol.tensors import encode_tensors
from tests.cluster.commands import run_command

WEIGHTS, NOISE = np.random.default_rng(0).standard_normal((2, 2**19), np.float32)
MODEL = {"weight": 0.05 * WEIGHTS, "mask": np.triu(np.full((128, 128), -1e4, np.float32), 1)}


@pytest.fixture
def start_masked_run(start_new_cluster, tmp_path):
    (path := tmp_path / "model.safetensors").write_bytes(encode_tensors(MODEL))
    return lambda **options: start_new_cluster(
        node_count=1, shard_count=1, tag_scheme="shared-key", model_path=path, **options
    )


def submit_update(cluster, name, rms, mask_decay=0.0):
    """Submit one update of a new member."""
    credentials = cluster.add_member(name, cluster.path.parent / f"{name}.toml")
    with bodega.Client(credentials, [{"text": name}], cluster.path.parent / name) as client:
        task = next(client.iter_tasks(1))
        weights = task.load_model()
        list(task.iter_batches())
        weights["weight"] += rms * NOISE
        weights["mask"] *= 1 - mask_decay
        assert task.submit(weights=weights).accepted


def test_first_update_may_decay_the_mask_but_not_diverge(start_masked_run):
    cluster = start_masked_run()
    with pytest.raises(bodega.InputError, match="--max-ratio"):
        submit_update(cluster, "diverged", 1.0, mask_decay=0.1)
    submit_update(cluster, "honest", 1e-3, mask_decay=0.1)


@pytest.mark.parametrize("cluster_version", [5, 6])
def test_update_far_above_the_median_is_refused(start_masked_run, cluster_version):
    cluster = start_masked_run(cluster_version=cluster_version)
    for index in range(3):
        submit_update(cluster, f"honest-{index}", 1e-4)
    run_command("upgrade", cluster.path, "--finalize")
    with pytest.raises(bodega.InputError, match="--max-ratio"):
        submit_update(cluster, "diverged", 0.1)


def test_intercept_of_a_regression_is_not_trimmed():
    norms = compute_model_norms({"weight": np.zeros(100), "bias": np.array([2e5])}, {})
    assert norms.trimmed == norms.total == 2e5
