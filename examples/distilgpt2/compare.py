"""Fine-tunes distilgpt2 with LoRA across three members, with and without deduplication.

In both runs the last member is killed in the middle of a task, and restarted after its lease has expired.
The run without deduplication uses the same code, but identifies a record by its member and line.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import torch
from corpus import create_corpus
from member import create_model
from rich.console import Console
from rich.table import Table

from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.cluster.model import fetch_model
from bodega.integrations.pytorch import save_initial_model
from bodega.protocol.ledger_messages import ListUpdates

LEASE_SECONDS = 10
TIMEOUT_SECONDS = 3600


def run_members(cluster, directory, corpus, model_name, identity_field):
    """Train until every member is done, and return the batches that they logged."""
    log_paths = [directory / f"batches-{index}.jsonl" for index in range(len(corpus.member_texts))]
    commands = []
    for index, texts in enumerate(corpus.member_texts):
        credentials_path, records_path = directory / f"member-{index}.toml", directory / f"{index}.jsonl"
        cluster.add_member(f"member-{index}", credentials_path)
        rows = ({"text": text, "location": f"{index}:{line}"} for line, text in enumerate(texts))
        records_path.write_text("".join(json.dumps(row) + "\n" for row in rows))
        log_paths[index].touch()
        arguments = [credentials_path, records_path, identity_field, directory / f"state-{index}"]
        commands.append(
            [sys.executable, Path(__file__).with_name("member.py"), model_name, *arguments, log_paths[index]]
        )

    with contextlib.ExitStack() as stack:

        def start_member(command):
            process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
            stack.callback(process.kill)
            return process

        processes = [start_member(command) for command in commands]
        while log_paths[-1].read_text().count("\n") < 2 and processes[-1].poll() is None:
            time.sleep(0.005)
        processes[-1].kill()
        print("Killed the last member during a task", file=sys.stderr)
        time.sleep(LEASE_SECONDS)
        processes[-1] = start_member(commands[-1])
        for process in processes:
            if exit_code := process.wait(TIMEOUT_SECONDS):
                sys.exit(f"a member exited with code {exit_code}")
    return [json.loads(line) for path in log_paths for line in path.read_text().splitlines()]


async def fetch_accepted_update_ids(cluster):
    update_ids = []
    async with cluster.connect_as_operator() as router:
        while updates := await router.call_leader(ListUpdates(after_update_number=len(update_ids))):
            update_ids += [update.update_id for update in updates]
    return set(update_ids)


def compute_losses(model, tokenizer, corpus):
    """Return mean losses per token, in nats."""

    def compute_loss(texts):
        token_lists = [tokenizer(text, return_tensors="pt")["input_ids"] for text in texts]
        total_loss = sum(model(ids, labels=ids).loss.item() * (ids.numel() - 1) for ids in token_lists)
        return round(total_loss / sum(ids.numel() - 1 for ids in token_lists), 3)

    model.eval()
    with torch.no_grad():
        return {
            "held_out_loss": compute_loss(corpus.held_out_texts),
            "planted_loss": compute_loss([corpus.planted_text]),
            "control_loss": compute_loss([corpus.control_text]),
        }


def run_training(directory, model_path, corpus, model_name, deduplicate):
    """Return the run's counts and its final weights. Exit if the accepted updates have the wrong records."""
    options = ClusterOptions(
        registry_process_count=1, key_process_count=1, lease_seconds=LEASE_SECONDS, model_path=model_path
    )
    cluster = initialize_cluster(directory / "cluster", options)
    try:
        asyncio.run(launch_cluster(cluster))
        batches = run_members(cluster, directory, corpus, model_name, "text" if deduplicate else "location")
        accepted_ids = asyncio.run(fetch_accepted_update_ids(cluster))
        weights = asyncio.run(fetch_model(cluster))
    finally:
        stop_cluster(cluster)

    accepted_batches = [batch for batch in batches if batch["update_id"] in accepted_ids]
    trained_counts = collections.Counter(text for batch in accepted_batches for text in batch["texts"])
    all_texts = [text for texts in corpus.member_texts for text in texts]
    expected_counts = collections.Counter(set(all_texts) if deduplicate else all_texts)
    if trained_counts != expected_counts:
        sys.exit(f"missing: {expected_counts - trained_counts}; extra: {trained_counts - expected_counts}")
    counts = {
        "accepted_update_count": len(accepted_ids),
        "accepted_step_count": len(accepted_batches),
        "discarded_step_count": len(batches) - len(accepted_batches),
        "trained_record_count": trained_counts.total(),
        "distinct_record_count": len(trained_counts),
        "max_copies_trained": max(trained_counts.values()),
    }
    return counts, {name: torch.from_numpy(array) for name, array in weights.items()}


def compare_runs(options, directory):
    torch.manual_seed(options.seed)
    corpus = create_corpus(options.sentence_count, options.seed)
    model, tokenizer = create_model(options.model)
    model_path = directory / "initial.safetensors"
    save_initial_model(model, model_path)
    results = {"initial": compute_losses(model, tokenizer, corpus)}
    for name, deduplicate in (("deduplicated", True), ("not_deduplicated", False)):
        print(f"Starting the run {name!r}", file=sys.stderr)
        (directory / name).mkdir()
        counts, weights = run_training(directory / name, model_path, corpus, options.model, deduplicate)
        model.load_state_dict(weights, strict=False)
        results[name] = counts | compute_losses(model, tokenizer, corpus)
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="distilbert/distilgpt2")
    parser.add_argument("--sentence-count", type=int, default=600)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        results = compare_runs(options, Path(directory))
    if options.json:
        print(json.dumps(results))
        return
    table = Table("", *results)
    for metric in results["deduplicated"]:
        table.add_row(metric, *(str(result.get(metric, "")) for result in results.values()))
    Console().print(table)
    print("With deduplication, each distinct record is in exactly one accepted update.")


if __name__ == "__main__":
    main()
