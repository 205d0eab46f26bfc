"""`bodega train`, `overlap` and `lookup`."""

import asyncio
import contextlib
import json
import os
import signal
import subprocess
import sys
import types
from unittest import mock

import psutil
import pytest

from bodega import AsyncClient, ClientSettings, InputError
from bodega.cli import train
from bodega.client.connection.outage_monitor import OutageMonitor
from bodega.client.fake_training import check_fake_model, run_fake_training
from bodega.client.session import Session
from tests.client.real_processes import expect_trained_once, list_sessions, wait_for_renewal_process
from tests.cluster.commands import BODEGA_COMMAND, run_command, wait_until

# Trains like the fake trainer, and reports each finished batch.
TRAINER_SOURCE = """
import ctypes, os, time
from bodega.client.fake_trainer import compute_fake_delta

def train(weights, batches):
    texts = []
    ctypes.CDLL(None).puts(b"native output must not reach the JSON result")
    for batch in batches:
        texts += batch.texts
        print("trained a batch", flush=True)
        while os.path.exists("hold"):
            time.sleep(0.05)
    return compute_fake_delta(bytes.fromhex(os.environ["SEED"]), texts)
"""


@contextlib.contextmanager
def start_held_training(cluster, credentials, data):
    """Yield a `bodega train` process that stays in its first batch until the file `hold` is deleted."""
    (data.parent / "custom.py").write_text(TRAINER_SOURCE)
    (data.parent / "hold").touch()
    with subprocess.Popen(
        [*BODEGA_COMMAND, "train", "--credentials", credentials, data, "--trainer", "custom:train", "--json"],
        cwd=data.parent,
        env=os.environ | {"SEED": cluster.read_operator_credentials().fake_trainer_seed.hex()},
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        start_new_session=True,
    ) as process:
        try:
            wait_for_line(process, "trained a batch")
            yield process
        finally:
            process.kill()


def wait_for_line(process, text):
    assert any(text in line for line in process.stderr), f"the process ended without printing {text!r}"


def run_json_command(*arguments):
    return json.loads(run_command(*arguments, "--json").stdout)


def test_ctrl_c_submits_finished_work_and_a_restart_resumes_from_the_cache(cluster, create_member):
    credentials, data = create_member("a", [*range(300), 0])
    with expect_trained_once(cluster, data):
        with start_held_training(cluster, credentials, data) as process:
            os.killpg(process.pid, signal.SIGINT)
            wait_for_line(process, "stopping after the current batch")
            (data.parent / "hold").unlink()
            summary = json.loads(process.communicate(timeout=60)[0])
        assert (process.returncode, summary["is_complete"], summary["trained_record_count"]) == (1, False, 32)
        assert list_sessions(cluster, credentials) == []
        summary = run_json_command("train", "--credentials", credentials, data)
    names = ["record_count", "distinct_record_count", "trained_record_count", "cached_record_count"]
    assert [summary[name] for name in names] == [301, 300, 268, 301]


@pytest.mark.parametrize("is_verdict_lost", [False, True])
def test_summary_after_sigterm_accounts_for_the_update_in_flight(create_member, monkeypatch, is_verdict_lost):
    credentials, data = create_member("a", range(40))
    settings = ClientSettings(close_timeout_seconds=0.1 if is_verdict_lost else 60)
    client, submit_update = AsyncClient(credentials, [data], settings=settings), Session.submit
    has_given_up = asyncio.Event()

    async def delay_verdict(*arguments, **options):
        verdict = await submit_update(*arguments, **options)
        signal.raise_signal(signal.SIGTERM)
        await (asyncio.Event() if is_verdict_lost else has_given_up).wait()
        return verdict

    async def train_until_cancelled():
        try:
            await run_fake_training(client)
        finally:
            asyncio.get_running_loop().call_later(0.05, has_given_up.set)

    monkeypatch.setattr(Session, "submit", delay_verdict)
    monkeypatch.setattr(train, "_STOP_OUTAGE_SECONDS", 1)
    monkeypatch.setattr(OutageMonitor, "outage", mock.PropertyMock(return_value="no reply"), raising=False)
    summary = asyncio.run(train._run_client(client, train_until_cancelled))
    counts = summary["trained_record_count"], summary["unconfirmed_update_count"]
    assert counts == ((0, 1) if is_verdict_lost else (40, 0))


