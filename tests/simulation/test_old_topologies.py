"""Disks and saved topologies from different times, after the ledger has moved to other nodes."""

import asyncio
import copy
import dataclasses
import shutil
from unittest import mock

import pytest
from msgspec.structs import replace

from bodega.cluster.audit.checks import AuditReport, _Audit
from bodega.cluster.health.forks import describe_forks
from bodega.cluster.health.status import poll_cluster
from bodega.node.control import OLDEST_CONTROL_FORMAT_VERSION, SavedControlState
from bodega.node.layout import get_control_path
from bodega.node.topology_restore import list_awaited_voters, supersede_lost_topology
from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.ledger_messages import (
    AcceptUpdate,
    FeedCursor,
    GetModelVersion,
    OpenSession,
    SetTopology,
    WatchControlState,
)
from bodega.protocol.shard_messages import TagState
from bodega.protocol.topology import LEDGER_GROUP, Topology
from bodega.runtime.checked_file import write_checked_file
from bodega.runtime.disk import Disk
from bodega.runtime.environment import Runtime
from bodega.shard.feed_subscription import FeedSubscription
from bodega.simulation.deterministic.cluster import ClusterShape, SimulatedCluster
from bodega.simulation.deterministic.network import Endpoint
from bodega.transport.router import Router
from tests.simulation.scripting import ScriptedMember, get_host
from tests.simulation.test_restore import copy_servers, create_scenario_runner


@pytest.fixture
def run_with_cluster(tmp_path):
    shape = ClusterShape(node_count=5, shard_count=1, lease_seconds=30.0)
    return create_scenario_runner(SimulatedCluster(0, shape, tmp_path))


def get_registry(cluster, number):
    return cluster.servers[f"server-{number}-registry-1"]


async def fetch_topology(cluster):
    await cluster.router.refresh_topology()
    topology = (await cluster.router.call_leader(WatchControlState(-1))).topology
    cluster.router.update_topology(topology)
    return topology


async def move_groups(cluster, numbers):
    """Return once every process knows that the registries `numbers` are the only replicas."""
    topology, voters = await fetch_topology(cluster), [get_registry(cluster, n).name for n in numbers]
    retiring = {group: [n for n in names if n not in voters] for group, names in topology.replicas.items()}
    replicas = dict.fromkeys(topology.replicas, voters)
    moving = replace(topology, version=topology.version + 1, replicas=replicas, retiring_replicas=retiring)
    await cluster.router.call_leader(SetTopology(moving))
    while (await fetch_topology(cluster)).retiring_replicas:
        await asyncio.sleep(1)
    await wait_for_placement(cluster, numbers)


async def wait_for_placement(cluster, numbers):
    expected = {get_registry(cluster, number).name for number in numbers}

    def is_placed():
        running = [server for server in cluster.servers.values() if server.server]
        statuses = {s.name: get_host(s).get_status().values() for s in running if s.server.registry}
        return (
            len({server.server.context.router.topology.version for server in running}) == 1
            and {name for name in statuses if statuses[name]} == expected
            and all(s.leader and set(s.voters) == expected for name in expected for s in statuses[name])
        )

    await cluster.wait_until(is_placed, 60)


def restore_files(server, *names, loses_power=True):
    server.kill(loses_power=loses_power)
    for name in names:
        shutil.rmtree(server.directory / name)
        shutil.copytree(server.directory.with_name(f"copy-{server.name}") / name, server.directory / name)


async def train_record(cluster, text):
    await (await ScriptedMember(cluster).open_session()).train_texts([text])
    await asyncio.sleep(3)


async def look_up_record(cluster, text):
    (state,) = await ScriptedMember(cluster).look_up_texts([text])
    return state


async def copy_and_move(cluster, old_numbers, new_numbers):
    await move_groups(cluster, old_numbers)
    await train_record(cluster, "before the copy")
    copy_servers(cluster)
    await move_groups(cluster, new_numbers)
    await train_record(cluster, "after the copy")


async def list_fork_descriptions(cluster):
    await poll_cluster(cluster.router)  # Finds the connections that a power loss has broken.
    poll = await poll_cluster(cluster.router)
    return [description for description, _ in describe_forks(cluster.router.topology, poll)]


def has_leading_replica(server):
    return bool(server.server and get_host(server).get_led_terms())


