"""Prints the verdict of the recipe trainer's loss check on distilgpt2 tasks, one JSON line per task.

Usage: diverged_recipes.py SEED DATA..., where DATA is `text`, `mixed` (every second sequence is repetitive)
or `labels` (one random label token per sequence).
"""

import copy
import itertools
import json
import random
import sys
from pydoc_data.topics import topics

import numpy as np
import peft
import torch
import transformers

from bodega.integrations.recipes.sample_losses import has_loss_risen, measure_losses, select_sample

MODEL_NAME = "distilbert/distilgpt2"
SEQUENCE_LENGTH = 24
TASK_SHAPES = [(1, 1), (3, 1), (8, 8), (24, 4)]  # The sequences per task and per step.
SETTINGS = [("full", rate) for rate in (5e-5, 3e-4, 3e-3)] + [("lora", rate) for rate in (1e-3, 5e-3, 1e-1)]


def create_sequences(data_name, encode_text):
    ids = encode_text(" ".join(" ".join(topics.values()).split())[:100_000])
    rows = [ids[index * SEQUENCE_LENGTH : (index + 1) * SEQUENCE_LENGTH] for index in range(512)]
    if data_name == "mixed":
        rows[::2] = [row[:2] * (SEQUENCE_LENGTH // 2) for row in rows[::2]]
    if data_name == "labels":
        rows = [row + encode_text(random.choice([" yes", " no"])) for row in rows]
        return [{"input_ids": row, "labels": [-100] * SEQUENCE_LENGTH + row[-1:]} for row in rows]
    return [{"input_ids": row, "labels": row} for row in rows]


def train_sequences(model, sequences, batch_size, learning_rate):
    optimizer = torch.optim.AdamW(model.parameters(), learning_rate, weight_decay=0, fused=True)
    for start in range(0, len(sequences), batch_size):
        model(**transformers.default_data_collator(sequences[start : start + batch_size])).loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1)
        optimizer.step()
        optimizer.zero_grad()


def main(seed, *data_names):
    torch.set_num_threads(1)
    transformers.set_seed(int(seed))
    base = transformers.AutoModelForCausalLM.from_pretrained(MODEL_NAME)
    adapter = peft.LoraConfig(r=16, lora_alpha=32, target_modules="all-linear", fan_in_fan_out=True)
    for data_name in data_names:
        sequences = create_sequences(data_name, transformers.AutoTokenizer.from_pretrained(MODEL_NAME).encode)
        random.shuffle(sequences)
        held_out, sequences = sequences[:8], sequences[8:]
        held_out_losses = measure_losses(base, held_out)
        for (sequence_count, batch_size), (method, rate) in itertools.product(TASK_SHAPES, SETTINGS):
            model = copy.deepcopy(base)
            model = peft.get_peft_model(model, adapter) if method == "lora" else model
            sample = select_sample(task_sequences := random.sample(sequences, sequence_count))
            initial_losses = measure_losses(model, sample)
            train_sequences(model, task_sequences, batch_size, rate)
            final_losses = measure_losses(model, sample)
            result = {
                "task": [data_name, method, rate, sequence_count, batch_size],
                "held_out_rise": round((measure_losses(model, held_out) - held_out_losses).mean(), 2),
                "sample_rise": round(np.mean(final_losses - initial_losses), 2),
                "is_refused": has_loss_risen(sample, initial_losses, final_losses),
            }
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
