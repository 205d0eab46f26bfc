"""The driver on real files."""

import asyncio
import errno
import functools
import shutil

import pytest

from bodega.protocol.errors import (
    CorruptionError,
    FormatVersionError,
    InputError,
    NotFoundError,
    NotLeaderError,
    OutcomeUnknownError,
    RequestRefusedError,
)
from bodega.raft.segments import FORMAT_VERSION
from bodega.raft.settings import MAX_COMMAND_BYTES
from bodega.raft.storage import bootstrap_replica
from bodega.runtime.checked_file import write_checked_file
from bodega.runtime.disk import DIRECT_BLOCK_BYTES, Disk
from tests.raft.host_cluster import GROUP, HostCluster
from tests.waiting import wait_until


def run_async(test):
    @functools.wraps(test)
    def run_test(*arguments, **keywords):
        asyncio.run(asyncio.wait_for(test(*arguments, **keywords), 120))

    return run_test


def flip_bit(path, offset):
    data = bytearray(path.read_bytes())
    is_mirrored = data[:32] == data[DIRECT_BLOCK_BYTES:][:32]  # A segment's first frame can have two copies.
    for start in (0, DIRECT_BLOCK_BYTES) if is_mirrored else (0,):
        data[start + offset] ^= 1
    path.write_bytes(data)


def list_segments(directory):
    return sorted((directory / GROUP / "log").glob("*.segment"))


@pytest.mark.parametrize("voters", ["a", "abc", "abcde"])
@run_async
async def test_commands_survive_a_restart_of_every_replica(tmp_path, voters):
    async with HostCluster(tmp_path, voters, checkpoint_bytes=3000) as cluster:
        await cluster.wait_for_leader("a")
        await cluster.commit_commands(100)
        for name in voters:
            await cluster.stop_host(name)
        for name in voters:
            cluster.start_host(name)
        await cluster.check_convergence()


@pytest.mark.parametrize("checkpoint_bytes", [3000, 1 << 30])
@pytest.mark.parametrize("disk_state", ["old", "empty"])
@run_async
async def test_stale_disk_waits_for_the_only_replica_with_the_data(tmp_path, disk_state, checkpoint_bytes):
    async with HostCluster(tmp_path, checkpoint_bytes=checkpoint_bytes) as cluster:
        await cluster.check_convergence()
        await cluster.stop_host("b")
        shutil.copytree(tmp_path / "b", tmp_path / "backup")
        cluster.start_host("b")
        await cluster.check_convergence()
        await cluster.stop_host("c")
        await cluster.commit_commands(100)
        await cluster.stop_host("a")
        await cluster.stop_host("b")
        cluster.wipe_disk("b")
        if disk_state == "old":
            (tmp_path / "backup").rename(tmp_path / "b")
        cluster.start_host("b")
        cluster.start_host("c")
        await wait_until(lambda: all(cluster.get_status(name).waiting_for == ("a",) for name in "bc"))
        await asyncio.sleep(0.6)
        assert [cluster.get_status(name).role for name in "bc"] == ["recovering"] * 2
        cluster.start_host("a")
        await cluster.check_convergence()


@run_async
async def test_operator_override_ends_the_wait_for_a_dead_replica(tmp_path):
    async with HostCluster(tmp_path) as cluster:
        await cluster.check_convergence()
        await cluster.stop_host("a")
        await cluster.stop_host("b")
        cluster.start_host("b")
        await wait_until(lambda: cluster.get_status("b").waiting_for == ("a",))
        cluster.hosts["b"].force_recovery(GROUP, ["a"])
        await cluster.check_convergence()


@run_async
async def test_dead_voter_is_replaced_by_snapshot_under_load_and_loss(tmp_path):
    async with HostCluster(tmp_path, checkpoint_bytes=3000, snapshot_bytes_per_second=50_000) as cluster:
        await cluster.commit_commands(200)
        await cluster.check_convergence()
        await cluster.stop_host("a")
        cluster.loss_probability = 0.03
        cluster.set_voters("dbc")
        cluster.start_host("d")
        while set(cluster.get_status("d").voters) != set("bcd") or not cluster.get_leadership("d"):
            await cluster.commit_commands(5)
            await asyncio.sleep(0.02)
        await cluster.check_convergence()
        assert not (tmp_path / "d" / GROUP / "incoming").exists()


