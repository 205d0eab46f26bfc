"""A restore or next run whose --previous-run directory has damaged cache files."""

import shutil

import pytest

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.run_records import RecordFile, read_records
from bodega.protocol.errors import InputError
from tests.cluster import test_replaced_runs
from tests.cluster.commands import run_command
from tests.cluster.test_exclusions import exclude_texts
from tests.cluster.test_operators import read_refusal
from tests.cluster.test_replaced_runs import count_stored_exclusions

cluster, restore_backup = test_replaced_runs.cluster, test_replaced_runs.restore_backup

DAMAGED_CONTENT = b"\xff\xfe\n\0\0\n"


def test_ledger_replaces_damaged_caches(cluster, restore_backup, tmp_path):
    exclude_texts(tmp_path / "press.toml", ["a"])
    run_command("member", "revoke", cluster.path, "press")
    run_command("down", cluster.path)
    for name in ("members.toml", "exclusion-quotas.toml", "backup-locations"):
        (cluster.path / name).write_bytes(DAMAGED_CONTENT)
    restored = restore_backup("restored", "--previous-run", cluster.path, "--trial")
    assert count_stored_exclusions(restored) == 1
    assert restored.get_member("press").revoked

    copy_path = shutil.copytree(cluster.path, tmp_path / "copy", ignore=shutil.ignore_patterns("nodes"))
    next_run = ClusterDirectory(tmp_path / "next")
    refusal = read_refusal("init", next_run.path, "--previous-run", copy_path, "--trust-members-file")
    assert str(copy_path / "members.toml") in refusal
    run_command("init", next_run.path, "--previous-run", cluster.path)
    assert next_run.get_member("press").revoked
    assert [policy.awaited_record_count for policy in next_run.read_config().plan.exclusion_policies] == [1]


def test_damaged_lines_are_skipped_only_in_a_list_of_backups(create_cluster):
    cluster = create_cluster(tag_scheme="shared-key", shard_count=1)
    for file in (RecordFile.BACKUP_LOCATIONS, RecordFile.SUCCESSORS):
        (cluster.path / file).write_bytes(DAMAGED_CONTENT + b"intact\n")
    assert read_records(cluster, RecordFile.BACKUP_LOCATIONS) == ["intact"]
    with pytest.raises(InputError, match="successor-runs is damaged"):
        read_records(cluster, RecordFile.SUCCESSORS)
