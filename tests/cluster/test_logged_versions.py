"""The operator's commands on a run with the default encodings, whose newest version is logged."""

import asyncio
import json

import numpy as np
from safetensors.numpy import load_file, save_file

from bodega.cluster.backup import node_data
from bodega.cluster.launcher import stop_cluster
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.model.slices import MIN_SLICE_BYTES
from bodega.protocol.topology import ProcessInfo
from tests.cluster.backups import back_up_cluster, create_texts, export_keys
from tests.cluster.commands import create_client, run_command
from tests.cluster.test_backup_restore import restore_backup  # noqa: F401

WEIGHT_COUNT = MIN_SLICE_BYTES // 4 + 9


def test_logged_versions_are_listed_exported_audited_and_backed_up(
    start_new_cluster,
    restore_backup,  # noqa: F811
    tmp_path,
    monkeypatch,
):
    generator = np.random.default_rng(0)
    model = {"weight": generator.standard_normal(WEIGHT_COUNT, np.float32), "steps": np.zeros(1, np.int64)}
    save_file(model, tmp_path / "initial.safetensors")
    cluster = start_new_cluster(node_count=1, shard_count=1, model_path=tmp_path / "initial.safetensors")

    def export_model(cluster, *arguments):
        run_command("model", "export", cluster.path, "--output", tmp_path / "out", *arguments)
        return load_file(tmp_path / "out")

    def list_versions():
        rows = json.loads(run_command("model", "list", cluster.path, "--json").stdout)
        return [(row["version"], row["last_update_number"]) for row in rows]

    def inspect_and_back_up():
        assert list_versions() == [(0, 0), (1, 1), (2, 2), (3, 3)]
        assert json.loads(run_command("audit", cluster.path, "--json").stdout)["findings"] == []
        replayed = export_model(cluster, "--version", 3)
        back_up_cluster(cluster, tmp_path / "backup")
        return replayed

    async def train_and_inspect():
        async with create_client(cluster, "member", create_texts(0, 3)) as client:
            tasks = client.iter_tasks(1)
            for _ in range(3):
                await (task := await anext(tasks)).load_model()
                assert len([batch async for batch in task.iter_batches()]) == 1
                task.add_trained_tokens(1000)
                delta = 0.01 * generator.standard_normal(WEIGHT_COUNT, np.float32)
                assert (await task.submit({"weight": delta, "steps": np.ones(1, np.int64)})).accepted
            async with cluster.connect_as_operator() as router:
                assert (await router.call_leader(GetModelVersion(3, 30.0))).is_logged
            return await asyncio.to_thread(inspect_and_back_up)

    replayed = asyncio.run(train_and_inspect())
    assert replayed["steps"] == 3
    assert export_model(cluster, "--version", 2)["steps"] == 2
    refusal = run_command("model", "forget", cluster.path, "--version", 3, expected_exit_code=2)
    assert "--include-log" in refusal.output
    run_command("model", "forget", cluster.path, "--version", 3, "--include-log")
    assert list_versions() == [(0, 0), (4, 3), (5, 3)]

    keys = export_keys(cluster, tmp_path)
    stop_cluster(cluster)
    assert json.loads(run_command("audit", cluster.path, "--json").stdout)["findings"] == []
    restored = restore_backup("restored", *keys, "--trust-backup-members")
    run_command("up", restored.path, "--detach")
    np.testing.assert_equal(export_model(restored), replayed)
    assert json.loads(run_command("audit", restored.path, "--json").stdout)["findings"] == []

    # Nodes on different hosts share one file per blob until they move there.
    monkeypatch.setattr(node_data, "_MAX_COPIED_MODEL_BYTES", 0)
    monkeypatch.setattr(ProcessInfo, "machine_host", property(lambda process: process.node))
    linked = restore_backup("linked", *keys, "--trust-backup-members", "--trial", "--nodes", 3)
    assert {path.stat().st_nlink for path in linked.path.glob("nodes/*/data/*/blobs/*")} == {3}
    run_command("up", linked.path, "--detach")
    np.testing.assert_equal(export_model(linked), replayed)
    assert json.loads(run_command("audit", linked.path, "--json").stdout)["findings"] == []