def test_stopped_client_loses_its_lease_to_a_concurrent_run_with_the_same_credentials(cluster, create_member):
    credentials, data = create_member("a", range(100))
    with expect_trained_once(cluster, data), start_held_training(cluster, credentials, data) as process:
        process.send_signal(signal.SIGSTOP)
        assert run_json_command("train", "--credentials", credentials, data)["trained_record_count"] == 100
        (data.parent / "hold").unlink()
        process.send_signal(signal.SIGCONT)
        summary = json.loads(process.communicate(timeout=60)[0])
    assert (process.returncode, summary["trained_record_count"], summary["rejected_update_count"]) == (
        0,
        0,
        1,
    )


def test_renewal_process_ignores_sigint_and_exits_with_its_parent(cluster, create_member):
    credentials, data = create_member("a", range(10))
    with start_held_training(cluster, credentials, data) as process:
        renewal_process = wait_for_renewal_process(process.pid)
        renewal_process.send_signal(signal.SIGINT)
        with pytest.raises(psutil.TimeoutExpired):
            renewal_process.wait(0.5)

    def has_exited():
        try:
            return renewal_process.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    wait_until(has_exited)


def test_malformed_line_is_named_or_skipped_and_counted(cluster, create_member):
    credentials, data = create_member("a", range(10))
    data.write_text(data.read_text() + "{broken\n")
    result = run_command("train", "--credentials", credentials, data, expected_exit_code=2)
    assert "a.jsonl" in result.stderr
    assert "11" in result.stderr.split("a.jsonl")[-1]
    assert list_sessions(cluster, credentials) == []
    result = run_command("train", "--credentials", credentials, data, "--skip-invalid")
    assert "trained 10 " in result.stdout
    assert "left out 1 invalid" in result.stdout


@pytest.mark.parametrize(
    ("trainer_name", "message"),
    [
        ("missing:train", "cannot load"),
        ("os:sep", "not a function"),
        ("os:getcwd", "must accept"),
        ("asyncio:sleep", "is async"),
        ("operator:is_", "without finishing"),
    ],
)
def test_unusable_trainer_is_refused(create_member, trainer_name, message):
    credentials, data = create_member("a", range(10))
    arguments = ["train", "--credentials", credentials, data, "--trainer", trainer_name]
    assert message in run_command(*arguments, expected_exit_code=2).stderr


def test_fake_trainer_refuses_another_model():
    with pytest.raises(InputError, match=r"not the fake trainer's.*--trainer"):
        check_fake_model({})


def test_overlap_and_lookup_report_each_state(create_member, tmp_path):
    for command, indexes in [("train", [0, 1]), ("overlap", [2, 9])]:
        credentials, data = create_member(command, indexes)
        run_command(command, "--credentials", credentials, data)
    credentials, data = create_member("a", [0, 1, 2, 3, 4, 4])
    report = run_json_command(
        "overlap", "--credentials", credentials, data, "--list", "done", "--list", "shared"
    )
    assert report == {
        "record_count": 6,
        "distinct_record_count": 5,
        "unique_record_count": 3,
        "shared_record_count": 1,
        "excluded_record_count": 0,
        "done_record_count": 2,
        "invalid_record_count": 0,
        "records": [
            {"file": str(data), "line": line, "state": state}
            for line, state in [(1, "done"), (2, "done"), (3, "shared")]
        ],
    }
    assert (
        run_command("overlap", "--credentials", credentials, data, "--list", "shared").stdout
        == f"{data}:3\tshared\n"
    )
    rows = run_json_command(
        "lookup", "--credentials", credentials, f"{tmp_path.name} 1", f"{tmp_path.name} 2"
    )
    assert [row["state"] for row in rows] == ["done", "unclaimed"]


