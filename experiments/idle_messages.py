"""Counts the messages of an idle cluster in the simulator, by its size (journal/idle-cost.md).

Usage: python -m experiments.idle_messages NODE_COUNT

Each node has one process of each role, and there is one shard per node.
"""

import asyncio
import collections
import re
import sys

from bodega.protocol.ledger_messages import GetModelVersion
from bodega.simulation.deterministic.cluster import ClusterShape, SimulatedCluster
from bodega.simulation.deterministic.runner import run_scenario

WARM_UP_SECONDS, MEASURED_SECONDS = 6.0, 8.0


async def count_requests(cluster: SimulatedCluster) -> None:
    counts: collections.Counter[str] = collections.Counter()

    def count_frame(source: str, destination: str, frame: bytes) -> bool:
        if match := re.search(rb"\xa4type.([A-Za-z]+)", frame[:64]):
            counts[match[1].decode()] += 1
        return True

    cluster.clear_faults()
    await cluster.router.call_leader(GetModelVersion(wait_seconds=30))
    await asyncio.sleep(WARM_UP_SECONDS)
    cluster.network.filter_frame = count_frame
    await asyncio.sleep(MEASURED_SECONDS)
    print({name: round(count / MEASURED_SECONDS) for name, count in counts.most_common()}, flush=True)


if __name__ == "__main__":
    node_count = int(sys.argv[1])
    shape = ClusterShape(node_count, node_count, node_count, lease_seconds=30.0, zone_count=3, settings={})
    print(run_scenario(count_requests, 0, shape).failures)
