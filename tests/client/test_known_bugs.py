"""Open bugs of a member's client; see docs/known-bugs.md."""

import subprocess
import sys

import pytest

from bodega.client.models.file_pool import ModelFilePool
from bodega.runtime.subprocesses import start_module


@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="K488: the directory is assumed to exist")
def test_model_file_is_created_after_the_state_directory_is_deleted(tmp_path):
    (directory := tmp_path / "state").mkdir()
    pool = ModelFilePool(directory)
    directory.rmdir()
    assert pool.acquire_file().descriptor >= 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K490: it shadows the standard library")
def test_helper_process_starts_beside_a_project_module_named_types(tmp_path, monkeypatch):
    (tmp_path / "types.py").write_text("Record = str\n")
    monkeypatch.setattr(sys, "path", [str(tmp_path), *sys.path])
    assert start_module("bodega.protocol.limits", stdin=subprocess.DEVNULL).wait() == 0
