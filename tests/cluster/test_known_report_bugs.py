"""What the ledger's losses and norms reveal about a few records."""

import asyncio
import json

import numpy as np
import pytest
from safetensors.numpy import save_file

from bodega.client.evaluation import evaluate_model
from tests.cluster.commands import create_client, run_command


def test_loss_is_reported_only_for_a_stated_count_of_100_records(start_new_cluster, tmp_path, caplog):
    def score_weights(weights):
        return 2.5 * 700, 700

    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key")
    credentials = cluster.add_member("library", tmp_path / "library.toml")
    assert not evaluate_model(credentials, score_weights).is_reported
    assert "not reported: record_count=None" in caplog.text
    results = [evaluate_model(credentials, score_weights, record_count=count) for count in (99, 100)]
    assert [(result.loss, result.is_reported) for result in results] == [(2.5, False), (2.5, True)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K445: the outlier limits need the norm")
def test_norm_of_an_update_does_not_identify_its_record_among_guesses(start_new_cluster, tmp_path):
    def compute_delta(text):
        return np.frombuffer(text.encode(), np.uint8).astype(np.float32) / 1000

    async def train_record(text):
        async with create_client(cluster, "library", [text]) as client:
            task = await anext(client.iter_tasks())
            await task.load_model()
            (batch,) = [batch async for batch in task.iter_batches()]
            await task.submit({"weight": compute_delta(*batch.texts)})

    guesses = [f"PIN {digit}" for digit in range(10)]
    save_file({"weight": np.ones(5, np.float32)}, model_path := tmp_path / "initial.safetensors")
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key", model_path=model_path)
    asyncio.run(train_record(guesses[7]))
    (update,) = json.loads(run_command("model", "updates", cluster.path, "--json").stdout)
    matches = [text for text in guesses if abs(np.linalg.norm(compute_delta(text)) - update["norm"]) < 2e-4]
    assert matches != [guesses[7]]
