"""Read errors in request handlers, and disks that fail as a whole."""

import asyncio
import contextlib
import errno
import itertools
import shutil
from unittest import mock

import pytest

from bodega.cluster.planning.plan import OPERATOR
from bodega.node.status_poll import StatusPoll
from bodega.protocol.errors import CorruptionError, RetryableError
from bodega.protocol.ledger_messages import GetModelVersion, ListUpdates
from bodega.protocol.process_messages import GetStateDigest
from bodega.protocol.shard_messages import CountDoneTags, LookUpTags
from bodega.protocol.topology import LEDGER_GROUP
from bodega.raft.driver.runner import _SnapshotReadyError
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.processes import compute_simulated_tags
from bodega.simulation.deterministic.runner import run_scenario
from tests.simulation.scripting import (
    SHARD_GROUP,
    ScriptedMember,
    get_host,
    get_replicas,
    start_load,
    start_servers,
)
from tests.simulation.test_consensus_scenarios import check_scenario


def test_unreadable_sector_in_a_lookup_starts_a_repair():
    async def run_faults(cluster):
        await asyncio.sleep(2)
        host = get_host(cluster.find_leader(SHARD_GROUP))
        index = host.get_state_machine(SHARD_GROUP)._storage.done
        index.lookup_values = mock.AsyncMock(side_effect=OSError(errno.EIO, "injected"))
        member = await ScriptedMember(cluster).open_session()
        await member.router.call_leader(LookUpTags(0, compute_simulated_tags(["record"]).tobytes()), 10.0)
        assert host.get_status()[SHARD_GROUP].damage_count == 1

    check_scenario(run_faults)


def test_leader_whose_state_directory_is_deleted_stops_failing_requests():
    async def run_faults(cluster):
        await start_servers(cluster)
        await asyncio.sleep(2)
        server = cluster.find_leader(SHARD_GROUP)
        server.disk.get_free_bytes = lambda directory: directory.stat() and 2**40
        shutil.rmtree(server.data_directory / "groups" / SHARD_GROUP / "state")
        member = await ScriptedMember(cluster).open_session()
        await asyncio.wait_for(member.register_texts(["record"]), 10)

    failures = run_scenario(run_faults, 0, ClusterShape(shard_count=1)).failures  # Includes logged errors.
    assert ["replica stopped: FileNotFoundError" in failure for failure in failures] == [True]


def test_unreadable_sector_in_an_audit_starts_a_repair():
    async def run_faults(cluster):
        await asyncio.sleep(2)
        host = get_host(server := cluster.find_leader(SHARD_GROUP))
        shard = host.get_state_machine(SHARD_GROUP)
        shard.compute_state_digest = mock.AsyncMock(side_effect=OSError(errno.EIO, "injected"))
        with pytest.raises(CorruptionError, match="injected"):
            await cluster.router.call_process(server.name, GetStateDigest(SHARD_GROUP))
        await cluster.wait_until(lambda: host.get_status()[SHARD_GROUP].damage_count == 1, 5)

    check_scenario(run_faults)


@pytest.mark.parametrize("step_count", range(1, 4))
@pytest.mark.parametrize(
    "call",
    [
        GetStateDigest(LEDGER_GROUP),
        GetStateDigest(SHARD_GROUP),
        CountDoneTags(0, 1, 10),
        LookUpTags(0, compute_simulated_tags(["record"]).tobytes()),
        ListUpdates(1, wait_seconds=5.0),
        GetModelVersion(9, 5.0),
    ],
    ids=lambda call: f"{type(call).__name__}-{call.group}",
)
def test_handler_that_outlives_a_snapshot_neither_crashes_nor_starts_a_repair(call, step_count):
    async def replace_state_during_call(server):
        replica = get_host(server)._get_replica(call.group)
        runner, directory = replica.runner, replica._context.directory
        directory.incoming_path.mkdir()
        await runner._export_snapshot(directory.incoming_path)
        handler = server.server.registry.get_handlers()[type(call)](OPERATOR, call)
        with contextlib.suppress(StopIteration, RetryableError):
            for step in itertools.count(1):
                future = handler.send(None)
                if step == step_count:
                    runner._end_run(_SnapshotReadyError())
                    with mock.patch.object(replica, "_install_snapshot") as install_snapshot:
                        install_snapshot.side_effect = lambda _: directory._swap_state(replica._store)
                        while replica.runner is None:
                            await asyncio.sleep(0.01)
                try:
                    await (asyncio.sleep(0) if future is None else asyncio.wait([future]))
                except asyncio.CancelledError:  # The handler's own timeout.
                    future.cancel()

    async def run_faults(cluster):
        await start_servers(cluster)
        await (await ScriptedMember(cluster).open_session()).train_texts(["record"])
        await asyncio.sleep(3)
        server = cluster.find_leader(call.group)
        task = server.endpoint.loop.create_task(replace_state_during_call(server))
        await cluster.wait_until(task.done, 10)
        task.result()
        await asyncio.sleep(1)
        assert get_host(server).get_status()[call.group].damage_count == 0

    check_scenario(run_faults)


@pytest.mark.parametrize("error", [FileNotFoundError(), CorruptionError("a run file is missing")])
def test_error_from_a_replaced_state_machine_does_not_stop_its_successor(error):
    async def run_faults(cluster):
        await start_servers(cluster)
        registry = cluster.find_leader(SHARD_GROUP).server.registry
        with (
            pytest.raises(RetryableError, match="closed its state"),
            registry._report_damage(SHARD_GROUP, object()),
        ):
            raise error

    check_scenario(run_faults)


@pytest.mark.parametrize(("error_number", "is_replaced"), [(errno.EROFS, True), (errno.ENOSPC, False)])
def test_spare_replaces_a_responding_server_whose_disk_has_failed(error_number, is_replaced):
    async def run_faults(cluster):
        await asyncio.sleep(2)
        registry = cluster.find_leader(SHARD_GROUP)
        router, names = registry.server.context.router, {registry.name, f"{registry.peer.name}-store"}
        with contextlib.ExitStack() as patches:
            for server in cluster.get_node_servers(registry.peer.name):
                error = OSError(error_number, "injected")
                patches.enter_context(
                    mock.patch.object(server.disk, "measure_sync_seconds", side_effect=error)
                )
            await asyncio.sleep(25)
            assert set(router.topology.inactive_processes) == (names if is_replaced else set())
            assert (registry.name not in router.topology.get_group_hosts(SHARD_GROUP)) == is_replaced
        await cluster.wait_until(lambda: not router.topology.inactive_processes, 15)

    check_scenario(run_faults, node_count=4, settings={"healing": {"failure_timeout_seconds": 5.0}})


def test_replica_is_reported_while_it_catches_up():
    async def run_faults(cluster):
        start_load(cluster, seconds=12)
        await asyncio.sleep(4)
        follower = get_replicas(cluster, LEDGER_GROUP)[2]

        async def is_lagging():
            poll = StatusPoll()
            await poll.ask_processes(cluster.router, cluster.router.topology.replicas[LEDGER_GROUP], 1.0)
            assert poll.is_caught_up(LEDGER_GROUP, follower.name)
            return poll.is_lagging(LEDGER_GROUP, follower.name)

        assert not await is_lagging()
        follower.endpoint.loop.thread_stall_end = cluster.scheduler.now + 6
        await asyncio.sleep(5)
        assert await is_lagging()
        await asyncio.sleep(3)
        assert not await is_lagging()

    check_scenario(run_faults)
