"""Racing mirrors train one corpus on a local cluster, while members and a server are killed.

    python benchmarks/passage_run.py --documents 2000 --members 4 --kills 2

It checks that the model has each distinct passage once. It reports the words in segments of under 32 words,
the servers' CPU time per trained tag, and the trainers' idle time. `--granularity record` is the comparison:
the same sentences, each as a record of its own.
"""

import argparse
import asyncio
import json
import multiprocessing
import random
import resource
import string
import tempfile
import time
from pathlib import Path

import psutil

import bodega
from bodega.client.fake_trainer import FAKE_TENSOR_NAME, compute_fake_delta
from bodega.client.passages.splitting import split_text
from bodega.cluster import launcher
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.model import fetch_model
from bodega.protocol.ledger_messages import GetLedgerSummary, GetModelVersion
from bodega.protocol.run.manifest import TagScheme

SHORT_SEGMENT_WORD_COUNT = 32


def create_documents(document_count, mean_sentence_count):
    generator = random.Random(0)
    words = ["".join(generator.choices(string.ascii_lowercase, k=6)) for _ in range(5000)]
    for _ in range(document_count):
        sentence_count = 3 + int(generator.expovariate(1 / mean_sentence_count))
        sentences = (generator.choices(words, k=generator.randint(8, 24)) for _ in range(sentence_count))
        yield " ".join(" ".join(sentence) + "." for sentence in sentences)


def run_member(directory, name, arguments, barrier):
    """Append one line per accepted update to the member's log."""
    source = directory / f"{name}.jsonl"
    client = bodega.Client(directory / f"{name}.toml", source, directory / f"{name}-state")
    split_text("Loads the kernels.")
    barrier.wait()
    start_time, busy_seconds, first_batch_seconds = time.monotonic(), 0.0, None
    with client, (directory / f"{name}.log").open("a", buffering=1) as log:
        for task in client.iter_tasks(arguments.max_records):
            delta, lengths = task.load_model()[FAKE_TENSOR_NAME] * 0, []
            for batch in task.iter_batches(8 if arguments.granularity == "passage" else 256):
                batch_time, texts = time.monotonic(), batch._list_tagged_texts()
                first_batch_seconds = first_batch_seconds or batch_time - start_time
                delta += compute_fake_delta(client.credentials.fake_trainer_seed, texts)[FAKE_TENSOR_NAME]
                lengths += [len(text.split()) for text in batch.texts]
                time.sleep(len(texts) / arguments.tags_per_second)
                busy_seconds += time.monotonic() - batch_time
            if task.submit({FAKE_TENSOR_NAME: delta}).accepted:
                entry = {
                    "lengths": lengths,
                    "busy_seconds": busy_seconds,
                    "seconds": time.monotonic() - start_time,
                    "first_batch_seconds": first_batch_seconds,
                    "peak_mib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024,
                }
                print(json.dumps(entry), file=log)


def measure_cpu_seconds(pids):
    return sum(sum(psutil.Process(pid).cpu_times()[:4]) for pid in pids.values())


def restart_registry(cluster, pids):
    """Kill one registry process for 3 s, and return the CPU time that it had used."""
    name = next(name for name in pids if "registry" in name)
    cpu_seconds = measure_cpu_seconds({name: pids[name]})
    psutil.Process(pids[name]).kill()
    time.sleep(3)
    pids[name] = launcher.start_process(cluster, name)
    return cpu_seconds


async def fetch_final_model(cluster):
    async with cluster.connect_as_operator() as router:
        summary = await router.call_leader(GetLedgerSummary(), 60.0)
        await router.call_leader(GetModelVersion(summary.accepted_update_count, 30.0), 60.0)
    return (await fetch_model(cluster))[FAKE_TENSOR_NAME]


