"""`restore` lists the limits, settings and features that were changed after its restore point."""

from bodega.protocol.run.manifest import Aggregation
from tests.cluster.commands import run_command

CHANGES = [
    "bodega model limit DIR --max-rms 0.5  # Restored: 1000",
    "bodega settings DIR --lease-seconds 40  # Restored: 30",
    "bodega feature enable DIR learning-rate-schedule",
]


def test_changes_are_found_in_a_serving_ledger_a_later_backup_and_a_stopped_cluster(
    start_new_cluster, tmp_path
):
    cluster = start_new_cluster(
        node_count=1, shard_count=1, tag_scheme="shared-key", aggregation=Aggregation.MEAN
    )
    run_command("key", "export", cluster.path, "--output", tmp_path / "key")
    run_command("key", "export-authority", cluster.path, "--output", tmp_path / "authority")

    def list_reverted_changes(name, *options):
        options += ("--tag-key", tmp_path / "key", "--authority", tmp_path / "authority", "--trial")
        output = run_command("restore", tmp_path / "backups", tmp_path / name, *options).output
        return [line.strip() for line in output.splitlines() if line.startswith("  bodega") and "DIR" in line]

    run_command("model", "export", cluster.path, "--output", tmp_path / "model")  # Waits for version 0.
    run_command("backup", cluster.path, "--output", tmp_path / "backups")
    assert list_reverted_changes("unchanged") == []
    for change in CHANGES:
        run_command(*(cluster.path if word == "DIR" else word for word in change.split("#")[0].split()[1:]))
    assert list_reverted_changes("serving") == CHANGES
    run_command("backup", cluster.path, "--output", tmp_path / "backups")
    assert list_reverted_changes("newest") == []
    run_command("model", "limit", cluster.path, "--max-ratio", 5)
    run_command("down", cluster.path)
    assert list_reverted_changes("earlier", "--restore-point", 1, "--trust-backup-members") == CHANGES
    assert list_reverted_changes("stopped", "--previous-run", cluster.path) == [
        "bodega model limit DIR --max-ratio 5  # Restored: 30"
    ]