@run_async
async def test_group_moves_to_other_processes_and_old_replicas_are_deleted(tmp_path):
    async with HostCluster(tmp_path, "a") as cluster:
        await cluster.commit_commands(20)
        cluster.set_voters("bcd")
        for name in "bcd":
            cluster.start_host(name)
        await wait_until(lambda: set(cluster.get_status("b").voters) == set("bcd"))
        await wait_until(lambda: cluster.get_status("b").is_membership_committed)
        await cluster.hosts["a"].remove_group(GROUP)
        assert not (tmp_path / "a" / GROUP).exists()
        await cluster.check_convergence("bcd")


@run_async
async def test_log_is_compacted_after_checkpoints(tmp_path):
    async with HostCluster(tmp_path, "a", checkpoint_bytes=3000) as cluster:
        await cluster.commit_commands(500)
        await wait_until(lambda: len(list_segments(tmp_path / "a")) < 8)
        await cluster.check_convergence()


@run_async
async def test_isolated_leader_fails_its_proposals_and_reads(tmp_path):
    async with HostCluster(tmp_path, max_uncommitted_bytes=1000) as cluster:
        await cluster.check_convergence()
        leader = await cluster.wait_for_leader()
        leadership = cluster.get_leadership(leader)
        await leadership.confirm_leadership()
        cluster.isolated = {leader}
        read, proposal = leadership.confirm_leadership(), leadership.propose_command(bytes(1000))
        with pytest.raises(RequestRefusedError, match="pending_bytes"):
            leadership.propose_command(b"")
        with pytest.raises(NotLeaderError):
            await read
        with pytest.raises(OutcomeUnknownError):
            await proposal
        with pytest.raises(NotLeaderError):
            leadership.propose_command(b"")
        await cluster.commit_commands(10)
        cluster.isolated = set()
        await cluster.check_convergence()
        assert bytes(1000) not in cluster.hosts[leader].get_state_machine(GROUP).commands


@run_async
async def test_largest_commands_are_split_over_payloads(tmp_path):
    async with HostCluster(tmp_path, max_in_flight_bytes=1 << 25) as cluster:
        await cluster.commit_commands(4, MAX_COMMAND_BYTES)
        with pytest.raises(InputError, match="MAX_COMMAND_BYTES"):
            await cluster.commit_commands(1, MAX_COMMAND_BYTES + 1)
        await cluster.check_convergence()


@run_async
async def test_handover_moves_leadership_for_good(tmp_path):
    async with HostCluster(tmp_path) as cluster:
        await cluster.check_convergence()
        await cluster.wait_for_leader("a")
        await cluster.hosts["a"].hand_over_leadership()
        second = await cluster.wait_for_leader("bc")
        await asyncio.sleep(0.5)
        assert cluster.get_status("a").role != "leader"
        await cluster.hosts[second].hand_over_leadership()
        await cluster.wait_for_leader(set("bc") - {second})
        await cluster.check_convergence()


@run_async
async def test_leader_with_a_stalled_disk_is_replaced(tmp_path):
    async with HostCluster(tmp_path) as cluster:
        await cluster.check_convergence()
        await cluster.wait_for_leader("a")
        cluster.disks["a"].is_running.clear()
        await cluster.commit_commands(10)
        assert cluster.get_status("a").role != "leader"
        cluster.disks["a"].is_running.set()
        await cluster.check_convergence()


@run_async
async def test_full_disks_lose_nothing_and_resume(tmp_path):
    async with HostCluster(tmp_path, checkpoint_bytes=500) as cluster:
        await cluster.commit_commands(30)
        for disk in cluster.disks.values():
            disk.write_error = errno.ENOSPC
        load = asyncio.create_task(cluster.commit_commands(30))
        await wait_until(lambda: any("injected" in (cluster.get_status(n).error or "") for n in "abc"))
        await asyncio.sleep(0.6)
        assert not load.done()
        for disk in cluster.disks.values():
            disk.write_error = None
        await load
        await cluster.check_convergence()
        assert [cluster.get_status(name).error for name in "abc"] == [None] * 3


