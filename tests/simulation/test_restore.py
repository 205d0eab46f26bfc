"""Every server is restored from a copy, which the promises do not cover. Nobody may miss that."""

import asyncio
import shutil

import pytest

from bodega.client.connection.history import HistoryVerifier
from bodega.protocol.errors import HistoryLostError, OutcomeUnknownError
from bodega.protocol.ledger_messages import ListUpdates, RevokeMember
from bodega.protocol.shard_messages import LookUpTags, TagState
from bodega.protocol.topology import LEDGER_GROUP
from bodega.simulation.deterministic.cluster import ClusterShape, SimulatedCluster
from tests.simulation.scripting import (
    SHARD_GROUP,
    ScriptedMember,
    create_texts,
    fail_over,
    get_host,
    start_client,
    start_servers,
)


@pytest.fixture
def run_with_cluster(tmp_path):
    shape = ClusterShape(shard_count=1, lease_seconds=30.0)
    return create_scenario_runner(SimulatedCluster(0, shape, tmp_path))


def create_scenario_runner(cluster):
    async def run_scenario(scenario):
        try:
            async with asyncio.timeout(600):
                await start_servers(cluster)
                await scenario(cluster)
        finally:
            await cluster.shut_down()

    def run_to_completion(scenario):
        cluster.scheduler.run_until_done(task := cluster.loop.create_task(run_scenario(scenario)))
        task.result()

    return run_to_completion


def copy_servers(cluster):
    for server in cluster.servers.values():
        server.disk.copy_after_crash(
            server.directory, server.directory.with_name(f"copy-{server.name}"), None
        )


async def restore_servers(cluster, pattern="data"):
    """Replace the directories that match `pattern` in each node's directory with their copies."""
    for server in cluster.servers.values():
        server.kill(loses_power=True)
        for path in list(server.directory.glob(pattern)):
            shutil.rmtree(path)
            copy_directory = server.directory.with_name(f"copy-{server.name}")
            shutil.copytree(copy_directory / path.relative_to(server.directory), path)
    await start_servers(cluster)


def get_shard_metrics(cluster):
    return get_host(cluster.find_leader(SHARD_GROUP)).get_state_machine(SHARD_GROUP).get_metrics()


@pytest.mark.parametrize("restarts_after_copy", [False, True])
def test_running_member_reports_a_restore_and_then_trains_the_lost_records(
    run_with_cluster, restarts_after_copy
):
    async def scenario(cluster):
        texts = create_texts("record", 300)
        client = start_client(cluster, texts, records_per_update=10, delay_seconds_per_record=0.1)
        await asyncio.sleep(5)
        copy_servers(cluster)
        if restarts_after_copy:
            await restore_servers(cluster)
        await asyncio.sleep(10)
        await restore_servers(cluster)
        await cluster.wait_until(lambda: client.has_settled)
        assert isinstance(client.main_task.exception(), HistoryLostError)

        client.kill()
        client.start()
        await cluster.wait_until(lambda: client.has_settled)
        client.main_task.result()
        updates = await cluster.router.call_leader(ListUpdates(0))
        metrics = get_shard_metrics(cluster)
        assert sum(update.record_count for update in updates) == metrics["done_tag_count"] == len(texts)
        assert metrics["lost_tag_count"] == 0

    run_with_cluster(scenario)


def test_stored_marks_outlive_elections_and_power_loss_but_not_a_restore(run_with_cluster):
    async def scenario(cluster):
        member = await ScriptedMember(cluster).open_session()
        history = HistoryVerifier(member.router)
        await history.verify_marks()
        marks_before_copy = history.get_marks()
        await fail_over(cluster)
        copy_servers(cluster)
        await member.train_texts(["lost"])
        await history.verify_marks()
        marks_after_copy = history.get_marks()
        for server in cluster.servers.values():
            server.kill(loses_power=True)
        await start_servers(cluster)
        assert await HistoryVerifier(member.router).adopt_marks(marks_after_copy)

        await restore_servers(cluster)
        await member.open_session()
        await asyncio.sleep(20)  # The restored log grows past the index of the lost mark.
        assert await HistoryVerifier(member.router).adopt_marks(marks_before_copy)
        assert not await HistoryVerifier(member.router).adopt_marks(marks_after_copy)

    run_with_cluster(scenario)


@pytest.mark.parametrize(
    ("older_group", "metric_name"), [(LEDGER_GROUP, "is_ahead_of_ledger"), (SHARD_GROUP, "is_behind_ledger")]
)
def test_shard_refuses_to_serve_with_a_ledger_from_another_time(run_with_cluster, older_group, metric_name):
    async def scenario(cluster):
        member = await ScriptedMember(cluster).open_session()
        copy_servers(cluster)
        await member.train_texts(["record"])
        await asyncio.sleep(3)
        assert await member.look_up_texts(["record"]) == {TagState.DONE}
        await restore_servers(cluster, f"data/*/groups/{older_group}")
        for _ in range(3):  # The ledger's position passes the shard's.
            await ScriptedMember(cluster).open_session()
        await fail_over(cluster, SHARD_GROUP)
        await asyncio.sleep(15)
        assert get_shard_metrics(cluster)[metric_name]
        with pytest.raises(OutcomeUnknownError, match="hold data from different times"):
            await member.router.call_leader(LookUpTags(0, b""), 3.0)

    run_with_cluster(scenario)


def test_process_that_runs_through_a_restore_gets_and_keeps_every_revocation(run_with_cluster):
    async def scenario(cluster):
        aggregator = cluster.servers.pop(cluster.get_node_servers("aggregator-1")[0].name)
        copy_servers(cluster)
        await cluster.router.call_leader(RevokeMember(7))
        await asyncio.sleep(1)
        await restore_servers(cluster)
        cluster.servers[aggregator.name] = aggregator
        await cluster.router.call_leader(RevokeMember(8))
        await asyncio.sleep(10)
        assert aggregator.server.rpc_server.revoked_members == {7, 8}
        for server in cluster.servers.values():
            server.kill(loses_power=True)
        await start_servers(cluster)
        assert all(server.server.rpc_server.revoked_members == {7, 8} for server in cluster.servers.values())

    run_with_cluster(scenario)


@pytest.mark.parametrize("name", ["server-1-store", "server-1-registry-1"])
def test_process_starts_after_losing_the_top_level_files_of_its_directory(run_with_cluster, name):
    async def scenario(cluster):
        server = cluster.servers[name]
        server.kill(loses_power=True)
        for path in [path for path in server.data_directory.iterdir() if path.is_file()]:
            path.unlink()
        server.start()
        await cluster.wait_until(lambda: server.server and server.server.rpc_server.listening.is_set(), 10)

    run_with_cluster(scenario)
