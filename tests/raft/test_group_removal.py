"""Removing a replica whose disk fails."""

import errno
from unittest import mock

from bodega.raft import host
from tests.raft.host_cluster import GROUP, HostCluster
from tests.raft.test_host import run_async


@run_async
async def test_failed_deletion_stops_only_the_removed_replica(tmp_path, monkeypatch, caplog):
    async with HostCluster(tmp_path, "a") as cluster:
        await cluster.commit_commands(1)
        error = OSError(errno.EROFS, "injected deletion error")
        monkeypatch.setattr(host, "delete_directory", mock.Mock(side_effect=error))
        await cluster.hosts["a"].remove_group(GROUP)
        assert "injected deletion error" in caplog.text
        assert cluster.hosts["a"].get_status() == {}
        assert not cluster.tasks["a"].done()
