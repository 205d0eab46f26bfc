"""One stop signal never costs `bodega train` its running task."""

import os
import signal
import subprocess

import pytest

from tests.cluster.commands import BODEGA_COMMAND

# It runs `on_import` while it is loaded, and `on_batch` during its first batch.
TRAINER_SOURCE = """
import logging, os, signal, subprocess, sys, threading

has_logged_stop = threading.Event()
logging.getLogger("bodega.cli.train").addFilter(lambda _: has_logged_stop.set() or True)

def request_stop(signal_number):
    os.kill(os.getpid(), signal_number)
    assert has_logged_stop.wait(30)

{on_import}

def train(weights, batches):
    for batch in batches:
        {on_batch}
    return {{name: values * 0 + 1 for name, values in weights.items()}}
"""
SIGNALLED_WORKER_SOURCE = (
    "subprocess.run([sys.executable, '-c', 'import signal; signal.raise_signal(signal.SIGUSR1)'], check=True)"
)


def run_trainer(create_member, on_import="", on_batch="pass", **options):
    credentials, data = create_member("a", range(100))
    (data.parent / "custom.py").write_text(TRAINER_SOURCE.format(on_import=on_import, on_batch=on_batch))
    command = [*BODEGA_COMMAND, "train", "--credentials", credentials, data, "--trainer", "custom:train"]
    return subprocess.run(command, cwd=data.parent, stdout=subprocess.PIPE, text=True, timeout=60, **options)


@pytest.mark.parametrize(
    "on_batch",
    [
        pytest.param("request_stop(signal.SIGTERM); os.kill(os.getpid(), signal.SIGTERM)", id="repeated"),
        pytest.param(f"{SIGNALLED_WORKER_SOURCE}; request_stop(signal.SIGINT)", id="worker"),
    ],
)
def test_task_is_submitted_after_a_signal_to_the_whole_job(create_member, on_batch):
    result = run_trainer(create_member, on_batch=on_batch)
    assert (result.returncode, "trained 32 in 1 updates" in result.stdout) == (1, True)


def test_task_is_submitted_after_the_reader_of_the_log_has_exited(create_member):
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with open(write_descriptor, "wb") as pipe:
        result = run_trainer(
            create_member, on_batch="print('step', flush=True); request_stop(signal.SIGINT)", stderr=pipe
        )
    assert (result.returncode, "trained 32 in 1 updates" in result.stdout) == (1, True)


def test_warning_signal_stops_a_command_that_is_loading(create_member):
    result = run_trainer(create_member, on_import=f"signal.raise_signal({signal.SIGUSR1.value})")
    assert (result.returncode, "trained 0 in 0 updates" in result.stdout) == (1, True)
