"""Compares `train_model` with the same loop without Bodega, and checks its record counts on the device.

    python benchmarks/gpu_training.py counts codec full lora  # Needs the extra `huggingface`.
    python benchmarks/gpu_training.py counts codec tiny --device cpu

`full` is GPT-2 with 124 million parameters, and `lora` has 170 million on a frozen Llama of 1.1 billion.
Their weights and tokens are random. The member is alone, so each task waits for its predecessor's update.
The time between tasks is from a task's last step to the end of the next one's first step. The extra memory is
the peak of the tasks minus that of the plain loop. `codec` times the update's encoding on device and host.
"""

import argparse
import asyncio
import contextlib
import functools
import itertools
import json
import logging
import tempfile
import threading
import time
import warnings
from pathlib import Path
from unittest.mock import patch

import numpy as np
import peft
import psutil
import torch
import transformers
from torch.utils.checkpoint import checkpoint

import bodega
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.cluster.model import fetch_model
from bodega.codec.deltas import decode_delta
from bodega.integrations import device_deltas
from bodega.integrations.pytorch import save_initial_model, train_model

SEQUENCE_LENGTH = 512
WARMUP_STEP_COUNT = 5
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


def compare_encoders(device):
    """Both encode 124 million values on `device`. An error of 0.37 is that of 2 bits."""
    base, figures = torch.randn(124_000_000 // 48), {}
    trained = (base + 1e-3 * torch.randn_like(base)).to(device)
    expected = (trained.cpu() - base).numpy()
    for name in ["device", "host"] * 3:
        encoder, start_time = device_deltas.DeltaEncoder(b"seed"), time.perf_counter()
        with (
            patch.object(device_deltas, "is_accelerator", return_value=name == "device"),
            measure_peak_memory(device) as peaks,
        ):
            for _ in range(48):
                blocks = encoder.encode_tensor("name", trained, base.numpy(), 2).blocks
        figures.setdefault(f"{name}_encoder_seconds", []).append(round(time.perf_counter() - start_time, 3))
        error = np.linalg.norm(decode_delta("name", blocks, len(base), b"seed") - expected)
        figures[f"{name}_encoder_error"] = round(float(error / np.linalg.norm(expected)), 4)
        figures[f"{name}_encoder_peak_device_mib"] = peaks["device"] >> 20
    print(json.dumps(figures), flush=True)


@contextlib.contextmanager
def measure_peak_memory(device):
    """Yield a dict that gets the peak bytes. The host's are sampled, and exclude mapped files."""

    def sample_host_memory():
        while not is_finished.wait(0.02):
            memory = process.memory_info()
            peaks["host"] = max(peaks["host"], memory.rss - memory.shared)

    peaks, process, is_finished = {"host": 0, "device": 0}, psutil.Process(), threading.Event()
    if device == "cuda":
        torch.cuda.reset_peak_memory_stats()
    (sampler := threading.Thread(target=sample_host_memory)).start()
    try:
        yield peaks
    finally:
        is_finished.set()
        sampler.join()
    if device == "cuda":
        peaks["device"] = torch.cuda.max_memory_allocated()


def create_model(name):
    if name == "lora":
        config = transformers.LlamaConfig(
            hidden_size=2048, intermediate_size=5632, num_hidden_layers=22, num_key_value_heads=4
        )
        base = transformers.LlamaForCausalLM(config).bfloat16()
        return peft.get_peft_model(base, peft.LoraConfig(r=216, target_modules="all-linear"))
    sizes = {"n_embd": 24, "n_layer": 1, "vocab_size": 1000} if name == "tiny" else {}
    return transformers.GPT2LMHeadModel(transformers.GPT2Config(**sizes))


def encode_row(row):
    return {
        "input_ids": torch.from_numpy(
            np.random.default_rng(row["index"]).integers(1000, size=SEQUENCE_LENGTH)
        )
    }


def compute_loss(model, batch):
    return model(input_ids=batch["input_ids"], labels=batch["input_ids"], use_cache=False).loss


def create_optimizer(parameters):
    return torch.optim.AdamW(parameters, lr=1e-5, fused=True)


class StepTimer:
    """Times the steps after the warm-up, and counts their synchronizations with the device."""

    def __init__(self, step_count, device, caught_warnings):
        self.times, self.synchronization_counts = [], []
        self._boundaries = (1, WARMUP_STEP_COUNT, step_count)
        self._step_numbers = itertools.count(1)
        self._device, self._warnings = device, caught_warnings

    def record_step(self, *_):
        if next(self._step_numbers) in self._boundaries:
            torch.get_device_module(self._device).synchronize()
            self.times.append(time.perf_counter())
            self.synchronization_counts.append(
                sum("synchronizing" in str(item.message) for item in self._warnings)
            )


def run_plain_loop(model, rows, batch_size, device, timer):
    optimizer = create_optimizer([parameter for parameter in model.parameters() if parameter.requires_grad])

    def collate_rows(batch_rows):
        return torch.utils.data.default_collate(list(map(encode_row, batch_rows)))

    for batch in torch.utils.data.DataLoader(
        rows, batch_size, collate_fn=collate_rows, pin_memory=device == "cuda"
    ):
        optimizer.zero_grad()
        with torch.autocast(device, torch.bfloat16):
            loss = compute_loss(model, {"input_ids": batch["input_ids"].to(device, non_blocking=True)})
        loss.backward()
        optimizer.step()
        timer.record_step()


def run_task(model, task, batch_size, device, timer):
    train_model(
        task,
        model,
        transform=encode_row,
        compute_loss=compute_loss,
        create_optimizer=create_optimizer,
        batch_size=batch_size,
        autocast_dtype=torch.bfloat16,
        after_step=timer.record_step,
        pin_memory=device == "cuda",
    )


def compare_loops(cluster, model, batch_size, arguments, caught_warnings):
    """The two loops alternate. The last three tasks are consecutive, which shows the time between tasks."""
    device, step_count = arguments.device, WARMUP_STEP_COUNT + arguments.steps
    record_count, timers = step_count * batch_size, {"plain": [], "bodega": []}
    memory_peaks = {"plain": [], "bodega": []}
    with create_client(cluster, f"member-{batch_size}", 5 * record_count) as client:
        tasks = client.iter_tasks(record_count)
        for name in [*["plain", "bodega"] * 3, "bodega", "bodega"]:
            timers[name].append(timer := StepTimer(step_count, device, caught_warnings))
            with measure_peak_memory(device) as peaks:
                if name == "plain":
                    rows = [{"index": index} for index in range(record_count)]
                    run_plain_loop(model, rows, batch_size, device, timer)
                else:
                    run_task(model, next(tasks), batch_size, device, timer)
            memory_peaks[name].append(peaks)
    token_count = arguments.steps * batch_size * SEQUENCE_LENGTH
    task_pairs = itertools.pairwise(timers["bodega"][2:])
    figures = {
        "seconds_between_tasks": [
            round(later.times[0] - earlier.times[2], 2) for earlier, later in task_pairs
        ]
    }
    for kind, plain_peak in memory_peaks["plain"][0].items():  # Later plain loops include the client's model.
        figures[f"extra_{kind}_mib"] = max(peaks[kind] - plain_peak for peaks in memory_peaks["bodega"]) >> 20
    for name, runs in timers.items():
        figures[f"{name}_tokens_per_second"] = [
            round(token_count / (run.times[2] - run.times[1])) for run in runs
        ]
        _, first_count, last_count = runs[-1].synchronization_counts
        figures[f"{name}_synchronizations_per_step"] = (last_count - first_count) / arguments.steps
    plain_rate, rate = (np.median(figures[f"{name}_tokens_per_second"]) for name in timers)
    return figures | {"percent_of_plain_speed": round(100 * rate / plain_rate, 1)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("parts", nargs="+", choices=["counts", "codec", "tiny", "full", "lora"])
    parser.add_argument("--device", choices=["cuda", "cpu"], default="cuda")
    parser.add_argument("--batch-sizes", nargs="+", type=int, default=[2, 32])
    parser.add_argument("--steps", type=int, default=40)
    arguments = parser.parse_args()
    logging.basicConfig()  # Shows a fallback from the device's encoder to the host's.
    for part in arguments.parts:
        if run_part := {"counts": check_all_counts, "codec": compare_encoders}.get(part):
            run_part(arguments.device)
            continue
        with torch.device(arguments.device):
            model = create_model(part)
        with start_cluster(model) as cluster, warnings.catch_warnings(record=True, action="always") as caught:
            if arguments.device == "cuda":
                torch.cuda.set_sync_debug_mode("warn")
            for batch_size in arguments.batch_sizes:
                figures = compare_loops(cluster, model, batch_size, arguments, caught)
                print(json.dumps({"model": part, "batch_size": batch_size, **figures}), flush=True)


if __name__ == "__main__":
    main()
