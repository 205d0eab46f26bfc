"""A run that an earlier version starts and is killed in, and that this version continues.

    OLD_PYTHON released_run.py write DIRECTORY sum|mean|clipped|pending|backup [NETWORK]
    python released_run.py continue DIRECTORY

The machines are NETWORK.1 to NETWORK.5, or on one host without it. With addresses that are not loopback,
each runs `bodega serve` in its network namespace (benchmarks/independent_check/run_upgrade.sh).

`clipped` is a `mean` run of release 0.2.0 with a clipped update and a deferred one. `pending` is `mean`
without the open task, which release 0.4.0 does not start while two updates await aggregation. `backup` is
`sum` with a backup after the second member, in which "holder" has excluded EXCLUDED_IDS.

released_runs/RELEASE-SCENARIO.tar.xz is such a directory from release 0.1.0 (commit 4c48f5f), 0.2.0
(12c6ecb), 0.3.0 (9b86628), 0.4.0 (e250239), 0.5.0 (b56ce79d) or 0.6.0 (ba731284), with a NETWORK in
127.0.0.0/8. It lacks the logs, the pid files and `backup-locations`, which describe the host. Its
certificates last a century, and its keys protect nothing.
"""

import contextlib
import datetime
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import safetensors.numpy

import bodega
from bodega.cli.main import main
from bodega.transport import certificates

# The first two are aggregated, the next two only accepted, and the last has open claims.
RECORD_IDS = {
    "first": range(101),
    "second": range(50, 203),
    "third": range(150, 228),
    "fourth": range(200, 303),
    "holder": range(250, 400),
}
EXCLUDED_IDS = range(400, 410)
UNAGGREGATED_IDS = [range(203, 228), range(228, 303)]
# F16 has a spacing of 1 here, so the result is right only with the stored master weights.
INITIAL_MODEL = {
    "counts": np.zeros(8, np.int64),
    "single": np.ones(8, np.float32),
    "half": np.full(8, 1024, np.float16),
}
_CHECKPOINT_SETTINGS = (
    "[settings.shard]\ncheckpoint_log_bytes = 2048\n[settings.ledger]\ncheckpoint_log_bytes = 1024\n"
)
# The ledger's replicas save after every entry, now and then, and never.
_LEDGER_CHECKPOINT_BYTES = {"machine-1": 1, "machine-2": 1024, "machine-3": 2**30}
CLIPPED_RUN_DELTA = {
    "counts": np.full(8, 128),
    "single": np.ones(8, np.float32),
    "half": np.full(8, 2, np.float16),
}
_TIMEOUT_SECONDS = 120
_BODEGA_COMMAND = [sys.executable, "-m", "bodega"]


def compute_delta(record_ids):
    """Every value, and every quarter of one, is exact in its dtype."""
    counts = np.bincount(np.array(record_ids) ** 2 % 11 % 8, minlength=8)
    return {"counts": 4 * counts, "single": np.float32(counts / 8), "half": np.float16(counts / 16)}


def compute_expected_model(shares, stop_id):
    """`shares` are those of the unaggregated updates. Under `mean`, a member alone gets a full step."""
    terms = [(1, [*range(203), *range(303, stop_id)]), *zip(shares, UNAGGREGATED_IDS, strict=True)]
    return {
        name: sum((share * compute_delta(ids)[name].astype(float) for share, ids in terms), initial).astype(
            initial.dtype
        )
        for name, initial in INITIAL_MODEL.items()
    }


def compute_clipped_run_model(factor):
    return {
        name: (initial + factor * CLIPPED_RUN_DELTA[name].astype(float)).astype(initial.dtype)
        for name, initial in INITIAL_MODEL.items()
    }


def run_command(*arguments):
    return main(list(map(str, arguments)), standalone_mode=False)


def read_status(directory):
    command = [*_BODEGA_COMMAND, "status", directory / "cluster", "--json"]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)


def wait_for_health(directory):
    deadline = time.monotonic() + _TIMEOUT_SECONDS
    while not (status := read_status(directory))["is_healthy"]:
        assert time.monotonic() < deadline, status["problems"]


def export_model(directory, *options):
    run_command(
        "model", "export", directory / "cluster", "--output", directory / "exported.safetensors", *options
    )
    model = safetensors.numpy.load_file(directory / "exported.safetensors")
    (directory / "exported.safetensors").unlink()
    return model