@pytest.mark.parametrize(("old_numbers", "new_numbers"), [([1], [1, 2, 3]), ([1, 2, 3], [3, 4, 5])])
def test_old_images_of_all_former_voters_rejoin_without_a_fork(run_with_cluster, old_numbers, new_numbers):
    async def scenario(cluster):
        await copy_and_move(cluster, old_numbers, new_numbers)
        for number in new_numbers:
            get_registry(cluster, number).kill(loses_power=True)
        restored = [s for number in old_numbers for s in cluster.get_node_servers(f"server-{number}")]
        for server in restored:
            restore_files(server, "data", "run")
        for server in restored:
            server.start()
        await asyncio.sleep(10)
        assert not any(has_leading_replica(get_registry(cluster, number)) for number in old_numbers)
        cluster.clear_faults()
        await wait_for_placement(cluster, new_numbers)
        assert await look_up_record(cluster, "after the copy") == TagState.DONE
        assert await list_fork_descriptions(cluster) == []

    run_with_cluster(scenario)


def test_sole_voter_waits_a_limited_time_for_another_node_after_a_power_loss(run_with_cluster):
    async def scenario(cluster):
        await move_groups(cluster, [1])
        for server in cluster.servers.values():
            server.kill(loses_power=True)
        get_registry(cluster, 1).start()
        await asyncio.sleep(10)
        assert not has_leading_replica(get_registry(cluster, 1))
        (aggregator,) = cluster.get_node_servers("aggregator-1")
        aggregator.start()
        await cluster.wait_until(lambda: cluster.find_leader(LEDGER_GROUP), 10)
        aggregator.kill()
        get_registry(cluster, 1).kill()  # It keeps its mark.
        get_registry(cluster, 1).start()
        await cluster.wait_until(lambda: cluster.find_leader(LEDGER_GROUP), 5)
        get_registry(cluster, 1).kill(loses_power=True)
        get_registry(cluster, 1).start()
        await cluster.wait_until(lambda: cluster.find_leader(LEDGER_GROUP), 40)

    run_with_cluster(scenario)


@pytest.mark.parametrize("has_power_loss", [False, True])
@pytest.mark.parametrize(
    ("old_numbers", "new_numbers"),
    [([1], [1, 2]), ([1], [1, 2, 3]), ([1], [2, 3, 4]), ([1, 2, 3], [3, 4, 5])],
)
def test_fork_of_isolated_old_images_is_reported_and_moved_aside(
    run_with_cluster, old_numbers, new_numbers, has_power_loss
):
    async def scenario(cluster):
        await copy_and_move(cluster, old_numbers, new_numbers)
        old_nodes = {"aggregator-1", *(f"server-{number}" for number in old_numbers)}
        for server in cluster.servers.values():
            if server.peer.name in old_nodes:
                restore_files(server, "data", "run")
            elif has_power_loss:
                server.kill(loses_power=True)
        cluster.clear_faults()
        for node in set(cluster.nodes) - old_nodes:
            cluster.network.blocked_links |= {
                link for old in old_nodes for link in [(old, node), (node, old)]
            }
        await asyncio.sleep(10)
        assert "ledger has two histories" in "".join(await list_fork_descriptions(cluster))
        audit = asyncio.create_task(_Audit(cluster.router, report := AuditReport()).run(False))
        await cluster.wait_until(lambda: "ledger has two histories" in "".join(report.findings), 10)
        audit.cancel()
        cluster.clear_faults()
        await wait_for_placement(cluster, new_numbers)
        assert await look_up_record(cluster, "after the copy") == TagState.DONE
        (description,) = await list_fork_descriptions(cluster)
        assert description.startswith("Moved aside")
        assert list(get_registry(cluster, 1).directory.glob("data/*/groups/ledger.diverged-1/log/*.segment"))

    run_with_cluster(scenario)


@pytest.mark.parametrize("new_numbers", [[1, 2, 4], [3, 4, 5]])
@pytest.mark.parametrize("names", [["data"], ["data", "run"]])
def test_every_process_follows_a_ledger_that_was_restored_on_all_servers(
    run_with_cluster, new_numbers, names
):
    async def scenario(cluster):
        await copy_and_move(cluster, [1, 2, 3], new_numbers)
        for node in cluster.nodes:  # The aggregator keeps running.
            for server in cluster.get_node_servers(node):
                restore_files(server, *names)
        cluster.clear_faults()
        await wait_for_placement(cluster, [1, 2, 3])
        assert await look_up_record(cluster, "before the copy") == TagState.DONE
        assert await look_up_record(cluster, "after the copy") != TagState.DONE
        await move_groups(cluster, [2, 3, 4])

    run_with_cluster(scenario)


