import asyncio
import contextlib
import fcntl
import subprocess
import sys
import tarfile
import tomllib
from pathlib import Path

import numpy as np
import pytest

from bodega.cluster.backup.cut import fetch_ledger_state
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.errors import FormatVersionError
from bodega.runtime.checked_file import read_checked_file
from tests.cluster.commands import wait_until
from tests.cluster.released_run import (
    EXCLUDED_IDS,
    compute_expected_model,
    continue_run,
    export_model,
    finish_run,
    read_status,
    run_command,
    train_member,
)

ARCHIVE_DIRECTORY = Path(__file__).with_name("released_runs")


@contextlib.contextmanager
def extract_run(name, directory):
    with (ARCHIVE_DIRECTORY / f"{name}.tar.xz").open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)  # The run's addresses are fixed.
        with tarfile.open(fileobj=file) as archive:
            archive.extractall(directory, filter="tar")
        yield


@pytest.mark.parametrize("name", ["0.1.0-sum", "0.1.0-mean", "0.2.0-sum", "0.2.0-clipped", "0.3.0-sum"])
def test_a_killed_run_of_an_earlier_release_continues_exactly(tmp_path, name):
    with extract_run(name, tmp_path):
        continue_run(tmp_path)


@pytest.mark.parametrize(("name", "shares"), [("0.4.0-sum", (1, 1)), ("0.4.0-pending", (1, 0.75))])
def test_a_killed_run_of_release_0_4_0_continues_exactly_after_the_migration(tmp_path, name, shares):
    """`shares` are those with which release 0.4.0 itself aggregates the pending updates."""
    cluster_path = tmp_path / "cluster"
    with extract_run(name, tmp_path), contextlib.ExitStack() as cleanup:
        cleanup.callback(run_command, "down", cluster_path)
        run_command("migrate", cluster_path)
        run_command("up", cluster_path, "--detach")
        upgrade = read_status(tmp_path)["upgrade"]
        assert (upgrade["cluster_version"], upgrade["required_features"]) == (6, [])
        finish_run(tmp_path, shares)
        assert not run_command("audit", cluster_path)
    # Release 0.4.0 reads only format version 1 of these files.
    assert tomllib.loads((cluster_path / "cluster.toml").read_text())["format_version"] == 3
    control_paths = list(cluster_path.glob("nodes/*/run/*.control"))
    assert len(control_paths) == 11
    for path in control_paths:
        with pytest.raises(FormatVersionError):
            read_checked_file(path, dict, 1)


def test_server_that_leads_an_unmigrated_ledger_exits_and_names_the_migration(tmp_path):
    """`bodega serve` cannot check the other machines before the start, as `bodega up` does."""
    with extract_run("0.4.0-sum", tmp_path), contextlib.ExitStack() as cleanup:
        processes = []
        for node in ("machine-1", "machine-2", "machine-3"):
            arguments = ["-m", "bodega.node.process", tmp_path / "cluster/nodes" / node, f"{node}-registry-1"]
            log_file = cleanup.enter_context((tmp_path / f"{node}.log").open("w"))
            processes.append(subprocess.Popen([sys.executable, *arguments], stderr=log_file))
            cleanup.enter_context(processes[-1])
            cleanup.callback(processes[-1].kill)
        wait_until(lambda: any(process.poll() for process in processes))
        assert any("bodega migrate" in path.read_text() for path in tmp_path.glob("*.log"))


def test_finalization_logs_the_norms_that_the_migration_could_not_compute(tmp_path, caplog):
    async def fetch_model_norms():
        async with ClusterDirectory(cluster_path).connect_as_operator() as router:
            return (await fetch_ledger_state(router, 60.0)).model_norms

    cluster_path = tmp_path / "cluster"
    with extract_run("0.4.0-pending", tmp_path), contextlib.ExitStack() as cleanup:
        data = (path := cluster_path / "initial-model.safetensors").read_bytes()
        path.unlink()  # It may be a hard link.
        path.write_bytes(data[:-1] + b"\x01")
        run_command("migrate", cluster_path)
        assert "differs from initial_model_digest" in caplog.text
        cleanup.callback(run_command, "down", cluster_path)
        run_command("up", cluster_path, "--detach")
        assert asyncio.run(fetch_model_norms()) is None
        path.write_bytes(data)
        run_command("upgrade", cluster_path, "--finalize")
        assert asyncio.run(fetch_model_norms()).total > 0


@pytest.mark.parametrize("release", ["0.5.0", "0.6.0"])
@pytest.mark.parametrize(("scenario", "shares"), [("backup", (1, 1)), ("pending", (1, 0.75))])
def test_a_killed_run_at_cluster_version_5_continues_exactly(tmp_path, release, scenario, shares):
    """`shares` are those with which `release` itself aggregates the pending updates."""
    with extract_run(f"{release}-{scenario}", tmp_path), contextlib.ExitStack() as cleanup:
        cleanup.callback(run_command, "down", tmp_path / "cluster")
        run_command("up", tmp_path / "cluster", "--detach")
        assert read_status(tmp_path)["upgrade"]["cluster_version"] == 5
        if release == "0.6.0":  # The run of the other release continues without the finalization.
            run_command("upgrade", tmp_path / "cluster", "--finalize")
        finish_run(tmp_path, shares)
        assert not run_command("audit", tmp_path / "cluster")


def test_next_run_says_that_members_must_upgrade_only_if_it_tags_by_later_rules(tmp_path, capsys):
    with extract_run("0.4.0-sum", tmp_path):
        run_command("migrate", tmp_path / "cluster")
        run_command("init", tmp_path / "second", "--previous-run", tmp_path / "cluster")
        assert "must first install" in capsys.readouterr().err
        run_command("init", tmp_path / "third", "--previous-run", tmp_path / "second")
        assert "must first install" not in capsys.readouterr().err


@pytest.mark.parametrize("release", ["0.5.0", "0.6.0"])
def test_a_backup_restores_its_model_done_tags_and_exclusions(tmp_path, release):
    run_directory, restored_path = tmp_path / "run", tmp_path / "restored"
    with extract_run(f"{release}-backup", run_directory), contextlib.ExitStack() as cleanup:
        assert not run_command("backups", "verify", run_directory / "backup")
        options = ["--tag-key", run_directory / "key.toml", "--authority", run_directory / "authority.toml"]
        options += ["--previous-run", run_directory / "cluster"]
        restored_path.mkdir()
        assert not run_command("restore", run_directory / "backup", restored_path / "cluster", *options)
        cleanup.callback(run_command, "down", restored_path / "cluster")
        run_command("up", restored_path / "cluster", "--detach")
        run_command("member", "add", restored_path / "cluster", "new", "--output", restored_path / "new.toml")
        lines = (f'{{"text": "{record_id}"}}\n' for record_id in range(EXCLUDED_IDS.stop))
        (restored_path / "new.jsonl").write_text("".join(lines))
        statistics = train_member(restored_path, "new")
        assert (statistics.skipped_record_count, statistics.excluded_record_count) == (203, len(EXCLUDED_IDS))
        np.testing.assert_equal(
            export_model(restored_path), compute_expected_model((1, 1), EXCLUDED_IDS.start)
        )
