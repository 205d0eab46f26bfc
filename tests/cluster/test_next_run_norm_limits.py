"""The next run keeps the limits of `bodega model limit` that apply to its model."""

import math

import numpy as np
import pytest
from safetensors.numpy import save_file

from bodega.protocol.ledger_messages import SetNormLimits
from bodega.protocol.model.outliers import NormLimits
from tests.cluster.commands import run_command
from tests.cluster.test_next_run_settings import call_new_ledger


def save_model(tmp_path, element_count):
    save_file({"weight": np.ones(element_count, np.float32)}, path := tmp_path / f"model-{element_count}")
    return path


@pytest.mark.parametrize("is_stopped", [False, True])
def test_rms_limits_last_while_the_tensors_are_equal(
    start_new_cluster, create_cluster, tmp_path, tmp_path_factory, caplog, is_stopped
):
    model_path = save_model(tmp_path, 8)
    first_run = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key", model_path=model_path)
    options = ["--max-ratio", 5, "--max-rms", 0.01, "--max-buffer-rms", "inf"]
    run_command("model", "limit", first_run.path, *options)
    if is_stopped:
        run_command("down", first_run.path)
    second_run = create_cluster(previous_run_path=first_run.path, model_path=model_path)
    assert call_new_ledger(second_run, tmp_path_factory.mktemp("ledger"), SetNormLimits({})) == NormLimits(
        5, 0.01, math.inf
    )
    assert "model limit" not in caplog.text
    run_command("down", first_run.path)
    third_run = create_cluster(previous_run_path=second_run.path, model_path=save_model(tmp_path, 9))
    assert call_new_ledger(third_run, tmp_path_factory.mktemp("ledger"), SetNormLimits({})) == NormLimits(
        max_ratio=5
    )
    assert "--max-rms 0.01 --max-buffer-rms inf" in caplog.text
