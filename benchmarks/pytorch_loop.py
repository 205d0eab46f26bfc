"""Measures the training time that the PyTorch loop loses to a large model's transfers. Needs PyTorch.

The cluster is local. Four idle members hold tasks four times as large, so the measured one has a small
share, as in a crowd. Its first two tasks are not timed, because the client first has to learn that share.
A task is one optimizer step and a sleep. Every task has the same delta, which the final model must follow.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import multiprocessing
import os
import socket
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import torch
from trainer_loop import run_proxy

import bodega
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.cluster.model import fetch_model
from bodega.integrations.pytorch import (
    TaskDataset,
    iter_steps,
    load_weights,
    save_initial_model,
    submit_weights,
)

TASK_RECORD_COUNT = 16
UNTIMED_TASK_COUNT = 2
IDLE_MEMBER_COUNT = 4
TENSOR_COUNT = 48
COLUMN_COUNT = 1000


def train_member(model, gradient, options):
    """Return the seconds of each phase in the timed tasks."""
    seconds, submit_options = collections.Counter(), {} if options.wait else {"wait": False}
    texts = bodega.Texts(list(map(str, range((options.tasks + UNTIMED_TASK_COUNT) * TASK_RECORD_COUNT))))
    with bodega.Client("member.toml", texts, "state") as client:
        end_time = time.monotonic()
        for index, task in enumerate(client.iter_tasks(TASK_RECORD_COUNT)):
            load_weights(task, model)
            start_time = time.monotonic()
            optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
            for batches in iter_steps(TaskDataset(task), optimizer, batch_size=TASK_RECORD_COUNT):
                for parameter in model.parameters():
                    parameter.grad = gradient
                batches.mark_trained()
                optimizer.step()
            time.sleep(max(0.0, start_time + options.task_seconds - time.monotonic()))
            submit_time = time.monotonic()
            submit_weights(task, model, **submit_options)
            if index >= UNTIMED_TASK_COUNT:
                seconds.update(
                    load=start_time - end_time,
                    train=submit_time - start_time,
                    submit=time.monotonic() - submit_time,
                )
            end_time = time.monotonic()
        return seconds, client.get_statistics()


def measure_loop(options, cleanup):
    torch.manual_seed(0)
    torch.set_num_threads(options.threads)
    gradient = torch.randn(options.parameters // TENSOR_COUNT // COLUMN_COUNT, COLUMN_COUNT)
    model = torch.nn.ParameterList(torch.zeros_like(gradient) for _ in range(TENSOR_COUNT))
    save_initial_model(model, "initial.safetensors")
    cluster = initialize_cluster("cluster", ClusterOptions(model_path=Path("initial.safetensors")))
    cleanup.callback(stop_cluster, cluster)
    asyncio.run(launch_cluster(cluster))
    cluster.add_member("member", "member.toml")
    for name in map("idle-{}".format, range(IDLE_MEMBER_COUNT)):
        texts = bodega.Texts([f"{name} {index}" for index in range(4 * TASK_RECORD_COUNT)])
        client = cleanup.enter_context(bodega.Client(cluster.add_member(name, f"{name}.toml"), texts, name))
        next(client.iter_tasks())
    if options.round_trip_ms:
        listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        proxy = multiprocessing.get_context("spawn").Process(
            target=run_proxy, args=(listener, options.round_trip_ms / 1000)
        )
        proxy.start()
        cleanup.callback(proxy.kill)
        os.environ.update(https_proxy=f"http://127.0.0.1:{listener.getsockname()[1]}", no_proxy="")
    seconds, statistics = train_member(model, gradient, options)
    final_tensors = asyncio.run(fetch_model(cluster)).values()
    correlation = min(
        np.corrcoef(tensor.ravel(), -gradient.numpy().ravel())[0, 1] for tensor in final_tensors
    )
    return {
        **{f"{phase}_seconds": round(total / options.tasks, 2) for phase, total in seconds.items()},
        "is_correct": bool(correlation > 0.98 and statistics.trained_record_count == statistics.record_count),
        "lost_percent": round(100 * (1 - seconds["train"] / seconds.total()), 2),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=12_000_000)
    parser.add_argument("--task-seconds", type=float, default=10.0)
    parser.add_argument("--tasks", type=int, default=4, help="that are timed")
    parser.add_argument("--threads", type=int, default=2, help="of PyTorch")
    parser.add_argument("--round-trip-ms", type=float, default=0.0)
    parser.add_argument("--wait", action="store_true", help="for each verdict")
    options = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        cleanup.enter_context(contextlib.chdir(cleanup.enter_context(tempfile.TemporaryDirectory())))
        result = measure_loop(options, cleanup)
    print(json.dumps(result))
    return int(not result["is_correct"])


if __name__ == "__main__":
    sys.exit(main())
