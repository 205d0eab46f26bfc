# ruff: noqa: E402
"""The PyTorch connector loads and submits a model that the member keeps encoded."""

from tests.integrations.extras import require_modules

require_modules("torch")

import numpy as np
import pytest
import safetensors.torch
import torch

import bodega
from bodega.client.models import model_copy
from bodega.integrations.model import weights
from bodega.integrations.pytorch import load_weights, save_initial_model, submit_weights
from tests.client.test_encoded_models import damage_anchor


def test_each_update_is_relative_to_the_loaded_weights(start_new_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(model_copy, "MAX_COPIED_BYTES", 0)
    monkeypatch.setattr(weights, "_LOADED_ELEMENTS", 100_000)
    torch.manual_seed(0)
    model = torch.nn.Linear(601, 500)
    save_initial_model(model, path := tmp_path / "model.safetensors")
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key", model_path=path)
    credentials, previous = cluster.add_member("member", tmp_path / "m.toml"), model.weight.detach().clone()
    with bodega.Client(credentials, bodega.Texts(["a", "b", "c"]), tmp_path / "state") as client:
        for task in client.iter_tasks(1):
            load_weights(task, model)
            np.testing.assert_array_equal(model.weight.detach(), task.load_model(as_reference=True)["weight"])
            optimizer, gradient = torch.optim.SGD(model.parameters(), lr=1e-4), torch.randn_like(previous)
            for _ in task.iter_batches():
                optimizer.zero_grad()
                (model.weight * gradient).sum().backward()
                optimizer.step()
            assert submit_weights(task, model).accepted
            exported = safetensors.torch.load_file(client.download_model(path).path)["weight"].clone()
            assert torch.cosine_similarity((previous - exported).flatten(), gradient.flatten(), 0) > 0.9
            previous = exported


def test_all_records_are_trained_although_the_anchor_is_damaged(start_new_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(model_copy, "MAX_COPIED_BYTES", 0)
    model, state_directory, rejections = torch.nn.Linear(601, 500), tmp_path / "state", []
    save_initial_model(model, path := tmp_path / "model.safetensors")
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key", model_path=path)
    credentials, loaded_weights = cluster.add_member("member", tmp_path / "m.toml"), []
    with bodega.Client(credentials, bodega.Texts(["a"]), state_directory) as client:
        for index, task in enumerate(client.iter_tasks(1)):
            load_weights(task, model)
            if index < 2:
                damage_anchor(state_directory)
            if index == 1:
                load_weights(task, model)
            loaded_weights.append(model.weight.detach().clone())
            optimizer = torch.optim.SGD(model.parameters(), lr=1e-4)
            for _ in task.iter_batches():
                model.weight.grad = torch.randn_like(model.weight)
                optimizer.step()
            rejections.append(submit_weights(task, model).rejection)
    assert rejections == ["damaged_model", "damaged_model", None]
    assert all(torch.equal(values, loaded_weights[0]) for values in loaded_weights)


def test_rotated_update_of_a_model_without_steps_must_have_the_last_weights(start_new_cluster, tmp_path):
    model, best_model = torch.nn.Linear(601, 500, bias=False), torch.nn.Linear(601, 500, bias=False)
    save_initial_model(model, path := tmp_path / "model.safetensors")
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key", model_path=path)
    credentials = cluster.add_member("member", tmp_path / "m.toml")
    with bodega.Client(credentials, bodega.Texts(["a", "b", "c"]), tmp_path / "state") as client:
        task, checkpoints = next(client.iter_tasks()), []
        load_weights(task, best_model)
        load_weights(task, model)
        optimizer = torch.optim.SGD(model.parameters(), lr=1e-4)
        for _ in task.iter_batches(1):
            model.weight.grad = torch.randn_like(model.weight)
            optimizer.step()
            checkpoints.append(model.weight.detach().clone())
        best_model.weight.data.copy_(checkpoints[0])
        with pytest.raises(bodega.InputError, match="not the weights after the last step"):
            submit_weights(task, best_model)
        best_model.weight.data.copy_(checkpoints[-1])
        assert submit_weights(task, best_model).record_count == 3
