"""A follower whose disk cannot hold both a snapshot and its own state."""

import pytest

from tests.raft.host_cluster import HostCluster
from tests.raft.test_host import run_async
from tests.raft.test_snapshots import leave_replica_behind
from tests.waiting import wait_until


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K413: it gives up its data and awaits the peer"
)
@run_async
async def test_follower_keeps_its_data_while_another_voter_is_down(tmp_path):
    async with HostCluster(tmp_path, checkpoint_bytes=3000, follower_retention_ticks=1) as cluster:
        await leave_replica_behind(cluster)
        await cluster.stop_host("a" if await cluster.wait_for_leader() == "b" else "b")
        cluster.start_host("c", is_reboot=False)
        cluster.disks["c"].free_bytes = 22_000  # The snapshot has about 25,600 bytes.
        await wait_until(lambda: cluster.get_status("c").error or cluster.get_status("c").damage_count)
        assert cluster.get_status("c").damage_count == 0
