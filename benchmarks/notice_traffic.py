"""Counts the polls and bytes with which members wait for contested and freed records.

    python benchmarks/notice_traffic.py

60 production clients train in the deterministic simulator, and one is killed every 9 s, as in the collective.
A quarter of them has only shared records. The others train unique ones.
"""

import asyncio
import collections
import random

from bodega.simulation.deterministic.cluster import ClusterShape, SimulatedCluster
from bodega.simulation.deterministic.processes import ClientProfile
from bodega.simulation.deterministic.runner import run_scenario

MEMBER_COUNT = 60
KILL_INTERVAL_SECONDS = 9
WARMUP_KILL_COUNT = 4
MEASURED_KILL_COUNT = 10
REQUEST_NAMES = ("WatchRecords", "WatchGroups", "ListFreedTags")


async def count_requests(cluster: SimulatedCluster) -> None:
    generator, frame_sizes = random.Random(0), collections.defaultdict(list)
    shared_texts = [f"shared {index}" for index in range(15_000)]

    def count_frame(source: str, destination: str, frame: bytes) -> bool:
        for name in REQUEST_NAMES:
            if name.encode() in frame[:64]:
                frame_sizes[name].append(len(frame))
        return True

    cluster.clear_faults()
    cluster.network.filter_frame = count_frame
    for number in range(MEMBER_COUNT):
        texts = (
            [f"{number} {index}" for index in range(5000)]
            if number % 4
            else generator.sample(shared_texts, 5000)
        )
        cluster.add_client(ClientProfile(texts, 200, 20, 0.2)).start()
    for index, client in enumerate(cluster.clients[: WARMUP_KILL_COUNT + MEASURED_KILL_COUNT]):
        if index == WARMUP_KILL_COUNT:
            frame_sizes.clear()
        await asyncio.sleep(KILL_INTERVAL_SECONDS)
        client.kill()
    for name in REQUEST_NAMES:
        print(f"{name}: {len(frame_sizes[name])} requests, {sum(frame_sizes[name])} bytes")
    for client in cluster.clients:
        client.kill()


if __name__ == "__main__":
    result = run_scenario(count_requests, 0, ClusterShape(1, shard_count=6, lease_seconds=30.0, settings={}))
    print(f"longest takeover: {result.report.takeover_max_seconds:.2f} s")
    raise SystemExit("\n".join(result.failures) or None)