def test_trainer_that_raises_stop_iteration_ends_the_command(create_member):
    credentials, data = create_member("a", range(10))
    (data.parent / "custom.py").write_text("def train(weights, batches):\n    while next(batches): pass\n")
    command = [*BODEGA_COMMAND, "train", "--credentials", credentials, data, "--trainer", "custom:train"]
    process = subprocess.run(command, cwd=data.parent, capture_output=True, text=True, timeout=120)
    assert process.returncode == 1
    assert "the trainer raised StopIteration" in process.stderr


def test_record_filter_leaves_records_untrained(cluster, create_member, monkeypatch):
    credentials, data = create_member("a", range(30))
    monkeypatch.setitem(sys.modules, "filters", types.SimpleNamespace(keep=lambda row: row["index"] < 20))
    with expect_trained_once(cluster, create_member("kept", range(20))[1]):
        result = run_command("train", "--credentials", credentials, data, "--record-filter", "filters:keep")
    assert "declined 10" in result.stdout


FORKING_TRAINER_SOURCE = """
import multiprocessing, signal, time

def train(weights, batches):
    for batch in batches:
        worker = multiprocessing.get_context("fork").Process(target=time.sleep, args=(30,))
        worker.start()
        worker.terminate()
        worker.join()
        assert worker.exitcode == -signal.SIGTERM, worker.exitcode
    return {name: 0 * tensor for name, tensor in weights.items()}
"""


def test_trainer_may_terminate_a_forked_worker(create_member):
    credentials, data = create_member("a", range(200))
    (data.parent / "custom.py").write_text(FORKING_TRAINER_SOURCE)
    command = [*BODEGA_COMMAND, "train", "--credentials", credentials, data, "--trainer", "custom:train"]
    process = subprocess.run(command, cwd=data.parent, capture_output=True, text=True, timeout=120)
    assert process.returncode == 0, process.stderr
    assert "trained 200" in process.stdout


SPAWNING_TRAINER_SOURCE = """
import concurrent.futures, multiprocessing, os, signal

def train(weights, batches):
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        for index, batch in enumerate(batches):
            if not os.path.exists("interrupted"):
                open("interrupted", "w").close()
                pool.submit(os.killpg, 0, signal.SIGINT).result()
    return {name: 0 * tensor for name, tensor in weights.items()}
"""


def test_ctrl_c_lets_a_spawned_worker_finish_the_batch(create_member):
    credentials, data = create_member("a", range(200))
    (data.parent / "custom.py").write_text(SPAWNING_TRAINER_SOURCE)
    command = [
        *BODEGA_COMMAND,
        "train",
        "--credentials",
        credentials,
        data,
        "--trainer",
        "custom:train",
        "--json",
    ]
    process = subprocess.run(
        command, cwd=data.parent, capture_output=True, text=True, timeout=120, start_new_session=True
    )
    assert "KeyboardInterrupt" not in process.stderr
    assert json.loads(process.stdout)["trained_record_count"] > 0


POOL_TRAINER_SOURCE = """
import multiprocessing, os, signal, time
import numpy as np

def run_step(command_pid, ignores_sigterm=False):
    if ignores_sigterm:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
    time.sleep(1)
    os.{signal_function}(command_pid, signal.SIGTERM)
    time.sleep(7)

def train(weights, batches):
    global pool
    pool = multiprocessing.get_context("fork").Pool(1)
    pool.apply(int)
    for _ in batches:
        {step}
    return {{name: np.ones_like(value) for name, value in weights.items()}}
"""


