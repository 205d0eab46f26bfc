import contextlib
import fcntl
import tarfile
from pathlib import Path

import pytest

from tests.cluster.released_run import continue_run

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
