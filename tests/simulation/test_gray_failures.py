"""Six servers in three zones, with members 80 ms away: no fault may stall a claim or an update for 3 s."""

import asyncio
import collections
import contextlib
import itertools

import pytest

from bodega.client.fake_trainer import compute_fake_delta
from bodega.client.session import Session
from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.health_messages import Ping
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.process_messages import GetProcessStatus, RequestCredit
from bodega.protocol.records.tags import compute_shards
from bodega.protocol.stores.store_messages import ReadChunk
from bodega.protocol.tensors import encode_update
from bodega.protocol.topology import LEDGER_GROUP
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.processes import compute_simulated_tags
from bodega.simulation.deterministic.runner import run_scenario
from bodega.store import blob_format
from tests.simulation.scripting import (
    SHARD_GROUP,
    ScriptedMember,
    count_lost_leases,
    create_texts,
    get_host,
    isolate_node,
    start_client,
    start_servers,
)
from tests.simulation.test_gateway_scenarios import use_gateway

SHAPE = ClusterShape(node_count=6, shard_count=3, zone_count=3, lease_seconds=30.0, settings={})
SEED = 0


def check_scenario(scenario, seed=SEED):
    async def run_in_cluster(cluster):
        await start_servers(cluster)
        replicas = cluster.router.topology.replicas
        await cluster.wait_until(
            lambda: all(
                cluster.find_leader(g) is cluster.servers[voters[0]] for g, voters in replicas.items()
            )
        )
        cluster.network.conditions.member_delay_seconds = 0.04
        await scenario(cluster)

    failures = run_scenario(run_in_cluster, seed, SHAPE).failures
    assert not failures, failures[0]


class Load:
    """One member at each gateway claims a record and submits it, again and again."""

    def __init__(self, cluster):
        self.longest_seconds = collections.Counter()  # By the kind of call.
        self.members = [ScriptedMember(cluster) for _ in cluster.nodes]
        self._cluster = cluster
        self._is_running = True

    async def __aenter__(self):
        for member, node in zip(self.members, self._cluster.nodes, strict=True):
            use_gateway(member, node)
        self._training = asyncio.gather(*map(self._train_records, self.members))
        await asyncio.sleep(1.5)
        self.longest_seconds.clear()
        return self

    async def __aexit__(self, *_):
        self._is_running = False
        await self._training
        assert await count_lost_leases(self._cluster) == 0

    async def _time_call(self, kind, call):
        start_time = self._cluster.scheduler.now
        result = await call
        self.longest_seconds |= {kind: self._cluster.scheduler.now - start_time}
        return result

    async def _train_records(self, member):
        cluster = self._cluster
        test_tag = cluster.credentials.manifest.tags.test_tag
        async with Session(member.router, test_tag, is_waiting=lambda: True) as session:
            for number in itertools.takewhile(lambda _: self._is_running, itertools.count()):
                update_id = f"{member.name}-{number}"
                tags = compute_simulated_tags(texts := [update_id])
                shard = int(compute_shards(tags, SHAPE.shard_count)[0])
                outcome = await self._time_call("claim", session.claim(shard, tags))
                cluster.recording.trained_texts[update_id] = texts
                delta = compute_fake_delta(cluster.credentials.fake_trainer_seed, texts)
                submission = session.submit(
                    update_id, 0, {shard: outcome.offsets}, encode_update(delta, b"salt")
                )
                assert (await self._time_call("update", submission)).accepted
                await asyncio.sleep(cluster.random.uniform(0, 0.6))
        await member.router.close()


def list_zone_nodes(cluster, node):
    return cluster.nodes[cluster.nodes.index(node) % SHAPE.zone_count :: SHAPE.zone_count]


def get_next_node(cluster, node):
    """It is in another zone."""
    return cluster.nodes[cluster.nodes.index(node) - 1]


def list_leader_nodes(cluster):
    return [cluster.find_leader(group).peer.name for group in cluster.router.topology.replicas]


def list_terms(cluster):
    groups = cluster.router.topology.replicas
    return [get_host(cluster.find_leader(group)).get_led_terms()[group] for group in groups]


