"""Training with Bodega: one process per member on a local cluster, and an audit of what they trained."""

import asyncio
import collections
import contextlib
import json
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import torch

from bodega.cluster.health.status import fetch_confirmed_status
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.cluster.model import fetch_model
from bodega.integrations.pytorch import save_initial_model
from bodega.protocol.ledger_messages import ListUpdates

LEASE_SECONDS = 10
TIMEOUT_SECONDS = 3600


def read_batches(log_path):
    return [json.loads(line) for line in log_path.read_text().split("\n")[:-1]]


def kill_ledger_leader(cluster):
    """Kill every process of the server that leads the ledger."""
    reports = asyncio.run(fetch_confirmed_status(cluster)).processes
    node = next(report.node for report in reports if "ledger" in report.leader_of)
    for process in cluster.list_local_processes():
        if process.node == node:
            cluster.get_local_process(process).send_signal(signal.SIGKILL)


def run_members(cluster, directory, member_texts, options, identity_field):
    """Train until every member is done, and return the batches that they logged.

    When the first member is in its third task, it and a server are killed, and the last member joins. Both
    are started again after the duration of a lease.
    """
    log_paths = [directory / f"batches-{index}.jsonl" for index in range(len(member_texts))]
    commands = []
    for index, texts in enumerate(member_texts):
        credentials_path, records_path = directory / f"member-{index}.toml", directory / f"{index}.jsonl"
        cluster.add_member(f"member-{index}", credentials_path)
        rows = ({"text": text, "location": f"{index}:{line}"} for line, text in enumerate(texts))
        records_path.write_text("".join(json.dumps(row) + "\n" for row in rows))
        log_paths[index].touch()
        arguments = [
            options.model,
            credentials_path,
            records_path,
            identity_field,
            directory / f"state-{index}",
        ]
        arguments += [log_paths[index], options.records_per_update, options.seed]
        commands.append([sys.executable, Path(__file__).with_name("member.py"), *map(str, arguments)])

    with contextlib.ExitStack() as stack:

        def start_member(command):
            process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
            stack.callback(process.kill)
            return process

        processes = [start_member(command) for command in commands[:-1]]
        while len({batch["update_id"] for batch in read_batches(log_paths[0])}) < 3:
            if processes[0].poll() is not None:
                sys.exit(f"the first member exited with code {processes[0].returncode} before its third task")
            time.sleep(0.05)
        processes[0].kill()
        kill_ledger_leader(cluster)
        processes.append(start_member(commands[-1]))
        time.sleep(LEASE_SECONDS)
        asyncio.run(launch_cluster(cluster))
        processes[0] = start_member(commands[0])
        for process in processes:
            if exit_code := process.wait(TIMEOUT_SECONDS):
                sys.exit(f"a member exited with code {exit_code}")
    return [batch for path in log_paths for batch in read_batches(path)]


async def fetch_accepted_update_ids(cluster):
    update_ids = []
    async with cluster.connect_as_operator() as router:
        while updates := await router.call_leader(ListUpdates(after_update_number=len(update_ids))):
            update_ids += [update.update_id for update in updates]
    return set(update_ids)


def train_collectively(model, member_texts, options, deduplicate):
    """Leave the result in `model`, and return its counts. Exit if the accepted updates have wrong records.

    Without `deduplicate`, a record is identified by its member and line instead of by its text.
    """
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        save_initial_model(model.module, directory / "initial.safetensors")
        cluster_options = ClusterOptions(
            registry_process_count=1,
            key_process_count=1,
            lease_seconds=LEASE_SECONDS,
            model_path=directory / "initial.safetensors",
        )
        cluster = initialize_cluster(directory / "cluster", cluster_options)
        try:
            asyncio.run(launch_cluster(cluster))
            batches = run_members(
                cluster, directory, member_texts, options, "text" if deduplicate else "location"
            )
            accepted_ids = asyncio.run(fetch_accepted_update_ids(cluster))
            weights = asyncio.run(fetch_model(cluster))
            status = asyncio.run(fetch_confirmed_status(cluster))
        finally:
            stop_cluster(cluster)
    model.set_weights({name: torch.from_numpy(array) for name, array in weights.items()})

    accepted_batches = [batch for batch in batches if batch["update_id"] in accepted_ids]
    trained = collections.Counter(tuple(window) for batch in accepted_batches for window in batch["windows"])
    texts = [text for texts in member_texts for text in texts]
    texts = set(texts) if deduplicate else texts
    expected = collections.Counter(tuple(w["input_ids"]) for text in texts for w in model.split_text(text))
    if trained != expected:
        sys.exit(f"missing windows: {expected - trained}; extra windows: {trained - expected}")
    if not status.done_tag_count == status.accepted_record_count == len(texts):
        sys.exit(f"{status.done_tag_count=} and {status.accepted_record_count=}, expected {len(texts)}")
    return {
        "trained_record_count": len(texts),
        "distinct_record_count": len(set(texts)),
        "step_count": len(accepted_batches),
        "discarded_step_count": len(batches) - len(accepted_batches),
    }
