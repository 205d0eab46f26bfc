"""Measures the memory and the first batch of one member with very many passages.

    python benchmarks/passage_scale.py --passages 50000000

The source is a generated sequence, so it needs no disk. The member trains slowly until every passage is
registered. With --tag-only it fills the tag cache without a running cluster, which needs 16 bytes of disk per
passage instead of about 90.
"""

import argparse
import asyncio
import json
import multiprocessing
import sys
import tempfile
import time
from pathlib import Path

import bodega
from bodega.client.opening import load_credentials, open_member_corpus
from bodega.client.sources.options import SourceOptions
from bodega.cluster import launcher
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.protocol.run.manifest import TagScheme

SENTENCE_COUNT = 100
REPORT_INTERVAL_PASSAGES = 5_000_000
TEMPLATE = "".join(
    f"This is sentence {index} of the generated document number @x. " for index in range(SENTENCE_COUNT)
)


class Documents:
    def __init__(self, passage_count):
        self._count = passage_count // SENTENCE_COUNT

    def __len__(self):
        return self._count

    def __getitem__(self, index):
        return {"text": TEMPLATE.replace("@", str(index))}


def read_memory_mib():
    fields = dict(line.split(":", 1) for line in Path("/proc/self/status").read_text().splitlines())
    names = {"peak_mib": "VmHWM", "anonymous_mib": "RssAnon", "mapped_mib": "RssFile"}
    return {name: int(fields[field].split()[0]) >> 10 for name, field in names.items()}


async def tag_passages(directory, source):
    credentials = load_credentials(directory / "member.toml")
    async with open_member_corpus(credentials, source, SourceOptions(), directory / "state", 0) as member:
        return {"passage_count": sum([len(tags) async for tags in member.corpus.iter_tags()])}


def train_passages(directory, source, start_time):
    figures, lengths, reported_count = {}, [], 0
    with bodega.Client(directory / "member.toml", source, directory / "state") as client:
        for task in client.iter_tasks():
            weights = task.load_model()
            for batch in task.iter_batches(8):
                figures.setdefault("first_batch_seconds", round(time.time() - start_time, 1))
                lengths += [text.count(".") for text in batch.texts]
                time.sleep(0.1)
            task.submit(weights)
            statistics = client.get_statistics()
            if statistics.record_count >= reported_count + REPORT_INTERVAL_PASSAGES:
                reported_count = statistics.record_count
                progress = {"tagged": reported_count, "registered": statistics.registered_record_count}
                print(json.dumps(progress | read_memory_mib()), file=sys.stderr)
            if not statistics.is_tagging and statistics.registered_record_count == statistics.record_count:
                break
    whole_fraction = round(lengths.count(SENTENCE_COUNT) * SENTENCE_COUNT / sum(lengths), 4)
    return figures | {
        "passage_count": statistics.record_count,
        "trained_count": sum(lengths),
        "whole_fraction": whole_fraction,
    }


def run_member(directory, arguments, start_time):
    source = Documents(arguments.passages)
    if arguments.tag_only:
        figures = asyncio.run(tag_passages(directory, source))
    else:
        figures = train_passages(directory, source, start_time)
    print(json.dumps(figures | {"seconds": round(time.time() - start_time)} | read_memory_mib()))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--passages", type=int, default=10_000_000)
    parser.add_argument("--shards", type=int, default=6)
    parser.add_argument("--tag-only", action="store_true")
    arguments = parser.parse_args()
    options = ClusterOptions(1, arguments.shards, 1, tag_scheme=TagScheme.SHARED_KEY, granularity="passage")
    with tempfile.TemporaryDirectory() as name:
        cluster = initialize_cluster((directory := Path(name)) / "cluster", options)
        cluster.add_member("member", directory / "member.toml")
        try:
            if not arguments.tag_only:
                asyncio.run(launcher.launch_cluster(cluster))
            context = multiprocessing.get_context("spawn")
            member = context.Process(target=run_member, args=(directory, arguments, time.time()))
            member.start()
            member.join()
        finally:
            launcher.stop_cluster(cluster)
    raise SystemExit(member.exitcode)


if __name__ == "__main__":
    main()
