"""A replica that returns after a long outage copies only the entries that it lacks."""

import asyncio
import logging

import msgspec
import pytest

from bodega.raft.messages import AppendRequest
from tests.raft.host_cluster import GROUP, HostCluster
from tests.raft.scripted_group import SETTINGS, ScriptedGroup, create_append
from tests.virtual_time import run_in_virtual_time


def count_log_entries(cluster, name):
    log = cluster.hosts[name]._get_replica(GROUP).core.log
    return log.last_index - log.base.index


@pytest.mark.parametrize(
    ("event", "needs_snapshot"),
    [
        (None, False),
        ("leader_change", False),
        ("restart", False),
        ("small_memory", True),
        ("shared_disk", True),
    ],
)
def test_returning_replica_needs_no_snapshot_within_the_budgets(tmp_path, caplog, event, needs_snapshot):
    async def run_outage():
        async with HostCluster(tmp_path, checkpoint_bytes=3000, follower_retention_ticks=10) as cluster:
            await cluster.commit_commands(100, byte_count=1000)
            await cluster.check_convergence()
            await cluster.stop_host("c")
            for name in "ab":
                cluster.disks[name].free_bytes = 100_000
                cluster.hosts[name].disk_process_count = 20 if event == "shared_disk" else 1
                if event == "small_memory":
                    cluster.hosts[name]._memory_bytes = 100_000
            await asyncio.sleep(2)
            await cluster.commit_commands(150)
            if event == "leader_change":
                cluster.set_voters("bac")
                await cluster.wait_for_leader("b")
            elif event == "restart":
                for name in "ab":
                    await cluster.stop_host(name)
                    cluster.start_host(name, is_reboot=False)
            await asyncio.sleep(2)
            await cluster.commit_commands(150)
            caplog.clear()
            cluster.start_host("c")
            await cluster.check_convergence()
            assert ("installed the snapshot" in caplog.text) == needs_snapshot
            await asyncio.sleep(1)
            await cluster.commit_commands(100)
            await cluster.check_convergence()
            assert all(count_log_entries(cluster, name) < 150 for name in "abc")

    caplog.set_level(logging.INFO)
    run_in_virtual_time(run_outage())


def test_log_of_an_absent_replica_is_dropped_once_it_exceeds_a_snapshot(tmp_path):
    async def run_outage():
        async with HostCluster(tmp_path, checkpoint_bytes=50, follower_retention_ticks=10) as cluster:
            await cluster.check_convergence()
            await cluster.stop_host("c")
            await asyncio.sleep(1)
            for _ in range(10):
                await cluster.commit_commands(100, byte_count=1)
                await asyncio.sleep(0.1)
            assert all(count_log_entries(cluster, name) < 500 for name in "ab")

    run_in_virtual_time(run_outage())


def test_append_request_is_compatible_with_a_release_that_lacks_retained_index():
    fields = [(f.name, f.type) for f in msgspec.structs.fields(AppendRequest) if f.name != "retained_index"]
    earlier_type = msgspec.defstruct("AppendRequest", fields, array_like=True, tag=3)
    request = create_append(2)
    payload = msgspec.msgpack.encode(msgspec.structs.replace(request, retained_index=7))
    earlier_payload = msgspec.msgpack.encode(msgspec.msgpack.decode(payload, type=earlier_type))
    assert msgspec.msgpack.decode(earlier_payload, type=AppendRequest) == request


def test_checkpoint_is_urgent_only_if_the_log_exceeds_its_budget():
    settings = msgspec.structs.replace(SETTINGS, segment_bytes=100, min_retained_entry_count=1)
    group = ScriptedGroup(settings=settings)
    core = group.elect_leader("a")
    for _ in range(3):
        group.propose_command("a", bytes(1000))
    group.exchange_messages()
    core.log_budget_bytes = core.log.count_bytes(0, core.log.last_index)
    assert not core.is_compaction_urgent()
    core.log_budget_bytes -= 1
    assert core.is_compaction_urgent()