def list_defective_nodes(cluster):
    servers = (server for server in cluster.servers.values() if server.server)
    return sorted({s.peer.name for s in servers if s.server.context.router.health.own_report.defects})


def slow_down_disk(cluster, node, sync_seconds=0.45):
    for server in cluster.get_node_servers(node):
        server.disk.sync_seconds = sync_seconds


def lose_packets(cluster, node):
    cluster.network.packet_loss[node] = 0.25


def cut_two_zones(cluster, node):
    zones = list_zone_nodes(cluster, node), list_zone_nodes(cluster, get_next_node(cluster, node))
    cluster.network.blocked_links |= {*itertools.product(*zones), *itertools.product(*zones[::-1])}


def pause_server(cluster, node):
    for server in cluster.get_node_servers(node):
        server.set_paused(True)


def pause_zone(cluster, node):
    for zone_node in list_zone_nodes(cluster, node):
        pause_server(cluster, zone_node)


def isolate_server_and_kill_gateway(cluster, node):
    isolate_node(cluster, node)
    cluster.servers[f"{get_next_node(cluster, node)}-gateway"].kill(loses_power=True)


@pytest.mark.parametrize(
    "inject_fault", [slow_down_disk, lose_packets, cut_two_zones, pause_zone, isolate_server_and_kill_gateway]
)
def test_no_claim_or_update_waits_three_seconds(inject_fault):
    async def scenario(cluster):
        async with Load(cluster) as load:
            node = cluster.find_leader(LEDGER_GROUP).peer.name
            inject_fault(cluster, node)
            await asyncio.sleep(6)
            if inject_fault in (slow_down_disk, lose_packets):
                assert list_defective_nodes(cluster) == [node]
                assert node not in list_leader_nodes(cluster)
                assert all(member.router.health.is_suspect(f"{node}-store") for member in load.members)
            cluster.clear_faults()
            await asyncio.sleep(2)
        assert 0 < load.longest_seconds["claim"] < 3
        assert 0 < load.longest_seconds["update"] < 3

    check_scenario(scenario)


def test_packet_loss_stays_within_the_limits_with_another_seed(monkeypatch):
    monkeypatch.setattr(check_scenario, "__defaults__", (18,))
    test_no_claim_or_update_waits_three_seconds(lose_packets)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K925: retransmissions have no bound")
def test_heavy_packet_loss_delays_no_update_for_three_seconds():
    """With half of the packets lost, most seeds show the delay that is rare with a quarter."""

    async def scenario(cluster):
        async with Load(cluster) as load:
            cluster.network.packet_loss[cluster.find_leader(LEDGER_GROUP).peer.name] = 0.5
            await asyncio.sleep(6)
            cluster.clear_faults()
            await asyncio.sleep(2)
        durations.append(load.longest_seconds["update"])

    durations = []
    for seed in range(12):
        check_scenario(scenario, seed)
        assert durations[seed] < 3


@pytest.mark.parametrize("inject_fault", [pause_server, pause_zone, None])
def test_session_opens_within_two_seconds_through_any_working_gateway(inject_fault):
    async def scenario(cluster):
        first_node = get_next_node(cluster, cluster.find_leader(LEDGER_GROUP).peer.name)
        members = [ScriptedMember(cluster) for _ in range(8)]
        if inject_fault is not None:
            inject_fault(cluster, first_node)
        else:
            blocked_nodes = set(cluster.nodes) - {get_next_node(cluster, first_node)}
            cluster.network.blocked_links |= {(m.name, node) for m in members for node in blocked_nodes}
        for member in members:
            use_gateway(member, first_node)
        await asyncio.wait_for(asyncio.gather(*(member.open_session() for member in members)), 2)

    check_scenario(scenario)


@pytest.mark.parametrize("seed", range(10))
def test_load_on_all_servers_and_a_slow_member_link_make_nobody_suspect(seed):
    async def scenario(cluster):
        async with Load(cluster) as load:
            terms = list_terms(cluster)
            cluster.network.conditions.member_delay_seconds = 0.8
            for node in cluster.nodes:
                slow_down_disk(cluster, node, sync_seconds=0.26)
            for server in cluster.servers.values():
                server.endpoint.loop.callback_seconds = 0.002
            for _ in range(16):
                await asyncio.sleep(0.5)
                assert list_defective_nodes(cluster) == []
                assert [m.router.gateways.current.process.node for m in load.members] == cluster.nodes
                assert not any(m.router.health.is_suspect(n) for m in load.members for n in cluster.servers)
            assert list_terms(cluster) == terms
            cluster.clear_faults()

    check_scenario(scenario, seed)


