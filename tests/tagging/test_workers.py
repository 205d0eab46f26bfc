"""The life cycle of tagging worker subprocesses."""

import asyncio
import signal
import subprocess
import sys

import psutil
import pytest

from bodega.protocol.errors import BodegaError
from bodega.tagging.tagger import TaggerSettings
from tests.tagging.key_cluster import KeyCluster, create_texts
from tests.waiting import wait_until

SETTINGS = TaggerSettings(min_batch_records=8, max_inline_records=100, min_records_per_worker=50)
TEXTS = create_texts(300)

# It has no __main__ guard. Its forked child keeps the worker's socket open until standard input ends.
PARENT_PROGRAM = """
import asyncio, os, sys
from bodega.tagging.worker import BlindJob
from bodega.tagging.worker_pool import WorkerPool

async def run_job():
    pool.raise_worker_limit(1)
    await pool.run_job(BlindJob(bytes(32)))

pool = WorkerPool("ristretto255")
asyncio.run(run_job())
if os.fork():
    print("ready", flush=True)
sys.stdin.read()
"""


def find_workers(parent_pid=None):
    children = psutil.Process(parent_pid).children()
    return [child for child in children if is_running(child) and "bodega.tagging.worker" in child.cmdline()]


def is_running(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@pytest.mark.parametrize(
    ("worker_count", "record_count", "expected_worker_count"),
    [(0, 300, 0), (3, 100, 0), (3, 120, 2), (3, 300, 3)],
)
def test_workers_start_on_demand_and_stop_on_close(
    tmp_path, worker_count, record_count, expected_worker_count
):
    async def run_scenario():
        cluster = KeyCluster(tmp_path, process_count=1)
        texts = TEXTS[:record_count]
        async with cluster.run_service(), cluster.open_tagger(worker_count, SETTINGS) as tagger:
            assert await tagger.compute_record_keys(texts) == cluster.compute_expected_keys(texts)
            workers = find_workers()
            assert len(workers) == expected_worker_count
        assert not any(worker.is_running() for worker in workers)

    asyncio.run(run_scenario())


def test_worker_ignores_sigint_and_is_replaced_after_sigkill(tmp_path):
    async def run_scenario():
        cluster = KeyCluster(tmp_path, process_count=1)
        expected_keys = cluster.compute_expected_keys(TEXTS)
        async with cluster.run_service(), cluster.open_tagger(1, SETTINGS) as tagger:
            await tagger.compute_record_keys(TEXTS)
            [worker] = find_workers()
            worker.send_signal(signal.SIGINT)
            assert await tagger.compute_record_keys(TEXTS) == expected_keys
            assert find_workers() == [worker]
            worker.suspend()
            call = asyncio.create_task(tagger.compute_record_keys(TEXTS))
            await asyncio.sleep(0.1)
            worker.kill()
            assert await call == expected_keys
            assert len(find_workers()) == 1

    asyncio.run(run_scenario())


def test_cancelled_call_does_not_affect_the_next(tmp_path):
    async def run_scenario():
        cluster = KeyCluster(tmp_path, process_count=1)
        async with cluster.run_service(), cluster.open_tagger(1, SETTINGS) as tagger:
            call = asyncio.create_task(tagger.compute_record_keys(TEXTS[::-1]))
            await wait_until(find_workers)
            call.cancel()
            await asyncio.wait([call])
            assert await tagger.compute_record_keys(TEXTS) == cluster.compute_expected_keys(TEXTS)

    asyncio.run(run_scenario())


def test_workers_that_cannot_start_cause_an_error(tmp_path, monkeypatch):
    async def run_scenario():
        async with KeyCluster(tmp_path).open_tagger(1, SETTINGS) as tagger:
            with pytest.raises(BodegaError, match="exited with 1; 5 new workers failed"):
                await tagger.compute_record_keys(TEXTS)

    monkeypatch.setattr(sys, "executable", "false")
    asyncio.run(run_scenario())


def test_worker_exits_when_its_parent_is_killed(tmp_path):
    (tmp_path / "program.py").write_text(PARENT_PROGRAM)
    (tmp_path / "data").mkdir()
    (tmp_path / "data" / "msgspec.py").write_text("raise ImportError('the working directory is on sys.path')")
    command = [sys.executable, tmp_path / "program.py"]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=tmp_path / "data"
    ) as parent:
        assert parent.stdout.readline() == b"ready\n"
        [worker] = find_workers(parent.pid)
        parent.kill()
        asyncio.run(wait_until(lambda: not is_running(worker)))


def test_worker_imports_no_heavy_module():
    program = "import sys, bodega.tagging.worker, bodega.tagging.ristretto255; print(*sys.modules)"
    module_names = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert {"numpy", "numba", "cryptography", "pyarrow", "asyncio"}.isdisjoint(module_names)
