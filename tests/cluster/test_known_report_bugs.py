"""Open bugs of the members' reports; see docs/known-bugs.md."""

import pytest

from bodega.client.evaluation import evaluate_model


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K445: evaluate_model cannot count records")
def test_loss_of_one_long_record_is_not_reported(start_new_cluster, tmp_path):
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key")
    credentials = cluster.add_member("library", tmp_path / "library.toml")
    token_count = 700
    assert not evaluate_model(credentials, lambda _: (2.5 * token_count, token_count)).is_reported