def test_retransmission_metric_returns_to_zero_after_its_window():
    async def scenario(cluster):
        async def get_fraction():
            status = await cluster.router.call_process(server.name, GetProcessStatus())
            return status.metrics["tcp_retransmitted_fraction"]

        server = cluster.find_leader(LEDGER_GROUP)
        cluster.network.packet_loss[server.peer.name] = 0.2
        await asyncio.sleep(20)
        cluster.network.packet_loss.clear()
        assert await get_fraction() > 0.05
        await asyncio.sleep(13)
        assert await get_fraction() == 0

    check_scenario(scenario)


def test_disk_that_is_slow_again_and_again_loses_its_leaderships_once():
    async def scenario(cluster):
        node = cluster.find_leader(LEDGER_GROUP).peer.name
        slow_down_disk(cluster, node)
        await asyncio.sleep(6)
        terms = list_terms(cluster)
        for sync_seconds in (0.0, 0.45, 0.0):
            slow_down_disk(cluster, node, sync_seconds)
            await asyncio.sleep(6)
            assert node not in list_leader_nodes(cluster)
            assert list_terms(cluster) == terms
        await cluster.wait_until(
            lambda: cluster.find_leader(LEDGER_GROUP) in cluster.get_node_servers(node), 30
        )

    check_scenario(scenario)


def test_successors_are_warm_and_groups_return_one_at_a_time_with_loaded_filters():
    async def scenario(cluster):
        await start_servers(cluster)
        replicas = cluster.router.topology.replicas
        server = cluster.servers[replicas[SHARD_GROUP][0]]
        groups = [
            group for group, voters in replicas.items() if voters[0] == server.name and group != LEDGER_GROUP
        ]
        client = start_client(
            cluster, create_texts("record", 600), records_per_update=25, delay_seconds_per_record=0.01
        )
        await cluster.wait_until(lambda: client.has_settled)
        for group in groups:  # The successor is not deferred: it has every committed entry without a wait.
            leader, successor = (
                get_host(cluster.servers[name])._get_replica(group).core for name in replicas[group][:2]
            )
            assert successor.log.last_index >= leader.commit_index
        for group in groups:
            for name in replicas[group][:2]:
                shard = get_host(cluster.servers[name]).get_state_machine(group)
                await cluster.wait_until(lambda shard=shard: shard.get_metrics()["done_index_run_count"], 1)
                assert shard.get_metrics()["done_index_filter_bytes"] > 0
        await asyncio.sleep(1)  # The third voter is deferred, and gets the last entries up to 0.5 s late.
        for group in groups:
            shards = [get_host(cluster.servers[name]).get_state_machine(group) for name in replicas[group]]
            metrics = [shard.get_metrics() for shard in shards]
            assert all(values["done_index_run_count"] for values in metrics)
            assert [values["done_index_filter_bytes"] > 0 for values in metrics] == [True, True, False]
        server.kill()
        await asyncio.sleep(2)
        server.start()
        return_times, filter_bytes = {}, {}
        while len(return_times) < len(groups):
            await asyncio.sleep(0.02)
            for group in set(groups) - set(return_times):
                if cluster.find_leader(group) is server:
                    return_times[group] = cluster.scheduler.now
                elif shard := get_host(server).get_state_machine(group):
                    filter_bytes[group] = shard.get_metrics()["done_index_filter_bytes"]
        first_time, second_time = sorted(return_times.values())
        assert second_time - first_time > 0.2
        assert all(filter_bytes[group] for group in groups)

    assert run_scenario(scenario, SEED, ClusterShape(shard_count=6)).failures == []


