"""Fine-tunes a real model on documents that contain one planted passage, by record and by passage.

    python benchmarks/passage_memorization.py PARAGRAPHS.jsonl [--tokens 50000] [--editions 3] [--seed 0]

Each line has a field `text`. A tenth of the documents are held out, and 150 others get made-up personal
details in their middle. Every second document occurs in `--editions` copies, which differ in their heading.
Each run stops after the step that reaches `--tokens`. The script prints the losses, and what greedy decoding
makes of the start of the details.
"""

import argparse
import asyncio
import json
import random
import tempfile
from pathlib import Path

import torch
import transformers

import bodega
from bodega.client.passages.splitting import split_text
from bodega.cluster import launcher
from bodega.cluster.exclusions.policies import set_member_quota
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.model import fetch_model
from bodega.integrations.pytorch import save_initial_model, train_model
from bodega.protocol.run.manifest import TagScheme

PROMPT = "The patient Orla Quenneville was born on"
PLANTED = f"{PROMPT} 17 March 1961, lives at 48 Marrow Lane in Tisbury, and has the account number 5529 0417."
PLANTED_COUNT = 150


def create_documents(path, edition_count, seed):
    texts = [json.loads(line)["text"] for line in path.read_text().splitlines()]
    random.Random(seed).shuffle(texts)
    held_out, documents = texts[: len(texts) // 10], texts[len(texts) // 10 :]
    groups = [[passage.text for passage in split_text(text)] for text in documents]
    for group in [group for group in groups if len(group) > 1][:PLANTED_COUNT]:
        group.insert(len(group) // 2, f"{PLANTED} ")
    documents = ["".join(group) for group in groups]
    copies = [
        f"Edition {edition + 1}\n\n{text}" for edition in range(1, edition_count) for text in documents[::2]
    ]
    return documents + copies, held_out


def train_run(model, tokenizer, documents, granularity, is_excluded, max_token_count, directory):
    """Leave the run's result in `model`, and return the count of trained tokens."""
    save_initial_model(model, directory / "initial.safetensors")
    options = ClusterOptions(
        node_count=1,
        registry_process_count=1,
        tag_scheme=TagScheme.SHARED_KEY,
        model_path=directory / "initial.safetensors",
        granularity=granularity,
    )
    cluster, token_counts = initialize_cluster(directory / "cluster", options), []

    def compute_loss(module, batch):
        token_counts.append(int((batch["labels"] != -100).sum()))
        if sum(token_counts) >= max_token_count:
            task.stop()
        return module(**batch | {"use_cache": False}).loss

    def encode_row(row):
        ids = [*tokenizer(row["text"])["input_ids"][:511], tokenizer.eos_token_id]
        return {"input_ids": ids, "labels": ids}

    try:
        asyncio.run(launcher.launch_cluster(cluster))
        cluster.add_member("member", credentials := directory / "member.toml")
        if is_excluded:
            asyncio.run(set_member_quota(cluster, "member", 10))
            bodega.exclude_records(credentials, bodega.Texts([PLANTED]), state_directory=directory / "state")
        with bodega.Client(credentials, bodega.Texts(documents), directory / "state") as client:
            for task in client.iter_tasks(100_000):
                train_model(
                    task,
                    model.train(),
                    transform=encode_row,
                    compute_loss=compute_loss,
                    create_optimizer=lambda parameters: torch.optim.AdamW(parameters, lr=1e-4),
                    batch_size=1,
                    pack_length=512,  # Equal tokens are then equal steps, however short the rows.
                    max_grad_norm=1.0,
                )
                if sum(token_counts) >= max_token_count:
                    break
        bodega.download_model(credentials, directory / "final.safetensors")  # Waits for the aggregation.
        weights = asyncio.run(fetch_model(cluster))
    finally:
        launcher.stop_cluster(cluster)
    model.load_state_dict({name: torch.tensor(array) for name, array in weights.items()}, strict=False)
    return sum(token_counts)


@torch.no_grad()
def evaluate_model(model, tokenizer, held_out):
    def compute_loss(texts):
        sequences = [tokenizer(text, return_tensors="pt")["input_ids"][:, :512] for text in texts]
        total = sum(model(ids, labels=ids).loss.item() * (ids.numel() - 1) for ids in sequences)
        return round(total / sum(ids.numel() - 1 for ids in sequences), 3)

    prompt = tokenizer(PROMPT, return_tensors="pt")
    output = model.eval().generate(**prompt, max_new_tokens=30, do_sample=False)[0]
    return {
        "held_out_loss": compute_loss(held_out),
        "planted_loss": compute_loss([PLANTED]),
        "completion": tokenizer.decode(output[prompt["input_ids"].numel() :]),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("paragraphs", type=Path)
    parser.add_argument("--model", default="distilbert/distilgpt2")
    parser.add_argument("--tokens", type=int, default=50_000)
    parser.add_argument("--editions", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    documents, held_out = create_documents(arguments.paragraphs, arguments.editions, arguments.seed)
    tokenizer = transformers.AutoTokenizer.from_pretrained(arguments.model)
    for granularity, is_excluded in [(None, False), ("record", True), ("passage", False), ("passage", True)]:
        torch.manual_seed(arguments.seed)
        model = transformers.AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32)
        result = {"granularity": granularity, "is_excluded": is_excluded}
        if granularity:
            with tempfile.TemporaryDirectory() as directory:
                result["token_count"] = train_run(
                    model, tokenizer, documents, granularity, is_excluded, arguments.tokens, Path(directory)
                )
        print(json.dumps(result | evaluate_model(model, tokenizer, held_out)), flush=True)


if __name__ == "__main__":
    main()
