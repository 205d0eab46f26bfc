"""Checks on a GPU that `train_model` trains each record once, in 32 combinations of its options.

    python benchmarks/gpu_training.py  # Or with --device cpu. It needs the extra `pytorch`.

connector_overhead.py measures the speed.
"""

import argparse
import asyncio
import contextlib
import functools
import itertools
import json
import tempfile
from pathlib import Path

import torch
from torch.utils.checkpoint import checkpoint

import bodega
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.cluster.model import fetch_model
from bodega.integrations.pytorch import save_initial_model, train_model

COUNTED_RECORD_COUNT = 200


@contextlib.contextmanager
def start_cluster(model, **options):
    with tempfile.TemporaryDirectory() as directory:
        save_initial_model(model, model_path := Path(directory, "model.safetensors"))
        cluster = initialize_cluster(
            Path(directory, "cluster"), ClusterOptions(model_path=model_path, **options)
        )
        try:
            asyncio.run(launch_cluster(cluster, timeout_seconds=180))
            yield cluster
        finally:
            stop_cluster(cluster)


def create_client(cluster, name, record_count):
    rows = [{"text": f"{name} {index}", "index": index} for index in range(record_count)]
    path = cluster.path.parent / name
    return bodega.Client(cluster.add_member(name, path.with_suffix(".toml")), rows, path)


class CountingModel(torch.nn.Module):
    """One SGD step with a learning rate of 1 adds 1 to the counter of each index."""

    def __init__(self):
        super().__init__()
        self.counts = torch.nn.Parameter(torch.zeros(COUNTED_RECORD_COUNT))

    def forward(self, indexes):
        return -self.counts[indexes].sum()


def check_counts(cluster, device, name, *, fused, dtype, compiles, checkpoints, worker_count):
    """Each record has three windows, which span two steps. With float16, two of the first steps overflow."""
    model, batch_numbers = CountingModel().to(device), itertools.count()
    model = torch.compile(model) if compiles else model

    def compute_loss(model, indexes):
        overflows = dtype == torch.float16 and next(batch_numbers) in (0, 7)
        loss = checkpoint(model, indexes, use_reentrant=False) if checkpoints else model(indexes)
        return loss * (torch.inf if overflows else 1.0)

    initial_counts = asyncio.run(fetch_model(cluster))["counts"]
    with create_client(cluster, name, COUNTED_RECORD_COUNT) as client:
        for task in client.iter_tasks(64):
            train_model(
                task,
                model,
                compute_loss=compute_loss,
                create_optimizer=functools.partial(torch.optim.SGD, lr=1.0, fused=fused),
                split_row=lambda row: [row["index"]] * 3,
                batch_size=2,
                loss_reduction="sum",
                autocast_dtype=dtype,
                num_workers=worker_count,
                pin_memory=device == "cuda",
            )
    return bool((asyncio.run(fetch_model(cluster))["counts"] - initial_counts == 3).all())


def check_all_counts(device):
    cases = itertools.product(
        [False, True], [torch.bfloat16, torch.float16], [False, True], [False, True], [0, 2]
    )
    with start_cluster(CountingModel(), aggregation="sum") as cluster:
        for number, values in enumerate(cases):
            case = dict(
                zip(("fused", "dtype", "compiles", "checkpoints", "worker_count"), values, strict=True)
            )
            if not check_counts(cluster, device, f"member-{number}", **case):
                raise RuntimeError(f"the model's counts are wrong with {case}")
    print(json.dumps({"exact_case_count": number + 1}), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--device", choices=["cuda", "cpu"], default="cuda")
    check_all_counts(parser.parse_args().device)