@pytest.mark.parametrize(("queue_seconds", "expected_count"), [(0.0, 2), (0.9, 1)])
def test_bulk_connection_is_opened_only_while_handshakes_do_not_queue(queue_seconds, expected_count):
    async def scenario(cluster):
        await start_servers(cluster)
        member, handshakes = ScriptedMember(cluster), []
        connect = member.router.runtime.network.connect

        async def connect_after_queue(process, start_handshake):
            handshakes.append(channel := start_handshake())
            await asyncio.sleep(queue_seconds)
            await connect(process, lambda: channel)

        member.router.runtime.network.connect = connect_after_queue
        await member.open_session()
        await member.train_texts(["small requests"])
        assert len(handshakes) == 1
        await member.register_texts(create_texts("large request", 5000))
        assert len(handshakes) == expected_count

    assert run_scenario(scenario, SEED, ClusterShape(shard_count=1, settings={})).failures == []


def test_failover_needs_no_handshake_and_the_steady_state_no_ping():
    async def scenario(cluster):
        member, pings = await ScriptedMember(cluster).open_session(), []
        gateways = member.router.gateways
        await cluster.wait_until(lambda: sum(link.is_connected for link in gateways.links) == 3, 16)
        await asyncio.sleep(0.5)
        cluster.network.filter_frame = lambda source, destination, frame: (
            b"Ping" not in frame or not pings.append((source, destination))
        )
        async with member.keep_renewing():
            await asyncio.sleep(16)
        # Every 10 s, each store checks its own node's gateway, and the aggregator two gateways.
        assert [source for source, destination in set(pings) if source != destination] == 2 * ["aggregator-1"]
        assert max(collections.Counter(pings).values()) <= 2
        cluster.clear_faults()
        member.router.runtime.network.connect = lambda *_: asyncio.Future()
        first_process = gateways.current.process
        cluster.servers[first_process.name].kill()
        await asyncio.wait_for(member.train_texts(["record"]), 1)
        assert gateways.current.process.zone != first_process.zone

    check_scenario(scenario)


@pytest.mark.parametrize(("read_seconds", "is_defective"), [(3600.0, True), (1.5, False)])
def test_store_whose_reads_hang_reports_a_defect(monkeypatch, read_seconds, is_defective):
    async def scenario(cluster):
        model = await cluster.router.call_leader(GetModelVersion(wait_seconds=30.0))
        [location] = model.weight_locations
        server = cluster.servers[store := location.receipt_stores[0]]
        loop = server.endpoint.loop
        run_in_executor = loop.run_in_executor

        def delay_reads(executor, function, *arguments):
            if function is not blob_format.read_chunk:
                return run_in_executor(executor, function, *arguments)
            return loop.create_task(asyncio.sleep(read_seconds, function(*arguments)))

        monkeypatch.setattr(loop, "run_in_executor", delay_reads)
        with contextlib.suppress(OutcomeUnknownError):
            for _ in range(6):
                await cluster.router.call_process(store, ReadChunk(*location.key, 0))
        assert list_defective_nodes(cluster) == [server.peer.name] * is_defective

    check_scenario(scenario)


@pytest.mark.parametrize("are_all_disks_slow", [False, True])
def test_queued_call_leaves_a_hung_disk_unless_all_disks_are_as_slow(are_all_disks_slow):
    """The calls of an operator and of a store start after the report, and no store recovers during them."""

    async def request_credit(router, store):
        await router.call_process(store, Ping())
        await asyncio.sleep(5)
        call = router.start_call(store, RequestCredit(2**20), 3.0)
        await asyncio.wait([call], timeout=30)
        has_timed_out.append(not call.cancel() and isinstance(call.exception(), OutcomeUnknownError))

    async def scenario(cluster):
        stores = cluster.router.topology.active_stores
        rpc_server, peer = cluster.servers[stores[0]].server.rpc_server, cluster.servers[stores[1]]
        for name in stores if are_all_disks_slow else stores[:1]:
            cluster.servers[name].disk.sync_seconds = 60.0
        for pool in (rpc_server.credits, rpc_server.node_credits):
            pool.buffer.add_running_item(object(), pool.buffer.capacity)
        peer_task = peer.endpoint.loop.create_task(request_credit(peer.server.context.router, stores[0]))
        await request_credit(cluster.router, stores[0])
        await cluster.wait_until(peer_task.done)

    has_timed_out = []
    check_scenario(scenario)
    assert has_timed_out == [not are_all_disks_slow] * 2