@pytest.mark.parametrize("fault", ["log_bit", "missing_segment", "metadata", "state_bit", "sync", "reported"])
@run_async
async def test_damaged_preferred_leader_repairs_from_its_peers(tmp_path, fault, caplog):
    async with HostCluster(tmp_path, checkpoint_bytes=3000, min_retained_log_bytes=15_000) as cluster:
        await cluster.commit_commands(150)
        await cluster.check_convergence()
        if fault == "sync":
            cluster.disks["a"].next_sync_error = errno.EIO
        elif fault == "reported":
            cluster.hosts["a"].report_corruption(GROUP, CorruptionError("bad block"))
        else:
            await cluster.stop_host("a")
            if fault == "missing_segment":
                list_segments(tmp_path / "a")[-2].unlink()
            elif fault == "log_bit":
                flip_bit(list_segments(tmp_path / "a")[-2], 50)
            else:
                flip_bit(
                    tmp_path / "a" / GROUP / ("log/metadata" if fault == "metadata" else "state/data/list"),
                    20,
                )
            cluster.start_host("a")
        await cluster.commit_commands(10)
        await wait_until(lambda: "replica stopped" in caplog.text)
        await cluster.check_convergence()
        await cluster.wait_for_leader("a")
        await wait_until(lambda: not (tmp_path / "a" / GROUP / "damaged").exists())


@run_async
async def test_repair_finishes_on_a_disk_that_cannot_hold_two_copies(tmp_path):
    async with HostCluster(tmp_path, checkpoint_bytes=3000) as cluster:
        await cluster.commit_commands(150)
        await cluster.check_convergence()
        write_at = cluster.disks["a"].write_at

        def write_unless_full(descriptor, data, offset):
            if (tmp_path / "a" / GROUP / "damaged").exists() and len(data) > 500:
                raise OSError(errno.ENOSPC, "injected write error")
            write_at(descriptor, data, offset)

        cluster.disks["a"].write_at = write_unless_full
        cluster.hosts["a"].report_corruption(GROUP, CorruptionError("bad block"))
        await wait_until(lambda: cluster.get_status("a").damage_count)
        await wait_until(lambda: cluster.get_status("a").role in ("follower", "leader"))
        await cluster.check_convergence()


@pytest.mark.parametrize("fault", ["old_frame", "newest_segment", "missing_segment", "metadata", "directory"])
@pytest.mark.parametrize("voters", ["a", "abc"])
@run_async
async def test_running_replicas_rewrite_their_damaged_logs(tmp_path, voters, fault):
    async with HostCluster(tmp_path, voters) as cluster:

        async def verify_logs():
            await asyncio.gather(*(host.verify_log(GROUP) for host in cluster.hosts.values()))
            return {cluster.get_status(name).damage_count for name in voters}

        await cluster.commit_commands(100)
        await cluster.check_convergence()
        assert await verify_logs() == {0}
        for name in voters:
            segments = list_segments(tmp_path / name)
            if fault == "missing_segment":
                segments[-1].unlink()
            elif fault == "directory":
                shutil.rmtree(segments[0].parent)
            elif fault == "metadata":
                flip_bit(tmp_path / name / GROUP / "log/metadata", 20)
            else:
                flip_bit(segments[0 if fault == "old_frame" else -1], 30)
        if fault == "old_frame":  # A concurrent write would rewrite the newest block by itself.
            damage_counts, _ = await asyncio.gather(verify_logs(), cluster.commit_commands(100))
        else:
            damage_counts = await verify_logs()
        assert damage_counts == {1}
        await cluster.commit_commands(20)
        assert await verify_logs() == {1}
        for name in voters:
            await cluster.stop_host(name)
        for name in voters:
            cluster.start_host(name)
        await cluster.check_convergence()
        assert await verify_logs() == {0}


@run_async
async def test_sole_voter_keeps_its_damaged_data(tmp_path):
    async with HostCluster(tmp_path, "a") as cluster:
        await cluster.commit_commands(50)
        await cluster.stop_host("a")
        segment = list_segments(tmp_path / "a")[1]
        flip_bit(segment, 50)
        cluster.start_host("a")
        await wait_until(lambda: "no other voter" in (cluster.get_status("a").error or ""))
        assert cluster.get_status("a").role == "stopped"
        flip_bit(segment, 50)
        await cluster.check_convergence()


