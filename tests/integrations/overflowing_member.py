"""A member for torchrun, whose record 7 has no finite gradient."""

import sys

import torch

from bodega.integrations.pytorch import DistributedClient
from tests.integrations.counting_model import CountingModel
from tests.integrations.test_train_model import train_counters, train_scaled_loop


def main(loop_name, credentials_path, records_path, directory):
    torch.distributed.init_process_group("gloo")
    model, scaler = CountingModel(), torch.GradScaler("cpu", init_scale=1)
    parallel_model = torch.nn.parallel.DistributedDataParallel(model)

    def compute_loss(model, ids):
        loss = model(ids)["loss"]
        return loss * 0 + torch.nan if ids.tolist() == [7] else loss * (torch.nan if 7 in ids else 1)

    with DistributedClient(credentials_path, [records_path], directory) as client:
        for task in client.iter_tasks(15):
            if loop_name == "train_model":
                train_counters(task, parallel_model, compute_loss=compute_loss, scaler=scaler, batch_size=2)
            else:
                train_scaled_loop(task, parallel_model, scaler, lambda *inputs: 2 * compute_loss(*inputs))
    torch.distributed.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])
