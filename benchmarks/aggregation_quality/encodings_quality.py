"""Held-out loss with each encoding of uploads and downloads, beside that of exact ones.

It drives the production codecs (see encoded_run.py), weighting and folding. All variants of a seed share its
schedule and records. The distilgpt2 problems read Debian's dict-gcide, like `text`, and train with BF16
autocast, except `distilgpt2-f32`.
"""

import argparse
import collections
import concurrent.futures
import gzip
import itertools
import multiprocessing
import time
from pathlib import Path

import numpy as np
import problems
import simulate
import torch
from encoded_run import DEFAULT_VARIANT, EncodedRun

MODEL_NAME = "distilbert/distilgpt2"
LANGUAGE_PROBLEMS = ("distilgpt2", "distilgpt2-f32", "distilgpt2-lora")
ROW_TOKEN_COUNT = 24
LANGUAGE_HELD_OUT_COUNT = 256


class LanguageModel(torch.nn.Module):
    def __init__(self, model, use_autocast):
        super().__init__()
        self.model, self.use_autocast = model, use_autocast

    def forward(self, rows):
        with torch.autocast("cpu", enabled=self.training and self.use_autocast):
            return torch.stack([self.model(part, labels=part).loss for part in rows.split(32)]).mean()

    def state_dict(self):
        return {name: value.detach() for name, value in self.named_parameters() if value.requires_grad}

    def named_buffers(self):
        return []


def create_language_problem(name, data_directory, record_count):
    import peft
    import transformers

    torch.set_num_threads(1)
    torch.manual_seed(0)
    transformers.logging.set_verbosity_error()
    transformers.logging.disable_progress_bar()
    model = transformers.AutoModelForCausalLM.from_pretrained(MODEL_NAME)
    if is_adapter := name.endswith("lora"):
        config = peft.LoraConfig(r=16, lora_alpha=32, target_modules="all-linear", fan_in_fan_out=True)
        model = peft.get_peft_model(model, config)
    data = gzip.decompress((data_directory / "usr/share/dictd/gcide.dict.dz").read_bytes())
    text = " ".join(data[10**6 : 3 * 10**6].decode(errors="replace").split())
    tokens = torch.tensor(transformers.AutoTokenizer.from_pretrained(MODEL_NAME)(text)["input_ids"])
    rows = tokens.unfold(0, ROW_TOKEN_COUNT, ROW_TOKEN_COUNT)
    rows = rows[torch.randperm(len(rows))][: problems.HELD_OUT_COUNT + record_count]
    model = LanguageModel(model, use_autocast=not name.endswith("f32"))
    problem = problems.Problem(model, rows, problems.create_adam(1e-3 if is_adapter else 1e-4))
    problem.held_out_rows = problem.held_out_rows[:LANGUAGE_HELD_OUT_COUNT]
    return problem


def measure_loss(case, variant, rule, seed, data_directory):
    name, member_count, record_count, task_record_count, scenario = case.split(",")
    arguments = simulate.parse_arguments(
        ["--members", member_count, "--task-records", task_record_count, "--scenario", scenario]
    )
    arguments.seed, arguments.rule = seed, rule
    create_problem = create_language_problem if name in LANGUAGE_PROBLEMS else problems.create_problem
    problem = create_problem(name, data_directory, int(record_count))
    rows = problem.rows[np.random.default_rng(seed).permutation(len(problem.rows))]
    if rule in simulate.SYNCHRONOUS_RULES:
        versions = enumerate(simulate.run_synchronous(problem, rows, arguments), 1)
        [(round_count, weights)] = collections.deque(versions, maxlen=1)
        return problem.compute_loss(weights), round_count
    run = EncodedRun(problem, rows, arguments, variant)
    [weights] = collections.deque(run.iter_versions(), maxlen=1)
    return problem.compute_loss(weights), run.updates[-1].weight.round_index


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", metavar="PROBLEM,MEMBERS,RECORDS,TASK_RECORDS,SCENARIO")
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument(
        "--variants",
        nargs="+",
        default=["exact/exact", DEFAULT_VARIANT],
        metavar="UPLOAD/DOWNLOAD",
    )
    parser.add_argument("--rules", nargs="+", choices=simulate.RULES, default=["mean"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--processes", type=int, default=1)
    arguments = parser.parse_args()
    start_time = time.monotonic()
    context = multiprocessing.get_context("spawn")
    with concurrent.futures.ProcessPoolExecutor(arguments.processes, context) as pool:
        runs = {
            key: [pool.submit(measure_loss, *key, seed, arguments.data_directory) for seed in arguments.seeds]
            for key in itertools.product(arguments.cases, arguments.variants, arguments.rules)
        }
        for key, futures in runs.items():
            losses, round_counts = zip(*(future.result() for future in futures), strict=True)
            summary = f"rounds {min(round_counts)}-{max(round_counts)}, {time.monotonic() - start_time:.0f} s"
            print(*key, *(f"{loss:.5f}" for loss in losses), summary, flush=True)


if __name__ == "__main__":
    main()
