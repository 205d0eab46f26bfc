# ruff: noqa: E402
"""FSDP2 and DDP in each connector, on CPU ranks under torchrun."""

import subprocess

import pytest

from tests.integrations.counting import RECORD_COUNT
from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "accelerate", "lightning")

from tests.integrations.test_distributed import get_credentials_path, run_ranks


@pytest.fixture
def run_scenarios(counting_cluster, counting_run, tmp_path):
    def run_and_check(*names, rank_count=2):
        run_ranks(
            "sharded_member", get_credentials_path(counting_cluster), tmp_path, *names, rank_count=rank_count
        )
        assert counting_run.fetch_counts() == [len(names) * (1 + index % 3) for index in range(RECORD_COUNT)]

    return run_and_check


def test_train_model_trains_each_window_once_on_four_ranks(run_scenarios):
    run_scenarios("after_refusals", "hybrid_shards", "with_overflows", rank_count=4)


def test_frameworks_train_each_window_once(run_scenarios):
    run_scenarios("accelerate_ddp", "transformers_fsdp2", "lightning", "lightning_fsdp2")


def test_rank_that_dies_costs_only_its_attempt(run_scenarios, counting_run, monkeypatch):
    monkeypatch.setenv("KILL_RANK", "1")
    with pytest.raises(subprocess.CalledProcessError):
        run_scenarios("until_killed")
    assert sum(map(bool, counting_run.fetch_counts())) == 16
    monkeypatch.delenv("KILL_RANK")
    run_scenarios("until_killed")