def run_members(cluster, pids, directory, arguments):
    """Return the servers' CPU time."""
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(arguments.members + 1)
    members = [
        context.Process(target=run_member, args=(directory, f"m{index}", arguments, barrier))
        for index in range(arguments.members)
    ]
    try:
        for member in members:
            member.start()
        barrier.wait(120)
        initial_cpu_seconds = measure_cpu_seconds(pids)
        for member in members[: arguments.kills]:
            time.sleep(arguments.kill_interval_seconds)
            member.kill()
        killed_cpu_seconds = restart_registry(cluster, pids) if arguments.kills else 0.0
        for member in members:
            member.join()
    finally:
        for member in members:
            member.kill()
    if any(member.exitcode for member in members[arguments.kills :]):
        raise SystemExit("a member has failed")
    return killed_cpu_seconds + measure_cpu_seconds(pids) - initial_cpu_seconds


def run_benchmark(directory, arguments):
    texts = list(create_documents(arguments.documents, arguments.sentences))
    tagged_texts = {passage.identity.decode() for text in texts for passage in split_text(text)}
    if arguments.granularity == "record":
        tagged_texts = set(texts := [passage.text.strip() for text in texts for passage in split_text(text)])
    options = ClusterOptions(
        registry_process_count=1,
        shard_count=arguments.shards,
        tag_scheme=TagScheme.SHARED_KEY,
        granularity=arguments.granularity,
        lease_seconds=10.0,
    )
    cluster = initialize_cluster(directory / "cluster", options)
    for index in range(arguments.members):
        cluster.add_member(f"m{index}", directory / f"m{index}.toml")
        (directory / f"m{index}.jsonl").write_text(
            "".join(json.dumps({"text": text}) + "\n" for text in texts)
        )
    try:
        pids = asyncio.run(launcher.launch_cluster(cluster))
        cpu_seconds = run_members(cluster, pids, directory, arguments)
        model = asyncio.run(fetch_final_model(cluster))
    finally:
        launcher.stop_cluster(cluster)
    seed = cluster.read_operator_credentials().fake_trainer_seed
    if (model != compute_fake_delta(seed, tagged_texts)[FAKE_TENSOR_NAME]).any():
        raise SystemExit("the model does not have each distinct passage once")
    logs = [list(map(json.loads, path.read_text().splitlines())) for path in directory.glob("m*.log")]
    lengths = [length for log in logs for entry in log for length in entry["lengths"]]
    last_entries = [log[-1] for log in logs if log]
    figures = {
        "tag_count": len(tagged_texts),
        "short_word_fraction": sum(n for n in lengths if n < SHORT_SEGMENT_WORD_COUNT) / sum(lengths),
        "idle_fraction": 1
        - sum(e["busy_seconds"] for e in last_entries) / sum(e["seconds"] for e in last_entries),
        "seconds": max(entry["seconds"] for entry in last_entries),
        "first_batch_seconds": max(entry["first_batch_seconds"] for entry in last_entries),
        "peak_mib": max(entry["peak_mib"] for entry in last_entries),
        "server_cpu_microseconds_per_tag": 1e6 * cpu_seconds / len(tagged_texts),
    }
    print(json.dumps({name: round(value, 4) for name, value in figures.items()}))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--granularity", choices=["passage", "record"], default="passage")
    parser.add_argument("--documents", type=int, default=2000)
    parser.add_argument("--sentences", type=int, default=50, help="the mean per document")
    parser.add_argument("--members", type=int, default=4)
    parser.add_argument("--shards", type=int, default=6)
    parser.add_argument("--max-records", type=int, default=4096)
    parser.add_argument("--tags-per-second", type=float, default=1500.0, help="of each trainer")
    parser.add_argument("--kills", type=int, default=0, help="members; any also kills a registry process")
    parser.add_argument("--kill-interval-seconds", type=float, default=4.0)
    with tempfile.TemporaryDirectory() as directory:
        run_benchmark(Path(directory), parser.parse_args())


if __name__ == "__main__":
    main()