def test_lost_topology_stays_while_its_voters_are_silent_unless_they_are_ignored(run_with_cluster):
    async def scenario(cluster):
        await copy_and_move(cluster, [1, 2, 3], [3, 4, 5])
        router, lost = cluster.router, cluster.router.topology
        for server in cluster.servers.values():
            server.kill(loses_power=True)
        for node in cluster.nodes[:3]:
            for server in cluster.get_node_servers(node):
                restore_files(server, "data", "run")
                server.start()
        await wait_for_placement(cluster, [1, 2, 3])
        (aggregator,) = cluster.get_node_servers("aggregator-1")
        aggregator.start()
        await asyncio.sleep(30)
        assert aggregator.server.context.router.topology == lost
        leader = cluster.find_leader(LEDGER_GROUP).name
        await poll_cluster(router)
        voters = await list_awaited_voters(router, leader, lost)
        assert sorted(voters) == [get_registry(cluster, number).name for number in (4, 5)]
        assert await supersede_lost_topology(router, leader, lost, voters) == []
        await cluster.wait_until(lambda: aggregator.server.context.router.topology.version > lost.version, 1)
        await wait_for_placement(cluster, [1, 2, 3])

    run_with_cluster(scenario)


def test_old_image_rejoins_although_every_process_that_it_knows_is_gone(run_with_cluster):
    async def scenario(cluster):
        await copy_and_move(cluster, [1, 2, 3], [1, 4, 5])
        topology = cluster.router.topology
        old_topology = Topology(
            topology.version - 1,
            {name: p for name, p in topology.processes.items() if p.node in cluster.nodes[:3]},
            {
                group: [get_registry(cluster, number).name for number in (1, 2, 3)]
                for group in topology.replicas
            },
        )
        for server in cluster.get_node_servers("server-2") + cluster.get_node_servers("server-3"):
            server.kill(loses_power=True)
        for server in cluster.get_node_servers("server-1"):
            restore_files(server, "data")
            path = get_control_path(server.directory, server.name)
            write_checked_file(
                Disk(),
                path,
                SavedControlState(old_topology, [], cluster.credentials.manifest.run_id),
                OLDEST_CONTROL_FORMAT_VERSION,
            )
            server.start()
        await asyncio.sleep(0.1)
        await wait_for_placement(cluster, [1, 4, 5])

    run_with_cluster(scenario)


def test_intact_stores_delete_nothing_on_the_word_of_a_forked_ledger(run_with_cluster):
    async def scenario(cluster):
        await move_groups(cluster, [1])
        member = await ScriptedMember(cluster).open_session()
        async with member.keep_renewing():
            copy_servers(cluster)
            await move_groups(cluster, [1, 2, 3])
            cluster.get_node_servers("aggregator-1")[0].kill()
            await member.train_texts(["pending"])
        for server in cluster.servers.values():
            server.kill(loses_power=True)
        for server in cluster.get_node_servers("server-1"):
            restore_files(server, "data", "run")
            server.start()
        await asyncio.sleep(80)  # The session expires on the old branch.
        for node in cluster.nodes:
            cluster.servers[f"{node}-store"].start()
        await asyncio.sleep(20)
        cluster.clear_faults()
        await wait_for_placement(cluster, [1, 2, 3])
        assert (await cluster.router.call_leader(GetModelVersion(1, 30.0))).last_update_number == 1

    run_with_cluster(scenario)


def test_forked_ledger_gives_no_verdict_on_a_shard_of_the_later_history(run_with_cluster):
    async def scenario(cluster):
        await copy_and_move(cluster, [1], [1, 2, 3])
        later_server = get_registry(cluster, 2).server
        mark = get_host(get_registry(cluster, 2)).get_state_machine(LEDGER_GROUP)._state.live.get_mark()
        for server in cluster.servers.values():
            server.kill(loses_power=True)
        restore_files(stale := get_registry(cluster, 1), "data", "run")
        stale.start()
        await asyncio.sleep(45)
        endpoint = Endpoint(cluster.network, cluster.loop, get_registry(cluster, 2).peer)
        router = Router(Runtime(endpoint, Disk(), cluster.random), cluster.router.topology)
        await router.call_leader(GetModelVersion())  # The poll has no time to find the leader.
        feed = mock.Mock(shard=0, get_cursor=lambda: FeedCursor(0, 0, 0, mark))
        subscription = FeedSubscription(dataclasses.replace(later_server.context, router=router), lambda: 1)
        with subscription.subscribe_feed(feed):
            await subscription._read_events(0.0)
        await router.close()
        assert has_leading_replica(stale)
        feed.record_refusal.assert_not_called()
        feed.add_batch.assert_not_called()

    run_with_cluster(scenario)


