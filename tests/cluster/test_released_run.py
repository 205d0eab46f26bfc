import contextlib
import fcntl
import tarfile
import tomllib
from pathlib import Path

import pytest

from bodega.protocol.errors import FormatVersionError
from bodega.runtime.checked_file import read_checked_file
from tests.cluster.released_run import continue_run, finish_run, read_status, run_command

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
def test_a_killed_run_of_release_0_4_0_needs_no_migration_and_continues_after_finalization(
    tmp_path, name, shares
):
    """`shares` are those with which release 0.4.0 itself aggregates the pending updates."""
    cluster_path = tmp_path / "cluster"
    with extract_run(name, tmp_path), contextlib.ExitStack() as cleanup:
        cleanup.callback(run_command, "down", cluster_path)
        run_command("up", cluster_path, "--detach")
        upgrade = read_status(tmp_path)["upgrade"]
        assert (upgrade["cluster_version"], upgrade["finalization_blockers"]) == (4, [])
        run_command("upgrade", cluster_path, "--finalize")
        upgrade = read_status(tmp_path)["upgrade"]
        assert (upgrade["cluster_version"], upgrade["required_features"]) == (5, [])
        finish_run(tmp_path, shares)
        assert not run_command("audit", cluster_path)
    # Release 0.4.0 reads only format version 1 of these files.
    assert tomllib.loads((cluster_path / "cluster.toml").read_text())["format_version"] == 2
    control_paths = list(cluster_path.glob("nodes/*/run/*.control"))
    assert len(control_paths) == 11
    for path in control_paths:
        with pytest.raises(FormatVersionError):
            read_checked_file(path, dict, 1)