@pytest.mark.parametrize(
    ("signal_function", "step", "is_submitted"),
    [
        ("killpg", "pool.map(run_step, [os.getpid()])", False),
        ("killpg", "pool.apply(run_step, [os.getpid(), True])", True),
        ("kill", "pool.map(run_step, [os.getpid()])", True),
        ("killpg", "multiprocessing.pool.ThreadPool(1).map(run_step, [os.getpid()])", True),
    ],
)
def test_sigterm_ends_a_trainer_with_a_pool(create_member, signal_function, step, is_submitted):
    credentials, data = create_member("a", range(200))
    (data.parent / "custom.py").write_text(
        POOL_TRAINER_SOURCE.format(signal_function=signal_function, step=step)
    )
    command = [*BODEGA_COMMAND, "train", "--credentials", credentials, data, "--trainer", "custom:train"]
    process = subprocess.run(
        command, cwd=data.parent, capture_output=True, text=True, timeout=60, start_new_session=True
    )
    assert process.returncode == 1, process.stderr
    assert ("in 1 updates" in process.stdout) == is_submitted


HANDLER_TRAINER_SOURCE = """
import multiprocessing, os, pathlib, signal, sys, time

def run_step():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit({exit_code}))
    time.sleep(1)
    pathlib.Path("signalled").touch()
    os.killpg(0, signal.SIGTERM)
    time.sleep(60)

def train(weights, batches):
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        for _ in batches:
            pool.apply(run_step)
"""

# The sampling thread sleeps until the pool has replaced its worker, which makes the race deterministic.
UNSAMPLED_POOL_TRAINER_SOURCE = """
import multiprocessing, os, pathlib, signal, threading, time, types
from bodega.cli import signals

is_sleeping = threading.Event()

def sleep_until_replacement(seconds):
    is_sleeping.set()
    while len(list(pathlib.Path().glob("worker-*"))) < 2:
        time.sleep(0.01)
    time.sleep(seconds)

def run_step():
    pathlib.Path("signalled").touch()
    os.killpg(0, signal.SIGTERM)

def train(weights, batches):
    signals.time = types.SimpleNamespace(sleep=sleep_until_replacement)
    is_sleeping.wait()
    with multiprocessing.get_context("fork").Pool(1, lambda: open(f"worker-{os.getpid()}", "w")) as pool:
        pool.apply(run_step)
"""


@pytest.mark.parametrize(
    "trainer_source",
    [
        pytest.param(HANDLER_TRAINER_SOURCE.format(exit_code=1), id="exit-1"),
        pytest.param(HANDLER_TRAINER_SOURCE.format(exit_code=0), id="exit-0"),
        pytest.param(UNSAMPLED_POOL_TRAINER_SOURCE, id="unsampled"),
    ],
)
def test_sigterm_ends_a_trainer_whose_worker_exits_in_its_handler(create_member, trainer_source):
    credentials, data = create_member("a", range(200))
    (data.parent / "custom.py").write_text(trainer_source)
    command = [*BODEGA_COMMAND, "train", "--credentials", credentials, data, "--trainer", "custom:train"]
    with subprocess.Popen(command, cwd=data.parent, start_new_session=True) as process:
        try:
            wait_until((data.parent / "signalled").exists, 60)
            assert process.wait(20) == 1
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)


SUBPROCESS_TRAINER_SOURCE = """
import subprocess

def train(weights, batches):
    worker = subprocess.Popen(["sleep", "120"])
    print("worker", worker.pid, flush=True)
    worker.wait()
"""


def test_second_ctrl_c_ends_the_trainers_subprocess(create_member):
    credentials, data = create_member("a", range(10))
    (data.parent / "custom.py").write_text(SUBPROCESS_TRAINER_SOURCE)
    command = [*BODEGA_COMMAND, "train", "--credentials", credentials, data, "--trainer", "custom:train"]
    with subprocess.Popen(command, cwd=data.parent, stderr=subprocess.PIPE, text=True) as process:
        for expected_text in ("worker", "press Ctrl-C again"):
            next(line for line in process.stderr if expected_text in line)
            process.send_signal(signal.SIGINT)
        process.communicate(timeout=60)  # The worker has the pipe too.
    assert process.returncode == -signal.SIGINT
