"""A member for torchrun that trains one batch beside empty ones, and prints each rank's batch count."""

import sys

import torch

from bodega.integrations.huggingface import train_task
from bodega.integrations.pytorch import DistributedClient
from tests.integrations.counting_model import NormalizingModel
from tests.integrations.distributed_member import create_arguments


def encode_row(row):
    return None if row["id"] else {"input_ids": [0, 0]}


def main(credentials_path, directory):
    args, model = create_arguments(directory), NormalizingModel()
    args.per_device_train_batch_size, args.eval_strategy = 1, "no"
    rows = [{"text": f"normalized {index}", "id": index} for index in range(4)]
    with DistributedClient(credentials_path, rows, directory) as client:
        for task in client.iter_tasks():
            train_task(task, model, args, encode_row)
    print(f"num_batches_tracked={int(model.normalization.num_batches_tracked)}")
    torch.distributed.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])
