"""Counts the distinct records that are trained when clients leave for good, with and without unique_first.

Production clients and servers run in virtual time. All clients join at once. A third of each one's
records come from a shared pool with Zipf popularity, and each leaves at an exponentially distributed time.
"""

import argparse
import asyncio
import statistics

import numpy as np

from bodega import ClientSettings
from bodega.protocol.ledger_messages import GetLedgerSummary, GetModelVersion
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.processes import ClientProfile
from bodega.simulation.deterministic.runner import run_scenario

TRAINING_SECONDS = 60.0  # For one client to train all of its records alone.
VARIANTS = {
    "plain order": ClientSettings(unique_first=False),
    "unique first": ClientSettings(),
}


def create_corpora(generator, client_count, record_count, pool_divisor):
    pool_size, shared_count = record_count * client_count // pool_divisor, record_count // 3
    popularity = 1 / np.arange(1, pool_size + 1) ** 0.8
    corpora = []
    for client in range(client_count):
        ranks = generator.choice(pool_size, shared_count, replace=False, p=popularity / popularity.sum())
        texts = [f"shared {rank}" for rank in ranks]
        texts += [f"own {client} {index}" for index in range(record_count - shared_count)]
        generator.shuffle(texts)
        corpora.append(texts)
    return corpora


def measure_coverage(arguments, seed, lifetime_ratio, settings):
    """Return the fraction of all distinct records that the model contains at the end."""
    generator = np.random.default_rng(seed)
    corpora = create_corpora(generator, arguments.clients, arguments.records, arguments.pool_divisor)
    lifetimes = generator.exponential(lifetime_ratio * TRAINING_SECONDS, arguments.clients)
    trained_counts = []

    async def run_clients(cluster):
        async def run_client(texts, lifetime_seconds):
            profile = ClientProfile(
                texts, arguments.records // 20, 10, TRAINING_SECONDS / len(texts), settings
            )
            client = cluster.add_client(profile)
            client.start()
            await asyncio.wait([client.main_task], timeout=lifetime_seconds)
            client.kill()

        cluster.clear_faults()
        await cluster.router.call_leader(GetModelVersion(wait_seconds=30.0))
        await asyncio.gather(*map(run_client, corpora, lifetimes))
        trained_counts.append((await cluster.router.call_leader(GetLedgerSummary())).accepted_record_count)

    result = run_scenario(run_clients, seed, ClusterShape(node_count=1, shard_count=3, settings={}))
    if result.failures:
        raise SystemExit("\n".join(result.failures))
    return trained_counts[0] / len(set().union(*corpora))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=30)
    parser.add_argument("--records", type=int, default=1200)
    parser.add_argument("--pool-divisor", type=int, default=10, help="all records / size of the shared pool")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument(
        "--lifetime-ratios",
        type=float,
        nargs="+",
        default=[0.25, 0.5, 1, 2, 5],
        help="mean lifetime / training time",
    )
    arguments = parser.parse_args()
    for ratio in arguments.lifetime_ratios:
        for name, settings in VARIANTS.items():
            coverages = [
                measure_coverage(arguments, seed, ratio, settings) for seed in range(arguments.seeds)
            ]
            seeds = ", ".join(f"{coverage:.1%}" for coverage in coverages)
            print(f"lifetime ratio {ratio:g}, {name}: {statistics.mean(coverages):.1%} ({seeds})", flush=True)


if __name__ == "__main__":
    main()
