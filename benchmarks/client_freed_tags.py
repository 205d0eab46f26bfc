"""Measures what the takeover of unasked records costs a shard's leader and a client.

The leader is a real process, which one connection polls. The client's queues are searched in this process.
"""

import argparse
import asyncio
import contextlib
import random
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from bodega.client.pipeline.backlog import Backlog, Stage, create_entries
from bodega.client.pipeline.freed_tags import create_fingerprint_matcher
from bodega.client.pipeline.record_queue import BlockStore
from bodega.client.session import Session
from bodega.client.settings import ClientSettings
from bodega.cluster import launcher
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.protocol.limits import MAX_CLAIM_TAGS
from bodega.protocol.manifest import TagScheme
from bodega.protocol.shard_messages import ListFreedTags, RegisterTags
from bodega.protocol.tags import FINGERPRINT_DTYPE
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime

POLL_COUNT = 2000
POLL_GAP_SECONDS = 15 / 4000  # The rate at which 4,000 clients poll one shard.
GENERATOR = np.random.default_rng(0)


def create_tags(count):
    return GENERATOR.integers(0, 2**64, (count, 2), np.uint64)


async def read_freed_tags(router, position):
    """Return the number of fingerprints after `position`, and the next position."""
    count, has_more = 0, True
    while has_more:
        freed = await router.call_leader(ListFreedTags(0, position))
        count += len(freed.fingerprints) // FINGERPRINT_DTYPE.itemsize
        position, has_more = freed.position, freed.has_more
    return count, position


async def measure_leader(holder, waiter, leader_process, freed_counts):
    async def measure_cpu_seconds(call):
        start_seconds = sum(leader_process.cpu_times()[:2])
        for _ in range(POLL_COUNT):
            await call()
            await asyncio.sleep(POLL_GAP_SECONDS)
        return sum(leader_process.cpu_times()[:2]) - start_seconds

    routers = [Router(create_runtime(member.tls), member.topology) for member in (holder, waiter)]
    idle_seconds = await measure_cpu_seconds(lambda: asyncio.sleep(0))
    position = 0
    for freed_count in freed_counts:
        async with Session(routers[0], holder.manifest.tags.test_tag) as session:
            for start in range(0, freed_count, MAX_CLAIM_TAGS):
                tags = create_tags(min(MAX_CLAIM_TAGS, freed_count - start))
                await routers[1].call_leader(RegisterTags(0, tags.tobytes()))
                await session.claim(0, tags)
        await asyncio.sleep(1)
        listed_count, next_position = await read_freed_tags(routers[1], position)
        if listed_count != freed_count:
            raise SystemExit(f"{listed_count=}, expected {freed_count}")
        seconds = await measure_cpu_seconds(lambda start=position: read_freed_tags(routers[1], start))
        microseconds = (seconds - idle_seconds) / POLL_COUNT * 1e6
        print(f"{freed_count:,} freed tags: {microseconds:.0f} us of the leader per client", flush=True)
        position = next_position
    await asyncio.gather(*(router.close() for router in routers))


async def measure_search(directory, record_count, shard_count, freed_counts):
    with contextlib.closing(BlockStore(directory, ClientSettings().max_queue_memory_bytes)) as store:
        backlog = Backlog(shard_count, store, random.Random(0))
        for start in range(0, record_count, 1_000_000):
            backlog.distribute_entries(Stage.SHARED, create_entries(create_tags(1_000_000), start))
        for freed_count in filter(None, freed_counts):
            start_seconds, start_count = time.process_time(), backlog.total_counts[Stage.FREED]
            for shard in range(shard_count):
                matcher = create_fingerprint_matcher(GENERATOR.bytes(4 * freed_count))
                await backlog.free_matching_entries(shard, matcher)
            print(
                f"{freed_count:,} freed tags per shard: {time.process_time() - start_seconds:.2f} CPU-s to "
                f"search {record_count:,} records, {backlog.total_counts[Stage.FREED] - start_count} "
                "false matches"
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--freed-tags", type=int, nargs="+", default=[0, 5000, 15_000, 125_000, 360_000])
    parser.add_argument("--records", type=int, default=50_000_000, help="queued; a multiple of a million")
    parser.add_argument("--shards", type=int, default=139, help="of the client's queues")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        options = ClusterOptions(
            node_count=1, registry_process_count=1, shard_count=1, tag_scheme=TagScheme.SHARED_KEY
        )
        cluster = initialize_cluster(directory / "cluster", options)
        holder, waiter = (cluster.add_member(name, directory / name) for name in ("holder", "waiter"))
        try:
            pids = launcher.start_cluster(cluster)
            asyncio.run(launcher.wait_until_serving(cluster))
            leader_process = psutil.Process(pids[holder.topology.replicas["shard-0"][0]])
            asyncio.run(measure_leader(holder, waiter, leader_process, arguments.freed_tags))
        finally:
            launcher.stop_cluster(cluster)
        asyncio.run(measure_search(directory, arguments.records, arguments.shards, arguments.freed_tags))


if __name__ == "__main__":
    main()
