"""A process follows revocations whatever its disk does."""

import asyncio
import errno
import threading
from unittest import mock

import pytest

from bodega.node.control import ControlFollower, load_control_state
from bodega.protocol.topology import ControlState, Topology
from bodega.runtime.disk import Disk
from bodega.runtime.tasks import cancel_tasks
from tests.waiting import wait_until

TOPOLOGY = Topology(1, {}, {})


def test_revocations_apply_while_a_sync_hangs_and_are_saved_afterwards(tmp_path):
    disk, may_sync, path = Disk(), threading.Event(), tmp_path / "process.control"
    disk.sync_file = mock.Mock(side_effect=lambda _: may_sync.wait())

    async def revoke_members():
        states, applied_states = asyncio.Queue(), []
        router = mock.Mock(
            topology=TOPOLOGY, call_leader=lambda _: states.get(), runtime=mock.Mock(disk=disk)
        )
        router.health.changed.wait_until = lambda _: asyncio.Event().wait()  # No replica fails.
        saved = load_control_state(path, TOPOLOGY)
        follower = asyncio.create_task(ControlFollower(router, path, saved, applied_states.append).run())
        try:
            states.put_nowait(ControlState(TOPOLOGY, [1], cluster_version=6))
            await wait_until(lambda: disk.sync_file.called)
            states.put_nowait(ControlState(TOPOLOGY, [1, 2], cluster_version=6))
            await wait_until(lambda: applied_states[-1].revoked_members == [1, 2])
            may_sync.set()
            await wait_until(lambda: load_control_state(path, TOPOLOGY).revoked_members == [1, 2])
        finally:
            may_sync.set()
            await cancel_tasks([follower])

    asyncio.run(revoke_members())


def test_bad_sector_counts_as_a_damaged_file_but_a_shortage_does_not(tmp_path):
    path = tmp_path / "process.control"
    errors = [OSError(errno.EIO, "bad sector"), OSError(errno.EMFILE, "no descriptors")]
    with mock.patch("bodega.node.control.read_checked_file", side_effect=errors):
        assert load_control_state(path, TOPOLOGY).topology == TOPOLOGY
        with pytest.raises(OSError, match="no descriptors"):
            load_control_state(path, TOPOLOGY)
