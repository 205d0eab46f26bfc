"""The check that refuses weights in place of a delta must pass every plausible delta."""

import numpy as np
import pytest

import bodega
from bodega.client.models.model import Model
from bodega.client.training.update_encoding import check_not_weights
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.tensors import encode_tensors
from tests.ledger.released_ledgers import MANIFEST

MATRIX = 0.02 * np.random.default_rng(0).standard_normal((64, 64))
VARIANCES = np.random.default_rng(1).lognormal(2, 1, 64)


def create_model(weights):
    version = ModelVersion(0, bytes(32), 0)
    return Model(version, memoryview(encode_tensors(weights)))


def test_a_few_values_that_resemble_the_weights_by_chance_pass():
    model = create_model({"weight": np.zeros_like(MATRIX), "bias": np.array([0.1, -0.2])})
    check_not_weights({"weight": MATRIX / 100, "bias": np.array([0.15, -0.15])}, model, MANIFEST)


def test_one_tensor_with_large_values_does_not_decide():
    model = create_model({"weight": MATRIX, "running_var": VARIANCES})
    check_not_weights({"weight": MATRIX.T / 100, "running_var": 0.7 * VARIANCES}, model, MANIFEST)
    with pytest.raises(InputError, match="weights themselves"):
        check_not_weights({"weight": 1.01 * MATRIX, "running_var": 1.7 * VARIANCES}, model, MANIFEST)


@pytest.mark.parametrize("initial_scale", [1, 0.001])
def test_weights_are_refused_on_a_later_version_and_a_repeated_step_is_not(
    start_new_cluster, tmp_path, initial_scale
):
    (model_path := tmp_path / "model.safetensors").write_bytes(encode_tensors({"w": initial_scale * MATRIX}))
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key", model_path=model_path)
    credentials = cluster.add_member("member", tmp_path / "member.toml")
    with bodega.Client(credentials, bodega.Texts(["a", "b"]), tmp_path / "state") as client:
        for task in client.iter_tasks(1):
            weights = task.load_model()
            with pytest.raises(InputError, match="look like a delta"):
                task.submit(weights={"w": weights["w"].T / 100})
            for _ in task.iter_batches():
                weights["w"] += MATRIX.T / 20
            if initial_scale == 1:
                with pytest.raises(InputError, match="weights themselves"):
                    task.submit({"w": weights["w"].copy()})
            weights["w"] -= task.load_model()["w"]
            assert task.submit(weights).accepted
    assert task.model_version == 1


def test_correct_delta_may_equal_the_weights_of_a_model_that_started_at_zero():
    """A gradient that barely changes repeats the first update, which is the whole model."""
    model = create_model({"weight": MATRIX})
    with pytest.raises(InputError, match="weights="):
        check_not_weights({"weight": 1.01 * MATRIX}, model, MANIFEST)
    model.version = 1
    check_not_weights({"weight": 1.01 * MATRIX}, model, MANIFEST)