def open_client(directory, name):
    return bodega.Client(
        directory / f"{name}.toml", [directory / f"{name}.jsonl"], directory / f"{name}-state"
    )


def read_record_ids(task):
    task.load_model()
    return [int(text) for batch in task.iter_batches() for text in batch.texts]


def train_member(directory, name):
    with open_client(directory, name) as client:
        for task in client.iter_tasks():
            assert task.submit(compute_delta(read_record_ids(task))).accepted
        return client.get_statistics()


def submit_scaled_update(directory, name, scale):
    with open_client(directory, name) as client:
        tasks = client.iter_tasks(max_records=20)
        assert len(read_record_ids(task := next(tasks))) == 20
        assert task.submit({name: scale * values for name, values in CLIPPED_RUN_DELTA.items()}).accepted


def start_machines(directory, command="serve"):
    return {
        path.name: subprocess.Popen(["ip", "netns", "exec", path.name, *_BODEGA_COMMAND, command, path])
        for path in directory.glob("machines/*")
    }


def stop_machines(supervisors):
    for supervisor in supervisors.values():
        supervisor.terminate()
    for supervisor in supervisors.values():
        supervisor.wait()


def initialize_run(directory, aggregation, network):
    certificates._AUTHORITY_VALIDITY = certificates._CERTIFICATE_VALIDITY = datetime.timedelta(days=36_500)
    model_path, cluster_path = directory / "initial.safetensors", directory / "cluster"
    safetensors.numpy.save_file(INITIAL_MODEL, model_path)
    options = ["--model", model_path, "--aggregation", aggregation, "--lease-seconds", 5, "--shards", 2]
    if network:
        roles = [["registry", "store"]] * 3 + [["aggregator"], ["key-service"]]
        tables = (
            f'[[machines]]\nname = "machine-{number}"\nhost = "{network}.{number}"\nprocess_count = 1\n'
            f"roles = {json.dumps(names)}\n"
            for number, names in enumerate(roles, 1)
        )
        (directory / "machines.toml").write_text("".join(tables) + _CHECKPOINT_SETTINGS)
        options += ["--machines", directory / "machines.toml"]
    run_command("init", cluster_path, *options)
    for name, record_ids in RECORD_IDS.items():
        run_command("member", "add", cluster_path, name, "--output", directory / f"{name}.toml")
        (directory / f"{name}.jsonl").write_text("".join(f'{{"text": "{i}"}}\n' for i in record_ids))
    for name, byte_count in _LEDGER_CHECKPOINT_BYTES.items() if network else ():
        path = cluster_path / "nodes" / name / "node.toml"
        path.write_text(path.read_text().replace("log_bytes = 1024", f"log_bytes = {byte_count}"))
    if network and not network.startswith("127."):
        (directory / "machines").mkdir()
        for path in cluster_path.glob("nodes/*"):
            path.rename(directory / "machines" / path.name)


def write_backup(directory):
    cluster_path, path = directory / "cluster", directory / "excluded.jsonl"
    path.write_text("".join(f'{{"text": "{i}"}}\n' for i in EXCLUDED_IDS))
    run_command("exclusions", "allow", cluster_path, "holder")
    run_command("exclude", path, "--credentials", directory / "holder.toml")
    run_command("key", "export", cluster_path, "--output", directory / "key.toml")
    run_command("key", "export-authority", cluster_path, "--output", directory / "authority.toml")
    run_command("backup", cluster_path, "--output", directory / "backup")


def write_run(directory, scenario, network=None):
    directory.mkdir()
    (directory / "aggregation").write_text(scenario)
    initialize_run(directory, "sum" if scenario in ("sum", "backup") else "mean", network)
    supervisors = start_machines(directory)
    if not supervisors:
        run_command("up", directory / "cluster", "--detach")
    wait_for_health(directory)
    for name, scale in (("first", 1), ("third" if scenario == "clipped" else "second", 64)):
        if scenario == "clipped":
            submit_scaled_update(directory, name, scale)
        else:
            train_member(directory, name)
        export_model(directory)  # Waits for the update.
    if scenario == "backup":
        write_backup(directory)
    for supervisor in supervisors.values():
        supervisor.kill()  # It would restart the aggregator.
    pids = {process["name"]: process["pid"] for process in read_status(directory)["processes"]}
    os.kill(pids.pop(next(name for name in pids if name.endswith("aggregator"))), signal.SIGKILL)
    for name in () if scenario == "clipped" else ("third", "fourth"):
        assert train_member(directory, name).accepted_update_count == 1
    with open_client(directory, "holder") as client:
        tasks = client.iter_tasks(max_records=20 if scenario == "clipped" else 4096)
        if scenario != "pending":
            assert len(read_record_ids(next(tasks))) == (20 if scenario == "clipped" else 97)
        if scenario == "clipped":  # This update is deferred while a third member trains.
            submit_scaled_update(directory, "third", 1024)
            time.sleep(1)  # The followers learn that it is committed.
        for pid in pids.values():
            os.kill(pid, signal.SIGKILL)
        os._exit(0)  # As if killed: the session stays open.


