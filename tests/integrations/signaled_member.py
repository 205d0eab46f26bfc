"""A member for torchrun whose rank 1 alone receives SIGTERM, during the first step."""

import signal
import sys

import torch

from bodega.integrations.pytorch import DistributedClient, train_model
from tests.integrations.counting_model import CountingModel


def compute_loss(model, ids):
    if torch.distributed.get_rank() == 1:
        signal.raise_signal(signal.SIGTERM)
    return model(ids)["loss"]


def main(credentials_path, directory):
    torch.distributed.init_process_group("gloo")
    model = torch.nn.parallel.DistributedDataParallel(CountingModel())
    rows = [{"text": f"signaled {index}", "id": index} for index in range(12)]
    with DistributedClient(credentials_path, rows, directory, stop_on_signals=True) as client:
        for task in client.iter_tasks(6):
            train_model(
                task,
                model,
                compute_loss=compute_loss,
                create_optimizer=lambda parameters: torch.optim.SGD(parameters, lr=2),
                transform=lambda row: row["id"],
                batch_size=1,
            )
    torch.distributed.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])
