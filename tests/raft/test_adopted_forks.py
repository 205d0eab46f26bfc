"""At the first start after an upgrade, one replica has the log of a backup that was audited or started."""

import asyncio
import contextlib

import pytest

from bodega.raft.messages import BranchMarker, Entry, Membership, WriteBatch
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.disk import Disk
from tests.raft.host_cluster import GROUP, HostCluster
from tests.raft.scripted_group import SETTINGS
from tests.virtual_time import run_in_virtual_time

COMMAND = b"committed after the backup"
BACKUP = [WriteBatch(1, 1, [Entry(1, None, Membership(tuple("abc")))]), WriteBatch(2, 2, [Entry(2)])]
CONTINUATION = [WriteBatch(3, 3, [Entry(3), Entry(3, COMMAND)])]
AUDIT = [WriteBatch(3, 3, [Entry(3)]), WriteBatch(4, 4, [Entry(4)])]
UPGRADED_MEMBERSHIP = Membership(tuple("abc"), markers=(BranchMarker(3, 1, False),), is_upgraded=True)
TRIAL_UPGRADE = [WriteBatch(3, 3, [Entry(3, None, UPGRADED_MEMBERSHIP)], 3)]


@contextlib.asynccontextmanager
async def start_upgraded_cluster(directory, tails):
    """Each log has `BACKUP` and its item of `tails`, and is written without a run id."""
    async with HostCluster(directory, tick_seconds=0.1) as cluster:
        for name, tail in zip("abc", tails, strict=True):
            await cluster.stop_host(name)
            cluster.wipe_disk(name)
            path = directory / name / GROUP
            with contextlib.closing(ReplicaDirectory(Disk(), path).open_store(SETTINGS)) as store:
                for batch in BACKUP + tail:
                    location = store.stage_batch(batch)
                    store.write_frame()
                    store.record_frame(location)
            ReplicaDirectory(Disk(), path, "run").open_store(SETTINGS).close()
        for name in "abc":
            cluster.start_host(name)
        await asyncio.sleep(20)
        yield cluster


def has_applied_command(cluster, name):
    state_machine = cluster.hosts[name].get_state_machine(GROUP)
    return state_machine is not None and COMMAND in state_machine.commands


@pytest.mark.parametrize("tail", [AUDIT, [WriteBatch(4, 3, [Entry(4)])], TRIAL_UPGRADE])
def test_group_waits_until_the_forked_log_is_removed(tmp_path, tail):
    async def check_upgrade():
        async with start_upgraded_cluster(tmp_path, [CONTINUATION, CONTINUATION, tail]) as cluster:
            assert [cluster.get_status(name).role for name in "abc"] == ["recovering"] * 3
            assert not list(tmp_path.glob("*/*.diverged-*"))
            assert {cluster.get_status(name).forked_replicas for name in "abc"} == {("c",)}
            await cluster.stop_host("c")
            cluster.wipe_disk("c")
            cluster.start_host("c")
            await cluster.check_convergence()
            assert all(has_applied_command(cluster, name) for name in "abc")

    run_in_virtual_time(check_upgrade())


@pytest.mark.parametrize("tail_of_b", [CONTINUATION, []])
def test_log_with_another_command_in_the_same_term_does_not_recover(tmp_path, tail_of_b):
    async def check_upgrade():
        prefix = [WriteBatch(2, 3, [Entry(2, b"before the backup")] * 100)]
        tails = [
            prefix + [WriteBatch(batch.term, 103, batch.entries) for batch in tail]
            for tail in (CONTINUATION, tail_of_b, [WriteBatch(3, 3, [Entry(3), Entry(3, b"audit")])])
        ]
        async with start_upgraded_cluster(tmp_path, tails) as cluster:
            assert cluster.get_status("c").role == "recovering"
            assert "a" in cluster.get_status("c").foreign_peers

    run_in_virtual_time(check_upgrade())


@pytest.mark.parametrize(
    "tails",
    [
        pytest.param([CONTINUATION, CONTINUATION, []], id="lagging follower"),
        pytest.param([CONTINUATION, AUDIT, AUDIT], id="uncommitted tail"),
        pytest.param([CONTINUATION, AUDIT[:1], AUDIT], id="two uncommitted tails"),
        pytest.param([CONTINUATION, [WriteBatch(5, 3, CONTINUATION[0].entries)], AUDIT], id="Raft figure 8"),
    ],
)
def test_uncommitted_entries_do_not_block_the_upgrade(tmp_path, tails):
    async def check_upgrade():
        async with start_upgraded_cluster(tmp_path, tails) as cluster:
            await cluster.check_convergence()

    run_in_virtual_time(check_upgrade())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K257: only one remaining log has the entry")
@pytest.mark.parametrize("tail", [AUDIT, TRIAL_UPGRADE])
def test_forked_log_beside_a_lagging_voter_replaces_nothing(tmp_path, tail):
    async def check_upgrade():
        async with start_upgraded_cluster(tmp_path, [CONTINUATION, [], tail]) as cluster:
            assert not list(tmp_path.glob("a/*.diverged-*"))
            assert cluster.get_status("a").role == "recovering" or has_applied_command(cluster, "a")

    run_in_virtual_time(check_upgrade())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K266: truncated frames stay in the summary")
def test_truncated_entries_do_not_count_as_accepted(tmp_path):
    """A position in `accepted_positions` that a peer lacks prevents a restart without the third voter."""

    async def check_upgrade():
        async with start_upgraded_cluster(tmp_path, [CONTINUATION + AUDIT[1:], AUDIT, AUDIT]) as cluster:
            core = cluster.hosts["a"]._get_replica(GROUP).core
            assert core.accepted_positions == ((1, 1), (2, 2), (3, 3), (4, 4))

    run_in_virtual_time(check_upgrade())
