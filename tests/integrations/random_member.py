"""A member that trains with random items, packing, stops and skipped steps, and checks each update.

Every token has a random weight, and a step adds the weights of its tokens to their records' counters. So a
counter equals its record's total only if each of the record's tokens was trained once.
"""

import itertools
import random
import sys
from unittest import mock

import torch

from bodega.integrations.model.task_account import get_records
from bodega.integrations.own_loop import step_tracker
from bodega.integrations.parallel.distributed import as_distributed_task
from bodega.integrations.pytorch import (
    DeclaredBatch,
    DistributedClient,
    PaddingCollator,
    TaskDataset,
    iter_steps,
    load_weights,
    train_model,
)
from bodega.integrations.steps import training
from tests.integrations.counting import RECORD_COUNT
from tests.integrations.counting_model import CountingModel


class TokenModel(CountingModel):
    """`statistics.running_mean` sums the same weights as `counts`, but in the forward pass."""

    def __init__(self):
        super().__init__()
        self.statistics = torch.nn.Module()
        self.statistics.register_buffer("running_mean", torch.zeros(RECORD_COUNT), persistent=False)

    def forward(self, input_ids, weights, **_):
        self.statistics.running_mean.index_add_(0, input_ids.flatten(), weights.flatten().float())
        return -(self.counts[input_ids] * weights).sum()


class Scenario:
    def __init__(self, seed):
        self.generator = generator = random.Random(seed)
        max_window_count, none_fraction = generator.choice([1, 3, 12]), generator.choice([0, 0, 0.3, 0.9])
        self.windows = [
            [
                None if generator.random() < none_fraction else self._create_window(record_id)
                for _ in range(generator.randint(max_window_count == 1, max_window_count))
            ]
            for record_id in range(RECORD_COUNT)
        ]
        self.weights = [
            [w for window in filter(None, row) for w in window["weights"]] for row in self.windows
        ]
        self.pack_length = generator.choice([None, None, 4, 16])
        self.options = {
            "batch_size": generator.randint(1, 4),
            "accumulation_steps": generator.randint(1, 3),
            "shuffle": generator.random() < 0.5,
            "drop_last": generator.random() < 0.3,
            "collate_fn": generator.choice([None if self.pack_length else PaddingCollator(), keep_two_items]),
        }
        self.is_fused = generator.random() < 0.5
        self.overflow_fraction = generator.choice([0, 0.1, 0.4])
        self.stop_fraction = generator.choice([0, 0.1, 0.5])
        self.train_task = generator.choice([self._run_train_model, self._run_own_loop])
        self._seed = seed

    def _create_window(self, record_id):
        length = self.generator.randint(1, 9)
        return {"input_ids": [record_id] * length, "weights": self.generator.choices(range(1, 50), k=length)}

    def _split_row(self, row):
        return self.windows[row["id"]]

    def _create_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=1, fused=self.is_fused)

    def _prepare_step(self, task, may_stop=True):
        """All ranks draw the same numbers. An overflow happens on only one of them."""
        ranks = as_distributed_task(task).ranks
        is_chosen_rank = self.generator.randrange(ranks.count) == ranks.index
        self._overflows = (self.generator.random() < self.overflow_fraction) and is_chosen_rank
        if may_stop and self.generator.random() < self.stop_fraction:
            task.stop()

    def _compute_loss(self, model, batch):
        return model(**batch) * (torch.inf if self._overflows else 1)

    def _run_train_model(self, task, model):
        self._prepare_step(task, may_stop=False)
        train_model(
            task,
            model,
            compute_loss=self._compute_loss,
            create_optimizer=self._create_optimizer,
            split_row=self._split_row,
            pack_length=self.pack_length,
            loss_reduction="sum",
            scaler=torch.GradScaler("cpu", growth_interval=2),
            max_steps=self.generator.choice([None, None, 2, 5]),
            after_step=lambda _: self._prepare_step(task),
            **self.options,
        )

    def _run_own_loop(self, task, model):
        load_weights(task, model)
        optimizer, scaler = self._create_optimizer(model.parameters()), torch.GradScaler("cpu")
        dataset = TaskDataset(task, split_row=self._split_row, pack_length=self.pack_length)
        for batches in iter_steps(dataset, optimizer, **self.options):
            self._prepare_step(task)
            for batch in batches:
                scaler.scale(self._compute_loss(model, batch) * dataset.ranks.count).backward()
            scaler.step(optimizer)
            scaler.update(1.0)
        training.submit_weights(task, model)

    def check_update(self, task, module, rank_count):
        delta = (module.counts.detach() - torch.tensor(task.load_model(as_reference=True)["counts"])).round()
        groups = get_records(task).split_entries()
        trained_ids, declined_ids = (set(group["record_index"].tolist()) for group in groups[:2])
        expected = [sum(weights) * (index in trained_ids) for index, weights in enumerate(self.weights)]
        assert delta.tolist() == expected, self._seed
        assert not any(self.weights[record_id] for record_id in declined_ids), self._seed
        token_count = sum(len(self.weights[record_id]) for record_id in trained_ids)
        assert (get_records(task).token_count or 0) == token_count, self._seed
        statistics = module.statistics.running_mean  # With several ranks, it has only rank 0's batches.
        assert (statistics == delta if rank_count == 1 else statistics <= delta).all(), self._seed


def train_with_seed(client, seed, wrap_model=lambda model: model):
    """Train all records of `client`, and return the expected change of the cluster's model."""
    scenario, module, submit_weights = Scenario(seed), TokenModel(), training.submit_weights
    model = wrap_model(module)

    def check_and_submit(task, model, **options):
        rank_count = as_distributed_task(task).ranks.count
        as_distributed_task(task).call_task(lambda task: scenario.check_update(task, module, rank_count))
        submit_weights(task, model, **options)

    seeds = itertools.count(seed)
    with (
        mock.patch.object(training, "submit_weights", check_and_submit),
        mock.patch.object(TaskDataset, "derive_seed", side_effect=seeds),
        mock.patch.object(step_tracker, "_read_host_flag", lambda flag: flag),  # As on an accelerator.
    ):
        for task in client.iter_tasks(max_records=23):
            module.statistics.running_mean.zero_()
            scenario.train_task(task, model)
    return list(map(sum, scenario.weights))


def main(credentials_path, directory, seed_count):
    torch.distributed.init_process_group("gloo")
    for seed in range(int(seed_count)):
        rows = [{"text": f"{directory} {seed} {index}", "id": index} for index in range(RECORD_COUNT)]
        with DistributedClient(credentials_path, rows, directory) as client:
            train_with_seed(client, seed, torch.nn.parallel.DistributedDataParallel)
    torch.distributed.destroy_process_group()


def keep_two_items(items):
    return DeclaredBatch(PaddingCollator()(items[:2]), kept=range(len(items[:2])))


if __name__ == "__main__":
    main(*sys.argv[1:])
