"""Releases up to 0.3.0 accept only format version 1 of a log and of a store."""

import contextlib
from types import SimpleNamespace

import pytest

from bodega.node.run_identity import claim_store_directory, read_store_run_id
from bodega.protocol.errors import FormatVersionError
from bodega.raft.settings import RaftSettings
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.checked_file import read_checked_file
from bodega.runtime.disk import Disk


def test_earlier_release_refuses_an_opened_log(tmp_path):
    path, directory = tmp_path / "log" / "metadata", ReplicaDirectory(Disk(), tmp_path, "run")
    with contextlib.closing(directory.open_store(RaftSettings())), pytest.raises(FormatVersionError):
        read_checked_file(path, dict, 1)


def test_earlier_release_refuses_a_claimed_store(tmp_path):
    config = SimpleNamespace(manifest=SimpleNamespace(run_id="run"))
    claim_store_directory(Disk(), tmp_path, config)
    assert read_store_run_id(tmp_path) == "run"
    with pytest.raises(FormatVersionError):
        read_checked_file(tmp_path / "format", str, 1)
