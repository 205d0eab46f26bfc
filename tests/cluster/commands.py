"""Runs the `bodega` command as a user does, and a member's client with an exact check of the model."""

import asyncio
import json
import subprocess
import sys
import time

import numpy as np
from click.testing import CliRunner

from bodega.cli.main import main
from bodega.client.async_client import AsyncClient
from bodega.client.fake_trainer import FAKE_TENSOR_NAME, compute_fake_delta
from bodega.client.fake_training import run_fake_training
from bodega.cluster.health.status import fetch_status
from bodega.cluster.model import fetch_model
from bodega.cluster.temporary_ledger import run_ledger_if_stopped
from bodega.protocol.run.run_settings import ChangeRunSettings

BODEGA_COMMAND = [sys.executable, "-m", "bodega"]


def run_command(*arguments, expected_exit_code=0):
    """Run in this process, which saves an interpreter's start."""
    result = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == expected_exit_code, result.output
    return result


def start_command(*arguments):
    return subprocess.Popen([*BODEGA_COMMAND, *map(str, arguments)], stderr=subprocess.PIPE, text=True)


def get_status(cluster):
    return asyncio.run(fetch_status(cluster))


def save_ledger_limits(cluster, **limits):
    """Change them in the ledger of the stopped `cluster`."""

    async def change_limits():
        async with cluster.connect_as_operator() as router:
            await router.call_leader(ChangeRunSettings(limits), 60.0)

    with run_ledger_if_stopped(cluster):
        asyncio.run(change_limits())


def get_pids(cluster):
    return {p.name: cluster.get_local_process(p).read_pid() for p in cluster.list_local_processes()}


def wait_until(predicate, timeout_seconds=120):
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"{predicate} is still false after {timeout_seconds} s"
        time.sleep(0.2)
    return result


def create_client(cluster, name, texts, credentials_path=None):
    directory = cluster.path.parent / f"{cluster.path.name}-{name}"
    directory.mkdir()
    source_path = directory / "records.jsonl"
    source_path.write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))
    if credentials_path is None:
        credentials_path = directory / "member.toml"
        cluster.add_member(name, credentials_path)
    return AsyncClient(
        credentials=credentials_path, source=[source_path], state_directory=directory / "state"
    )


def train_texts(cluster, name, texts, credentials_path=None, records_per_update=100):
    async def run_client():
        async with create_client(cluster, name, texts, credentials_path) as client:
            await run_fake_training(client, records_per_update=records_per_update)

    asyncio.run(run_client())


def check_model(cluster, texts):
    expected = compute_fake_delta(cluster.read_operator_credentials().fake_trainer_seed, set(texts))
    model = asyncio.run(fetch_model(cluster))
    np.testing.assert_array_equal(model[FAKE_TENSOR_NAME], expected[FAKE_TENSOR_NAME])
