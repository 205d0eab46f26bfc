# ruff: noqa: E402
"""The code for accelerators, run on CPU tensors and compared with the host's kernels."""

import pytest

from tests.integrations.extras import require_modules

require_modules("torch")

import numpy as np
import safetensors.torch
import torch

import bodega
from bodega.codec.deltas import decode_delta, rotate_delta
from bodega.integrations import device_deltas
from bodega.integrations.device_deltas import DeltaEncoder, replace_with_difference
from bodega.integrations.model_tensors import convert_to_array
from bodega.integrations.pytorch import save_initial_model, train_model

SEED = b"seed"


@pytest.fixture(autouse=True)
def use_device_code(monkeypatch):
    monkeypatch.setattr(device_deltas, "is_accelerator", lambda device: True)
    monkeypatch.setattr(device_deltas, "PIECE_ELEMENTS", 2**17)
    torch.manual_seed(0)


def create_tensors(dtype=torch.float32, magnitude=1.0):
    """They span three pieces and a period of the signs, and end in a partial block. `trained` is strided."""
    base, trained = ((torch.randn(601, 499) * magnitude).to(dtype).T for _ in range(2))
    trained[10:20] = base[10:20]
    return trained, convert_to_array(base.contiguous())


@pytest.mark.parametrize("bit_count", [1, 2, 3, 4])
@pytest.mark.parametrize(
    ("dtype", "magnitude"),
    [(torch.float32, 1e-9), (torch.float32, 1e9), (torch.bfloat16, 1), (torch.float16, 1)],
)
def test_blocks_match_those_of_the_host(caplog, bit_count, dtype, magnitude):
    trained, base = create_tensors(dtype, magnitude)
    with torch.autocast("cpu"):
        blocks = DeltaEncoder(SEED).encode_tensor("name", trained, base, bit_count).blocks
    expected = rotate_delta("name", convert_to_array(trained), bit_count, SEED, base)
    assert not caplog.records
    differences = (blocks["planes"] != expected["planes"])[expected["scale"] != 0]
    assert differences.mean() < 1e-3  # A value may lie on a threshold.
    np.testing.assert_allclose(blocks["scale"], expected["scale"], rtol=0.01)
    is_unchanged = (convert_to_array(trained) == base).ravel()
    assert decode_delta("name", blocks, base.size, SEED)[is_unchanged].any() == (bit_count == 1)


@pytest.mark.parametrize("value", [torch.inf, torch.nan])
def test_block_that_is_not_finite_has_a_nan_scale(value):
    trained, base = create_tensors()
    trained[0, 300] = value
    scales = DeltaEncoder(SEED).encode_tensor("name", trained, base, 2).blocks["scale"]
    assert np.flatnonzero(np.isnan(scales)).tolist() == [1]


def raise_memory_error(blocks):
    raise torch.OutOfMemoryError


@pytest.mark.parametrize(
    "corrupt_blocks",
    [
        raise_memory_error,
        lambda blocks: blocks["scale"].fill(0),
        lambda blocks: np.multiply(blocks["scale"], 1.05, out=blocks["scale"]),
        lambda blocks: np.invert(blocks["planes"][:, 0], out=blocks["planes"][:, 0]),
        lambda blocks: blocks["planes"][-1].fill(0),
    ],
)
def test_host_encodes_after_a_device_fault(monkeypatch, caplog, corrupt_blocks):
    def encode_with_fault(*arguments):
        encode_piece(*arguments)
        corrupt_blocks(arguments[-1])

    encode_piece, (trained, base) = device_deltas._DeviceRotation.encode_piece, create_tensors()
    monkeypatch.setattr(device_deltas._DeviceRotation, "encode_piece", encode_with_fault)
    blocks = DeltaEncoder(SEED).encode_tensor("name", trained, base, 2).blocks
    assert blocks.tobytes() == rotate_delta("name", trained.numpy(), 2, SEED, base).tobytes()
    assert len(caplog.records) == 1


def test_sparse_difference_is_encoded_on_the_device(caplog):
    trained = torch.zeros(64, 256).index_fill_(1, torch.tensor([3, 77]), 0.1)
    blocks = DeltaEncoder(SEED).encode_tensor("name", trained, np.zeros((64, 256), np.float32), 2).blocks
    assert not caplog.records
    assert decode_delta("name", blocks, trained.numel(), SEED)[3::256].mean() == pytest.approx(0.1, rel=0.05)


def test_exact_difference_is_computed_in_pieces():
    trained, base = create_tensors()
    expected = trained.numpy() - base
    replace_with_difference(base, trained)
    np.testing.assert_array_equal(base, expected)


def test_cluster_applies_the_update_of_either_encoder(start_new_cluster, tmp_path, monkeypatch, caplog):
    model = torch.nn.Linear(600, 500)
    save_initial_model(model, path := tmp_path / "model.safetensors")
    cluster = start_new_cluster(node_count=1, shard_count=1, model_path=path)
    credentials, previous = (
        cluster.add_member("member", tmp_path / "member.toml"),
        model.weight.detach().clone(),
    )
    with bodega.Client(credentials, bodega.Texts(["first", "second"]), tmp_path / "state") as client:
        for uses_device in (True, False):
            monkeypatch.setattr(device_deltas, "is_accelerator", lambda _, result=uses_device: result)
            gradient = torch.randn_like(previous)
            train_model(
                next(client.iter_tasks(1)),
                model,
                compute_loss=lambda model, _, gradient=gradient: (model.weight * gradient).sum(),
                create_optimizer=torch.optim.SGD,
                transform=lambda row: 0,
            )
            weight = safetensors.torch.load_file(
                client.download_model(tmp_path / f"{uses_device}.safetensors").path
            )["weight"]
            assert torch.cosine_similarity((previous - weight).flatten(), gradient.flatten(), 0) > 0.8
            previous = weight
    assert "encoding the update" not in caplog.text


def test_difference_of_booleans_has_the_values_that_became_true():
    base = np.array([False, False, True, True])
    replace_with_difference(base, torch.tensor([False, True, False, True]))
    assert base.tolist() == [False, True, False, False]