def upgrade_machines(directory, supervisors):
    """The steps of CHANGELOG.md for several hosts."""
    run_command("upgrade", directory / "cluster")
    paths = list(directory.glob("cluster/nodes/*/gateway.toml"))
    assert len(paths) == 3
    for path in paths:
        shutil.copy(path, directory / "machines" / path.parent.name)
    stop_machines(supervisors)
    supervisors |= start_machines(directory)


def finish_run(directory, shares):
    np.testing.assert_equal(export_model(directory), compute_expected_model(shares, 303))
    for name, expected_count in (("fourth", 0), ("holder", 97)):
        statistics = train_member(directory, name)
        assert statistics.cached_record_count == len(RECORD_IDS[name]), statistics
        assert statistics.trained_record_count == expected_count, statistics
    np.testing.assert_equal(export_model(directory), compute_expected_model(shares, 400))


def finish_clipped_run(directory):
    """The clip factor is (4 / scale) ** 2. The deferred update shares its round with the holder's task."""
    factors = np.cumsum([0, 1, 64 * (4 / 64) ** 2, 0.5 * 1024 * (4 / 1024) ** 2, 16])
    np.testing.assert_equal(export_model(directory), compute_clipped_run_model(factors[3]))
    deadline = time.monotonic() + _TIMEOUT_SECONDS
    while read_status(directory)["session_count"]:  # The holder's task would halve the next share.
        assert time.monotonic() < deadline
        time.sleep(1)
    submit_scaled_update(directory, "holder", 16)
    np.testing.assert_equal(export_model(directory), compute_clipped_run_model(factors[4]))
    for version, factor in enumerate(factors):
        np.testing.assert_equal(
            export_model(directory, "--version", version), compute_clipped_run_model(factor)
        )


def check_buffer_names(directory):
    """The model declares no buffers. After the migration, only `half` may be one."""
    zeros, errors = {name: 0 * values for name, values in CLIPPED_RUN_DELTA.items()}, []
    with open_client(directory, "fourth") as client:
        for name, task in zip(["single", "half"], client.iter_tasks(max_records=1), strict=False):
            read_record_ids(task)
            try:
                assert task.submit(zeros | {name: CLIPPED_RUN_DELTA[name]}, buffer_names=[name]).accepted
            except bodega.InputError as error:
                errors.append(str(error))
    assert ["'single' is no buffer" in error for error in errors] == [True], errors


def migrate_run(directory, options):
    migrations = start_machines(directory, "migrate")
    deadline = time.monotonic() + _TIMEOUT_SECONDS
    try:
        while subprocess.run([*_BODEGA_COMMAND, "migrate", directory / "cluster", *options]).returncode:
            assert migrations  # They may not listen yet.
            assert time.monotonic() < deadline
    finally:
        stop_machines(migrations)


def continue_run(directory):
    scenario, cluster_path = (directory / "aggregation").read_text(), directory / "cluster"
    migrate_run(directory, ["--buffers", "ha*"] if scenario in ("mean", "clipped") else [])
    with contextlib.ExitStack() as cleanup:
        if supervisors := start_machines(directory):
            cleanup.callback(stop_machines, supervisors)
            upgrade_machines(directory, supervisors)
            wait_for_health(directory)
        else:
            cleanup.callback(run_command, "down", cluster_path)
            run_command("up", cluster_path, "--detach")
        if scenario == "clipped":
            finish_clipped_run(directory)
            check_buffer_names(directory)
        else:  # The pending updates of a `mean` run of 0.1.0 are averaged.
            finish_run(directory, (0.25, 0.75) if scenario == "mean" else (1, 1))
        assert not run_command("audit", cluster_path)


if __name__ == "__main__":
    {"write": write_run, "continue": continue_run}[sys.argv[1]](Path(sys.argv[2]).resolve(), *sys.argv[3:])
