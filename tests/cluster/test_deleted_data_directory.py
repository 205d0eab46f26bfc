"""A process without state keeps answering `status` after its data directory is deleted."""

import asyncio
import shutil

from bodega.cluster.health.status import fetch_confirmed_status
from bodega.protocol.topology import ProcessRole


def test_gateways_and_aggregators_respond_without_a_data_directory(start_new_cluster):
    cluster = start_new_cluster(tag_scheme="shared-key", shard_count=1, node_count=1)
    for process in asyncio.run(fetch_confirmed_status(cluster)).processes:
        if process.role in (ProcessRole.GATEWAY, ProcessRole.AGGREGATOR):
            shutil.rmtree(process.data_directory)
    status = asyncio.run(fetch_confirmed_status(cluster))
    assert [process.name for process in status.processes if not process.is_responding] == []
    assert status.is_serving
