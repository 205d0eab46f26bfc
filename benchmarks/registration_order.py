"""Measures what the order of registrations tells a registry that has no tag key.

    python benchmarks/registration_order.py [--records 1000000] [--shards 6]

Two members with 200 common records register with the production client in two runs, the second from their tag
caches. The registry estimates each tag's index in its member's source from the order of arrival, and then

- links each common tag of the first run to the one of the second whose two estimates are nearest;
- if the source is public, narrows down which record a tag belongs to. The figure is how many records are at
  least as near to the estimate as the true one, in the median and for the 1% best-located tags.
"""

import argparse
import asyncio
import collections
import json
import random
import tempfile
from pathlib import Path
from unittest import mock

import numpy as np

from bodega import AsyncClient
from bodega.client.enrollment import refresh_credentials
from bodega.client.pipeline import registrar
from bodega.client.pipeline.backlog import Backlog
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.protocol.records.tags import decode_tags
from bodega.protocol.shard_messages import RegisterTags

COMMON_COUNT = 200


async def estimate_indexes(path: Path, record_count: int) -> np.ndarray:
    """Register a member's source, and return the registry's estimate of each record's index."""
    requests = collections.defaultdict(list)

    def record_request(shard: int, tags: bytes, **options: bool) -> RegisterTags:
        requests[shard].append(decode_tags(tags)[:, 0])
        return RegisterTags(shard, tags, **options)

    await refresh_credentials(path.with_suffix(".toml"))
    with (
        mock.patch.object(registrar, "RegisterTags", record_request),
        mock.patch.object(Backlog, "add_tags", autospec=True, side_effect=Backlog.add_tags) as add_tags,
    ):
        async with AsyncClient(path.with_suffix(".toml"), [path.with_suffix(".jsonl")], path) as client:
            while client.get_statistics().registered_record_count < record_count:
                await asyncio.sleep(0.1)
    source_tags = np.concatenate([call.args[1][:, 0] for call in add_tags.call_args_list])
    shard_tags = [np.concatenate(parts) for parts in requests.values()]
    estimates = np.concatenate([np.linspace(0, record_count, len(tags), False) for tags in shard_tags])
    return estimates[np.concatenate(shard_tags).argsort()][source_tags.argsort().argsort()]


def create_member(cluster: ClusterDirectory, path: Path, record_count: int) -> list[int]:
    """Return the indexes of the common records."""
    cluster.add_member(path.name, path.with_suffix(".toml"))
    indexes = random.Random(path.name).sample(range(record_count), COMMON_COUNT)
    texts = {index: f"common {number}" for number, index in enumerate(indexes)}
    with path.with_suffix(".jsonl").open("w") as file:
        for index in range(record_count):
            print(json.dumps({"text": texts.get(index, f"{path.name} {index}")}), file=file)
    return indexes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=1_000_000)
    parser.add_argument("--shards", type=int, default=6)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        paths, common_indexes, points, previous_path = [Path(directory, name) for name in "ab"], [], [], None
        for run in ("first", "second"):
            cluster = initialize_cluster(
                Path(directory, run), ClusterOptions(1, options.shards, previous_run_path=previous_path)
            )
            previous_path = cluster.path
            common_indexes = common_indexes or [
                create_member(cluster, path, options.records) for path in paths
            ]
            try:
                asyncio.run(launch_cluster(cluster))
                estimates = [asyncio.run(estimate_indexes(path, options.records)) for path in paths]
            finally:
                stop_cluster(cluster)
            points.append(np.stack(list(map(np.take, estimates, common_indexes)), axis=1))
            errors = np.abs(estimates[0] - np.arange(options.records))
            counts = np.minimum(estimates[0] + errors, options.records) - np.maximum(estimates[0] - errors, 0)
            print(
                f"{run} run: candidate records, median and 1%: {np.percentile(counts + 1, [50, 1]).round()}"
            )
    nearest = np.square(points[0][:, None] - points[1]).sum(axis=2).argmin(axis=1)
    print(f"linked: {(nearest == np.arange(COMMON_COUNT)).sum()} of {COMMON_COUNT}; chance is 1")


if __name__ == "__main__":
    main()
