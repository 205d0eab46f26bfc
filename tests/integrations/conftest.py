import os

import pytest

from tests.integrations.counting import open_counting_cluster

# Inherited by subprocesses. No test contacts a model hub or Flower's servers.
os.environ.update(
    HF_HUB_OFFLINE="1", FLWR_TELEMETRY_ENABLED="0", FLWR_DISABLE_UPDATE_CHECK="1", OMP_NUM_THREADS="1"
)


@pytest.fixture(scope="module")
def counting_cluster(tmp_path_factory):
    with open_counting_cluster(tmp_path_factory.mktemp("counting")) as cluster:
        yield cluster


@pytest.fixture
def counting_run(counting_cluster):
    return counting_cluster.start_run()
