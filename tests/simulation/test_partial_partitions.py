"""Uploads and aggregation while only some links are cut."""

import asyncio

from tests.simulation.test_store_scenarios import SHAPE, check_scenario


def test_receipts_count_from_stores_that_the_leader_cannot_call():
    async def scenario(cluster, member):
        cluster.network.filter_frame = lambda source, destination, frame: b"CheckBlob" not in frame
        for node in cluster.nodes:
            cluster.servers[f"{node}-store"].kill()
            cluster.servers[f"{node}-store"].start()
        await asyncio.sleep(5)
        assert (await member.router.call_leader(await member.prepare_update(["text"]))).accepted

    check_scenario(scenario, SHAPE)
