# ruff: noqa: E402
"""Which buffers a run has, and what `submit_weights` sends in a `mean` run."""

import copy

import pytest

from tests.integrations.extras import require_modules

require_modules("torch")

import safetensors.torch
import torch

import bodega
from bodega.integrations.model.initial_model import describe_initial_model
from bodega.integrations.pytorch import load_weights, save_initial_model, submit_weights


def test_member_alone_gets_its_bf16_variance_and_its_repeated_steps(start_new_cluster, tmp_path):
    """The second delta equals the weights, since they start at a constant."""
    model = torch.nn.BatchNorm1d(64).to(torch.bfloat16)
    save_initial_model(model, model_path := tmp_path / "model.safetensors")
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key", model_path=model_path)
    credentials = cluster.add_member("member", tmp_path / "member.toml")
    with bodega.Client(credentials, bodega.Texts(["a", "b"]), tmp_path / "state") as client:
        for task in client.iter_tasks(1):
            load_weights(task, model)
            optimizer = torch.optim.SGD(model.parameters(), lr=1 / 64)
            for _ in task.iter_batches():
                optimizer.zero_grad()
                (model.bias * torch.arange(64)).sum().backward()
                optimizer.step()
            model.running_var /= 1000
            assert submit_weights(task, model).accepted
        exported = safetensors.torch.load_file(client.download_model(model_path).path)
    torch.testing.assert_close(exported, dict(model.state_dict()), rtol=0, atol=0)
    assert exported["running_var"].min() > 0


@pytest.mark.parametrize("observer_name", ["MinMaxObserver", "PerChannelMinMaxObserver"])
def test_quantization_observer_is_refused_until_it_has_seen_a_batch(observer_name):
    model = torch.nn.Sequential(torch.nn.Linear(2, 2), getattr(torch.ao.quantization, observer_name)())
    with pytest.raises(bodega.InputError, match="run the model on one batch"):
        describe_initial_model(model)
    assert "1.min_val" not in describe_initial_model(copy.deepcopy(model), frozen_buffers=["*_val"])[0]
    model(torch.ones(2, 2))
    assert "1.min_val" in describe_initial_model(model)[0]


def test_mask_with_a_bias_stays_local():
    model = torch.nn.Linear(2, 2)
    model.register_buffer("mask", torch.tensor([0, -0.5, torch.finfo(torch.float32).min]))
    model.register_buffer("mean", torch.tensor([0, -0.5, -1e5]))
    assert describe_initial_model(model)[0].keys() == {"weight", "bias", "mean"}


def test_undeclared_buffer_that_arrives_with_noise_is_refused(start_new_cluster, tmp_path):
    model = torch.nn.Linear(768, 768, bias=False)
    model.register_buffer("table", table := torch.randn(32, 40))
    initial_table = table.clone()
    safetensors.torch.save_file(model.state_dict(), model_path := tmp_path / "model.safetensors")
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key", model_path=model_path)
    credentials = cluster.add_member("member", tmp_path / "member.toml")
    with bodega.Client(credentials, bodega.Texts(["a"]), tmp_path / "state") as client:
        with pytest.raises(bodega.InputError, match=r"'table'.*does not declare"):
            load_weights(task := next(client.iter_tasks()), model)
        assert model.table.equal(initial_table)
        weights = task.load_model()
        for _ in task.iter_batches():
            weights["weight"] += 0.01
        with pytest.raises(bodega.InputError, match=r"'table'.*does not declare"):
            task.submit(weights=weights, buffer_names=["table"])
