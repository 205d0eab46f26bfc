"""Backups under random faults, and the checker's verdict on the restored run."""

from msgspec.structs import replace

from bodega.cluster.backup import node_data
from bodega.simulation.deterministic.restores import run_restore_seed

SEED = 1


def test_a_restored_run_keeps_every_promise():
    result = run_restore_seed(SEED)
    assert result.failures == []
    assert result.counters["restore point added"] > 1


def test_the_checker_rejects_a_restore_with_wrong_tags_and_updates(monkeypatch):
    iter_row_batches, create_entry = node_data.NodeDataWriter._iter_row_batches, node_data.UpdateEntry

    def iter_changed_batches(writer, shard):
        for batch in iter_row_batches(writer, shard):
            for rows in batch:
                rows[:, 0] ^= 1
            yield batch

    monkeypatch.setattr(node_data.NodeDataWriter, "_iter_row_batches", iter_changed_batches)
    monkeypatch.setattr(
        node_data,
        "UpdateEntry",
        lambda update, position: create_entry(replace(update, member_number=0), position),
    )
    failures = str(run_restore_seed(SEED).failures)
    assert "P2: a restored tag was not done" in failures
    assert "P1: the restore has changed" in failures
