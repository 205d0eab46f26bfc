import contextlib
import fcntl
import shutil
import tarfile
from pathlib import Path

import pytest

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import start_cluster, stop_cluster
from tests.cluster.commands import get_status, wait_until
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


def test_upgrade_waits_until_the_data_of_another_run_is_moved_away(tmp_path):
    def count_foreign_groups():
        return sum(
            "logs of different runs" in problem.description for problem in get_status(cluster).problems
        )

    data_path, cluster = "cluster/nodes/machine-3/data", ClusterDirectory(tmp_path / "cluster")
    with extract_run("0.2.0-sum", tmp_path / "foreign"):
        for directory in list((tmp_path / "foreign" / data_path).glob("*/groups/shard-*/state")):
            shutil.rmtree(directory)
    with extract_run("0.3.0-sum", tmp_path):
        shutil.rmtree(tmp_path / data_path)
        (tmp_path / "foreign" / data_path).rename(tmp_path / data_path)
        try:
            start_cluster(cluster)
            wait_until(
                lambda: count_foreign_groups() == 3 or any(g.leader for g in get_status(cluster).groups)
            )
            assert not any(group.leader for group in get_status(cluster).groups)
        finally:
            stop_cluster(cluster)
        shutil.rmtree(tmp_path / data_path)
        continue_run(tmp_path)
