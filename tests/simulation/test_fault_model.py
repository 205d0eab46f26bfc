"""The simulators' own accounting: CPU time, and which time P4 does not count."""

import asyncio
import random
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from bodega.ledger.leader.clock import LedgerClock
from bodega.protocol.topology import ProcessRole
from bodega.raft.consensus.leader import Leader
from bodega.simulation.deterministic.cluster import SMALL_SETTINGS, ClusterShape
from bodega.simulation.deterministic.disk import DiskThrottle, FaultyDisk
from bodega.simulation.deterministic.outages import OutageDetector, record_outages
from bodega.simulation.deterministic.runner import run_scenario
from bodega.simulation.deterministic.scheduler import ProcessLoop, Scheduler
from bodega.simulation.deterministic.shared_link import SharedLink
from bodega.simulation.processes import servers
from bodega.simulation.workload import Event
from tests.simulation.scripting import ScriptedMember, create_texts, start_client, start_servers


def test_callbacks_of_one_loop_run_in_order_and_one_at_a_time():
    scheduler = Scheduler(random.Random(0))
    scheduler.callback_seconds = 1.0
    first, second = ProcessLoop(scheduler, "first"), ProcessLoop(scheduler, "second")
    calls, finished = [], first.create_future()
    for name, loop in (("a", first), ("b", first), ("c", second), ("d", first)):
        loop.call_soon(lambda name: calls.append((name, scheduler.now)), name)
    first.call_soon(finished.set_result, None)
    scheduler.run_until_done(finished)
    assert calls == [("a", 0.0), ("c", 0.0), ("b", 1.0), ("d", 2.0)]


def test_connections_share_a_link_equally():
    scheduler, end_times = Scheduler(random.Random(0)), {}
    link, finished = SharedLink(scheduler, lambda: 100.0), ProcessLoop(scheduler, "test").create_future()
    for connection, segment_count in (("long", 30), ("short", 10)):
        for _ in range(segment_count):
            link.queue_segment(connection, 100, lambda key=connection: end_times.update({key: scheduler.now}))
    link.queue_segment("long", 0, lambda: finished.set_result(None))
    scheduler.run_until_done(finished)
    assert end_times == {"short": pytest.approx(20, abs=1), "long": 40}


def test_processes_share_a_throttled_disk(tmp_path):
    scheduler, disk = Scheduler(random.Random(0)), FaultyDisk()
    disk.throttle = DiskThrottle(bytes_per_second=100, operations_per_second=0.5)
    first, second = ProcessLoop(scheduler, "first"), ProcessLoop(scheduler, "second")
    with open(tmp_path / "file", "wb") as file:
        writes = [
            first.run_in_executor(None, disk.write_at, file.fileno(), bytes(1000), 0),
            second.run_in_executor(None, disk.sync_file, file.fileno()),
        ]
        for write in writes:
            scheduler.run_until_done(write)
    assert scheduler.now == pytest.approx(10 + 2, abs=0.5)


@pytest.mark.parametrize(("failed_node_count", "is_violation"), [(1, True), (2, False)])
def test_late_takeover_during_a_tolerable_fault_violates_p4(monkeypatch, failed_node_count, is_violation):
    async def scenario(cluster):
        await start_servers(cluster)
        recorder = asyncio.create_task(record_outages(cluster))
        texts = create_texts("record", 5)
        await (await ScriptedMember(cluster).open_session()).claim_texts(texts)
        start_client(cluster, texts)
        await asyncio.sleep(1)
        with monkeypatch.context() as patch:
            take_elapsed_ms = LedgerClock.take_elapsed_ms
            patch.setattr(LedgerClock, "take_elapsed_ms", lambda *arguments: 0 * take_elapsed_ms(*arguments))
            for node in cluster.nodes[-failed_node_count:]:
                for server in cluster.get_node_servers(node):
                    server.kill()
            await asyncio.sleep(40)
        recorder.cancel()

    result = run_scenario(scenario, 0, ClusterShape(shard_count=1))
    assert [failure[:2] for failure in result.failures] == ["P4"] * is_violation


