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


class NormalizingModel(CountingModel):
    """Its statistics are not persistent, because the cluster's model has none."""

    def __init__(self):
        super().__init__()
        self.normalization = torch.nn.BatchNorm1d(1, affine=False, momentum=None)
        for name, buffer in list(self.normalization.named_buffers()):
            self.normalization.register_buffer(name, buffer, persistent=False)

    def forward(self, input_ids, **_):
        self.normalization(input_ids.view(-1, 1).float())
        return super().forward(input_ids)
