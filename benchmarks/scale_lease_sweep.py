"""Sweeps the lease length against takeover delay and discarded training, in virtual time.

Clients submit an update every 30 s and lose their connection for log-normally distributed times.
Meanwhile other clients are killed while a successor waits for their records.
"""

import argparse
import asyncio
import concurrent.futures
import itertools
import math
import random

import numpy as np

from bodega.protocol.ledger_messages import GetModelVersion, ListUpdates
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.processes import ClientProfile
from bodega.simulation.deterministic.runner import run_scenario

CLIENT_COUNT = 8
TRAINING_SECONDS = 600  # One record per second.
RECORDS_PER_UPDATE = 30
MEAN_SECONDS_BETWEEN_OUTAGES = 120.0
OUTAGE_SIGMA = 1.2
KILL_COUNT = 4


def measure_lease(lease_seconds, median_outage_seconds, seed):
    """Return the counts of outages, expiries and discarded records, and the delays from kill to takeover."""
    counts, takeover_delays = np.zeros(3), []

    async def interrupt_client(cluster, client, generator):
        links = {link for node in cluster.nodes for link in ((client.name, node), (node, client.name))}
        while True:
            await asyncio.wait(
                [client.main_task], timeout=generator.expovariate(1 / MEAN_SECONDS_BETWEEN_OUTAGES)
            )
            if client.has_settled:
                return
            counts[0] += 1
            cluster.network.blocked_links.update(links)
            await asyncio.sleep(generator.lognormvariate(math.log(median_outage_seconds), OUTAGE_SIGMA))
            cluster.network.blocked_links.difference_update(links)

    async def kill_clients(cluster, generator):
        for number in range(KILL_COUNT):
            texts = [f"stranded {number} {index}" for index in range(10)]
            victim = cluster.add_client(ClientProfile(texts, delay_seconds_per_record=100.0))
            successor = cluster.add_client(ClientProfile(texts, delay_seconds_per_record=0.0))
            victim.start()
            await asyncio.sleep(5.0)
            successor.start()
            await asyncio.sleep(generator.uniform(10.0, 10.0 + lease_seconds))
            victim.kill()
            kill_time = cluster.scheduler.now
            await asyncio.wait([successor.main_task])
            takeover_delays.append(cluster.scheduler.now - kill_time)

    async def run_clients(cluster):
        cluster.clear_faults()
        await cluster.router.call_leader(GetModelVersion(wait_seconds=30.0))
        faults = [kill_clients(cluster, random.Random(seed))]
        for number in range(CLIENT_COUNT):
            texts = [f"own {number} {index}" for index in range(TRAINING_SECONDS)]
            client = cluster.add_client(ClientProfile(texts, RECORDS_PER_UPDATE, 1, 1.0))
            client.start()
            faults.append(interrupt_client(cluster, client, random.Random(f"{seed} {number}")))
        await asyncio.gather(*faults)
        accepted_ids = {u.update_id for u in await cluster.router.call_leader(ListUpdates(0, 2**20))}
        for update_id, texts in cluster.recording.trained_texts.items():
            if update_id not in accepted_ids and texts and texts[0].startswith("own"):
                counts[1:] += 1, len(texts)

    shape = ClusterShape(node_count=1, shard_count=1, lease_seconds=lease_seconds, settings={})
    if failures := run_scenario(run_clients, seed, shape).failures:
        raise SystemExit("\n".join(failures))
    return counts, takeover_delays


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--leases", type=float, nargs="+", default=[5, 10, 20, 30, 60, 120])
    parser.add_argument("--median-outages", type=float, nargs="+", default=[2, 10], help="seconds")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=3)
    arguments = parser.parse_args()
    with concurrent.futures.ProcessPoolExecutor(arguments.jobs) as pool:
        for outage, lease in itertools.product(arguments.median_outages, arguments.leases):
            runs = [pool.submit(measure_lease, lease, outage, seed) for seed in range(arguments.seeds)]
            counts, delays = zip(*(run.result() for run in runs), strict=True)
            outage_count, lost_update_count, discarded_count = sum(counts)
            print(
                f"median outage {outage:g} s, lease {lease:g} s: {outage_count:.0f} outages, "
                f"{lost_update_count:.0f} updates lost, "
                f"{discarded_count / (arguments.seeds * CLIENT_COUNT * TRAINING_SECONDS):.1%} discarded, "
                f"kill to takeover {np.mean(delays):.1f} s on average and {np.max(delays):.1f} s at most",
                flush=True,
            )


if __name__ == "__main__":
    main()