@run_async
async def test_damaged_data_is_kept_if_the_other_copy_was_wiped(tmp_path):
    async with HostCluster(tmp_path) as cluster:
        await cluster.check_convergence()
        cluster.isolated = {"c"}
        await cluster.commit_commands(10)
        await cluster.stop_host("b")
        cluster.wipe_disk("b")
        cluster.hosts["a"].report_corruption(GROUP, CorruptionError("bad block"))
        cluster.isolated = set()
        cluster.start_host("b")
        await wait_until(lambda: all(cluster.get_status(name).waiting_for == ("a",) for name in "ab"))
        await asyncio.sleep(0.6)
        assert [cluster.get_status(name).role for name in "ab"] == ["recovering"] * 2
        for name in "ab":
            cluster.hosts[name].force_recovery(GROUP, ["a"], accepts_data_loss=True)
        await cluster.commit_commands(1)
        assert list((tmp_path / "a" / GROUP / "damaged" / "log").iterdir())


@run_async
async def test_damaged_majority_does_not_recover_from_a_lagging_replica(tmp_path):
    async with HostCluster(tmp_path) as cluster:
        await cluster.check_convergence()
        cluster.isolated = {"c"}
        await cluster.commit_commands(10)
        for name in "ab":
            cluster.hosts[name].report_corruption(GROUP, CorruptionError("bad block"))
        cluster.isolated = set()
        await wait_until(lambda: all(cluster.get_status(name).waiting_for == ("a", "b") for name in "ab"))
        assert all(list((tmp_path / name / GROUP / "damaged" / "log").iterdir()) for name in "ab")


@pytest.mark.parametrize("failing_names", ["ab", "abc"])
@run_async
async def test_majority_reopens_its_intact_data_after_an_io_error(tmp_path, failing_names):
    async with HostCluster(tmp_path, checkpoint_bytes=3000) as cluster:
        await cluster.check_convergence()
        cluster.isolated = {"c"}
        await cluster.commit_commands(60)
        for name in failing_names:
            cluster.hosts[name].report_corruption(GROUP, OSError(errno.EIO, "injected sync error"))
        cluster.isolated = set()
        await wait_until(lambda: all(cluster.get_status(name).damage_count for name in failing_names))
        await cluster.check_convergence()
        await wait_until(lambda: not list(tmp_path.glob(f"*/{GROUP}/damaged")))


@run_async
async def test_frame_is_written_again_after_its_sync_failed(tmp_path):
    """Linux marks the pages clean after a failed sync, so a second sync alone would not write them."""
    async with HostCluster(tmp_path, "a") as cluster:
        await cluster.check_convergence()
        disk, written = cluster.disks["a"], []
        write_at = disk.write_at

        def record_write(descriptor, data, offset):
            written.append(bytes(data))
            write_at(descriptor, data, offset)

        disk.write_at, disk.next_sync_error = record_write, errno.EIO
        with pytest.raises(OutcomeUnknownError):
            await cluster.get_leadership("a").propose_command(b"unsynced")
        await cluster.check_convergence()
        assert b"unsynced" in cluster.hosts["a"].get_state_machine(GROUP).commands
        assert sum(b"unsynced" in data for data in written) == 2


@run_async
async def test_newer_format_is_fatal_and_leaves_the_data(tmp_path):
    cluster = HostCluster(tmp_path, "a")
    write_checked_file(Disk(), tmp_path / "a" / GROUP / "log" / "metadata", [], FORMAT_VERSION + 1)
    files = {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}
    cluster.start_host("a")
    with pytest.raises(FormatVersionError, match="upgrade"):
        await cluster.tasks["a"]
    assert files == {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}


