"""Simulates mirrors that train one corpus, and counts their requests and the shards' log entries.

Run from the repository's root: python -m benchmarks.passage_requests (journal/passage-claims.md).
"""

import argparse
import asyncio
import collections
import contextlib
import tempfile
from pathlib import Path
from unittest import mock

from bodega import Texts
from bodega.shard.state import ShardState
from tests.client.simulated import simulate
from tests.passages.corpora import list_passages, open_passage_corpus
from tests.passages.texts import create_documents

TASK_SIZE, TAGS_PER_SECOND, REPLICA_COUNT = 4096, 1500, 3


async def measure_load(harness, options, directory):
    documents = create_documents(0, options.documents, 3, 100)
    identities = [passage.identity.decode() for passage in list_passages(documents)]
    has_passages, counts, apply_command = not options.records, collections.Counter(), ShardState.apply_command

    def count_command(state, index, command):
        counts[type(command).__name__] += 1 / REPLICA_COUNT
        return apply_command(state, index, command)

    async def train_corpus(corpus):
        async with harness.create_client(corpus) as client:
            async for task in client.iter_tasks(TASK_SIZE):
                texts = []
                async for batch in task.iter_batches(8 if has_passages else 256):
                    texts += (tagged_texts := batch._list_tagged_texts())
                    await asyncio.sleep(len(tagged_texts) / options.tags_per_second)
                await task.submit(harness.compute_delta(texts))
                lengths.extend([len(texts)])

    with contextlib.ExitStack() as stack, mock.patch.object(ShardState, "apply_command", count_command):
        corpora = [
            stack.enter_context(contextlib.closing(open_passage_corpus(Texts(documents), directory / str(i))))
            if has_passages
            else identities
            for i in range(options.members)
        ]
        start_time, lengths = harness.get_time(), []
        await asyncio.gather(*map(train_corpus, corpora))
    counts.update(type(request).__name__ for _, request in harness.requests)
    print(
        f"{len(identities)} tags, {len(lengths)} updates, {harness.get_time() - start_time:.1f} s:",
        ", ".join(f"{name} {count:.0f}" for name, count in counts.most_common(8)),
    )
    await harness.check_model(identities)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", action="store_true", help="the same sentences, each as a record")
    parser.add_argument("--documents", type=int, default=2000)
    parser.add_argument("--members", type=int, default=4)
    parser.add_argument("--shards", type=int, default=24)
    parser.add_argument("--tags-per-second", type=float, default=TAGS_PER_SECOND)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        simulate(shard_count=arguments.shards, lease_seconds=10.0)(measure_load)(
            options=arguments, directory=Path(name)
        )
