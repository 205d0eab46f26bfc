# ruff: noqa: E402
"""The deltas of PyTorch tensors, which are computed in pieces, equal those of whole arrays."""

import pytest

from tests.integrations.extras import require_modules

require_modules("torch")

import threading

import numpy as np
import safetensors.torch
import torch

import bodega
from bodega.client import session
from bodega.client.training import task_state
from bodega.codec.deltas import rotate_delta
from bodega.codec.sampling import sample_blocks
from bodega.integrations.model import tensor_deltas
from bodega.integrations.model.model_tensors import convert_to_array
from bodega.integrations.model.tensor_deltas import encode_tensor, replace_with_difference
from bodega.integrations.pytorch import save_initial_model, train_model
from bodega.protocol.model.sampled_blocks import UNSAMPLED, Sampling

SEED = b"seed"


@pytest.fixture(autouse=True)
def use_small_pieces(monkeypatch):
    monkeypatch.setattr(tensor_deltas, "PIECE_ELEMENTS", 2**16)
    monkeypatch.setattr("bodega.client.models.model.PIECE_ELEMENTS", 2**16)
    monkeypatch.setattr(tensor_deltas, "_COPIED_ELEMENTS", 2**17)
    torch.manual_seed(0)


def create_tensors(dtype=torch.float32, magnitude=1.0):
    """They span three copies and a period of the signs, and end in a partial block. `trained` is strided."""
    base, trained = ((torch.randn(601, 499) * magnitude).to(dtype).T for _ in range(2))
    trained[10:20] = base[10:20]
    return trained, convert_to_array(base.contiguous())


def create_base_reader(base):
    return lambda start, _: base.ravel()[start : start + tensor_deltas.PIECE_ELEMENTS]


@pytest.mark.parametrize("sampling", [UNSAMPLED, Sampling(32, 5)])
@pytest.mark.parametrize("bit_count", [1, 2, 3, 4])
@pytest.mark.parametrize(
    ("dtype", "magnitude"),
    [(torch.float32, 1e-9), (torch.float32, 1e9), (torch.bfloat16, 1), (torch.float16, 1)],
)
def test_blocks_equal_those_of_the_whole_tensor(bit_count, dtype, magnitude, sampling):
    trained, base = create_tensors(dtype, magnitude)
    expected = rotate_delta("name", convert_to_array(trained), bit_count, SEED, base)
    expected = expected if sampling == UNSAMPLED else sample_blocks("name", expected, sampling)
    encode_tensor(
        "name", trained, create_base_reader(base), SEED, blocks := np.zeros_like(expected), sampling
    )
    assert blocks.tobytes() == expected.tobytes()


@pytest.mark.parametrize("value", [torch.inf, torch.nan])
def test_block_that_is_not_finite_has_a_nan_scale(value):
    trained, base = create_tensors()
    blocks = np.zeros_like(rotate_delta("name", base, 2, SEED, base))
    trained[0, 300] = value
    encode_tensor("name", trained, create_base_reader(base), SEED, blocks)
    assert np.flatnonzero(np.isnan(blocks["scale"])).tolist() == [1]


def test_exact_difference_is_computed_in_pieces():
    trained, base = create_tensors()
    expected = trained.numpy() - base
    replace_with_difference(base, trained)
    np.testing.assert_array_equal(base, expected)


def test_cluster_applies_the_encoded_updates(start_new_cluster, tmp_path, monkeypatch):
    """Each sample is refused, since the member is alone."""
    submit_update, encodings = session.submit_update, []

    async def submit_sample(router, request, update, _, slack_seconds):
        return await submit_update(router, request, update, Sampling(32, 5), slack_seconds)

    def record_encoding(*arguments):
        encodings.append((arguments[-1].divisor, threading.current_thread()))
        encode_tensor(*arguments)

    monkeypatch.setattr(session, "submit_update", submit_sample)
    monkeypatch.setattr(session.Session, "may_sample", True)
    monkeypatch.setattr(task_state, "_MAX_TRIMMED_NORM_FRACTION", 0)
    monkeypatch.setattr(tensor_deltas, "encode_tensor", record_encoding)
    model = torch.nn.Linear(600, 500)
    save_initial_model(model, path := tmp_path / "model.safetensors")
    cluster = start_new_cluster(node_count=1, shard_count=1, model_path=path)
    credentials, previous = (
        cluster.add_member("member", tmp_path / "member.toml"),
        model.weight.detach().clone(),
    )
    with bodega.Client(credentials, bodega.Texts(["first", "second"]), tmp_path / "state") as client:
        for index in range(2):
            gradient = torch.randn_like(previous)
            train_model(
                next(client.iter_tasks(1)),
                model,
                compute_loss=lambda model, _, gradient=gradient: (model.weight * gradient).sum(),
                create_optimizer=torch.optim.SGD,
                transform=lambda row: 0,
            )
            weight = safetensors.torch.load_file(
                client.download_model(tmp_path / f"{index}.safetensors").path
            )["weight"]
            assert torch.cosine_similarity((previous - weight).flatten(), gradient.flatten(), 0) > 0.8
            previous = weight
    assert encodings == 2 * [(32, threading.current_thread()), (1, threading.current_thread())]


def test_difference_of_booleans_has_the_values_that_became_true():
    base = np.array([False, False, True, True])
    replace_with_difference(base, torch.tensor([False, True, False, True]))
    assert base.tolist() == [False, True, False, False]
