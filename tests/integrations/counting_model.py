"""The PyTorch model of a counting cluster."""

import torch

from tests.integrations.counting import RECORD_COUNT


class CountingModel(torch.nn.Module):
    """One SGD step with a learning rate of 1 adds 1 to the counter of each id."""

    def __init__(self):
        super().__init__()
        self.counts = torch.nn.Parameter(torch.zeros(RECORD_COUNT))

    def forward(self, input_ids, **_):
        return {"loss": -self.counts[input_ids].sum()}
