"""Uploads and aggregation while only some links are cut."""

import asyncio

import pytest
from msgspec.structs import replace

from bodega.protocol.blobs import format_model_blob_name
from bodega.protocol.digests import hash_blob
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


def test_stores_that_reach_the_leader_only_through_a_follower_complete_a_quorum():
    async def scenario(cluster, member):
        leader = cluster.find_leader(LEDGER_GROUP).peer.name
        full_node, _, *distant_nodes = (node for node in cluster.nodes if node != leader)
        cluster.servers[f"{full_node}-store"].disk.is_full = True
        cut_links(cluster, [leader, full_node], distant_nodes)
        await asyncio.sleep(8)
        member = await ScriptedMember(cluster).open_session()
        await asyncio.wait_for(member.train_texts(["text"]), 20)

    check_scenario(scenario, replace(SHAPE, node_count=5))


def test_a_store_uses_a_relay_only_in_a_lasting_partition():
    async def scenario(cluster, member):
        leader = cluster.find_leader(LEDGER_GROUP).peer.name
        node = next(node for node in cluster.nodes if node != leader)
        collector = cluster.servers[f"{node}-store"].server.service._collector
        cut_links(cluster, [leader], [node])
        await asyncio.sleep(1)
        pass_count = collector.pass_count
        await asyncio.sleep(7)
        assert collector.pass_count == pass_count
        await asyncio.sleep(7)
        assert collector.pass_count > pass_count

    check_scenario(scenario, replace(SHAPE, node_count=3))


def kill_nodes(cluster, stores):
    for store in stores:
        for server in cluster.get_node_servers(cluster.router.topology.processes[store].node):
            server.kill(loses_power=True)


@pytest.mark.parametrize("zone_count", [1, 3])
def test_three_of_five_servers_have_the_newest_version(zone_count):
    async def scenario(cluster, member):
        await member.train_texts(["text"])
        [location] = (await cluster.router.call_leader(GetModelVersion(1, 10.0))).weight_locations
        stores_by_key, _ = await locate_blobs(
            cluster.router, cluster.router.topology.active_stores, [location.key]
        )
        assert len(stores_by_key[location.key]) == 3

    check_scenario(scenario, replace(SHAPE, node_count=5, zone_count=zone_count))


def test_three_of_five_servers_aggregate_an_update_that_was_just_accepted():
    async def scenario(cluster, member):
        request = await member.prepare_update(["text"])
        assert (await member.router.call_leader(request)).accepted
        kill_nodes(cluster, [receipt.store for receipt in request.blob_receipts[:2]])
        assert (await cluster.router.call_leader(GetModelVersion(1, 30.0))).version == 1

    check_scenario(scenario, replace(SHAPE, node_count=5))


@pytest.mark.parametrize("byte_count", [100, 3 * 2**20])
@pytest.mark.parametrize("numbers", [(1, 4), (2, 3)], ids=["one_zone", "two_zones"])
def test_uploads_go_on_without_two_of_five_servers(numbers, byte_count):
    async def scenario(cluster, member):
        kill_nodes(cluster, [f"server-{number}-store" for number in numbers])
        router, data = cluster.get_node_servers("aggregator-1")[0].server.context.router, bytes(byte_count)
        name = format_model_blob_name(9, hash_blob(data))
        loop = cluster.get_node_servers("aggregator-1")[0].endpoint.loop
        upload = loop.create_task(upload_blob(router, name, data))
        await cluster.wait_until(upload.done, 20)
        assert len({*upload.result().receipt_stores}) == 3

    check_scenario(scenario, replace(SHAPE, node_count=5, zone_count=3))
