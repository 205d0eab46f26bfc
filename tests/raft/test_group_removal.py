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


@run_async
async def test_failing_disk_does_not_fail_the_queries_of_the_process(tmp_path, monkeypatch):
    async with HostCluster(tmp_path, "a") as cluster:
        for name in ("path_exists", "match_paths"):
            monkeypatch.setattr(host, name, mock.Mock(side_effect=OSError(errno.EIO, "injected error")))
        assert cluster.hosts["a"].has_group(GROUP)
        assert not cluster.hosts["a"].has_group("another group")
        assert cluster.hosts["a"].count_diverged_directories() == 0