def test_forked_ledger_awaits_the_voters_that_have_not_opened_their_logs(run_with_cluster):
    async def scenario(cluster):
        await copy_and_move(cluster, [1], [1, 2, 3])
        for server in cluster.servers.values():
            server.kill(loses_power=True)
        stale, *intact = (get_registry(cluster, number) for number in (1, 2, 3))
        restore_files(stale, "data", "run")
        stale.start()
        await asyncio.sleep(45)
        for server in intact:
            server.start()
            server.disk.sync_seconds = 5.0
        await asyncio.sleep(1)
        await poll_cluster(cluster.router)
        assert {server.name for server in intact} <= (await poll_cluster(cluster.router)).statuses.keys()
        voters = await list_awaited_voters(cluster.router, stale.name, cluster.router.topology)
        assert sorted(voters) == [server.name for server in intact]

    run_with_cluster(scenario)


def test_sole_voter_that_returns_to_an_earlier_machine_asks_its_witnesses(run_with_cluster):
    async def scenario(cluster):
        await move_groups(cluster, [1])
        server, marks = get_registry(cluster, 1), {}
        for group in cluster.router.topology.replicas:
            marks[group] = copy.deepcopy(get_host(server)._get_replica(group).core._mark)
        copy_servers(cluster)
        await move_groups(cluster, [1, 2, 3])
        await train_record(cluster, "after the copy")
        for group, mark in marks.items():
            get_host(server)._get_replica(group)._marks.save_mark(mark)
        server.kill()
        restore_files(server, "data", "run")
        others = [other for other in cluster.servers.values() if other is not server]
        for is_paused in (True, False):  # The witnesses answer after a second.
            for other in others:
                other.set_paused(is_paused)
            server.start()
            await asyncio.sleep(1)
        await wait_for_placement(cluster, [1, 2, 3])
        assert await list_fork_descriptions(cluster) == []

    run_with_cluster(scenario)


@pytest.mark.parametrize("removed_nodes", [[], ["server-1", "server-2"]])
def test_old_voters_accept_nothing_once_they_reach_a_later_topology(run_with_cluster, removed_nodes):
    async def scenario(cluster):
        await copy_and_move(cluster, [1, 2, 3], [3, 4, 5])
        topology = cluster.router.topology
        processes = {name: p for name, p in topology.processes.items() if p.node not in removed_nodes}
        later = replace(
            topology, version=topology.version + 1, processes=processes, removed_nodes=removed_nodes
        )
        await cluster.router.call_leader(SetTopology(later))
        await asyncio.sleep(3)
        for server in cluster.servers.values():
            server.kill(loses_power=True)
        for node in cluster.nodes[:3]:
            for server in cluster.get_node_servers(node):
                restore_files(server, "data", "run")
                server.start()
        await wait_for_placement(cluster, [1, 2, 3])
        cluster.get_node_servers("aggregator-1")[0].start()
        await asyncio.sleep(15)
        server = cluster.find_leader(LEDGER_GROUP)  # Removed voters refuse each other, and elect nobody.
        leader = server and get_host(server).get_state_machine(LEDGER_GROUP)._leader
        for handler in map(leader._handlers.get, (OpenSession, AcceptUpdate)) if leader else ():
            request = mock.Mock(marks=[], test_tag=cluster.credentials.manifest.tags.test_tag)
            with pytest.raises(RequestRefusedError, match="lacks topology version"):
                await handler(mock.Mock(), request)
        cluster.clear_faults()
        await asyncio.sleep(30)
        assert await look_up_record(cluster, "after the copy") == TagState.DONE

    run_with_cluster(scenario)


def test_old_voters_whose_machines_did_not_reboot_wait_for_the_later_voters(run_with_cluster):
    async def scenario(cluster):
        await copy_and_move(cluster, [1, 2, 3], [3, 4, 5])
        for server in cluster.servers.values():
            server.kill()
        for node in cluster.nodes[:3]:
            for server in cluster.get_node_servers(node):
                restore_files(server, "data", "run", loses_power=False)
                server.start()
        await asyncio.sleep(40)
        await poll_cluster(cluster.router)
        assert len((await poll_cluster(cluster.router)).list_rolled_back_replicas()) == 6
        cluster.clear_faults()
        await wait_for_placement(cluster, [3, 4, 5])
        assert await look_up_record(cluster, "after the copy") == TagState.DONE
        assert await list_fork_descriptions(cluster) == []

    run_with_cluster(scenario)
