"""Held-out loss with each encoding of uploads and downloads, beside that of exact ones.

It drives the production quantizer, weighting and folding. All variants of a seed share its schedule and its
records. The distilgpt2 problems read Debian's dict-gcide, like `text`, and train with BF16 autocast, except
`distilgpt2-f32`.
"""

import argparse
import concurrent.futures
import gzip
import itertools
import multiprocessing
import time
import zlib
from pathlib import Path

import ml_dtypes
import numpy as np
import problems
import simulate
import torch

from bodega.protocol.encodings import MIN_ENCODED_ELEMENTS, decode_rounded_slice, encode_rounded_slice
from bodega.protocol.quantization import dequantize_blocks, quantize_values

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


class EncodedProblem:
    """Trains from the weights as downloaded, and adds the delta as uploaded."""

    def __init__(self, problem, variant, seed, min_element_count):
        self.min_element_count = min_element_count
        self.problem, self.random = problem, np.random.default_rng(seed)
        self.upload_encoding, self.download_encoding = variant.split("/")
        self.initial_weights, self.buffer_names = problem.initial_weights, problem.buffer_names

    def train_weights(self, weights, rows):
        names = [
            n for n, values in weights.items() if values.dtype.kind == "f" and n not in self.buffer_names
        ]
        names = [name for name in names if weights[name].size >= self.min_element_count]
        base = weights | {name: self.download_values(weights[name]) for name in names}
        result = self.problem.train_weights(base, rows)
        for name in names:
            result[name] = weights[name] + self.round_values(result[name] - base[name], self.upload_encoding)
        return result

    def download_values(self, values):
        """`bf16` is the production download, and `plain-bf16` leaves the low bits zero."""
        if self.download_encoding != "bf16":
            return self.round_values(values, self.download_encoding.removeprefix("plain-"))
        data = memoryview(bytes(encode_rounded_slice(b"", {"values": values}, ["values"])))
        # As in the client, all tasks that start from one version get the same low bits.
        random = np.random.default_rng(zlib.crc32(values.ravel()[:MIN_ENCODED_ELEMENTS]))
        return np.frombuffer(b"".join(decode_rounded_slice(data, random)), np.float32)

    def round_values(self, values, encoding):
        if encoding == "exact":
            return values
        if encoding == "bf16":
            return values.astype(ml_dtypes.bfloat16).astype(values.dtype)
        blocks = quantize_values(values, {"int8": "Q8", "int4": "Q4"}[encoding], self.random)
        return dequantize_blocks(blocks, values.size)


def measure_loss(case, variant, seed, data_directory):
    name, member_count, record_count, task_record_count, scenario = case.split(",")
    arguments = simulate.parse_arguments(
        ["--members", member_count, "--task-records", task_record_count, "--scenario", scenario]
    )
    arguments.seed = seed
    create_problem = create_language_problem if name in LANGUAGE_PROBLEMS else problems.create_problem
    problem = create_problem(name, data_directory, int(record_count))
    rows = problem.rows[np.random.default_rng(seed).permutation(len(problem.rows))]
    # The small problems would otherwise stay exact.
    min_element_count = MIN_ENCODED_ELEMENTS if name in LANGUAGE_PROBLEMS else 0
    run = simulate.AsynchronousRun(EncodedProblem(problem, variant, seed, min_element_count), rows, arguments)
    for weights in run.iter_versions():  # noqa: B007
        pass
    return problem.compute_loss(weights), run.updates[-1].weight.round_index


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", metavar="PROBLEM,MEMBERS,RECORDS,TASK_RECORDS,SCENARIO")
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument(
        "--variants",
        nargs="+",
        default=["exact/exact", "bf16/bf16", "int8/bf16", "int4/bf16"],
        metavar="UPLOAD/DOWNLOAD",
    )
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--processes", type=int, default=1)
    arguments = parser.parse_args()
    start_time = time.monotonic()
    context = multiprocessing.get_context("spawn")
    with concurrent.futures.ProcessPoolExecutor(arguments.processes, context) as pool:
        runs = {
            key: [pool.submit(measure_loss, *key, seed, arguments.data_directory) for seed in arguments.seeds]
            for key in itertools.product(arguments.cases, arguments.variants)
        }
        for key, futures in runs.items():
            losses, round_counts = zip(*(future.result() for future in futures), strict=True)
            summary = f"rounds {min(round_counts)}-{max(round_counts)}, {time.monotonic() - start_time:.0f} s"
            print(*key, *(f"{loss:.5f}" for loss in losses), summary, flush=True)


if __name__ == "__main__":
    main()
