"""Uploads and aggregation while only some links are cut."""

import asyncio

import pytest
from msgspec.structs import replace

from bodega.protocol.ledger_messages import GetModelVersion, RenewSession
from bodega.protocol.topology import LEDGER_GROUP
from bodega.transport.blobs import locate_blobs
from bodega.transport.uploads import upload_blob
from tests.simulation.scripting import ScriptedMember
from tests.simulation.test_store_scenarios import SHAPE, check_scenario, create_update


def cut_links(cluster, nodes, other_nodes):
    for node in nodes:
        for other_node in other_nodes:
            cluster.network.blocked_links |= {(node, other_node), (other_node, node)}


def test_aggregator_that_is_cut_off_from_the_leader_publishes():
    async def scenario(cluster, member):
        cut_links(cluster, ["aggregator-1"], [cluster.find_leader(LEDGER_GROUP).peer.name])
        for name, server in cluster.servers.items():
            if "aggregator" in name and server.peer.name != "aggregator-1":
                server.kill()
        for number in (1, 2):
            await member.train_texts([f"text {number}"])
            assert (await cluster.router.call_leader(GetModelVersion(number, 10.0))).version == number

    check_scenario(scenario, SHAPE)


def test_member_uploads_on_the_side_of_the_ledger_when_no_gateway_reaches_all_leaders():
    async def scenario(cluster, member):
        topology = cluster.router.topology
        minority = [topology.processes[name].node for name in topology.replicas["shard-0"][:2]]
        while member.router.gateways.current.process.node not in minority:
            member = await ScriptedMember(cluster).open_session()
        cut_links(cluster, minority, [node for node in cluster.nodes if node not in minority])
        await asyncio.sleep(10)
        await member.router.call_leader(RenewSession(member.session_id, 1))
        async with asyncio.timeout(10):
            await upload_blob(
                member.router, f"update.{member.session_id}.a", create_update(cluster, ["text"])
            )

    check_scenario(scenario, replace(SHAPE, node_count=5))


def test_receipts_count_from_stores_that_the_leader_cannot_call():
    async def scenario(cluster, member):
        cluster.network.filter_frame = lambda source, destination, frame: b"CheckBlob" not in frame
        for node in cluster.nodes:
            cluster.servers[f"{node}-store"].kill()
            cluster.servers[f"{node}-store"].start()
        await asyncio.sleep(5)
        assert (await member.router.call_leader(await member.prepare_update(["text"]))).accepted

    check_scenario(scenario, SHAPE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K101: a new version has two copies for 10 s")
def test_three_of_five_servers_have_the_newest_version():
    async def scenario(cluster, member):
        await member.train_texts(["text"])
        [location] = (await cluster.router.call_leader(GetModelVersion(1, 10.0))).weight_locations
        stores = [
            name for name in cluster.router.topology.active_stores if name not in location.receipt_stores[:2]
        ]
        stores_by_key, _ = await locate_blobs(cluster.router, stores, [location.key])
        assert stores_by_key[location.key]

    check_scenario(scenario, replace(SHAPE, node_count=5))
