"""Stores that keep running while the registries are restored from a copy."""

import asyncio
import shutil

import pytest

from bodega.protocol.ledger_messages import GetModelVersion
from tests.client.simulated import create_texts, simulate
from tests.simulation.test_aggregator_restore import train_texts
from tests.simulation.test_restore import copy_servers


@pytest.mark.parametrize("is_listing_updates", [False, True])
@pytest.mark.parametrize("node_count", [1, 3])
def test_store_keeps_the_updates_that_are_accepted_after_a_restore(node_count, is_listing_updates):
    simulate(node_count=node_count)(train_across_restore)(is_listing_updates=is_listing_updates)


async def train_across_restore(harness, is_listing_updates):
    cluster = harness.cluster
    [aggregator] = cluster.get_node_servers("aggregator-1")
    copy_servers(cluster)
    await train_texts(harness, create_texts(20, "lost"))
    await cluster.router.call_leader(GetModelVersion(5, 30.0))
    aggregator.kill()
    await asyncio.sleep(2)
    if is_listing_updates:  # The restore then falls between two requests of one pass.
        cluster.network.filter_frame = lambda source, destination, frame: b"ListUpdates" not in frame
        await train_texts(harness, create_texts(4, "pending"))
        await asyncio.sleep(2)
    cluster._applied_commands.clear()  # The restored logs reuse their indexes.
    for name, server in cluster.servers.items():
        if "registry" in name:
            server.kill(loses_power=True)
            shutil.rmtree(server.directory)
            shutil.copytree(server.directory.with_name(f"copy-{name}"), server.directory)
            server.start()
    cluster.network.filter_frame = lambda source, destination, frame: True
    await train_texts(harness, texts := create_texts(4))
    await asyncio.sleep(15)  # The store learns that the session has ended.
    store = cluster.servers[f"{cluster.nodes[0]}-store"].server.service
    assert store.get_metrics()["pending_update_count"] == 1
    aggregator.start()
    await harness.check_model(texts)
