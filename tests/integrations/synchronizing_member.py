"""A member for torchrun that trains one record on two ranks, and prints the variance of rank 0's layer."""

import sys

import torch

from bodega.integrations.pytorch import DistributedClient
from tests.integrations.counting_model import NormalizingModel
from tests.integrations.test_train_model import train_counters


def gather_inputs(layer, inputs):
    """SyncBatchNorm needs a GPU. This hook gives a BatchNorm the same input: the rows of all ranks."""
    parts = [torch.empty_like(inputs[0]) for _ in range(torch.distributed.get_world_size())]
    torch.distributed.all_gather(parts, inputs[0])
    return torch.cat(parts)


def main(credentials_path, directory):
    torch.distributed.init_process_group("gloo")
    model = NormalizingModel()
    model.normalization.register_forward_pre_hook(gather_inputs)
    parallel_model = torch.nn.parallel.DistributedDataParallel(model)
    with DistributedClient(credentials_path, [{"text": "synchronized"}], directory) as client:
        for task in client.iter_tasks():
            train_counters(task, parallel_model, transform=lambda row: torch.tensor([0, 1]))
    if torch.distributed.get_rank() == 0:
        print(float(model.normalization.running_var))
    torch.distributed.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])