def test_restarted_server_counts_as_failed_until_it_is_seen_ready(create_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(servers, "start_process", lambda cluster, name, environment: name)
    monkeypatch.setattr(servers.os, "kill", lambda pid, signal_number: None)
    cluster = create_cluster()
    table = SimpleNamespace(set_blocked=lambda *_: None)
    processes = servers.ServerProcesses(cluster, ["server-1", "server-2", "server-3"], table, tmp_path)

    def report_ready(*nodes):
        reports = [
            SimpleNamespace(pid=name, is_ready=process.node in nodes)
            for name, process in cluster.read_topology().processes.items()
        ]
        processes.record_ready_nodes(SimpleNamespace(processes=reports))

    processes.restore_all_nodes()
    report_ready("server-2", "server-3")
    assert not processes.is_in_outage
    processes.apply_event(Event(at_seconds=0, target="server", action="pause", name="server-3"), "server-3")
    assert processes.is_in_outage
    report_ready("server-1")
    assert not processes.is_in_outage


def test_scenario_fails_if_an_expected_error_is_not_raised():
    async def expect_error(cluster):
        with pytest.raises(ValueError, match="never raised"):
            await asyncio.sleep(0)

    with pytest.raises(pytest.fail.Exception, match="DID NOT RAISE"):
        run_scenario(expect_error, 0, ClusterShape())


@pytest.mark.parametrize(("failed_indexes", "is_outage"), [((0, 1), True), ((2, 3), False)])
def test_a_learner_does_not_count_as_a_voter(failed_indexes, is_outage):
    """The topology moves the shard from its first voter to a fourth process, which has no vote yet."""

    async def scenario(cluster):
        await start_servers(cluster)
        topology = cluster.router.topology
        voters = topology.replicas["shard-0"]
        (target,) = set(topology.get_process_names(ProcessRole.REGISTRY)) - set(voters)
        names = [*voters, target]
        moved_topology = replace(topology, version=topology.version + 1, replicas={"shard-0": names[1:]})
        for index in failed_indexes:
            cluster.servers[names[index]].kill()
        survivor = next(cluster.servers[name] for name in names if cluster.servers[name].server)
        with mock.patch.object(survivor.server.context.router, "topology", moved_topology):
            assert OutageDetector(cluster).poll_outage() == is_outage
        for index in failed_indexes:
            cluster.servers[names[index]].start()

    failures = run_scenario(scenario, 0, ClusterShape(node_count=4, shard_count=1)).failures
    assert not failures, failures[0]


@pytest.mark.parametrize("is_promotion_stuck", [False, True])
def test_a_stuck_promotion_is_no_outage(monkeypatch, is_promotion_stuck):
    async def scenario(cluster):
        await start_servers(cluster)
        recorder = asyncio.create_task(record_outages(cluster))
        first_voter, second_voter, _ = cluster.router.topology.replicas["shard-0"]
        with monkeypatch.context() as patch:
            if is_promotion_stuck:
                patch.setattr(Leader, "_choose_promoted_learner", lambda _: None)
            cluster.servers[first_voter].kill()
            await asyncio.sleep(60)
            texts = create_texts("record", 5)
            await (await ScriptedMember(cluster).open_session()).claim_texts(texts)
            start_client(cluster, texts)
            await asyncio.sleep(1)
            cluster.servers[second_voter].kill()
            await asyncio.sleep(45)
        recorder.cancel()

    healing = {"failure_timeout_seconds": 2.0, "activation_delay_seconds": 1.0, "idle_poll_seconds": 1.0}
    shape = ClusterShape(node_count=4, shard_count=1, settings=SMALL_SETTINGS | {"healing": healing})
    assert [failure[:2] for failure in run_scenario(scenario, 0, shape).failures] == [
        "P4"
    ] * is_promotion_stuck
