"""A cluster's or a node's directory may be the root of a volume."""

import asyncio
import errno
from pathlib import Path
from unittest import mock

import pytest

from bodega.cluster.operations.nodes import replace_node
from tests.cluster.commands import run_command


def test_init_accepts_a_new_volume_and_a_failure_leaves_it_unchanged(tmp_path):
    (recovery_path := tmp_path / "volume" / "lost+found").mkdir(parents=True)
    with mock.patch("bodega.cluster.initialize.write_node_directory", side_effect=OSError("disk failure")):
        assert "disk failure" in run_command("init", recovery_path.parent, expected_exit_code=1).stderr
    assert list(recovery_path.parent.iterdir()) == [recovery_path]
    run_command("init", recovery_path.parent, "--nodes", 1)
    assert recovery_path.is_dir()


@pytest.mark.parametrize("error_number", [errno.EBUSY, errno.EXDEV])
def test_node_that_cannot_be_renamed_is_archived_on_its_volume(create_cluster, monkeypatch, error_number):
    cluster, original_rename = create_cluster(tag_scheme="shared-key"), Path.rename
    (directory := cluster.get_node_directory("server-2")).joinpath("lost+found").mkdir()

    def rename_path(path, target):
        if path == directory:
            raise OSError(error_number, "Cannot rename")
        return original_rename(path, target)

    monkeypatch.setattr(Path, "rename", rename_path)
    for content in ("first", "second"):
        (directory / "evidence").write_text(content)
        asyncio.run(replace_node(cluster, "server-2"))
    assert sorted(path.read_text() for path in directory.glob("archive/*/evidence")) == ["first", "second"]
    assert {"node.toml", "lost+found"} <= {path.name for path in directory.iterdir()}
    assert not (directory / "evidence").exists()
    assert not list(cluster.path.glob("archive/*"))
