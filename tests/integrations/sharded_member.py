"""Members for torchrun with FSDP2 or DDP. Each scenario trains one copy of the counting cluster's records."""

import contextlib
import functools
import itertools
import os
import signal
import sys
from unittest.mock import patch

import pytest
import torch
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import FullyShardedDataParallel, fully_shard
from torch.distributed.tensor.parallel import ColwiseParallel, parallelize_module

import bodega
from bodega.integrations.pytorch import DistributedClient, TaskDataset, iter_steps, load_weights, train_model
from tests.integrations.counting import RECORD_COUNT
from tests.integrations.counting_model import CountingModel

WINDOW_COUNTS = [1 + index % 3 for index in range(RECORD_COUNT)]


def split_row(row):
    return [row["id"]] * WINDOW_COUNTS[row["id"]]


def iter_uneven_tasks(client):
    """A task of one record has fewer windows than ranks, or an odd number of them."""
    for max_records in itertools.chain([1, 1, 1], itertools.repeat(25)):
        if (task := next(client.iter_tasks(max_records), None)) is None:
            return
        yield task


train_counters = functools.partial(
    train_model,
    compute_loss=lambda model, ids: model(ids)["loss"],
    create_optimizer=functools.partial(torch.optim.SGD, lr=1),
    split_row=split_row,
    batch_size=2,
    accumulation_steps=2,
    loss_reduction="sum",
)


def train_fsdp2(client, mesh=None):
    @torch.no_grad()
    def evaluate_model(_):
        model(torch.tensor([0]))

    model = fully_shard(CountingModel(), mesh=mesh)
    options = {
        "training_context": lambda dataset: contextlib.nullcontext(evaluate_model(dataset)),
        "create_optimizer": lambda _: torch.optim.SGD(model.parameters(), lr=1),
    }
    for task in iter_uneven_tasks(client):
        assert train_counters(task, model, max_grad_norm=1e6, after_step=evaluate_model, **options).accepted


def train_hybrid_shards(client):
    train_fsdp2(client, init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard")))


def train_with_overflows(client):
    """Only the last shard's gradient overflows."""

    def compute_loss(model, ids):
        loss = model(ids)["loss"]
        return loss + model(torch.tensor([-1]))["loss"] * (torch.inf if next(call_numbers) in (1, 6) else 0)

    model, scaler, call_numbers = fully_shard(CountingModel()), torch.GradScaler("cpu"), itertools.count()
    for task in iter_uneven_tasks(client):
        train_counters(task, model, compute_loss=compute_loss, scaler=scaler)
    assert scaler.get_scale() == 2**14


def train_after_refusals(client):
    def fail_in_backward_pass(model, ids):
        loss = model(ids)["loss"]
        model.counts.register_post_accumulate_grad_hook(lambda _: 1 / 0)
        return loss

    task, mesh = next(client.iter_tasks(8)), init_device_mesh("cpu", (torch.distributed.get_world_size(),))
    first_version = FullyShardedDataParallel.__new__(FullyShardedDataParallel)  # Its constructor needs a GPU.
    torch.nn.Module.__init__(first_version)
    for model, message in [
        (first_version, "FSDP1"),
        (type("DeepSpeedEngine", (CountingModel,), {})(), "DeepSpeed"),
        (parallelize_module(torch.nn.Linear(4, 4), mesh, ColwiseParallel()), "tensor or expert parallelism"),
        (torch.nn.Sequential(fully_shard(CountingModel()), CountingModel()), "does not manage.*1.counts"),
    ]:
        with pytest.raises(bodega.InputError, match=message):
            train_counters(task, model)
    model = fully_shard(CountingModel())
    if task.local_task:
        with pytest.raises(bodega.InputError, match="but the task has 1"):
            load_weights(task.local_task, model)
    load_weights(task, model)
    with pytest.raises(bodega.InputError, match="iter_steps does not support FSDP2"):
        next(iter_steps(TaskDataset(task), torch.optim.SGD(model.parameters()), batch_size=1))
    with pytest.raises(ZeroDivisionError):
        train_counters(task, model, compute_loss=fail_in_backward_pass)
    with pytest.raises(bodega.InputError, match="interrupted a forward or backward pass"):
        train_counters(task, model)
    train_fsdp2(client)


def train_until_killed(client):
    """The last rank dies in the second task."""

    def kill_last_rank(_):
        if torch.distributed.get_rank() == torch.distributed.get_world_size() - 1:
            os.kill(os.getpid(), signal.SIGKILL)

    model = fully_shard(CountingModel())
    for task_number, task in enumerate(client.iter_tasks(16)):
        is_killed = task_number == 1 and "KILL_RANK" in os.environ
        train_counters(task, model, after_step=kill_last_rank if is_killed else None)


def train_accelerate_ddp(client):
    from accelerate import Accelerator

    model = Accelerator(cpu=True).prepare(CountingModel())
    for task in iter_uneven_tasks(client):
        train_counters(task, model)


def train_transformers_fsdp2(client):
    from bodega.integrations.huggingface import train_task
    from tests.integrations import distributed_member

    args, model = (
        distributed_member.create_arguments(sys.argv[2]),
        fully_shard(distributed_member.LabelledModel()),
    )
    options = {
        "split_row": distributed_member.split_row,
        "eval_dataset": distributed_member.split_row({"id": 1}),
    }
    with (
        patch.object(args, "save_strategy", "steps"),
        pytest.raises(bodega.InputError, match="save_strategy"),
    ):
        train_task(next(client.iter_tasks(8)), model, args, **options)
    for task in iter_uneven_tasks(client):
        train_task(task, model, args, **options)


def train_lightning(client, strategy="ddp", **methods):
    from bodega.integrations.lightning import fit_task
    from tests.integrations.lightning_modules import create_module, create_trainer

    module, rank_count = create_module(**methods), torch.distributed.get_world_size()
    trainer = create_trainer(strategy=strategy, devices=rank_count, accumulate_grad_batches=2)
    for task in iter_uneven_tasks(client):
        fit_task(task, module, trainer, split_row=split_row, batch_size=2)


def train_lightning_fsdp2(client):
    from lightning.pytorch.strategies import ModelParallelStrategy

    def configure_model(self):
        if not isinstance(self, torch.distributed.fsdp.FSDPModule):
            fully_shard(self, mesh=self.device_mesh["data_parallel"])

    create_strategy = functools.partial(ModelParallelStrategy, torch.distributed.get_world_size(), 1)
    with pytest.raises(bodega.InputError, match="cleared the gradients of an FSDP2 model"):
        train_lightning(
            client,
            create_strategy(),
            configure_model=configure_model,
            on_after_backward=lambda self: self.zero_grad(False),
        )
    train_lightning(client, create_strategy(), configure_model=configure_model)


def main(credentials_path, directory, *scenario_names):
    torch.distributed.init_process_group("gloo")
    for name in scenario_names:
        rows = [{"text": f"{name} {index}", "id": index} for index in range(RECORD_COUNT)]
        with DistributedClient(credentials_path, rows, directory) as client:
            globals()[f"train_{name}"](client)
    torch.distributed.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])
