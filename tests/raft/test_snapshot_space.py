"""A follower whose disk cannot hold both a snapshot and its own state."""

from tests.raft.host_cluster import GROUP, HostCluster
from tests.raft.test_host import run_async
from tests.raft.test_snapshots import leave_replica_behind
from tests.waiting import wait_until


@run_async
async def test_follower_keeps_its_data_while_another_voter_is_down(tmp_path):
    async with HostCluster(tmp_path, checkpoint_bytes=3000, follower_retention_ticks=1) as cluster:
        await leave_replica_behind(cluster)
        leader = await cluster.wait_for_leader()
        await cluster.stop_host("a" if leader == "b" else "b")
        await wait_until(lambda: cluster.get_status(leader).role != "leader")
        cluster.start_host("c", is_reboot=False)
        cluster.disks["c"].free_bytes = 22_000  # The snapshot has about 25,600 bytes.
        await wait_until(lambda: "does not fit" in (cluster.get_status("c").error or ""))
        applied_index = cluster.get_status(leader).applied_index
        cluster.disks["c"].free_bytes = 2**30
        await wait_until(lambda: cluster.get_status("c").applied_index > applied_index)
        assert cluster.get_status("c").damage_count == 0


@run_async
async def test_follower_keeps_its_data_if_a_voter_has_failed_in_the_leaders_term(tmp_path):
    async with HostCluster(tmp_path, "abcde", checkpoint_bytes=3000, follower_retention_ticks=1) as cluster:
        await leave_replica_behind(cluster)
        leader = await cluster.wait_for_leader()
        await cluster.stop_host(failed_name := "d" if leader == "e" else "e")
        core = cluster.hosts[leader]._get_replica(GROUP).core
        await wait_until(
            lambda: core.leader.followers[failed_name].silent_ticks > core.max_heartbeat_gap_ticks
        )
        cluster.start_host("c", is_reboot=False)
        cluster.disks["c"].free_bytes = 22_000
        await wait_until(lambda: "does not fit" in (cluster.get_status("c").error or ""))
        assert cluster.get_status("c").damage_count == 0
