"""A client in a batch queue: tasks are sized by time, and a signal or a deadline saves the running one."""

import asyncio
import datetime
import json
import multiprocessing
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import bodega
from bodega.client.fake_trainer import compute_fake_delta
from bodega.client.stopping import STOP_SIGNALS, handle_stop_signals
from tests.client.real_processes import expect_trained_once, list_sessions, wait_for_renewal_process
from tests.client.simulated import create_texts, simulate
from tests.cluster.commands import run_command

SLURM_PATH = Path(__file__).parents[2] / "examples" / "slurm"
TEXTS = create_texts(200)


@simulate()
async def test_tasks_end_at_their_time_limit(harness):
    async with harness.create_client(TEXTS) as client:
        counts = []
        async for task in client.iter_tasks(100, max_seconds=2.4):
            texts = await harness.train_task(task, batch_size=4, step_seconds=0.25)
            counts.append((await task.submit(harness.compute_delta(texts))).record_count)
    assert counts[0] == 40
    assert all(30 <= count < 40 for count in counts[1:-1])
    await harness.check_model(TEXTS)


@simulate()
async def test_a_trainer_that_reads_ahead_gets_only_the_records_that_fit(harness):
    async with harness.create_client(TEXTS) as client:
        read_counts = []
        async for task in client.iter_tasks(100, max_seconds=2.4):
            batches, texts = [batch async for batch in task.iter_batches(4, auto_mark=False)], []
            read_counts.append(sum(map(len, batches)))
            while batches and not task.is_over:
                await asyncio.sleep(0.25)
                texts += batches[-1].texts
                batches.pop().mark_trained()
            await task.submit(harness.compute_delta(texts))
    assert read_counts[0] == 100
    assert max(read_counts[1:]) < 40
    await harness.check_model(TEXTS)


@simulate()
async def test_a_limit_below_one_step_still_makes_progress(harness):
    async with harness.create_client(TEXTS[:10]) as client:
        async for task in client.iter_tasks(max_seconds=0.001):
            await asyncio.sleep(1.0)
            await task.submit(harness.compute_delta(await harness.train_task(task, 4, 1.0)))
    await harness.check_model(TEXTS[:10])


@pytest.mark.parametrize("signal_number", STOP_SIGNALS)
def test_a_signal_submits_the_finished_batches(cluster, create_member, signal_number):
    credentials, data = create_member("a", range(100))
    previous_handler = signal.getsignal(signal_number)
    with expect_trained_once(cluster, data):
        with bodega.Client(credentials, data, stop_on_signals=True) as client:
            for task in client.iter_tasks():
                texts = []
                for batch in task.iter_batches(10):
                    signal.raise_signal(signal_number)
                    signal.raise_signal(signal_number)
                    texts += batch.texts
                task.submit(compute_fake_delta(client.credentials.fake_trainer_seed, texts))
        assert client.get_statistics().trained_record_count == 10
        assert signal.getsignal(signal_number) == previous_handler
        assert not list_sessions(cluster, credentials)
        run_command("train", "--credentials", credentials, data)


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_a_forked_worker_survives_the_warning_and_not_sigterm():
    exit_codes = []
    with handle_stop_signals(lambda: None):
        for number in (signal.SIGUSR1, signal.SIGTERM):
            worker = multiprocessing.get_context("fork").Process(target=signal.raise_signal, args=[number])
            worker.start()
            worker.join()
            exit_codes.append(worker.exitcode)
    assert exit_codes == [0, -signal.SIGTERM]


def test_the_renewal_process_ignores_stop_signals(create_member):
    with bodega.Client(*create_member("a", range(10))):
        status = Path(f"/proc/{wait_for_renewal_process().pid}/status").read_text()
    ignored_mask = int(re.search(r"SigIgn:\s*(\w+)", status)[1], 16)
    assert all(ignored_mask >> (number - 1) & 1 for number in STOP_SIGNALS)


@simulate()
async def test_a_deadline_submits_the_finished_batches(harness):
    client = harness.create_client(TEXTS)
    client._deadline_time = time.time() + 20
    async with client:
        (texts,) = await harness.train_all(client, max_records=200, batch_size=1, step_seconds=1.0)
    assert 0 < len(texts) <= 21
    assert not (await harness.fetch_summary()).sessions
    await harness.check_model(texts)


@pytest.mark.parametrize(("offset_seconds", "trained_count"), [(-1, 0), (3600, 10)])
def test_the_command_takes_a_deadline_in_both_formats(create_member, offset_seconds, trained_count):
    deadline = time.time() + offset_seconds
    for index, text in enumerate([deadline, datetime.datetime.fromtimestamp(deadline).isoformat()]):
        credentials, data = create_member(f"m{index}", range(10 * index, 10 * index + 10))
        arguments = ["--credentials", credentials, data, "--deadline", text, "--json"]
        result = run_command("train", *arguments, expected_exit_code=int(not trained_count))
        assert json.loads(result.stdout)["trained_record_count"] == trained_count


@pytest.mark.parametrize(
    ("option", "value", "message"),
    [
        ("--deadline", "3600", "not a Unix time"),
        ("--deadline", "tomorrow", "ISO 8601"),
        ("--seconds-per-update", "inf", "max_seconds"),
        ("--base-model", ".", "has a recipe"),
    ],
)
def test_invalid_options_are_refused(create_member, option, value, message):
    arguments = ["--credentials", *create_member("a", range(1)), option, value]
    assert message in run_command("train", *arguments, expected_exit_code=2).stderr


def test_tagging_ahead_registers_nothing(create_member):
    run_command("tag", "--credentials", *create_member("a", range(50)))
    assert "50 unique" in run_command("overlap", "--credentials", *create_member("b", range(50))).stdout


def test_the_slurm_example_stops_on_its_warning_signal(cluster, create_member, tmp_path, monkeypatch):
    credentials, data = create_member("member", range(2000))
    data = data.rename(tmp_path / "corpus.jsonl")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    signal_name = re.search(r"#SBATCH --signal=B:(\w+)@", (SLURM_PATH / "train.sbatch").read_text())[1]
    Path("warned_trainer.py").write_text(f"""
import os, signal, time
from bodega.client.fake_trainer import compute_fake_delta

def train(weights, batches):
    texts = list(next(batches).texts)
    os.kill(int(os.environ["BATCH_SHELL_PID"]), signal.SIG{signal_name})
    for batch in batches:
        time.sleep(0.1)
        texts += batch.texts
    return compute_fake_delta({cluster.read_operator_credentials().fake_trainer_seed!r}, texts)
""")
    subprocess.run(["bash", SLURM_PATH / "tag.sbatch"], check=True)
    command = ["bash", "-c", 'BATCH_SHELL_PID=$$ exec bash "$@"', "-", SLURM_PATH / "train.sbatch", "--json"]
    with expect_trained_once(cluster, data):
        options = ["--trainer=warned_trainer:train", "--batch-size=1"]
        summary = json.loads(subprocess.run([*command, *options], stdout=subprocess.PIPE).stdout)
        assert summary["cached_record_count"] == 2000
        assert 0 < summary["trained_record_count"] < 2000
        assert not list_sessions(cluster, credentials)
        subprocess.run(command, check=True)
