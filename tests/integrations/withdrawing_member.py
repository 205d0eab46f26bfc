"""A member for torchrun that empties its source after a task has read it."""

import sys
from pathlib import Path

import torch

import bodega
from bodega.integrations.pytorch import DistributedClient, TaskDataset


def main(credentials_path, records_path, state_directory):
    torch.distributed.init_process_group("gloo")
    with DistributedClient(credentials_path, [records_path], state_directory) as client:
        dataset = TaskDataset(next(client.iter_tasks()))
        Path(records_path).write_text("")
        try:
            dataset.check_untrained([0])
        except bodega.InputError:
            print(f"rank {dataset.ranks.index} refused")
    torch.distributed.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])
