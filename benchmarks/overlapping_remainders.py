"""Simulates members whose last records overlap, and prints when they finish and how small their updates are.

Run from the repository's root: python -m benchmarks.overlapping_remainders (journal/minimum-update-size.md).
"""

import argparse
import asyncio
import random

from tests.client.simulated import create_texts, simulate

# The members, each one's sample of the pool, the pool, and each one's own records.
LOADS = [
    (30, 400, 3000, 10),
    (30, 60, 1000, 10),
    (30, 60, 300, 10),
    (12, 90, 300, 10),
    (30, 60, 300, 0),
    (30, 10, 100, 10),
    (30, 60, 60, 0),
    (4, 900, 900, 0),
]


@simulate(shard_count=4)
async def measure_load(harness, load, min_count, seed):
    member_count, sample_count, pool_count, own_count = load
    generator, pool, start_time = random.Random(seed), create_texts(pool_count), harness.get_time()
    corpora = [
        generator.sample(pool, sample_count) + create_texts(own_count, f"member {index}")
        for index in range(member_count)
    ]

    async def train_and_close(texts):
        async with harness.create_client(texts, min_update_records=min_count) as client:
            updates = await harness.train_all(client, 256, batch_size=10, step_seconds=0.5)
        return [len(update) for update in updates if len(update) < 100], harness.get_time() - start_time

    results = await asyncio.gather(*map(train_and_close, corpora))
    await harness.check_model([text for texts in corpora for text in texts])
    sizes = sorted(size for member_sizes, _ in results for size in member_sizes)
    end_times = sorted(seconds for _, seconds in results)
    print(
        f"{load}: half ended after {end_times[len(end_times) // 2]:.0f} s, all after {end_times[-1]:.0f} s; "
        f"{sum(len(member_sizes) > 1 for member_sizes, _ in results)} sent two small updates; sizes {sizes}"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--load", type=int, choices=range(len(LOADS)), help="an index; the default is all")
    parser.add_argument("--min-update-records", type=int, default=100)
    parser.add_argument("--seed", type=int, default=5)
    options = parser.parse_args()
    for selected_load in LOADS if options.load is None else [LOADS[options.load]]:
        measure_load(load=selected_load, min_count=options.min_update_records, seed=options.seed)
