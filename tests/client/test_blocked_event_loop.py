"""A client beside training steps that hold the GIL, and so block its event loop."""

import asyncio
import ctypes
import os
import shlex
import subprocess
import sys
import time
from unittest import mock

import pytest

import bodega
from bodega.protocol.ledger_messages import RenewSession
from bodega.protocol.run.steering_messages import SetPaused
from tests.client.simulated import create_texts, simulate


def hold_gil(seconds):
    ctypes.PyDLL(None).usleep(round(seconds * 1e6))


def test_no_batch_starts_after_the_deadline_although_its_timer_has_not_run(create_member):
    deadline = time.time() + 3600
    with bodega.Client(*create_member("a", range(100)), deadline=deadline) as client:
        task = next(client.iter_tasks())
        assert not task.is_over
        with mock.patch("time.time", return_value=deadline):
            assert task.is_over


def test_event_loop_runs_between_steps_that_hold_the_gil(create_member):
    async def run_iterations():
        for _ in range(20):
            await asyncio.sleep(0.001)

    with bodega.Client(*create_member("a", range(100))) as client:
        batches = next(client.iter_tasks()).iter_batches(1)
        for _ in range(3):  # Until the client reads ahead, so that a batch needs no call on the loop.
            next(batches)
        iterations = asyncio.run_coroutine_threadsafe(run_iterations(), client._loop)
        for _ in range(2):
            hold_gil(1.5)
            next(batches)
        assert iterations.done()


# When the survivor's step opens the FIFO, this frees its claims. The step lasts until the FIFO is closed.
HOLDER_SOURCE = """
import asyncio, sys, time, bodega
from bodega.cli import lookup

credentials, data, fifo_path, timeout_seconds = sys.argv[1:]
with bodega.Client(credentials, data) as client:
    text = next(next(client.iter_tasks()).iter_batches(1)).texts[0]
    print("claimed", flush=True)
    fifo = open(fifo_path, "w")
deadline = time.monotonic() + float(timeout_seconds)
member = lookup.load_credentials(credentials)
while asyncio.run(lookup._fetch_states(member, [text.encode()], None)) != ["claimed"]:
    if time.monotonic() > deadline:
        sys.exit("no takeover")
    time.sleep(0.1)
"""


@pytest.mark.parametrize(
    ("library_type", "timeout_seconds"),
    [
        pytest.param(ctypes.CDLL, 60, id="releases-gil"),
        pytest.param(  # A timeout of 30 s gives the same result.
            ctypes.PyDLL,
            3,
            id="holds-gil",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="K483: no Python code runs during the step"
            ),
        ),
    ],
)
def test_records_are_taken_over_during_a_native_step(create_member, tmp_path, library_type, timeout_seconds):
    os.mkfifo(fifo_path := tmp_path / "fifo")
    arguments = [*create_member("holder", range(1)), fifo_path, str(timeout_seconds)]
    with subprocess.Popen(
        [sys.executable, "-c", HOLDER_SOURCE, *arguments], stdout=subprocess.PIPE
    ) as holder:
        try:
            if not holder.stdout.readline():
                pytest.fail("the holder has claimed nothing")
            with bodega.Client(*create_member("survivor", range(10))) as survivor:
                next(next(survivor.iter_tasks(5)).iter_batches(1))
                library_type(None).system(shlex.join(["cat", str(fifo_path)]).encode())
                assert holder.wait() == 0
        finally:
            holder.kill()


@simulate(node_count=1, lease_seconds=20.0)
async def test_no_task_starts_in_a_pause_that_only_the_renewal_process_was_told_of(harness):
    async with harness.create_client(create_texts(100)) as client:
        tasks = client.iter_tasks(10)
        session = (await anext(tasks))._state.session
        harness.cluster.network.filter_frame = lambda source, destination, frame: (
            not (source == client.member.name and b"RenewSession" in frame)
        )
        await harness.cluster.router.call_leader(SetPaused(True))
        await asyncio.sleep(10)
        # The renewal process shares the lease's fields, and nothing else.
        process_lease = type(session._lease)(harness.get_time, session._lease._fields.obj)
        send_time_ms = process_lease.bound_ledger_time_ms(harness.get_time())
        process_lease.confirm_renewal(harness.get_time(), send_time_ms, send_time_ms)
        renewal_count = len(harness.list_requests(client, RenewSession))
        harness.cluster.network.filter_frame = lambda source, destination, frame: True
        next_task = asyncio.ensure_future(anext(tasks))
        await asyncio.sleep(2)
        assert len(harness.list_requests(client, RenewSession)) > renewal_count
        assert client.get_statistics().is_paused
        assert not next_task.done()
        next_task.cancel()
