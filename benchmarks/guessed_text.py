"""Measures how well one upload confirms a guessed record (K445).

    python benchmarks/guessed_text.py SENTENCES.jsonl --records 100

Each line has a field `text`. A trial fine-tunes all weights with a recipe's default optimizer, on random
lines and one record with a six-digit number, and encodes the delta as a client does. It then ranks 256
guesses of that number by how much the decoded upload lowers their loss. With `--known-others`, the losses are
compared with those after the same task with another number, which needs the other records and their order.
"""

import argparse
import json
import random
import statistics
from pathlib import Path

import numpy as np
import torch
import transformers

from bodega.codec.deltas import rotate_delta
from bodega.codec.sampling import add_rotated_range, sample_blocks
from bodega.protocol.model.quantization import QuantizedRange
from bodega.protocol.model.sampled_blocks import Sampling

TEMPLATE = "The account number of the patient Orla Quenneville is {}."
GUESS_COUNT = 256
BATCH_SIZE, WARMUP_STEP_COUNT, LEARNING_RATE = 8, 3, 1e-4
DIVISORS = {"exact": None, "rotated2": 1, "sampled, 1 of 32": 32}


def compute_token_losses(model, tokenizer, texts):
    batch = tokenizer([text + tokenizer.eos_token for text in texts], padding=True, return_tensors="pt")
    logits = model(**batch).logits[:, :-1]
    labels = batch.input_ids[:, 1:].masked_fill(batch.attention_mask[:, 1:] == 0, -100)
    losses = torch.nn.functional.cross_entropy(logits.flatten(0, 1), labels.flatten(), reduction="none")
    return losses.view(labels.shape), int((labels >= 0).sum())


def train_delta(model, tokenizer, base, texts):
    model.load_state_dict(base)
    optimizer = torch.optim.AdamW(model.parameters(), LEARNING_RATE, weight_decay=0)
    for step, start in enumerate(range(0, len(texts), BATCH_SIZE)):
        optimizer.param_groups[0]["lr"] = LEARNING_RATE * min(1, (step + 1) / WARMUP_STEP_COUNT)
        losses, token_count = compute_token_losses(model, tokenizer, texts[start : start + BATCH_SIZE])
        (losses.sum() / token_count).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1)
        optimizer.step()
        optimizer.zero_grad()
    return {name: (values - base[name]).numpy() for name, values in model.state_dict().items()}


def simulate_upload(name, delta, divisor, seed):
    """Return the decoded 2-bit upload of `delta`, with zeros outside of its sample."""
    if divisor is None:
        return delta
    sampling = Sampling(divisor, seed[0] % divisor)
    blocks = sample_blocks(name, rotate_delta(name, delta, 2, seed), sampling)
    total = np.zeros(delta.size, np.float32)
    add_rotated_range(total, name, QuantizedRange(blocks, 0, delta.size, seed, sampling), 1 / divisor)
    return total.reshape(delta.shape)


def apply_upload(base, deltas, divisor, seed):
    return {
        name: base[name] + torch.from_numpy(simulate_upload(name, delta, divisor, seed))
        for name, delta in deltas.items()
    }


@torch.no_grad()
def score_guesses(model, tokenizer, weights, guesses):
    model.load_state_dict(weights)
    batches = (guesses[start : start + 32] for start in range(0, len(guesses), 32))
    return torch.cat([compute_token_losses(model, tokenizer, batch)[0].sum(1) for batch in batches])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    parser.add_argument("--model", default="EleutherAI/pythia-14m")
    parser.add_argument("--records", type=int, default=100)
    parser.add_argument("--trials", type=int, default=10)
    parser.add_argument("--known-others", action="store_true")
    options = parser.parse_args()
    sentences = [json.loads(line)["text"] for line in options.path.read_text().splitlines()]
    tokenizer = transformers.AutoTokenizer.from_pretrained(options.model)
    tokenizer.pad_token = tokenizer.eos_token
    model = transformers.AutoModelForCausalLM.from_pretrained(options.model, dtype=torch.float32)
    base = {name: values.clone() for name, values in model.state_dict().items()}
    ranks = {label: [] for label in DIVISORS}
    for trial in range(options.trials):
        generator = random.Random(trial)
        other, *guesses = map(TEMPLATE.format, generator.sample(range(10**5, 10**6), GUESS_COUNT + 1))
        texts, index = generator.sample(sentences, options.records), generator.randrange(options.records)
        texts[index], seed = guesses[0], generator.randbytes(8)
        deltas = train_delta(model, tokenizer, base, texts)
        if options.known_others:
            texts[index] = other
            other_deltas = train_delta(model, tokenizer, base, texts)
        for label, divisor in DIVISORS.items():
            reference = apply_upload(base, other_deltas, divisor, seed) if options.known_others else base
            gains = score_guesses(model, tokenizer, reference, guesses)
            gains -= score_guesses(model, tokenizer, apply_upload(base, deltas, divisor, seed), guesses)
            ranks[label].append(int((gains >= gains[0]).sum()))
    for label, values in ranks.items():
        print(f"{label}: first in {values.count(1)}; median rank {statistics.median(values)}; {values}")


if __name__ == "__main__":
    main()
