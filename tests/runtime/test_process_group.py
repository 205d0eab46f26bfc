"""A trial counts what the other processes of its node use, so that a busy node is not a slow one."""

import asyncio
import contextlib
import os
import subprocess
import sys
import time

import pytest

from bodega.node.layout import get_pid_path
from bodega.node.node_pids import NodePids
from bodega.runtime import processor
from bodega.runtime.process_group import ProcessGroup
from bodega.runtime.processor import Processor
from bodega.runtime.traffic import TrafficCounters

WORK_SECONDS = 0.05
WRITTEN_BYTES = 2**20
# It does one unit of work for each line of its input, and then prints the bytes that it has written.
SIBLING_SOURCE = f"""
import os, pathlib, sys, time, psutil
from bodega.node.pid_file import lock_pid_file
lock_pid_file(path := pathlib.Path(sys.argv[1]))
while print(psutil.Process().io_counters().write_bytes, flush=True) or sys.stdin.readline():
    end_seconds = time.process_time() + {WORK_SECONDS}
    while time.process_time() < end_seconds:
        pass
    path.with_suffix(".data").write_bytes(bytes({WRITTEN_BYTES}))
"""


@pytest.fixture
def sibling(tmp_path):
    command = [sys.executable, "-c", SIBLING_SOURCE, get_pid_path(tmp_path, "server-1-registry-1")]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        process.start_byte_count = int(process.stdout.readline())
        yield process


def run_work(sibling):
    print(file=sibling.stdin, flush=True)
    return int(sibling.stdout.readline()) - sibling.start_byte_count


def test_node_pids_are_those_of_its_running_processes(tmp_path, sibling):
    async def wait_for_pids():
        task = asyncio.create_task(node_pids.run())
        while not node_pids.list_pids():
            await asyncio.sleep(0.01)
        task.cancel()

    get_pid_path(tmp_path, "server-1-gateway").write_text(f"{os.getppid()}\n")  # Nothing locks it.
    node_pids = NodePids(tmp_path)
    asyncio.run(asyncio.wait_for(wait_for_pids(), 30))
    assert node_pids.list_pids() == [sibling.pid]


def test_cpu_time_of_another_process_of_the_node_counts_as_cores(sibling, monkeypatch):
    def wait_for_sibling(*_):
        run_work(sibling)
        return 0.0, time.monotonic()

    monkeypatch.setattr(processor, "_use_cpu", wait_for_sibling)
    start_time = time.monotonic()
    core_count = asyncio.run(Processor(ProcessGroup(lambda: [sibling.pid])).measure_core_count(1, 0.0, 0.0))
    assert core_count * (time.monotonic() - start_time) >= 0.8 * WORK_SECONDS


def test_writes_of_another_process_of_the_node_count_as_traffic(sibling):
    traffic = TrafficCounters(ProcessGroup(lambda: [sibling.pid]))
    start_count = traffic.count_disk_bytes()["write"]
    if not (byte_count := run_work(sibling)):
        pytest.skip("the file system of the temporary directory has no I/O accounting")
    assert traffic.count_disk_bytes()["write"] - start_count >= byte_count >= WRITTEN_BYTES


def test_process_that_has_exited_adds_nothing(sibling):
    processes = ProcessGroup(lambda: [sibling.pid])
    sibling.communicate()
    assert asyncio.run(Processor(processes).measure_core_count(1, 0.001, 1.0)) > 0
    assert TrafficCounters(processes).count_disk_bytes().keys() == {"read", "write"}


@pytest.mark.skipif(not os.access("/proc/self/schedstat", os.R_OK), reason="no scheduler statistics")
def test_wait_for_a_core_is_runnable_time():
    cores, cpu = os.sched_getaffinity(0), Processor()
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, [min(cores)])
        competitor = cleanup.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
        cleanup.callback(competitor.kill)
        start_seconds = cpu.get_runnable_seconds() - cpu.get_cpu_seconds()
        end_seconds = time.thread_time() + 2 * WORK_SECONDS
        while time.thread_time() < end_seconds:
            pass
        assert cpu.get_runnable_seconds() - cpu.get_cpu_seconds() - start_seconds > WORK_SECONDS / 5
