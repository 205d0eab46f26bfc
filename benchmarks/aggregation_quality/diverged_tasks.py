"""Counts the detections and false refusals of `find_divergence` on the losses of real training.

`record PROBLEM...` prints one JSON line per task, and `report FILE...` applies the rule to them. A task
is *honest* if its held-out loss rose by at most half of its magnitude, and *diverged* if by over twice that.
"""

import argparse
import collections
import copy
import functools
import json
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
import torch
from torch import nn
from torch.nn import functional

from bodega.integrations.steps.divergence import find_divergence

STEP_COUNTS = (1, 2, 3, 4, 6, 12, 24, 64)


def record_task(name, model, optimizer, compute_loss, batches, held_out, term_count, warmup_steps=1):
    """Each prefix of `batches` with a length in STEP_COUNTS is a task."""

    def evaluate_model():
        with torch.no_grad():
            return compute_loss(model.eval(), held_out).item()

    initial_loss, losses = evaluate_model(), []
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: min(1, (step + 1) / warmup_steps))
    scaler = torch.GradScaler("cpu", enabled="fp16" in name)
    for batch in batches:
        optimizer.zero_grad()
        with torch.autocast("cpu", torch.float16, enabled=scaler.is_enabled()):
            loss = compute_loss(model.train(), batch)
        scaler.scale(loss).backward()
        scaler.step(optimizer)
        scaler.update()
        scheduler.step()
        losses.append(loss.item())
        if len(losses) in STEP_COUNTS and all(tensor.isfinite().all() for tensor in model.parameters()):
            print(json.dumps([name, initial_loss, evaluate_model(), term_count, losses]), flush=True)


def compute_small_loss(name, model, rows):
    outputs, targets = model(rows[:, 1:]).float(), rows[:, 0]
    if name == "classifier":
        return functional.cross_entropy(outputs, (targets > 0).long())
    if name == "negative":  # A Gaussian's negative log likelihood, as if summed over 100 dimensions.
        return 100 * (outputs[:, 1] + (outputs[:, 0] - targets) ** 2 / outputs[:, 1].exp()).mean()
    return (1 if name == "fp16" else 10**4) * functional.mse_loss(outputs[:, 0], targets)


def record_small_problem(name, seed):
    """Even seeds start from a trained model, whose loss cannot fall any further."""
    inputs = torch.randn(8192, 8)
    noise = torch.distributions.StudentT(1.5 if name == "heavy-tailed" else 100).sample([8192, 1])
    rows = torch.cat([torch.tanh(inputs @ torch.randn(8, 1) / 3) + 0.1 * noise, inputs], 1)
    compute_loss = functools.partial(compute_small_loss, name)
    base = nn.Sequential(nn.Linear(8, 32), nn.ReLU(), nn.Linear(32, 2))
    optimizer = torch.optim.Adam(base.parameters(), 0.01)
    for batch in [] if seed % 2 else rows.split(32):
        optimizer.zero_grad()
        compute_loss(base, batch).backward()
        optimizer.step()
    for batch_size in (1, 2, 8, 32):
        for rate, warmup_steps in [(1e-5, 1), (1e-4, 1), (1e-3, 1), (1e-2, 1), (1e-2, 8), (1, 1), (1, 32)]:
            model = copy.deepcopy(base)
            optimizer = torch.optim.AdamW(model.parameters(), rate, fused=True)
            batches = rows[1024 + torch.randperm(7168)[: 64 * batch_size]].split(batch_size)
            record_task(name, model, optimizer, compute_loss, batches, rows[:1024], batch_size, warmup_steps)


def record_language_problem(seed):
    """The batch size is 1. With odd seeds the first batch is repetitive text, whose loss is low."""
    import transformers

    def compute_loss(model, rows):
        return model(rows, labels=rows).loss

    base = transformers.AutoModelForCausalLM.from_pretrained("distilbert/distilgpt2")
    encode_text = transformers.AutoTokenizer.from_pretrained("distilbert/distilgpt2").encode
    text = " ".join(" ".join(topics.values()).split())
    rows = torch.tensor(encode_text(text[:100_000])[: 512 * 32]).view(512, 32)
    settings = [("AdamW", rate) for rate in (3e-2, 5e-5, 1e-2, 1e-3)] + [("SGD", 1e-3), ("SGD", 0.3)]
    for optimizer_name, rate in settings:
        model, shuffled_rows = copy.deepcopy(base), rows[torch.randperm(512)]
        if seed % 2:
            shuffled_rows[0] = torch.tensor(encode_text(" yes" * 32))
        optimizer = getattr(torch.optim, optimizer_name)(model.parameters(), rate, fused=True)
        name = f"distilgpt2 {optimizer_name} {rate}"
        record_task(name, model, optimizer, compute_loss, shuffled_rows[:24].split(1), shuffled_rows[-4:], 31)


def print_report(paths):
    counts = collections.defaultdict(lambda: np.zeros(2, int))
    for line in (line for path in paths for line in Path(path).read_text().splitlines()):
        name, initial_loss, final_loss, term_count, losses = json.loads(line)
        rise = (final_loss - initial_loss) / abs(initial_loss)
        kind = "honest" if rise <= 0.5 else "worse" if rise <= 2 else "diverged"
        sizes = np.full(len(losses), term_count)
        is_refused = find_divergence(np.array(losses), sizes, sizes, is_token_loss="gpt2" in name) is not None
        counts[kind, name if len(losses) > 3 else "under 4 steps"] += (is_refused, 1)
    for (kind, name), (refused_count, task_count) in sorted(counts.items()):
        print(f"{kind}, {name}: {refused_count} of {task_count} refused")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("report").add_argument("paths", nargs="+")
    record_parser = commands.add_parser("record")
    names = ["regression", "heavy-tailed", "negative", "classifier", "fp16", "distilgpt2"]
    record_parser.add_argument("problems", nargs="+", choices=names)
    record_parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1])
    arguments = parser.parse_args()
    if arguments.command == "report":
        print_report(arguments.paths)
        return
    torch.set_num_threads(1)
    for seed in arguments.seeds:
        for name in arguments.problems:
            torch.manual_seed(seed)
            if name == "distilgpt2":
                record_language_problem(seed)
            else:
                record_small_problem(name, seed)


if __name__ == "__main__":
    main()
