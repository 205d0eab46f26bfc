"""A LightningModule and a Trainer for the counting cluster."""

import lightning
import torch

from tests.integrations.counting import RECORD_COUNT


class CountingModule(lightning.LightningModule):
    """A step adds 1 to the counter of each id of its batches."""

    def __init__(self):
        super().__init__()
        self.counts = torch.nn.Parameter(torch.zeros(RECORD_COUNT))

    def forward(self, ids):
        return -self.counts[ids].sum()

    def training_step(self, batch, batch_index):
        return self(batch) * self.trainer.accumulate_grad_batches * self.trainer.world_size

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=1)


def create_module(**methods):
    return type("Module", (CountingModule,), methods)()


def create_trainer(**options):
    defaults = {"accelerator": "cpu", "max_epochs": 1, "logger": False, "enable_checkpointing": False}
    return lightning.Trainer(
        **defaults | {"enable_progress_bar": False, "enable_model_summary": False} | options
    )
