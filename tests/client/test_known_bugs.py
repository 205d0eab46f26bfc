"""Open bugs of a member's client; see docs/known-bugs.md."""

import asyncio
import os
import subprocess
import sys

import pytest

from bodega.client.models.file_pool import ModelFilePool
from bodega.protocol.topology import ProcessRole
from bodega.runtime.subprocesses import start_module
from tests.client.simulated import create_texts, simulate

CLOSED_PIPE_SOURCE = """
import logging, sys
from bodega.cli.training_progress import TrainingProgress, _ConsoleHandler
sys.stdin.read()
_ConsoleHandler(TrainingProgress(None)._console).handle(logging.makeLogRecord({"msg": "stopping"}))
"""


@pytest.mark.xfail(strict=True, raises=subprocess.CalledProcessError, reason="K481: Rich exits")
def test_closed_log_pipe_does_not_end_the_process():
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with open(write_descriptor, "wb") as pipe:
        subprocess.run([sys.executable, "-c", CLOSED_PIPE_SOURCE], input=b"", stderr=pipe, check=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K482: silent stores are no outage")
@simulate(node_count=1)
async def test_stop_ends_a_download_from_silent_stores(harness):
    cluster = harness.cluster
    store_names = cluster.credentials.topology.get_process_names(ProcessRole.STORE)
    for process in cluster.processes:
        process.set_paused(process.name in store_names)
    async with harness.create_client(create_texts(10)) as client:
        download = asyncio.create_task((await anext(client.iter_tasks(10))).load_model())
        await asyncio.sleep(1)
        client.stop()
        finished, _ = await asyncio.wait([download], timeout=60)
        download.cancel()
        cluster.clear_faults()
    assert finished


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
