"""One member on two CPU ranks under torchrun."""

import json
import re
import subprocess
import sys

import pytest

import bodega
from tests.integrations.counting import RECORD_COUNT
from tests.integrations.extras import REPOSITORY_PATH, require_modules

require_modules("torch", "transformers", "accelerate")


def run_ranks(module_name, *arguments, rank_count=2):
    command = [sys.executable, "-m", "torch.distributed.run", f"--nproc-per-node={rank_count}"]
    command += ["--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1"]
    command += ["-m", f"tests.integrations.{module_name}", *arguments]
    return subprocess.check_output(command, cwd=REPOSITORY_PATH, text=True)


def get_credentials_path(counting_cluster):
    return counting_cluster.cluster.path.parent / "member.toml"


def test_message_with_views_has_about_the_size_of_their_tensor():
    import torch

    from bodega.integrations.parallel.distributed import _decode_outcome, _encode_outcome

    ids = torch.arange(4096)
    assert len(message := _encode_outcome(list(ids.split(128)), None)) < 2 * ids.nbytes
    assert torch.cat(_decode_outcome(message)).equal(ids)


def test_check_untrained_refuses_a_withdrawn_record_on_every_rank(counting_cluster, tmp_path):
    (records_path := tmp_path / "records.jsonl").write_text('{"text": "withdrawn from two ranks"}\n')
    output = run_ranks("withdrawing_member", get_credentials_path(counting_cluster), records_path, tmp_path)
    assert "rank 0 refused" in output
    assert "rank 1 refused" in output


@pytest.mark.parametrize("framework", ["pytorch", "huggingface"])
def test_each_window_is_trained_once(counting_cluster, counting_run, tmp_path, framework):
    records_path = tmp_path / "records.jsonl"
    rows = [{"text": f"{framework} {index}", "id": index} for index in range(RECORD_COUNT)]
    records_path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    output = run_ranks(
        "distributed_member", framework, get_credentials_path(counting_cluster), records_path, tmp_path
    )
    assert output.count("the ranks have different weights") == 2
    assert f"sessions: 1, tokens: {2 * RECORD_COUNT}." in output  # A window has one token.
    assert counting_run.fetch_counts() == [1 + index % 3 for index in range(RECORD_COUNT)]


@pytest.mark.parametrize("loop_name", ["train_model", "iter_steps"])
def test_only_the_record_without_a_target_is_declined(counting_cluster, counting_run, tmp_path, loop_name):
    rows = [{"text": f"{tmp_path} {index}", "id": index} for index in range(RECORD_COUNT)]
    (records_path := tmp_path / "records.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
    run_ranks("overflowing_member", loop_name, get_credentials_path(counting_cluster), records_path, tmp_path)
    assert counting_run.fetch_counts() == [index != 7 for index in range(RECORD_COUNT)]


def test_transform_may_leave_out_the_batches_of_a_rank(counting_cluster, counting_run, tmp_path):
    records_path = tmp_path / "records.jsonl"
    rows = [{"text": f"filtered {index}", "id": index} for index in range(RECORD_COUNT)]
    records_path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    run_ranks("filtering_member", get_credentials_path(counting_cluster), records_path, tmp_path)
    assert counting_run.fetch_counts() == [index % 4 == 0 for index in range(RECORD_COUNT)]


def test_statistics_do_not_count_the_substitute_for_an_empty_batch(counting_cluster, counting_run, tmp_path):
    output = run_ranks("normalizing_member", get_credentials_path(counting_cluster), tmp_path)
    assert sum(map(bool, counting_run.fetch_counts())) == 1
    assert sorted(re.findall(r"num_batches_tracked=(\d+)", output)) == ["0", "1"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K594: the other ranks get the filler's rows")
def test_synchronized_statistics_do_not_count_a_filler(counting_cluster, tmp_path):
    output = run_ranks("synchronizing_member", get_credentials_path(counting_cluster), tmp_path)
    assert float(output.split()[-1]) == pytest.approx(0.5)  # The unbiased variance of 0 and 1.


def test_sigterm_to_rank_1_stops_all_ranks_after_the_step(counting_cluster, counting_run, tmp_path):
    run_ranks("signaled_member", get_credentials_path(counting_cluster), tmp_path)
    assert sum(map(bool, counting_run.fetch_counts())) == 2


def test_sigterm_to_rank_1_interrupts_the_waits_of_rank_0(counting_cluster, tmp_path):
    (records_path := tmp_path / "records.jsonl").write_text('{"text": "claimed by another client"}\n')
    with bodega.Client(counting_cluster.credentials, [records_path], tmp_path / "other") as client:
        task = next(client.iter_tasks())
        assert list(task.iter_batches(auto_mark=False))
        output = run_ranks("waiting_member", get_credentials_path(counting_cluster), records_path, tmp_path)
    assert "rank 0 stopped" in output
    assert "rank 1 stopped" in output


def test_random_tasks_are_exact_on_three_ranks(counting_cluster, counting_run, tmp_path):
    from tests.integrations.random_member import Scenario

    run_ranks("random_member", get_credentials_path(counting_cluster), tmp_path, "8", rank_count=3)
    weights = zip(*(Scenario(seed).weights for seed in range(8)), strict=True)
    assert counting_run.fetch_counts() == pytest.approx([sum(map(sum, lists)) for lists in weights], abs=0.1)
