# ruff: noqa: E402
"""What `submit_weights` sends in a `mean` run."""

from tests.integrations.extras import require_modules

require_modules("torch")

import safetensors.torch
import torch

import bodega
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
