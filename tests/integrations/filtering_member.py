"""A member for torchrun whose transform leaves out whole batches, on one rank or on both."""

import sys

import torch

from bodega.integrations.huggingface import train_task
from bodega.integrations.pytorch import DistributedClient
from tests.integrations.distributed_member import LabelledModel, create_arguments


def encode_row(row):
    return None if row["id"] % 4 else {"input_ids": [row["id"]], "labels": [0]}


def main(credentials_path, records_path, directory):
    args, model = create_arguments(directory), LabelledModel()
    args.per_device_train_batch_size, args.eval_strategy = 1, "no"
    with DistributedClient(credentials_path, [records_path], directory) as client:
        for task in client.iter_tasks(22):
            train_task(task, model, args, encode_row)
    torch.distributed.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])
