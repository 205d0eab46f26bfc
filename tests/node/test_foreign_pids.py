"""A pid from another container or host is never signalled."""

import asyncio
import os
from unittest import mock

import pytest

from bodega.cluster.operations import nodes
from bodega.node import layout, pid_file, supervisor
from bodega.protocol.errors import InputError


@pytest.mark.parametrize("name", ["supervisor", "server-1-store"])
@pytest.mark.parametrize("is_foreign", [False, True])
def test_stop_signals_only_pids_of_its_own_namespace(tmp_path, monkeypatch, name, is_foreign):
    with monkeypatch.context() as patch:
        if is_foreign:
            patch.setattr(pid_file, "_identify_pid_namespace", lambda: "container")
        pid_file.lock_pid_file(layout.get_pid_path(tmp_path, name))
    signalled_pids = []
    monkeypatch.setattr(
        supervisor, "terminate_pids", lambda pids, *_: signalled_pids.extend(filter(None, pids))
    )

    if is_foreign:
        with pytest.raises(InputError, match="another container or on another host"):
            supervisor.stop_nodes([tmp_path])
    else:
        supervisor.stop_nodes([tmp_path])

    assert signalled_pids == ([] if is_foreign else [os.getpid()])


def test_removal_keeps_the_directory_of_a_process_that_it_cannot_stop(tmp_path, monkeypatch):
    (node_directory := tmp_path / "server-1").mkdir()
    with monkeypatch.context() as patch:
        patch.setattr(pid_file, "_identify_pid_namespace", lambda: "container")
        pid_file.lock_pid_file(layout.get_pid_path(node_directory, "server-1-store"))
    monkeypatch.setattr(nodes, "retire_nodes", mock.AsyncMock())
    monkeypatch.setattr(nodes, "_wait_for_move", mock.AsyncMock())
    cluster = mock.Mock(path=tmp_path, get_node_directory=tmp_path.joinpath)

    for _ in range(2):
        with pytest.raises(InputError, match="another container or on another host"):
            asyncio.run(nodes.remove_nodes(cluster, ["server-1"], 1.0, print))

    assert node_directory.is_dir()
