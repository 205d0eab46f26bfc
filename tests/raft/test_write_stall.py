"""A replica whose checkpoint is slow stops applying, so its memory stays bounded."""

import asyncio

from bodega.raft.driver import runner
from tests.raft.host_cluster import GROUP, HostCluster
from tests.raft.test_host import run_async


@run_async
async def test_follower_applies_a_bounded_amount_during_a_checkpoint(tmp_path, monkeypatch):
    monkeypatch.setattr(runner, "_MAX_UNSAVED_BYTES", 2000)
    async with HostCluster(tmp_path, checkpoint_bytes=1000, max_apply_bytes=500) as cluster:
        await cluster.wait_for_leader("a")
        await cluster.check_convergence()
        state_machine, may_save = cluster.hosts["c"].get_state_machine(GROUP), asyncio.Event()

        async def save_slowly():
            index = await state_machine.export_snapshot(state_machine.directory)
            await may_save.wait()
            return index

        state_machine.save_checkpoint = save_slowly
        await cluster.commit_commands(300, byte_count=100)
        assert len(state_machine.commands) < 60
        may_save.set()
        await cluster.check_convergence()
