"""`evaluate_model` reports no loss of a few records."""

from bodega.client.evaluation import evaluate_model


def test_loss_is_reported_only_for_a_stated_count_of_100_records(start_new_cluster, tmp_path, caplog):
    def score_weights(weights):
        return 2.5 * 700, 700

    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key")
    credentials = cluster.add_member("library", tmp_path / "library.toml")
    assert not evaluate_model(credentials, score_weights).is_reported
    assert "not reported: record_count=None" in caplog.text
    results = [evaluate_model(credentials, score_weights, record_count=count) for count in (99, 100)]
    assert [(result.loss, result.is_reported) for result in results] == [(2.5, False), (2.5, True)]
