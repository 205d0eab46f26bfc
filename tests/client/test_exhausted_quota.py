"""An exhausted key quota ends a run only after the records that have tags are trained."""

import pytest

import bodega
from bodega.client.fake_trainer import compute_fake_delta
from bodega.protocol.errors import QuotaExceededError
from tests.client.simulated import create_texts
from tests.cluster.commands import get_status, run_command, wait_until
from tests.sources.corpus_support import write_json_lines


@pytest.mark.parametrize("is_tagged_file_first", [True, False])
def test_tagged_records_are_trained_before_the_quota_error(start_new_cluster, tmp_path, is_tagged_file_first):
    cluster = start_new_cluster(
        node_count=1, settings={"key_service": {"max_evaluations_per_member": 24_000}}
    )
    credentials = cluster.add_member("library", tmp_path / "library.toml")
    tagged_texts, trained_texts = create_texts(20_000, "tagged"), []
    tagged_path = write_json_lines(tmp_path / "tagged.jsonl", tagged_texts)
    added_path = write_json_lines(tmp_path / "added.jsonl", create_texts(60_000, "added"))
    options = ["--credentials", tmp_path / "library.toml", "--state-directory", tmp_path / "state"]
    run_command("overlap", tagged_path, *options)

    def train_records(client):
        for task in client.iter_tasks(max_records=5000):
            texts = [text for batch in task.iter_batches(1000) for text in batch.texts]
            task.submit(compute_fake_delta(credentials.fake_trainer_seed, texts))
            trained_texts.extend(texts)

    paths = [tagged_path, added_path] if is_tagged_file_first else [added_path, tagged_path]
    with bodega.Client(credentials, paths, tmp_path / "state") as client:
        wait_until(lambda: not client.get_statistics().is_tagging, 60)
        with pytest.raises(QuotaExceededError, match="max_evaluations_per_member"):
            train_records(client)
        assert not client.get_statistics().is_complete
    # The chunk that spans both files needs new keys.
    assert set(trained_texts) >= set(tagged_texts[:-4096] if is_tagged_file_first else tagged_texts[4096:])
    assert get_status(cluster).done_tag_count == len(set(trained_texts)) == len(trained_texts)
    assert (
        "max_evaluations_per_member" in run_command("overlap", *paths, *options, expected_exit_code=1).stderr
    )


@pytest.mark.xfail(
    strict=True, raises=QuotaExceededError, reason="K165: a blinded repetition looks like new records"
)
def test_lost_tag_cache_costs_no_quota(start_new_cluster, tmp_path):
    cluster = start_new_cluster(node_count=1, settings={"key_service": {"max_evaluations_per_member": 200}})
    credentials = cluster.add_member("library", tmp_path / "library.toml")
    path = write_json_lines(tmp_path / "records.jsonl", create_texts(100))
    command = ["overlap", path, "--credentials", tmp_path / "library.toml", "--state-directory"]
    for name in ("first", "second"):  # Each of the two key nodes has its own quota.
        run_command(*command, tmp_path / name)
    try:
        with bodega.Client(credentials, [path], tmp_path / "third") as client:
            assert next(iter(client.iter_tasks()))
    finally:
        run_command(*command, tmp_path / "first")  # An intact cache works after a refusal too.