@run_async
async def test_bad_input_is_refused(tmp_path):
    async with HostCluster(tmp_path, "a") as cluster:
        with pytest.raises(InputError, match="not empty"):
            bootstrap_replica(Disk(), tmp_path / "a" / GROUP, ["a"])
        with pytest.raises(InputError, match="distinct"):
            bootstrap_replica(Disk(), tmp_path / "b" / GROUP, ["b", "b"])
        with pytest.raises(NotFoundError, match="no replica"):
            cluster.hosts["a"].force_recovery("absent", [])
        with pytest.raises(InputError, match="no format version"):
            cluster.hosts["a"].receive_payload(b"")
        with pytest.raises(FormatVersionError):
            cluster.hosts["a"].receive_payload(b"\x93\x05\xa1b\x90")
        with pytest.raises(InputError, match="malformed"):
            cluster.hosts["a"].receive_payload(b"\x93\x04\xa1b")
        await cluster.check_convergence()


@pytest.mark.parametrize("code", [errno.EROFS, errno.EINVAL, errno.ENOTSUP, errno.ESTALE])
@run_async
async def test_error_without_evidence_of_damage_discards_no_data(tmp_path, code, caplog):
    async with HostCluster(tmp_path) as cluster:
        await cluster.commit_commands(10)
        for disk in cluster.disks.values():
            disk.next_sync_error = code
        await cluster.commit_commands(10)
        await cluster.check_convergence()
        assert "replica stopped" in caplog.text
        assert [cluster.get_status(name).damage_count for name in "abc"] == [0] * 3


@pytest.mark.parametrize("restart", ["process", "exception"])
@run_async
async def test_replica_with_a_mark_restarts_while_another_voter_is_dead(tmp_path, restart):
    async with HostCluster(tmp_path) as cluster:
        await cluster.check_convergence()
        await cluster.stop_host("c")
        for name in "ab":
            await cluster.commit_commands(10)
            if restart == "process":
                await cluster.stop_host(name)
                cluster.start_host(name, is_reboot=False)
            else:
                cluster.hosts[name].report_corruption(GROUP, MemoryError())
            await cluster.check_convergence()


@pytest.mark.parametrize("fault", ["old_disk", "torn_mark"])
@run_async
async def test_mark_that_proves_nothing_keeps_the_wait(tmp_path, fault):
    async with HostCluster(tmp_path) as cluster:
        await cluster.check_convergence()
        await cluster.stop_host("b")
        shutil.copytree(tmp_path / "b", tmp_path / "backup")
        cluster.start_host("b", is_reboot=False)
        await cluster.stop_host("c")
        await cluster.commit_commands(10)
        await cluster.stop_host("a")
        await cluster.stop_host("b")
        if fault == "old_disk":
            cluster.wipe_disk("b")
            (tmp_path / "backup").rename(tmp_path / "b")
        else:
            cluster.disks["b"].volatile_page[20] ^= 1
        for name in "bc":
            cluster.start_host(name, is_reboot=False)
        await wait_until(lambda: cluster.get_status("b").waiting_for == ("a",))
        await asyncio.sleep(0.2)
        assert cluster.get_status("b").role == "recovering"
        cluster.start_host("a", is_reboot=False)
        await cluster.check_convergence()


@run_async
async def test_replica_that_is_degraded_leads_only_if_all_are(tmp_path):
    async with HostCluster(tmp_path) as cluster:
        await cluster.check_convergence()
        await cluster.wait_for_leader("a")
        cluster.disks["a"].free_bytes = 0
        await cluster.wait_for_leader("bc")
        for _ in range(10):  # Five times preferred_leader_ticks.
            await asyncio.sleep(0.1)
            assert not cluster.get_leadership("a")
        for disk in cluster.disks.values():
            disk.free_bytes = 0
        await cluster.check_convergence()
        cluster.disks["a"].free_bytes = 1
        await cluster.wait_for_leader("a")


@run_async
async def test_failed_read_of_the_log_is_repeated_only_after_a_shortage(tmp_path):
    codes = [errno.EMFILE, errno.EIO]

    def fail_read():
        if codes:
            raise OSError(codes.pop(0), "injected read error")

    async with HostCluster(tmp_path, "a") as cluster:
        await cluster.check_convergence()
        with pytest.raises(OSError, match="injected") as failure:
            await cluster.hosts["a"]._get_replica(GROUP)._run_with_retries(fail_read)
        assert failure.value.errno == errno.EIO
