# ruff: noqa: E402
import pytest

from tests.integrations.extras import require_modules

require_modules("torch")

import torch

import bodega
from bodega.integrations.model import frozen_weights
from bodega.integrations.model.frozen_weights import FrozenWeights


@pytest.fixture
def tensors():
    with torch.inference_mode():
        constant = torch.ones(3)
    return {
        "weight": torch.nn.Parameter(torch.ones(9, 7), requires_grad=False),
        "quantized": torch.ones(9, 7, dtype=torch.int8),
        "scalar": torch.tensor(1.0),
        "empty": torch.ones(0, 3),
        "mask": torch.ones(2, 1, 3, dtype=torch.bool),
        "constant": constant,
    }


def test_unchanged_tensors_are_not_hashed_or_projected_again(tensors, monkeypatch):
    frozen = FrozenWeights(tensors)
    tensors["weight"].data = tensors["weight"].data.clone()  # As in a move to another device.
    frozen.check_unchanged(tensors)
    for name in ("hash_tensors", "_project_rows"):
        monkeypatch.setattr(frozen_weights, name, lambda *_: pytest.fail("a tensor was compared in full"))
    frozen.check_unchanged(tensors)


@pytest.mark.parametrize("name", ["weight", "quantized"])
@pytest.mark.parametrize(
    "change_tensor",
    [
        lambda tensor: tensor[0, 0].add_(1),
        lambda tensor: tensor.data[0].add_(1),
        lambda tensor: tensor.data[:, 0].add_(1),
        lambda tensor: setattr(tensor, "data", tensor.data.triu(-7)),
    ],
)
def test_change_is_refused_at_every_check(tensors, name, change_tensor):
    frozen = FrozenWeights(tensors)
    change_tensor(tensors[name])
    for _ in range(2):
        with pytest.raises(bodega.InputError, match=name):
            frozen.check_unchanged(tensors)


@pytest.mark.parametrize("name", ["weight", "quantized"])
def test_write_to_a_single_value_through_data_is_refused(tensors, name):
    frozen = FrozenWeights(tensors)
    tensors[name].data[0, 0] += 1
    with pytest.raises(bodega.InputError, match=name):
        frozen.check_unchanged(tensors)
